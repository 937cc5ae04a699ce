"""Finds the logs that a node's state holds and the files that they need, with that role's own code."""

import hashlib
from collections.abc import Callable, Container, Mapping, Sequence
from types import SimpleNamespace
from typing import cast

import msgspec

from egressgate.admin.backup.file_view import FileView
from egressgate.admin.backup.log_snapshot import LogSnapshot
from egressgate.api.node_status import ConfirmedCopy
from egressgate.errors import CorruptStateError
from egressgate.ledger.log_state import LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.node.environment import Environment
from egressgate.raft import storage as raft_storage
from egressgate.shard import log_rewrite
from egressgate.shard.identity import get_shard_name
from egressgate.shard.mirror_files import FileRow, MirrorFiles
from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.store import ShardStore
from egressgate.signedlog import send_journal
from egressgate.signedlog.send_journal import JOURNAL_FILE_NAME
from egressgate.signedlog.store import LogStore
from egressgate.storage.group_identity import GroupIdentity
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import parse_note
from egressgate.witness.store import STATE_FILE_NAME, LogRecord, decode_records, find_damaged_line


class NodeContents(msgspec.Struct, kw_only=True):
    """Each file is identified by its path in the data directory."""

    log_sizes: dict[str, int]  # By origin. A witness holds only a checkpoint of that size.
    log_heads: dict[str, TreeHead] = {}  # By origin: the entries that no election can replace.
    # Gets an origin of `log_sizes`, and a size up to its own. It needs the open log, and a witness has none.
    compute_root: Callable[[str, int], bytes] | None = None
    unerased_digests: dict[str, str] = {}  # The SHA-256 of each logged file that is not erased.
    shard_files: dict[str, PayloadFile] = {}  # Those of them that a shard knows by their chunk digests alone.
    needed_names: set[str] = set()  # Those of them whose loss is not logged, and that the group has received.
    undelivered_sites: dict[str, str] = {}  # The site of each file that the shard has not received.
    erasing_directories: set[str] = set()  # In these, every file that is not in `unerased_digests` is erased.
    damaged_index: int | None = None  # Of the first damaged record. The other fields omit what depends on it.
    problems: list[str] = []  # Those of the log and the other state files.

    def list_missing_files(self, digests: Mapping[str, str]) -> list[str]:
        return sorted(
            name
            for name in self.needed_names.union(self.undelivered_sites)
            if digests.get(name) != self.unerased_digests[name] and name + MANIFEST_SUFFIX not in digests
        )

    def correct_digest(self, name: str, actual_sha256: str, source: FileView) -> None:
        """Expect the SHA-256 of the logged chunks. A site's false whole digest must not fail a backup."""
        file = self.shard_files.get(name)
        if file is None or actual_sha256 == file.sha256 or source.get_size_bytes() != file.size_bytes:
            return
        digest = hashlib.sha256()
        for index in range(file.chunk_count):
            offsets = file.locate_chunks(chunks := range(index, index + 1))
            digest.update(chunk := source.read(offsets.start, offsets.stop - offsets.start))
            if hashlib.sha256(chunk).digest() != file.get_chunk_digests(chunks):
                return
        self.unerased_digests[name] = digest.hexdigest()

    def is_erased(self, name: str) -> bool:
        return (
            name.partition("/")[0] in self.erasing_directories
            and name.removesuffix(MANIFEST_SUFFIX) not in self.unerased_digests
        )


class _IndexedFiles(MirrorFiles):
    """Keeps the table of files, and looks for none of them."""

    def _add_row(self, key: str, generation: int, row: FileRow) -> None:
        """Do nothing."""

    def add_logged_files(
        self,
        contents: NodeContents,
        snapshot: Snapshot,
        undelivered_ranges: Mapping[int, Sequence[tuple[int, int]]],
    ) -> None:
        directory_name = self.open_store(snapshot.key).directory_name
        if snapshot.key in self._erasures.selections:
            contents.erasing_directories.add(directory_name)
        for mirror in snapshot.mirrors:
            for row in self.iterate_rows(mirror):
                if self._is_erased(snapshot.key, mirror.generation, row):
                    continue
                files = {f"{directory_name}/{file.name}": file for file in row.files}
                contents.shard_files |= files
                contents.unerased_digests |= {name: file.sha256 for name, file in files.items()}
                if not snapshot.is_file_needed(mirror.generation, row.leaf_index):
                    continue
                ranges = undelivered_ranges.get(mirror.generation, ())
                if any(first <= row.leaf_index <= last for first, last in ranges):
                    contents.undelivered_sites |= dict.fromkeys(files, snapshot.key)
                else:
                    contents.needed_names.update(files)


def find_log_names(file_names: Container[str]) -> tuple[str, ...]:
    """Return the names of the log and its index. A witness has none, and a shard of 0.1.0 has Raft's."""
    for module in (log_rewrite, raft_storage):
        if module.ENTRY_FILE_NAME in file_names:
            return module.ENTRY_FILE_NAME, module.INDEX_FILE_NAME
    return ()


def read_contents(
    identity: GroupIdentity,
    log: LogSnapshot | None,
    files: Mapping[str, FileView],
    confirmed: ConfirmedCopy | None,
) -> NodeContents:
    if log is None:
        return _read_witness(files.get(STATE_FILE_NAME))
    if identity.role == "shard":
        contents = _replay_shard(log, get_shard_name(identity), confirmed)
    else:
        contents = _replay_signed_log(log, SiteLedger if identity.role == "gate" else ModelLedger)
    if log.damaged_index is not None:
        contents.damaged_index = log.damaged_index
        contents.erasing_directories.clear()  # A record that the replay has omitted may name any file.
        contents.problems.append(f"record {log.damaged_index} of the node's log is damaged")
    journal = files.get(JOURNAL_FILE_NAME)
    if journal and (line_number := send_journal.find_damaged_line(journal.iterate_lines())):
        contents.problems.append(f"{JOURNAL_FILE_NAME} is damaged at line {line_number}")
    return contents


def _read_witness(file: FileView | None) -> NodeContents:
    data = b"".join(file.iterate_blocks()) if file else b""
    log_sizes = {
        record.origin: parse_checkpoint(parse_note(record.cosigned.encode()).text).size
        for record in decode_records(data)
        if isinstance(record, LogRecord) and record.cosigned is not None
    }
    line_number = find_damaged_line(data)
    problems = [f"{STATE_FILE_NAME} is damaged at line {line_number}"] if line_number else []
    return NodeContents(log_sizes=log_sizes, problems=problems)


def _replay_shard(log: LogSnapshot, shard_name: str, confirmed: ConfirmedCopy | None) -> NodeContents:
    is_stopped, confirmed = confirmed is None, confirmed or ConfirmedCopy(record_index=0)
    # `_IndexedFiles` reads and writes no directory.
    disk = SimpleNamespace(open_directory=lambda _name: None, get_free_bytes=None)
    environment = cast(Environment, SimpleNamespace(disk=disk, run_in_worker=None, object_client=None))
    store = ShardStore(environment, log.read_record, CorruptStateError)
    store.files = files = _IndexedFiles(environment, store.get_snapshot, CorruptStateError)
    log.replay_records(store, confirmed.repaired_indexes)
    mirrors = {each.origin: each for snapshot in store.list_changed_snapshots(0) for each in snapshot.mirrors}
    contents, uncompacted = NodeContents(log_sizes={}), {}
    contents.compute_root = lambda origin, size: store.segments.compute_root(mirrors[origin], size)
    for snapshot in store.list_changed_snapshots(0):
        ranges = confirmed.undelivered_ranges.get(snapshot.key, {})
        if is_stopped and snapshot.has_left(shard_name):  # The move may have preceded any of its files.
            ranges = {mirror.generation: [(0, mirror.ledger.size)] for mirror in snapshot.mirrors}
        files.add_logged_files(contents, snapshot, ranges)
        for mirror in snapshot.mirrors:
            contents.log_sizes[mirror.origin] = size = mirror.ledger.size
            if size:
                contents.log_heads[mirror.origin] = TreeHead(
                    size, mirror.ledger.frontier.compute_root().hex()
                )
            erased = store.erasures.get_selection(snapshot.key, mirror.generation)
            if erased and erased != store.erasures.stored.compacted.get(mirror.origin):
                uncompacted[mirror.origin] = erased
    for _, data in log.iterate_records(confirmed.repaired_indexes) if uncompacted else ():
        if (
            type(record := decode_record(data)) is MirrorLeaves
            and record.origin in uncompacted
            and uncompacted[record.origin].strip_leaves(record.start, record.leaves) != record.leaves
        ):
            contents.problems.append(f"the node's log still has erased payloads of {record.origin}")
            break
    return contents


def _replay_signed_log(log: LogSnapshot, state_type: type[LogState]) -> NodeContents:
    store = LogStore(state_type, log.read_record, lambda: None, CorruptStateError)
    log.replay_records(store)
    generations = {
        store.state.chain.enrolment.format_origin(generation): generation
        for generation, head in enumerate(store.heads)
        if head.size
    }

    def compute_log_root(origin: str, size: int) -> bytes:
        return compute_root(size, store.get_subtree_reader(generations[origin]))

    contents = NodeContents(log_sizes={}, compute_root=compute_log_root)
    for origin, generation in generations.items():
        contents.log_sizes[origin] = store.heads[generation].size
        if size := store.heads[generation].witnessed_size:
            contents.log_heads[origin] = TreeHead(size, compute_log_root(origin, size).hex())
    for leaf in store.files.leaves:
        digests = {f"payloads/{file.name}": file.sha256 for file in leaf.files}
        contents.unerased_digests |= digests
        if not store.is_payload_lost(leaf.generation, leaf.leaf_index):
            contents.needed_names.update(digests)
    return contents
