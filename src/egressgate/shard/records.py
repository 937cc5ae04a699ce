"""The records in a shard replica's log. Replicas send each other the same encoding."""

from collections.abc import Callable
from typing import ClassVar

import msgspec

from egressgate.api.targeted_proposals import TargetedProposals
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.erasure_rule import ErasedPayloads, ErasureFacts
from egressgate.shard.log_kinds import MirroredLedger, ModelLogCopy
from egressgate.shard.membership import ShardMembership
from egressgate.storage.records import create_record_decoder


class MirrorLeaves(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, tag="mirror/1"):
    """Leaves up to a checkpoint whose signatures a replica has verified. Known leaves are skipped."""

    ledger_type: ClassVar[type[MirroredLedger]] = SiteLedger

    origin: str  # Of this generation.
    start: int
    time: int  # Of the receipt: when the replica that took the delivery stored it.
    checkpoint: bytes
    leaves: list[Leaf]
    # The shard that took the delivery, if `start` is 0. The genesis entry of a site that has moved names
    # another one. Release 0.2.0 ignores the field.
    shard: str | None = None
    # The releases that arrived without their inline payload. Release 0.5.0 ignores the field.
    omitted_indexes: tuple[int, ...] = ()


class AppendModelLeaves(MirrorLeaves, frozen=True, tag="model-mirror/1"):
    ledger_type: ClassVar[type[MirroredLedger]] = ModelLogCopy


class StoreConflict(msgspec.Struct, frozen=True, array_like=True, tag="conflict/1"):
    """A witnessed checkpoint that did not match the mirror of some replica."""

    origin: str
    checkpoint: bytes


class DropBranch(msgspec.Struct, frozen=True, array_like=True, tag="drop/1"):
    """Empties a mirror that is still at `checkpoint`, which becomes evidence. It never leaves its replica."""

    origin: str
    checkpoint: bytes


class StoreRosters(msgspec.Struct, frozen=True, array_like=True, tag="rosters/1"):
    """Witnessed links from epoch `start`, which may precede their entries. Known links are skipped."""

    key: str  # `Enrolment.origin`.
    start: int
    roster_notes: RosterNotes


class DropRosters(msgspec.Struct, frozen=True, array_like=True, tag="drop-rosters/1"):
    """Removes the links that no entry has, if the last still has `sha256`. It never leaves its replica."""

    key: str
    sha256: bytes


class StoreProposal(msgspec.Struct, frozen=True, array_like=True, tag="proposal/1"):
    time: int
    proposal: str
    plan: bytes
    sequence: int = 0  # Orders proposals that have the same time.


class StoreTargetedProposals(msgspec.Struct, frozen=True, array_like=True, tag="targeted-proposals/1"):
    """A replica merges `targeted` with those that it holds."""

    targeted: TargetedProposals


class StoreProposalRevision(msgspec.Struct, frozen=True, array_like=True, tag="proposal-revision/1"):
    """The revision of the model log's service proposals. The highest one wins."""

    revision: int


class StoreErasure(msgspec.Struct, frozen=True, array_like=True, tag="erasure/1"):
    """A replica keeps the union of a site's `facts`."""

    key: str  # `Enrolment.origin`.
    facts: ErasureFacts


class CompactedMirror(msgspec.Struct, frozen=True, array_like=True):
    origin: str
    erased: ErasedPayloads  # No earlier record holds these.
    stored_bytes: int  # After the refund.


class FinishCompaction(msgspec.Struct, frozen=True, array_like=True, tag="compaction/1"):
    """Follows the replacement of the log's file, so no older copy has it. It never leaves its replica."""

    mirrors: list[CompactedMirror]


class SkipDamagedRecord(msgspec.Struct, frozen=True, array_like=True, tag="damaged/1"):
    """Stands in for an unreadable record during a replay. It is never stored."""


Record = (
    MirrorLeaves
    | AppendModelLeaves
    | StoreConflict
    | DropBranch
    | StoreRosters
    | DropRosters
    | StoreProposal
    | StoreTargetedProposals
    | StoreProposalRevision
    | StoreErasure
    | FinishCompaction
    | ShardMembership
    | SkipDamagedRecord
)
decode_record: Callable[[bytes], Record] = create_record_decoder(Record)
encode_record: Callable[[Record], bytes] = msgspec.msgpack.Encoder().encode
