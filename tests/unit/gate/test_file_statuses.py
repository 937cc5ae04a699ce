"""The statuses of payload files and erased payloads."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api.gate import RELEASE
from egressgate.api.shard import DELIVER_CHUNKS
from egressgate.errors import UnavailableError
from egressgate.gate.payload_loss import log_payload_loss
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.runtime.network import FakeHttpClient
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import FixedVersionClient, simulate_site

WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 4096")


async def send_release(site, request):
    client = FixedVersionClient(site.world.create_client("releaser", PeerIdentity("releaser", "releaser")))
    group = GroupClient(client, [host.url for host in site.gates])
    return [outcome.status for outcome in (await group.call(RELEASE, request, 30)).outcomes]


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=3)])
def test_erased_payload_is_delivered_only_if_its_receipt_came_first(action: Erase | SetRetention) -> None:
    @simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
    async def run_scenario(site):
        early, late = site.build_request(2), site.build_request(1)
        assert await send_release(site, early) == ["delivered"] * 2
        for host in site.shards:
            host.kill_process()
        assert await send_release(site, replace(late, wait_for="logged")) == ["logged"] * 2
        with contextlib.suppress(UnavailableError):  # The command is logged, and waits for the shard.
            await site.submit_action(action)
        site.world.time_offset_seconds += 5 * SECONDS_PER_DAY
        for host in site.shards:
            host.start_process()
        await asyncio.sleep(600)
        assert await send_release(site, early) == ["delivered"] * 2
        assert await send_release(site, late) == ["unconfirmed"] * 2

    run_scenario()


@simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
async def test_call_that_is_in_flight_repeats_no_chunk_after_its_erasure(site):
    send_request, send_times = FakeHttpClient.send_request, []

    async def refuse_chunks_late(client, url, request, timeout_seconds):
        if request.path != DELIVER_CHUNKS.path or len(request.body) < 4096:
            return await send_request(client, url, request, timeout_seconds)
        send_times.append(get_loop_seconds())
        await asyncio.sleep(5)
        raise UnavailableError("the connection was reset")

    with mock.patch.object(FakeHttpClient, "send_request", refuse_chunks_late):
        await send_release(site, replace(site.build_request(), wait_for="logged"))
        await wait_until(lambda: len(send_times) > 1)  # A new range or trial would meet the erasure.
        await site.submit_action(Erase())
        erasure_time = get_loop_seconds()
        await asyncio.sleep(120)
    assert max(send_times) <= erasure_time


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
    await send_release(site, site.build_request())
    leader = site.find_leader()
    (leaf,) = (log := leader.program.log).store.files.leaves
    await leader.process.create_task(log_payload_loss(log, leaf.generation, leaf.leaf_index))
    assert not log.is_payload_lost(leaf.generation, leaf.leaf_index)
