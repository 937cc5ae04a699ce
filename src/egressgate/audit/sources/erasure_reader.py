"""Reads each shard's statement of erasure, and from the gate the payloads that a shard no longer served."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from egressgate.api.erasure import READ_ERASURE, READ_MIRROR_SIZES
from egressgate.api.gate import READ_LEAVES
from egressgate.api.log import LeavesRequest
from egressgate.api.shard import MirrorRequest
from egressgate.audit.checks.erasures import (
    PayloadHolder,
    Statements,
    add_statement,
    list_payload_holders,
    verify_statement,
)
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.observations import MirrorSize
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.findings import Assessment
from egressgate.audit.sources.peers import Peers, await_reply, record_failure
from egressgate.audit.sources.site_calls import call_as_site
from egressgate.audit.store import AuditStore
from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.roster import Mirror
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS


class ErasureReader:
    def __init__(
        self,
        history: SiteHistory,
        receipts: ReceiptIndex,
        store: AuditStore,
        peers: Peers,
        urls: Sequence[str],
    ) -> None:
        self.statements: Statements = {}
        self._history = history
        self._receipts = receipts
        self._store = store
        self._peers = peers
        self._gate_client = GroupClient(peers.gate_http, urls)
        self._requested_sizes: dict[int, int] = {}  # By generation: the gate lacks the absent payloads below.

    def load_stored(self) -> None:
        if (log := self._history.newest_copy) is None:
            return
        self.statements.clear()
        for _, number, note in reversed(self._store.list_records("erasure")):  # Oldest first.
            # Another audit may have stored that of a shard which only later entries name.
            if number < len(log.state.chain.list_mirrors()):
                try:
                    statement = verify_statement(log.state.chain, note.decode(errors="replace"))
                except VerificationError as error:
                    raise self._store.create_corruption_error(error) from error
                add_statement(self._history, self.statements, statement)

    async def read_statements(self, timeout_seconds: float, *, is_removed: bool = False) -> Assessment:
        """A missing statement is no finding here: the erasure stays pending, and then becomes overdue."""
        assessment, log = Assessment(), self._history.newest_copy
        if log is None or not (is_removed or log.state.supports_feature(LogFeature.ERASURE)):
            return assessment
        reads = [
            self._read_statement(
                log.state.chain,
                holder.mirror,
                assessment,
                # The vendor may have removed a former shard.
                min(timeout_seconds, LIVE_SERVER_OVERDUE_SECONDS) if holder.end_position else timeout_seconds,
            )
            for holder in list_payload_holders(self._history)
            if holder.end_position is None or log.state.erasure_policy or self.statements or is_removed
        ]
        reads += [
            self._read_former_sizes(
                log.state.chain, holder, min(timeout_seconds, LIVE_SERVER_OVERDUE_SECONDS)
            )
            for holder in list_payload_holders(self._history)
            if holder.end_position is not None and log.state.erasure_policy
        ]
        await asyncio.gather(*reads)
        return assessment

    async def _read_former_sizes(
        self, chain: RosterChain, holder: PayloadHolder, timeout_seconds: float
    ) -> None:
        """No gate refills a former shard, and after a restore its statement ends at its last entry."""
        key, client = holder.mirror.key, self._peers.get_shard_client(holder.mirror)
        signed_sizes = {each: self._receipts.get_signed_size(each, key) for each in self._history.copies}
        request = MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
        try:
            reply = await call_as_site(self._history, client, READ_MIRROR_SIZES, request, timeout_seconds)
        except EgressGateError:
            return
        for generation, signed_size in signed_sizes.items():
            size = reply.sizes.get(generation, 0)
            # The reply says nothing of files, so any that the shard lacked before the move stay absent.
            earlier = self._receipts.observations.get_mirror_size(key, generation)
            is_behind = earlier is not None and earlier.held_size < earlier.signed_size
            held_size = min(size, earlier.held_size if earlier and is_behind else signed_size)
            held_indexes = tuple(each for each in earlier.held_lost_indexes if each < size) if earlier else ()
            self._receipts.store_mirror_size(
                self._store, key, generation, MirrorSize(held_size, signed_size, size, held_indexes)
            )

    async def _read_statement(
        self, chain: RosterChain, mirror: Mirror, assessment: Assessment, timeout_seconds: float
    ) -> None:
        request = MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
        client = self._peers.get_shard_client(mirror)
        try:
            reply = await call_as_site(self._history, client, READ_ERASURE, request, timeout_seconds)
        except EgressGateError:
            return
        if reply.statement is None:
            return
        with record_failure(assessment, mirror.shard, self._store):
            statement = verify_statement(chain, reply.statement)
            stored = self.statements.get(key := statement.mirror.key)
            if stored is None and statement.body.is_empty:
                return
            if stored is None or replace(statement.body, time=stored.body.time) != stored.body:
                number = [each.key for each in chain.list_mirrors()].index(key)
                statement = add_statement(self._history, self.statements, statement)
                for age, each in enumerate(reversed(statement.retracted), 1):
                    self._store.replace_record("erasure", age, number, each.note.encode())
                self._store.replace_record("erasure", 0, number, statement.note.encode())

    async def restore_payloads(self, timeout_seconds: float) -> Assessment:
        """Complete the leaves that came from a shard, because the send journals cover their payloads."""
        assessment = Assessment()
        with record_failure(assessment, "gate", self._store):
            for generation, log in list(self._history.copies.items()):
                for index in log.absent_indexes:
                    if index >= self._requested_sizes.get(generation, 0):
                        await self._restore_page(generation, index, timeout_seconds)
        return assessment

    async def _restore_page(self, generation: int, start: int, timeout_seconds: float) -> None:
        request = LeavesRequest(generation=generation, start=start, end=self._history.get_size(generation))
        is_ended = self._history.copies[generation] is not self._history.newest_copy
        page = await await_reply(
            self._gate_client.call(
                READ_LEAVES,
                request,
                timeout_seconds,
                is_download=True,
                is_stale=lambda page: not (page.leaves or is_ended),
            )
        )
        if not page.leaves and is_ended:  # The gate lost these entries before its successor log.
            self._requested_sizes[generation] = self._history.get_size(generation)
            return
        if not page.leaves:
            raise UnavailableError(f"no entry was served at index {start}")
        log = self._history.copies[generation]
        payloads = {
            index: payload
            for index in log.absent_indexes
            if start <= index < start + len(page.leaves) and (payload := page.leaves[index - start].payload)
        }
        for index, payload in payloads.items():
            if compute_payload_digest(payload) != log.entries.read_entry(index).payload_sha256:
                raise VerificationError("payload-digest", f"the payload of entry {index} does not match it")
        if payloads:
            self._store.restore_payloads(generation, payloads)
            log.absent_indexes = tuple(index for index in log.absent_indexes if index not in payloads)
        self._requested_sizes[generation] = start + len(page.leaves)
