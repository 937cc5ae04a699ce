"""The Raft records of a signed log. Only `AppendLeaves` and its subclasses add leaves to a tree."""

from collections.abc import Callable
from typing import ClassVar

import msgspec

from egressgate.ledger.log_state import Leaf
from egressgate.storage.records import create_record_decoder

# While this setting has a value, the log rejects the leaves of clients' attempts, which are releases.
STOP_SETTING = "stop/1"


class AppendLeaves(msgspec.Struct, frozen=True, array_like=True, tag="append/1"):
    """Leaves that commit together or not at all, on condition that the log still has `start` leaves."""

    is_refilled: ClassVar[bool] = False

    generation: int
    start: int
    leaves: list[Leaf]
    attempt_ids: list[bytes]  # For each leaf, the client attempt that created it. They stay in the site.


class RefillLeaves(AppendLeaves, frozen=True, array_like=True, tag="refill/1"):
    """Leaves from a mirror, which commit without their files."""

    is_refilled = True


class AppendReplayableLeaves(AppendLeaves, frozen=True, array_like=True, tag="append-replayable/1"):
    replay_records: dict[int, bytes]  # Encrypted, by the index of their release. They stay in the site.


class StoreCheckpoint(msgspec.Struct, frozen=True, array_like=True, tag="checkpoint/1"):
    generation: int
    size: int
    epoch: int  # Of the newest roster in force at `size`.
    note: bytes


class StoreReceipt(msgspec.Struct, frozen=True, array_like=True, tag="receipt/1"):
    generation: int
    size: int
    note: str


class ExtendEndedLog(AppendLeaves, frozen=True, array_like=True, tag="extend-ended/1"):
    """One page of the mirror of an ended `generation`. Only releases up to 0.6.0 wrote it."""

    is_refilled = True

    checkpoint: StoreCheckpoint
    receipts: list[StoreReceipt]


class DiscardLeaves(msgspec.Struct, frozen=True, array_like=True, tag="discard/1"):
    """Truncates `generation` to `size`, on condition that it still has `previous_size` leaves.

    Size 0 removes the newest generation, so that its predecessor continues.
    """

    generation: int
    size: int
    previous_size: int


class StoreSetting(msgspec.Struct, frozen=True, array_like=True, tag="setting/1"):
    """Replaces a value outside the tree, on condition that it is still `previous`. None means absent.

    If a setting changes how records are applied, `FeatureNegotiator` must enable its feature first.
    """

    name: str
    previous: bytes | None
    value: bytes | None


Record = (
    AppendLeaves
    | AppendReplayableLeaves
    | RefillLeaves
    | ExtendEndedLog
    | DiscardLeaves
    | StoreCheckpoint
    | StoreReceipt
    | StoreSetting
)
decode_record: Callable[[bytes], Record] = create_record_decoder(Record)
