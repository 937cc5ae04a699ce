"""What a fleet benchmark reads from outside its nodes: CPU time, memory and metrics."""

import collections
import contextlib
import math
import os
import time
import urllib.request
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from egressgate.cluster.control import NodeStatus


def compute_percentile(values: Sequence[float], fraction: float) -> float:
    """Return the nearest-rank percentile."""
    return sorted(values)[max(0, math.ceil(fraction * len(values)) - 1)]


def label_processes(nodes: Iterable[NodeStatus]) -> dict[int, str]:
    """Return the label of each running node's process, and of each of its worker processes."""
    child_pids, labels = _read_child_pids(), {}
    for node in nodes:
        if node.pid:
            labels[node.pid] = f"{node.role}-leader" if node.is_leader else node.role
            labels |= dict.fromkeys(_list_descendants(node.pid, child_pids), f"{node.role}-worker")
    return labels


def _read_child_pids() -> dict[int, list[int]]:
    """Return the children by their parent's ID. Not every kernel has /proc/PID/task/TID/children."""
    child_pids = collections.defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{name}/stat").read_bytes().rpartition(b")")[2].split()
            child_pids[int(fields[1])].append(int(name))
    return child_pids


def _list_descendants(pid: int, child_pids: Mapping[int, list[int]]) -> list[int]:
    children = child_pids.get(pid, [])
    return [*children, *(pid for child in children for pid in _list_descendants(child, child_pids))]


def read_cpu_seconds(pids: Iterable[int]) -> dict[int, float]:
    """Return each live process's CPU time, its ended threads included."""
    seconds = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            seconds[pid] = _read_process_clock(pid)
    return seconds


def _read_process_clock(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # Linux's encoding of clock_getcpuclockid(pid).


def sum_cpu_by_label(labels: Mapping[int, str], before: Mapping[int, float]) -> dict[str, float]:
    totals: dict[str, float] = collections.defaultdict(float)
    for pid, seconds in read_cpu_seconds(before).items():
        totals[labels[pid]] += seconds - before[pid]
    return {label: round(seconds, 3) for label, seconds in sorted(totals.items())}


def read_memory_bytes(pids: Iterable[int]) -> int:
    """Return the sum of the proportional set sizes."""
    lines = [line for pid in pids for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()]
    return 1024 * sum(int(line.split()[1]) for line in lines if line.startswith("Pss:"))


def sum_metric(nodes: Iterable[NodeStatus], name: str) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read_metric(node: NodeStatus) -> float:
        with opener.open(f"{node.metrics_url}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"egressgate_{name} "))

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return sum(executor.map(read_metric, nodes))
