"""A gate neither charges nor sends a payload whose retention has ended, and no wrong clock ends one."""

import asyncio
import datetime

import pytest

from egressgate.api.withdrawals import GET_WITHDRAWN, WithdrawnRequest
from egressgate.ledger.commands import SetRetention
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.signedlog.mirror_link import MirrorLink
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site


@simulate_site(log_format=3)
async def test_window_past_retention_is_refused_before_any_charge(site: SimulatedSite) -> None:
    await site.release_window(9)
    await site.submit_action(SetRetention(days=3))
    spent_rho = (await site.fetch_ledger()).lifetime_rho
    for days in (3, 400):  # A longer period revives no window.
        await site.submit_action(SetRetention(days=days))
        outcomes = await site.release_window(4)
        assert list_statuses(outcomes) == ["refused"] * 2 and "retention" in outcomes[0].reason
    assert list_statuses(await site.release_window(9)) == ["delivered"] * 2
    assert (await site.fetch_ledger()).lifetime_rho == spent_rho
    assert list_statuses(await site.release_window(3)) == ["delivered"] * 2


@simulate_site(log_format=3)
async def test_fast_leader_clock_makes_the_scheduler_skip_no_retained_window(site: SimulatedSite) -> None:
    await site.submit_action(SetRetention(days=3))
    site.find_leader().clock_skew_seconds = 9 * SECONDS_PER_DAY
    for age_days, expected in ((3, []), (4, ["tasks"])):
        request = WithdrawnRequest(window=START_DATE - datetime.timedelta(age_days), queries=["tasks"])
        assert list((await site.call_gate("releaser", GET_WITHDRAWN, request)).refusals) == expected


@pytest.mark.parametrize(
    ("elapsed_days", "skew_days", "has_witnesses", "expected_count"),
    [(5, 0, False, 0), (5, -5, True, 0), (0, 5, True, 2), (0, 0, False, 2)],
    ids=["witness-outage", "slow-site", "fast-site", "retained-in-witness-outage"],
)
def test_refill_without_an_agreed_time_sends_exactly_the_retained_payloads(
    monkeypatch: pytest.MonkeyPatch,
    elapsed_days: int,
    skew_days: int,
    has_witnesses: bool,
    expected_count: int,
) -> None:
    payloads, send_leaves = set(), MirrorLink.send_leaves

    async def record_payloads(link, start, leaves, checkpoint):
        payloads.update(leaf.payload for leaf in leaves if leaf.payload and b'"release"' in leaf.entry)
        return await send_leaves(link, start, leaves, checkpoint)

    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        await site.submit_action(SetRetention(days=3))
        await site.release_window(0)
        size = site.get_mirror_size()
        monkeypatch.setattr(MirrorLink, "send_leaves", record_payloads)
        stopped_hosts = [] if has_witnesses else site.witnesses
        for host in stopped_hosts:
            host.kill_process()
        site.world.time_offset_seconds += elapsed_days * SECONDS_PER_DAY
        for host in site.gates:
            host.clock_skew_seconds = skew_days * SECONDS_PER_DAY
        await asyncio.sleep(600)
        for host in site.shards:
            host.restore_backup(EMPTY_BACKUP)
        for host in site.shards:
            host.start_process()
        site.find_leader().program._deliverer._request_head(0)  # As the hourly recheck does.
        await asyncio.sleep(600)
        assert site.get_mirror_size() == size or elapsed_days or skew_days
        for host in site.gates:
            host.clock_skew_seconds = 0
        for host in stopped_hosts:
            host.start_process()
        await wait_until(lambda: site.get_mirror_size() >= size, 600)
        assert len(payloads) == expected_count

    run_scenario()
