"""Injects one machine's part of the fault schedule, and of the replicas' moves."""

import contextlib
import datetime
import functools
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from egressgate.cluster.control import Cluster
from egressgate.cluster.processes import ProcessTable
from egressgate.cluster.topology import Node, load_topology
from egressgate.errors import InputError
from tests.history.events import VENDOR, AnyEvent, ClientFailure, NodeFault
from tests.history.recorder import Recorder, read_lines_by_site
from tests.load.fault_schedule import DISK_KINDS, WORKER_KINDS, Fault, draw_faults
from tests.load.network_faults import build_forgetting_rules, filter_packets, overload_server, reset_filters
from tests.load.proxy_setup import read_node_config
from tests.load.site_kinds import MOVE_TIME_FRACTION, apply_move, may_lose_disk, plan_moves
from tests.load.vendor_moves import (
    VENDOR_MOVE_TIME_FRACTION,
    apply_vendor_move,
    export_node,
    get_address,
    plan_vendor_moves,
)
from tests.support.machines import forward_connections
from tests.support.worker_processes import list_worker_pids, send_signal, throttle_processes

SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}
CLIENT_PATH_ACTIONS = {"client-path-drop": "drop", "client-path-reset": "reject with tcp reset"}
# A node with one of these faults counts as healthy, because a new connection or a relay avoids the fault.
AVOIDABLE_KINDS = ("vendor-path", "forgotten-connections")
# `model recover` or `gate recover` is due within this time, and audits may be incomplete until then.
GROUP_RECOVERY_SECONDS = 30
MOVE_SECONDS = 5
CLOCK_ERRORS_SECONDS = (-100 * 86400, -400, 400, 86400, 100 * 86400)
START_TIMEOUT_SECONDS = 30


def list_interrupted_faults(paths: Iterable[Path]) -> list[NodeFault]:
    """Return the faults whose actual end is not recorded, because a power loss ended their injector."""
    events = [msgspec.json.decode(line, type=AnyEvent) for line in read_lines_by_site(paths).get(VENDOR, [])]
    faults = [event for event in events if isinstance(event, NodeFault)]
    record_counts = Counter((fault.kind, fault.started_at) for fault in faults)
    return [fault for fault in faults if record_counts[fault.kind, fault.started_at] == 1]


def inject_faults(
    directory: Path, host: str, recorder: Recorder, start_time: float, duration_seconds: float, count: int
) -> None:
    """Start the nodes of `host`, and inject those of its faults that are still ahead.

    A machine that forwards the old address of a moved node then continues until it is terminated.
    """
    injector = _Injector(Cluster(directory, host), recorder)
    move_time = start_time + MOVE_TIME_FRACTION * duration_seconds
    is_moved = injector.get_time() > move_time
    vendor_move_time = start_time + VENDOR_MOVE_TIME_FRACTION * duration_seconds
    is_vendor_moved = injector.get_time() > vendor_move_time
    injector.start_machine(is_moved, is_vendor_moved)
    for fault_event in list_interrupted_faults(recorder.path.parent.glob("faults-*.jsonl")):
        ended_at = max(fault_event.ended_at, injector.get_time())
        recorder.write_event(msgspec.structs.replace(fault_event, ended_at=ended_at))
    faults = draw_faults(load_topology(directory).nodes, start_time, duration_seconds, count)
    threads = [
        injector.create_timer(fault.time, functools.partial(injector.inject_fault, fault))
        for fault in faults
        if any(node.host == host for node in fault.nodes) and fault.time > injector.get_time()
    ]
    if not is_moved:
        threads.append(injector.create_timer(move_time, injector.move_replicas))
    if not is_vendor_moved:
        threads.append(injector.create_timer(vendor_move_time, injector.move_vendor_nodes))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if injector.forwarders:
        threading.Event().wait()


class _Injector:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self.cluster = cluster
        self._recorder = recorder
        # The machine's clock may be set wrong later.
        self._clock_offset_seconds = time.time() - time.monotonic()
        self._node_locks = {node: threading.Lock() for node in cluster.nodes}
        self._moves = plan_moves(cluster.topology.nodes)
        self._vendor_moves = plan_vendor_moves(cluster.topology.nodes)
        self._host = cluster.nodes[0].host
        self.forwarders: contextlib.ExitStack | None = None

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset_seconds

    def create_timer(self, due_time: float, run_action: Callable[[], None]) -> threading.Thread:
        """In a Python that was built without `sem_clockwait`, a clock jump fires every `threading.Timer`."""

        def run_when_due() -> None:
            time.sleep(max(0, due_time - self.get_time()))
            run_action()

        return threading.Thread(target=run_when_due)

    def start_machine(self, is_moved: bool, is_vendor_moved: bool) -> None:
        """Undo the faults that a power loss interrupted, and start every node."""
        reset_filters()
        if is_moved:
            self._use_moved_topology(self._moves)
        if is_vendor_moved:
            self._finish_vendor_moves()
        for node in self.cluster.nodes:
            if self._get_disk(node, "own").exists():
                self._swap_disk(node, self._get_disk(node, "own"))
        self._set_clocks(self.cluster.nodes, 0)
        self._start_nodes(self.cluster.nodes)

    def move_replicas(self) -> None:
        """Move each replica without its data. No machine may fail meanwhile."""
        started_at, directory = self.get_time(), self.cluster.directory
        try:
            for node in set(self._moves).intersection(self.cluster.nodes):
                self.cluster.signal_node(node.name, signal.SIGTERM)
                shutil.rmtree(self._get_disk(node))
            for node in self._moves.values():
                apply_move(directory, node)
            self._use_moved_topology(self._moves)
            if nodes := [node for node in self._moves.values() if node in self.cluster.nodes]:
                time.sleep(max(0, started_at + MOVE_SECONDS - self.get_time()))
                self._start_nodes(nodes)
                self._record_move("move", nodes, started_at)
        except Exception:
            self._recorder.write_event(ClientFailure(VENDOR, f"a move failed: {traceback.format_exc()}"))

    def move_vendor_nodes(self) -> None:
        """No machine may fail meanwhile."""
        started_at, moves = self.get_time(), self._vendor_moves
        try:
            for node in sorted(moves, key=lambda node: node.host != self._host):
                if node.host == self._host:
                    export_node(self.cluster, node)
                else:
                    apply_vendor_move(self.cluster.directory, self._host, node, moves[node])
            self._finish_vendor_moves()
            if nodes := [node for node in moves if moves[node].host == self._host]:
                self._start_nodes(nodes)
                self._record_move("vendor-move", nodes, started_at)
        except Exception:
            self._recorder.write_event(ClientFailure(VENDOR, f"a move failed: {traceback.format_exc()}"))

    def _finish_vendor_moves(self) -> None:
        self._use_moved_topology(self._vendor_moves)
        for move in self._vendor_moves.items():
            if move[0].host == self._host:
                old_address, address = (get_address(node).format_socket(0) for node in move)
                self.forwarders = self.forwarders or contextlib.ExitStack()
                self.forwarders.enter_context(forward_connections(old_address, address))

    def _record_move(self, kind: str, nodes: Sequence[Node], started_at: float) -> None:
        event = NodeFault(VENDOR, kind, [node.url for node in nodes], started_at, self.get_time(), True)
        for _ in range(2):  # A fault with a single record counts as interrupted.
            self._recorder.write_event(event)

    def _use_moved_topology(self, moves: Mapping[Node, Node]) -> None:
        nodes = tuple(moves.get(node, node) for node in self.cluster.topology.nodes)
        self.cluster.topology = msgspec.structs.replace(self.cluster.topology, nodes=nodes)
        self.cluster.nodes = self.cluster.topology.select_by_host(self._host)

    def inject_fault(self, fault: Fault) -> None:
        """Skip the nodes that still have an earlier fault of the process. A group's loss waits for them."""
        nodes, locked_nodes = [node for node in fault.nodes if node in self._node_locks], []
        if fault.kind == "foreign-disk":  # After a move, a small machine may have no disk to copy.
            nodes = list(filter(self._list_foreign_nodes, nodes))
        if fault.kind not in (*CLIENT_PATH_ACTIONS, *AVOIDABLE_KINDS):
            nodes = locked_nodes = [n for n in nodes if self._node_locks[n].acquire(fault.is_group_loss)]
        if not nodes:
            return
        kind = f"{nodes[0].role}-disk" if fault.is_group_loss else fault.kind
        extra_seconds = GROUP_RECOVERY_SECONDS if fault.is_group_loss else 0
        urls = [] if kind in AVOIDABLE_KINDS else [node.url for node in nodes]
        ended_at = self.get_time() + fault.duration_seconds
        is_reboot = fault.kind in (*DISK_KINDS, "power-loss")
        event = NodeFault(VENDOR, kind, urls, fault.time, ended_at + extra_seconds, is_reboot)
        self._recorder.write_event(event)
        try:
            with self._hold_fault(fault.kind, nodes):
                time.sleep(max(0, ended_at - self.get_time()))
        except Exception:
            self._recorder.write_event(ClientFailure(VENDOR, f"{event}: {traceback.format_exc()}"))
        self._recorder.write_event(msgspec.structs.replace(event, ended_at=self.get_time() + extra_seconds))
        for node in locked_nodes:
            self._node_locks[node].release()

    def _hold_fault(self, kind: str, nodes: Sequence[Node]) -> contextlib.AbstractContextManager[None]:
        directory, ports = self.cluster.directory, [_get_port(node.url) for node in nodes]
        if kind == "overload":
            return overload_server(nodes[0].url, directory / "vendor/operator/outbound-ca.pem")
        if kind in WORKER_KINDS:
            return self._hold_worker_fault(kind, nodes)
        if kind in CLIENT_PATH_ACTIONS:
            return filter_packets([f"tcp dport {port} {CLIENT_PATH_ACTIONS[kind]}" for port in ports])
        if kind not in AVOIDABLE_KINDS:
            return self._hold_process_fault(kind, nodes)
        configs = [read_node_config(directory, node) for node in nodes if node.role == "gate"]
        proxy_ports = [_get_port(config["outbound"]["proxy_url"]) for config in configs]
        if kind == "vendor-path":
            return filter_packets([f"tcp sport {port} drop" for port in proxy_ports])
        return filter_packets(build_forgetting_rules([*ports, *(port + 1 for port in ports)], proxy_ports))

    @contextlib.contextmanager
    def _hold_worker_fault(self, kind: str, nodes: Sequence[Node]) -> Iterator[None]:
        """The fault hits at least one worker of each replica. Its state process replaces a dead one."""
        table, pids = ProcessTable(self.cluster.directory), []
        for process in filter(None, (table.find_process(node.name) for node in nodes)):
            if worker_pids := list_worker_pids(process.pid):
                pids += random.sample(worker_pids, random.randint(1, len(worker_pids)))
        if kind == "slow-workers":
            with throttle_processes(pids):
                yield
            return
        send_signal(pids, signal.SIGKILL if kind == "kill-workers" else signal.SIGSTOP)
        yield
        send_signal(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def _hold_process_fault(self, kind: str, nodes: Sequence[Node]) -> Iterator[None]:
        if kind == "wrong-clock":
            self._set_clocks(nodes, random.choice(CLOCK_ERRORS_SECONDS))
            yield
            self._set_clocks(nodes, 0)
            return
        for node in nodes:
            self.cluster.signal_node(node.name, SIGNALS.get(kind, signal.SIGKILL))
        for node in nodes if kind != "pause" else ():
            self._change_disk(kind, node)
        if kind == "foreign-disk":
            self._require_refusals(nodes)
        yield
        for node in nodes:
            self.cluster.signal_node(node.name, signal.SIGCONT)
        self._start_nodes(nodes)

    def _change_disk(self, kind: str, node: Node) -> None:
        """A node that is only killed or terminated is backed up, for a later old disk."""
        data, backup = self._get_disk(node), self._get_disk(node, "backup")
        if kind in SIGNALS:
            self._copy_disk(data, backup)
            return
        if kind == "power-loss":  # Other unsynced writes survive. `tests/faults` drops them too.
            shutil.rmtree(node.runtime_directory, ignore_errors=True)
            for path in data.glob("*.sqlite-*"):
                path.unlink()
            return
        source = backup if kind == "old-disk" else None
        if kind == "foreign-disk":
            others = self._list_foreign_nodes(node)
            source = self._get_disk(random.choice([n for n in others if n.role == node.role] or others))
            data.rename(self._get_disk(node, "own"))
        self._copy_disk(source, data)

    def _list_foreign_nodes(self, node: Node) -> list[Node]:
        return [n for n in self.cluster.nodes if not may_lose_disk(n) and (n.group or n) != node.group]

    def _require_refusals(self, nodes: Sequence[Node]) -> None:
        """Each node must refuse its foreign disk, and then gets its own back."""
        for node in nodes:
            try:
                # The loss of the model log may have left the source of the disk empty.
                if (self._get_disk(node) / "identity").exists():
                    self._start_nodes([node])
                    self._recorder.write_event(
                        ClientFailure(VENDOR, f"{node.name} started on a foreign disk")
                    )
            except InputError as error:
                if "belongs to" not in str(error):
                    self._recorder.write_event(ClientFailure(VENDOR, f"after a foreign disk, {error}"))
            self.cluster.signal_node(node.name, signal.SIGKILL)
            self._swap_disk(node, self._get_disk(node, "own"))

    def _start_nodes(self, nodes: Sequence[Node]) -> None:
        self.cluster.start_nodes([node.name for node in nodes], START_TIMEOUT_SECONDS)

    def _set_clocks(self, nodes: Sequence[Node], error_seconds: float) -> None:
        value = datetime.datetime.fromtimestamp(time.time() + error_seconds, datetime.UTC)
        self.cluster.set_clock(value, [node.name for node in nodes])

    def _get_disk(self, node: Node, name: str = "data") -> Path:
        return (self.cluster.directory / node.data_directory).with_name(name)

    def _swap_disk(self, node: Node, source: Path) -> None:
        _replace_directory(source, self._get_disk(node))

    def _copy_disk(self, source: Path | None, destination: Path) -> None:
        """Replace `destination` with a synced copy, which is empty if there is no `source`."""
        copy = Path(tempfile.mkdtemp(dir=destination.parent))
        if source is not None and source.exists():
            # The node of a foreign disk is running, and may delete a file meanwhile.
            subprocess.run(["cp", "--recursive", f"{source}/.", copy], check=False)
        for path in copy.rglob("*"):
            descriptor = os.open(path, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
        _replace_directory(copy, destination)


def _get_port(url: str) -> int:
    return int(url.rpartition(":")[2])


def _replace_directory(source: Path, destination: Path) -> None:
    """Use renames, so that a power loss leaves either directory whole, or none."""
    discarded = tempfile.mkdtemp(dir=destination.parent)
    with contextlib.suppress(FileNotFoundError):
        destination.rename(discarded)
    source.rename(destination)
    shutil.rmtree(discarded)
