"""The default number of the ingest workers of a shard replica or an ingest node."""

import contextlib
import ipaddress
import os
from pathlib import Path

from egressgate.errors import InputError
from egressgate.shard.config import ShardConfig
from egressgate.shard.ingest_config import IngestConfig
from egressgate.transport.config import load_config, parse_address

MAX_DEFAULT_WORKER_COUNT = 8
# The rest is for the state process, the kernel's network and disk work, and the machine's witnesses.
CORES_PER_WORKER = 2
_CPU_QUOTA_FILE = Path("/sys/fs/cgroup/cpu.max")


def choose_worker_count(config: ShardConfig, config_path: Path) -> int:
    """Divide the cores among the shard replicas on this host, which its peers and adjacent nodes show."""
    host = _get_host(config.peer_addresses[config.member_id])
    addresses = set(config.peer_addresses)
    for path in config_path.absolute().parent.parent.glob(f"*/{config_path.name}"):
        with contextlib.suppress(InputError):  # Such as another kind of node.
            addresses.update(load_config(path, ShardConfig).peer_addresses)
    return _divide_cores(host, addresses)


def choose_ingest_worker_count(config: IngestConfig, config_path: Path) -> int:
    """Divide the cores among the ingest nodes on this host, which adjacent nodes show."""
    addresses = {config.listen}
    for path in config_path.absolute().parent.parent.glob(f"*/{config_path.name}"):
        with contextlib.suppress(InputError):
            addresses.add(load_config(path, IngestConfig).listen)
    return _divide_cores(_get_host(config.listen), addresses)


def _divide_cores(host: str, addresses: set[str]) -> int:
    node_count = sum(_get_host(address) == host for address in addresses)
    core_count = _count_cores() // (2 if host == "localhost" else 1)  # The sites then run here too.
    return min(max(core_count // (CORES_PER_WORKER * node_count), 1), MAX_DEFAULT_WORKER_COUNT)


def _get_host(address: str) -> str:
    host, _ = parse_address(address)
    with contextlib.suppress(ValueError):
        return "localhost" if ipaddress.ip_address(host).is_loopback else host
    return host


def _count_cores() -> int:
    core_count = len(os.sched_getaffinity(0))
    with contextlib.suppress(OSError, ValueError):  # Without a container's limit, the quota is "max".
        quota_us, period_us = map(int, _CPU_QUOTA_FILE.read_text().split())
        return min(core_count, quota_us // period_us)
    return core_count
