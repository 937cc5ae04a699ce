"""A releaser hedges its request only if the delivery of its payload file has stalled."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.signedlog.outbound import Outbound
from egressgate.transport.group_client import GroupClient
from tests.support.policy_version import FixedVersionClient
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_forwarding import HeartbeatClient
from tests.unit.gate.test_payload_replication import commit_release, simulate_wide_site


@pytest.mark.parametrize(("range_seconds", "status"), [(0.7, "delivered"), (100, "logged")])
def test_release_is_hedged_only_if_its_upload_stalls(range_seconds, status, monkeypatch):
    async def send_slowly(*arguments, send_chunks=Outbound.send_chunks):
        await asyncio.sleep(range_seconds)
        return await send_chunks(*arguments)

    @simulate_wide_site
    async def run_scenario(site):
        await commit_release(site)
        client = GroupClient(FixedVersionClient(HeartbeatClient(site)), [host.url for host in site.gates])
        client.leader_id = site.gates.index(site.find_leader())
        request = site.build_request(totals=dict.fromkeys(site.build_request().totals, b""), wait_seconds=5)
        assert set(list_statuses((await client.call(gate.RELEASE, request, 60)).outcomes)) == {status}
        assert (client._history.hedge_count > 0) == (status == "logged")

    monkeypatch.setattr(Outbound, "send_chunks", send_slowly)
    run_scenario()
