"""Revoked certificates get no reply."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.errors import AuthorizationError
from egressgate.ledger.revocation import encode_revocation
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_policy_version import create_releaser, release_window


async def revoke_role(site: SimulatedSite, role: str) -> None:
    auditor_keys = (*site.keys.ledger.chain.roster.auditor_keys, encode_revocation(role, 1))
    change = RosterChange(roster=site.keys.sign_roster(auditor_keys=auditor_keys))
    await site.call_gate("owner", CHANGE_ROSTER, change)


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


@simulate_site()
async def test_isolated_replica_refuses_a_revoked_reader_and_serves_a_valid_one(site: SimulatedSite) -> None:
    *others, isolated = site.gates
    isolated.kill_process()
    await revoke_role(site, "auditor")
    await wait_until(lambda: site.get_mirror_size() > 4)
    for host in others:
        host.kill_process()
    isolated.start_process()
    await asyncio.sleep(10)
    old, new = (
        site.world.create_client("client", PeerIdentity("auditor", "auditor", each)) for each in (0, 1)
    )
    request = gate.HeadRequest(is_linearizable=False)
    await call_endpoint(new, isolated.url, gate.READ_HEAD, request, 5)
    with pytest.raises(AuthorizationError, match="revoked"):
        await call_endpoint(old, isolated.url, gate.READ_HEAD, request, 5)


@pytest.mark.parametrize("reaches_vendor", [True, False])
def test_first_read_of_a_started_replicas_journal_waits_for_the_witnesses(reaches_vendor: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        *others, isolated = site.gates
        isolated.kill_process()
        if reaches_vendor:
            await revoke_role(site, "auditor")
        for host in others if reaches_vendor else others + site.shards + site.witnesses:
            host.kill_process()
        isolated.start_process()
        await asyncio.sleep(1)
        with pytest.raises(AuthorizationError) if reaches_vendor else contextlib.nullcontext():
            assert (
                await site.call_member(isolated, "auditor", gate.READ_JOURNAL, gate.JournalRequest(offset=0))
            ).journal_id

    run_scenario()


@pytest.mark.parametrize(
    "fault",
    [
        "shard-outage",
        "witness-outage",
        "recent-start",
        "restored-gate",
    ],
)
def test_replica_that_has_not_read_the_mirror_refuses_a_revoked_reader(fault: str) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        backups, (*others, isolated) = [host.drive.take_backup() for host in site.gates], site.gates
        isolated.kill_process()
        await revoke_role(site, "auditor")
        await wait_until(lambda: site.get_mirror_size() > 4)
        if fault == "restored-gate":
            await site.restore_gates(backups)
        else:
            others += site.shards if fault in ("shard-outage", "vendor-outage") else []
            others += site.witnesses if fault in ("witness-outage", "vendor-outage") else []
            for host in others:
                host.kill_process()
            isolated.start_process()
        await asyncio.sleep(1 if fault == "recent-start" else 10)
        http = site.world.create_client("client", PeerIdentity("auditor", "auditor", 0))
        for host in (each for each in site.gates if each.is_running):
            with pytest.raises(AuthorizationError):
                await call_endpoint(
                    http, host.url, gate.READ_HEAD, gate.HeadRequest(is_linearizable=False), 5
                )

    run_scenario()


@simulate_site()
async def test_releaser_that_is_revoked_while_it_waits_reports_its_logged_release(
    site: SimulatedSite,
) -> None:
    for host in site.shards:
        host.kill_process()
    release = asyncio.create_task(release_window(site, create_releaser(site)))
    await asyncio.sleep(5.5)  # The first poll has returned.
    await revoke_role(site, "releaser")
    assert await release == ["logged"] * 2
