"""The statuses of payload files and erased payloads, also for a releaser that cannot read them."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from egressgate.api.gate import RELEASE
from egressgate.api.policy_version import ERASED_PAYLOADS_HEADER, PAYLOAD_FILES_HEADER
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.gate.payload_loss import log_payload_loss
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.group_client import GroupClient
from egressgate.transport.heartbeats import HEARTBEATS_HEADER, HEARTBEATS_VERSION
from egressgate.transport.interfaces import PeerIdentity
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import FixedVersionClient, simulate_site

WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 4096")


class HeaderClient(FixedVersionClient):
    def __init__(self, site, *names: str) -> None:
        super().__init__(site.world.create_client("releaser", PeerIdentity("releaser", "releaser")))
        self._headers = {HEARTBEATS_HEADER: HEARTBEATS_VERSION} | dict.fromkeys(names, "1")

    async def send_request(self, base_url, request, timeout_seconds):
        request = replace(request, headers={**request.headers, **self._headers})
        return await super().send_request(base_url, request, timeout_seconds)


async def send_release(site, request, *header_names: str):
    group = GroupClient(HeaderClient(site, *header_names), [host.url for host in site.gates])
    return [outcome.status for outcome in (await group.call(RELEASE, request, 30)).outcomes]


@simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
async def test_releaser_without_file_support_is_told_to_upgrade_and_is_not_charged(site):
    request = site.build_request()
    with pytest.raises(UpgradeNeededError, match="Nothing was charged"):
        await send_release(site, request)
    assert (await site.fetch_ledger()).period.rho_spent == 0
    assert await send_release(site, replace(request, totals={"tasks": request.totals["tasks"]})) == [
        "delivered"
    ]
    assert await send_release(site, request, PAYLOAD_FILES_HEADER) == ["delivered"] * 2
    with pytest.raises(UpgradeNeededError, match="the payload of update is a file"):
        await send_release(site, replace(request, totals={"update": b""}))


@simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=2)
async def test_releaser_without_file_support_releases_a_large_payload_in_format_2(site):
    assert await send_release(site, site.build_request()) == ["delivered"] * 2


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=3)])
def test_erased_payload_is_delivered_only_if_its_receipt_came_first(action: Erase | SetRetention) -> None:
    @simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
    async def run_scenario(site):
        early, late = site.build_request(2), site.build_request(1)
        header_names = (PAYLOAD_FILES_HEADER, ERASED_PAYLOADS_HEADER)
        assert await send_release(site, early, *header_names) == ["delivered"] * 2
        for host in site.shards:
            host.kill_process()
        assert await send_release(site, replace(late, wait_for="logged"), *header_names) == ["logged"] * 2
        with contextlib.suppress(UnavailableError):  # The command is logged, and waits for the shard.
            await site.submit_action(action)
        site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
        for host in site.shards:
            host.start_process()
        await asyncio.sleep(600)
        assert await send_release(site, early, *header_names) == ["delivered"] * 2
        assert await send_release(site, late, *header_names) == ["unconfirmed"] * 2
        assert await send_release(site, late, PAYLOAD_FILES_HEADER) == ["lost"] * 2

    run_scenario()


@simulate_site(log_format=3)
async def test_no_payload_is_omitted_for_an_unwitnessed_erasure(site):
    """A restore can lose that erasure, and the shard would keep an entry whose payload never left."""
    for host in site.shards:
        host.kill_process()
    outcomes = await site.release_window(1, wait_for="logged")
    for host in site.witnesses:
        host.kill_process()
    with pytest.raises(UnavailableError):
        await site.submit_action(Erase(), 3)
    size = (store := site.find_leader().program.log.store).head.size
    assert store.head.witnessed_size < size
    for host in site.shards:
        host.start_process()
    await asyncio.sleep(30)
    assert site.get_mirror_size() <= outcomes[0].index
    for host in site.witnesses:
        host.start_process()
    await asyncio.sleep(30)
    assert site.get_mirror_size() >= size


@simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
async def test_no_loss_is_logged_for_a_file_that_arrived_after_the_search(site):
    await send_release(site, site.build_request(), PAYLOAD_FILES_HEADER)
    leader = site.find_leader()
    (leaf,) = (log := leader.program.log).store.files.leaves
    await leader.process.create_task(log_payload_loss(log, leaf.generation, leaf.leaf_index))
    assert not log.is_payload_lost(leaf.generation, leaf.leaf_index)
