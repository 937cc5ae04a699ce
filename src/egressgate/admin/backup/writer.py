"""`node backup`. It reads the data directory without a lock, so the node may run, stop or start."""

import contextlib
import datetime
import itertools
import os
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from egressgate import __version__
from egressgate.admin.backup.archive import BACKUP_FORMAT, ArchiveWriter, BackupHeader
from egressgate.admin.backup.contents import NodeContents, find_log_names, read_contents
from egressgate.admin.backup.file_view import FileView, SourceChangedError
from egressgate.admin.backup.log_snapshot import open_live_log
from egressgate.admin.backup.node_identity import load_node
from egressgate.admin.backup.node_state import NodeState, StateCheck
from egressgate.admin.backup.output_files import (
    describe_omission,
    hold_output_lock,
    is_replaceable,
    iterate_incomplete_paths,
    list_incomplete_files,
    read_earlier_manifest,
)
from egressgate.admin.backup.summary import BackupSummary, build_summary
from egressgate.errors import InputError
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.node.restore import (
    HEADER_FILE_NAME,
    MANIFEST_FILE_NAME,
    PAYLOAD_DIRECTORY_PATTERN,
    require_complete_extraction,
)
from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.storage.derived_state import DATABASE_NAME
from egressgate.storage.files import open_temporary_file, resolve_output_path, sync_directory
from egressgate.storage.group_identity import GroupIdentity, check_data_directory
from egressgate.transport.config import NodeConfig
from egressgate.witness.store import STATE_FILE_NAME

MAX_ATTEMPT_COUNT = 4
_POLL_INTERVAL_SECONDS = 0.1
# A file in an object store leaves only its manifest, which exists before the move deletes the file.
_SUFFIXES = ("", MANIFEST_SUFFIX)
_OMITTED_PATTERNS = (f"{DATABASE_NAME}*", "*.new", ".*", HEADER_FILE_NAME, MANIFEST_FILE_NAME)


def write_backup(config_file: Path, output: Path, timeout_seconds: float) -> BackupSummary:
    """Replace `output`, or write beside it if the backup has a problem, because `output` may be a last copy.

    `timeout_seconds` bounds the wait for the entries and payload files that the node has not received.
    """
    config, binding = load_node(config_file)
    directory, target = config.data_directory, resolve_output_path(output)
    if target.is_relative_to(directory.resolve()):
        raise InputError(f"the output path {output} is inside data_directory {directory}")
    names = _list_state_files(directory) if directory.is_dir() else []
    if not find_log_names(names) and STATE_FILE_NAME not in names:
        raise InputError(
            f"data_directory {directory} holds no state of {config.name}; run this on its machine"
        )
    check_data_directory(directory, binding)
    require_complete_extraction(directory)
    now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    header = BackupHeader(BACKUP_FORMAT, config.name, binding.identity, now, __version__)
    read_earlier_manifest(target, header.identity)  # A wrong `output` is refused before the copy.
    with (
        open_temporary_file(output, target, 0o600) as (file, temporary_path),
        contextlib.ExitStack() as stack,
    ):
        archive = ArchiveWriter(file, header, directory)
        contents, node_state = _copy_directory(archive, config, header.identity, timeout_seconds, stack)
        archive.finish_archive(contents, node_state)
        file.flush()
        os.fsync(file.fileno())
        with hold_output_lock(target):
            earlier = read_earlier_manifest(target, header.identity)
            omission = describe_omission(output, earlier, contents, archive.digests) if earlier else None
            summary = build_summary(
                output, file.tell(), header, contents, archive.digests, node_state, omission
            )

            def may_replace(path: Path) -> bool:
                return is_replaceable(path, header.identity, contents, archive.digests)

            path = target if summary.ok else next(filter(may_replace, iterate_incomplete_paths(target)))
            temporary_path.replace(path)
            sync_directory(target.parent)
            if not summary.ok:
                return replace(summary, file=path)
            for path in list_incomplete_files(target):
                if may_replace(path):
                    path.unlink()
                else:
                    summary.warnings.append(f"{path} is kept, because it may hold more than this backup")
    return summary


def _copy_directory(
    archive: ArchiveWriter,
    config: NodeConfig,
    identity: GroupIdentity,
    timeout_seconds: float,
    log_stack: contextlib.ExitStack,
) -> tuple[NodeContents, NodeState]:
    """`log_stack` keeps the copied log open, because `NodeContents.compute_root` reads it."""
    directory, accepts_problems = config.data_directory, False
    for _ in range(MAX_ATTEMPT_COUNT):
        deadline = time.monotonic() + timeout_seconds / 2
        state_check = StateCheck(config, identity.role, deadline)
        with contextlib.suppress(SourceChangedError), contextlib.ExitStack() as stack:
            # 1. Fix the end of the log, and then of the other files, so the vote and send journal cover it.
            log, files, state_names = None, {}, _list_state_files(directory)
            if log_names := find_log_names(state_names):
                log = stack.enter_context(open_live_log(*(directory / name for name in log_names)))
                files = dict(zip(log_names, (log.entries, log.index), strict=True))
            for name in sorted(state_names - files.keys()):
                files[name] = FileView.from_file(stack.enter_context((directory / name).open("rb")))
            # 2. Wait for its files. If one never arrives, a later log may erase it.
            node_state = state_check.compare_log(log)
            contents = read_contents(identity, log, files, node_state.confirmed)
            names = _wait_for_files(directory, contents, deadline)
            has_problems = contents.problems or node_state.problem or not contents.needed_names <= names
            if has_problems and not accepts_problems:
                accepts_problems = True
                continue
            # 3. Copy the log, of which only Raft can have replaced an uncommitted suffix, and then the files.
            with archive.roll_back_on_change():
                for name, file in files.items():
                    archive.add_file(name, file.get_size_bytes(), file.iterate_blocks())
                if log is not None:
                    log.require_unchanged()
                _copy_payload_files(archive, directory, contents, sorted(names))
                if contents.needed_names & names - {
                    name.removesuffix(MANIFEST_SUFFIX) for name in archive.digests
                }:
                    raise SourceChangedError  # A later log has the cause of the deletion.
            log_stack.push(stack.pop_all())
            return contents, node_state
    raise SourceChangedError


def _list_state_files(directory: Path) -> list[str]:
    paths = (path for path in directory.iterdir() if not any(map(path.match, _OMITTED_PATTERNS)))
    return [path.name for path in paths if _is_node_file(path)]


def _is_node_file(path: Path) -> bool:
    return path.name.isascii() and path.is_file()


def _wait_for_files(directory: Path, contents: NodeContents, deadline: float) -> set[str]:
    """Return the names of all payload files. A shard gets an entry before its files."""

    def is_absent(name: str) -> bool:
        return not any((directory / (name + suffix)).exists() for suffix in _SUFFIXES)

    absent_names = contents.needed_names.union(contents.undelivered_sites)
    while (absent_names := set(filter(is_absent, absent_names))) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_SECONDS)
    paths = (path for each in directory.glob(f"{PAYLOAD_DIRECTORY_PATTERN}/") for path in each.iterdir())
    return {
        f"{path.parent.name}/{path.name.removesuffix(MANIFEST_SUFFIX)}"
        for path in paths
        if path.suffix != PARTIAL_SUFFIX and _is_node_file(path)
    }


def _copy_payload_files(
    archive: ArchiveWriter, directory: Path, contents: NodeContents, names: Iterable[str]
) -> None:
    """Skip the files that have been deleted. One that is deleted during its copy stays readable."""
    for name in itertools.filterfalse(contents.is_erased, map("".join, itertools.product(names, _SUFFIXES))):
        with contextlib.suppress(FileNotFoundError), (directory / name).open("rb") as file:
            source = FileView.from_file(file)
            archive.add_file(name, source.get_size_bytes(), source.iterate_blocks())
            contents.correct_digest(name, archive.digests[name], source)
