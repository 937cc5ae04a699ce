"""Faults of the leader of a gate whose replicas run different versions.

There is one site for each number of upgraded replicas and each version of the leader. During each fault,
the releaser of 0.5.0 must deliver. Releasers are upgraded after the last replica.
"""

import contextlib
import itertools
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from egressgate.cluster.control import NodeStatus
from egressgate.cluster.ports import allocate_ports
from tests.history.checker import check_history
from tests.history.log_reader import record_final_state
from tests.history.proxy import ProxiedRequest, RecordingProxy
from tests.history.recorder import Recorder
from tests.load.proxy_setup import configure_proxies, start_proxy
from tests.upgrade.fleet import VERSIONS, Fleet, Version
from tests.upgrade.mixed_faults import check_audits, format_window

CASES = list(itertools.product((1, 2), VERSIONS))
FAULT_KINDS = ("kill", "pause", "empty-disk", "vendor-path", "client-path-refused", "client-path-silent")
RELEASE_TIMEOUT_SECONDS = 15


class MixedGate:
    def __init__(self, fleet: Fleet, site: int, proxy: RecordingProxy, recorder: Recorder) -> None:
        self._fleet, self._site, self._proxy, self._recorder = fleet, site, proxy, recorder
        self._group = f"site-{site:04}-gate"
        upgraded_count, self._leader_version = CASES[site]
        self._versions: dict[str, Version] = {
            name: "new" if index < upgraded_count else "old"
            for index, name in enumerate(fleet.cluster.list_members(self._group))
        }

    def check_faults(self) -> None:
        fleet = self._fleet
        for name, version in self._versions.items():
            fleet.restart_node(version, name)
            fleet.wait_until_ready(name)
        for age_days, kind in enumerate(FAULT_KINDS * 2):
            fleet.elect_leader(self._group, self._versions, self._leader_version)
            with self._hold_fault(kind, fleet.cluster.wait_for_leader(self._group)):
                is_delivered = self._release_window("old", age_days, f"during {kind}")
            fleet.check(is_delivered, f"{self._group}: the releaser timed out with {kind}")
            for name in self._versions:
                fleet.wait_until_ready(name)
        check_audits(fleet, self._site, frozenset({"journal-gap"}))

    def _release_window(self, version: Version, age_days: int, phase: str) -> bool:
        arguments = (
            "outcomes.jsonl",
            "--window",
            format_window(age_days),
            "--timeout",
            RELEASE_TIMEOUT_SECONDS,
        )
        invoked_at = time.time()
        result = self._fleet.run_as(version, "releaser", self._site, "release", *arguments, exit_code=None)
        statuses = {row["status"] for row in result.get("releases", [])}
        if statuses:
            self._recorder.record_release(invoked_at, result)
        summary = (
            f"{phase} of the {self._leader_version} leader of {list(self._versions.values())}, "
            f"{version} releaser: {statuses} after {time.time() - invoked_at:.1f} s"
        )
        print(summary, flush=True)
        return statuses == {"delivered"}

    @contextlib.contextmanager
    def _hold_fault(self, kind: str, leader: NodeStatus) -> Iterator[None]:
        cluster = self._fleet.cluster

        async def drop_leader_request(request: ProxiedRequest) -> bool:
            return request.sender != leader.name

        if kind == "vendor-path":
            self._proxy.interceptors.append(drop_leader_request)
            yield
            self._proxy.interceptors.remove(drop_leader_request)
        elif kind.startswith("client-path"):
            config_file = self._fleet.get_config("releaser", self._site)
            text = config_file.read_text()
            with socket.socket() as listener:
                listener.bind(("127.0.0.1", 0))
                if kind == "client-path-silent":
                    listener.listen()
                url = f"https://127.0.0.1:{listener.getsockname()[1]}"
                config_file.write_text(text.replace(leader.url, url))
                yield
            config_file.write_text(text)
        elif kind == "pause":
            cluster.signal_node(leader.name, signal.SIGSTOP)
            yield
            cluster.signal_node(leader.name, signal.SIGCONT)
        else:
            (cluster.kill_nodes if kind == "kill" else cluster.erase_disks)(leader.name)
            yield
            self._fleet.restart_node(self._versions[leader.name], leader.name)


def check_mixed_gates(fleet: Fleet) -> None:
    sites = range(len(CASES))
    fleet.create_cluster(len(sites))
    with contextlib.ExitStack() as stack:
        stack.callback(fleet.cluster.stop_nodes)
        fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if not node.site))
        gates = [node.name for node in fleet.cluster.nodes if node.site]
        urls = (f"http://127.0.0.1:{port}" for port in allocate_ports(len(gates)))
        configure_proxies(fleet.directory, dict(zip(gates, urls, strict=True)))
        recorder = stack.enter_context(Recorder(fleet.directory / "history.jsonl"))
        proxy = start_proxy(fleet.directory, [f"site-{site:04}" for site in sites], recorder)
        stack.callback(proxy.close)
        with ThreadPoolExecutor(len(sites)) as pool:
            list(pool.map(lambda site: MixedGate(fleet, site, proxy, recorder).check_faults(), sites))
        for site in sites:
            record_final_state(recorder, fleet.get_config("auditor", site))
    report = check_history([recorder.path], process_count=1)
    print(report.format_summary())
    fleet.check(not report.violations, "the history has violations")
