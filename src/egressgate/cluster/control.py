"""Starting, inspecting and stopping the nodes of a provisioned cluster on this machine."""

import datetime
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import msgspec

from egressgate.cluster import probe
from egressgate.cluster.clock import compute_clock_offset, set_clock_offset
from egressgate.cluster.processes import LAUNCHED_MESSAGE, LAUNCHER_PREFIX, ProcessTable, get_log_file
from egressgate.cluster.runtime import claim_runtime_root
from egressgate.cluster.topology import Node, Role, load_topology
from egressgate.errors import InputError, UnavailableError
from egressgate.owner.files import hold_lock

DEFAULT_START_TIMEOUT_SECONDS = 180.0
POLL_INTERVAL_SECONDS = 0.05
MAX_LISTED_NODE_COUNT = 8
LOG_TAIL_BYTES = 2000


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: Role
    site: str | None
    group: str | None
    pid: int | None
    url: str
    metrics_url: str
    config_file: Path
    log_file: Path
    data_dir: Path
    runtime_dir: Path
    is_leader: bool
    is_paused: bool


class Cluster:
    """The nodes that the topology places on `host`, or all of them if it is None."""

    def __init__(self, directory: Path, host: str | None = None) -> None:
        self.directory = directory.resolve()
        self.topology = load_topology(self.directory)
        self.nodes = self.topology.select_by_host(host)
        self._processes = ProcessTable(self.directory)
        self._restart_lock_file = self.directory / f"restart-{host or 'all'}.lock"

    def get_status(self) -> list[NodeStatus]:
        leaders = probe.find_leaders(self._select_active_nodes(self.nodes))
        processes = [self._processes.find_process(node.name) for node in self.nodes]
        return [
            NodeStatus(
                name=node.name,
                role=node.role,
                site=node.site,
                group=node.group,
                pid=process.pid if process else None,
                url=node.url,
                metrics_url=f"http://{node.metrics_address}",
                config_file=self.directory / node.config_file,
                log_file=get_log_file(self.directory, node.name),
                data_dir=self.directory / node.data_directory,
                runtime_dir=Path(node.runtime_directory),
                is_leader=process is not None and node.name in leaders,
                is_paused=process is not None and process.is_paused,
            )
            for node, process in zip(self.nodes, processes, strict=True)
        ]

    def restart_nodes(self, timeout_seconds: float = DEFAULT_START_TIMEOUT_SECONDS) -> None:
        """Stop what runs, start every node, and wait until all are ready and every group has a leader."""
        # The outer lock excludes only another restart, so nodes can still be stopped during the wait.
        with hold_lock(self._restart_lock_file, timeout_seconds):
            with hold_lock(self.directory / "lock") as lock_descriptor:
                self._stop_processes()
                self._launch_nodes(self.nodes, lock_descriptor)
            try:
                self.wait_until_ready(timeout_seconds)
            except InputError:
                self.stop_nodes()
                raise

    def start_nodes(
        self, names: Collection[str], timeout_seconds: float = DEFAULT_START_TIMEOUT_SECONDS
    ) -> None:
        """Start those of `names` that are stopped, and wait until they listen. No quorum is needed."""
        nodes = self.topology.select_by_name(names)
        deadline = time.monotonic() + timeout_seconds
        with hold_lock(self.directory / "lock") as lock_descriptor:
            # A node that was signalled a moment ago may still exist, but it no longer answers.
            self._wait_for_nodes(
                nodes, self._find_settled_nodes, "listening or stopped", deadline, must_run=False
            )
            nodes = [node for node in nodes if self._processes.find_process(node.name) is None]
            self._launch_nodes(nodes, lock_descriptor)
        self._wait_for_nodes(nodes, probe.find_listening_nodes, "listening", deadline)

    def stop_nodes(self) -> None:
        with hold_lock(self.directory / "lock"):
            self._stop_processes()

    def signal_node(self, name: str, signal_number: signal.Signals) -> None:
        """Signal a running node. After SIGKILL or SIGTERM, return once it has exited."""
        self.topology.select_by_name([name])
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self._processes.stop_processes([name], signal_number)
        else:
            self._processes.send_signal(name, signal_number)

    def set_clock(self, value: datetime.datetime, names: Collection[str] = ()) -> None:
        """Set the simulated time of `names`, or if there are none, of every node and client."""
        self.topology.select_by_name(names)
        set_clock_offset(self.directory, compute_clock_offset(value), names)

    def wait_until_ready(self, timeout_seconds: float = DEFAULT_START_TIMEOUT_SECONDS) -> None:
        deadline = time.monotonic() + timeout_seconds
        self._wait_for_nodes(self.nodes, self._find_ready_nodes, "ready", deadline)
        # A group with members on other machines may have its leader there.
        remote_groups = {node.group for node in set(self.topology.nodes).difference(self.nodes)}
        members = [
            node
            for node in self.nodes
            if node.role in ("gate", "model-log") and node.group not in remote_groups
        ]
        self._wait_for_nodes(members, probe.find_members_with_leader, "in a group with a leader", deadline)

    def _find_settled_nodes(self, nodes: Sequence[Node]) -> set[str]:
        active_nodes = self._select_active_nodes(nodes)
        return {node.name for node in nodes if node not in active_nodes} | probe.find_listening_nodes(
            active_nodes
        )

    def _find_ready_nodes(self, nodes: Sequence[Node]) -> set[str]:
        ready_names = probe.find_ready_nodes(nodes)
        # A halted leader stays unready, so it is among the last few nodes, and only those are examined.
        unready_nodes = [node for node in nodes if node.name not in ready_names][:MAX_LISTED_NODE_COUNT]
        if halted_names := sorted(probe.find_halted_nodes(unready_nodes)):
            raise UnavailableError(
                f"all nodes are running, but the log of {halted_names[0]} is halted, because most of its "
                "replicas lost data; run `egressgate gate recover` or `egressgate model recover`"
            )
        return ready_names

    def _select_active_nodes(self, nodes: Sequence[Node]) -> list[Node]:
        """Return the nodes whose process exists and is not paused."""
        return [
            node
            for node in nodes
            if (process := self._processes.find_process(node.name)) and not process.is_paused
        ]

    def _wait_for_nodes(
        self,
        nodes: Sequence[Node],
        find_nodes: Callable[[Sequence[Node]], set[str]],
        state: str,
        deadline: float,
        must_run: bool = True,
    ) -> None:
        while nodes:
            found_names = find_nodes(nodes)
            nodes = [node for node in nodes if node.name not in found_names]
            for node in nodes if must_run else ():
                if self._processes.find_process(node.name) is None:
                    raise InputError(f"{node.name} is not running: {self._read_log_tail(node.name)}")
            if nodes and time.monotonic() >= deadline:
                names = ", ".join(node.name for node in nodes[:MAX_LISTED_NODE_COUNT])
                raise UnavailableError(
                    f"{len(nodes)} running nodes were not {state} before the timeout, including {names}; "
                    f"see {get_log_file(self.directory, nodes[0].name)}"
                )
            time.sleep(POLL_INTERVAL_SECONDS if nodes else 0)

    def _launch_nodes(self, nodes: Sequence[Node], lock_descriptor: int) -> None:
        if not nodes:
            return
        for runtime_root in {Path(node.runtime_directory).parent for node in nodes}:
            claim_runtime_root(runtime_root, self.directory)
        log_path = get_log_file(self.directory, "launcher")
        log_path.parent.mkdir(exist_ok=True)
        arguments = [str(self.directory), str(lock_descriptor)]
        with log_path.open("ab") as log_file:
            launcher = subprocess.Popen(
                [sys.executable, "-P", "-m", "egressgate.cluster.launcher", *arguments],
                pass_fds=[lock_descriptor],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                # numpy would start a thread for each core, and a process with threads cannot fork safely.
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,
            )
        # A caller that outlives the launcher, such as a test, must reap it.
        threading.Thread(target=launcher.wait, daemon=True).start()
        if launcher.stdin is None or launcher.stdout is None:
            raise RuntimeError("the launcher has no pipes")
        with launcher.stdout:
            try:
                with launcher.stdin:
                    launcher.stdin.write("\n".join(node.name for node in nodes).encode())
                message = launcher.stdout.read()
            except KeyboardInterrupt:  # The launcher has its own session, so it gets no SIGINT.
                launcher.kill()
                launcher.stdout.read()  # It ends once every forked node is recorded.
                raise
        if message != LAUNCHED_MESSAGE:
            self._processes.stop_processes([node.name for node in nodes], signal.SIGKILL)
            raise InputError(f"the launcher failed: {self._read_log_tail('launcher')}")

    def _stop_processes(self) -> None:
        """Stop the nodes, then the launchers that are left without one."""
        self._processes.stop_processes([node.name for node in self.nodes], signal.SIGTERM)
        names = self._processes.list_names()
        launchers = [name for name in names if name.startswith(LAUNCHER_PREFIX)]
        if not any(self._processes.find_process(name) for name in set(names).difference(launchers)):
            # A launcher exits by itself once it has reaped its nodes, unless it is paused.
            self._processes.stop_processes(launchers, signal.SIGCONT)
            for name in names:
                self._processes.remove_record(name)

    def _read_log_tail(self, name: str) -> str:
        log_file = get_log_file(self.directory, name)
        with log_file.open("rb") as file:
            file.seek(max(0, log_file.stat().st_size - LOG_TAIL_BYTES))
            last_line = file.read().decode(errors="replace").strip().rpartition("\n")[2]
        return f"{log_file} ends with: {last_line}"
