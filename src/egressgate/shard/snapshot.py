"""The immutable values in which a replica holds, compares and serves its state.

The unit that replicas agree on is a *key*: all generations of one log under its `Enrolment.origin`, so that
an answer about one generation rests on the newest roster; or the vendor's plan proposal under `PROPOSAL_KEY`.
"""

import hashlib
from typing import Any, Generic, TypeVar

import msgspec

from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import LogState
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.log_kinds import MirroredLedger
from egressgate.shard.records import StoreConflict, StoreProposal, encode_record

PROPOSAL_KEY = ""
MAX_PROPOSAL_SEQUENCE = 2**16 - 1
MAX_EVIDENCE_BYTES = 2**20  # In one message between replicas. With the largest record, it fits a frame.

Ledger = TypeVar("Ledger", bound=LogState, covariant=True)


class MirrorState(msgspec.Struct, Generic[Ledger], frozen=True, gc=False):
    """One generation of one log, up to its newest delivered checkpoint."""

    log_id: int  # From 0, in the order of first delivery to this replica.
    ledger: Ledger
    checkpoint: bytes
    receipt_time: int
    conflicts: tuple[bytes, ...] = ()
    is_dropped: bool = False  # A minority's branch. The next leaves of its origin start a new mirror.
    stored_bytes: int = 0  # With dropped branches. A row of release 0.3.0 counts from 0.

    @property
    def origin(self) -> str:
        return self.ledger.chain.roster.origin


class SnapshotHead(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A tree's size and root; for the proposal, its rank and digest."""

    origin: str
    size: int
    root: bytes


Heads = tuple[SnapshotHead, ...]  # By generation. Two replicas with equal heads hold the same leaves.


class Snapshot(msgspec.Struct, frozen=True, gc=False):
    """One key's state on this replica."""

    key: str
    heads: Heads = ()
    mirrors: tuple[MirrorState[Any], ...] = ()  # One for each of `heads`.
    proposal: StoreProposal | None = None
    record_index: int = 0  # The state is durable once the log is synced up to this record.
    change_count: int = 0  # Of the whole store, after the change that produced this state.

    @property
    def chain(self) -> RosterChain | None:
        """The longest chain among the stored leaves."""
        return self.mirrors[-1].ledger.chain if self.mirrors else None

    def find_mirror(self, origin: str) -> MirrorState[MirroredLedger] | None:
        for head, mirror in zip(self.heads, self.mirrors, strict=False):
            if head.origin == origin:
                return mirror
        return None

    def has_reached(self, heads: Heads) -> bool:
        """Return whether each of `heads` is one of this state's, or has a smaller size."""
        sizes = {head.origin: head.size for head in self.heads}
        return all(head.size < sizes.get(head.origin, 0) or head in self.heads for head in heads)

    def list_site_mirrors(self) -> list[MirrorState[SiteLedger]]:
        """The model log has none."""
        return [mirror for mirror in self.mirrors if type(mirror.ledger) is SiteLedger]

    def count_stored_bytes(self) -> int:
        return sum(mirror.stored_bytes for mirror in self.list_site_mirrors())

    def list_evidence(self) -> list[bytes]:
        """Return the newest conflicts as records. They accompany the heads, but replicas may differ."""
        records, free_bytes = [], MAX_EVIDENCE_BYTES
        for mirror in reversed(self.mirrors):
            for checkpoint in mirror.conflicts:
                if (free_bytes := free_bytes - len(checkpoint)) >= 0:
                    records.append(encode_record(StoreConflict(mirror.origin, checkpoint)))
        return records


def build_proposal_head(record: StoreProposal) -> SnapshotHead:
    rank = record.time * (MAX_PROPOSAL_SEQUENCE + 1) + record.sequence
    return SnapshotHead(PROPOSAL_KEY, rank, hashlib.sha256(record.proposal.encode()).digest())
