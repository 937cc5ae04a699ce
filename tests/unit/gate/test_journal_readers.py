"""The send journal of a log that auditors of 0.4.0 may still read."""

import asyncio

import pytest
from msgspec.structs import replace

from egressgate.api.gate import READ_JOURNAL, JournalRequest
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.errors import UpgradeNeededError
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import Call
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_long_chains import extend_chain


@simulate_site()
async def test_reader_without_a_version_gets_no_record_of_a_shards_rosters(site: SimulatedSite) -> None:
    request = JournalRequest(offset=0)
    await extend_chain(site)  # Its entry is delivered at once.
    await asyncio.sleep(5)
    assert (await site.call_member(site.find_leader(), "auditor", READ_JOURNAL, request)).records
    for host in site.shards:
        host.kill_process()
    await extend_chain(site)
    await asyncio.sleep(5)
    with pytest.raises(UpgradeNeededError, match=r"auditor of version 0\.5\.0"):
        await site.call_member(site.find_leader(), "auditor", READ_JOURNAL, request)

    call, http = (
        Call(READ_JOURNAL, request, None),
        site.world.create_client("new", PeerIdentity("auditor", "new")),
    )
    versioned = replace(call.request, headers={**call.request.headers, JOURNAL_VERSION_HEADER: "2"})
    page = call.decode_reply(await http.send_request(site.find_leader().url, versioned, 5))
    assert f"{site.shards[0].url}/v1/add-roster" in [record.url for record in page.records]
