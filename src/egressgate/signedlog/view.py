"""`LogView`: what a service may read of its signed log. Only committed records change the log."""

from collections.abc import Mapping, Sequence
from typing import Protocol, TypeVar

from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.signedlog.file_index import LogFileIndex
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.store import Head
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import SubtreeReader

State_co = TypeVar("State_co", bound=LogState, covariant=True)


class LogView(Protocol[State_co]):
    """The read-only part of `LogStore`, which documents each member."""

    @property
    def state(self) -> State_co: ...

    @property
    def heads(self) -> Sequence[Head]: ...

    @property
    def head(self) -> Head: ...

    @property
    def generation(self) -> int: ...

    @property
    def settings(self) -> Mapping[str, bytes]: ...

    def get_head(self, generation: int) -> Head: ...

    def get_witnessed_chain(self) -> RosterChain: ...

    def has_prefix(self, checkpoint: Checkpoint) -> bool: ...

    def build_checkpoint(self, size: int) -> Checkpoint: ...

    def get_subtree_reader(self, generation: int) -> SubtreeReader: ...

    def find_index(self, generation: int, lookup_key: str) -> int | None: ...

    def list_key_suffixes(self, generation: int, prefix: str) -> list[str]: ...

    def find_roster_index(self, epoch: int) -> int | None: ...

    def read_leaf(self, generation: int, index: int) -> tuple[Leaf, bytes]: ...

    def read_leaves(self, generation: int, start: int, end: int, max_size_bytes: int = ...) -> list[Leaf]: ...

    def list_checkpoints(self, generation: int, after_size: int) -> list[StoreCheckpoint]: ...

    def list_receipts(self, generation: int, after_size: int) -> list[str]: ...

    @property
    def files(self) -> LogFileIndex: ...
