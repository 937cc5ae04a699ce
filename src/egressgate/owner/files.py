"""The versioned JSON files, text files and lock files of an organisation's directory."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from egressgate.errors import InputError, UnavailableError, UpgradeNeededError
from egressgate.storage.files import create_directory, hold_directory_lock, write_file
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

Value = TypeVar("Value")

FILE_FORMAT = 1
LOCK_TIMEOUT_SECONDS = 120.0
MAX_INPUT_FILE_BYTES = 128 * 2**20  # The topology of 65,536 sites fits.


class _FormatHeader(msgspec.Struct):
    format: int


def write_json_file(path: Path, value: msgspec.Struct) -> None:
    """Only the file's owner can read it, because a layout can hold a proxy's password."""
    write_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", is_secret=True)


def read_json_file(path: Path, value_type: type[Value]) -> Value:
    """Read a file that `write_json_file` wrote from a struct with a `format` field."""
    data = read_text_file(path)
    try:
        if (file_format := msgspec.json.decode(data, type=_FormatHeader).format) > FILE_FORMAT:
            raise UpgradeNeededError(f"upgrade needed: {path} has format {file_format}")
        return msgspec.json.decode(data, type=value_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{path} is invalid: {error}") from error


def read_text_file(path: Path) -> str:
    """Read a file that a person may have edited or mailed: a byte-order mark and CRLF are removed."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_INPUT_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text: {error}") from error
    if len(text) > MAX_INPUT_FILE_BYTES:
        raise InputError(f"{path} is longer than {MAX_INPUT_FILE_BYTES} bytes")
    return text


@contextlib.contextmanager
def hold_lock(path: Path, timeout_seconds: float = LOCK_TIMEOUT_SECONDS) -> Iterator[int]:
    """Exclude other processes that lock `path`, which is created if it is absent. Yield its descriptor."""
    deadline = time.monotonic() + timeout_seconds
    with path.open("a") as file:
        while True:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise UnavailableError(
                        f"another command held {path} for {timeout_seconds:.3g} s"
                    ) from None
                time.sleep(POLL_INTERVAL_SECONDS)
        yield file.fileno()


def require_absent_key_file(path: Path) -> None:
    if os.path.lexists(path):
        raise InputError(f"{path} exists, and a key file is never overwritten")


@contextlib.contextmanager
def reserve_key_file(path: Path) -> Iterator[None]:
    """Raise InputError if `path` exists. Otherwise exclude concurrent commands while the block writes it."""
    create_directory(path.parent)
    with hold_directory_lock(path.parent):
        require_absent_key_file(path)
        yield
