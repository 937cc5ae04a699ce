"""A gate beside a dead replica: what its exclusion needs, and the checks that still follow a reboot."""

import asyncio
from unittest import mock

import pytest

from egressgate.api.exclusion import EXCLUDE_COMMAND, EXCLUDE_MEMBER, ExclusionRequest
from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.signedlog.exclusion import EXCLUSION_FEATURE
from egressgate.signedlog.features import FeatureNegotiator
from egressgate.signedlog.restore_check import RestoreCheck
from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_file_delivery import wait_for_receipt
from tests.unit.gate.test_payload_replication import (
    commit_release,
    delete_files,
    get_node,
    simulate_wide_site,
)

EXCLUDE_LAST = ExclusionRequest(member_id=2)


def get_excluded_ids(site: SimulatedSite) -> tuple[int, ...]:
    return site.gates[0].program.log.excluder.build_report().excluded_ids


def reboot_survivors(site: SimulatedSite) -> None:
    site.gates[2].cut_power()
    for host in site.gates[:2]:
        host.cut_power()
        host.start_process()


@simulate_site()
async def test_survivors_release_after_a_reboot_once_the_default_timeout_has_passed(
    site: SimulatedSite,
) -> None:
    site.gates[2].cut_power()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
    reboot_survivors(site)
    assert set(list_statuses(await site.release_window())) == {"delivered"}


@simulate_site()
async def test_stalled_reply_names_the_command_which_ends_the_stall(site: SimulatedSite) -> None:
    reboot_survivors(site)
    with pytest.raises(UnavailableError, match=f"waits for member 2.*{EXCLUDE_COMMAND}"):
        await site.release_window()
    assert (await site.call_gate("owner", EXCLUDE_MEMBER, EXCLUDE_LAST)).excluded_ids == (2,)
    assert set(list_statuses(await site.release_window())) == {"delivered"}


@simulate_site()
async def test_false_statement_halts_a_log_that_its_witnesses_contradict(site: SimulatedSite) -> None:
    snapshots = [host.drive.take_backup() for host in site.gates]
    await site.release_window()
    for host, snapshot in zip(site.gates[:2], snapshots, strict=False):
        host.restore_backup(snapshot)
    reboot_survivors(site)
    await site.call_gate("owner", EXCLUDE_MEMBER, EXCLUDE_LAST)
    await wait_until(lambda: (leader := site.find_leader()) and leader.program.log.halt_reason)


def test_nobody_is_excluded_while_a_member_lacks_the_feature() -> None:
    handle_probe = FeatureNegotiator._handle_probe

    async def omit_feature(negotiator, *arguments) -> bytes:
        if negotiator._replica.node.member_id == 2:
            negotiator._supported_names -= {EXCLUSION_FEATURE}
        return await handle_probe(negotiator, *arguments)

    async def run_scenario() -> None:
        site = SimulatedSite()
        await site.start_hosts()
        site.gates[2].cut_power()
        await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
        await site.gates[1].process.create_task(site.gates[1].program.prepare_shutdown())
        with pytest.raises(UpgradeNeededError, match="start or replace member 2"):
            await site.call_gate("owner", EXCLUDE_MEMBER, EXCLUDE_LAST)
        assert get_excluded_ids(site) == ()

    with mock.patch.object(FeatureNegotiator, "_handle_probe", omit_feature):
        run_simulation(run_scenario())


@simulate_site()
async def test_verified_leader_does_not_ask_the_member_that_the_command_excludes(site: SimulatedSite) -> None:
    site.gates[1].kill_process()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
    site.gates[2].cut_power()
    site.gates[1].start_process()
    await wait_until(lambda: site.gates[0].program.log.excluder.build_report().awaited_ids)
    await site.call_gate("owner", EXCLUDE_MEMBER, EXCLUDE_LAST)
    await wait_until(
        lambda: (leader := site.find_leader()) and leader.program.log.restore_check.is_checked, 1
    )


@simulate_wide_site
async def test_emptied_survivor_does_not_wait_for_the_excluded_member_to_lack_a_file(
    site: SimulatedSite,
) -> None:
    await commit_release(site)
    await wait_for_receipt(site)
    site.gates[2].cut_power()
    await asyncio.sleep(DEFAULT_EXCLUSION_TIMEOUT_SECONDS + 5)
    for host in (*site.gates, *site.shards):
        host.cut_power()
    delete_files(site.gates[0])
    site.gates[1].restore_backup(EMPTY_BACKUP)
    for host in site.gates[:2]:
        host.start_process()
    await wait_until(lambda: all(get_node(host).is_verified for host in site.gates[:2]), 120)
    assert not site.gates[0].program.log.is_payload_lost(
        0, site.gates[0].program.log.store.files.leaves[0].leaf_index
    )


@simulate_site()
async def test_member_is_not_excluded_before_it_has_said_whether_it_was_restored(site: SimulatedSite) -> None:
    handle_query = RestoreCheck._handle_query

    async def die_before_reply(check: RestoreCheck, *arguments) -> bytes:
        if check._replica.node.member_id == 2:
            asyncio.get_running_loop().call_soon(site.gates[2].cut_power, context=site.world.network.context)
            await asyncio.sleep(1)
        return await handle_query(check, *arguments)

    with mock.patch.object(RestoreCheck, "_handle_query", die_before_reply):
        for host in site.gates:
            host.cut_power()
            host.start_process()
    await asyncio.sleep(2 * DEFAULT_EXCLUSION_TIMEOUT_SECONDS)
    assert not site.gates[2].is_running and get_excluded_ids(site) == ()
    restore_check = site.find_leader().program.log.restore_check
    assert EXCLUDE_COMMAND in restore_check.delay_reason
    await site.call_gate("owner", EXCLUDE_MEMBER, EXCLUDE_LAST)
    await wait_until(lambda: restore_check.is_checked)
