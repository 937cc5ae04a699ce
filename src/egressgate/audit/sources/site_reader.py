"""Reads the site log and its receipts from the gate, and from the shard that mirrors it."""

import asyncio
import functools
from collections.abc import Callable, Sequence
from contextlib import suppress

from egressgate.api import gate, shard
from egressgate.api.log import Empty, LeavesRequest
from egressgate.api.stop import GET_STOP
from egressgate.audit.checks.log_copy import Position, SiteCopy, SiteHistory
from egressgate.audit.checks.observations import MirrorSize
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.findings import Assessment, Finding, View
from egressgate.audit.fork_evidence import ForkError, read_checkpoint
from egressgate.audit.reports.report import convert_to_datetime
from egressgate.audit.sources.log_reader import LogReader
from egressgate.audit.sources.lost_files import probe_lost_files
from egressgate.audit.sources.peers import Peers, await_reply, record_failure
from egressgate.audit.sources.site_calls import call_as_site
from egressgate.audit.store import AuditStore
from egressgate.errors import (
    EgressGateError,
    InputError,
    ServerCertificateError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import count_shared_links
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import Leaf
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.rpc import Endpoint, Message, Reply
from egressgate.transport.timing import (
    LIVE_SERVER_OVERDUE_SECONDS,
    PEER_TIMEOUT_SECONDS,
    POLL_INTERVAL_SECONDS,
)


class SiteReader(LogReader[SiteCopy, gate.HeadReply]):
    role = "gate"

    def __init__(
        self,
        history: SiteHistory,
        receipts: ReceiptIndex,
        store: AuditStore,
        peers: Peers,
        urls: Sequence[str],
    ) -> None:
        super().__init__(history, store, peers)
        self.receipts = receipts
        self.raises_refusals = True  # Otherwise a gate that refuses the auditor counts as unavailable.
        self.may_be_retired = False  # Then a server with a foreign certificate counts as unavailable too.
        self.is_retired = False  # The site is closed, and the last cross-check needed no gate.
        self._client = GroupClient(peers.gate_http, urls, history=peers.history)
        self._receipt_cursors: dict[int, int] = {}  # By generation: the last size read from the gate.
        self._stop_finding: Finding | None = None
        self._roster_finding: Finding | None = None
        self._pause_position: Position = (0, 0)  # The gate's committed position, if it was paused or closed.

    @property
    def is_current(self) -> bool:
        if self.is_retired and not self.is_reachable:
            return not self.unread_entry_count
        return super().is_current

    def load_stored(self) -> None:
        self.follower.load_stored()
        self.receipts.load_observations(self._store)
        for generation, log in self.history.copies.items():
            after_size = self.receipts.get_delivered_size(generation) or -1
            for receipt in self.receipts.read_stored(self._store, generation, after_size, log.size):
                self.receipts.add_receipt(generation, receipt)

    async def read_committed_chain(self, timeout_seconds: float) -> tuple[RosterChain, bool]:
        """Return the chain with any change that is not yet witnessed, and whether the gate has halted."""
        reply = await await_reply(self._client.call(gate.GET_POLICY, Empty(), timeout_seconds))
        chain = verify_chain(reply.ledger.roster_notes).verify_anchor(self.history.anchor)
        return chain.select_longer(self.history.chain or chain), reply.halt_reason is not None

    async def read_stop(self, timeout_seconds: float) -> None:
        """Ask the leader for a stop, or a pause that is not witnessed yet. Neither has a proof.

        Its reply also shows whether the rosters that the witnesses have reported are committed.
        Without a leader, the previous answer is kept.
        """
        if not self.has_quorum:
            return
        stop = None
        try:
            # The stop is read first, because committing the signed pause ends it.
            stop = (await self._client.call(GET_STOP, Empty(), timeout_seconds)).stop
            reply = await self._client.call(gate.GET_POLICY, Empty(), timeout_seconds)
            ledger = reply.ledger
            position = (ledger.chain.roster.generation, ledger.size)
        except EgressGateError as error:
            self._stop_finding = Finding("stop-unknown", f"the gate did not report its stop: {error}")
            self._roster_finding = self._find_unwitnessed_roster()
            return
        self._stop_finding = None
        self._roster_finding = None if reply.halt_reason else self._find_unlogged_roster(ledger.roster_notes)
        self._pause_position = position if ledger.is_paused or ledger.is_closed else (0, 0)
        if stop is not None:
            detail = (
                f"the gate reports that {stop.requester} stopped releases at "
                f"{convert_to_datetime(stop.time):%Y-%m-%d %H:%M:%S} UTC; no signed pause is logged yet"
            )
            self._stop_finding = Finding("stopped", detail)

    def _find_unlogged_roster(self, committed_notes: RosterNotes) -> Finding | None:
        """The vendor acts on a link that the witnesses hold, and anyone with the owner's key can post one."""
        notes = self.history.chain.notes if self.history.chain else ()
        # An emptied or restored gate lacks verified entries, also before it has halted.
        verified_count = len(log.state.roster_notes) if (log := self.history.newest_copy) else 0
        if (epoch := max(count_shared_links(notes, committed_notes), verified_count)) >= len(notes):
            return None
        return Finding("roster-unlogged", f"witnesses hold a roster {epoch} that the gate has not logged")

    def _find_unwitnessed_roster(self) -> Finding | None:
        """Without the gate's answer, only the copy shows that a roster is logged."""
        chain, log = self.history.chain, self.history.newest_copy
        if chain is None or log is None or (epoch := len(log.state.roster_notes)) >= len(chain.notes):
            return None
        return Finding("roster-unlogged", f"witnesses hold a roster {epoch} that the verified log lacks")

    def assess_view(self) -> Assessment:
        assessment, log, roster_finding = (
            super().assess_view(),
            self.history.newest_copy,
            self._roster_finding,
        )
        if self.is_retired and not self.is_reachable:
            assessment.lags = [each for each in assessment.lags if each not in self._read_findings.lags]
            roster_finding = self._find_unwitnessed_roster()
        if roster_finding is not None:
            assessment.lags.append(roster_finding)
        is_copy_releasing = log is None or not (log.state.is_paused or log.state.is_closed)
        if self._stop_finding is not None:
            assessment.warnings.append(self._stop_finding)
        elif is_copy_releasing and self.history.position < self._pause_position:
            detail = "the gate reports that the owner stopped releases; that entry is not witnessed yet"
            assessment.warnings.append(Finding("stopped", detail))
        return assessment

    async def read_mirror(self, timeout_seconds: float) -> Assessment:
        """Compare the shard's mirror with the copy, and take from it whatever the gate has not shown."""
        assessment = Assessment()
        chain = self.history.chain
        if chain is None or (mirror := chain.enrolment.mirror) is None:
            return assessment
        client = self._peers.get_shard_client(mirror)
        size = None
        with record_failure(assessment, mirror.shard, self._store):
            for generation in range(chain.roster.generation + 1):
                signed_size = self.receipts.get_signed_size(generation, mirror.key)
                size, head = await self._follow_mirror(client, chain, generation, timeout_seconds)
                held_size = size if head.receipted_size is None else min(size, head.receipted_size)
                if all(index >= signed_size for index in head.missing_indexes):
                    # `receipted_size` is a lower bound, and the shard asks for no file that a replica has.
                    held_size = max(held_size, min(size, signed_size))
                earlier = self.receipts.observations.get_mirror_size(mirror.key, generation)
                held_indexes = await probe_lost_files(
                    self.history, client, chain, generation, earlier.held_lost_indexes if earlier else ()
                )
                self.receipts.store_mirror_size(
                    self._store,
                    mirror.key,
                    generation,
                    MirrorSize(held_size, signed_size, None, held_indexes),
                )
                if held_size < signed_size:
                    held = (
                        f"{size} entries"
                        if size < signed_size
                        else f"the payload files of {held_size} entries"
                    )
                    held += f" of the ended generation {generation}" * (generation < chain.roster.generation)
                    detail = f"{mirror.shard} holds {held}, after a receipt for {signed_size}"
                    assessment.warnings.append(Finding("mirror-behind", detail))
        detail_text = None if assessment.state == "ok" else "see the findings"
        assessment.views.append(
            View(log="site", role="shard", name=mirror.shard, size=size, detail=detail_text)
        )
        return assessment

    async def _read_mirror_head(
        self, client: ShardClient, request: shard.MirrorRequest, timeout_seconds: float
    ) -> shard.MirrorHead:
        """A probe ends once a majority has refused it, which replicas do for a moment after a reboot."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + min(timeout_seconds, PEER_TIMEOUT_SECONDS)
        call = functools.partial(call_as_site, self.history, client, shard.READ_MIRROR_HEAD, request)
        while True:
            try:
                return await call(timeout_seconds, is_probe=True)
            except UnavailableError as error:
                if type(error) is not UnavailableError or loop.time() + POLL_INTERVAL_SECONDS >= deadline:
                    raise
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _follow_mirror(
        self, client: ShardClient, chain: RosterChain, generation: int, timeout_seconds: float
    ) -> tuple[int, shard.MirrorHead]:
        notes: list[str] = []

        async def read_page(start: int, _end: int) -> list[Leaf]:
            request = shard.MirrorReadRequest(roster_notes=chain.notes, generation=generation, start=start)
            page = await await_reply(
                call_as_site(
                    self.history, client, shard.READ_MIRROR, request, timeout_seconds, is_download=True
                )
            )
            notes.extend(page.receipts)
            return page.leaves

        request = shard.MirrorRequest(roster_notes=chain.notes, generation=generation)
        head = await await_reply(self._read_mirror_head(client, request, timeout_seconds))
        if head.checkpoint is None:
            return 0, head
        async with self._follow_lock:
            start, copied_size = (
                self.receipts.get_delivered_size(generation),
                self.history.get_size(generation),
            )
            size = await self.follower.follow_checkpoint(generation, head.checkpoint, read_page)
            # The gate may have served leaves whose receipts it lacks. A later receipt would misdate them.
            while start < min(copied_size, size) and (leaves := await read_page(start, size)):
                start += len(leaves)
            self.receipts.store_mirror_receipts(
                self._store, generation, [*notes, head.receipt] if head.receipt else notes
            )
        return size, head

    async def _read_head(self, is_linearizable: bool, timeout_seconds: float) -> gate.HeadReply:
        request = gate.HeadRequest(is_linearizable=is_linearizable)
        try:
            return await await_reply(self._client.call(gate.READ_HEAD, request, timeout_seconds))
        except UnavailableError as error:
            is_reassigned = self.may_be_retired and isinstance(error.__cause__, ServerCertificateError)
            if self.raises_refusals and isinstance(error.__cause__, InputError) and not is_reassigned:
                raise error.__cause__ from None  # The auditor's own certificate or URLs are wrong.
            raise

    async def _follow_head(self, head: gate.HeadReply, findings: Assessment, timeout_seconds: float) -> None:
        if head.halt_reason is not None:
            findings.lags.append(Finding("gate-halted", f"the gate has halted: {head.halt_reason[:500]}"))
        positions = [(log.generation, read_checkpoint(log.checkpoint).size) for log in head.heads]
        for log in head.heads:
            read_page = functools.partial(self._read_leaves, log.generation, timeout_seconds)
            try:
                await self.follower.follow_checkpoint(log.generation, log.checkpoint, read_page)
            except ForkError as error:  # The fork of an ended generation must not hide its successor.
                if log is head.heads[-1]:
                    raise
                self._store.save_evidence(error.evidence)
                findings.violations += self._store.list_forks("site")
        self._served = max(positions, default=(0, 0))
        for log in head.heads:
            await self._read_receipts(log, timeout_seconds)
        for generation, note in head.forked_checkpoints.items():
            # It raises `ForkError`, with evidence, unless the discarded branch is the longer one.
            size = self.follower.compare_checkpoint(generation, note).size
            raise VerificationError(
                "fork", f"the gate has replaced a witnessed branch of size {size} in generation {generation}"
            )

    async def _read_leaves(self, generation: int, timeout_seconds: float, start: int, end: int) -> list[Leaf]:
        request = LeavesRequest(generation=generation, start=start, end=end)
        page = await self._read_page(gate.READ_LEAVES, request, timeout_seconds, lambda page: not page.leaves)
        return page.leaves

    async def _read_page(
        self,
        endpoint: Endpoint[Message, Reply],
        request: Message,
        timeout_seconds: float,
        is_empty: Callable[[Reply], bool],
    ) -> Reply:
        """Any replica answers, so an empty page may come from one that is behind the head."""
        call = functools.partial(self._client.call, endpoint, request, is_download=True)
        page = await await_reply(call(timeout_seconds))
        if is_empty(page):
            with suppress(UnavailableError):
                return await await_reply(
                    call(min(timeout_seconds, LIVE_SERVER_OVERDUE_SECONDS), is_stale=is_empty)
                )
        return page

    async def _read_receipts(self, head: gate.LogHead, timeout_seconds: float) -> None:
        generation = head.generation
        delivered_size = min(head.delivered_size, self.history.get_size(generation))
        while (cursor := self._receipt_cursors.get(generation, 0)) < delivered_size:
            request = gate.ReceiptsRequest(generation=generation, after_size=cursor)
            page = await self._read_page(
                gate.READ_RECEIPTS, request, timeout_seconds, lambda page: not page.receipts
            )
            size = self.receipts.store_gate_receipts(self._store, generation, cursor, page.receipts)
            if size <= cursor:
                raise UnavailableError(f"no receipt of a known shard was served after size {cursor}")
            self._receipt_cursors[generation] = size
