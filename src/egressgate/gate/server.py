"""A gate replica as a process."""

import functools
import time
from collections.abc import Callable
from pathlib import Path

from egressgate.gate.config import GateConfig
from egressgate.gate.service import create_service
from egressgate.node.allocator import reuse_freed_memory, use_single_arena
from egressgate.node.runner import run_node
from egressgate.signedlog.identity import create_log_binding
from egressgate.transport.config import load_config


def serve_gate(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    config = load_config(config_path, GateConfig)
    reuse_freed_memory()
    use_single_arena()
    run_node(
        config,
        functools.partial(create_service, config),
        binding=create_log_binding("gate", config),
        require_client_certificate=True,
        get_time_seconds=get_time_seconds,
    )
