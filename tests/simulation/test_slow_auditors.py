"""Bounds, in virtual time, on what a hung witness and a hung gate replica add to an auditor's calls."""

import asyncio
from typing import Any
from unittest import mock

from egressgate.api.gate import READ_JOURNAL
from egressgate.transport.interfaces import Request, StaleConnectionError
from tests.simulation.runtime.loop import get_loop_seconds
from tests.simulation.system.clients import SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_system import simulate_deployment, wait_until_ready


@simulate_deployment
async def test_polls_and_audits_wait_out_no_hung_peer(deployment: Deployment, clients: SiteClients) -> None:
    auditor = clients.auditor
    await wait_until_ready(deployment)  # Before the first checkpoint, no follower has a head to serve.
    assert (await auditor.run_audit()).ok
    for host in (deployment.witness_hosts[0], clients.site.hosts[0]):
        host.process.pause()
    for _ in range(200):  # They span several cross-checks.
        start_seconds = get_loop_seconds()
        status = await auditor.poll()
        assert get_loop_seconds() - start_seconds < 0.3
        await asyncio.sleep(1)
    assert {"witness-report", "journal-unavailable"} <= {finding.check for finding in status.warnings}

    await auditor.run_audit()  # It follows any cross-check that is in progress.
    start_seconds = get_loop_seconds()
    assert (await auditor.run_audit()).ok
    assert get_loop_seconds() - start_seconds < 2


@simulate_deployment
async def test_audit_is_proven_after_its_idle_connections_to_the_witnesses_died(
    deployment: Deployment, clients: SiteClients
) -> None:
    auditor = clients.auditor
    await clients.release_window(clients.get_today(), ["tasks"], 30)
    assert (await auditor.run_audit()).ok
    dead_urls = {host.url for host in deployment.witness_hosts}
    http = auditor._peers.outbound_http
    send_request = http.send_request

    async def send_on_dead_connection(url: str, *arguments: Any) -> Any:
        if url in dead_urls:
            dead_urls.remove(url)
            raise StaleConnectionError("the server closed the connection")
        return await send_request(url, *arguments)

    with mock.patch.object(http, "send_request", send_on_dead_connection):
        assert (await auditor.run_audit()).ok
    assert not dead_urls


@simulate_deployment
async def test_audit_waits_out_no_replica_that_hangs_between_journal_pages(
    deployment: Deployment, clients: SiteClients
) -> None:
    auditor = clients.auditor
    await clients.release_window(clients.get_today(), ["tasks"], 30)
    http = auditor._peers.gate_http
    send_request, host = http.send_request, clients.site.hosts[0]

    async def pause_after_page(url: str, request: Request, *arguments: Any) -> Any:
        response = await send_request(url, request, *arguments)
        if (url, request.path) == (host.url, READ_JOURNAL.path):
            host.process.pause()
        return response

    start_seconds = get_loop_seconds()
    with mock.patch.object(http, "send_request", pause_after_page):
        report = await auditor.run_audit()
    assert report.ok
    assert "journal-unavailable" in {finding.check for finding in report.warnings}
    assert get_loop_seconds() - start_seconds < 2
