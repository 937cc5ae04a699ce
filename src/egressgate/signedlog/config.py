"""Configuration of a replica of a signed log."""

from pathlib import Path
from typing import Annotated

import msgspec

from egressgate.transport.config import ReplicaConfig

DEFAULT_RECHECK_INTERVAL_SECONDS = 3600.0


class SignedLogConfig(ReplicaConfig, frozen=True, kw_only=True):
    # Holds the log key and this replica's cosignature key as `*.key` files. It is read again when a roster
    # names a key that is not loaded, so rotation needs no restart.
    key_directory: Path
    bootstrap_file: Path  # A JSON `Bootstrap`; the same on every replica, and never changed.
    # The longest time between two rechecks of the witnesses and the mirror by an idle leader.
    recheck_interval_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=3600)] = (
        DEFAULT_RECHECK_INTERVAL_SECONDS
    )
