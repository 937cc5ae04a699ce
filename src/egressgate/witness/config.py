"""Configuration of a witness."""

from pathlib import Path

from egressgate.errors import FormatError
from egressgate.ledger.canonical import Count
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import NodeConfig


class WitnessConfig(NodeConfig, frozen=True, kw_only=True):
    key_file: Path  # A cosignature signing key.
    # A log is accepted if one of `vendor_keys` enrolled it, or if its first owner key is in `owner_keys`.
    vendor_keys: tuple[str, ...] = ()
    owner_keys: tuple[str, ...] = ()
    # The other witnesses, from which this one catches up after a reboot. It has no default, because a witness
    # without peers forgets what it cosigned if it loses its disk.
    peer_urls: tuple[str, ...]
    # From `node move --disk-destroyed`. Each copy of this witness with a lower certificate serial must stop.
    minimum_serial: Count | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.vendor_keys and not self.owner_keys:
            raise ValueError("vendor_keys and owner_keys are both empty, so no log could be accepted")
        if len(set(self.peer_urls)) != len(self.peer_urls):
            raise ValueError("peer_urls lists a URL twice")
        for key in (*self.vendor_keys, *self.owner_keys):
            try:
                parse_verifier_key(key)
            except FormatError as error:
                raise ValueError(f"vendor_keys or owner_keys has an invalid key: {error.detail}") from error
