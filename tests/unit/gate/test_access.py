"""Revoked certificates get no reply."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.gate_files import READ_RELEASE_CHUNKS, ReleaseChunksRequest
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.stop import STOP
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.revocation import encode_revocation
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.simulation.runtime.loop import wait_until
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_owner_recovery import restore_hosts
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
def test_started_replica_serves_its_journal_only_after_a_check(reaches_vendor: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        *others, isolated = site.gates
        isolated.kill_process()
        await revoke_role(site, "auditor")
        for host in others if reaches_vendor else others + site.shards + site.witnesses:
            host.kill_process()
        isolated.start_process()
        await asyncio.sleep(1)
        with pytest.raises(AuthorizationError if reaches_vendor else UnavailableError, match="revo"):
            await site.call_member(isolated, "auditor", gate.READ_JOURNAL, gate.JournalRequest(offset=0))

    run_scenario()


@simulate_site()
async def test_follower_with_a_stalled_disk_does_not_serve_a_revoked_reader(site: SimulatedSite) -> None:
    follower = next(host for host in site.gates if host.program.log.leader_id != site.gates.index(host))
    request = gate.HeadRequest(is_linearizable=False)
    await site.call_member(follower, "auditor", gate.READ_HEAD, request)
    with mock.patch.object(follower.drive, "wait_for_sync", lambda: asyncio.sleep(60)):
        await revoke_role(site, "auditor")
        await asyncio.sleep(1)  # As `roster revoke-certificate` does.
        with pytest.raises((AuthorizationError, UnavailableError), match="revo"):
            await site.call_member(follower, "auditor", gate.READ_HEAD, request)


@pytest.mark.parametrize("reaches_vendor", [True, False])
def test_restored_gate_does_not_serve_a_revoked_releaser_but_accepts_a_stop(reaches_vendor: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        await revoke_role(site, "releaser")
        for host in [] if reaches_vendor else site.shards + site.witnesses:
            host.kill_process()
        restore_hosts(site.gates, backups)
        await asyncio.sleep(10)
        chunks = ReleaseChunksRequest(generation=0, index=0, start=0, end=1)
        for endpoint, message in ((gate.GET_POLICY, Empty()), (READ_RELEASE_CHUNKS, chunks)):
            for host in site.gates:
                with pytest.raises(AuthorizationError if reaches_vendor else UnavailableError, match="revo"):
                    await site.call_member(host, "releaser", endpoint, message)
        assert (await site.call_member(site.gates[0], "owner", STOP, Empty())).stop
        assert (await site.call_member(site.gates[0], "owner", gate.GET_POLICY, Empty())).ledger.is_paused

    run_scenario()


@mark_known_issue("a stop must work without the vendor, and these machines lack revocations.json")
@simulate_site()
async def test_restored_gate_without_the_vendor_refuses_a_revoked_owner(site: SimulatedSite) -> None:
    backups = [host.drive.take_backup() for host in site.gates]
    await revoke_role(site, "owner")
    for host in site.shards + site.witnesses:
        host.kill_process()
    restore_hosts(site.gates, backups)
    await asyncio.sleep(10)
    with contextlib.suppress(AuthorizationError):
        raise BrokenPromiseError(await site.call_member(site.gates[0], "owner", STOP, Empty()))


@simulate_site()
async def test_every_replica_of_a_healthy_gate_serves_readers_without_the_vendor(site: SimulatedSite) -> None:
    for host in site.shards + site.witnesses:
        host.kill_process()
    await asyncio.sleep(10)
    for host in site.gates:
        await site.call_member(host, "auditor", gate.READ_HEAD, gate.HeadRequest(is_linearizable=False))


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
            others += site.shards if fault == "shard-outage" else []
            others += site.witnesses if fault == "witness-outage" else []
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
