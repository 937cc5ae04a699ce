"""The Raft records of a shard, and the validation that turns a delivery into one."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import ClassVar

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.log_kinds import MirroredLedger, ModelLogCopy
from egressgate.storage.records import create_record_decoder


class AppendLeaves(msgspec.Struct, frozen=True, array_like=True, tag="mirror/1"):
    """Leaves up to a checkpoint, on condition that the mirror still has `start` leaves."""

    ledger_type: ClassVar[type[MirroredLedger]] = SiteLedger

    origin: str  # Of this generation.
    start: int
    time: int  # Of the receipt.
    checkpoint: bytes
    leaves: list[Leaf]


class AppendModelLeaves(AppendLeaves, frozen=True, tag="model-mirror/1"):
    ledger_type: ClassVar[type[MirroredLedger]] = ModelLogCopy


class StoreConflict(msgspec.Struct, frozen=True, array_like=True, tag="conflict/1"):
    """A witnessed checkpoint that was refused because it did not match the mirror."""

    origin: str
    checkpoint: bytes


class StoreProposal(msgspec.Struct, frozen=True, array_like=True, tag="proposal/1"):
    time: int
    proposal: str
    plan: bytes


Record = AppendLeaves | AppendModelLeaves | StoreConflict | StoreProposal
decode_record: Callable[[bytes], Record] = create_record_decoder(Record)


@dataclass(frozen=True, slots=True)
class Replay:
    """The result of applying a record's leaves."""

    ledger: MirroredLedger
    plans: dict[str, bytes]  # The plans that the leaves approve, by digest.


def replay_leaves(ledger: MirroredLedger, record: AppendLeaves) -> Replay:
    """Apply the record to a copy of `ledger`, checking every payload digest and ledger rule."""
    if ledger.size != record.start:
        raise VerificationError("append-position", "the mirror has changed since the record was built")
    ledger = ledger.copy_state()
    entries, _ = ledger.apply_leaves(record.leaves)
    plans = {
        entry.payload_sha256: leaf.payload
        for entry, leaf in zip(entries, record.leaves, strict=True)
        if type(entry) is CommandEntry and entry.payload_sha256 is not None
    }
    return Replay(ledger, plans)
