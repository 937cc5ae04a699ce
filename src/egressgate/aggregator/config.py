"""Configuration of the vendor's servers and of its operator."""

from pathlib import Path
from typing import Literal

import msgspec

from egressgate.ledger.canonical import Name
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.config import SignedLogConfig
from egressgate.transport.config import Config, OutboundConfig, ReplicaConfig, TlsConfig, load_config


class ShardConfig(ReplicaConfig, frozen=True, kw_only=True):
    """A replica of a shard. Its certificate has the role `shard`."""

    kind: Literal["shard"] = "shard"
    shard: Name  # `Mirror.shard`.
    key_file: Path  # The signing key of `Mirror.key`, the same on every replica of the shard.
    vendor_key: str  # The verifier key that signs enrolments and plan proposals.


class ModelLogConfig(SignedLogConfig, frozen=True, kw_only=True):
    """A replica of the model log. Its certificate has the role `model-log`.

    It serves the sites that were enrolled by the vendor key of its own enrolment.
    """

    kind: Literal["model-log"] = "model-log"


class OperatorConfig(Config, frozen=True, kw_only=True):
    """`operator.toml`."""

    tls: TlsConfig  # A certificate with the role `operator`.
    outbound: OutboundConfig = OutboundConfig()
    model_log: TrustAnchor
    model_log_urls: tuple[str, ...]  # By member ID.
    shards: tuple[Mirror, ...]
    # The vendor's witnesses that are not the model log's. A merge asks them too whether a mirror is behind.
    other_witness_urls: tuple[str, ...] | None = None
    registry_directory: Path  # One signed `Enrolment` for each site; see `aggregator.registry`.
    vendor_key: str
    # The signing key of `vendor_key`. It signs enrolments and plan proposals; a merge does not need it.
    vendor_key_file: Path
    # Set by a local cluster only: a text file with the offset of simulated time, in seconds.
    clock_file: Path | None = None


class _AggregatorConfig(msgspec.Struct):
    kind: Literal["shard", "model-log"]


def load_server_config(path: Path) -> ShardConfig | ModelLogConfig:
    if load_config(path, _AggregatorConfig).kind == "shard":
        return load_config(path, ShardConfig)
    return load_config(path, ModelLogConfig)
