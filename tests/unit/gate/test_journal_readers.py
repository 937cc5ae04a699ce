"""The send journal of a log that older auditors may still read."""

import asyncio

import pytest
from msgspec.structs import replace

from egressgate.api.gate import READ_JOURNAL, JournalReply, JournalRequest, SendRecord
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.errors import UpgradeNeededError
from egressgate.gate.journal_readers import require_known_records
from egressgate.ledger.commands import ActivateFormat
from egressgate.transport.heartbeats import HEARTBEATS_HEADER
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.rpc import Call
from tests.support.site_log import SiteLogBuilder
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_long_chains import extend_chain


async def read_urls(site: SimulatedSite, *header_names: str) -> list[str]:
    call = Call(READ_JOURNAL, JournalRequest(offset=0), None)
    request = replace(call.request, headers={**call.request.headers, **dict.fromkeys(header_names, "1")})
    http = site.world.create_client("auditor", PeerIdentity("auditor", "auditor"))
    page = call.decode_reply(await http.send_request(site.find_leader().url, request, 5))
    return [record.url for record in page.records]


def test_auditor_of_0_5_0_gets_no_record_of_an_erasure_proof() -> None:
    ledger = SiteLogBuilder().ledger
    record = SendRecord(0, 0, "https://shard-0.example/v1/add-erasure-proof", 0, b"", 0)
    page = JournalReply(journal_id="", records=[record], next_offset=1)

    def build_request(version: str) -> Request:
        return Request(
            "POST", READ_JOURNAL.path, b"", {HEARTBEATS_HEADER: "1", JOURNAL_VERSION_HEADER: version}
        )

    require_known_records(ledger, page, build_request("3"))
    with pytest.raises(UpgradeNeededError, match=r"auditor of version 0\.6\.0"):
        require_known_records(ledger, page, build_request("2"))


@pytest.mark.parametrize("cause", ["undelivered roster", "format"])
def test_earlier_auditor_gets_no_record_that_it_would_misjudge(cause: str) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await extend_chain(site)  # Its entry is delivered at once.
        await asyncio.sleep(5)
        assert await read_urls(site, HEARTBEATS_HEADER)
        for host in site.shards:
            host.kill_process()
        await (site.submit_action(ActivateFormat(format=3)) if cause == "format" else extend_chain(site))
        await asyncio.sleep(5)
        with pytest.raises(UpgradeNeededError, match=r"auditor of version 0\.5\.0"):
            await read_urls(site, HEARTBEATS_HEADER)
        assert await read_urls(site, HEARTBEATS_HEADER, JOURNAL_VERSION_HEADER)
        assert await read_urls(site)  # Another program.

    run_scenario()
