"""Time reboots and power cuts beside a dead member, for a gate and for etcd, each with three members.

Run `python -m benchmarks.dead_member [--etcd BINARY]`. A time runs from the start of processes to the first
acknowledged write. For the gate that is a witnessed release, and includes `node exclude` where it is needed.
Both systems use their default timing, and their trials alternate. A reboot erases the runtime directory.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.etcd_cluster import EtcdCluster, run_etcd_cluster
from benchmarks.single_site import SingleSite, run_single_site, summarize_latencies
from egressgate.admin.exclusion import exclude_node
from egressgate.cluster.processes import ProcessTable
from egressgate.errors import UnavailableError

SILENCE_SECONDS = 4.0  # Between a member's death and the first planned reboot.
SETTLING_SECONDS = 2.0
REFUSAL_SECONDS = 10.0  # A group that acknowledges nothing for this long counts as waiting.
MAX_OUTAGE_SECONDS = 60.0


class GateGroup:
    def __init__(self, site: SingleSite) -> None:
        self._site = site
        self._cluster = site.cluster
        self._nodes = [node for node in site.cluster.nodes if node.role == "gate"]

    def get_data_directory(self, member_id: int) -> Path:
        return self._cluster.directory / self._nodes[member_id].data_directory

    async def stop_members(self, member_ids: list[int], stop_signal: signal.Signals) -> None:
        names = [self._nodes[member_id].name for member_id in member_ids]
        await asyncio.to_thread(ProcessTable(self._cluster.directory).stop_processes, names, stop_signal)

    async def start_members(self, member_ids: list[int], *, is_reboot: bool = True) -> None:
        nodes = [self._nodes[member_id] for member_id in member_ids]
        for node in nodes if is_reboot else ():
            shutil.rmtree(node.runtime_directory, ignore_errors=True)
        await asyncio.to_thread(self._cluster.start_nodes, [node.name for node in nodes])

    async def exclude_member(self, member_id: int) -> None:
        config_file = self._cluster.directory / "sites/site-0000/owner.toml"
        await asyncio.to_thread(exclude_node, config_file, self._nodes[member_id].name, MAX_OUTAGE_SECONDS)

    async def write_value(self, _member_id: int, _key: bytes) -> None:
        await self._site.release_count("logged")

    async def has_lost_value(self, _member_id: int, _key: bytes) -> bool:
        """`write_value` would have raised: a release after a loss reuses the index of the lost one."""
        return False


class EtcdGroup:
    def __init__(self, etcd: EtcdCluster) -> None:
        self._etcd = etcd
        self.get_data_directory = etcd.get_data_directory

    async def stop_members(self, member_ids: list[int], stop_signal: signal.Signals) -> None:
        for member_id in member_ids:
            self._etcd.processes[member_id].send_signal(stop_signal)
        for member_id in member_ids:
            await asyncio.to_thread(self._etcd.processes[member_id].wait)

    async def start_members(self, member_ids: list[int], *, is_reboot: bool = True) -> None:
        for member_id in member_ids:
            self._etcd.start_member(member_id)

    async def exclude_member(self, _member_id: int) -> None:
        pass

    async def write_value(self, member_id: int, key: bytes) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._etcd.put_key(member_id, key)
            await asyncio.sleep(0.01)

    async def has_lost_value(self, member_id: int, key: bytes) -> bool:
        return not await self._etcd.has_key(member_id, key)


Group = GateGroup | EtcdGroup


async def measure_restart(
    group: Group, member_ids: list[int], *, absent_id: int | None = None, is_reboot: bool = True
) -> float:
    start_seconds = time.perf_counter()
    async with asyncio.timeout(MAX_OUTAGE_SECONDS):
        await group.start_members(member_ids, is_reboot=is_reboot)
        if absent_id is not None:
            await group.exclude_member(absent_id)
        await group.write_value(member_ids[0], b"resumed")
    outage_seconds = time.perf_counter() - start_seconds
    await asyncio.sleep(SETTLING_SECONDS)
    return outage_seconds


async def measure_outages(group: Group) -> dict[str, float]:
    outages = {}
    await group.write_value(0, b"ready")
    await group.stop_members([2], signal.SIGKILL)
    await asyncio.sleep(SILENCE_SECONDS)
    await group.stop_members([1], signal.SIGTERM)
    outages["one is dead, and another reboots"] = await measure_restart(group, [1])
    await group.stop_members([0, 1], signal.SIGKILL)
    outages["one is dead, and both others lose power"] = await measure_restart(group, [0, 1])
    await group.stop_members([0], signal.SIGKILL)
    outages["the dead one returns as another dies"] = await measure_restart(
        group, [2], absent_id=0, is_reboot=False
    )
    await measure_restart(group, [0])
    await group.stop_members([0, 1, 2], signal.SIGKILL)
    outages["all lose power, and one never returns"] = await measure_restart(group, [0, 1], absent_id=2)
    await measure_restart(group, [2])
    return outages


async def restore_beside_lagging_member(group: Group, snapshot_directory: Path) -> str:
    """Members 0 and 1 acknowledge a write. Then 0 dies, 1 is restored, and 2 returns without that write."""
    await group.stop_members([1], signal.SIGKILL)
    shutil.copytree(group.get_data_directory(1), snapshot_directory)
    await measure_restart(group, [1], is_reboot=False)
    await group.stop_members([2], signal.SIGKILL)
    await group.write_value(0, b"acknowledged")
    await group.stop_members([0, 1], signal.SIGKILL)
    shutil.rmtree(group.get_data_directory(1))
    shutil.move(snapshot_directory, group.get_data_directory(1))
    await group.start_members([1])
    await group.start_members([2], is_reboot=False)
    try:
        await asyncio.wait_for(group.write_value(2, b"later"), REFUSAL_SECONDS)
        outcome = "continues"
    except TimeoutError:
        await measure_restart(group, [0], is_reboot=False)
        outcome = "waits for the dead member"
    return (
        f"{outcome}, and {'loses' if await group.has_lost_value(2, b'acknowledged') else 'keeps'} the write"
    )


async def compare_systems(directory: Path, etcd_binary: str, trial_count: int) -> dict[str, object]:
    outages: dict[str, list[float]] = collections.defaultdict(list)
    async with (
        run_single_site(directory / "cluster") as site,
        run_etcd_cluster(etcd_binary, directory / "etcd") as etcd,
    ):
        await etcd.wait_for_leader()
        groups: dict[str, Group] = {"egressgate": GateGroup(site), "etcd": EtcdGroup(etcd)}
        for _ in range(trial_count):
            for system, group in groups.items():
                for case, seconds in (await measure_outages(group)).items():
                    outages[f"{case}/{system}"].append(seconds)
        restores = {
            f"a disk is restored/{system}": await restore_beside_lagging_member(group, directory / "snapshot")
            for system, group in groups.items()
        }
    return {name: summarize_latencies(seconds) for name, seconds in outages.items()} | restores


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--etcd", default="etcd", help="the etcd binary, version 3.4 or later")
    parser.add_argument("--trials", type=int, default=3, help="trials per case and system")
    arguments = parser.parse_args()
    if shutil.which(arguments.etcd) is None:
        parser.error(f"{arguments.etcd} was not found; install etcd, or pass --etcd")
    version = subprocess.check_output([arguments.etcd, "--version"], text=True).splitlines()[0]
    with tempfile.TemporaryDirectory() as directory:
        results = asyncio.run(compare_systems(Path(directory), arguments.etcd, arguments.trials))
    machine = {"cpu_count": os.cpu_count(), "load_average": os.getloadavg()[0], "etcd": version}
    print(json.dumps(machine | results, indent=2))


if __name__ == "__main__":
    run_benchmark()
