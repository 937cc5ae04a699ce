"""Measure the primitive costs from which the roofline is computed, and print them as JSON.

Run `python -m benchmarks.primitives` on an otherwise idle machine. Each figure is the median of the repeats.
"""

import argparse
import hashlib
import json
import os
import platform
import ssl
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.network_primitives import KEY, MESSAGE_BYTES, measure_network
from egressgate.node.disk import open_disk
from egressgate.privacy.accounting import compute_grid_sigma
from egressgate.privacy.gaussian import NOISE_BLOCK_VALUE_COUNT
from egressgate.privacy.noise import SAMPLERS, add_noise

Results = dict[str, dict[str, float]]

NOISE_RHO = 250_000_000  # About one query's nightly share of epsilon 8 per quarter, in units of 1e-12.
MAX_FORK_SECONDS = 0.008
MEMORY_BUFFER_BYTES = 256 << 20  # Per thread; larger than the last-level cache.


def measure_cpu_us(function: Callable[[], object], count: int) -> float:
    function()
    start = time.process_time()
    for _ in range(count):
        function()
    return (time.process_time() - start) / count * 1e6


def measure_cryptography(count: int) -> Results:
    # Every message is new, because the product caches successful verifications.
    messages = [os.urandom(200) for _ in range(count + 1)]
    signed_messages = [(message, KEY.sign_message(message)) for message in messages]
    mebibyte = bytes(1 << 20)
    hash_us = measure_cpu_us(lambda: hashlib.sha256(mebibyte).digest(), count // 50 + 1)
    node = bytes(65)
    return {
        "ed25519_sign": {"cpu_us": measure_cpu_us(lambda: KEY.sign_message(messages.pop()), count)},
        "ed25519_verify": {
            "cpu_us": measure_cpu_us(lambda: KEY.verifier.verify_message(*signed_messages.pop()), count)
        },
        "sha256_merkle_node": {"cpu_us": measure_cpu_us(lambda: hashlib.sha256(node).digest(), 20 * count)},
        "sha256_bulk": {"gigabytes_per_second": len(mebibyte) / hash_us / 1e3},
    }


def measure_noise(count: int) -> Results:
    sigma = compute_grid_sigma(NOISE_RHO)
    return {
        f"{name}_gaussian": {
            "call_cpu_us": measure_cpu_us(partial(add_noise, sampler, bytes(8), sigma), count // 20 + 1),
            "value_cpu_us": measure_cpu_us(partial(sampler(len(noise), sigma), 0, noise), count // 500 + 1)
            / len(noise),
        }
        for name, sampler in SAMPLERS.items()
        for noise in [np.empty(2000 if name == "opendp" else NOISE_BLOCK_VALUE_COUNT, np.int64)]
    }


def append_records(path: Path, start_time: float, end_time: float) -> None:
    """Append and fdatasync between two monotonic times, then replace the file by the latencies."""
    latencies_seconds = []
    with path.open("ab", buffering=0) as file:
        time.sleep(max(start_time - time.monotonic(), 0))
        while (now := time.monotonic()) < end_time:
            file.write(bytes(MESSAGE_BYTES))
            os.fdatasync(file.fileno())
            latencies_seconds.append(time.monotonic() - now)
    np.array(latencies_seconds).tofile(path)
    time.sleep(0.5)  # A process exit would take CPU from the writers that are still in their last sync.


def measure_syncs(directory: Path, writer_count: int, duration_seconds: float) -> dict[str, float]:
    """Run `writer_count` processes, each on its own file. Threads would queue on the GIL, not on the disk."""
    start_time = time.monotonic() + writer_count * MAX_FORK_SECONDS
    paths = [directory / f"log-{writer_count}-{index}" for index in range(writer_count)]
    process_ids = []
    for path in paths:
        if (process_id := os.fork()) == 0:
            try:
                append_records(path, start_time, start_time + duration_seconds)
                os._exit(0)
            finally:
                os._exit(1)
        process_ids.append(process_id)
    started_late = time.monotonic() > start_time + duration_seconds / 10
    statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    if any(statuses) or started_late:
        raise RuntimeError("a writer failed or started late")
    latencies_seconds = np.concatenate([np.fromfile(path) for path in paths])
    p50_ms, p99_ms = np.percentile(latencies_seconds, [50, 99]) * 1e3
    return {"p50_ms": p50_ms, "p99_ms": p99_ms, "syncs_per_second": len(latencies_seconds) / duration_seconds}


def measure_storage(directory: Path, writer_count: int, count: int) -> Results:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime, open_disk(directory, Path(runtime)) as disk:
        marker_us = measure_cpu_us(partial(disk.write_marker, bytes(100)), count)
    return {
        "write_marker": {"cpu_us": marker_us},
        "fdatasync_alone": measure_syncs(directory, 1, count / 2000),
        "fdatasync_concurrent": measure_syncs(directory, writer_count, count / 2000),
    }


def measure_memory_bandwidth(thread_count: int, pass_count: int) -> dict[str, float]:
    buffers = [np.ones(MEMORY_BUFFER_BYTES // 8, dtype=np.int64) for _ in range(thread_count)]
    with ThreadPoolExecutor(thread_count) as executor:
        start = time.perf_counter()
        for _ in range(pass_count):
            list(executor.map(np.max, buffers))
        seconds = time.perf_counter() - start
    return {"read_gigabytes_per_second": thread_count * pass_count * MEMORY_BUFFER_BYTES / seconds / 1e9}


def measure_primitives(parent_directory: Path, writer_count: int, count: int) -> Results:
    pass_count = count // 1000 + 1
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        return {
            **measure_cryptography(count),
            **measure_network(Path(directory), count),
            **measure_noise(count),
            **measure_storage(Path(directory), writer_count, count),
            "memory_one_core": measure_memory_bandwidth(1, pass_count),
            "memory_all_cores": measure_memory_bandwidth(len(os.sched_getaffinity(0)), pass_count),
        }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()), help="disk to measure")
    parser.add_argument("--writer-count", type=int, default=1000, help="concurrent fdatasync callers")
    parser.add_argument("--count", type=int, default=4000, help="round trips; other counts scale with it")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    runs = [
        measure_primitives(options.directory, options.writer_count, options.count)
        for _ in range(options.repeats)
    ]
    medians = {
        name: {field: round(statistics.median(run[name][field] for run in runs), 2) for field in fields}
        for name, fields in runs[0].items()
    }
    machine = {
        "core_count": len(os.sched_getaffinity(0)),
        "python": platform.python_version(),
        "openssl": ssl.OPENSSL_VERSION,
        "writer_count": options.writer_count,
    }
    print(json.dumps({"machine": machine, "primitives": medians}, indent=2))


if __name__ == "__main__":
    run_benchmark()
