"""More requests than a slow signer can take: queues stay bounded, and a refusal promises nothing."""

import asyncio
import contextlib
from collections.abc import Callable

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest
from egressgate.gate.sequencer import MAX_QUEUED_REQUEST_COUNT
from egressgate.ledger.canonical import compute_digest
from egressgate.privacy.plan import decode_plan
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.rpc import call_endpoint
from tests.faults.scenario import GATE, OTHER_SITE, SUCCESS_TIMEOUT_SECONDS, Scenario, get_statuses
from tests.history.proxy import ProxiedRequest
from tests.support.cluster import SITE, wait_until
from tests.support.policy_version import FixedVersionClient


def test_slow_witnesses_delay_a_burst_of_requests_and_lose_none(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario()
    scenario.start_load([OTHER_SITE])

    async def delay_witness(request: ProxiedRequest) -> bool:
        if (request.site, request.upstream.role) == (SITE, "witness"):
            await asyncio.sleep(0.5)
        return True

    scenario.proxy.interceptors.append(delay_witness)
    release_batch = scenario.clients[SITE].release_batch
    calls = [release_batch(scenario.take_batch(1), SUCCESS_TIMEOUT_SECONDS) for _ in range(150)]
    assert all(get_statuses(report) == {"delivered"} for report in scenario.run_concurrently(calls))
    scenario.proxy.interceptors.clear()
    scenario.verify_history()


def test_full_queue_refuses_requests_before_anything_is_charged(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    scenario.release()
    leader = cluster.get_leader(GATE)
    plan = scenario.loop.run_task(scenario.clients[SITE].releaser.fetch_plan())
    for name in cluster.list_members(GATE):
        cluster.set_faults(name, sync_delay_seconds=5)

    async def submit_burst() -> list[Exception | ReleaseReply]:
        """Send each request once, over enough connections to exceed the gate's queue."""
        config = scenario.clients[SITE].releaser.config
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                FixedVersionClient(
                    await stack.enter_async_context(create_internal_client(config.tls, ["gate"]))
                )
                for _ in range(8)
            ]
            calls = [
                call_endpoint(clients[index % 8], leader_url, RELEASE, request, SUCCESS_TIMEOUT_SECONDS)
                for index, request in enumerate(requests)
            ]
            return await asyncio.gather(*calls, return_exceptions=True)

    leader_url = cluster.get_node(leader).url
    batches = [scenario.take_batch(4) for _ in range(MAX_QUEUED_REQUEST_COUNT + 60)]
    requests = [
        ReleaseRequest(
            window=batch.window,
            plan_sha256=compute_digest(plan),
            totals={
                batch.query_names[0]: bytes(
                    decode_plan(plan).get_query(batch.query_names[0]).payload_size_bytes
                )
            },
            attempt_id=bytes(16),
            wait_seconds=8,
        )
        for batch in batches
    ]
    burst, queue_lengths = scenario.loop.start_task(submit_burst()), []
    wait_until(
        lambda: queue_lengths.append(cluster.get_metric(leader, "release_queue_length")) or burst.done()
    )
    assert max(queue_lengths) == MAX_QUEUED_REQUEST_COUNT
    for name in cluster.list_members(GATE):
        cluster.set_faults(name)
    results = zip(batches, burst.result(), strict=True)
    refused_keys = {
        (batch.window, batch.query_names[0]) for batch, result in results if "queue is full" in str(result)
    }
    assert refused_keys
    scenario.verify_history()
    assert not refused_keys & {(release.window, release.query) for release in scenario.audit().releases}
