"""An ingest node as a process that accepts connections, and its workers."""

import asyncio
import functools
import time
from collections.abc import Callable, Mapping
from pathlib import Path

from egressgate.api.ingest import INGEST_NODE_ROLE
from egressgate.errors import InputError
from egressgate.node.file_follower import FileFollower
from egressgate.node.runner import reduce_collections, run_node
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.node.worker_supervisor import WorkerOptions
from egressgate.shard.ingest_config import IngestConfig, load_routes
from egressgate.shard.ingest_node import IngestNodeWorker
from egressgate.shard.object_client import BucketClient, parse_payload_uri
from egressgate.shard.worker_count import choose_ingest_worker_count
from egressgate.storage.group_identity import GroupBinding, GroupIdentity
from egressgate.transport.config import load_config
from egressgate.transport.router import Router, RouteRule


class _ParentService(Router):
    """The workers serve every endpoint. A shard's or the store's outage makes no ingest node unready."""

    async def run(self) -> None:
        await asyncio.Event().wait()

    async def prepare_shutdown(self) -> None:
        """Do nothing: the node has no state."""

    def is_ready(self) -> bool:
        return True

    def collect_metrics(self) -> Mapping[str, float]:
        return {}

    def list_route_rules(self) -> list[RouteRule]:
        return self.list_rules()


def serve_ingest_node(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    """Serve until SIGTERM or SIGINT. Sites sign their requests; only the operator presents a certificate."""
    config = load_config(config_path, IngestConfig)
    parse_payload_uri(config.payload_uri)
    load_routes(config.routes_file)
    worker_count = config.worker_count or choose_ingest_worker_count(config, config_path)
    reduce_collections()
    run_node(
        config,
        lambda *_: _ParentService(),
        binding=GroupBinding(GroupIdentity(INGEST_NODE_ROLE, "ingest")),
        require_client_certificate=False,
        get_time_seconds=get_time_seconds,
        workers=WorkerOptions(worker_count, functools.partial(_create_worker, config)),
    )


def _create_worker(config: IngestConfig, environment: WorkerEnvironment) -> IngestNodeWorker:
    if environment.replica_http is None:
        raise InputError("an ingest node has no peer_addresses")
    return IngestNodeWorker(
        environment,
        environment.replica_http,
        FileFollower(config.routes_file, load_routes).get_content,
        functools.partial(BucketClient, config.payload_uri),
    )
