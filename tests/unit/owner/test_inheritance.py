"""The limits and the spend that a successor inherits from several branches or generations."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.ledger.commands import ActivateFormat, Close, SetBudget, SetLifetimeCap, SetReplayKey
from egressgate.owner.recovery import recover_log
from egressgate.owner.session import submit_action
from egressgate.owner.stop import submit_resume
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_move_recovery import release_payloads
from tests.unit.gate.test_owner_recovery import QUARTER_SECONDS, restore_hosts, simulate_owner
from tests.unit.owner.test_successor import BUDGET, commit_successor_of_format_1, lose_release


@simulate_owner
async def test_pending_budget_of_a_lost_successor_is_inherited(site, session) -> None:
    await site.release_window()
    hosts, budget = site.gates + site.shards, SetBudget(epsilon="1", delta="1e-7")
    backups = take_backups(hosts)
    await submit_action(session, await site.fetch_ledger(), budget)
    for _ in range(2):
        restore_hosts(hosts, backups)
        assert (await recover_log(session)).successor is not None
        assert (await site.fetch_ledger()).next_budget == budget


@simulate_owner
async def test_spend_of_two_receipted_branches_adds_up(site, session) -> None:
    await release_payloads(site, 3)
    hosts = site.gates + site.witnesses + site.shards
    common_backups = take_backups(hosts)
    await release_payloads(site, 2)
    branch_backups = take_backups(site.gates)
    restore_hosts(hosts, common_backups)
    await asyncio.sleep(10)
    for age_days in (0, 1):
        await release_payloads(site, age_days)
    restore_hosts(site.gates, branch_backups)
    await recover_log(session)
    ledger = await site.fetch_ledger()
    assert ledger.earlier_rho == 2 * ledger.period.rho_cap

    # The next successor reads the same conflicting branch, and must not add its spend again.
    await asyncio.sleep(30)
    backups = take_backups(site.gates + site.shards)
    await submit_resume(session, None)
    restore_hosts(site.gates + site.shards, backups)
    assert (await recover_log(session)).successor is not None
    assert (await site.fetch_ledger()).earlier_rho == ledger.earlier_rho


async def check_branch_within_the_receipted_size(site, session, gate_run_count: int) -> None:
    await release_payloads(site, 5)
    hosts, budget = site.gates + site.witnesses + site.shards, replace(BUDGET, epsilon="4")
    common_backups = take_backups(hosts)
    await release_payloads(site, 4)
    with mock.patch.object(type(session.archive), "store_command"):  # Only the shard keeps this command.
        await submit_action(session, await site.fetch_ledger(), budget)
    await asyncio.sleep(10)
    branch_backups = take_backups(site.shards)
    restore_hosts(hosts, common_backups)
    await asyncio.sleep(10)
    await submit_action(session, await site.fetch_ledger(), BUDGET)
    for age_days in range(gate_run_count):
        await release_payloads(site, age_days)
    restore_hosts(site.shards, branch_backups)
    await recover_log(session)
    ledger = await site.fetch_ledger()
    assert ledger.earlier_rho == 2 * ledger.period.rho_cap and ledger.budget == BUDGET


@simulate_owner
async def test_spend_of_a_branch_of_equal_size_is_inherited(site, session) -> None:
    await check_branch_within_the_receipted_size(site, session, gate_run_count=1)


@simulate_owner
async def test_spend_of_a_shorter_branch_is_inherited(site, session) -> None:
    await check_branch_within_the_receipted_size(site, session, gate_run_count=4)


@simulate_owner
async def test_earlier_rho_of_a_lost_cap_adds_to_the_spend_of_its_generation(site, session) -> None:
    await lose_release(site)
    await commit_successor_of_format_1(site, session)
    await asyncio.sleep(5)
    site.world.time_offset_seconds += QUARTER_SECONDS
    await submit_action(session, await site.fetch_ledger(), ActivateFormat(format=2))
    await asyncio.sleep(5)
    backups, ledger = take_backups(site.gates + site.shards), await site.fetch_ledger()
    cap = SetLifetimeCap(epsilon="100", delta="1e-6", earlier_rho=3 * ledger.period.rho_cap)
    await submit_action(session, ledger, cap)
    restore_hosts(site.gates + site.shards, backups)
    await recover_log(session)
    assert (await site.fetch_ledger()).lifetime_cap.earlier_rho == 4 * ledger.period.rho_cap


@simulate_owner
async def test_repeated_recovery_reports_that_the_successor_is_still_paused(site, session) -> None:
    await lose_release(site)
    await recover_log(session)
    assert (await recover_log(session)).is_stopped
    await submit_resume(session, None)
    assert not (await recover_log(session)).is_stopped


@simulate_owner
async def test_spend_of_a_branch_that_returns_after_the_recovery_is_added(site, session) -> None:
    await release_payloads(site, 3)
    hosts = site.gates + site.witnesses + site.shards
    common_backups = take_backups(hosts)
    await release_payloads(site, 2)
    branch_backups = take_backups(site.shards)
    restore_hosts(hosts, common_backups)
    await asyncio.sleep(10)
    await lose_release(site)
    await recover_log(session)
    restore_hosts(site.shards, branch_backups)
    await recover_log(session)
    ledger = await site.fetch_ledger()
    assert ledger.earlier_rho == 2 * ledger.period.rho_cap


@simulate_owner
async def test_spend_of_a_refilled_branch_adds_to_the_forfeit_of_a_lost_branch(site, session) -> None:
    await release_payloads(site, 3)
    hosts = site.gates + site.witnesses + site.shards
    common_backups = take_backups(hosts)
    await release_payloads(site, 2)
    branch_backups = take_backups(site.shards)
    restore_hosts(hosts, common_backups)
    await asyncio.sleep(10)
    gate_backups = take_backups(site.gates)
    for age_days in (0, 1):
        await release_payloads(site, age_days)
    restore_hosts(site.gates, gate_backups)
    restore_hosts(site.shards, branch_backups)
    await recover_log(session)
    ledger = await site.fetch_ledger()
    assert ledger.earlier_rho == 2 * ledger.period.rho_cap


@pytest.mark.parametrize("lost_run_count", [0, 1])
def test_late_entries_within_the_declared_end_cost_nothing(lost_run_count: int, tmp_path) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        await release_payloads(site, 5)
        backups = take_backups(site.gates + site.shards)
        await release_payloads(site, 4)
        late_backups = take_backups(site.shards)
        for age_days in range(lost_run_count):
            await release_payloads(site, age_days)
        restore_hosts(site.gates + site.shards, backups)
        await recover_log(session)
        earlier_rho = (await site.fetch_ledger()).earlier_rho
        restore_hosts(site.shards, late_backups)
        assert (await recover_log(session)).successor is None
        assert (await site.fetch_ledger()).earlier_rho == earlier_rho
        # The next successor forfeits the period once, and does not count them as another branch.
        await asyncio.sleep(30)
        backups = take_backups(site.gates + site.shards)
        await submit_resume(session, None)
        restore_hosts(site.gates + site.shards, backups)
        assert (await recover_log(session)).successor is not None
        ledger = await site.fetch_ledger()
        assert ledger.earlier_rho == ledger.period.rho_cap

    run_scenario(tmp_path)


@pytest.mark.parametrize("is_logged", [True, False], ids=["logged", "archived"])
@pytest.mark.parametrize("newest_key", ["b" * 64, None], ids=["replaced", "removed"])
def test_successor_has_the_newest_replay_key(tmp_path, newest_key: str | None, is_logged: bool) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        hosts = site.gates + site.shards
        for action in (ActivateFormat(format=4), SetReplayKey(public_key="a" * 64)):
            await submit_action(session, await site.fetch_ledger(), action)
        backups = take_backups(hosts)
        await submit_action(session, await site.fetch_ledger(), SetReplayKey(public_key=newest_key))
        if is_logged:
            backups = take_backups(hosts)
            await site.release_window()
        for _ in range(2):  # The second recovery has lost the first successor.
            restore_hosts(hosts, backups)
            assert (await recover_log(session)).successor is not None
            assert (await site.fetch_ledger()).replay_key == newest_key

    run_scenario(tmp_path)


@simulate_owner
async def test_closed_site_with_a_replay_key_gets_a_successor(site, session) -> None:
    for action in (ActivateFormat(format=4), SetReplayKey(public_key="a" * 64)):
        await submit_action(session, await site.fetch_ledger(), action)
    backups = take_backups(hosts := site.gates + site.shards)
    await submit_action(session, await site.fetch_ledger(), Close())
    restore_hosts(hosts, backups)
    assert (await recover_log(session)).successor is not None
    assert (await site.fetch_ledger()).is_closed
