"""Configuration of an ingest node."""

from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import InputError
from egressgate.storage.files import read_bounded_text
from egressgate.transport.config import NodeConfig, WorkerCount

ROUTES_FILE_NAME = "routes.json"


class IngestConfig(NodeConfig, frozen=True, kw_only=True):
    """Its certificate has the role `ingest-node`. Its data directory holds only a lock and its identity."""

    kind: Literal["ingest"] = "ingest"
    payload_uri: str  # That of the shards.
    routes_file: Path  # The node follows its changes without a restart.
    # Default: `choose_ingest_worker_count`.
    worker_count: WorkerCount | None = None


class IngestRoutes(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    # By the name of a shard or of the model log: the URLs of its replicas, by member ID.
    groups: dict[str, tuple[str, ...]]


def load_routes(path: Path) -> IngestRoutes:
    try:
        return msgspec.json.decode(read_bounded_text(path, "routes file"), type=IngestRoutes)
    except ValueError as error:
        raise InputError(f"{path} is invalid: {error}; copy it again from the vendor's directory") from error
