"""After `node exclude` of one member of a pair, a single restored disk can bring that pair back."""

import asyncio
import contextlib

from egressgate.api.exclusion import EXCLUDE_MEMBER, ExclusionRequest
from egressgate.errors import UnavailableError
from egressgate.shard.membership import ViewPhase
from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.shard.exclusion_scripts import SETTLING_SECONDS, ScriptedShard
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_stop import stop_releases

KNOWN_ISSUE = mark_known_issue("journal/bugs/forced_exclusion_revives_pair.md")


async def revive_gate_pair(site: SimulatedSite, has_release: bool) -> None:
    """Members 0 and 2 exclude 1, and then store a release or a stop. Only member 0 loses data."""
    first, partner, third = site.gates
    third.cut_power()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
    snapshot = first.drive.take_backup()
    partner.cut_power()
    third.start_process()
    await site.call_gate("owner", EXCLUDE_MEMBER, ExclusionRequest(member_id=1))
    if has_release:
        assert set(list_statuses(await site.release_window())) == {"delivered"}
    else:
        for host in site.witnesses:
            host.kill_process()
        await stop_releases(site)
    third.cut_power()
    first.restore_backup(snapshot)
    for host in (first, partner, *site.witnesses):
        host.start_process()


@simulate_site()
async def test_revived_pair_halts_if_it_lacks_a_witnessed_release(site: SimulatedSite) -> None:
    await revive_gate_pair(site, has_release=True)
    await wait_until(lambda: (leader := site.find_leader()) and leader.program.log.halt_reason)


@KNOWN_ISSUE
@simulate_site()
async def test_revived_pair_keeps_a_stop_that_no_witness_saw(site: SimulatedSite) -> None:
    await revive_gate_pair(site, has_release=False)
    with contextlib.suppress(UnavailableError):
        statuses = list_statuses(await site.release_window())
        require_promise(set(statuses) == {"refused"}, statuses)


@KNOWN_ISSUE
def test_revived_pair_of_a_shard_keeps_a_receipted_entry() -> None:
    async def run_schedule() -> None:
        shard = await ScriptedShard().start_shard()
        await shard.form_view(0, 1)
        shard.hosts[1].cut_power()
        shard.connect_members((0, 2))
        await asyncio.sleep(SETTLING_SECONDS)
        await shard.call_as_operator(0, EXCLUDE_MEMBER, ExclusionRequest(member_id=1))
        await shard.try_delivery(0, 2)
        assert shard.receipted_size
        shard.connect_members((0, 1))
        await shard.reboot_member(0, shard.backups[0, ViewPhase.COMPLETE])
        await shard.reboot_member(1)
        await asyncio.sleep(SETTLING_SECONDS)
        with contextlib.suppress(UnavailableError):
            head = await shard.read_head(0, shard.branch)
            require_promise(head.size >= shard.receipted_size, head.size)

    run_simulation(run_schedule())
