"""A payload file that does not fit is refused before its first byte, and stops no replica."""

import pytest

from egressgate.errors import ActionNeededError, UnavailableError
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.test_payload_replication import (
    PAYLOAD_SIZE_BYTES,
    commit_release,
    list_file_paths,
    list_followers,
    simulate_wide_site,
    start_release,
)


def limit_disks(hosts, capacity_bytes=PAYLOAD_SIZE_BYTES):
    for host in hosts:
        host.drive.capacity_bytes = capacity_bytes


@pytest.mark.parametrize(
    ("full_indexes", "has_dead_follower"),
    [((0, 1, 2), False), ((1, 2), False), ((0, 1), False), ((1,), True)],
)
def test_release_that_fits_no_majority_is_refused_until_the_disks_grow(full_indexes, has_dead_follower):
    simulate_wide_site(lambda site: check_refusal(site, full_indexes, has_dead_follower))()


async def check_refusal(site, full_indexes, has_dead_follower):
    hosts = [leader := site.find_leader(), *list_followers(site)]
    limit_disks(hosts[index] for index in full_indexes)
    if has_dead_follower:
        hosts[2].kill_process()
    with pytest.raises(ActionNeededError, match="too little free space"):
        await start_release(site)
    assert not any(map(list_file_paths, site.gates))
    assert not leader.program.log.store.state.released_queries
    limit_disks(site.gates, 2**40)
    await commit_release(site)


@simulate_wide_site
async def test_follower_takes_over_from_a_leader_without_space(site):
    limit_disks([leader := site.find_leader()])
    with pytest.raises(UnavailableError):
        await start_release(site)
    await wait_until(lambda: site.find_leader() not in (None, leader))
    await site.find_leader().program.log.wait_as_leader(lambda: site.find_leader().program.log.is_checked)
    assert await start_release(site) == {}
    assert leader.is_running
    assert not list_file_paths(leader)


@simulate_wide_site
async def test_follower_without_space_is_unavailable_until_its_disk_grows(site):
    log, follower = site.find_leader().program.log, list_followers(site)[0]
    limit_disks([follower])
    assert await start_release(site) == {}
    await wait_until(lambda: not follower.program.log.is_ready())
    verdict = await log.check_stop()
    assert not verdict.is_safe
    assert {peer.unavailable_reason for peer in verdict.peers} == {None, "its disk has too little free space"}
    limit_disks([follower], 2**40)
    await wait_until(follower.program.log.is_ready)
    assert (await log.check_stop()).is_safe
