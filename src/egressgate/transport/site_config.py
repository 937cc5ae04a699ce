"""The settings that every client inside a site needs to reach and verify its gate."""

import os
import time
from pathlib import Path

from egressgate.transport.config import Config, TlsConfig

_MAX_OFFSET_SIZE_BYTES = 64


class SiteClientConfig(Config, frozen=True, kw_only=True):
    site: str
    gate_urls: tuple[str, ...]  # By member ID.
    tls: TlsConfig
    trust_file: Path  # A TOML `Trust`.
    # Set by a local cluster only: a text file with the offset of simulated time, in seconds.
    clock_file: Path | None = None


def read_time_seconds(clock_file: Path | None) -> float:
    """Return the POSIX time, which is simulated if there is a `clock_file`."""
    return time.time() + (0 if clock_file is None else read_clock_offset(clock_file))


def read_clock_offset(clock_file: Path) -> float:
    descriptor = os.open(clock_file, os.O_RDONLY)  # A buffered file object would cost three times as much.
    try:
        return float(os.read(descriptor, _MAX_OFFSET_SIZE_BYTES))
    finally:
        os.close(descriptor)
