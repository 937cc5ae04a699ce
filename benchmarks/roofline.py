"""Lower bounds for the three forms of the fleet night and for single-query requests, on this machine.

    python -m benchmarks.roofline

A bound counts only the operations that the protocol requires, each at its cost in a tight loop with warm
caches, spread perfectly over the cores. It leaves out all Python between them, and all scheduling.
"""

import os
import resource
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks import primitives, workload
from benchmarks.fleet_night import list_sites
from benchmarks.primitives import Results

SITE_COUNT = 340
ROW_COUNT = 2_000_000
SHARD_REPLICA_COUNT = 3
# For each leaf: the payload, the entry and one tree node at 3 gates, 3 shard replicas and the client.
HASH_COUNT_PER_LEAF = 3 * 7


@dataclass(frozen=True)
class RequestCounts:
    """The operations of one release request, from the releaser to its verified receipt."""

    query_count: int
    handshake_count: int
    sign_count: int = 9  # Log key, 2 replicas, 3 witnesses; the delivery, its reply and its receipt.
    verify_count: int = 29  # The gate 6, the witnesses 3 x 3, the shard 7 and the releaser 7.
    http_count: int = 5  # The release, 3 witnesses and the delivery.
    frame_count: int = 5  # 2 commits to 2 followers, and 1 cosignature request.
    sync_count: int = 7  # 2 commits on 3 replicas, and the journal. Witnesses and shards share theirs.


# A night also has a new connection, the plan with its read barrier, and an auditor that verifies the leaves.
NIGHT = RequestCounts(query_count=40, handshake_count=1, verify_count=35, http_count=8, frame_count=7)
# `releaser serve` has its connection, plan, totals and noise before the send time.
SCHEDULED_NIGHT = RequestCounts(query_count=40, handshake_count=0, verify_count=35, http_count=7)
SINGLE_QUERY = RequestCounts(query_count=1, handshake_count=0)


def compute_cpu_terms_us(counts: RequestCounts, costs: Results) -> dict[str, float]:
    def sum_both_sides(name: str) -> float:
        return costs[name]["client_cpu_us"] + costs[name]["server_cpu_us"]

    queries = workload.build_plan().queries
    value_count = sum(query.size for query in queries) * counts.query_count / len(queries)
    noise = costs["opendp_gaussian"]
    return {
        "noise": noise["call_cpu_us"] + value_count * noise["value_cpu_us"],
        "handshakes": counts.handshake_count * sum_both_sides("tls_handshake_mutual"),
        "signatures": counts.sign_count * costs["ed25519_sign"]["cpu_us"]
        + counts.verify_count * costs["ed25519_verify"]["cpu_us"],
        "round trips": counts.http_count * sum_both_sides("http_round_trip")
        + counts.frame_count * sum_both_sides("frame_round_trip"),
        "hashes": counts.query_count * HASH_COUNT_PER_LEAF * costs["sha256_merkle_node"]["cpu_us"],
    }


def compute_bounds_us(counts: RequestCounts, cpu_us: float, costs: Results) -> dict[str, float]:
    """Return the least time for each request that each shared resource allows."""
    return {
        "all cores": cpu_us / len(os.sched_getaffinity(0)),
        "disk syncs": counts.sync_count / costs["fdatasync_concurrent"]["syncs_per_second"] * 1e6,
        "one shard": compute_shard_loop_us(counts.query_count, costs),
    }


def compute_shard_loop_us(query_count: int, costs: Results) -> float:
    """Return what one delivery costs each replica's event loop. A thread verifies the checkpoint."""
    taking_replica_us = (
        costs["ed25519_verify"]["cpu_us"]
        + 2 * costs["ed25519_sign"]["cpu_us"]
        + costs["http_round_trip"]["server_cpu_us"]
    )
    return taking_replica_us / SHARD_REPLICA_COUNT + query_count * 3 * costs["sha256_merkle_node"]["cpu_us"]


def measure_decoding_us(directory: Path) -> float:
    """Return the mean CPU time to decode one site's file."""
    sites = list_sites(directory, SITE_COUNT, ROW_COUNT, seed=1)
    for site in sites:
        workload.write_outcomes(workload.generate_outcomes(site.row_count, site.seed), site.outcome_file)

    def decode_files() -> None:
        for site in sites:
            pq.ParquetFile(site.outcome_file).read(use_threads=False)

    return primitives.measure_cpu_us(decode_files, 2) / SITE_COUNT


def measure_start_us() -> float:
    """Return the least CPU time of a Python process that loads only TLS and the Parquet decoder."""
    code = "import sys; sys.modules['numpy'] = None; import ssl, pyarrow.parquet"

    def measure_process_us() -> float:
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        subprocess.run([sys.executable, "-c", code], check=True)
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        return (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) * 1e6

    return min(measure_process_us() for _ in range(10))


def print_night_bounds(form: str, counts: RequestCounts, terms_us: dict[str, float], costs: Results) -> None:
    print(f"{form}, CPU for each site:", *(f"{name} {us / 1e3:.1f} ms;" for name, us in terms_us.items()))
    bounds_us = compute_bounds_us(counts, sum(terms_us.values()), costs)
    print(f"{form}, night:", *(f"{name} {us * SITE_COUNT / 1e6:.2f} s;" for name, us in bounds_us.items()))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        costs = primitives.measure_primitives(Path(directory), writer_count=1000, count=4000)
        night_terms = {"decoding": measure_decoding_us(Path(directory))} | compute_cpu_terms_us(NIGHT, costs)
    print_night_bounds("api", NIGHT, night_terms, costs)
    scheduled_terms = compute_cpu_terms_us(SCHEDULED_NIGHT, costs) | {"noise": 0}
    print_night_bounds("serve", SCHEDULED_NIGHT, scheduled_terms, costs)
    print_night_bounds("command", NIGHT, night_terms | {"start": measure_start_us()}, costs)
    bounds = compute_bounds_us(SINGLE_QUERY, sum(compute_cpu_terms_us(SINGLE_QUERY, costs).values()), costs)
    print("one query per request:", *(f"{name} {1e6 / us:.0f}/s;" for name, us in bounds.items()))


if __name__ == "__main__":
    main()
