"""CPU and latency of one operation in a process that wakes with cold caches, as every node of a fleet does.

    taskset -c 0-3 python -m benchmarks.cold_operations

Many Raft groups share the cores, and each leader runs one operation per interval. The CPU figures include the
heartbeats of that interval, which the `idle` row shows alone. journal/cold-operations.md has the results.
"""

import argparse
import asyncio
import contextlib
import json
import random
import statistics
import time
from typing import Any

from benchmarks.alternatives.raft_variants import replicate_to_quorum_first, sync_on_event_loop
from benchmarks.network_primitives import ECHO, MESSAGE_BYTES, Blob
from benchmarks.raft_group import (
    TIMEOUT_SECONDS,
    Member,
    MemberService,
    find_leader,
    start_group,
    sum_cpu_seconds,
)
from egressgate.raft.node import RaftTiming
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.router import Router

OPERATIONS = ("idle", "commit", "barrier", "call", "rpc", "connection")
VARIANTS = {"product": None, "inline-sync": sync_on_event_loop, "quorum-first": replicate_to_quorum_first}
MESSAGE = Blob(bytes(MESSAGE_BYTES))


class PacedService(MemberService):
    """Calls and RPCs go to the next member, which echoes them."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        router = Router()
        router.add_endpoint(ECHO, self.echo_message, ["gate"])
        self.get_max_request_bytes, self.handle_request = router.get_max_request_bytes, router.handle_request
        self.node.set_call_handler(lambda sender_id, body: self.echo_message(body, sender_id))

    async def echo_message(self, message: Any, caller: object) -> Any:
        return message

    async def run_operations(self, operation: str, url: str, count: int, interval_seconds: float) -> float:
        """Return the median latency in seconds."""
        node, latencies_seconds = self.node, []
        async with create_internal_client(self.config.tls, ["gate"]) as http:
            group = GroupClient(http, [url] * 3)
            callee_id = (node.member_id + 1) % node.member_count
            run_operation, expected = {
                "idle": (lambda: asyncio.sleep(0), None),
                "commit": (lambda: node.propose(MESSAGE.data), MESSAGE.data),
                "barrier": (node.confirm_leadership, None),
                "call": (lambda: node.call_member(callee_id, MESSAGE.data, TIMEOUT_SECONDS), MESSAGE.data),
            }.get(operation, (lambda: group.call(ECHO, MESSAGE, TIMEOUT_SECONDS), MESSAGE))
            for _ in range(count):
                await asyncio.sleep(interval_seconds * random.uniform(0.5, 1.5))
                start_time = time.perf_counter()
                if await run_operation() != expected:
                    raise RuntimeError(f"operation {operation} returned an unexpected result")
                latencies_seconds.append(time.perf_counter() - start_time)
                if operation == "connection":
                    http.close_connections()
        return statistics.median(latencies_seconds)


def measure_operation(
    groups: list[list[Member]], operation: str, count: int, interval_seconds: float
) -> dict[str, Any]:
    leaders = [find_leader(group) for group in groups]
    followers = [member for group in groups for member in group if member not in leaders]
    before = sum_cpu_seconds(leaders), sum_cpu_seconds(followers)
    for group, leader in zip(groups, leaders, strict=True):
        url = f"https://{group[(leader.config.member_id + 1) % len(group)].config.listen}"
        leader.send_command("run_operations", operation, url, count, interval_seconds)
    latency_seconds = statistics.median(leader.receive_result() for leader in leaders)
    total_count = count * len(groups)
    return {
        "operation": operation,
        "latency_us": round(1e6 * latency_seconds),
        "leader_cpu_us": round(1e6 * (sum_cpu_seconds(leaders) - before[0]) / total_count),
        "followers_cpu_us": round(1e6 * (sum_cpu_seconds(followers) - before[1]) / total_count),
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=30)
    parser.add_argument("--count", type=int, default=25, help="operations of each kind in each group")
    parser.add_argument("--interval-seconds", type=float, default=0.1)
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=OPERATIONS)
    parser.add_argument("--variant", choices=VARIANTS, default="product")
    parser.add_argument("--start-time", type=float, default=0, help="in POSIX seconds, to align two runs")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        groups = [
            stack.enter_context(start_group(RaftTiming(), VARIANTS[arguments.variant], PacedService))
            for _ in range(arguments.groups)
        ]
        time.sleep(max(0, arguments.start_time - time.time()))
        for operation in arguments.operations:
            result = measure_operation(groups, operation, arguments.count, arguments.interval_seconds)
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    run_benchmark()
