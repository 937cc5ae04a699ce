"""Extends the auditor's durable copy of one log to the checkpoints that other parties show."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from typing import Generic, Literal

import msgspec

from egressgate.audit.checks.log_copy import Copy, LogHistory, Position
from egressgate.audit.fork_evidence import (
    ForkError,
    build_evidence,
    read_checkpoint,
    verify_log_signatures,
)
from egressgate.audit.store import AuditStore, RecordKind, StoreUnavailableError
from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.abandoned_branches import find_fork_epoch, has_quorum_cosignatures
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import Leaf
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import MemoryTree, hash_leaf
from egressgate.tlog.note import Note, parse_note, select_signatures, verify_signatures

# Each failed attempt means that another process stored a larger size, which is still below the target.
MAX_COMMIT_ATTEMPT_COUNT = 64
# Bounds the download of a conflicting branch, whose entries the ledger does not constrain.
MAX_BRANCH_EXTRA_LEAF_COUNT = 2**20

PageReader = Callable[[int, int], Awaitable[list[Leaf]]]
"""Return a prefix of the leaves from `start` up to `end`."""


class UnreadCheckpoint(msgspec.Struct, frozen=True, kw_only=True):
    """Stored proof that entries exist beyond the copy. It outlasts the party that showed it."""

    format: Literal[1] = 1
    note: bytes
    roster_notes: RosterNotes  # The keys that signed `note` may be newer than those of the copy.


class LogFollower(Generic[Copy]):
    """An entry reaches `history` only after it is verified and durable, so no report shows less later."""

    def __init__(self, history: LogHistory[Copy], store: AuditStore) -> None:
        self.history = history
        self._store = store
        self._unread_kind: RecordKind = "site-checkpoint" if history.name == "site" else "model-checkpoint"

    def load_stored(self) -> None:
        """Verify and adopt whatever the state directory holds beyond `history`."""
        for generation, size, checkpoint in self._store.list_heads(self.history.name):
            if size > (start := self.history.get_size(generation)):
                candidate = self.history.create_candidate(generation)
                try:
                    candidate.apply_leaves(
                        self._store.read_leaves(self.history.name, generation, start, size)
                    )
                    self.history.verify_candidate(generation, candidate, checkpoint)
                except VerificationError as error:
                    raise self._store.create_corruption_error(error) from error
                self.history.adopt_candidate(generation, candidate)

    def merge_stored_cosignatures(self) -> None:
        """Give the copy and the state directory each witness's newest cosignature that either has."""
        self._store.update_checkpoints(self.history.name, self._merge_checkpoint)

    def _merge_checkpoint(self, generation: int, size: int, stored: bytes) -> bytes:
        log = self.history.copies.get(generation)
        if log is None or log.size != size or log.checkpoint == stored:
            return stored
        try:
            log.state.verify_checkpoint(stored)
        except VerificationError as error:
            raise self._store.create_corruption_error(error) from error
        own, log.checkpoint = log.checkpoint, stored
        for key in log.state.chain.roster.list_witness_keys():
            self.add_cosignature(generation, own, key)
        return log.checkpoint

    def compare_checkpoint(self, generation: int, note: bytes) -> Checkpoint:
        """Return the checkpoint if it is a prefix of the copy, or is beyond it and signed by the log.

        One beyond the copy is stored for `find_known_position`.
        """
        checkpoint = read_checkpoint(note)
        if self.history.has_checkpoint(generation, checkpoint):
            return checkpoint
        chain, log = self.history.chain, self.history.copies.get(generation)
        if chain is None or checkpoint.origin != chain.enrolment.format_origin(generation):
            raise VerificationError("checkpoint-origin", f"the checkpoint is not of generation {generation}")
        if log is None or checkpoint.size > log.size:
            # Keys that the copy has revoked cannot speak for later entries.
            verify_log_signatures(chain, note, log.state.chain.roster.epoch if log else 0)
            data = msgspec.msgpack.encode(UnreadCheckpoint(note=note, roster_notes=chain.notes))
            self._store.add_records(self._unread_kind, [(generation, checkpoint.size, data)])
            return checkpoint
        verify_log_signatures(chain, note)
        raise ForkError(build_evidence(self.history.name, chain, note, log.checkpoint, log.read_subtree))

    def find_known_position(self) -> Position:
        """Return the largest position that any audit with this state directory has proven to exist.

        A stored checkpoint is deleted once the copy covers it, abandons it or revokes its keys. A refuted one
        becomes fork evidence if a quorum witnessed it.
        """
        known = self.history.position
        for generation, size, data in reversed(self._store.list_records(self._unread_kind)):
            try:
                unread = msgspec.msgpack.decode(data, type=UnreadCheckpoint)
                chain = verify_chain(unread.roster_notes)
                verify_log_signatures(chain, unread.note)
            except (msgspec.DecodeError, VerificationError) as error:
                raise self._store.create_corruption_error(error) from error
            if self._is_abandoned(generation, chain, unread.note):
                self._store.delete_record(self._unread_kind, generation, size)
                continue
            self._add_stored_chain(chain, unread.note)
            try:
                if (position := (generation, self.compare_checkpoint(generation, unread.note).size)) > known:
                    known = position
                    continue
            except ForkError as error:
                self._store.save_evidence(error.evidence)
            except VerificationError:
                pass  # The copy has revoked the keys that signed it.
            self._store.delete_record(self._unread_kind, generation, size)
        return known

    def _add_stored_chain(self, chain: RosterChain, note: bytes) -> None:
        """Raise for a diverging `chain` only if a quorum cosigned `note`, and only that branch can sign it.

        A checkpoint does not show its rosters, so it can be stored with a chain that ends in abandoned ones.
        """
        try:
            self.history.add_chain(chain)
        except VerificationError:
            with suppress(VerificationError):
                verify_log_signatures(self.history.chain or chain, note)
                return
            if has_quorum_cosignatures(chain, parse_note(note)):
                raise

    def _is_abandoned(self, generation: int, chain: RosterChain, note_bytes: bytes) -> bool:
        note, newest_log = parse_note(note_bytes), self.history.newest_copy
        if newest_log is None or has_quorum_cosignatures(chain, note):
            return False
        if (log := self.history.copies.get(generation)) is None:
            return find_fork_epoch(newest_log.state.roster_notes, chain.notes) is not None
        keys = [key for key in chain.roster.list_witness_keys() if select_signatures(note.signatures, [key])]
        return bool(keys) and all(log.has_abandoned(key, chain, note_bytes) for key in keys)

    async def follow_checkpoint(self, generation: int, note: bytes, read_page: PageReader) -> int:
        """Make the copy cover the checkpoint `note`, and return its size."""
        try:
            return await self._extend_copy(generation, note, read_page)
        except ForkError:
            raise
        except VerificationError:
            await self._find_fork_with_other_keys(generation, note, read_page)
            raise

    async def _extend_copy(self, generation: int, note: bytes, read_page: PageReader) -> int:
        size = read_checkpoint(note).size
        for _ in range(MAX_COMMIT_ATTEMPT_COUNT):
            if size > self.history.get_size(generation):
                self.load_stored()
            if size <= self.history.get_size(generation):
                self.compare_checkpoint(generation, note)
                return size
            try:
                if await self._append_leaves(generation, size, note, read_page):
                    return size
            except VerificationError:
                await self._find_fork(generation, note, read_page)
                raise
            except UnavailableError:
                with suppress(VerificationError):
                    self.compare_checkpoint(generation, note)
                raise
        raise StoreUnavailableError(f"other audits kept extending the state in {self._store.directory}")

    def add_cosignature(self, generation: int, note: bytes, key: VerifierKey) -> int | None:
        """Keep a witness's newer cosignature on the copy's own checkpoint, and return its timestamp.

        It dates reports and bundles, so call `merge_stored_cosignatures` before the next of those.
        """
        log, reported = self.history.copies.get(generation), parse_note(note)
        if log is None or reported.text != (own := parse_note(log.checkpoint)).text:
            return None
        lines = select_signatures(reported.signatures, [key])
        timestamp = verify_signatures(Note(own.text, lines), [key]).get(key, 0)
        if timestamp <= verify_signatures(own, [key]).get(key, 0):
            return None
        log.checkpoint = own.add_signatures(lines).encode()
        return timestamp

    async def _append_leaves(self, generation: int, size: int, note: bytes, read_page: PageReader) -> bool:
        name = self.history.name
        candidate = self.history.create_candidate(generation)
        start = candidate.size
        has_staged = False
        try:
            async for leaves in _read_pages(read_page, start, size):
                if candidate.size + len(leaves) < size:  # A poll's only page needs no staging.
                    has_staged = True
                    self._store.stage_leaves(name, candidate.size, leaves)
                candidate.apply_leaves(leaves)
                # The owner signed the chain, so it names the witnesses even if the rest never verifies.
                self.history.add_chain(candidate.state.chain)
            self.history.verify_candidate(generation, candidate, note)
            if is_committed := self._store.commit_leaves(name, generation, start, size, note, leaves):
                self.history.adopt_candidate(generation, candidate)
            return is_committed
        finally:
            if has_staged:
                self._store.discard_staged(name)

    async def _find_fork(self, generation: int, note: bytes, read_page: PageReader) -> None:
        """Raise `ForkError` if the source's own entries prove that `note` does not extend the copy."""
        chain, log = self.history.chain, self.history.copies.get(generation)
        if chain is None or log is None:
            return
        branch = MemoryTree()
        try:
            checkpoint = verify_log_signatures(chain, note)
            if checkpoint.size > log.size + MAX_BRANCH_EXTRA_LEAF_COUNT:
                return
            async for leaves in _read_pages(read_page, 0, checkpoint.size):
                for leaf in leaves:
                    branch.append(hash_leaf(leaf.entry))
        except (VerificationError, UnavailableError):
            return  # The caller reports the failure that it already has, without evidence.
        is_signed_branch = checkpoint == Checkpoint(
            log.state.chain.roster.origin, branch.size, branch.compute_root()
        )
        if is_signed_branch and not log.has_prefix(log.size, branch.compute_root(log.size)):
            raise ForkError(
                build_evidence(self.history.name, chain, log.checkpoint, note, branch.read_subtree)
            )

    async def _find_fork_with_other_keys(self, generation: int, note: bytes, read_page: PageReader) -> None:
        """Raise if the source's entries are a valid, witnessed log that diverges from the copy.

        Only that branch's own rosters verify `note`, and fork evidence holds a single chain, so it has none.
        """
        if (log := self.history.copies.get(generation)) is None:
            return
        branch = self.history.create_copy()
        try:
            if not 0 < (size := read_checkpoint(note).size) <= log.size + MAX_BRANCH_EXTRA_LEAF_COUNT:
                return
            async for leaves in _read_pages(read_page, 0, size):
                branch.apply_leaves(leaves)
            roster = branch.state.chain.verify_anchor(self.history.anchor).roster
            branch.state.verify_checkpoint(note)
        except EgressGateError:
            return  # The caller reports the failure that it already has.
        shared_size = min(size, log.size)
        if roster.generation == generation and not log.has_prefix(
            shared_size, branch.compute_root(shared_size)
        ):
            raise VerificationError(
                "roster-fork",
                f"the {self.history.name} log {roster.origin} signed two histories with different keys: this "
                f"source's valid copy of {size} entries diverges from the verified one of {log.size}",
            )


async def _read_pages(read_page: PageReader, start: int, end: int) -> AsyncIterator[list[Leaf]]:
    while start < end:
        leaves = (await read_page(start, end))[: end - start]
        if not leaves:
            raise UnavailableError(f"no entry was served at index {start}, below the checkpoint size {end}")
        yield leaves
        start += len(leaves)
