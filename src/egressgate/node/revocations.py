"""`revocations.json`: what the vendor has revoked, outside a node's data, so that no restore undoes it."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import InputError
from egressgate.storage.files import read_bounded_file
from egressgate.transport.config import TlsConfig

REVOCATIONS_FILE_NAME = "revocations.json"
_MAX_FILE_BYTES = 2**26

logger = logging.getLogger(__name__)


class Revocations(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    minimum_operator_serial: int = 0


def get_revocations_file(tls: TlsConfig) -> Path:
    return tls.ca_file.with_name(REVOCATIONS_FILE_NAME)


def load_revocations(path: Path) -> Revocations:
    """An absent file revokes nothing."""
    if not path.exists():
        return Revocations()
    try:
        text = read_bounded_file(path, "revocations file", _MAX_FILE_BYTES).decode("utf-8-sig")
        return msgspec.json.decode(text, type=Revocations)
    except ValueError as error:
        raise InputError(f"{path} is invalid: {error}; copy it again from the vendor's directory") from error


class RevocationsReader:
    """Follows the file without a restart. While it is absent or incomplete, its last contents apply."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._version = self._read_version()
        self._revocations = load_revocations(path)

    def get_revocations(self) -> Revocations:
        if (version := self._read_version()) not in (None, self._version):
            self._version = version
            try:
                self._revocations = load_revocations(self._path)
            except InputError as error:
                logger.error("the earlier revocations stay in force: %s", error)
        return self._revocations

    def _read_version(self) -> tuple[int, int, int] | None:
        try:
            status = self._path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_ctime_ns, status.st_size
