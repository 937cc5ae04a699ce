"""What completing a day means to OutcomeWriter, in a file system and in an object store."""

import hashlib
from pathlib import PurePath

from egressgate.errors import ConflictError
from egressgate.releaser.parts.part_format import add_nonce
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.marker import Marker
from egressgate.releaser.sources.store import Store

# Every version of the releaser ignores a name that starts with "._".
PENDING_MARKER_FILE_NAME = "._SUCCESS.pending"


def get_replacement_flag_path(directory: str, name: str) -> str:
    """Return the path of the empty object that precedes any replacement of the part `name` in a store."""
    return f"{directory}/._{name}.replaced"


def build_marker(store: Store, directory: str, base_version: int | None) -> Marker:
    """Return a marker that lists the outcome files that are now under `directory`."""
    entries = {entry.path: entry for entry in store.list_files(directory)}
    names = tuple(path.removeprefix(f"{directory}/") for path in entries if not is_ignored_path(path))
    digests, restored_digests = {}, {}
    for name in names:
        if get_replacement_flag_path(directory, name) in entries:
            data = store.read_file(entries[f"{directory}/{name}"])
            digests[name] = hashlib.sha256(data).hexdigest()
            restored_digests[name] = hashlib.sha256(build_restored_part(name, data)).hexdigest()
    return Marker(
        base_version=base_version, parts=names, sha256_digests=digests, restored_digests=restored_digests
    )


def build_restored_part(name: str, data: bytes) -> bytes:
    """In S3, `data` itself would restore the version that a delayed upload names as its condition."""
    return add_nonce(data, PurePath(name).suffix, hashlib.sha256(data).digest()[:4])


def build_completion_error(directory: PurePath) -> ConflictError:
    return ConflictError(f"{directory} is already complete; write to a later window")
