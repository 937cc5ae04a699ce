"""The path check that `releaser serve` requests before its send time."""

import asyncio
import itertools

import pytest

from egressgate.api.log import Empty
from egressgate.api.path_check import CHECK_PATHS, PATH_CHECK_LEADS_SECONDS
from egressgate.signedlog.log import SignedLog
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site


@pytest.mark.parametrize(("check_seconds", "expected_count"), [(0.1, 3), (1.4, 3), (1.6, 2), (9, 2)])
def test_check_is_not_repeated_for_a_hedge_or_if_it_would_outlast_the_send_time(
    monkeypatch: pytest.MonkeyPatch, check_seconds: float, expected_count: int
) -> None:
    check_count = 0

    async def recheck_slowly(_: object) -> None:
        nonlocal check_count
        check_count += 1
        await asyncio.sleep(check_seconds)

    @simulate_site()
    async def request_checks(site: SimulatedSite) -> None:
        for delay_seconds in (
            0.25,
            7.75,
            20,
            20,
        ):  # Then follow a hedge, the second check, and another night.
            await site.call_gate("releaser", CHECK_PATHS, Empty())
            await asyncio.sleep(delay_seconds)

    monkeypatch.setattr(SignedLog, "recheck_paths", recheck_slowly)
    request_checks()
    assert check_count == expected_count


@simulate_site()
async def test_release_after_the_checks_waits_for_no_forgotten_connection(site: SimulatedSite) -> None:
    loop, (first_lead_seconds, last_lead_seconds) = asyncio.get_running_loop(), PATH_CHECK_LEADS_SECONDS
    for age_days in range(4):
        if age_days == 2:  # Followers of version 0.2.0 relay nothing.
            site.find_leader().program.log._replica.outbound.relays = None
        await asyncio.sleep(5)
        for gate, server in itertools.product(site.gates, site.witnesses + site.shards):
            site.world.network.forget_times[gate.name, server.name] = loop.time()
        for delay_seconds in (first_lead_seconds - last_lead_seconds, last_lead_seconds):
            await site.call_gate("releaser", CHECK_PATHS, Empty())
            await asyncio.sleep(delay_seconds)
        start_time = loop.time()
        assert set(list_statuses(await site.release_window(age_days))) == {"delivered"}
        assert loop.time() - start_time < MIN_OVERDUE_SECONDS
