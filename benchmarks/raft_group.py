"""Measure Raft alone, on real processes with TLS and syncs: commits, catch-up, restart and failure detection.

Run `python -m benchmarks.raft_group {commit,catch-up,detection}`. journal/raft-batching.md and
journal/raft-failure-detection.md have the results.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import functools
import json
import multiprocessing
import os
import shutil
import signal
import socket
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.alternatives.raft_variants import delay_proposals, skip_grace_period
from benchmarks.fleet_measurements import compute_percentile, read_cpu_seconds, read_memory_bytes
from benchmarks.network_primitives import GROUP, create_group
from egressgate.node.runner import run_node
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.storage.group_identity import GroupBinding
from egressgate.transport.config import ReplicaConfig


class EveryReplyTiming(RaftTiming):
    reply_heartbeat_count = 1


DETECTORS = {
    "fast": (RaftTiming(heartbeat_seconds=0.05, election_timeout_seconds=0.25, grace_seconds=0.04), None),
    "medium": (RaftTiming(heartbeat_seconds=0.1, election_timeout_seconds=0.5, grace_seconds=0.08), None),
    "default": (RaftTiming(), None),
    "one-interval": (RaftTiming(idle_heartbeat_factor=1), None),
    "one-interval-every-reply": (EveryReplyTiming(idle_heartbeat_factor=1), None),
    "no-grace": (RaftTiming(grace_seconds=0.001), skip_grace_period),
}
TIMEOUT_SECONDS = 120.0


class MemberService:
    """A node with an empty state machine, which runs the commands that arrive on `control`."""

    def __init__(
        self, config: ReplicaConfig, control: socket.socket, create_node: Callable[[Any], RaftNode]
    ) -> None:
        self.config = config
        self._control = control
        self.node = create_node(self)

    def load_state(self, database: sqlite3.Connection) -> None: ...

    def apply_record(self, index: int, data: bytes) -> bytes:
        return data

    def finish_batch(self) -> None: ...

    def save_state(self) -> None: ...

    async def prepare_shutdown(self) -> None: ...

    def is_ready(self) -> bool:
        return self.node.is_verified

    def collect_metrics(self) -> Mapping[str, float]:
        return self.node.collect_metrics()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.node.run())
            reader, writer = await asyncio.open_connection(sock=self._control)
            async for line in reader:
                name, *arguments = json.loads(line)
                writer.write(json.dumps(await getattr(self, name)(*arguments)).encode() + b"\n")

    async def read_metrics(self) -> Mapping[str, float]:
        return self.collect_metrics()

    async def propose_records(
        self, client_count: int, size_bytes: int, duration_seconds: float
    ) -> dict[str, float]:
        latencies_ms, end_time = [], time.perf_counter() + duration_seconds

        async def run_client() -> None:
            while (start_time := time.perf_counter()) < end_time:
                record = len(latencies_ms).to_bytes(size_bytes)
                if await self.node.propose(record) != record:
                    raise RuntimeError("a proposal returned another record's result")
                latencies_ms.append(1000 * (time.perf_counter() - start_time))

        await asyncio.gather(*(run_client() for _ in range(client_count)))
        percentiles = {
            f"p{rank}_ms": round(compute_percentile(latencies_ms, rank / 100), 2) for rank in (50, 99)
        }
        return {"count": len(latencies_ms), **percentiles}

    async def block_loop(self, duration_seconds: float) -> None:
        time.sleep(duration_seconds)  # noqa: ASYNC251

    async def burn_cpu(self, slice_seconds: float, slice_count: int) -> None:
        """Block the loop for `slice_seconds` of CPU time, `slice_count` times, as request handlers would."""
        for _ in range(slice_count):
            end_time = time.thread_time() + slice_seconds
            while time.thread_time() < end_time:
                pass
            await asyncio.sleep(0)


@dataclasses.dataclass
class Member:
    config: ReplicaConfig
    timing: RaftTiming
    patch_process: Callable[[], None] | None
    service_type: type[MemberService]

    def start_process(self) -> None:
        control, child_control = socket.socketpair()
        control.settimeout(TIMEOUT_SECONDS)
        self.process = multiprocessing.get_context("fork").Process(target=self._serve, args=(child_control,))
        self.process.start()
        child_control.close()
        self._stream = control.makefile("rwb")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.join()

    def send_command(self, *command: object) -> None:
        self._stream.write(json.dumps(command).encode() + b"\n")
        self._stream.flush()

    def receive_result(self) -> Any:
        return json.loads(self._stream.readline())

    def read_metric(self, name: str) -> float:
        self.send_command("read_metrics")
        return self.receive_result()[f"raft_{name}"]

    def _serve(self, control: socket.socket) -> None:
        log_file = self.config.tls.key_file.with_name("log").open("a")
        for descriptor in (1, 2):
            os.dup2(log_file.fileno(), descriptor)
        if self.patch_process is not None:
            self.patch_process()

        def create_service(environment: Any, peers: Any) -> Any:
            arguments = (self.config.member_id, 3, environment, peers)
            return self.service_type(
                self.config, control, lambda machine: RaftNode(*arguments, machine, self.timing)
            )

        run_node(self.config, create_service, binding=GroupBinding(GROUP), require_client_certificate=True)


def wait_until(condition: Callable[[], object]) -> float:
    """Return how many seconds it took for `condition` to hold."""
    start_time = time.perf_counter()
    while not condition():
        if time.perf_counter() - start_time > TIMEOUT_SECONDS:
            raise TimeoutError(f"a group did not reach the expected state in {TIMEOUT_SECONDS} seconds")
        time.sleep(0.001)
    return time.perf_counter() - start_time


def find_leader(members: list[Member]) -> Member | None:
    return next((member for member in members if member.read_metric("is_leader")), None)


@contextlib.contextmanager
def start_group(
    timing: RaftTiming,
    patch_process: Callable[[], None] | None = None,
    service_type: type[MemberService] = MemberService,
) -> Iterator[list[Member]]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        runtime_root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        members = []
        for config in create_group(directory):
            config = msgspec.structs.replace(config, runtime_directory=runtime_root / config.name)
            members.append(Member(config, timing, patch_process, service_type))
            members[-1].start_process()
            stack.callback(members[-1].kill_process)
        wait_until(lambda: all(member.read_metric("is_verified") for member in members))
        yield members


def sum_cpu_seconds(members: list[Member]) -> float:
    return sum(read_cpu_seconds(member.process.pid for member in members).values())


def measure_commits() -> Iterator[dict[str, Any]]:
    for client_count, size_bytes in ((1, 1000), (8, 1000), (64, 1000), (64, 40_000)):
        for delay_seconds in (0.0, 0.001, 0.005):
            patch_process = functools.partial(delay_proposals, delay_seconds) if delay_seconds else None
            with start_group(RaftTiming(), patch_process) as members:
                leader, cpu_seconds = find_leader(members), sum_cpu_seconds(members)
                leader.send_command("propose_records", client_count, size_bytes, 1.0)
                result = leader.receive_result()
                cpu_us = round(1e6 * (sum_cpu_seconds(members) - cpu_seconds) / result["count"])
            case = {"clients": client_count, "size_bytes": size_bytes, "delay_seconds": delay_seconds}
            yield case | result | {"group_cpu_us": cpu_us}


def measure_catch_up() -> Iterator[dict[str, Any]]:
    for duration_seconds in (0.1, 20.0):
        with start_group(RaftTiming()) as members:
            leader = find_leader(members)
            leader.send_command("propose_records", 256, 1000, duration_seconds)
            result = {"records": leader.receive_result()["count"]}
            follower = next(member for member in members if member is not leader)
            for name in ("catch_up", "restart"):
                follower.kill_process()
                if name == "catch_up":
                    shutil.rmtree(follower.config.data_directory)
                follower.start_process()
                result[f"{name}_seconds"] = round(
                    wait_until(lambda member=follower: member.read_metric("is_verified")), 3
                )
                result[f"{name}_memory_mib"] = read_memory_bytes([follower.process.pid]) >> 20
        yield result


def measure_detection() -> Iterator[dict[str, Any]]:
    """Ten groups share one core while it is saturated, as 340 groups would share 32 cores."""
    for name, detector in DETECTORS.items():
        with contextlib.ExitStack() as stack:
            groups = [stack.enter_context(start_group(*detector)) for _ in range(10)]
            members = [member for group in groups for member in group]
            time.sleep(4)
            cpu_seconds = sum_cpu_seconds(members)
            time.sleep(5)
            result = {
                "detector": name,
                "idle_cores_per_340_groups": round((sum_cpu_seconds(members) - cpu_seconds) / 5 * 34, 2),
            }
            for signal_number, group in ((signal.SIGKILL, groups.pop()), (signal.SIGSTOP, groups.pop())):
                leader = find_leader(group)
                others = [member for member in group if member is not leader]
                os.kill(leader.process.pid, signal_number)
                result[f"{signal_number.name}_ms"] = round(
                    1000 * wait_until(lambda others=others: find_leader(others))
                )
            groups += [stack.enter_context(start_group(*detector)) for _ in range(2)]
            for stall_seconds in (0.4, 0.7):
                time.sleep(2.5)
                leaders = [find_leader(group) for group in groups]
                result[f"elections_after_{stall_seconds}_s_stall"] = count_elections(
                    groups, leaders, "block_loop", stall_seconds
                )
            members = [member for group in groups for member in group]
            for member in members:
                os.sched_setaffinity(member.process.pid, {max(os.sched_getaffinity(0))})
            time.sleep(2.5)
            result["elections_when_saturated"] = count_elections(groups, members, "burn_cpu", 0.05, 2)
        yield result


def count_elections(groups: list[list[Member]], targets: list[Member], *command: object) -> int:
    """Return how many elections `command` causes when all of `targets` run it at once."""
    members = [member for group in groups for member in group]
    election_count = sum(member.read_metric("elections_total") for member in members)
    for member in targets:
        member.send_command(*command)
    for member in targets:
        member.receive_result()
    time.sleep(1.5)
    return int(sum(member.read_metric("elections_total") for member in members) - election_count)


def run_benchmark() -> None:
    cases = {"commit": measure_commits, "catch-up": measure_catch_up, "detection": measure_detection}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        for result in cases[arguments.case]():
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    run_benchmark()
