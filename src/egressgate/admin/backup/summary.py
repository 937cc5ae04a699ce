"""The result of `node backup` and `node verify-backup`."""

import datetime
from collections.abc import Mapping
from pathlib import Path

import msgspec

from egressgate.admin.backup.archive import BackupHeader
from egressgate.admin.backup.contents import NodeContents


class BackupSummary(msgspec.Struct, frozen=True, kw_only=True):
    ok: bool  # Whether `problems` is empty.
    file: Path
    size_bytes: int
    node: str
    role: str
    group: str
    time: datetime.datetime
    version: str
    log_sizes: dict[str, int]
    payload_file_count: int
    missing_files: list[str]
    problems: list[str]


def build_summary(
    file: Path,
    size_bytes: int,
    header: BackupHeader,
    contents: NodeContents,
    digests: Mapping[str, str],
    min_log_sizes: Mapping[str, int],
) -> BackupSummary:
    """`min_log_sizes` are those in the manifest that `file` already has."""
    problems = []
    if missing_files := contents.list_missing_files(digests):
        problems.append(
            f"{len(missing_files)} of {len(contents.needed_digests)} payload files are missing or damaged, "
            f"such as {missing_files[0]}"
        )
    if contents.damaged_index is not None:
        problems.append(f"record {contents.damaged_index} of the node's log is damaged")
    for origin, min_size in min_log_sizes.items():
        if (size := contents.log_sizes.get(origin, 0)) < min_size:
            problems.append(f"it has {size} entries of {origin}, and the manifest of {file} lists {min_size}")
            break
    return BackupSummary(
        ok=not problems,
        file=file,
        size_bytes=size_bytes,
        node=header.node,
        role=header.identity.role,
        group=header.identity.name,
        time=header.time,
        version=header.version,
        log_sizes=dict(sorted(contents.log_sizes.items())),
        payload_file_count=sum("/" in name for name in digests),
        missing_files=missing_files,
        problems=problems,
    )
