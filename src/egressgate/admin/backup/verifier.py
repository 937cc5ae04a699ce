"""`node verify-backup`. It extracts nothing, and needs no running node."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from egressgate.admin.backup.archive import list_archive, verify_digest
from egressgate.admin.backup.contents import find_log_names, read_contents
from egressgate.admin.backup.log_snapshot import LogSnapshot
from egressgate.admin.backup.node_identity import load_node
from egressgate.admin.backup.output_files import describe_omission
from egressgate.admin.backup.summary import BackupSummary, build_summary
from egressgate.errors import InputError, VerificationError

_HASH_THREAD_COUNT = 4


def verify_backup(path: Path, config_file: Path | None) -> BackupSummary:
    """Raise if the archive has changed or is another node's. The summary says what its node lacked."""
    node = load_node(config_file) if config_file else None
    if not path.is_file():
        raise InputError(f"the backup {path} does not exist or is not a regular file")
    with path.open("rb") as file, contextlib.ExitStack() as stack:
        # 1. The archive is whole.
        header, manifest, files = list_archive(file)
        # 2. It is this node's. Members of one group differ in their votes and send journals.
        if node and (header.node, header.identity) != (node[0].name, node[1].identity):
            raise VerificationError(
                "backup-node",
                f"it is a backup of {header.node} ({header.identity}), but {config_file} configures "
                f"{node[0].name} ({node[1].identity})",
            )
        # 3. Every file matches its digest.
        with ThreadPoolExecutor(_HASH_THREAD_COUNT) as pool:
            list(pool.map(verify_digest, files, files.values(), itertools.repeat(manifest)))
        # 4. The log replays, and each file that it needs is present with the logged digest.
        log = None
        if names := find_log_names(files):
            if names[1] not in files:
                raise VerificationError("backup-archive", f"the backup lacks {names[1]}")
            log = LogSnapshot(files[names[0]], files[names[1]], stack)
            log.damaged_index = manifest.damaged_index
        contents = read_contents(header.identity, log, files, manifest.node_state.confirmed)
        for name, source in files.items():
            contents.correct_digest(name, manifest.digests[name], source)
        omission = describe_omission(path, manifest, contents, manifest.digests)
        return build_summary(
            path, path.stat().st_size, header, contents, manifest.digests, manifest.node_state, omission
        )
