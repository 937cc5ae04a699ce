"""What docs/keys.md lists for a gate replica's certificate, and that its replacement ends."""

import msgspec
from msgspec.structs import replace

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.stop import STOP
from egressgate.transport.interfaces import PeerIdentity
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, simulate_site


async def forward_invented_stop(site: SimulatedSite) -> None:
    message = ["forward/1", "POST", STOP.path, b"\x80", {}, PeerIdentity("owner", "owner"), 0]
    await site.gates[1].program.log._replica.node.call_member(0, msgspec.msgpack.encode(message), 5)


@mark_known_issue("a forwarded request carries the identity that the follower claims")
@simulate_site(log_format=3)
async def test_replica_cannot_claim_the_owners_role(site: SimulatedSite) -> None:
    await forward_invented_stop(site)
    require_promise(not (await site.fetch_ledger()).is_paused, "the leader logged the stop")


@simulate_site(log_format=3)
async def test_replica_acts_as_any_client_until_its_certificate_is_revoked(site: SimulatedSite) -> None:
    await forward_invented_stop(site)
    assert (await site.fetch_ledger()).is_paused

    first, second, third = site.keys.ledger.chain.roster.replicas
    roster = site.keys.sign_roster(replicas=(first, replace(second, serial=1), third))
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))
    assert site.world.network.peer_endpoints[site.gates[0].name].minimum_serials[1] == 1
