"""`node backup`. It only reads the data directory and takes no lock, so the node may run, stop or start."""

import contextlib
import datetime
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from egressgate import __version__
from egressgate.admin.backup.archive import BACKUP_FORMAT, ArchiveWriter, BackupHeader, list_archive
from egressgate.admin.backup.contents import NodeContents, find_log_names, read_contents
from egressgate.admin.backup.file_view import FileView, SourceChangedError
from egressgate.admin.backup.log_snapshot import open_live_log
from egressgate.admin.backup.node_identity import load_node
from egressgate.admin.backup.summary import BackupSummary, build_summary
from egressgate.errors import InputError, VerificationError
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.node.restore import (
    HEADER_FILE_NAME,
    MANIFEST_FILE_NAME,
    PAYLOAD_DIRECTORY_PATTERN,
    require_complete_extraction,
)
from egressgate.storage.derived_state import DATABASE_NAME
from egressgate.storage.files import open_output_file, resolve_output_path, sync_directory
from egressgate.storage.group_identity import check_data_directory
from egressgate.witness.store import STATE_FILE_NAME

INCOMPLETE_SUFFIX = ".incomplete"
MAX_ATTEMPT_COUNT = 4
_POLL_INTERVAL_SECONDS = 0.1
_OMITTED_PATTERNS = (f"{DATABASE_NAME}*", "*.new", ".*", HEADER_FILE_NAME, MANIFEST_FILE_NAME)


def write_backup(config_file: Path, output: Path, timeout_seconds: float) -> BackupSummary:
    """Replace `output`, or write beside it if the backup has a problem, because `output` may be a last copy.

    `timeout_seconds` bounds the wait for payload files that the log names and the node has not received.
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
    earlier_log_sizes = _read_earlier_log_sizes(target, header)
    incomplete_path = target.with_name(target.name + INCOMPLETE_SUFFIX)
    with open_output_file(incomplete_path, is_secret=True) as file:
        archive = ArchiveWriter(file, header, directory)
        contents = _copy_directory(archive, directory, header.identity.role, timeout_seconds)
        archive.finish_archive(contents.log_sizes, contents.damaged_index)
        summary = build_summary(output, file.tell(), header, contents, archive.digests, earlier_log_sizes)
    if not summary.ok:
        return replace(summary, file=incomplete_path)
    incomplete_path.replace(target)
    sync_directory(target.parent)
    return summary


def _read_earlier_log_sizes(path: Path, header: BackupHeader) -> dict[str, int]:
    if not path.exists() or path.stat().st_size == 0:
        return {}
    try:
        with path.open("rb") as file:
            earlier = list_archive(file)
    except VerificationError as error:  # It may be a private key, or a last copy that still extracts.
        raise InputError(
            f"the output path {path} exists and is not a readable backup; delete it or name another file"
        ) from error
    if earlier.header.identity != header.identity:
        raise InputError(
            f"the output path {path} is a backup of {earlier.header.identity}; name another file"
        )
    return earlier.manifest.log_sizes


def _copy_directory(
    archive: ArchiveWriter, directory: Path, role: str, timeout_seconds: float
) -> NodeContents:
    # Payload files come first, so the log that is read afterwards has the cause of each deletion meanwhile.
    paths = (path for each in directory.glob(f"{PAYLOAD_DIRECTORY_PATTERN}/") for path in each.iterdir())
    names = (f"{path.parent.name}/{path.name}" for path in paths if path.suffix != PARTIAL_SUFFIX)
    _copy_payload_files(archive, directory, names)
    accepts_problems = False
    for _ in range(MAX_ATTEMPT_COUNT):
        with contextlib.suppress(SourceChangedError), contextlib.ExitStack() as stack:
            # 1. Fix the end of the log, and then of the other files, so the vote and send journal cover it.
            log, files, state_names = None, {}, _list_state_files(directory)
            if log_names := find_log_names(state_names):
                log = stack.enter_context(open_live_log(*(directory / name for name in log_names)))
                files = dict(zip(log_names, (log.entries, log.index), strict=True))
            for name in sorted(state_names - files.keys()):
                files[name] = FileView.from_file(stack.enter_context((directory / name).open("rb")))
            # 2. Add the files that have arrived since. If one never does, a later log may erase it.
            contents = read_contents(role, log, files)
            has_files = _wait_for_files(archive, directory, contents, timeout_seconds / 2)
            if (not has_files or contents.damaged_index) and not accepts_problems:
                accepts_problems = True
                continue
            # 3. Copy the log. Only Raft's replacement of an uncommitted suffix can have changed it.
            with archive.roll_back_on_change():
                for name, file in files.items():
                    archive.add_file(name, file.get_size_bytes(), file.iterate_blocks())
                if log is not None:
                    log.require_unchanged()
            return contents
    raise SourceChangedError


def _list_state_files(directory: Path) -> list[str]:
    paths = (path for path in directory.iterdir() if not any(map(path.match, _OMITTED_PATTERNS)))
    return [path.name for path in paths if _is_node_file(path)]


def _is_node_file(path: Path) -> bool:
    return path.name.isascii() and path.is_file()


def _wait_for_files(
    archive: ArchiveWriter, directory: Path, contents: NodeContents, timeout_seconds: float
) -> bool:
    """Return whether `archive` has every needed file. A shard gets an entry before its files."""
    deadline = time.monotonic() + timeout_seconds
    names = sorted(contents.needed_digests.keys() - archive.digests.keys())
    while (names := _copy_payload_files(archive, directory, names)) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_SECONDS)
    return not names


def _copy_payload_files(archive: ArchiveWriter, directory: Path, names: Iterable[str]) -> list[str]:
    """Return the names of the absent files. A file that is deleted during its copy stays readable."""
    absent_names = []
    for name in names:
        with contextlib.suppress(FileNotFoundError):
            if _is_node_file(path := directory / name):
                with path.open("rb") as file:
                    source = FileView.from_file(file)
                    archive.add_file(name, source.get_size_bytes(), source.iterate_blocks())
                continue
        absent_names.append(name)
    return absent_names
