"""Finds the logs that a node's state holds and the files that they need, with that role's own code."""

from collections.abc import Container, Iterator, Mapping
from types import SimpleNamespace
from typing import NamedTuple, cast

from egressgate.admin.backup.file_view import FileView
from egressgate.admin.backup.log_snapshot import LogSnapshot
from egressgate.errors import CorruptStateError
from egressgate.ledger.log_state import LogState
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.node.environment import Environment
from egressgate.raft import storage as raft_storage
from egressgate.shard import log_rewrite
from egressgate.shard.mirror_files import FileRow, MirrorFiles
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.store import ShardStore
from egressgate.signedlog.store import LogStore
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note
from egressgate.witness.store import STATE_FILE_NAME, LogRecord, decode_records


class NodeContents(NamedTuple):
    log_sizes: dict[str, int]  # By origin. A witness holds only a checkpoint of that size.
    needed_digests: dict[str, str]  # The SHA-256 of each file that is neither erased nor lost, by path.
    damaged_index: int | None = None  # Of the first damaged record. The other fields end before it.

    def list_missing_files(self, digests: Mapping[str, str]) -> list[str]:
        return [name for name, digest in self.needed_digests.items() if digests.get(name) != digest]


class _IndexedFiles(MirrorFiles):
    """Keeps the table of files, and looks for none of them."""

    def _add_row(self, key: str, generation: int, row: FileRow) -> None:
        """Do nothing."""

    def iterate_needed_digests(self, snapshot: Snapshot) -> Iterator[tuple[str, str]]:
        directory_name = self.open_store(snapshot.key).directory_name
        for mirror in snapshot.mirrors:
            for row in self.iterate_rows(mirror):
                is_erased = self._is_erased(snapshot.key, mirror.generation, row)
                if not is_erased and snapshot.is_file_needed(mirror.generation, row.leaf_index):
                    yield from ((f"{directory_name}/{file.name}", file.sha256) for file in row.files)


def find_log_names(file_names: Container[str]) -> tuple[str, ...]:
    """Return the names of the log and its index. A witness has none, and a shard of 0.1.0 has Raft's."""
    for module in (log_rewrite, raft_storage):
        if module.ENTRY_FILE_NAME in file_names:
            return module.ENTRY_FILE_NAME, module.INDEX_FILE_NAME
    return ()


def read_contents(role: str, log: LogSnapshot | None, files: Mapping[str, FileView]) -> NodeContents:
    if log is None:
        return _read_witness(files.get(STATE_FILE_NAME))
    if role == "shard":
        return _replay_shard(log)
    return _replay_signed_log(log, SiteLedger if role == "gate" else ModelLedger)


def _read_witness(file: FileView | None) -> NodeContents:
    log_sizes = {
        record.origin: parse_checkpoint(parse_note(record.cosigned.encode()).text).size
        for record in decode_records(b"".join(file.iterate_blocks()) if file else b"")
        if isinstance(record, LogRecord) and record.cosigned is not None
    }
    return NodeContents(log_sizes, {})


def _replay_shard(log: LogSnapshot) -> NodeContents:
    disk = SimpleNamespace(open_directory=lambda _name: None)  # `_IndexedFiles` reads no directory.
    environment = cast(Environment, SimpleNamespace(disk=disk, run_in_worker=None))
    store = ShardStore(environment, log.read_record, CorruptStateError)
    store.files = files = _IndexedFiles(environment, store.get_snapshot, CorruptStateError)
    log.replay_records(store)
    snapshots = store.list_changed_snapshots(0)
    return NodeContents(
        {mirror.origin: mirror.ledger.size for snapshot in snapshots for mirror in snapshot.mirrors},
        dict(item for snapshot in snapshots for item in files.iterate_needed_digests(snapshot)),
        log.damaged_index,
    )


def _replay_signed_log(log: LogSnapshot, state_type: type[LogState]) -> NodeContents:
    store = LogStore(state_type, log.read_record, lambda: None, CorruptStateError)
    log.replay_records(store)
    return NodeContents(
        {
            store.state.chain.enrolment.format_origin(generation): head.size
            for generation, head in enumerate(store.heads)
            if head.size
        },
        {f"payloads/{file.name}": file.sha256 for file in store.files.list_applied_files()},
        log.damaged_index,
    )
