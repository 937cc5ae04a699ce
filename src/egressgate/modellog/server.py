"""A replica of the model log as a state process and its workers."""

import functools
import time
from collections.abc import Callable
from pathlib import Path

from egressgate.errors import InputError
from egressgate.modellog.config import ModelLogConfig
from egressgate.modellog.service import ModelLogService
from egressgate.modellog.worker import PullWorker
from egressgate.node.environment import Environment, Service
from egressgate.node.runner import run_node
from egressgate.node.worker_supervisor import WorkerOptions
from egressgate.signedlog.identity import create_log_binding
from egressgate.signedlog.replica import load_settings
from egressgate.transport.config import load_config
from egressgate.transport.interfaces import PeerNetwork


def serve_model_log(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    """Serve until SIGTERM or SIGINT. Sites sign their requests; only the operator presents a certificate."""
    config = load_config(config_path, ModelLogConfig)
    run_node(
        config,
        functools.partial(_create_service, config),
        binding=create_log_binding("model-log", config),
        require_client_certificate=False,
        get_time_seconds=get_time_seconds,
        workers=WorkerOptions(config.worker_count, PullWorker),
    )


def _create_service(config: ModelLogConfig, environment: Environment, peers: PeerNetwork | None) -> Service:
    if peers is None:
        raise InputError("a replica of the model log needs peer_addresses")
    return ModelLogService(load_settings(config), environment, peers)
