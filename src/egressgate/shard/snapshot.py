"""The immutable values in which a replica holds, compares and serves its state.

The unit that replicas agree on is a *key*: all generations of one log under its `Enrolment.origin`, so that
an answer about one generation rests on the newest roster; or the vendor's plan proposal under `PROPOSAL_KEY`.
"""

import hashlib
from typing import Any, Generic, TypeVar

import msgspec

from egressgate.api.rosters import MAX_SUFFIX_LINK_COUNT
from egressgate.api.targeted_proposals import TargetedProposals
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.log_state import LogState
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.log_kinds import MirroredLedger
from egressgate.shard.records import StoreConflict, StoreProposal, StoreRosters, encode_record

PROPOSAL_KEY = ""
TARGETED_KEY = "targeted proposals"  # Its one head has the digest of the `TargetedProposals`.
REVISION_KEY = "proposal revision"  # Its one head has the revision of the service proposals as its size.
ERASURE_KEY_PREFIX = "erasure "  # Before a site's key. Its one head has the digest of its `ErasureFacts`.
ROSTERS_ORIGIN = "advance chain"  # In the head of `advance_chain`. No log's origin contains a space.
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
    file_leaf_count: int = 0  # The leaves that have payload files.
    lost_positions: tuple[tuple[int, int], ...] = ()  # The generation and index in each logged loss.

    @property
    def generation(self) -> int:
        return self.ledger.chain.roster.generation

    @property
    def origin(self) -> str:
        return self.ledger.chain.roster.origin


class SnapshotHead(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A tree's size and root; a chain's length and digest; or the proposal's rank and digest."""

    origin: str
    size: int
    root: bytes


# One for each generation, then that of `advance_chain`. Replicas with equal heads hold the same state.
Heads = tuple[SnapshotHead, ...]


class Snapshot(msgspec.Struct, frozen=True, gc=False):
    """One key's state on this replica."""

    key: str
    heads: Heads = ()
    mirrors: tuple[MirrorState[Any], ...] = ()  # In the order of `heads`.
    proposal: StoreProposal | None = None
    record_index: int = 0  # The state is durable once the log is synced up to this record.
    change_count: int = 0  # Of the whole store, after the change that produced this state.
    advance_chain: RosterChain | None = None  # From `StoreRosters`, while it is longer than `mirrored_chain`.
    targeted: TargetedProposals = TargetedProposals()

    @property
    def chain(self) -> RosterChain | None:
        """The longest stored chain, which authorises requests."""
        return self.advance_chain or self.mirrored_chain

    @property
    def mirrored_chain(self) -> RosterChain | None:
        """The longest chain among the stored leaves."""
        return self.mirrors[-1].ledger.chain if self.mirrors else None

    def extend_chain(self, record: StoreRosters) -> RosterChain:
        """Return `chain` with the links of `record`. Raise if they follow a gap or another branch."""
        notes = self.chain.notes if self.chain else ()
        if record.start > len(notes):
            raise VerificationError("append-position", f"the rosters do not continue {len(notes)} links")
        try:
            chain = verify_chain(notes[: record.start] + record.roster_notes)
        except VerificationError as error:  # The replica that took the request verified its own branch.
            raise VerificationError("roster-fork", f"two roster chains of {self.key} diverge") from error
        return chain.select_longer(self.chain or chain)

    def list_missing_rosters(self, peer_heads: Heads) -> list[bytes]:
        """Return a record with the next links of `advance_chain` for a peer that has the same leaves."""
        if self.advance_chain is None or self.heads[-1] in peer_heads:
            return []
        if any(head.origin != ROSTERS_ORIGIN and not self.find_mirror(head.origin) for head in peer_heads):
            return []  # The peer's successor log may supersede them.
        notes, start = self.advance_chain.notes, len(self.mirrored_chain.notes) if self.mirrored_chain else 0
        start = next((head.size for head in peer_heads if head.origin == ROSTERS_ORIGIN), start)
        start = min(start, len(notes) - 1)  # The last link shows a peer on another branch that they differ.
        return [encode_record(StoreRosters(self.key, start, notes[start : start + MAX_SUFFIX_LINK_COUNT]))]

    def find_mirror(self, origin: str) -> MirrorState[MirroredLedger] | None:
        for head, mirror in zip(self.heads, self.mirrors, strict=False):
            if head.origin == origin:
                return mirror
        return None

    def has_reached(self, heads: Heads) -> bool:
        """Return whether each of `heads` is one of this state's, or has a smaller size."""
        sizes = {head.origin: head.size for head in self.heads}
        return all(head.size < sizes.get(head.origin, 0) or head in self.heads for head in heads)

    def has_regained(self, former: "Snapshot") -> bool:
        """Return whether this state includes `former`. Where a branch may differ, sizes do not prove it."""
        has_branch = (
            self.advance_chain or former.advance_chain or any(each.conflicts for each in former.mirrors)
        )
        return self.heads == former.heads or (
            bool(former.mirrors) and not has_branch and self.has_reached(former.heads)
        )

    def list_site_mirrors(self) -> list[MirrorState[SiteLedger]]:
        """The model log has none."""
        return [mirror for mirror in self.mirrors if type(mirror.ledger) is SiteLedger]

    def get_site_ledgers(self) -> dict[int, SiteLedger]:
        """Return them by generation."""
        return {mirror.generation: mirror.ledger for mirror in self.list_site_mirrors()}

    def is_file_needed(self, generation: int, index: int) -> bool:
        """Return whether a receipt for that leaf needs its payload files, unless they are erased."""
        return not any((generation, index) in mirror.lost_positions for mirror in self.mirrors)

    def has_lost_files(self) -> bool:
        return any(mirror.lost_positions for mirror in self.mirrors)

    def has_left(self, shard_name: str) -> bool:
        """Return whether this site's rosters named `shard_name`, and the newest names another shard."""
        if (
            self.chain is None
            or (mirror := self.chain.enrolment.mirror) is None
            or mirror.shard == shard_name
        ):
            return False
        return any(each.shard == shard_name for each in self.chain.list_mirrors())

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
