"""Keeps a pause that the releaser has seen. A restored gate may lack it, and so may every witness."""

import hashlib
import logging
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import InputError
from egressgate.ledger.chain import TrustAnchor
from egressgate.storage.files import write_state_file
from egressgate.transport.config import TlsConfig

logger = logging.getLogger(__name__)


class _PauseFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    version: PolicyVersion


def get_pause_file(tls: TlsConfig, anchor: TrustAnchor) -> Path:
    """The name identifies the site, because several sites' `ca_file` can be in one directory."""
    digest = hashlib.sha256(f"{anchor.origin}\n{anchor.owner_key}".encode()).hexdigest()
    return tls.ca_file.with_name(f"pause-{digest[:16]}.json")


def read_pause(path: Path) -> PolicyVersion | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_PauseFile).version
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}; delete it if releases are not paused") from error


def store_pause(path: Path, version: PolicyVersion) -> None:
    """Store `version` if it is paused, and otherwise remove the pause that it has ended."""
    try:
        if version.is_paused:
            write_state_file(path, msgspec.json.encode(_PauseFile(version=version)) + b"\n")
        elif path.exists():
            path.unlink(missing_ok=True)
    except OSError as error:  # A read-only directory must not stop releases.
        logger.warning("cannot record the owner's pause or its end in %s: %s", path, error.strerror)
