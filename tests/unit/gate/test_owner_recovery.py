"""`gate recover`, from the owner's archive, after moves, earlier successors and interruptions."""

import asyncio
import dataclasses
import datetime
import functools
import json
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.recovery_facts import READ_RECOVERY_FACTS, FactsQuery
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.commands import Close, Pause, Resume, SetBudget, SetLifetimeCap, Withdraw
from egressgate.ledger.period import compute_period_bounds
from egressgate.ledger.roster import Mirror
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.budget_steps import LimitChange
from egressgate.owner.limits import submit_limits
from egressgate.owner.recovery import Recovery, RecoverySettings, build_next_roster, recover_log
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.signer import (
    SignatureNeededError,
    Signer,
    read_unsigned_statement,
    write_detached_signature,
    write_key_file,
)
from egressgate.owner.stop import submit_resume
from egressgate.releaser.sending.verification import verify_reply
from egressgate.shard.replica import ShardSettings
from egressgate.shard.service import ShardService
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import Note, parse_note
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.support.site_log import START_DATE, START_TIME_SECONDS, VENDOR_KEY, derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import skip_mirror_check, take_backups
from tests.unit.gate.test_recovery import start_new_witnesses

QUARTER_SECONDS = 91 * 86_400
YEARLY_BUDGET = SetBudget(epsilon="8", delta="1e-6", period_length="year")


def simulate_owner(scenario):
    """Like `simulate_site`, for `async def test(site, session)`."""

    def run_test(tmp_path: Path) -> None:
        simulate_site()(lambda site: scenario(site, open_session(site, tmp_path)))()

    return run_test


def open_session(site: SimulatedSite, directory: Path) -> LogSession:
    write_key_file(directory / "owner.key", site.keys.owner_key)
    archive = Archive(directory, site.keys.ledger.chain.anchor)
    archive.extend_chain(site.bootstrap.roster_notes)
    for note, payload in site.bootstrap.commands:
        archive.store_command(0, CommandCopy(note=note, payload=payload))
    http = site.world.create_client("owner", PeerIdentity("owner", "owner"))
    group = GroupClient(http, [host.url for host in site.gates])
    return LogSession(group, Signer(directory, directory), archive, asyncio.get_running_loop().time() + 600)


def restore_hosts(hosts: list[Host], backups=None) -> None:
    for host, backup in zip(hosts, backups or [EMPTY_BACKUP] * len(hosts), strict=True):
        host.restore_backup(backup)
    start_hosts(hosts)


def start_hosts(hosts: list[Host]) -> None:
    for host in hosts:
        host.start_process()


def kill_hosts(hosts: list[Host]) -> None:
    for host in hosts:
        host.kill_process()


async def change_roster(site: SimulatedSite, session: LogSession, **changes: object) -> None:
    roster = build_next_roster(session.archive.read_chain(), **changes)
    await session.submit_roster(roster.sign_note(site.keys.owner_key))


def start_new_shard(site: SimulatedSite) -> tuple[list[Host], str]:
    """Return the hosts of `shard-1`, and the enrolment note that names it."""
    key, names = derive_key("shard-1", KeyType.ED25519), [f"new-shard-{index}" for index in range(3)]

    def create_shard(member_id: int, environment, peers) -> ShardService:
        settings = ShardSettings(member_id, 3, "shard-1", key, VENDOR_KEY.verifier.encode())
        return ShardService(settings, environment, peers)

    hosts = [
        Host(site.world, name, functools.partial(create_shard, index), names)
        for index, name in enumerate(names)
    ]
    start_hosts(hosts)
    mirror = Mirror("shard-1", key.verifier.encode(), tuple(host.url for host in hosts))
    enrolment = replace(site.keys.ledger.chain.enrolment, mirror=mirror)
    return hosts, enrolment.sign_note(VENDOR_KEY)


async def move_to_new_shard(site: SimulatedSite, session: LogSession) -> None:
    await change_roster(site, session, enrolment=start_new_shard(site)[1])


async def fetch_withdrawals(session: LogSession) -> set[Withdraw]:
    return set((await session.call_endpoint(READ_RECOVERY_FACTS, FactsQuery())).withdrawals)


async def recover_site(site: SimulatedSite, session: LogSession, **options: bool) -> Recovery:
    return await recover_log(session, RecoverySettings(**options))


async def check_lossless_recovery(site: SimulatedSite, session: LogSession, stopped_hosts=()) -> None:
    original = await site.release_window()
    assert list_statuses(original) == ["delivered"] * 2
    await asyncio.sleep(2)  # The gate notifies the former shard.
    restore_hosts(site.gates)
    start_hosts(stopped_hosts)
    assert (await recover_site(site, session)).successor is None
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2


@simulate_owner
async def test_emptied_gate_is_refilled_after_a_witness_move_and_a_shard_move(site, session):
    await change_roster(site, session, witnesses=start_new_witnesses(site))
    await move_to_new_shard(site, session)
    await check_lossless_recovery(site, session)


@simulate_owner
async def test_emptied_gate_is_refilled_after_its_first_services_were_removed(site, session):
    await change_roster(site, session, witnesses=start_new_witnesses(site))
    await move_to_new_shard(site, session)
    kill_hosts(site.witnesses + site.shards)
    await check_lossless_recovery(site, session)


@simulate_owner
async def test_former_shard_that_missed_the_move_causes_no_successor(site, session):
    await change_roster(site, session, witnesses=start_new_witnesses(site))
    await site.release_window(2)
    kill_hosts(site.shards)
    await move_to_new_shard(site, session)
    await check_lossless_recovery(site, session, site.shards)


@simulate_owner
async def test_successor_names_the_checkpoint_of_witnesses_that_the_gate_has_forgotten(site, session):
    kill_hosts(site.shards)
    await change_roster(site, session, witnesses=start_new_witnesses(site))
    last_index = (await site.release_window())[-1].index
    restore_hosts(site.gates)
    start_hosts(site.shards)
    await recover_site(site, session)
    assert session.archive.read_chain().roster.last_witnessed.size == last_index + 1


async def recover_before_mirror_check(site: SimulatedSite, session: LogSession) -> Recovery:
    """Empty the gate, and start the stopped shard during the leader's backoff."""
    restore_hosts(site.gates)
    await asyncio.sleep(120)
    start_hosts(site.shards)
    return await recover_site(site, session)


@simulate_owner
async def test_successor_names_the_witnessed_checkpoint_if_the_mirror_lacks_a_roster(site, session):
    await site.release_window()
    kill_hosts(site.shards)
    await change_roster(site, session)
    last_index = (await site.release_window(1))[-1].index
    await recover_before_mirror_check(site, session)
    assert session.archive.read_chain().roster.last_witnessed.size == last_index + 1


@simulate_owner
async def test_roster_that_only_the_archive_has_causes_no_successor(site, session):
    await site.release_window()
    kill_hosts(site.shards)
    notes = session.archive.extend_chain((*site.bootstrap.roster_notes, site.keys.sign_roster())).notes
    assert (await recover_before_mirror_check(site, session)).successor is None
    assert (await site.fetch_ledger()).roster_notes == notes


@simulate_owner
async def test_successor_needs_a_witness_quorum_unless_the_owner_skips_it(site, session):
    kill_hosts(site.shards)
    await site.release_window()
    kill_hosts(site.witnesses[:2])
    restore_hosts(site.gates)
    start_hosts(site.shards)
    with pytest.raises(UnavailableError, match="--skip-lost-witnesses"):
        await recover_site(site, session.limit_time(60))
    assert (await site.fetch_ledger()).chain.roster.generation == 0
    for expected_text in ("the successor log has started", "0 entries were copied back"):
        with pytest.raises(UnavailableError, match=f"^{expected_text}, .* --override"):  # Not a timeout.
            await recover_site(site, session.limit_time(60), skips_lost_witnesses=True)
    assert (await site.fetch_ledger()).chain.roster.generation == 1


@simulate_owner
async def test_refilled_gate_without_witnesses_names_the_option(site, session):
    await site.release_window()
    await asyncio.sleep(30)  # The shard has every entry, so the log does not stay halted.
    kill_hosts(site.witnesses)
    restore_hosts(site.gates)
    with pytest.raises(UnavailableError, match="--skip-lost-witnesses"):
        await recover_site(site, session.limit_time(60))


@simulate_owner
async def test_second_successor_names_the_last_checkpoint_of_the_first(site, session):
    hosts = site.gates + site.shards
    backups = take_backups(hosts)
    await site.release_window()
    restore_hosts(hosts, backups)
    await recover_site(site, session)
    await submit_resume(session, None)
    site.world.time_offset_seconds += QUARTER_SECONDS
    size = (await site.release_window(-91))[-1].index + 1
    restore_hosts(hosts, backups)
    assert (await recover_site(site, session)).successor.lost_entry_count == size
    assert session.archive.read_chain().roster.last_witnessed.size == size


@simulate_owner
async def test_repeated_recovery_reports_the_successor_once(site, session):
    budget = SetBudget(epsilon="1", delta="1e-6", period_length="month")
    await submit_action(session, await site.fetch_ledger(), budget)
    await asyncio.sleep(2)
    kill_hosts(site.shards)
    await site.release_window()
    restore_hosts(site.gates)
    start_hosts(site.shards)
    call_gate = session.client.call

    async def lose_successor_reply(endpoint, *arguments):
        reply = await call_gate(endpoint, *arguments)
        if endpoint is gate.START_SUCCESSOR:
            raise UnavailableError("the reply was lost")
        return reply

    session.client.call = lose_successor_reply
    with pytest.raises(UnavailableError, match="the reply was lost"):
        await recover_site(site, session)
    recovery = await recover_site(site, session)
    assert (await site.fetch_ledger()).next_budget == budget
    assert recovery.successor.lost_entry_count == 2
    assert (await recover_site(site, session)).successor is None


def test_inherited_spend_follows_the_time_of_both_quorums(tmp_path: Path):
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        change = LimitChange(lifetime_epsilon="100")
        await submit_limits(session, change)
        await site.release_window()
        backups = take_backups(hosts)
        site.world.time_offset_seconds += QUARTER_SECONDS
        await site.release_window(-91)
        await submit_action(session, await site.fetch_ledger(), Pause())
        restore_hosts(hosts, backups)
        await recover_log(session)
        ledger = await site.fetch_ledger()
        assert ledger.lifetime_cap.earlier_rho == 2 * ledger.period.rho_cap

    run_scenario()


@simulate_owner
async def test_reads_under_an_archived_roster_are_journalled_with_its_epoch(site, session):
    await site.release_window()
    chain, witnesses = session.archive.read_chain(), start_new_witnesses(site)
    roster = build_next_roster(chain, witnesses=witnesses)
    session.archive.extend_chain((*chain.notes, roster.sign_note(site.keys.owner_key)))
    kill_hosts(site.shards)
    with pytest.raises(UnavailableError):
        await recover_site(site, session.limit_time(10))
    page = await site.call_member(
        site.find_leader(), "auditor", gate.READ_JOURNAL, gate.JournalRequest(offset=0)
    )
    urls = {record.url for record in page.records if record.epoch == roster.epoch}
    assert urls >= {witnesses[0].url + "/v1/report", site.shards[0].url + "/v1/known-checkpoints"}


@pytest.mark.parametrize("is_emptied", [False, True])
def test_successor_names_the_size_of_standard_witnesses_in_a_lost_roster(tmp_path, is_emptied):
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        backups, chain = take_backups(hosts), session.archive.read_chain()
        witnesses = tuple(replace(each, is_standard=True) for each in start_new_witnesses(site))
        note = build_next_roster(chain, witnesses=witnesses).sign_note(site.keys.owner_key)
        for witness in witnesses:
            await send_endorsed_chain(session.client.http, witness.url, (*chain.notes, note))
        await session.submit_roster(note)
        await site.release_window()
        witnessed_size = site.find_leader().program.log.get_last_witnessed().size
        restore_hosts(hosts, None if is_emptied else backups)
        reply = await session.call_endpoint(gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest())
        assert reply.recovery.last_witnessed.size == witnessed_size

    run_scenario()


@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize(
    ("action", "is_relaxation", "new_policy"),
    [
        (Resume(), True, ("8", "100")),
        (SetBudget(epsilon="9", delta="1e-6"), True, ("9", "100")),
        (SetBudget(epsilon="8", delta="1e-6", period_length="week"), True, ("8", "100")),
        (SetBudget(epsilon="7", delta="1e-6"), False, ("7", "100")),
        (SetLifetimeCap(epsilon="101", delta="1e-6"), True, ("8", "101")),
        (SetLifetimeCap(epsilon="99", delta="1e-6"), False, ("8", "99")),
    ],
)
def test_successor_omits_only_an_unacknowledged_relaxation(
    tmp_path: Path, action, is_relaxation: bool, new_policy: tuple, is_acknowledged: bool
):
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        change = LimitChange(lifetime_epsilon="100")
        await submit_limits(session, change)
        for earlier_action in (SetBudget(epsilon="8", delta="1e-6"), Pause()):
            await submit_action(session, await site.fetch_ledger(), earlier_action)
        ledger = await site.fetch_ledger()
        if is_acknowledged:
            await submit_action(session, ledger, action)
        else:
            kill_hosts(site.gates)
            with pytest.raises(UnavailableError):
                await submit_action(session.limit_time(5), ledger, action)
        restore_hosts(hosts)
        assert (await recover_site(site, session)).successor is not None
        ledger = await site.fetch_ledger()
        policy = ledger.budget.epsilon, ledger.lifetime_cap.epsilon
        assert policy == (("8", "100") if is_relaxation and not is_acknowledged else new_policy)
        assert ledger.is_paused
        expected_length = getattr(action, "period_length", "quarter") if is_acknowledged else "quarter"
        assert (ledger.next_budget or ledger.budget).period_length == expected_length

    run_scenario()


@simulate_owner
async def test_predecessor_release_verifies_after_a_refill_from_a_later_shard(site, session):
    await site.release_window()
    kill_hosts(site.shards)
    await site.release_window(1)
    assert (await recover_before_mirror_check(site, session)).successor is not None
    await move_to_new_shard(site, session)
    await asyncio.sleep(10)  # The gate fills the new shard.
    restore_hosts(site.gates)
    await recover_site(site, session)
    reply = await site.call_gate("releaser", gate.RELEASE, request := site.build_request())
    plan, anchor = site.bootstrap.commands[1][1], session.archive.anchor
    assert list_statuses(verify_reply(reply, request, plan, anchor)) == ["delivered"] * 2
    note = parse_note(reply.checkpoint)
    unwitnessed_reply = replace(reply, checkpoint=Note(note.text, note.signatures[:1]).encode())
    with pytest.raises(VerificationError):
        verify_reply(unwitnessed_reply, request, plan, anchor)


@simulate_owner
async def test_unlogged_replacement_transfers_a_recovery_to_a_member_of_the_roster(site, session):
    site.keys.log_key = derive_key("rotated").rename_key(site.keys.log_key.verifier.name)
    await change_roster(site, session, log_key=site.keys.log_key.verifier.encode())
    await site.release_window(2)
    site.keys.replica_keys[0] = derive_key("replacement-0", KeyType.COSIGNATURE)
    await check_lossless_recovery(site, session)


@simulate_owner
async def test_recovery_reinstates_a_pause_that_only_the_archive_holds(site, session):
    hosts = site.gates + site.witnesses + site.shards
    backups = take_backups(hosts)
    await submit_action(session, await site.fetch_ledger(), Pause())
    restore_hosts(hosts, backups)
    assert (await recover_log(session)).successor.lost_entry_count == 1
    assert list_statuses(await site.release_window()) == ["refused"] * 2


@pytest.mark.parametrize(
    ("mirrored_actions", "lost_actions", "expected_epsilon"),
    [
        ([], [Close()], "8"),
        ([], [Pause(), Resume()], "8"),
        ([Resume()], [Pause(), SetBudget(epsilon="1", delta="1e-6")], "1"),
    ],
)
def test_acknowledged_command_that_only_the_archive_holds_causes_a_successor(
    tmp_path: Path, mirrored_actions: list, lost_actions: list, expected_epsilon: str
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        if mirrored_actions:  # The refill ends this pause.
            await submit_action(session, await site.fetch_ledger(), Pause())
        backups = take_backups(site.gates)
        for action in mirrored_actions:
            await submit_action(session, await site.fetch_ledger(), action)
        await asyncio.sleep(5)
        backups += take_backups(site.witnesses + site.shards)
        for action in lost_actions:
            await submit_action(session, await site.fetch_ledger(), action)
        restore_hosts(site.gates + site.witnesses + site.shards, backups)
        for is_first in (True, False):
            assert ((await recover_log(session)).successor is not None) == is_first
            ledger = await site.fetch_ledger()
            assert (ledger.is_paused, ledger.is_closed) == (True, Close() in lost_actions)
            assert ledger.budget.epsilon == expected_epsilon
            assert list_statuses(await site.release_window()) == ["refused"] * 2

    run_scenario()


@pytest.mark.parametrize(
    ("lengths", "elapsed_quarter_count", "is_change_lost", "expected_length"),
    [
        (["year"], 0, False, "quarter"),
        (["year"], 0, True, "quarter"),
        (["year"], 1, False, "year"),
        (["year"], 1, True, "year"),
        (["year", "quarter"], 1, False, "year"),
        (["year", "quarter"], 1, True, "year"),
        (["year", "quarter"], 4, False, "quarter"),
        (["year", "quarter"], 4, True, "year"),  # The archive does not show that it preceded the rollover.
    ],
)
def test_successor_forfeits_only_a_period_that_can_be_open(
    tmp_path: Path, lengths, elapsed_quarter_count, is_change_lost, expected_length
):
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        for index, length in enumerate(lengths):
            site.world.time_offset_seconds += index * QUARTER_SECONDS
            await site.release_window(-91 * index)
            backups = take_backups(hosts)
            budget = SetBudget(epsilon="8", delta="1e-6", period_length=length)
            await submit_action(session, await site.fetch_ledger(), budget)
        await asyncio.sleep(2)
        backups = backups if is_change_lost else take_backups(hosts)
        await site.release_window(1 - 91 * index)
        await submit_action(session, await site.fetch_ledger(), Pause())  # Its loss forfeits the period.
        kill_hosts(hosts)
        site.world.time_offset_seconds += elapsed_quarter_count * QUARTER_SECONDS
        restore_hosts(hosts, backups)
        await recover_site(site, session)
        ledger = await site.fetch_ledger()
        assert ledger.period.is_forfeited
        assert ledger.period.end == compute_period_bounds(ledger.time, expected_length)[1]
        # The gate still has the longer, stricter period that a lost change replaced.
        assert (ledger.next_budget or ledger.budget) == (YEARLY_BUDGET if is_change_lost else budget)

    run_scenario()


@pytest.mark.parametrize("action", [Pause(), Withdraw(first_window=START_DATE, last_window=START_DATE)])
def test_successor_repeats_a_command_whose_sequence_number_the_gate_reused(tmp_path: Path, action) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await site.release_window(1)
        older_backups, ledger = take_backups(site.gates), await site.fetch_ledger()
        kill_hosts(site.witnesses)
        with pytest.raises(UnavailableError):
            await submit_action(session.limit_time(4), ledger, SetBudget(epsilon="7", delta="1e-6"))
        assert (await site.fetch_ledger()).next_sequence == ledger.next_sequence + 1
        newer_backups, shard_backups = take_backups(site.gates), take_backups(site.shards)
        await site.restore_gates(older_backups, is_halt_expected=False)
        start_hosts(site.witnesses)
        await submit_action(session, await site.fetch_ledger(), action)
        await asyncio.sleep(5)
        restore_hosts(site.shards, shard_backups)  # Otherwise a refill suffices.
        await site.restore_gates(newer_backups)
        recovery = await recover_log(session)
        is_pause = isinstance(action, Pause)
        assert recovery.is_stopped == is_pause
        assert (await site.fetch_ledger()).is_paused
        assert await fetch_withdrawals(session) == {
            Withdraw(last_window=START_DATE),
            *[action] * (not is_pause),
        }

    run_scenario()


def test_detached_signature_of_a_lost_resume_does_not_end_a_later_stop(tmp_path: Path) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = dataclasses.replace(
            open_session(site, tmp_path), signer=Signer(tmp_path / "keys", tmp_path)
        )
        hosts, signatures = site.gates + site.witnesses + site.shards, {}
        backups = take_backups(hosts)
        for action in (Pause(), Resume(), Pause()):
            with pytest.raises(SignatureNeededError) as caught:
                await submit_action(session, await site.fetch_ledger(), action)
            (file,) = caught.value.statement_files
            signature_file = write_detached_signature(
                read_unsigned_statement(file), file, site.keys.owner_key
            )
            signatures[signature_file] = signature_file.read_bytes()
            await submit_action(session, await site.fetch_ledger(), action)

        def restore_signatures() -> None:
            for path, signature in signatures.items():
                path.write_bytes(signature)

        restore_signatures()  # Version 0.3.0 removes none.
        restore_hosts(hosts, backups)
        with pytest.raises(SignatureNeededError):  # It has repeated the stop.
            await recover_log(session)
        kill_hosts(site.gates)  # Without the archive's copies, a restarted gate does not halt.
        start_hosts(site.gates)
        for path in session.archive.list_lost_command_files(await site.fetch_ledger()):
            path.unlink()
        with pytest.raises(SignatureNeededError) as caught:
            await submit_resume(session, None)
        assert isinstance(read_unsigned_statement(caught.value.statement_files[0]).action, Resume)
        with pytest.raises(SignatureNeededError):
            await submit_resume(session, None)
        assert list_statuses(await site.release_window()) == ["refused"] * 2

    run_scenario()


def test_successor_forfeits_a_year_whose_command_the_diverged_gate_repeated(tmp_path: Path) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.witnesses
        await site.release_window()
        await asyncio.sleep(2)
        backups = take_backups(hosts)
        (lost_directory := tmp_path / "lost").mkdir()
        await submit_action(open_session(site, lost_directory), await site.fetch_ledger(), YEARLY_BUDGET)
        site.world.time_offset_seconds += QUARTER_SECONDS
        await site.release_window(-91)
        lost_period = (await site.fetch_ledger()).period
        await asyncio.sleep(5)
        kill_hosts(hosts + site.shards)
        restore_hosts(hosts, backups)
        await asyncio.sleep(120)
        with skip_mirror_check():
            await submit_action(session, await site.fetch_ledger(), YEARLY_BUDGET)
        assert (await site.fetch_ledger()).period.end < lost_period.end
        start_hosts(site.shards)
        await asyncio.sleep(120)
        assert (await recover_site(site, session)).successor is not None
        period = (await site.fetch_ledger()).period
        assert period.is_forfeited and period.end == lost_period.end

    run_scenario()


@pytest.mark.parametrize("elapsed_quarter_count", [0, 1])
def test_successor_forfeits_a_year_that_the_diverged_gate_cancelled(tmp_path: Path, elapsed_quarter_count):
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session, budget = open_session(site, tmp_path), SetBudget(epsilon="2", delta="1e-6")
        await submit_action(session, await site.fetch_ledger(), YEARLY_BUDGET)
        await site.release_window(1)
        await asyncio.sleep(5)
        older_backups, ledger = take_backups(site.gates), await site.fetch_ledger()
        kill_hosts(site.witnesses)
        with pytest.raises(UnavailableError):
            await submit_action(session.limit_time(4), ledger, budget)
        newer_backups, shard_backups = take_backups(site.gates), take_backups(site.shards)
        await site.restore_gates(older_backups, is_halt_expected=False)
        start_hosts(site.witnesses)
        site.world.time_offset_seconds += elapsed_quarter_count * QUARTER_SECONDS
        await site.release_window(-91 * elapsed_quarter_count)
        lost_ledger = await site.fetch_ledger()
        assert lost_ledger.budget.period_length == ["quarter", "year"][elapsed_quarter_count]
        await asyncio.sleep(5)
        restore_hosts(site.shards, shard_backups)  # Otherwise a refill suffices.
        await site.restore_gates(newer_backups)
        assert (await recover_site(site, session)).successor is not None
        ledger = await site.fetch_ledger()
        assert ledger.period.is_forfeited and ledger.period.end == lost_ledger.period.end
        assert (ledger.next_budget or ledger.budget) == replace(budget, period_length="year")

    run_scenario()


async def interrupt_recovery(site: SimulatedSite, session: LogSession, budget: SetBudget) -> SetBudget:
    """Start a successor while `budget` is pending, skip the later steps, and return its newest budget."""
    hosts = site.gates + site.shards
    await site.release_window(1)
    await submit_action(session, await site.fetch_ledger(), budget)
    await asyncio.sleep(2)
    backups = take_backups(hosts)
    await site.release_window()
    kill_hosts(hosts)
    restore_hosts(hosts, backups)
    with (
        mock.patch(
            "egressgate.owner.recovery.command.report_successor", side_effect=UnavailableError("timeout")
        ),
        pytest.raises(UnavailableError, match=r"^timeout$"),
    ):
        await recover_site(site, session)
    await asyncio.sleep(5)
    ledger = await site.fetch_ledger()
    assert ledger.chain.roster.generation == 1
    return ledger.next_budget or ledger.budget


@simulate_owner
async def test_interrupted_recovery_keeps_a_pending_lower_yearly_budget(site, session) -> None:
    budget = replace(YEARLY_BUDGET, epsilon="2")
    assert await interrupt_recovery(site, session, budget) == budget


@simulate_owner
async def test_interrupted_recovery_keeps_the_limits_of_a_pending_shorter_period(site, session) -> None:
    budget = SetBudget(epsilon="0.1", delta="1e-7", period_length="week", lookback_days=3)
    assert replace(await interrupt_recovery(site, session, budget), period_length="week") == budget
    assert (await site.fetch_ledger()).period.end == compute_period_bounds(START_TIME_SECONDS, "quarter")[1]


@simulate_owner
async def test_interrupted_recovery_keeps_a_pending_shorter_period(site, session) -> None:
    budget = SetBudget(epsilon="2", delta="1e-6", period_length="week")
    assert await interrupt_recovery(site, session, budget) == budget


@pytest.mark.parametrize("archived_epsilon", [None, "2", "50"])
def test_successor_has_the_stricter_budget_of_an_unwitnessed_branch(tmp_path: Path, archived_epsilon) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await site.release_window(1)
        await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="4", delta="1e-6"))
        await asyncio.sleep(5)
        older_backups = take_backups(site.gates)

        async def submit_unwitnessed_budget(epsilon: str) -> None:
            ledger = await site.fetch_ledger()
            kill_hosts(site.witnesses)
            with pytest.raises(UnavailableError):
                await submit_action(session.limit_time(4), ledger, SetBudget(epsilon=epsilon, delta="1e-6"))

        await submit_unwitnessed_budget("50")
        newer_backups, shard_backups = take_backups(site.gates), take_backups(site.shards)
        await site.restore_gates(older_backups, is_halt_expected=False)
        start_hosts(site.witnesses)
        await asyncio.sleep(10)
        if archived_epsilon is not None:
            await submit_unwitnessed_budget(archived_epsilon)
            start_hosts(site.witnesses)
            await asyncio.sleep(10)
        for action in (Pause(), Resume()):
            await submit_action(session, await site.fetch_ledger(), action)
        await asyncio.sleep(5)
        restore_hosts(site.shards, shard_backups)  # Otherwise a refill suffices.
        await site.restore_gates(newer_backups)
        successor = (await recover_log(session)).successor
        ledger = await site.fetch_ledger()
        assert (ledger.next_budget or ledger.budget).epsilon == ("2" if archived_epsilon == "2" else "4")
        assert ledger.is_paused and successor.differing_settings == ("budget",)

    run_scenario()


@pytest.mark.parametrize("is_reissued", [False, True])
def test_stale_archive_does_not_override_delivered_commands(tmp_path: Path, is_reissued: bool) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        stale_session, session = open_session(site, tmp_path / "stale"), open_session(site, tmp_path / "new")
        await site.release_window(1)
        await submit_action(stale_session, await site.fetch_ledger(), Pause())
        await asyncio.sleep(5)
        hosts = site.gates + site.witnesses + site.shards
        backups = take_backups(hosts)
        abandoned_actions = [SetBudget(epsilon="50", delta="1e-6"), Resume()]
        for action in abandoned_actions:
            await submit_action(stale_session, await site.fetch_ledger(), action)
        restore_hosts(hosts, backups)
        await asyncio.sleep(5)
        for action in (
            *(abandoned_actions if is_reissued else []),
            SetBudget(epsilon="2", delta="1e-6"),
            Pause(),
        ):
            await submit_action(session, await site.fetch_ledger(), action)
        await asyncio.sleep(5)
        backups = take_backups(site.gates)
        kill_hosts(site.shards)
        await submit_action(session, await site.fetch_ledger(), Pause())
        await site.restore_gates(backups)
        start_hosts(site.shards)
        assert (await recover_log(stale_session)).successor is not None
        ledger = await site.fetch_ledger()
        assert ledger.is_paused and (ledger.next_budget or ledger.budget).epsilon == "2"

    run_scenario()


@pytest.mark.parametrize(
    ("has_stop", "last_window"),
    [
        pytest.param(True, None, id="stop"),
        pytest.param(False, None, id="old_withdrawal"),
        pytest.param(False, START_DATE + datetime.timedelta(5), id="old_future_withdrawal"),
    ],
)
def test_successor_keeps_an_unwitnessed_restriction_before_a_lost_raise(
    tmp_path: Path, has_stop: bool, last_window: datetime.date | None
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await site.release_window(1)
        ledger = await site.fetch_ledger()
        kill_hosts(site.shards + site.witnesses)
        action = SetBudget(epsilon="4", delta="1e-6") if has_stop else Withdraw(first_window=START_DATE)
        with pytest.raises(UnavailableError):
            await submit_action(session.limit_time(4), ledger, action)
        if not has_stop:  # No copy of 0.3.0 has a `log_time`.
            path = tmp_path / "commands" / "0" / f"{ledger.next_sequence:08}.json"
            fields = json.loads(path.read_bytes())
            del fields["log_time"]
            if last_window:  # Only 0.3.0 logs a future `last_window`. A gate lists both forms identically.
                command = session.archive.list_commands(0)[-1].command
                command = replace(command, action=replace(action, last_window=last_window))
                (fields["note"],) = session.signer.sign_statements([command], ledger.chain.roster.owner_key)
            path.write_text(json.dumps(fields))
        backups = take_backups(site.gates)
        start_hosts(site.witnesses)
        await asyncio.sleep(10)
        await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="12", delta="1e-6"))
        if has_stop:
            await submit_action(session, await site.fetch_ledger(), Pause())
        await site.restore_gates(backups)
        start_hosts(site.shards)
        recovery = await recover_log(session)
        assert recovery.successor.differing_settings == ("budget",)
        assert (await site.fetch_ledger()).budget.epsilon == ("4" if has_stop else "8")
        withdrawals = await fetch_withdrawals(session) - {Withdraw(last_window=START_DATE)}
        assert withdrawals == (set() if has_stop else {action.limit_range(START_DATE)})

    run_scenario()


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_stale_archive_does_not_override_an_unwitnessed_reissued_command(
    tmp_path: Path, is_acknowledged: bool
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        stale_session, session = open_session(site, tmp_path / "stale"), open_session(site, tmp_path / "new")
        await site.release_window(1)
        await submit_action(stale_session, await site.fetch_ledger(), Pause())
        await asyncio.sleep(5)
        hosts, budget = site.gates + site.witnesses + site.shards, SetBudget(epsilon="2", delta="1e-6")
        backups = take_backups(hosts)
        for action in (budget, SetBudget(epsilon="50", delta="1e-6"), Resume()):
            await submit_action(stale_session, await site.fetch_ledger(), action)
        restore_hosts(hosts, backups)
        await asyncio.sleep(5)
        ledger = await site.fetch_ledger()
        if not is_acknowledged:
            copy = stale_session.archive.list_commands(0, ledger.next_sequence)[0]
            stale_session.archive.store_command(0, replace(copy, acknowledgement=None))
        kill_hosts(site.shards + site.witnesses)
        with pytest.raises(UnavailableError):
            await submit_action(session.limit_time(4), ledger, budget)
        backups = take_backups(site.gates)
        start_hosts(site.witnesses)
        await asyncio.sleep(10)
        await submit_action(session, await site.fetch_ledger(), Pause())
        await site.restore_gates(backups)
        start_hosts(site.shards)
        await recover_site(site, stale_session)
        ledger = await site.fetch_ledger()
        assert (ledger.budget.epsilon, ledger.is_paused) == ("2", True)

    run_scenario()


def test_diverged_archive_does_not_override_an_undelivered_command_that_it_lacks(tmp_path: Path) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        stale_session, session = open_session(site, tmp_path / "stale"), open_session(site, tmp_path / "new")
        await site.release_window(1)
        await asyncio.sleep(5)
        hosts = site.gates + site.witnesses
        backups = take_backups(hosts)
        await submit_action(stale_session, await site.fetch_ledger(), SetBudget(epsilon="50", delta="1e-6"))
        await asyncio.sleep(5)
        kill_hosts(site.shards)  # The mirror keeps the abandoned branch, so it accepts no later command.
        restore_hosts(hosts, backups)
        await asyncio.sleep(120)
        with skip_mirror_check():
            for action in (SetBudget(epsilon="2", delta="1e-6"), Pause()):
                await submit_action(session, await site.fetch_ledger(), action)
        start_hosts(site.shards)
        await asyncio.sleep(120)
        assert (await recover_site(site, stale_session)).successor is not None
        assert (await site.fetch_ledger()).budget.epsilon == "2"

    run_scenario()


async def lose_command(site: SimulatedSite, session: LogSession, action) -> None:
    """Restore the gate to its state before `action`, which is acknowledged but not delivered."""
    backups = take_backups(site.gates)
    kill_hosts(site.shards)
    await submit_action(session, await site.fetch_ledger(), action)
    await site.restore_gates(backups)
    start_hosts(site.shards)


def test_acknowledged_closure_of_an_abandoned_branch_closes_the_successor(tmp_path: Path) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        stale_session, session = open_session(site, tmp_path / "stale"), open_session(site, tmp_path / "new")
        hosts = site.gates + site.witnesses + site.shards
        backups = take_backups(hosts)
        await submit_action(stale_session, await site.fetch_ledger(), Close())
        restore_hosts(hosts, backups)
        await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="2", delta="1e-6"))
        await lose_command(site, session, Pause())
        assert (await recover_site(site, stale_session)).successor is not None
        assert (await site.fetch_ledger()).is_closed

    run_scenario()


@simulate_owner
async def test_recovery_across_a_period_boundary_counts_every_possible_period(site, session):
    change = LimitChange(lifetime_epsilon="100")
    await submit_limits(session, change)
    await site.release_window()
    period = (await site.fetch_ledger()).period
    await lose_command(site, session, budget := SetBudget(epsilon="2", delta="1e-6", period_length="month"))
    call_gate = session.client.call

    async def advance_time_before_successor(endpoint, *arguments):
        if endpoint is gate.START_SUCCESSOR:
            site.world.time_offset_seconds += QUARTER_SECONDS
        return await call_gate(endpoint, *arguments)

    session.client.call = advance_time_before_successor
    await recover_site(site, session)
    ledger = await site.fetch_ledger()
    assert ledger.period.is_forfeited and ledger.period.start == period.end
    assert ledger.budget == replace(budget, period_length="quarter")
    assert ledger.lifetime_cap.earlier_rho == 3 * period.rho_cap  # The first quarter, April and May.


@simulate_owner
async def test_timed_out_command_that_a_later_one_replaced_does_not_restrict_the_successor(
    site, session
) -> None:
    await site.release_window(1)
    kill_hosts(site.witnesses + site.gates)
    start_hosts(site.gates)
    await asyncio.sleep(5)
    for epsilon in ("7", "6"):
        with pytest.raises(UnavailableError):
            budget = SetBudget(epsilon=epsilon, delta="1e-6")
            await submit_action(session.limit_time(0.5), await site.fetch_ledger(), budget)
    start_hosts(site.witnesses)
    await asyncio.sleep(30)
    if (await site.fetch_ledger()).budget.epsilon != "7":
        pytest.fail("the gate did not log the first command")
    await lose_command(site, session, SetBudget(epsilon="12", delta="1e-6"))
    assert (await recover_site(site, session)).successor.differing_settings == ("budget",)
    assert (await site.fetch_ledger()).budget.epsilon == "7"


def test_unsigned_command_of_a_newer_format_does_not_block_a_pause(tmp_path: Path) -> None:
    (tmp_path / "unsigned").mkdir()
    (tmp_path / "unsigned" / "command-0.txt").write_text("egressgate/command/v2\n{}\n")
    Signer(tmp_path / "keys", tmp_path).remove_resume_signatures()


def test_successor_downloads_no_entry(tmp_path: Path) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await site.release_window(2)
        await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="4", delta="1e-6"))
        await asyncio.sleep(5)
        backups = take_backups(site.gates)
        kill_hosts(site.shards)
        await submit_action(session, await site.fetch_ledger(), Pause())
        await site.restore_gates(backups)
        start_hosts(site.shards)
        with mock.patch.object(session.client, "call", wraps=session.client.call) as call_gate:
            assert (await recover_log(session)).successor is not None
        assert gate.READ_LEAVES not in [call.args[0] for call in call_gate.call_args_list]
        assert (await site.fetch_ledger()).is_paused

    run_scenario()
