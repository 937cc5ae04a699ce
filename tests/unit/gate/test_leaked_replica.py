"""What docs/keys.md lists for a gate replica's certificate, and that its replacement ends."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.stop import STOP
from egressgate.gate.pending_stop import PendingStop
from egressgate.raft.messages import NO_INCARNATION, AppendRequest, encode_frame
from egressgate.signedlog.records import STOP_SETTING, StoreSetting
from egressgate.storage.entries import EntryKind, create_entry
from egressgate.transport.interfaces import PeerIdentity
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, simulate_site


async def forward_invented_stop(site: SimulatedSite) -> None:
    message = ["forward/1", "POST", STOP.path, b"\x80", {}, PeerIdentity("owner", "owner"), 0]
    await site.gates[1].program.log._replica.node.call_member(0, msgspec.msgpack.encode(message), 5)


async def append_invented_stop(site: SimulatedSite) -> None:
    """Send one frame that claims the next term. It needs no key, no vote and no client's request."""
    node = site.gates[1].program.log._replica.node
    last, term = node._driver.replica.log.last, node.term + 1
    stop = msgspec.msgpack.encode(PendingStop(time=0, requester="owner"))
    record = msgspec.msgpack.encode(StoreSetting(STOP_SETTING, None, stop))
    entries = [create_entry(last, term, EntryKind.APPLICATION, record).encoded]
    request = AppendRequest(1, term, 1, last.log_index, last.digest, 0, NO_INCARNATION, True, entries)
    for member_id in (0, 2):
        node._driver._peers.send_frame(member_id, encode_frame(request))
    site.gates[1].kill_process()
    await asyncio.sleep(10)


@mark_known_issue("Raft trusts each member, so no check of a forwarded request would suffice")
@pytest.mark.parametrize("send_stop", [forward_invented_stop, append_invented_stop])
def test_replica_cannot_claim_the_owners_role(send_stop: Callable[[SimulatedSite], Awaitable[None]]) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        await send_stop(site)
        require_promise(not (await site.fetch_ledger()).is_paused, "the leader logged the stop")

    run_scenario()


@simulate_site(log_format=3)
async def test_replica_acts_as_any_client_until_its_certificate_is_revoked(site: SimulatedSite) -> None:
    await forward_invented_stop(site)
    assert (await site.fetch_ledger()).is_paused

    first, second, third = site.keys.ledger.chain.roster.replicas
    roster = site.keys.sign_roster(replicas=(first, replace(second, serial=1), third))
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))
    assert site.world.network.peer_endpoints[site.gates[0].name].minimum_serials[1] == 1
