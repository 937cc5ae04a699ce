"""Runs a replica of a shard or of the model log as a process."""

import functools
import time
from collections.abc import Callable
from pathlib import Path

from egressgate.aggregator.config import ModelLogConfig, ShardConfig, load_server_config
from egressgate.aggregator.model_log_service import ModelLogService
from egressgate.aggregator.shard_identity import create_shard_binding
from egressgate.aggregator.shard_replica import ShardSettings
from egressgate.aggregator.shard_service import ShardService
from egressgate.errors import InputError
from egressgate.signedlog.identity import create_log_binding
from egressgate.signedlog.replica import load_settings
from egressgate.transport.config import load_signing_key
from egressgate.transport.environment import Environment, PeerNetwork, Service
from egressgate.transport.runner import run_node


def serve_aggregator(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    """Serve until SIGTERM or SIGINT. Sites sign their requests; only the operator presents a certificate."""
    config = load_server_config(config_path)
    if isinstance(config, ModelLogConfig):
        binding = create_log_binding("model-log", config)
    else:
        binding = create_shard_binding(config.shard, config.vendor_key)
    run_node(
        config,
        functools.partial(_create_service, config),
        binding=binding,
        require_client_certificate=False,
        get_time_seconds=get_time_seconds,
    )


def _create_service(
    config: ShardConfig | ModelLogConfig, environment: Environment, peers: PeerNetwork | None
) -> Service:
    if peers is None:
        raise InputError("an aggregator replica needs peer_addresses")
    if isinstance(config, ModelLogConfig):
        return ModelLogService(load_settings(config), environment, peers)
    key = load_signing_key(config.key_file)
    settings = ShardSettings(
        config.member_id, len(config.peer_addresses), config.shard, key, config.vendor_key
    )
    return ShardService(settings, environment, peers)
