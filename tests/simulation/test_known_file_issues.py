"""Open bugs of large files. Each test asserts the promised behaviour, and is expected to fail."""

import asyncio
from unittest import mock

from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.simulation.runtime.network import FakePeerNetwork
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_payload_replication import commit_release, simulate_wide_site
from tests.unit.gate.test_totals_uploads import start_upload

SLOW_BYTES_PER_SECOND = 32_000


async def measure_step_down_seconds(site: SimulatedSite) -> float:
    """Drop the followers' packets to the leader until it steps down."""
    leader, network, start_seconds = site.find_leader(), site.world.network, get_loop_seconds()
    network.block_links([host.name for host in site.gates if host is not leader], [leader.name], one_way=True)
    await wait_until(lambda: site.find_leader() is not leader)
    network.heal_links()
    return get_loop_seconds() - start_seconds


@mark_known_issue("after a file transfer, `_get_reply_delay_seconds` allows for congestion that has ended")
@simulate_wide_site
async def test_file_release_does_not_delay_the_step_down_of_a_leader_that_cannot_receive(site) -> None:
    await asyncio.sleep(10)
    baseline_seconds = await measure_step_down_seconds(site)
    await asyncio.sleep(10)
    await commit_release(site)
    seconds = await measure_step_down_seconds(site)
    require_promise(
        seconds <= baseline_seconds + 0.5, f"{seconds:.1f} s, and {baseline_seconds:.1f} s without"
    )


@mark_known_issue("a leader whose small frames arrive in time is never replaced")
@simulate_wide_site
async def test_file_release_does_not_wait_for_a_leader_with_a_slow_interface(site) -> None:
    leader, transmit_bulk = site.find_leader(), FakePeerNetwork._transmit_bulk

    async def transmit_slowly(peers: FakePeerNetwork, source: str, destination: str, size_bytes: int) -> None:
        if leader.name in (source, destination):
            await asyncio.sleep(size_bytes / SLOW_BYTES_PER_SECOND)
        await transmit_bulk(peers, source, destination, size_bytes)

    for name in ("releaser", *(host.name for host in site.gates + site.shards + site.witnesses)):
        links = (name, leader.name), (leader.name, name)
        site.world.network.slow_links.update(dict.fromkeys(links, SLOW_BYTES_PER_SECOND))
    with mock.patch.object(FakePeerNetwork, "_transmit_bulk", transmit_slowly):
        release, sizes = start_upload(site)
        await asyncio.wait([release], timeout=60)
    is_done = not release.cancel()
    require_promise(is_done, f"after 60 s, {sum(sizes)} bytes were sent, and {site.find_leader().name} leads")
    assert list_statuses(release.result().outcomes) == ["delivered"] * 2
