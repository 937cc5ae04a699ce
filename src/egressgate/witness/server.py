"""Runs a witness as a process."""

import time
from collections.abc import Callable
from pathlib import Path

from egressgate.node.runner import reduce_collections, run_node
from egressgate.tlog.ed25519 import resize_result_cache
from egressgate.transport.config import load_config, load_signing_key
from egressgate.witness.config import WitnessConfig
from egressgate.witness.fencing import FencedWitnessService
from egressgate.witness.identity import create_witness_binding

# An idle gate submits the same three signatures at every recheck. A full cache takes about 25 MiB.
CACHED_SIGNATURE_COUNT = 2**16


def serve_witness(config_path: Path, get_time_seconds: Callable[[], float] = time.time) -> None:
    """Serve until SIGTERM or SIGINT. Requests are authenticated by signatures, not by certificates."""
    config = load_config(config_path, WitnessConfig)
    key = load_signing_key(config.key_file)
    reduce_collections()
    resize_result_cache(CACHED_SIGNATURE_COUNT)
    run_node(
        config,
        lambda environment, _peers: FencedWitnessService(config, key, environment),
        binding=create_witness_binding(key.verifier),
        require_client_certificate=False,
        get_time_seconds=get_time_seconds,
    )
