"""A detached signature is valid for the state and the days that its signer saw, and for no others."""

import asyncio
import shutil
from collections.abc import Awaitable
from pathlib import Path

import pytest

from egressgate.api import gate
from egressgate.errors import ConflictError, RefusedError, UpgradeNeededError
from egressgate.ledger.commands import Command, Pause, SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner.archive import Archive
from egressgate.owner.session import COMMAND_VALIDITY_DAYS, LogSession, submit_action
from egressgate.owner.signer import (
    UNSIGNED_DIRECTORY_NAME,
    SignatureNeededError,
    Signer,
    read_unsigned_statement,
    write_detached_signature,
)
from egressgate.owner.stop import submit_pause, submit_resume, submit_stop
from egressgate.owner.withdrawal import submit_withdrawal
from tests.support.site_log import START_DATE
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import restore_hosts
from tests.unit.gate.test_policy_version import create_owner
from tests.unit.gate.test_stop import DELIVERED, REFUSED

RAISED_BUDGET = SetBudget(epsilon="50", delta="1e-6")


def open_offline_session(site: SimulatedSite, directory: Path) -> LogSession:
    archive = Archive(directory, site.keys.ledger.chain.anchor)
    archive.extend_chain(site.bootstrap.roster_notes)
    signer = Signer(directory / "keys", directory)
    return LogSession(create_owner(site), signer, archive, asyncio.get_running_loop().time() + 60)


async def sign_offline(site: SimulatedSite, first_run: Awaitable[object]) -> gate.CommandRequest:
    with pytest.raises(SignatureNeededError) as caught:
        await first_run
    (file,) = caught.value.statement_files
    write_detached_signature(command := read_unsigned_statement(file), file, site.keys.owner_key)
    return gate.CommandRequest(command=command.sign_note(site.keys.owner_key))


async def raise_budget(site: SimulatedSite, directory: Path) -> None:
    await submit_action(open_offline_session(site, directory), await site.fetch_ledger(), RAISED_BUDGET)


def test_signature_is_accepted_on_its_last_day(tmp_path: Path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        site.world.time_offset_seconds += 100 * SECONDS_PER_DAY  # The log's own time is old.
        await sign_offline(site, raise_budget(site, tmp_path))
        site.world.time_offset_seconds += COMMAND_VALIDITY_DAYS * SECONDS_PER_DAY
        await raise_budget(site, tmp_path)
        assert (await site.fetch_ledger()).budget == RAISED_BUDGET

    run_scenario()


@pytest.mark.parametrize("skew_seconds", [0, 3600])
def test_expired_signature_is_refused_and_a_new_one_is_requested(tmp_path: Path, skew_seconds: int) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        ledger = await site.fetch_ledger()
        site.world.time_offset_seconds += ledger.period.end - ledger.time - SECONDS_PER_DAY
        request = await sign_offline(site, raise_budget(site, tmp_path))
        site.world.time_offset_seconds += (COMMAND_VALIDITY_DAYS + 1) * SECONDS_PER_DAY
        for host in site.witnesses:  # Without an agreed time, no entry's time leaves the ended period.
            host.clock_skew_seconds = skew_seconds
        with pytest.raises(RefusedError, match="expired on 2027-04-15"):
            await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
        assert await sign_offline(site, raise_budget(site, tmp_path)) != request
        await raise_budget(site, tmp_path)
        assert (await site.fetch_ledger()).budget == RAISED_BUDGET

    run_scenario()


@pytest.mark.parametrize("skew_days", [-400, 400])
def test_wrong_clock_of_the_leader_does_not_change_the_expiry(tmp_path: Path, skew_days: int) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        site.world.time_offset_seconds += 30 * SECONDS_PER_DAY
        site.find_leader().clock_skew_seconds = skew_days * SECONDS_PER_DAY
        request = await sign_offline(site, raise_budget(site, tmp_path))
        day = int(site.world.get_time_seconds()) // SECONDS_PER_DAY + COMMAND_VALIDITY_DAYS + 1
        assert f'"expires_at":{day * SECONDS_PER_DAY}' in request.command

    run_scenario()


def test_signatures_from_before_a_restore_of_every_group_take_no_effect(tmp_path: Path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        hosts, lost, restored = (
            site.gates + site.witnesses + site.shards,
            tmp_path / "lost",
            tmp_path / "restored",
        )
        backups = take_backups(hosts)
        await submit_stop(open_offline_session(site, lost))
        resume = await sign_offline(site, submit_resume(open_offline_session(site, lost), None))
        await submit_resume(open_offline_session(site, lost), None)
        budget = await sign_offline(site, raise_budget(site, lost))

        restore_hosts(hosts, backups)
        await submit_stop(open_offline_session(site, restored))
        shutil.copytree(lost / UNSIGNED_DIRECTORY_NAME, restored / UNSIGNED_DIRECTORY_NAME)
        await sign_offline(site, submit_resume(open_offline_session(site, restored), None))
        with pytest.raises(RefusedError, match="the stop in force"):
            await site.call_gate("owner", gate.SUBMIT_COMMAND, resume)
        assert list_statuses(await site.release_window()) == REFUSED

        await submit_resume(open_offline_session(site, restored), None)
        with pytest.raises(ConflictError, match="previous_sha256"):
            await site.call_gate("owner", gate.SUBMIT_COMMAND, budget)
        assert list_statuses(await site.release_window()) == DELIVERED

    run_scenario()


def test_stop_without_witnesses_needs_no_signature(tmp_path: Path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        for host in site.witnesses:
            host.kill_process()
        session = open_offline_session(site, tmp_path)
        result = await submit_pause(session, await submit_stop(session))
        assert result.has_stop_entry and not result.is_signed and "witness" in result.delay_reason
        assert asyncio.get_running_loop().time() < session.deadline - 50

    run_scenario()


def test_repeating_a_withdrawal_with_its_range_needs_no_second_signature(tmp_path: Path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_offline_session(site, tmp_path)
        await sign_offline(site, submit_withdrawal(session, Withdraw()))
        proof = await submit_withdrawal(session, Withdraw())
        site.world.time_offset_seconds += 30 * SECONDS_PER_DAY
        assert (await submit_withdrawal(session, Withdraw(last_window=START_DATE))).entry == proof.entry
        with pytest.raises(SignatureNeededError):
            await submit_withdrawal(session, Withdraw())

    run_scenario()


@simulate_site(log_format=3)
async def test_owner_of_an_earlier_version_is_told_to_upgrade(site: SimulatedSite) -> None:
    ledger = await site.fetch_ledger()
    command = Command(origin=ledger.chain.roster.origin, sequence=ledger.next_sequence, action=Pause())
    request = gate.CommandRequest(command=command.sign_note(site.keys.owner_key))
    with pytest.raises(UpgradeNeededError, match="the log has format 3"):
        await site.call_gate("owner", gate.SUBMIT_COMMAND, request)
