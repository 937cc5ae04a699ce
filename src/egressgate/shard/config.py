"""Configuration of a shard replica."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from egressgate.ledger.canonical import Name
from egressgate.transport.config import ReplicaConfig, WorkerCount


class ShardConfig(ReplicaConfig, frozen=True, kw_only=True):
    """A replica of a shard. Its certificate has the role `shard`."""

    kind: Literal["shard"] = "shard"
    shard: Name  # `Mirror.shard`.
    key_file: Path  # The signing key of `Mirror.key`, the same on every replica of the shard.
    vendor_key: str  # The verifier key that signs enrolments and plan proposals.
    site_quota_mib: Annotated[int, msgspec.Meta(ge=1)] | None = None  # Default: `DEFAULT_SITE_QUOTA_MIB`.
    # Days after its window until a payload that a version has used or excluded expires. Default: never.
    payload_retention_days: Annotated[int, msgspec.Meta(ge=0)] | None = None
    payload_uri: str | None = None  # The object store for its payload files. Default: the replica's disk.
    # Of its ingest workers. Default: `choose_worker_count`.
    worker_count: WorkerCount | None = None
