"""A recovery that has lost only releases pays for those, and keeps the rest of the budget and the policy."""

import asyncio
import datetime
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.errors import RefusedError, UnavailableError
from egressgate.ledger.commands import (
    ActivateFormat,
    Close,
    Erase,
    Pause,
    SetLifetimeCap,
    SetReplayKey,
    SetRetention,
    Withdraw,
)
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner.policy import build_approval
from egressgate.owner.recovery import RecoverySettings, build_next_roster, command, recover_log
from egressgate.owner.session import submit_action
from egressgate.owner.stop import submit_resume
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.privacy.plan import decode_plan
from tests.support.site_log import START_DATE
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    fetch_withdrawals,
    restore_hosts,
    simulate_owner,
)
from tests.unit.gate.test_recovery import start_new_witnesses
from tests.unit.owner.test_successor import BUDGET, lose_release

OLD_DATE = START_DATE - datetime.timedelta(days=20)


@simulate_owner
async def test_one_lost_night_costs_at_most_two_and_the_next_window_is_released(site, session) -> None:
    await submit_action(session, await site.fetch_ledger(), replace(BUDGET, lookback_days=2))
    await site.release_window(2)
    night_rho = (await site.fetch_ledger()).period.rho_spent
    await lose_release(site)
    successor, ledger = (await recover_log(session)).successor, await site.fetch_ledger()
    assert (successor.full_forfeit_reasons, successor.forfeited_until) == ((), None)
    assert night_rho <= successor.forfeited_rho <= 2 * night_rho
    assert ledger.period.rho_spent == ledger.earlier_rho == 2 * night_rho + successor.forfeited_rho
    assert (successor.closed_through, await fetch_withdrawals(session)) == (START_DATE, set())
    await submit_resume(session, None)
    assert list_statuses(await site.release_window()) == ["refused"] * 2
    site.world.time_offset_seconds += SECONDS_PER_DAY
    assert list_statuses(await site.release_window(-1)) == ["delivered"] * 2


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("are_commands_lost", [False, True])
def test_acknowledged_commands_carry_over(tmp_path, are_commands_lost: bool, is_closed: bool) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        await submit_action(session, await site.fetch_ledger(), ActivateFormat(format=4))
        await site.release_window(1)
        backups = take_backups(hosts := site.gates + site.shards)
        deletions = {
            Withdraw(first_window=OLD_DATE, last_window=OLD_DATE, queries=("tasks",)),
            Erase(first_window=OLD_DATE, last_window=OLD_DATE),
        }
        settings = [
            SetRetention(days=30),
            SetRetention(days=400),
            SetReplayKey(public_key="a" * 64),
            SetLifetimeCap(epsilon="100", delta="1e-6"),
        ]
        for action in [*sorted(deletions, key=str), *settings, *[Close()] * is_closed]:
            await submit_action(session, await site.fetch_ledger(), action)
        expected = await site.fetch_ledger()
        await asyncio.sleep(5)
        if not are_commands_lost:
            backups = take_backups(hosts)
        # A closed site logs no release.
        await (
            submit_action(session, expected, SetRetention(days=400)) if is_closed else site.release_window()
        )
        restore_hosts(hosts, backups)

        successor, ledger = (await recover_log(session)).successor, await site.fetch_ledger()
        is_bounded = not (are_commands_lost or is_closed)
        assert (successor.full_forfeit_reasons == ()) == is_bounded
        unmerged = set() if is_bounded else {Withdraw(last_window=START_DATE)}
        assert await fetch_withdrawals(session) == deletions | unmerged
        assert (ledger.erasure_policy, ledger.is_closed) == (expected.erasure_policy, is_closed)
        assert ledger.replay_key == (None if is_closed else "a" * 64)
        assert (ledger.budget, ledger.plan, ledger.lifetime_cap.epsilon) == (BUDGET, expected.plan, "100")

    run_scenario(tmp_path)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_pending_plan_stays_pending(tmp_path, is_interrupted: bool) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        await site.release_window(2)
        ledger = await site.fetch_ledger()
        approval = build_approval(replace(decode_plan(ledger.plan), privacy_unit="other_id"))
        await submit_action(session, ledger, *approval)
        await lose_release(site)
        if is_interrupted:
            with (
                mock.patch.object(command, "report_successor", side_effect=UnavailableError("timeout")),
                pytest.raises(UnavailableError, match=r"^timeout$"),
            ):
                await recover_log(session)
        assert (await recover_log(session)).successor.forfeited_until is None
        successor = await site.fetch_ledger()
        assert (successor.plan, successor.next_plan) == (ledger.plan, approval[1])
        assert not (session.archive.directory / "pending-plan.json").exists()

    run_scenario(tmp_path)


@simulate_owner
async def test_resume_waits_for_the_second_decision(site, session) -> None:
    await lose_release(site)
    with (
        mock.patch.object(command, "report_successor", side_effect=UnavailableError("timeout")),
        pytest.raises(UnavailableError, match=r"^timeout$"),
    ):
        await recover_log(session)
    with pytest.raises(RefusedError, match="gate recover"):
        await submit_resume(session, None)
    assert (await recover_log(session)).successor.forfeited_rho > 0
    await submit_resume(session, None)


@simulate_owner
async def test_declined_successor_does_not_start_and_shows_the_final_cost(site, session) -> None:
    await lose_release(site)
    preview = await recover_log(session, RecoverySettings(accepts_successor=lambda _: False))
    assert preview.is_preview and (await site.fetch_ledger()).chain.roster.generation == 0
    assert (await recover_log(session)).successor == preview.successor


@simulate_owner
async def test_stated_highest_budget_is_forfeited(site, session) -> None:
    await lose_release(site)
    successor = (await recover_log(session, RecoverySettings(highest_epsilon="20"))).successor
    ledger = await site.fetch_ledger()
    assert successor.full_forfeit_reasons == ("stale-archive",)
    assert (ledger.earlier_rho, ledger.budget) == (compute_rho_cap("20", "1e-6"), BUDGET)


@simulate_owner
async def test_archive_with_a_gap_bounds_nothing(site, session) -> None:
    """Another copy of the archive has signed that command, and so can have signed a lost one."""
    await site.submit_action(Pause())
    await submit_resume(session, None)
    await lose_release(site)
    assert (await recover_log(session)).successor.full_forfeit_reasons == ("stale-archive",)


@simulate_owner
async def test_restored_witnesses_bound_nothing(site, session) -> None:
    await site.release_window(1)
    backups = take_backups(hosts := site.gates + site.witnesses)
    shard_backups = take_backups(site.shards)
    await submit_action(session, await site.fetch_ledger(), BUDGET)
    restore_hosts(hosts + site.shards, backups + shard_backups)
    assert "restored-witnesses" in (await recover_log(session)).successor.full_forfeit_reasons


@simulate_owner
async def test_bounded_forfeit_waits_for_an_agreed_time(site, session) -> None:
    await lose_release(site)
    for host in site.gates:
        host.clock_skew_seconds = 40 * SECONDS_PER_DAY
    recovery = await recover_log(session)
    assert recovery.successor is None and "correct their clocks" in recovery.unfinished_reason
    for host in site.gates:
        host.clock_skew_seconds = 0
    assert (await recover_log(session)).successor.closed_through == START_DATE


@simulate_owner
async def test_quorum_of_standard_witnesses_bounds_nothing(site, session) -> None:
    witnesses = tuple(replace(witness, is_standard=True) for witness in start_new_witnesses(site))
    chain = session.archive.read_chain()
    note = build_next_roster(chain, witnesses=witnesses).sign_note(site.keys.owner_key)
    for witness in witnesses:  # Their operators register the log.
        await send_endorsed_chain(session.client.http, witness.url, (*chain.notes, note))
    await session.submit_roster(note)
    await lose_release(site)
    recovery = await recover_log(session, RecoverySettings(accepts_successor=lambda _: False))
    assert recovery.successor.full_forfeit_reasons == ("standard-quorum",)
