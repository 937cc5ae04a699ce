"""Verified copies of a signed log. The auditor and the offline verifier share them."""

import bisect
import copy
import itertools
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, Self, TypeVar

from msgspec.structs import replace

from egressgate.audit.checks.tiles import TILE_SIZE, EntryStorage, TiledEntries, TileSource
from egressgate.audit.findings import LogName
from egressgate.errors import VerificationError
from egressgate.ledger.abandoned_branches import find_fork_epoch, is_abandoned
from egressgate.ledger.chain import RosterChain, TrustAnchor
from egressgate.ledger.entries import PeriodEntry, ReleaseEntry, verify_retained_payload
from egressgate.ledger.log_state import Entry, Leaf, LogState
from egressgate.ledger.period import Period
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.plan import decode_plan
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import Frontier, compute_root
from egressgate.tlog.note import parse_note, verify_signatures

State = TypeVar("State", bound=LogState)
Position = tuple[int, int]  # A generation and a size. A successor log is beyond all of its predecessor.

_BATCH_LEAF_COUNT = 256  # Bounds the payloads in memory.


@dataclass(frozen=True, slots=True)
class Eviction:
    """Bounds the memory of a copy whose entries are all in `storage` too."""

    storage: EntryStorage
    max_cached_entry_count: int


class LogCopy(ABC, Generic[State]):
    """The replayed entries of one generation. Payloads are checked, but only their sizes are kept."""

    def __init__(self, state: State) -> None:
        self.state = state
        self.checkpoint = b""  # The witnessed note for `size`, once `LogHistory` has verified the copy.
        self.entries = TiledEntries(state.decode_entry)
        # Each entry that is not a release, and the state after it, by index. They are always resident.
        self.control_entries: dict[int, Entry] = {}
        self.snapshots: dict[int, State] = {}

    @property
    def size(self) -> int:
        return self.entries.size

    def clone(self) -> Self:
        clone = copy.copy(self)
        clone.state, clone.entries = self.state.copy_state(), self.entries.clone()
        clone.control_entries, clone.snapshots = self.control_entries.copy(), self.snapshots.copy()
        return clone

    def apply_leaves(self, leaves: Iterable[Leaf]) -> None:
        """Hash each leaf and apply the log's rules to it."""
        iterator = iter(leaves)
        while batch := list(
            itertools.islice(iterator, min(_BATCH_LEAF_COUNT, TILE_SIZE - self.size % TILE_SIZE))
        ):
            while batch:
                try:
                    entries, hashes = self._apply_prefix(batch)
                except VerificationError as error:
                    raise VerificationError(error.check, f"at index {self.size}, {error.detail}") from error
                if not isinstance(entries[0], ReleaseEntry):
                    self.control_entries[self.size] = entries[0]
                    self.snapshots[self.size] = self._take_snapshot()
                payload_sizes = [len(leaf.payload) for leaf in batch[: len(entries)]]
                self.entries.append_entries(entries, payload_sizes, hashes)
                batch = batch[len(entries) :]

    def count_releases(self, start: int, end: int) -> int:
        indexes = list(self.control_entries)
        control_count = bisect.bisect_left(indexes, end) - bisect.bisect_left(indexes, start)
        return max(0, end - start - control_count)

    @abstractmethod
    def _take_snapshot(self) -> State:
        """Return a copy of `state` without the large fields, which only the next entry needs."""

    @abstractmethod
    def _apply_prefix(self, leaves: list[Leaf]) -> tuple[list[Entry], list[bytes]]:
        """Apply the first leaf, or a run of releases. Return the entries and the completed subtree hashes."""

    def read_subtree(self, level: int, index: int) -> bytes:
        return self.entries.read_subtree(level, index)

    def compute_root(self, size: int) -> bytes:
        return compute_root(size, self.read_subtree)

    def has_prefix(self, size: int, root: bytes) -> bool:
        return size <= self.size and self.compute_root(size) == root

    def has_abandoned(self, witness_key: VerifierKey, chain: RosterChain, note: bytes | None) -> bool:
        """Return whether `checkpoint` has abandoned what one witness holds beyond this copy."""
        return is_abandoned(
            self.state.chain,
            parse_note(self.checkpoint),
            lambda checkpoint: self.has_prefix(checkpoint.size, checkpoint.root),
            witness_key,
            chain,
            parse_note(note) if note else None,
        )

    def read_witness_time(self) -> int:
        """Return the latest time that a witness quorum had reached when it cosigned `checkpoint`."""
        roster = self.state.chain.roster
        timestamps = verify_signatures(parse_note(self.checkpoint), roster.list_witness_keys())
        return max(
            time
            for time in timestamps.values()
            if roster.has_witness_quorum([key for key in timestamps if timestamps[key] >= time])
        )


Copy = TypeVar("Copy", bound=LogCopy[Any])


class LogHistory(Generic[Copy]):
    """Every generation of the log that `anchor` identifies. `copies` holds only witnessed entries."""

    def __init__(
        self, name: LogName, anchor: TrustAnchor, create_copy: Callable[[], Copy], eviction: Eviction | None
    ) -> None:
        self.name: LogName = name
        self.anchor = anchor
        self.copies: dict[int, Copy] = {}  # By increasing generation.
        self.chain: RosterChain | None = None  # The longest one seen; it can be ahead of `copies`.
        self.create_copy = create_copy
        self.eviction = eviction

    @property
    def newest_copy(self) -> Copy | None:
        return next(reversed(self.copies.values()), None)

    @property
    def position(self) -> Position:
        return max(((generation, log.size) for generation, log in self.copies.items()), default=(0, 0))

    def get_size(self, generation: int) -> int:
        return self.copies[generation].size if generation in self.copies else 0

    def has_checkpoint(self, generation: int, checkpoint: Checkpoint) -> bool:
        log = self.copies.get(generation)
        if log is None or checkpoint.origin != log.state.chain.roster.origin:
            return False
        return log.has_prefix(checkpoint.size, checkpoint.root)

    def add_chain(self, chain: RosterChain) -> RosterChain:
        """Check that `chain` is this log's and agrees with the witnessed rosters. Return the longest.

        It replaces any other rosters from which it diverges, because a restore can lose those.
        """
        chain.verify_anchor(self.anchor)
        if self.chain is not None and find_fork_epoch(self.chain.notes, chain.notes) is not None:
            log = self.newest_copy
            self.chain = log.state.chain.select_longer(chain) if log else chain
        self.chain = chain if self.chain is None else self.chain.select_longer(chain)
        return self.chain

    def create_candidate(self, generation: int) -> Copy:
        """Return a private copy of `generation`, to which unverified leaves can be applied."""
        if generation in self.copies:
            return self.copies[generation].clone()
        candidate = self.create_copy()
        if (eviction := self.eviction) is not None:
            tile_count = eviction.max_cached_entry_count // TILE_SIZE
            candidate.entries.source = TileSource(eviction.storage, self.name, generation, tile_count)
        return candidate

    def verify_candidate(self, generation: int, candidate: Copy, checkpoint: bytes) -> None:
        # 1. The entries are those of this generation of the trusted log.
        if candidate.size == 0 or candidate.state.chain.roster.generation != generation:
            raise VerificationError("genesis", f"the entries are not those of generation {generation}")
        self.add_chain(candidate.state.chain)
        # 2. The log key, a replica majority and a witness quorum signed exactly these entries.
        candidate.state.verify_checkpoint(checkpoint)
        candidate.checkpoint = checkpoint

    def adopt_candidate(self, generation: int, candidate: Copy) -> None:
        """Replace the copy of `generation` by a candidate that passed `verify_candidate`."""
        self.copies = dict(sorted((self.copies | {generation: candidate}).items()))


class SiteCopy(LogCopy[SiteLedger]):
    def __init__(self) -> None:
        super().__init__(SiteLedger())
        self.final_periods: dict[int, Period] = {}  # Each ended period, by its start.
        self.file_count = 0  # Of the releases whose payloads are files.
        self.absent_indexes: tuple[int, ...] = ()  # Of the releases that came without their inline payloads.

    def clone(self) -> Self:
        clone = super().clone()
        clone.final_periods = self.final_periods.copy()
        return clone

    def _apply_prefix(self, leaves: list[Leaf]) -> tuple[list[Entry], list[bytes]]:
        period = self.state.period
        entries, hashes = self.state.apply_run(leaves, verify_retained_payload)
        if period is not None and isinstance(entries[0], PeriodEntry):
            self.final_periods[period.start] = period
        has_file = {
            index: bool(entry.file)
            for index, (entry, leaf) in enumerate(zip(entries, leaves, strict=False), self.size)
            if not leaf.payload and isinstance(entry, ReleaseEntry)
        }
        self.file_count += sum(has_file.values())
        self.absent_indexes += tuple([index for index in has_file if not has_file[index]])
        return entries, hashes

    def find_payload_size(self, index: int, entry: ReleaseEntry) -> int:
        """Return the size that the plan fixes for `entry`, whose leaf may lack its payload."""
        if entry.file:
            return entry.file.size_bytes
        state = next(self.snapshots[earlier] for earlier in reversed(self.snapshots) if earlier < index)
        return decode_plan(state.plan or b"").get_query(entry.query).payload_size_bytes

    def _take_snapshot(self) -> SiteLedger:
        return replace(self.state, frontier=Frontier(), query_bits={}, released_queries={})


SiteHistory = LogHistory[SiteCopy]


def create_site_history(anchor: TrustAnchor, eviction: Eviction | None = None) -> SiteHistory:
    return LogHistory("site", anchor, SiteCopy, eviction)
