"""The record with which `gate recover` begins a successor log."""

import asyncio
import dataclasses
import json
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import Bootstrap
from egressgate.api.recovery_facts import READ_RECOVERY_FACTS
from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.ledger.commands import Action, SetBudget, Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.owner.recovery import recover_log
from egressgate.owner.recovery.refill import build_successor_roster
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.signer import (
    SignatureNeededError,
    Signer,
    read_unsigned_statement,
    write_detached_signature,
)
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.signedlog.draft import Draft
from tests.support.site_log import START_DATE
from tests.support.successor import build_start, list_opening_actions
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_mirror_check import skip_mirror_check, take_backups
from tests.unit.gate.test_owner_recovery import (
    QUARTER_SECONDS,
    fetch_withdrawals,
    kill_hosts,
    open_session,
    restore_hosts,
    simulate_owner,
    start_hosts,
)

BUDGET = SetBudget(epsilon="8", delta="1e-6")
WEEKLY_BUDGET = SetBudget(epsilon="1", delta="1e-6", period_length="week")


async def lose_release(site: SimulatedSite) -> None:
    await site.release_window(1)
    hosts = site.gates + site.shards
    backups = take_backups(hosts)
    await site.release_window()
    restore_hosts(hosts, backups)


async def sign_actions(session: LogSession, actions: list[tuple[Action, bytes]]) -> Bootstrap:
    reply = await session.call_endpoint(gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest())
    chain = session.archive.read_chain()
    roster = build_successor_roster(chain, reply.recovery.last_witnessed)
    return sign_bootstrap(session.signer, session.archive, chain.notes, roster, actions)


async def commit_successor_of_format_1(site: SimulatedSite, session: LogSession) -> None:
    bootstrap, draft = await sign_actions(session, [(BUDGET, b"")]), Draft(SiteLedger())
    draft.add_leaves([build_genesis_leaf(bootstrap.roster_notes)])
    draft.add_entry(CommandEntry(time=0, command=bootstrap.commands[0][0]))
    await site.find_leader().program.log.start_generation(draft)


def write_deferred_budget(session: LogSession, origin: str, bootstrap_command_count: int) -> Path:
    fields = {
        "format": 1,
        "refilled_count": 0,
        "successor": {"origin": origin, "cause": None, "lost_entry_count": 2},
        "bootstrap_command_count": bootstrap_command_count,
        "next_budget": msgspec.to_builtins(WEEKLY_BUDGET),
    }
    (path := session.archive.directory / "unfinished-recovery.json").write_text(json.dumps(fields))
    return path


@simulate_owner
async def test_one_batch_of_detached_signatures_stays_valid_for_a_quarter(site, session) -> None:
    await submit_action(
        session, await site.fetch_ledger(), Withdraw(first_window=START_DATE, queries=("tasks",))
    )
    await lose_release(site)
    directory = session.archive.directory
    session = dataclasses.replace(session, signer=Signer(directory / "no-keys", directory))
    with pytest.raises(SignatureNeededError) as caught:
        await recover_log(session)
    for file in caught.value.statement_files:
        write_detached_signature(read_unsigned_statement(file), file, site.keys.owner_key)
    site.world.time_offset_seconds += QUARTER_SECONDS
    successor, ledger = (await recover_log(session)).successor, await site.fetch_ledger()
    assert successor.closed_through == convert_to_date(int(site.world.get_time_seconds()))
    assert successor.forfeited_until is None and str(convert_to_date(ledger.period.end)) == "2027-07-01"
    assert 0 < ledger.period.rho_spent == successor.forfeited_rho < ledger.earlier_rho


@simulate_owner
async def test_each_timed_out_command_at_one_sequence_number_counts(site, session) -> None:
    ledger, hosts = await site.fetch_ledger(), site.gates + site.shards
    withdrawal = Withdraw(last_window=START_DATE)
    kill_hosts(hosts)
    for action in (replace(BUDGET, epsilon="50"), withdrawal, replace(BUDGET, epsilon="6")):
        with pytest.raises(UnavailableError):
            await submit_action(session.limit_time(1), ledger, action)
    restore_hosts(hosts)
    await recover_log(session)
    ledger = await site.fetch_ledger()
    assert (ledger.budget.epsilon, await fetch_withdrawals(session)) == ("6", {withdrawal})
    assert ledger.earlier_rho == compute_rho_cap("50", "1e-6")


@simulate_owner
async def test_gate_refuses_a_successor_that_forfeits_less_than_its_own_log_shows(site, session) -> None:
    await lose_release(site)
    with pytest.raises(RefusedError, match="must include its forfeit"):
        await session.call_endpoint(gate.START_SUCCESSOR, await sign_actions(session, [(BUDGET, b"")]))
    ledger = await site.fetch_ledger()
    start = build_start(ledger)
    start = replace(start, forfeit=replace(start.forfeit, forfeited_until=ledger.period.end - 1))
    bootstrap = await sign_actions(session, list_opening_actions(start, ledger.plan))
    with pytest.raises(ConflictError, match="entries that the successor omits"):
        await session.call_endpoint(gate.START_SUCCESSOR, bootstrap)


@simulate_owner
async def test_successor_of_format_1_takes_no_budget_before_its_first_period(site, session) -> None:
    await lose_release(site)
    for host in site.gates:
        host.clock_skew_seconds = -3600
    await commit_successor_of_format_1(site, session)
    with pytest.raises(UnavailableError, match="first period"):
        await submit_action(session.limit_time(30), await site.fetch_ledger(), WEEKLY_BUDGET)
    for host in site.gates:
        host.clock_skew_seconds = 0
    await submit_action(session, await site.fetch_ledger(), WEEKLY_BUDGET)
    assert str(convert_to_date((await site.fetch_ledger()).period.end)) == "2027-04-01"


@pytest.mark.parametrize("has_later_budget", [False, True])
def test_recovery_logs_the_budget_that_0_4_0_deferred(tmp_path: Path, has_later_budget: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await lose_release(site)
        await commit_successor_of_format_1(site, session)
        await asyncio.sleep(5)
        ledger = await site.fetch_ledger()
        path = write_deferred_budget(session, ledger.chain.roster.origin, bootstrap_command_count=1)
        if has_later_budget:
            await submit_action(session, ledger, BUDGET)
        await recover_log(session)
        assert (await site.fetch_ledger()).next_budget == (None if has_later_budget else WEEKLY_BUDGET)
        assert not path.exists()

    run_scenario()


@simulate_owner
async def test_refused_run_of_0_4_0_defers_no_budget_to_a_later_successor(site, session) -> None:
    await lose_release(site)
    origin = session.archive.read_chain().enrolment.format_origin(1)
    path = write_deferred_budget(session, origin, bootstrap_command_count=2)
    await recover_log(session)
    assert (await site.fetch_ledger()).next_budget is None and not path.exists()


@pytest.mark.parametrize("changes_leader", [False, True])
def test_conflicting_mirror_vetoes_and_its_withdrawal_is_covered(
    tmp_path: Path, changes_leader: bool
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, lost_session = open_session(site, tmp_path / "kept"), open_session(site, tmp_path / "lost")
        hosts, withdrawal = site.gates + site.witnesses, Withdraw(last_window=START_DATE)
        await asyncio.sleep(5)
        backups = take_backups(hosts)
        for action in (replace(BUDGET, epsilon="2"), withdrawal):
            await submit_action(lost_session, await site.fetch_ledger(), action)
        kill_hosts(site.shards)
        restore_hosts(hosts, backups)
        await asyncio.sleep(120)
        with skip_mirror_check():
            await submit_action(session, await site.fetch_ledger(), replace(BUDGET, lookback_days=3))
        start_hosts(site.shards)
        call_gate, pending_transfers = session.client.call, [True] * changes_leader

        async def transfer_before_read(endpoint, *arguments):
            if endpoint is READ_RECOVERY_FACTS and pending_transfers and pending_transfers.pop():
                await site.find_leader().program.log.transfer_leadership()
                await asyncio.sleep(5)
            return await call_gate(endpoint, *arguments)

        session.client.call = transfer_before_read
        assert "fork" in (await recover_log(session)).successor.full_forfeit_reasons
        ledger = await site.fetch_ledger()
        assert ledger.is_paused and ledger.budget == replace(BUDGET, lookback_days=3)
        assert await fetch_withdrawals(session) == {withdrawal}

    run_scenario()
