"""Faults between a site and its shard, with bounds on virtual time and on the traffic that they cause."""

import asyncio
import functools
import hashlib
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

import pytest

from egressgate.api import gate, shard
from egressgate.api.log import Empty
from egressgate.signedlog import publisher
from egressgate.signedlog.send_journal import JOURNAL_FILE_NAME, MAX_RECORD_AGE_SECONDS
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.disk import Backup
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_long_chains import extend_chain
from tests.unit.gate.test_mirror_check import replace_replica_keys

ROUND_TRIP_SECONDS = 0.08
MAX_ADDED_SECONDS = 0.3
NGINX_BODY_LIMIT_BYTES = 2**20
WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 16384")  # 128 KiB a night.


class Path:
    """The network between the gates and one of the vendor's hosts, as a service in front of that host's."""

    def __init__(self, site: SimulatedSite, host: Host[Any]) -> None:
        self.host = host
        self.added_seconds = 0.0
        self.filter_request: Callable[[Request], Response | None] = lambda _: None
        self.requests: list[Request] = []
        self.get_max_request_bytes = host.program.get_max_request_bytes
        site.world.network.services[host.name] = (host.process, self)

    async def handle_request(self, request: Request) -> Response:
        self.requests.append(request)
        await asyncio.sleep(ROUND_TRIP_SECONDS + self.added_seconds)
        return self.filter_request(request) or await self.host.program.handle_request(request)


Scenario = Callable[[SimulatedSite, list[Path]], Awaitable[None]]


def run_scenario(scenario: Scenario, plan_toml: bytes = PLAN_TOML, log_format: int = 1) -> None:
    async def start_and_run() -> None:
        site = SimulatedSite(plan_toml=plan_toml, log_format=log_format)
        await site.start_hosts()
        paths = [Path(site, host) for host in site.shards + site.witnesses]
        await asyncio.sleep(120)
        await scenario(site, paths[: len(site.shards)])

    run_simulation(start_and_run())


def count_deliveries(paths: list[Path]) -> int:
    return sum(request.path == shard.DELIVER.path for path in paths for request in path.requests)


def list_gate_names(site: SimulatedSite) -> list[str]:
    return [host.name for host in site.gates]


async def measure_release_seconds(site: SimulatedSite, age_days: int) -> float:
    start_time = asyncio.get_running_loop().time()
    assert set(list_statuses(await site.release_window(age_days))) == {"delivered"}
    return asyncio.get_running_loop().time() - start_time


async def wait_for_delivery(site: SimulatedSite) -> float:
    """Return the time until the shard holds the whole log."""
    start_time = asyncio.get_running_loop().time()
    await wait_until(lambda: site.get_mirror_size() == site.gates[0].program.log.store.head.size, 600)
    return asyncio.get_running_loop().time() - start_time


FAULTS: dict[str, Callable[[SimulatedSite, Path], None]] = {
    "unreachable": lambda site, path: site.world.network.block_links(list_gate_names(site), [path.host.name]),
    # The deliveries of 113 sites, of 11 kB each, take this long at 10 Mbit/s.
    "congested": lambda _, path: setattr(path, "added_seconds", 1.0),
    "slow-syncs": lambda _, path: setattr(path.host.drive, "max_sync_seconds", 4.0),
    "cut-off": lambda site, path: site.world.network.block_links(
        site.world.network.services, [path.host.name]
    ),
    "killed": lambda _, path: path.host.kill_process(),
}


@pytest.mark.parametrize("lead_seconds", [0, 120], ids=["at-the-peak", "beforehand"])
@pytest.mark.parametrize("member_id", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_one_faulty_shard_replica_adds_at_most_300_ms(fault: str, member_id: int, lead_seconds: int) -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        usual_seconds = await measure_release_seconds(site, 0)
        assert count_deliveries(paths) == 1
        FAULTS[fault](site, paths[member_id])
        await asyncio.sleep(lead_seconds)
        assert await measure_release_seconds(site, 1) < usual_seconds + (
            0.05 if lead_seconds else MAX_ADDED_SECONDS
        )
        assert await measure_release_seconds(site, 2) < usual_seconds + 0.05

    run_scenario(scenario)


@pytest.mark.parametrize("uses_relay", [False, True])
def test_deliveries_return_to_a_healed_path_within_seconds(uses_relay: bool) -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        def count_relayed_requests() -> float:
            return sum(host.program.collect_metrics()["relayed_requests_total"] for host in site.gates)

        await measure_release_seconds(site, 0)
        usual_paths = [path for path in paths if count_deliveries([path])]
        leader_names = [host.name for host in site.gates if host.program.collect_metrics()["raft_is_leader"]]
        blocked_paths = paths if uses_relay else usual_paths
        site.world.network.block_links(leader_names, [path.host.name for path in blocked_paths])
        await measure_release_seconds(site, 1)
        site.world.network.blocked_links.clear()
        await asyncio.sleep(4)
        relayed_count, delivery_count = count_relayed_requests(), count_deliveries(usual_paths)
        assert bool(relayed_count) == uses_relay
        await measure_release_seconds(site, 2)
        assert (count_relayed_requests(), count_deliveries(usual_paths)) == (
            relayed_count,
            delivery_count + 1,
        )

    run_scenario(scenario)


@pytest.mark.parametrize("member_id", range(3))
def test_new_leader_does_not_wait_for_an_unreachable_shard_replica(member_id: int) -> None:
    async def measure_failover_seconds(site: SimulatedSite) -> float:
        leader = site.find_leader()
        leader.kill_process()
        await wait_until(site.find_leader)
        seconds = await measure_release_seconds(site, site.get_mirror_size())
        leader.start_process()
        await asyncio.sleep(10)
        return seconds

    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        usual_seconds = await measure_failover_seconds(site)
        FAULTS["unreachable"](site, paths[member_id])
        assert await measure_failover_seconds(site) < usual_seconds + 0.1

    run_scenario(scenario)


def limit_body_size(paths: list[Path], limit_bytes: int) -> None:
    for path in paths:
        path.filter_request = lambda request: Response(413) if len(request.body) > limit_bytes else None


async def log_backlog(site: SimulatedSite, night_count: int) -> None:
    site.world.network.block_links(list_gate_names(site), [host.name for host in site.shards])
    for age_days in range(night_count):
        assert set(list_statuses(await site.release_window(age_days, wait_for="logged"))) == {"logged"}


@pytest.mark.parametrize(
    ("limit_bytes", "max_delivery_count"), [(NGINX_BODY_LIMIT_BYTES, 2), (300_000, 15), (140_000, 18)]
)
def test_backlog_passes_a_body_limit_in_smaller_ranges(limit_bytes: int, max_delivery_count: int) -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        limit_body_size(paths, limit_bytes)
        await log_backlog(site, 9)
        await asyncio.sleep(600)
        site.world.network.heal_links()
        assert await wait_for_delivery(site) < 12
        assert count_deliveries(paths) <= max_delivery_count

    run_scenario(scenario, WIDE_PLAN_TOML)


@pytest.mark.parametrize("event", ["none", "roster change", "upgrade"])
def test_backlog_of_a_witness_outage_is_witnessed_in_steps(event: str, monkeypatch) -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        if event == "upgrade":  # Two witnesses cosign the whole backlog, so it cannot be divided.
            monkeypatch.setattr(publisher, "MAX_RANGE_BYTES", 2**30)
        else:
            limit_body_size(paths, NGINX_BODY_LIMIT_BYTES)
        await measure_release_seconds(site, 0)
        for host in site.witnesses[:2]:
            host.kill_process()
        for age_days in range(1, 11):
            await site.release_window(age_days)
        assert site.find_leader().program.log.store.head.unwitnessed_size_bytes > NGINX_BODY_LIMIT_BYTES
        site.retired_keys = site.keys.replica_keys.copy()
        change = asyncio.create_task(
            replace_replica_keys(site, 1) if event == "roster change" else asyncio.sleep(0)
        )
        await asyncio.sleep(1)
        monkeypatch.undo()
        for host in site.gates + site.witnesses[:2]:
            host.start_process()
        await change
        await measure_release_seconds(site, 11)

    run_scenario(scenario, WIDE_PLAN_TOML)


def test_roster_change_during_a_step_does_not_stop_the_leader() -> None:
    async def scenario(site: SimulatedSite, _paths: list[Path]) -> None:
        leader = site.find_leader()
        for host in site.witnesses[:2]:
            host.kill_process()
        for age_days in range(10):
            await site.release_window(age_days)
        site.witnesses[2].process.pause()
        site.witnesses[0].start_process()
        await asyncio.sleep(1)
        site.retired_keys = site.keys.replica_keys.copy()
        change = asyncio.create_task(replace_replica_keys(site, 1))
        await wait_until(lambda: leader.program.log.store.state.outgoing_epoch is not None)
        site.witnesses[2].process.resume()
        await change
        assert site.find_leader() is leader
        await measure_release_seconds(site, 10)

    run_scenario(scenario, WIDE_PLAN_TOML)


def test_release_passes_a_body_limit_that_the_roster_chain_exceeds() -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        limit_body_size(paths, 8 * len(site.bootstrap.roster_notes[0]))
        for _ in range(10):
            await extend_chain(site)
        site.find_leader().kill_process()  # The next leader first reads the mirror's head.
        assert list_statuses(await site.release_window()) == ["delivered"] * 2

    run_scenario(scenario, log_format=3)


def test_indivisible_range_names_the_limit_and_passes_once_it_is_raised() -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        leader = site.find_leader()
        limit_body_size(paths, 100_000)
        outcome = (await site.release_window())[-1]
        assert outcome.status == "logged"
        assert "raise the request body limit of the proxy" in outcome.reason and "HTTP 413" in outcome.reason
        await asyncio.sleep(600)
        states = [await site.call_member(host, "owner", gate.GET_DELIVERY, Empty()) for host in site.gates]
        assert [each.delay_reason for each in states if each.delay_reason] == [outcome.reason]
        assert (site.find_leader(), count_deliveries(paths) < 3 * 17) == (leader, True)
        limit_body_size(paths, NGINX_BODY_LIMIT_BYTES)
        assert await wait_for_delivery(site) < 85

    run_scenario(scenario, WIDE_PLAN_TOML)


@pytest.mark.parametrize("status", [429, 503])
def test_retry_after_is_obeyed(status: int) -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        leader, refused_paths = site.find_leader(), []

        def refuse_request(path: Path, _request: Request) -> Response:
            refused_paths.append(path)
            return Response(status, b"", {"retry-after": "60"})

        for path in paths:
            path.filter_request = functools.partial(refuse_request, path)
        assert f"rate-limited (HTTP {status})" in (await site.release_window())[-1].reason
        await asyncio.sleep(55)
        assert (Counter(refused_paths), site.find_leader()) == (Counter(paths), leader)
        limit_body_size(paths, NGINX_BODY_LIMIT_BYTES)
        assert await wait_for_delivery(site) < 25

    run_scenario(scenario)


def test_idle_journal_grows_under_100_kb_a_day_and_covers_every_request() -> None:
    async def scenario(site: SimulatedSite, paths: list[Path]) -> None:
        leader, sent_counts = site.find_leader(), Counter[tuple[str, bytes]]()
        leader.program.log._replica.recheck_interval_seconds = 60

        def observe_request(source: str, destination: str, request: Request) -> None:
            if source == leader.name:
                sent_counts[
                    f"https://{destination}{request.path}", hashlib.sha256(request.body).digest()
                ] += 1

        await measure_release_seconds(site, 0)
        site.world.network.request_observers.append(observe_request)
        await asyncio.sleep(MAX_RECORD_AGE_SECONDS)
        journal = leader.drive.files[JOURNAL_FILE_NAME].content
        size_bytes, request_counts = len(journal), [len(path.requests) for path in paths]
        await asyncio.sleep(2 * 3600)
        assert 12 * (len(journal) - size_bytes) < 100_000
        # One connection carries a request at least once a minute, so no proxy closes it as idle.
        assert (
            sum(len(path.requests) >= count + 120 for path, count in zip(paths, request_counts, strict=True))
            == 1
        )

        page = await site.call_member(leader, "auditor", gate.READ_JOURNAL, gate.JournalRequest(offset=0))
        for record in page.records:
            sent_counts[record.url, record.sha256] -= record.max_send_count
        assert max(sent_counts.values()) <= 0
        for host in site.shards:
            host.restore_backup(Backup({}, {}))
        for host in site.shards:
            host.start_process()
        await asyncio.sleep(1)
        assert await wait_for_delivery(site) < 65

    run_scenario(scenario)
