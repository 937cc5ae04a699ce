"""A cluster's simulated time: real time plus an offset in a file.

Nodes and clients share one file, and a node with a file of its own uses that one. A change is a rename, so it
is atomic. It then rewrites a token that the nodes have mapped into memory and compare at every use, so it is
in effect when it returns.
"""

import datetime
import mmap
import os
import re
import secrets
import time
from collections.abc import Callable, Collection
from pathlib import Path

from egressgate.errors import InputError
from egressgate.storage.files import write_file
from egressgate.transport.site_config import read_clock_offset

MIN_YEAR, MAX_YEAR = 1971, 8999  # Within the range of a log's timestamps.
_TOKEN_SIZE_BYTES = 8
_RFC3339_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?(Z|[-+]\d\d:\d\d)", re.ASCII)


def get_shared_clock_file(directory: Path) -> Path:
    return directory / "clock" / "offset"


def parse_time(text: str) -> datetime.datetime:
    try:
        if not _RFC3339_PATTERN.fullmatch(text.upper()):
            raise ValueError("expected the form 2030-01-15T02:00:00Z")
        value = datetime.datetime.fromisoformat(text.upper())
    except ValueError as error:
        raise InputError(f"{text!r} is not an RFC 3339 time: {error}") from error
    if not MIN_YEAR <= value.year <= MAX_YEAR:
        raise InputError(f"the year of {text} must be from {MIN_YEAR} to {MAX_YEAR}")
    return value


def compute_clock_offset(value: datetime.datetime) -> float:
    return value.timestamp() - time.time()


def set_clock_offset(directory: Path, offset_seconds: float, node_names: Collection[str] = ()) -> None:
    """Set the clocks of `node_names`, or if there are none, every clock."""
    shared_file = get_shared_clock_file(directory)
    for file in [_get_node_clock_file(directory, name) for name in node_names] or [shared_file]:
        write_file(file, f"{offset_seconds!r}\n".encode())
    if not node_names:
        for file in shared_file.parent.glob("*.offset"):
            file.unlink(missing_ok=True)
    with _map_change_token(directory) as token:
        token[:] = secrets.token_bytes(_TOKEN_SIZE_BYTES)


def create_node_clock(directory: Path, node_name: str) -> Callable[[], float]:
    node_file, shared_file = _get_node_clock_file(directory, node_name), get_shared_clock_file(directory)
    token = _map_change_token(directory)
    seen_token, offset_seconds = b"", 0.0

    def get_time_seconds() -> float:
        nonlocal seen_token, offset_seconds
        if (current_token := token[:]) != seen_token:
            try:
                offset_seconds = read_clock_offset(node_file)
            except FileNotFoundError:
                offset_seconds = read_clock_offset(shared_file)
            seen_token = current_token
        return time.time() + offset_seconds

    return get_time_seconds


def _map_change_token(directory: Path) -> mmap.mmap:
    with get_shared_clock_file(directory).with_name("change-token").open("a+b") as file:
        os.truncate(file.fileno(), _TOKEN_SIZE_BYTES)
        return mmap.mmap(file.fileno(), _TOKEN_SIZE_BYTES)


def _get_node_clock_file(directory: Path, node_name: str) -> Path:
    return get_shared_clock_file(directory).with_name(f"{node_name}.offset")
