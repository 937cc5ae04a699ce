"""Compares the mirror's head with the log, and halts the log if the mirror proves another history.

The mirror holds all that has left. A log that goes on from an older state would noise those releases again.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

import msgspec

from egressgate.api.shard import MirrorHead
from egressgate.errors import (
    ConflictError,
    CorruptStateError,
    NotLeaderError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import GenesisEntry, Leaf, LogState, RosterEntry
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.records import AppendLeaves, StoreSetting, decode_record
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import (
    MIRROR_SOURCE,
    SHARD_SOURCE,
    Report,
    describe_recovery,
    find_own_checkpoint,
)
from egressgate.signedlog.store import LogStore
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note

_MAX_SEARCHED_PAGE_COUNT = 2**16
_MAX_EMPTY_GENERATION_COUNT = 16
# The last proven head with its roster notes. It halts later leaders, which may be unable to reach the mirror.
_PROOF_SETTING = "mirror-proof/1"
_PROOF_DECODER = msgspec.msgpack.Decoder(tuple[RosterNotes, bytes])
# Its record tells later leaders that the mirror was a prefix of the log. Its value is empty.
_CHECKED_SETTING = "mirror-checked/1"


class MirrorHistoryError(VerificationError):
    def __init__(self, head: MirrorHead, detail: str) -> None:
        super().__init__("mirror-history", detail)
        self.head = head


class MirrorCheck:
    """Lives for one term of leadership."""

    def __init__(self, replica: LogReplica[Any], publisher: Publisher[Any]) -> None:
        self.has_mismatch = False  # The shard has contradicted or passed the newest generation.
        self._replica = replica
        self._publisher = publisher
        self._proven_notes: set[bytes] = set()
        self._proof = replica.store.settings.get(_PROOF_SETTING)
        try:
            if self._proof is not None:
                roster_notes, note_bytes = _PROOF_DECODER.decode(self._proof)
                checkpoint = parse_checkpoint(parse_note(note_bytes).text)
                publisher.keep_report(Report(MIRROR_SOURCE, verify_chain(roster_notes), checkpoint))
            # Whether the mirror was a prefix after the last election that can have lost entries.
            self.is_checked = self._is_check_committed = (
                replica.store.state.chain.enrolment.mirror is None
                or not replica.node.has_weak_election_since(_follows_check)
            )
        except CorruptStateError as error:
            # A rebuild or a repair is scheduled, which ends this leadership.
            raise NotLeaderError(None) from error

    async def read_head(self, generation: int) -> MirrorHead:
        """Return the mirror's current head, which has passed `verify_head`."""
        fetched = await self._fetch_head(generation, self._replica.store.state.chain)
        return await self._verify_fetched_head(generation, *fetched)

    async def recheck_head(self, generation: int, is_superseded: Callable[[], bool]) -> MirrorHead | None:
        """Like `read_head`, but return None if `is_superseded()` holds before the shard has answered."""
        replica = self._replica
        task = asyncio.create_task(self._fetch_head(generation, replica.store.state.chain))
        task.add_done_callback(lambda _: replica.changes.notify_waiters())
        try:
            await replica.wait_as_leader(lambda: task.done() or (is_superseded() and not self.has_mismatch))
        finally:
            if not (is_cancelled := task.cancel()) and not task.cancelled():
                task.exception()  # Otherwise asyncio logs it if the leadership has ended.
        return None if is_cancelled else await self._verify_fetched_head(generation, *task.result())

    async def _verify_fetched_head(
        self, generation: int, shown_generation: int, head: MirrorHead
    ) -> MirrorHead:
        await self.verify_head(shown_generation, head)
        if shown_generation != generation:
            raise UnavailableError(f"the shard reported that generation {generation} has ended")
        return head

    async def verify_head(self, generation: int, head: MirrorHead) -> None:
        """Raise unless `head` is a prefix of `generation`, and halt the log if its own keys signed `head`."""
        if not await self._accept_prefix(generation, head, self._replica.store.state.chain):
            raise self._build_error(generation, head)
        if generation == self._replica.store.generation and not self._is_check_committed:
            await self._commit_check()

    async def _commit_check(self) -> None:
        replica, self.is_checked = self._replica, True
        replica.changes.notify_waiters()
        if settings := replica.store.settings:  # As in `_commit_proof`.
            await replica.commit_record(StoreSetting(_CHECKED_SETTING, settings.get(_CHECKED_SETTING), b""))
            self._is_check_committed = True

    async def inspect_mirror(self, chain: RosterChain, *, accepts_revoked_keys: bool = False) -> bool:
        """Return whether the mirror that `chain` names holds only a prefix of the log, and no successor.

        Raise if it holds more and does not prove it. `accepts_revoked_keys` is for a recovery, which the
        owner has asked for: a restored log may have replaced its keys before it could reach the mirror.
        """
        is_prefix = True
        for own_generation in range(self._replica.store.generation, chain.roster.generation + 1):
            generation, head = await self._fetch_head(own_generation, chain)
            # On another branch, the rosters whose keys signed the head can precede the log's last receipt.
            mirrored_chain = verify_chain(chain.notes + head.later_roster_notes)
            if not await self._accept_prefix(generation, head, mirrored_chain):
                is_prefix = False
                if accepts_revoked_keys and head.checkpoint not in self._proven_notes:
                    self._keep_witnessed_head(head, chain)
                    await self._commit_proof()
                # A superseded branch has keys that `chain` omits. The refill verifies its entries.
                may_be_superseded = accepts_revoked_keys and any(
                    each.generation > generation and each.supersessions for each in chain.rosters
                )
                if head.checkpoint not in self._proven_notes and not may_be_superseded:
                    raise self._build_error(generation, head)
            elif generation != own_generation:
                raise UnavailableError("the shard reported a successor log, and did not show it")
        return is_prefix

    async def _fetch_head(self, generation: int, chain: RosterChain) -> tuple[int, MirrorHead]:
        """Return `generation` and its head, or a successor's if the shard holds one that `chain` lacks."""
        outbound = self._replica.outbound
        try:
            head = await outbound.fetch_mirror_head(generation, chain)
            await self._keep_later_rosters(chain, head)
            return generation, head
        except ConflictError:
            self.has_mismatch = True
            successor = chain.roster.generation + 1
            head = await outbound.fetch_mirror_head(successor, chain)
        # A successor can end before its first delivery. Audits accept no request for a later head.
        for later_generation in range(successor + 1, successor + 1 + _MAX_EMPTY_GENERATION_COUNT):
            if head.size:
                break
            page = await outbound.fetch_mirror_page(chain, later_generation, 0)
            if page.leaves:
                return later_generation, MirrorHead(
                    size=len(page.leaves), checkpoint=page.checkpoint, receipt=None
                )
        return successor, head

    async def _keep_later_rosters(self, chain: RosterChain, head: MirrorHead) -> None:
        """A shard stores witnessed rosters before their entries, so even a prefix can prove a loss."""
        if head.later_roster_notes:
            longer_chain = verify_chain(chain.notes + head.later_roster_notes)
            await self._replica.node.confirm_leadership()
            self._publisher.keep_report(Report(SHARD_SOURCE, longer_chain, None))

    async def _accept_prefix(self, generation: int, head: MirrorHead, chain: RosterChain) -> bool:
        replica = self._replica
        if _is_prefix(replica.store, generation, head):
            return True
        self.has_mismatch |= generation >= replica.store.generation
        # A deposed leader is behind the mirror too. Only the current leader's lag is a rollback.
        await replica.node.confirm_leadership()
        if _is_prefix(replica.store, generation, head):
            return True
        is_new = head.checkpoint not in self._proven_notes and generation >= replica.store.generation
        if is_new and head.checkpoint is not None:
            await self._prove_head(generation, head.checkpoint, chain)
        await self._commit_proof()
        return False

    async def _prove_head(self, generation: int, note_bytes: bytes, chain: RosterChain) -> None:
        """Keys that the log has lost may have signed the head, so search the mirror's leaves for rosters."""
        store, note = self._replica.store, parse_note(note_bytes)
        start = store.head.delivered_size if generation == store.generation else 0
        for _ in range(_MAX_SEARCHED_PAGE_COUNT):
            if (checkpoint := find_own_checkpoint(store, chain, note)) is not None:
                self._keep_report(note_bytes, chain, checkpoint)
                return
            if not (
                leaves := (await self._replica.outbound.fetch_mirror_page(chain, generation, start)).leaves
            ):
                return
            start += len(leaves)
            for leaf in leaves:
                chain = _extend_chain(chain, store.state, leaf)

    def _keep_witnessed_head(self, head: MirrorHead, chain: RosterChain) -> None:
        if head.checkpoint is not None:
            note = parse_note(head.checkpoint)
            for roster in chain.rosters:
                with contextlib.suppress(VerificationError):
                    self._keep_report(head.checkpoint, chain, roster.verify_checkpoint(note))

    def _keep_report(self, note_bytes: bytes, chain: RosterChain, checkpoint: Checkpoint) -> None:
        self._proven_notes.add(note_bytes)
        self._proof = msgspec.msgpack.encode((chain.notes, note_bytes))
        self._publisher.keep_report(Report(MIRROR_SOURCE, chain, checkpoint))

    async def _commit_proof(self) -> None:
        """Only a site's log does: the model log adds no noise, and has no successor that ends a halt."""
        store = self._replica.store
        previous = store.settings.get(_PROOF_SETTING)
        # The first setting is committed once every replica can decode one.
        if store.settings and self._proof != previous and not store.state.chain.enrolment.is_model_log:
            await self._replica.commit_record(StoreSetting(_PROOF_SETTING, previous, self._proof))

    def _build_error(self, generation: int, head: MirrorHead) -> VerificationError:
        return MirrorHistoryError(
            head,
            f"the mirror's {head.size} entries of generation {generation} are not a prefix of this log, "
            f"so it gets no more; {describe_recovery(self._replica.store.state.chain)}",
        )


def _follows_check(data: bytes) -> bool:
    """Return whether the record `data` needed a checked mirror. Logs of version 0.3.0 have only releases."""
    record = decode_record(data)
    if isinstance(record, AppendLeaves):
        return any(record.attempt_ids)
    return isinstance(record, StoreSetting) and record.name == _CHECKED_SETTING


def _is_prefix(store: LogStore[Any], generation: int, head: MirrorHead) -> bool:
    if head.checkpoint is None:
        return head.size == 0
    if generation > store.generation or not 0 < head.size <= store.heads[generation].size:
        return False
    root = compute_root(head.size, store.get_subtree_reader(generation))
    origin = store.state.chain.enrolment.format_origin(generation)
    return head.checkpoint.startswith(Checkpoint(origin, head.size, root).encode() + b"\n")


def _extend_chain(chain: RosterChain, state: LogState, leaf: Leaf) -> RosterChain:
    """Return `chain` with any owner-signed links that `leaf` adds to it."""
    with contextlib.suppress(VerificationError):
        entry = state.decode_entry(leaf.entry)
        if isinstance(entry, RosterEntry):
            return verify_chain((*chain.notes, entry.roster))
        if isinstance(entry, GenesisEntry):
            successor = LogState()
            successor.apply_leaf(leaf)
            return chain.select_longer(successor.chain)
    return chain
