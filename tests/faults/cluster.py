"""A local cluster whose nodes accept injected faults, and the faults that act on their disks."""

import contextlib
import multiprocessing
import os
import random
import re
import shutil
import signal
from collections.abc import Sequence
from pathlib import Path
from typing import Literal
from unittest import mock

import msgspec

from egressgate.cluster.runtime import claim_runtime_root
from egressgate.cluster.topology import Node
from tests.faults.node import Faults, get_fault_directory, replace_contents, serve_node
from tests.support.cluster import RunningCluster, wait_until

# Nodes are forked from one process that has imported the servers, so that a restart takes milliseconds.
PROCESS_CONTEXT = multiprocessing.get_context("forkserver")
PROCESS_CONTEXT.set_forkserver_preload(["pytest", serve_node.__module__])


class FaultyCluster(RunningCluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._random = random.Random(0)
        (directory / "logs").mkdir(exist_ok=True)
        for node in self.nodes:
            get_fault_directory(directory, node.name).mkdir(parents=True)
            self.set_faults(node.name)

    def _launch_nodes(self, nodes: Sequence[Node], lock_descriptor: int) -> None:
        for node in nodes:
            claim_runtime_root(Path(node.runtime_directory).parent, self.directory)
            process = PROCESS_CONTEXT.Process(target=serve_node, args=(self.directory, node), daemon=True)
            with mock.patch.dict(os.environ, OPENBLAS_NUM_THREADS="1"):
                process.start()
            self._processes.record_process(node.name, process.pid)

    def set_faults(self, name: str, **faults: object) -> None:
        """Replace the node's `Faults`."""
        settings_file = get_fault_directory(self.directory, name) / "settings.json"
        replace_contents(settings_file, msgspec.json.encode(Faults(**faults)))

    def take_triggered_step(self, name: str) -> str | None:
        """Clear the node's faults, and return the step at which its countdown ran out, if it did."""
        self.set_faults(name)
        triggered_file = get_fault_directory(self.directory, name) / "triggered"
        # A reply from the node's event loop shows that no step which read the old settings is in progress.
        wait_until(lambda: not self.is_running(name) or self.get_metric(name, "ready") is not None)
        step = triggered_file.read_text() if triggered_file.exists() else None
        triggered_file.unlink(missing_ok=True)
        return step

    def get_metric(self, name: str, metric: str) -> float | None:
        """Return None if the node does not answer."""
        try:
            return self.read_metrics(name)[metric]
        except OSError:
            return None

    def is_running(self, name: str) -> bool:
        return self._processes.find_process(name) is not None

    def wait_for_exit(self, name: str) -> None:
        wait_until(lambda: not self.is_running(name))

    def get_leader(self, group: str) -> str:
        """A shard has no leader, so return the running member that has answered the most deliveries."""
        if not group.startswith("shard"):
            return self.wait_for_leader(group).name
        return max(self.list_members(group), key=self._count_deliveries)

    def _count_deliveries(self, name: str) -> float:
        count = self.get_metric(name, "shard_deliveries_total")
        return -1 if count is None else count

    def list_followers(self, group: str) -> list[str]:
        leader = self.get_leader(group)
        return [name for name in self.list_members(group) if name != leader]

    def restore_service(self) -> None:
        """Start every stopped node, and wait until all are ready."""
        self.start_nodes([node.name for node in self.nodes])
        self.wait_until_ready(60)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / self.topology.select_by_name([name])[0].data_directory

    def cut_power(self, *names: str) -> None:
        """Kill the nodes, erase their runtime directories, and drop or tear what they had not synced."""
        self.kill_nodes(*names)
        for node in self.topology.select_by_name(names):
            shutil.rmtree(node.runtime_directory, ignore_errors=True)
            data_directory = self.get_data_directory(node.name)
            for synced_file in (get_fault_directory(self.directory, node.name) / "synced").glob("[!.]*"):
                data_file, synced = data_directory / synced_file.name, synced_file.read_bytes()
                tail = data_file.read_bytes()[len(synced) :] if data_file.exists() else b""
                tail = tail[: self._random.choice([0, self._random.randint(0, len(tail))])]
                data_file.write_bytes(synced + tail)
            for marker in (get_fault_directory(self.directory, node.name) / "unsynced").glob("*/*"):
                (data_directory / marker.parent.name / marker.name).unlink(missing_ok=True)
            # SQLite syncs its write-ahead log only at a checkpoint.
            for path in data_directory.glob("*.sqlite-*"):
                path.unlink()
            self._forget_synced_contents(node.name)

    def kill_nodes(self, *names: str) -> None:
        """Signal all of the nodes before waiting for any."""
        self._processes.stop_processes(names, signal.SIGKILL)

    def back_up_disks(self, *names: str) -> None:
        """Copy the data directories while their nodes are paused, as a snapshot does."""
        for name in names:
            self.signal_node(name, signal.SIGSTOP)
        wait_until(lambda: all(self._processes.find_process(name).is_paused for name in names))
        for name in names:
            shutil.copytree(
                self.get_data_directory(name), get_fault_directory(self.directory, name) / "backup"
            )
        for name in names:
            self.signal_node(name, signal.SIGCONT)

    def replace_disks(self, disk: Literal["old", "empty"], *names: str) -> None:
        """Kill the nodes, and give each its backup or an empty disk. Their markers stay."""
        self.kill_nodes(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
            self._forget_synced_contents(name)
            if disk == "old":
                backup = get_fault_directory(self.directory, name) / "backup"
                shutil.copytree(backup, self.get_data_directory(name))

    def flip_bits(self, name: str, file_pattern: str, data: bytes) -> None:
        """Flip one bit in every copy of `data` in the node's files that match `file_pattern`."""
        flip_count = 0
        for path in self.get_data_directory(name).glob(file_pattern):
            with path.open("r+b") as file:
                for match in re.finditer(re.escape(data), file.read()):
                    os.pwrite(file.fileno(), bytes([data[-1] ^ 1]), match.end() - 1)
                    flip_count += 1
        assert flip_count, f"no file {file_pattern} of {name} contains {data!r}"

    def flip_random_bits(self, name: str) -> None:
        """Flip three bits in each of the node's files, whether or not it is running."""
        for path in sorted(self.get_data_directory(name).rglob("*")):
            # A running node may delete or replace the file.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                contents = file.read()
                for offset in self._random.sample(range(len(contents)), min(3, len(contents))):
                    os.pwrite(
                        file.fileno(), bytes([contents[offset] ^ 1 << self._random.randrange(8)]), offset
                    )

    def _forget_synced_contents(self, name: str) -> None:
        for directory_name in ("synced", "unsynced"):
            shutil.rmtree(get_fault_directory(self.directory, name) / directory_name, ignore_errors=True)
