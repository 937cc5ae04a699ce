"""A replica of a shard as a state process and its ingest workers."""

import dataclasses
import functools
import time
from collections.abc import Callable
from pathlib import Path

from egressgate.errors import InputError
from egressgate.node.environment import Environment, Service
from egressgate.node.runner import reduce_collections, run_node
from egressgate.node.worker_supervisor import WorkerOptions
from egressgate.shard.config import ShardConfig
from egressgate.shard.identity import load_shard_binding
from egressgate.shard.ingest_worker import IngestSettings, IngestWorker
from egressgate.shard.object_client import BucketClient
from egressgate.shard.replica import ShardSettings
from egressgate.shard.service import ShardService
from egressgate.shard.worker_count import choose_worker_count
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.interfaces import PeerNetwork


def serve_shard(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    """Serve until SIGTERM or SIGINT. Sites sign their requests; only the operator presents a certificate."""
    config = load_config(config_path, ShardConfig)
    binding = load_shard_binding(config)
    worker_count = config.worker_count or choose_worker_count(config, config_path)
    settings = IngestSettings(config.shard, len(config.peer_addresses), config.payload_uri)
    object_client = None if config.payload_uri is None else BucketClient(config.payload_uri, config.shard)
    reduce_collections()
    run_node(
        config,
        functools.partial(_create_service, config, object_client),
        binding=binding,
        require_client_certificate=False,
        get_time_seconds=get_time_seconds,
        workers=WorkerOptions(worker_count, functools.partial(IngestWorker, settings)),
    )


def _create_service(
    config: ShardConfig,
    object_client: BucketClient | None,
    environment: Environment,
    peers: PeerNetwork | None,
) -> Service:
    if peers is None:
        raise InputError("a replica of a shard needs peer_addresses")
    key = load_signing_key(config.key_file)
    settings = ShardSettings(
        config.member_id,
        len(config.peer_addresses),
        config.shard,
        key,
        config.vendor_key,
        config.site_quota_mib,
        config.payload_retention_days,
        config.exclusion_timeout_seconds,
    )
    return ShardService(settings, dataclasses.replace(environment, object_client=object_client), peers)
