"""Faults on one machine's nodes. Every machine draws the same schedule, and injects its own part of it.

Only one fixed member of each group gets another disk, which keeps the run within the fault bound.
The exception is the model log, which loses all of its disks twice.
"""

import contextlib
import datetime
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
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from egressgate.cluster.control import Cluster
from egressgate.cluster.topology import Node
from egressgate.errors import InputError
from tests.history.events import VENDOR, AnyEvent, ClientFailure, NodeFault
from tests.history.recorder import Recorder, read_lines_by_site

SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}
DISK_KINDS = ("old-disk", "empty-disk", "foreign-disk")
KINDS = (*SIGNALS, "wrong-clock", *DISK_KINDS)
# The time of each loss as a fraction of the duration, and the disk that every replica then has.
MODEL_LOG_LOSSES = ((0.35, "old-disk"), (0.7, "empty-disk"))
# The operator's `model recover` is due within this time, and audits may be incomplete until then.
MODEL_LOG_RECOVERY_SECONDS = 30
NODE_FRACTION = 1 / 8
MIN_FAULT_SECONDS, MAX_FAULT_SECONDS = 1, 9
CLOCK_ERRORS_SECONDS = (-100 * 86400, -400, 400, 86400, 100 * 86400)
START_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Fault:
    time: float
    kind: str
    nodes: Sequence[Node]
    duration_seconds: float
    is_model_log_loss: bool = False


def draw_faults(nodes: Sequence[Node], start_time: float, duration_seconds: float, count: int) -> list[Fault]:
    random_source, hosts = random.Random(start_time), sorted({node.host for node in nodes})
    faults = [
        Fault(start_time + fraction * duration_seconds, kind, [node], MAX_FAULT_SECONDS, True)
        for fraction, kind in MODEL_LOG_LOSSES
        for node in nodes
        if node.role == "model-log"
    ]
    # A restart gives each replica the backup that it needs for the first loss.
    faults += [
        Fault(start_time + 0.1 * duration_seconds, "kill", [node], MIN_FAULT_SECONDS)
        for node in nodes
        if node.role == "model-log"
    ]
    for index in range(count):
        kind, host = random_source.choice(KINDS), random_source.choice(hosts)
        targets = [
            node for node in nodes if node.host == host and (kind not in DISK_KINDS or _may_lose_disk(node))
        ]
        fraction = 2 * NODE_FRACTION if kind in DISK_KINDS else NODE_FRACTION
        targets = [node for node in targets if random_source.random() < fraction]
        fault_seconds = random_source.uniform(MIN_FAULT_SECONDS, MAX_FAULT_SECONDS)
        faults.append(Fault(start_time + index * duration_seconds / count, kind, targets, fault_seconds))
    return sorted((fault for fault in faults if fault.nodes), key=lambda fault: fault.time)


def _may_lose_disk(node: Node) -> bool:
    index = int(node.name.rpartition("-")[2])
    return index % 4 == 0 if node.group is None else index == random.Random(node.group).randrange(3)


def list_interrupted_faults(paths: Iterable[Path]) -> list[NodeFault]:
    """Return the faults whose actual end is not recorded, because a power loss ended their injector."""
    events = [msgspec.json.decode(line, type=AnyEvent) for line in read_lines_by_site(paths).get(VENDOR, [])]
    faults = [event for event in events if isinstance(event, NodeFault)]
    record_counts = Counter(fault.started_at for fault in faults)
    return [fault for fault in faults if record_counts[fault.started_at] == 1]


def inject_faults(
    directory: Path, host: str, recorder: Recorder, start_time: float, duration_seconds: float, count: int
) -> None:
    """Start the nodes of `host`, and inject those of its faults that are still ahead."""
    injector = _Injector(Cluster(directory, host), recorder)
    injector.start_machine()
    for fault_event in list_interrupted_faults(recorder.path.parent.glob("faults-*.jsonl")):
        ended_at = max(fault_event.ended_at, injector.get_time())
        recorder.write_event(msgspec.structs.replace(fault_event, ended_at=ended_at))
    faults = draw_faults(injector.cluster.topology.nodes, start_time, duration_seconds, count)
    threads = [
        threading.Timer(fault.time - injector.get_time(), injector.inject_fault, [fault])
        for fault in faults
        if fault.nodes[0].host == host and fault.time > injector.get_time()
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class _Injector:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self.cluster = cluster
        self._recorder = recorder
        # The machine's clock may be set wrong later.
        self._clock_offset_seconds = time.time() - time.monotonic()
        self._node_locks = {node: threading.Lock() for node in cluster.nodes}

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset_seconds

    def start_machine(self) -> None:
        """Undo the faults that a power loss interrupted, and start every node."""
        for node in self.cluster.nodes:
            if self._get_disk(node, "own").exists():
                self._swap_disk(node, self._get_disk(node, "own"))
        self._set_clocks(self.cluster.nodes, 0)
        self._start_nodes(self.cluster.nodes)

    def inject_fault(self, fault: Fault) -> None:
        """Skip the nodes that still have an earlier fault. The loss of the model log waits for them."""
        nodes = [node for node in fault.nodes if self._node_locks[node].acquire(fault.is_model_log_loss)]
        if not nodes:
            return
        kind = "model-log-disk" if fault.is_model_log_loss else fault.kind
        extra_seconds = MODEL_LOG_RECOVERY_SECONDS if fault.is_model_log_loss else 0
        urls, started_at = [node.url for node in nodes], self.get_time()
        ended_at = started_at + fault.duration_seconds
        event = NodeFault(VENDOR, kind, urls, started_at, ended_at + extra_seconds, fault.kind in DISK_KINDS)
        self._recorder.write_event(event)
        try:
            with self._hold_fault(fault.kind, nodes):
                if fault.is_model_log_loss:
                    # The group's Raft log now starts another branch, to which no earlier backup belongs.
                    self._copy_disk(None, self._get_disk(nodes[0], "backup"))
                time.sleep(max(0, ended_at - self.get_time()))
        except Exception:
            self._recorder.write_event(ClientFailure(VENDOR, f"{event}: {traceback.format_exc()}"))
        self._recorder.write_event(msgspec.structs.replace(event, ended_at=self.get_time() + extra_seconds))
        for node in nodes:
            self._node_locks[node].release()

    @contextlib.contextmanager
    def _hold_fault(self, kind: str, nodes: Sequence[Node]) -> Iterator[None]:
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
        source = backup if kind == "old-disk" else None
        if kind == "foreign-disk":
            others = [n for n in self.cluster.nodes if not _may_lose_disk(n) and (n.group or n) != node.group]
            source = self._get_disk(random.choice([n for n in others if n.role == node.role] or others))
            data.rename(self._get_disk(node, "own"))
        self._copy_disk(source, data)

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


def _replace_directory(source: Path, destination: Path) -> None:
    """Use renames, so that a power loss leaves either directory whole, or none."""
    discarded = tempfile.mkdtemp(dir=destination.parent)
    with contextlib.suppress(FileNotFoundError):
        destination.rename(discarded)
    source.rename(destination)
    shutil.rmtree(discarded)
