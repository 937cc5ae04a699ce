"""Names a finished archive so that it replaces none that holds more."""

import hashlib
import itertools
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from egressgate.admin.backup.archive import BackupManifest, list_archive
from egressgate.admin.backup.contents import NodeContents
from egressgate.errors import InputError, UpgradeNeededError, VerificationError
from egressgate.owner.files import hold_lock
from egressgate.shard.object_registry import MANIFEST_SUFFIX
from egressgate.storage.group_identity import GroupIdentity

_INCOMPLETE_SUFFIX = ".incomplete"


def hold_output_lock(target: Path) -> AbstractContextManager[int]:
    """A lock on a regular file also excludes the other clients of a network file system."""
    return hold_lock(
        target.with_name(f".egressgate-{hashlib.sha256(bytes(Path(target.name))).hexdigest()[:16]}.lock")
    )


def read_earlier_manifest(path: Path, identity: GroupIdentity) -> BackupManifest | None:
    """Return None if `path` is absent or empty, and raise if it is no backup of the group `identity`."""
    if not path.exists() or path.stat().st_size == 0:
        return None
    try:
        with path.open("rb") as file:
            earlier = list_archive(file)
    except VerificationError as error:  # It may be a private key, or a last copy that still extracts.
        raise InputError(
            f"the output path {path} exists and is not a readable backup; delete it or name another file"
        ) from error
    if earlier.header.identity != identity:
        raise InputError(
            f"the output path {path} is a backup of {earlier.header.identity}; name another file"
        )
    return earlier.manifest


def describe_omission(
    path: Path, earlier: BackupManifest, contents: NodeContents, digests: Mapping[str, str]
) -> str | None:
    """Return what `earlier`, the manifest of `path`, lists and the archive with `digests` lacks."""
    for origin, earlier_size in earlier.log_sizes.items():
        if (size := contents.log_sizes.get(origin, 0)) < earlier_size:
            return f"it has {size} entries of {origin}, and the manifest of {path} lists {earlier_size}"
    for origin, head in earlier.log_heads.items():
        if contents.compute_root and contents.compute_root(origin, head.size).hex() != head.root:
            return f"{path} has another branch of {origin}, whose entries may have no other copy; rename it"
    required_digests = contents.unerased_digests
    if earlier.damaged_index not in (None, contents.damaged_index):  # Its `log_sizes` omit later entries.
        required_digests = {
            name: digest
            for name, digest in earlier.digests.items()
            if "/" in name and not contents.is_erased(name)
        } | required_digests
    for name, digest in required_digests.items():
        if earlier.digests.get(name) == digest != digests.get(name) and name + MANIFEST_SUFFIX not in digests:
            omission = f"it lacks the payload file {name}, which {path} has"
            is_needed = name in contents.needed_names or name in contents.undelivered_sites
            if is_needed or name not in contents.unerased_digests:
                return omission
            return f"{omission}; no node copies a lost or declined file again, so first rename {path}"
    return None


def iterate_incomplete_paths(target: Path) -> Iterator[Path]:
    yield target.with_name(target.name + _INCOMPLETE_SUFFIX)
    for number in itertools.count(2):
        yield target.with_name(f"{target.name}{_INCOMPLETE_SUFFIX}-{number}")


def list_incomplete_files(target: Path) -> list[Path]:
    prefix = target.name + _INCOMPLETE_SUFFIX
    return sorted(
        path
        for path in target.parent.iterdir()
        if path.name == prefix
        or (path.name.startswith(f"{prefix}-") and path.name[len(prefix) + 1 :].isdigit())
    )


def is_replaceable(
    path: Path, identity: GroupIdentity, contents: NodeContents, digests: Mapping[str, str]
) -> bool:
    with suppress(InputError, UpgradeNeededError, OSError):
        earlier = read_earlier_manifest(path, identity)
        return earlier is None or describe_omission(path, earlier, contents, digests) is None
    return False
