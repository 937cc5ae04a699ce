"""A refilled gate has no attempt IDs, so a call that spans the refill may have made a release itself."""

import asyncio
from pathlib import Path

import pytest

from egressgate.api.gate import RELEASE
from egressgate.cli.release import _format_releases
from egressgate.errors import UnavailableError
from egressgate.releaser import seal_outcomes
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.site_log import START_DATE
from tests.unit.gate.test_owner_recovery import kill_hosts
from tests.unit.releaser.site import CSV, ClientSite, run_scenario

pytestmark = pytest.mark.usefixtures("inline_threads")


async def refill_gate(site: ClientSite) -> None:
    kill_hosts(site.gates)
    await site.restore_gates([EMPTY_BACKUP] * len(site.gates))
    await site.refill_log()


@pytest.mark.parametrize(
    ("is_repeat", "is_refilled", "expected"),
    [(False, False, False), (False, True, None), (True, False, True), (True, True, True)],
)
def test_call_whose_reply_is_lost_is_a_duplicate_only_of_an_earlier_release(
    tmp_path: Path, is_repeat: bool, is_refilled: bool, expected: bool | None
) -> None:
    async def scenario(site: ClientSite) -> None:
        async def lose_replies(base_url, request, timeout_seconds):
            response = await send_request(base_url, request, timeout_seconds)
            if request.path == RELEASE.path and response.status == 200 and not is_resumed.is_set():
                is_committed.set()
                raise UnavailableError("the connection was reset")
            return response

        if is_repeat:
            await site.create_client().release(tmp_path, START_DATE)
        is_committed, is_resumed, send_request = asyncio.Event(), asyncio.Event(), site.send_request
        site.send_request = lose_replies
        call = asyncio.create_task(site.create_client().release(tmp_path, START_DATE, timeout_seconds=600))
        await is_committed.wait()
        if is_refilled:
            await refill_gate(site)
        is_resumed.set()
        report = await call
        assert {(each.status, each.duplicate) for each in report.releases} == {("delivered", expected)}
        assert ("was not used" in _format_releases(report)) == is_repeat
        later_report = await site.create_client().release(tmp_path, START_DATE)
        assert {each.duplicate for each in later_report.releases} == {True}

    (tmp_path / "a.csv").write_text(CSV)
    seal_outcomes(tmp_path)
    run_scenario(scenario)
