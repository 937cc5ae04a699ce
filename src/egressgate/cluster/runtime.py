"""Runtime directories of local clusters. They outlive `cluster down`, which is not a reboot."""

import contextlib
import os
import secrets
import shutil
import stat
from pathlib import Path

from egressgate.errors import InputError

_OWNER_LINK_NAME = "cluster"


def get_shared_directory() -> Path:
    """Return this user's directory on tmpfs, which holds the port cursor and all runtime roots."""
    directory = Path(f"/dev/shm/egressgate-{os.getuid()}")
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.getuid():
        raise InputError(f"{directory} must be a directory that belongs to the current user")
    return directory


def generate_runtime_root() -> Path:
    """Return an unused path, and remove the runtime roots of clusters that were deleted."""
    directory = get_shared_directory()
    for root in list(directory.iterdir()):
        # The link is read only once, because a live cluster unlinks it for a moment when it starts nodes.
        with contextlib.suppress(OSError):
            if not (root / (root / _OWNER_LINK_NAME).readlink()).exists():
                shutil.rmtree(root, ignore_errors=True)
    return directory / secrets.token_hex(8)


def claim_runtime_root(runtime_root: Path, cluster_directory: Path) -> None:
    """Link a generated runtime root to its cluster. The root lasts for as long as that directory does."""
    if runtime_root.parent == get_shared_directory():
        runtime_root.mkdir(exist_ok=True)
        (runtime_root / _OWNER_LINK_NAME).unlink(missing_ok=True)
        (runtime_root / _OWNER_LINK_NAME).symlink_to(cluster_directory)
