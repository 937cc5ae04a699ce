"""Faults of the leader of a gate whose replicas run different versions.

There is one site for each number of upgraded replicas and each version of the leader. During each fault,
the releaser of 0.6.0 must deliver. Releasers are upgraded after the last replica.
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
from tests.upgrade.mixed_shards import LARGE_DIMENSION
from tests.upgrade.payload_files import release_update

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
        self._restart_replicas()
        for age_days, kind in enumerate(FAULT_KINDS * 2):
            fleet.elect_leader(self._group, self._versions, self._leader_version)
            with self._hold_fault(kind, fleet.cluster.wait_for_leader(self._group)):
                is_delivered = self._release_window("old", age_days, f"during {kind}")
            fleet.check(is_delivered, f"{self._group}: the releaser timed out with {kind}")
            for name in self._versions:
                fleet.wait_until_ready(name)
        check_audits(fleet, self._site, frozenset({"journal-gap"}))

    def check_commands(self) -> None:
        """Run each version's stop, revocation and recovery, while the leader depends on a relay."""
        fleet, site = self._fleet, self._site
        self._restart_replicas()
        for age_days, version in enumerate(VERSIONS):
            with self._require_relay():
                fleet.run_as(version, "owner", site, "policy", "pause")
                for releaser_version in VERSIONS:
                    fleet.release(releaser_version, site, age_days, exit_code=3)
                fleet.run_as(version, "owner", site, "policy", "resume")
                fleet.run_as(version, "owner", site, "roster", "revoke-certificate", "releaser")
                fleet.release(version, site, age_days)
            self._empty_replicas()
            with self._require_relay(is_halted=True):
                result = fleet.run_as(version, "owner", site, "gate", "recover")
                fleet.check("refill" in str(result), f"{self._group}: the {version} recovery gave {result}")
                fleet.release(version, site, age_days + 2)
        check_audits(fleet, site, frozenset({"journal-gap"}))

    def check_relayed_files(self) -> None:
        """Both auditors must accept the journals of large uploads, whichever replica relays them."""
        fleet, site = self._fleet, self._site
        fleet.run_as("old", "owner", site, "policy", "approve-plan", "wide.toml", "--yes")
        fleet.elect_leader(self._group, self._versions, self._leader_version)
        release_update(fleet, "old", 4, site)
        with self._require_relay():
            for age_days, version in enumerate(VERSIONS, 5):
                release_update(fleet, version, age_days, site)
        check_audits(fleet, site, frozenset({"journal-gap"}))

    def lose_release(self) -> None:
        """The shard must be down, so that only the witnesses keep a trace of the release."""
        arguments = ("outcomes.jsonl", "--window", format_window(7), "--query", "tasks", "--timeout", 10)
        self._fleet.run_as("old", "releaser", self._site, "release", *arguments, exit_code=75)
        self._empty_replicas()

    def check_successor(self) -> None:
        """An upgraded command would start format 4. Its refusal must not disturb the released command."""
        fleet, site = self._fleet, self._site
        fleet.elect_leader(self._group, self._versions, self._leader_version, is_halted=True)
        error = fleet.run_as("new", "owner", site, "gate", "recover", exit_code=2).get("error", {})
        fleet.check(error.get("code") == "upgrade-needed", f"{self._group}: the new recovery gave {error}")
        result = fleet.run_as("old", "owner", site, "gate", "recover")
        fleet.check("successor" in str(result), f"{self._group}: the old recovery gave {result}")
        check_audits(fleet, site, frozenset({"journal-gap", "successor-log", "budget-exhausted"}))

    def _empty_replicas(self) -> None:
        self._fleet.cluster.erase_disks(*self._versions)
        for name, version in self._versions.items():
            self._fleet.run(version, "cluster", "start", name, "--dir", ".")

    def _restart_replicas(self) -> None:
        for name, version in self._versions.items():
            self._fleet.restart_node(version, name)
            self._fleet.wait_until_ready(name)

    def _require_relay(self, is_halted: bool = False) -> contextlib.AbstractContextManager[None]:
        self._fleet.elect_leader(self._group, self._versions, self._leader_version, is_halted)
        return self._hold_fault("vendor-path", self._fleet.cluster.wait_for_leader(self._group))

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
    with _start_proxied_fleet(fleet) as (gates, recorder):
        with ThreadPoolExecutor(len(gates)) as pool:
            list(pool.map(MixedGate.check_faults, gates))
        for site in range(len(gates)):
            record_final_state(recorder, fleet.get_config("auditor", site))
    report = check_history([recorder.path], process_count=1)
    print(report.format_summary())
    fleet.check(not report.violations, "the history has violations")


def check_mixed_commands(fleet: Fleet) -> None:
    with _start_proxied_fleet(fleet) as (gates, _), ThreadPoolExecutor(len(gates)) as pool:
        list(pool.map(MixedGate.check_commands, gates))
        fleet.write_wide_inputs(LARGE_DIMENSION)
        list(pool.map(MixedGate.check_relayed_files, gates))
        shard_names = fleet.cluster.list_members("shard-0")
        fleet.cluster.kill_nodes(*shard_names)
        list(pool.map(MixedGate.lose_release, gates))
        fleet.run("new", "cluster", "start", *shard_names, "--dir", ".")
        list(pool.map(MixedGate.check_successor, gates))


@contextlib.contextmanager
def _start_proxied_fleet(fleet: Fleet) -> Iterator[tuple[list[MixedGate], Recorder]]:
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
        yield [MixedGate(fleet, site, proxy, recorder) for site in sites], recorder
