"""The faults at a night's peak. The bytes that sites have sent trigger them, not the time."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from benchmarks.adapter_night.inputs import AdapterSite, count_payload_bytes
from benchmarks.adapter_night.links import VENDOR_PREFIX, Link, read_sent_bytes, use_host
from benchmarks.fault_matrix.injection import reset_connections
from egressgate.cluster.control import NodeStatus

_POLL_INTERVAL_SECONDS = 0.005
_LOSS_RULES = """table ip adapter_night {
    chain forward { type filter hook forward priority 0; numgen random mod 1000 < 5 drop; }
}"""


class _Trigger(NamedTuple):
    name: str
    site_indexes: Sequence[int]  # It fires once these sites together have sent half of their payloads.
    apply_fault: Callable[[], None]


class PeakFaults:
    """Kills or pauses 10% of gate leaders, resets another 10% of sites, and kills one shard replica."""

    def __init__(self, sites: Sequence[AdapterSite], nodes: Sequence[NodeStatus], seed: int) -> None:
        generator, count = random.Random(seed), -(-len(sites) // 10)
        indexes = generator.sample(range(len(sites)), len(sites))
        leaders = {node.site: node for node in nodes if node.role == "gate" and node.is_leader}
        self.victims: list[NodeStatus] = []
        self._links = [site.link for site in sites]
        self._threshold_bytes = count_payload_bytes(sites[0].build_plan()) / 2
        self._triggers = [
            _Trigger("reset", [index], partial(reset_vendor_connections, sites[index].link))
            for index in indexes[count : 2 * count]
        ]
        for position, index in enumerate(indexes[:count]):
            signal_number = signal.SIGSTOP if position % 2 else signal.SIGKILL
            self._add_signal(leaders[sites[index].directory.name], signal_number, [index])
        shard_replica = generator.choice([node for node in nodes if node.role == "aggregator"])
        self._add_signal(shard_replica, signal.SIGKILL, indexes)

    def _add_signal(self, node: NodeStatus, signal_number: signal.Signals, indexes: Sequence[int]) -> None:
        self.victims.append(node)
        name = f"{node.role}-{signal_number.name}"
        self._triggers.append(_Trigger(name, indexes, partial(os.kill, node.pid, signal_number)))

    def inject_faults(self, is_finished: Callable[[], bool]) -> Counter[str]:
        """Run from the night's start until `is_finished`. Return the count of each fault, and of "missed"."""
        initial_bytes, counts = read_sent_bytes(self._links), Counter[str]()
        with _drop_packets():
            while not is_finished():
                time.sleep(_POLL_INTERVAL_SECONDS)
                current_bytes = read_sent_bytes(self._links)
                for trigger in list(self._triggers):
                    sizes = [current_bytes[index] - initial_bytes[index] for index in trigger.site_indexes]
                    if sum(sizes) >= len(sizes) * self._threshold_bytes:
                        trigger.apply_fault()
                        counts[trigger.name] += 1
                        self._triggers.remove(trigger)
        counts["missed"] = len(self._triggers)
        return counts


def reset_vendor_connections(link: Link) -> None:
    with use_host(link.host):
        reset_connections(f"dst {VENDOR_PREFIX}")


@contextlib.contextmanager
def _drop_packets() -> Iterator[None]:
    """Drop 0.5% of the packets between the sites and the vendor, in each direction."""
    command = ["ip", "netns", "exec", "vendor-router", "nft"]
    subprocess.run([*command, "-f", "-"], input=_LOSS_RULES, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run([*command, "delete table ip adapter_night"], check=True)
