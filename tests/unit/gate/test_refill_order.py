"""A gate refills a shard in the order of its generations, because a merge reads them in that order."""

import asyncio

import msgspec
import pytest

from egressgate.api import shard
from egressgate.transport.interfaces import Request
from tests.history.events import inflate_body
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import force_successor


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_emptied_shard_gets_the_ended_generation_before_its_successor(has_new_leader: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await force_successor(site)
        assert list_statuses(await site.release_window(-59)) == ["delivered"] * 2
        started_generations: list[int] = []

        def observe_request(_source: str, _destination: str, request: Request) -> None:
            if request.path == shard.DELIVER.path:
                delivery = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
                if delivery["start"] == 0:
                    started_generations.append(delivery["generation"])

        for host in site.shards:
            host.restore_backup(EMPTY_BACKUP)
        for host in site.shards:
            host.start_process()
        await asyncio.sleep(2)
        site.world.network.request_observers.append(observe_request)
        if has_new_leader:
            await delay_rollback_check(site)
        assert list_statuses(await site.release_window(-60)) == ["delivered"] * 2
        assert list(dict.fromkeys(started_generations)) == [0, 1]

    run_scenario()


async def delay_rollback_check(site: SimulatedSite) -> None:
    """Elect a leader whose rollback check ends between its reads of the two generations' heads."""
    for hosts, delay_seconds in ((site.shards, 0.1), (site.witnesses, 0.15)):
        for host in hosts:

            async def handle_late(request, handle_request=host.program.handle_request, seconds=delay_seconds):
                await asyncio.sleep(seconds)
                return await handle_request(request)

            host.program.handle_request = handle_late
    site.find_leader().kill_process()
    await wait_until(site.find_leader)
