"""Binds a node's data directory and peer links to its group, so that it never adopts another group's state.

The check of a directory runs before the service opens any file in it, and leaves a foreign one unchanged.
"""

import errno
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path

import msgspec

from egressgate.errors import InputError, UpgradeNeededError
from egressgate.storage.files import read_optional_file, write_file

IDENTITY_FILE_NAME = "identity"
IDENTITY_FORMAT = 1
# Release 0.1.0 wrote no identity file. These files show which roles can have written its directory.
_ROLES_BY_STATE_FILE_NAME = {
    "raft.log": ("gate", "model-log", "shard"),
    "mirrors.log": ("shard",),
    "witness.jsonl": ("witness",),
}


class GroupIdentity(msgspec.Struct, frozen=True):
    """What the members of one group share, and what no rotation or recovery changes."""

    role: str
    name: str  # A signed log's origin, a shard's name with its vendor's key, or a witness's key.

    def __str__(self) -> str:
        return f"{self.role} {self.name}"

    def compute_digest(self) -> str:
        return sha256(msgspec.json.encode((self.role, self.name))).hexdigest()


@dataclass(frozen=True, slots=True)
class GroupBinding:
    identity: GroupIdentity
    # Given a data directory, describes the other group that wrote its content, or returns None. It runs even
    # if the identity file matches, because a copy into the directory can replace every file but that one.
    find_foreign_owner: Callable[[Path], str | None] = lambda _directory: None


class _IdentityFile(msgspec.Struct, frozen=True):
    format: int
    identity: msgspec.Raw


def bind_data_directory(directory: Path, binding: GroupBinding) -> None:
    """Record the identity in the locked `directory`, or raise `InputError` if another group wrote it."""
    check_data_directory(directory, binding)
    if _read_identity(directory / IDENTITY_FILE_NAME) is None:
        body = msgspec.json.encode({"format": IDENTITY_FORMAT, "identity": binding.identity})
        write_file(directory / IDENTITY_FILE_NAME, _encode_line(body), is_secret=True)


def check_data_directory(directory: Path, binding: GroupBinding) -> None:
    identity, stored_identity = binding.identity, _read_identity(directory / IDENTITY_FILE_NAME)
    if stored_identity in (None, identity):
        owner = _find_foreign_role(directory, identity.role) or binding.find_foreign_owner(directory)
    else:
        owner = str(stored_identity)
    if owner is not None:
        raise InputError(
            f"data_directory {directory} belongs to {owner}, but this node is configured as {identity}. "
            "If the configuration is right, move the directory away, because its owner may need it, and "
            "start this node with its own data directory or an empty one. Do not change any other node"
        )


def _encode_line(body: bytes) -> bytes:
    return b"%b %b\n" % (sha256(body).hexdigest().encode(), body)


def _read_identity(path: Path) -> GroupIdentity | None:
    """Return None if the file is absent, damaged or unreadable. The directory's content then decides."""
    try:
        line = read_optional_file(path)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None
    body = line.partition(b" ")[2][:-1]
    if line != _encode_line(body):
        return None
    file = msgspec.json.decode(body, type=_IdentityFile)
    if file.format != IDENTITY_FORMAT:
        raise UpgradeNeededError(f"upgrade needed: {path} has format {file.format}")
    return msgspec.json.decode(file.identity, type=GroupIdentity)


def _find_foreign_role(directory: Path, role: str) -> str | None:
    for file_name, roles in _ROLES_BY_STATE_FILE_NAME.items():
        if role not in roles and (directory / file_name).exists():
            return f"a {' or '.join(roles)} node (it holds {file_name})"
    return None
