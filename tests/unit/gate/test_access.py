"""Revoked certificates get no reply."""

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.errors import AuthorizationError
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.unit.gate.site import SimulatedSite, simulate_site


@simulate_site()
async def test_certificate_of_a_replaced_replica_is_refused(site: SimulatedSite) -> None:
    *replicas, last = site.keys.ledger.chain.roster.replicas
    change = RosterChange(roster=site.keys.sign_roster(replicas=(*replicas, replace(last, serial=1))))
    await site.call_gate("owner", CHANGE_ROSTER, change)
    old, new = (site.world.create_client("client", PeerIdentity("gate", "gate-2", each)) for each in (0, 1))
    for endpoint in (gate.GET_ROSTER, gate.GET_DELIVERY):
        await call_endpoint(new, site.gates[0].url, endpoint, Empty(), 5)
        with pytest.raises(AuthorizationError, match="replaced"):
            await call_endpoint(old, site.gates[0].url, endpoint, Empty(), 5)
