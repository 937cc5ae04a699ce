"""Leadership moves only where version 0.2.0 prevents routing. `tests.upgrade` runs that version itself."""

import asyncio
from collections.abc import Awaitable

import msgspec
import pytest

from egressgate.api import gate
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import restore_without_evidence, start_shard_until_halted, take_backups
from tests.unit.gate.test_relay import DELIVERED, WIDE_PLAN_TOML, cut_outside_paths


def imitate_old_follower(site: SimulatedSite, member_id: int, *, reaches_vendor: bool) -> None:
    replica = site.gates[member_id].program.log._replica

    async def handle_call(sender_id: int, data: bytes) -> bytes:
        match msgspec.msgpack.decode(data)[0]:
            case "reach/1":
                return bytes([reaches_vendor])
            case "relay/1":
                raise UpgradeNeededError("upgrade needed")
        return await replica.calls.handle_call(sender_id, data)

    replica.node.set_call_handler(handle_call)


def release_without_serials(site: SimulatedSite) -> Awaitable[gate.ReleaseReply]:
    http = site.world.create_client("old-releaser", PeerIdentity("releaser", "releaser"))
    request = site.build_request(1, wait_seconds=10)
    return GroupClient(http, [host.url for host in site.gates]).call(gate.RELEASE, request, 30)


@simulate_site()
async def test_old_follower_that_reaches_the_vendor_replaces_an_isolated_leader(site):
    imitate_old_follower(site, 1, reaches_vendor=False)
    imitate_old_follower(site, 2, reaches_vendor=True)
    cut_outside_paths(site, "gate-0", "gate-1")
    assert list_statuses((await release_without_serials(site)).outcomes) == DELIVERED
    assert site.find_leader() is site.gates[2]


@simulate_site(plan_toml=WIDE_PLAN_TOML)
async def test_old_follower_does_not_replace_a_leader_whose_upload_makes_progress(site):
    imitate_old_follower(site, 1, reaches_vendor=True)
    site.world.network.slow_links = {(a.name, b.name): 50_000 for a in site.gates for b in site.shards}
    assert list_statuses((await release_without_serials(site)).outcomes) == DELIVERED
    assert site.gates[0].program.log._replica.node.term == 1


@simulate_site()
async def test_old_releaser_that_cannot_reach_the_leader_gets_another_leader(site):
    site.world.network.block_links(["old-releaser"], ["gate-0"])
    assert list_statuses((await release_without_serials(site)).outcomes) == DELIVERED


@simulate_site()
async def test_old_releaser_that_waits_for_a_slow_vendor_causes_no_election(site):
    for host in site.shards:
        host.process.pause()
        asyncio.get_running_loop().call_later(8, host.process.resume)
    assert list_statuses((await release_without_serials(site)).outcomes) == DELIVERED
    assert site.gates[0].program.log._replica.node.term == 1


@simulate_site()
async def test_halted_leader_does_not_transfer_to_an_old_follower_that_ignores_the_mirror(site):
    backups = take_backups(site.gates)
    await site.release_window()
    await restore_without_evidence(site, backups)
    await start_shard_until_halted(site)
    node = site.find_leader().program.log._replica.node
    term = node.term
    imitate_old_follower(site, (node.member_id + 1) % node.member_count, reaches_vendor=True)
    await asyncio.sleep(120)
    assert (node.is_leader, node.term) == (True, term)


@simulate_site()
async def test_halted_leader_does_not_transfer_for_an_old_releaser_that_cannot_reach_it(site):
    backups = take_backups(site.gates)
    await site.release_window()
    await restore_without_evidence(site, backups)
    await start_shard_until_halted(site)
    node = site.find_leader().program.log._replica.node
    term = node.term
    site.world.network.block_links(["old-releaser"], [f"gate-{node.member_id}"])
    with pytest.raises(UnavailableError):
        await release_without_serials(site)
    assert (node.is_leader, node.term) == (True, term)
