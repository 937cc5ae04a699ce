"""Configuration of the vendor's operator."""

from pathlib import Path

from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Mirror
from egressgate.transport.config import Config, OutboundConfig, TlsConfig
from egressgate.transport.redaction import redact_url


class FormerVendorKey(Config, frozen=True, kw_only=True):
    key: str
    key_file: Path  # It signs for the logs that it enrolled, and for sites that still trust it.


class OperatorConfig(Config, frozen=True, kw_only=True):
    """`operator.toml`."""

    tls: TlsConfig  # A certificate with the role `operator`.
    outbound: OutboundConfig = OutboundConfig()
    model_log: TrustAnchor
    model_log_urls: tuple[str, ...]  # By member ID.
    shards: tuple[Mirror, ...]
    ingest_urls: tuple[str, ...] | None = None  # They serve the payload files of every shard.
    # The vendor's witnesses that are not the model log's. A merge asks them too whether a mirror is behind.
    other_witness_urls: tuple[str, ...] | None = None
    registry_directory: Path  # One signed `Enrolment` for each site; see `aggregator.registry`.
    vendor_key: str
    # The signing key of `vendor_key`. It signs enrolments and plan proposals; a merge does not need it.
    vendor_key_file: Path
    former_vendor_keys: tuple[FormerVendorKey, ...] | None = None  # Oldest first.
    # Set by a local cluster only: a text file with the offset of simulated time, in seconds.
    clock_file: Path | None = None

    def __post_init__(self) -> None:
        """The operator's requests name no shard, so another one would answer that it lacks the site."""
        shards_by_url: dict[str, Mirror] = {}
        for shard in self.shards:
            for url in shard.urls:
                if (other := shards_by_url.setdefault(url.rstrip("/").lower(), shard)).key != shard.key:
                    raise ValueError(f"{other.shard} and {shard.shard} both have the URL {redact_url(url)}")

    @property
    def vendor_keys(self) -> tuple[str, ...]:
        """From the first, which identifies the vendor in its nodes' settings, to the present one."""
        return (*(each.key for each in self.former_vendor_keys or ()), self.vendor_key)
