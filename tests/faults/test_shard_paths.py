"""Faults on the path from the sites to one shard replica, or in a proxy on it, under load."""

import asyncio

from tests.faults.scenario import GATE, SHARD, Scenario
from tests.history.events import inflate_body
from tests.history.proxy import HttpMessage, ProxiedRequest
from tests.support.cluster import wait_until


def test_work_continues_while_sites_get_no_reply_from_each_shard_replica_in_turn(scenario: Scenario) -> None:
    silent_names: set[str] = set()

    async def hold_request(request: ProxiedRequest) -> bool:
        while request.upstream.name in silent_names:  # noqa: ASYNC110 (the test's thread changes the set)
            await asyncio.sleep(0.02)
        return True

    scenario.proxy.interceptors.append(hold_request)
    for name in scenario.cluster.list_members(SHARD):
        silent_names.add(name)
        scenario.require_progress()
        silent_names.clear()  # The held requests now arrive, after their hedges.
    scenario.verify_history()


def test_hedged_deliveries_that_all_arrive_leave_one_history(scenario: Scenario) -> None:
    """Each delivery is stored, and its reply is held until a second replica has stored it too."""
    reply_events: dict[bytes, asyncio.Event] = {}

    async def hold_first_reply(request: ProxiedRequest) -> bool:
        if request.path == "/v1/deliver" and request.response is not None:
            body = inflate_body(request.message.parse_headers(), request.message.body)
            if body in reply_events:
                reply_events[body].set()
            else:
                await reply_events.setdefault(body, asyncio.Event()).wait()
        return True

    scenario.proxy.interceptors.append(hold_first_reply)
    scenario.require_progress()
    scenario.proxy.interceptors.clear()
    assert sum(
        scenario.cluster.get_metric(name, "mirror_hedges_total")
        for name in scenario.cluster.list_members(GATE)
    )
    scenario.verify_history()


def test_deliveries_resume_after_a_proxy_has_refused_them(scenario: Scenario) -> None:
    for status in (413, 429):
        refusals: list[ProxiedRequest] = []

        async def refuse_request(
            request: ProxiedRequest, status: int = status, refusals: list[ProxiedRequest] = refusals
        ) -> bool:
            if request.path == "/v1/deliver" and request.response is not None:
                head = b"HTTP/1.1 %d Refused\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n" % status
                request.response = HttpMessage(head, b"")
                refusals.append(request)
            return True

        scenario.proxy.interceptors.append(refuse_request)
        wait_until(lambda refusals=refusals: len(refusals) >= 9)
        scenario.proxy.interceptors.clear()
        scenario.require_progress()
    scenario.verify_history()
