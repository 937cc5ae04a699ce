"""A delayed copy of a request takes no effect, and a running client repeats an outdated one."""

import asyncio
import contextlib
from collections.abc import Iterator

import msgspec
import pytest

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.policy_version import PolicyVersionClient
from egressgate.api.stop import STOP
from egressgate.errors import InputError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.gate import service
from egressgate.ledger.chain import Trust
from egressgate.ledger.commands import Pause, Resume, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity, Request
from tests.simulation.system.deployment import UNUSED_PATH, UNUSED_TLS
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_stop import DELIVERED, REFUSED, sign_next_command, stop_releases


def create_owner(site: SimulatedSite) -> GroupClient:
    http = site.world.create_client("owner", PeerIdentity("owner", "owner"))
    return GroupClient(PolicyVersionClient(http), [host.url for host in site.gates])


def create_releaser(site: SimulatedSite) -> ReleaseClient:
    urls, anchor = tuple(host.url for host in site.gates), site.keys.ledger.chain.anchor
    return ReleaseClient(
        ReleaserConfig(site="site", gate_urls=urls, tls=UNUSED_TLS, trust_file=UNUSED_PATH),
        http=site.world.create_client("releaser", PeerIdentity("releaser", "releaser")),
        trust=Trust(anchor, anchor),
    )


async def release_window(site: SimulatedSite, releaser: ReleaseClient, age_days: int = 0) -> list[str]:
    request, plan = site.build_request(age_days), await releaser.fetch_plan()
    report = await releaser.submit_totals(plan, request.totals, request.window, timeout_seconds=10)
    return [release.status for release in report.releases]


@contextlib.contextmanager
def record_requests(site: SimulatedSite, path: str) -> Iterator[list[Request]]:
    requests: list[Request] = []
    observers = site.world.network.request_observers
    observers.append(lambda _source, _target, request: requests.extend([request] * (request.path == path)))
    yield requests
    observers.pop()
    assert requests


async def replay_requests(site: SimulatedSite, role: str, requests: list[Request]) -> None:
    http = site.world.create_client(role, PeerIdentity(role, role))
    for request in requests:
        await http.send_request(site.find_leader().url, request, 30)


@simulate_site()
async def test_totals_without_a_policy_version_are_refused_before_any_charge(site: SimulatedSite) -> None:
    log_size = (await site.fetch_ledger()).size
    http = site.world.create_client("releaser", PeerIdentity("releaser", "releaser"))
    with pytest.raises(UpgradeNeededError, match="egressgate-policy-version"):
        await GroupClient(http, [host.url for host in site.gates]).call(
            gate.RELEASE, site.build_request(), 10
        )
    await asyncio.sleep(30)  # A request that had been queued would be logged by now.
    ledger = await site.fetch_ledger()
    assert (ledger.size, ledger.lifetime_rho) == (log_size, 0)


@pytest.mark.parametrize("cause", ["pause", "budget", "future-window"])
def test_copy_of_a_refused_release_is_not_admitted_later(cause: str) -> None:
    @simulate_site(runs_per_period=1)
    async def run_scenario(site: SimulatedSite) -> None:
        releaser, ledger = create_releaser(site), await site.fetch_ledger()
        # The budget's refusal ends with the period, so that case runs on the period's last day.
        day_count = (ledger.period.end - 1) // SECONDS_PER_DAY - ledger.time // SECONDS_PER_DAY
        age_days = {"pause": 0, "budget": -day_count, "future-window": -1}[cause]
        if cause == "pause":
            await site.submit_action(Pause())
        elif cause == "budget":
            await site.release_window()
            site.world.time_offset_seconds += day_count * SECONDS_PER_DAY
        with record_requests(site, gate.RELEASE.path) as requests:
            if cause == "future-window":
                with pytest.raises(InputError, match="in the future"):
                    await release_window(site, releaser, age_days)
            else:
                assert await release_window(site, releaser, age_days) == REFUSED
        if cause == "pause":
            await site.submit_action(Resume())
        else:
            site.world.time_offset_seconds += SECONDS_PER_DAY
        expected_rho = (await site.fetch_ledger()).lifetime_rho
        await replay_requests(site, "releaser", requests)
        assert (await site.fetch_ledger()).lifetime_rho == expected_rho
        request = site.build_request(age_days)
        report = await releaser.submit_totals(ledger.plan, request.totals, request.window)
        assert [release.status for release in report.releases] == DELIVERED

    run_scenario()


@simulate_site()
async def test_copy_of_a_rejected_withdrawal_is_not_logged_on_its_date(site: SimulatedSite) -> None:
    owner, sequence = create_owner(site), (await site.fetch_ledger()).next_sequence
    command = await sign_next_command(site, Withdraw(last_window=site.build_request(-1).window))
    with record_requests(site, gate.SUBMIT_COMMAND.path) as requests:
        await owner.call(gate.GET_POLICY, Empty(), 10)
        with pytest.raises(InputError, match="in the future"):
            await owner.call(gate.SUBMIT_COMMAND, command, 10)
    site.world.time_offset_seconds += SECONDS_PER_DAY
    await replay_requests(site, "owner", requests)
    assert (await site.fetch_ledger()).next_sequence == sequence
    await owner.call(gate.SUBMIT_COMMAND, command, 10)
    assert (await site.fetch_ledger()).next_sequence == sequence + 1


@simulate_site()
async def test_withdrawal_is_not_outdated_while_the_clocks_disagree(site: SimulatedSite) -> None:
    for host in site.witnesses:
        host.clock_skew_seconds = 3600
    site.world.time_offset_seconds += 3 * SECONDS_PER_DAY
    command = await sign_next_command(site, Withdraw(last_window=site.build_request(-3).window))
    assert (await create_owner(site).call(gate.SUBMIT_COMMAND, command, 30)).index == 4


@simulate_site()
async def test_copy_of_a_stop_does_not_follow_the_resume(site: SimulatedSite) -> None:
    with record_requests(site, STOP.path) as requests:
        await create_owner(site).call(STOP, Empty(), 10)
    for action in (Pause(), Resume()):
        await site.submit_action(action)
    await replay_requests(site, "owner", requests)
    assert not (await site.fetch_ledger()).is_paused


@simulate_site()
async def test_resume_does_not_end_a_stop_that_followed_its_first_request(site: SimulatedSite) -> None:
    await stop_releases(site)
    owner = create_owner(site)
    await owner.call(gate.GET_POLICY, Empty(), 10)
    await stop_releases(site)
    await owner.call(gate.SUBMIT_COMMAND, await sign_next_command(site, Pause()), 10)
    with pytest.raises(RefusedError, match="stopped again"):
        await owner.call(gate.SUBMIT_COMMAND, await sign_next_command(site, Resume()), 10)


@simulate_site()
async def test_releaser_repeats_a_stop_that_a_restore_has_lost(site: SimulatedSite) -> None:
    releaser, backups = create_releaser(site), [host.drive.take_backup() for host in site.gates]
    await stop_releases(site)
    assert await release_window(site, releaser) == REFUSED
    await site.restore_gates(backups, is_halt_expected=False)
    assert await release_window(site, releaser) == REFUSED
    assert (await site.fetch_ledger()).is_paused
    for action in (Pause(), Resume()):
        await site.submit_action(action)
    assert await release_window(site, releaser) == DELIVERED


@pytest.mark.parametrize(
    ("action", "expected"), [(Withdraw(queries=("unused",)), REFUSED), (Resume(), DELIVERED)]
)
def test_only_a_resume_ends_a_lost_stop(action: Withdraw | Resume, expected: list[str]) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        releaser, backups = create_releaser(site), [host.drive.take_backup() for host in site.gates]
        await stop_releases(site)
        assert await release_window(site, releaser) == REFUSED
        await site.restore_gates(backups, is_halt_expected=False)
        await site.submit_action(action)
        assert await release_window(site, releaser) == expected

    run_scenario()


@simulate_site()
async def test_earlier_pause_of_a_halted_gate_does_not_replace_a_lost_stop(site: SimulatedSite) -> None:
    await site.submit_action(Pause())
    releaser, backups = create_releaser(site), [host.drive.take_backup() for host in site.gates]
    await site.submit_action(Resume())
    assert await release_window(site, releaser, 1) == DELIVERED
    await stop_releases(site)
    assert await release_window(site, releaser) == REFUSED
    await site.restore_gates(backups)
    assert await release_window(site, releaser) == ["pending"] * 2
    await site.refill_log()
    assert await release_window(site, releaser) == REFUSED


@pytest.mark.parametrize("omits_header", [False, True])
def test_first_request_has_no_totals_for_replicas_from_before_a_replacement(
    omits_header: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if omits_header:  # As version 0.3.0 or an altered program does.
        monkeypatch.setattr(service, "RELEASE_PATHS", ())

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        backups, plan = [host.drive.take_backup() for host in site.gates], (await site.fetch_ledger()).plan
        *replicas, last = site.keys.ledger.chain.roster.replicas
        roster = site.keys.sign_roster(replicas=(*replicas, msgspec.structs.replace(last, serial=1)))
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))
        await site.restore_gates(backups)
        request = site.build_request()
        with record_requests(site, gate.RELEASE.path) as requests:
            await create_releaser(site).submit_totals(
                plan, request.totals, request.window, timeout_seconds=10
            )
        assert not any(any(msgspec.msgpack.decode(each.body)["totals"].values()) for each in requests)

    run_scenario()


@simulate_site()
async def test_running_copy_of_a_gate_gets_no_totals_after_its_replacement(site: SimulatedSite) -> None:
    chain = site.keys.ledger.chain
    replicas = tuple(msgspec.structs.replace(each, serial=1) for each in chain.roster.replicas)
    for host in site.witnesses:  # The original gate has logged this roster.
        host.program._logs.add_chain((*chain.notes, site.keys.sign_roster(replicas=replicas)))
    with record_requests(site, gate.RELEASE.path) as requests:
        await asyncio.gather(release_window(site, create_releaser(site)), return_exceptions=True)
    assert not any(any(msgspec.msgpack.decode(each.body)["totals"].values()) for each in requests)


@simulate_site()
async def test_leader_gets_no_totals_before_the_witnesses_confirm_its_log(site: SimulatedSite) -> None:
    releaser = create_releaser(site)
    await site.release_window(1)
    for host in (*site.witnesses, site.find_leader()):
        host.kill_process()
    with record_requests(site, gate.RELEASE.path) as requests:
        assert await release_window(site, releaser, 1) == DELIVERED
        release = asyncio.create_task(release_window(site, releaser))
        await asyncio.sleep(6)
    assert not any(any(msgspec.msgpack.decode(each.body)["totals"].values()) for each in requests)
    for host in site.witnesses:
        host.start_process()
    assert await release == DELIVERED


@simulate_site()
async def test_leader_without_a_quorum_does_not_report_a_release_as_undelivered(site: SimulatedSite) -> None:
    leader, network = site.find_leader(), site.world.network
    network.block_links([host.name for host in site.gates], [host.name for host in site.shards])
    await site.release_window(wait_for="logged")
    network.block_links([leader.name], [host.name for host in site.gates])
    with pytest.raises(UnavailableError):  # The others may have elected a leader, which may have a receipt.
        await site.call_member(leader, "releaser", gate.RELEASE, site.build_request(wait_for="logged"))
