"""Every group is restored to a moment between a rotation of the log key and its handover."""

import asyncio

from egressgate.owner.recovery import recover_log
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import derive_key
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    restore_hosts,
    simulate_owner,
    start_hosts,
)


async def restore_unwitnessed_rotation(site, session, *, keeps_former_key: bool) -> None:
    hosts, former_key = site.gates + site.witnesses + site.shards, site.keys.log_key
    site.retired_keys = [former_key] * 3
    site.keys.log_key = derive_key("next-log").rename_key(former_key.verifier.name)
    kill_hosts(site.witnesses)
    rotation = asyncio.create_task(change_roster(site, session, log_key=site.keys.log_key.verifier.encode()))
    await wait_until(lambda: all(host.program.log.store.state.outgoing_epoch == 0 for host in site.gates))
    backups = take_backups(hosts)
    start_hosts(site.witnesses)
    await rotation
    if not keeps_former_key:
        site.retired_keys = []
    restore_hosts(hosts, backups)


@simulate_owner
async def test_rotation_is_completed_with_the_former_log_key(site, session) -> None:
    await restore_unwitnessed_rotation(site, session, keeps_former_key=True)
    assert (await recover_log(session)).successor is None
    assert [each.status for each in await site.release_window()] == ["delivered"] * 2


@simulate_owner
async def test_gate_recovers_without_the_former_log_key(site, session) -> None:
    await restore_unwitnessed_rotation(site, session, keeps_former_key=False)
    assert "too few keys for the handover" in (await recover_log(session)).successor.cause
    await wait_until(lambda: all(host.program.log.store.head.delivered_size for host in site.gates))
    assert (await recover_log(session)).successor is None
