"""The policy of a successor after commands whose outcome is unknown."""

from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_changes import _check_no_command_is_lost
from egressgate.errors import RefusedError, UnavailableError
from egressgate.ledger.commands import Action, Close, Command, Resume, SetBudget, Withdraw
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.owner.client import Owner
from egressgate.owner.policy import build_approval
from egressgate.owner.recovery import Successor
from egressgate.owner.session import LogSession, fetch_policy, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.privacy.plan import decode_plan
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    open_session,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
)

BUDGET = SetBudget(epsilon="8", delta="1e-6")


async def archive_unsent_actions(
    site: SimulatedSite, session: LogSession, actions: list[tuple[Action, bytes]], has_log_time: bool = True
) -> None:
    ledger = await site.fetch_ledger()
    roster = ledger.chain.roster
    for sequence, (action, payload) in enumerate(actions, ledger.next_sequence):
        note = Command(origin=roster.origin, sequence=sequence, action=action).sign_note(site.keys.owner_key)
        copy = CommandCopy(note=note, payload=payload, log_time=ledger.time * has_log_time)
        session.archive.store_command(roster.generation, copy)


async def start_successor(site: SimulatedSite, session: LogSession) -> Successor:
    restore_hosts(site.gates + site.shards)
    return (await recover_site(site, session)).successor


@pytest.mark.parametrize("has_log_time", [True, False], ids=["current", "archive_of_0_3_0"])
@pytest.mark.parametrize(
    ("changes", "expected_changes"),
    [
        ([{"epsilon": "1", "period_length": "month", "delta": "1e-5"}], {"epsilon": "1"}),
        ([{"epsilon": "9", "lookback_days": 1}], {"lookback_days": 1}),
        ([{"epsilon": "80"}, {"epsilon": "80"}], {}),
        ([{"lookback_days": 300, "runs_per_period": 1000, "payload_cap_bytes": 10**9}], {}),
        ([{"runs_per_period": 9, "payload_cap_bytes": 99}], {"runs_per_period": 9, "payload_cap_bytes": 99}),
    ],
)
def test_successors_take_the_stricter_value_of_each_budget_field(
    tmp_path: Path, changes: list[dict], expected_changes: dict, has_log_time: bool
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await submit_action(session, await site.fetch_ledger(), BUDGET)
        actions = [(replace(BUDGET, **change), b"") for change in changes]
        await archive_unsent_actions(site, session, actions, has_log_time)
        for expected_names in (("set-budget",) * has_log_time, ()):
            assert (await start_successor(site, session)).unacknowledged_commands == expected_names
            ledger = await site.fetch_ledger()
            assert (ledger.next_budget or ledger.budget) == replace(BUDGET, **expected_changes)
            assert ledger.is_paused

    run_scenario()


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_successors_have_the_plan_that_was_acknowledged_last(tmp_path: Path, is_acknowledged: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, ledger = open_session(site, tmp_path), await site.fetch_ledger()
        approval = build_approval(replace(decode_plan(ledger.plan), privacy_unit="other_id"))
        if is_acknowledged:
            await submit_action(session, ledger, *approval)
        else:
            await archive_unsent_actions(site, session, [approval])
        expected_plan = approval[1] if is_acknowledged else ledger.plan
        for _ in range(2):
            await start_successor(site, session)
            ledger = await site.fetch_ledger()
            assert (ledger.plan, ledger.is_paused) == (expected_plan, True)

    run_scenario()


@simulate_owner
async def test_successor_omits_a_closure_that_was_never_sent(site: SimulatedSite, session: LogSession):
    await archive_unsent_actions(site, session, [(Close(), b"")])
    assert (await start_successor(site, session)).unacknowledged_commands == ("close",)
    ledger = await site.fetch_ledger()
    assert (ledger.is_paused, ledger.is_closed) == (True, False)
    await submit_action(session, ledger, Resume())
    assert (await start_successor(site, session)).unacknowledged_commands == ()
    ledger = await site.fetch_ledger()
    assert (ledger.is_paused, ledger.is_closed) == (True, False)


@simulate_owner
async def test_successors_repeat_a_closure_that_the_gate_has_shown(site: SimulatedSite, session: LogSession):
    await archive_unsent_actions(site, session, [(Close(), b"")])
    await site.submit_action(Close())
    assert (await fetch_policy(session)).ledger.is_closed
    for expected_names in (("close",), ()):
        assert (await start_successor(site, session)).unacknowledged_commands == expected_names
        assert (await site.fetch_ledger()).is_closed


async def restore_gate_without_closure(site: SimulatedSite, session: LogSession) -> None:
    """Leave the witnesses stopped, so that the gate does not halt."""
    backups = take_backups(site.gates + site.shards)
    await archive_unsent_actions(site, session, [(Close(), b"")])
    await site.submit_action(Close())
    assert (await fetch_policy(session)).ledger.is_closed
    kill_hosts(site.witnesses)
    restore_hosts(site.gates + site.shards, backups)


@simulate_owner
async def test_no_command_overwrites_a_closure_that_the_gate_has_shown(
    site: SimulatedSite, session: LogSession
):
    await restore_gate_without_closure(site, session)
    ledger = await site.fetch_ledger()
    with pytest.raises(UnavailableError):
        await submit_action(session.limit_time(5), ledger, Close())
    with pytest.raises(RefusedError, match="closed this site"):
        await submit_action(session.limit_time(5), ledger, Resume())
    start_hosts(site.witnesses)
    await start_successor(site, session)
    assert (await site.fetch_ledger()).is_closed


@simulate_owner
async def test_override_is_refused_without_a_closure_that_the_gate_has_shown(
    site: SimulatedSite, session: LogSession
):
    await restore_gate_without_closure(site, session)
    with pytest.raises(RefusedError, match="lost commands"):
        await _check_no_command_is_lost(session)


@simulate_owner
async def test_successor_omits_a_closure_that_0_3_0_never_sent(site: SimulatedSite, session: LogSession):
    await archive_unsent_actions(site, session, [(Close(), b"")], has_log_time=False)
    await start_successor(site, session)
    assert not (await site.fetch_ledger()).is_closed


@simulate_owner
async def test_command_of_0_3_0_keeps_a_closure_that_the_gate_has_shown(
    site: SimulatedSite, session: LogSession
):
    await restore_gate_without_closure(site, session)
    await archive_unsent_actions(site, session, [(BUDGET, b"")], has_log_time=False)  # It timed out.
    assert session.archive.has_lost_pause(await site.fetch_ledger())
    with pytest.raises(RefusedError, match=r"move away \S*closures/0\.json"):
        await _check_no_command_is_lost(session)
    start_hosts(site.witnesses)
    for _ in range(2):
        await start_successor(site, session)
        assert (await site.fetch_ledger()).is_closed


@pytest.mark.parametrize("is_closure", [False, True])
def test_restriction_is_signed_again_after_a_timed_out_command(tmp_path: Path, is_closure: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, sequence = open_session(site, tmp_path), (await site.fetch_ledger()).next_sequence
        owner = mock.Mock(run_operation=lambda operation, **_: operation(session))

        async def fetch_outdated_base(session: LogSession) -> SiteLedger:
            ledger = await fetch_command_base(session)
            if ledger.next_sequence == sequence:
                await site.submit_action(BUDGET)
            return ledger

        module = "client" if is_closure else "withdrawal"
        with mock.patch(f"egressgate.owner.{module}.fetch_command_base", fetch_outdated_base):
            await (Owner.close_site(owner) if is_closure else Owner.withdraw_releases(owner, Withdraw()))
        (copy,) = session.archive.list_commands(0, sequence)
        assert (copy.command.sequence, type(copy.command.action)) == (
            sequence + 1,
            Close if is_closure else Withdraw,
        )
        assert copy.acknowledgement is not None

    run_scenario()
