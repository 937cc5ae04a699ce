"""The result of `node backup` and `node verify-backup`."""

import datetime
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import msgspec

from egressgate.admin.backup.archive import BackupHeader
from egressgate.admin.backup.contents import NodeContents
from egressgate.admin.backup.node_state import NodeState
from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.shard.store_marker import MARKER_DIRECTORY_NAME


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
    object_file_count: int  # The further payload files, which only the shard's object store has.
    missing_files: list[str]
    problems: list[str]
    warnings: list[str]


def build_summary(
    file: Path,
    size_bytes: int,
    header: BackupHeader,
    contents: NodeContents,
    digests: Mapping[str, str],
    node_state: NodeState,
    omission: str | None,
) -> BackupSummary:
    """`omission` is what the archive lacks of the manifest that `file` already has."""
    problems, missing_files = [], contents.list_missing_files(digests)
    if needed_names := [name for name in missing_files if name in contents.needed_names or name in digests]:
        problems.append(
            f"{len(needed_names)} of {len(contents.needed_names)} payload files are missing or damaged, "
            f"such as {needed_names[0]}"
        )
    problems += contents.problems
    if erased_name := next(filter(contents.is_erased, digests), None):
        problems.append(f"it has erased payload files, such as {erased_name}")
    problems += filter(None, (node_state.problem, omission))
    counts = Counter(filter(None, map(contents.undelivered_sites.get, missing_files)))
    warnings = [f"the shard has not received {count} payload files of {key}" for key, count in counts.items()]
    names = {name for name in digests if "/" in name and not name.startswith(MARKER_DIRECTORY_NAME)}
    object_names = {name.removesuffix(MANIFEST_SUFFIX) for name in names if name.endswith(MANIFEST_SUFFIX)}
    names -= {name + MANIFEST_SUFFIX for name in object_names}
    if node_state == NodeState():
        warnings.append("the group may have newer entries, because no running replica compared its log")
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
        payload_file_count=len(names),
        object_file_count=len(object_names - names),
        missing_files=missing_files,
        problems=problems,
        warnings=warnings,
    )
