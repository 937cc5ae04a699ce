"""What the gate states for a recovery's decision, and which successors it accepts."""

import asyncio

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Bootstrap, RosterChange
from egressgate.api.model_log import READ_LINEAGE
from egressgate.api.recovery import FINISH_RECOVERY, PendingRestore
from egressgate.api.recovery_facts import (
    READ_RECOVERY_FACTS,
    SIGN_MODEL_LOG_READ,
    FactsQuery,
    GateFacts,
    LogRelation,
    ModelLogRead,
    PrefixPosition,
    SourceKind,
    SourceStatus,
)
from egressgate.api.recovery_heads import list_vetoing_heads
from egressgate.api.shard import DELIVER
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.ledger.commands import (
    ActivateFormat,
    ApprovePlan,
    BranchCharge,
    Resume,
    build_opening_commands,
)
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.roster import TreeHead
from egressgate.owner.recovery.cost import build_bounded_forfeit
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.transport.interfaces import Request
from egressgate.transport.signed import verify_request
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE, WEEKLY_PLAN_TOML
from tests.support.successor import build_start
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, start_hosts
from tests.unit.gate.test_standard_witnesses import list_log_keys, start_witnesses

NO_RESTORE = PendingRestore(restore_id=None)


async def fetch_facts(site: SimulatedSite, **fields) -> GateFacts:
    return await site.call_gate("owner", READ_RECOVERY_FACTS, FactsQuery(**fields), 120)


def list_vetoes(facts: GateFacts) -> set[tuple[int, int, LogRelation]]:
    heads = list_vetoing_heads(facts.ledger, (head for source in facts.statements for head in source.heads))
    return {(stated.generation, stated.head.size, stated.relation) for stated in heads}


def sign_successor(
    site: SimulatedSite, facts: GateFacts, end: TreeHead, *, is_bounded: bool = True, log_format: int = 4
) -> Bootstrap:
    chain, start = facts.ledger.chain, build_start(facts.ledger)
    log_key = site.keys.log_key.rename_key(chain.enrolment.format_origin(1)).verifier
    fields = {"epoch": len(chain.notes), "previous_sha256": chain.head_sha256, "last_witnessed": end}
    roster = replace(chain.roster, generation=1, log_key=log_key.encode(), **fields)
    if is_bounded:
        lost_count, time_seconds = end.size - facts.ledger.size, facts.time_seconds or facts.ledger.time
        forfeit = build_bounded_forfeit(facts.ledger, 0, lost_count, time_seconds)
        proven_head = TreeHead(facts.ledger.size, facts.ledger.build_checkpoint().root.hex())
        charges = (BranchCharge(generation=0, head=proven_head, rho=0),)
        start = replace(start, forfeit=replace(forfeit, branch_charges=charges))
    unsigned = build_opening_commands(log_key.name, [ActivateFormat(format=log_format), start])
    notes = [command.sign_note(site.keys.owner_key) for command in unsigned]
    return Bootstrap(
        roster_notes=(*chain.notes, roster.sign_note(site.keys.owner_key)),
        commands=((notes[0], b""), (notes[1], facts.ledger.plan)),
    )


async def lose_releases(site: SimulatedSite, night_count: int = 1) -> list[TreeHead]:
    """Return the head after each lost night, which only the witnesses keep. The log is refilled."""
    backups, heads = [host.drive.take_backup() for host in site.gates], []
    for host in site.shards:
        host.kill_process()
    for age_days in range(night_count):
        assert list_statuses(await site.release_window(age_days)) == ["logged"] * 2
        heads.append(site.find_leader().program.log.get_last_witnessed())
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    await site.refill_log()
    return heads


@simulate_site(log_format=4)
async def test_healthy_log_has_no_veto_and_is_proven_to_its_end(site):
    await site.release_window()
    facts = await fetch_facts(site)
    assert [(source.kind, source.status) for source in facts.statements] == [
        (SourceKind.WITNESSES, SourceStatus.ANSWERED),
        (SourceKind.SHARD, SourceStatus.ANSWERED),
    ]
    assert (list_vetoes(facts), facts.proven_ledger) == (set(), facts.ledger)
    limited = await fetch_facts(site, max_proven_position=PrefixPosition(0, facts.ledger.size - 2))
    assert (limited.proven_ledger.size, limited.proven_ledger.lifetime_rho) == (facts.ledger.size - 2, 0)


@simulate_site(log_format=4)
async def test_lost_night_is_a_longer_head_and_the_successor_resumes_only_after_the_second_read(site):
    (end,) = await lose_releases(site)
    facts = await fetch_facts(site)
    assert list_vetoes(facts) == {(0, end.size, LogRelation.LONGER)}
    assert facts.proven_ledger.size == end.size - 2
    await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, facts, end))
    site.find_leader().kill_process()
    with pytest.raises(RefusedError, match="the recovery has not finished"):
        await site.submit_action(Resume())
    assert list_vetoes(await fetch_facts(site)) == set()
    await site.call_gate("owner", FINISH_RECOVERY, NO_RESTORE)
    await site.submit_action(Resume())
    site.world.time_offset_seconds += 86_400
    assert list_statuses(await site.release_window(-1)) == ["delivered"] * 2


@simulate_site(log_format=4)
async def test_end_that_grows_before_the_witnesses_have_the_successor_halts_the_log(site):
    gate_backups = [host.drive.take_backup() for host in site.gates]
    for host in site.shards:
        host.kill_process()
    await site.release_window(1)
    end = site.find_leader().program.log.get_last_witnessed()
    early_backups = [host.drive.take_backup() for host in site.witnesses]
    await site.release_window(0)
    late_backups = [host.drive.take_backup() for host in site.witnesses]

    # The witnesses see the later night only after the gate has last read them for its successor.
    restore_hosts(site.witnesses, early_backups)
    await site.restore_gates(gate_backups)
    for host in site.shards:
        host.start_process()
    await site.refill_log()
    log = site.find_leader().program.log
    late_restores = [late_backups]

    async def grow_after_last_check(_state) -> None:
        if late_restores:
            restore_hosts(site.witnesses, late_restores.pop())

    log.refiller.discard_abandoned_successor = grow_after_last_check
    await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, await fetch_facts(site), end))
    with pytest.raises(UnavailableError, match=f"a tree of size {end.size + 2} in generation 0"):
        await site.call_gate("owner", FINISH_RECOVERY, NO_RESTORE, 10)
    facts = await fetch_facts(site)
    assert list_vetoes(facts) == {(0, end.size + 2, LogRelation.LONGER)}
    assert facts.proven_ledger.chain.roster.generation == 0


@simulate_site(log_format=4)
async def test_start_reports_a_conflict_if_the_witnesses_abandon_the_successor(site):
    gate_backups, witness_backups = [host.drive.take_backup() for host in site.gates], []
    kill_hosts(site.shards)
    for age_days in (1, 0):
        await site.release_window(age_days)
        witness_backups.append([host.drive.take_backup() for host in site.witnesses])
    restore_hosts(site.witnesses, witness_backups[0])
    await site.restore_gates(gate_backups)
    start_hosts(site.shards)
    end, log = (await site.refill_log()).last_witnessed, site.find_leader().program.log
    start_generation = log.start_generation

    async def start_after_growth(draft) -> None:
        restore_hosts(site.witnesses, witness_backups[1])
        await asyncio.sleep(2)
        await start_generation(draft)

    log.start_generation = start_after_growth
    with pytest.raises(ConflictError, match="the witnesses have abandoned the successor"):
        await site.call_gate(
            "owner", gate.START_SUCCESSOR, sign_successor(site, await fetch_facts(site), end)
        )
    assert log.store.generation == 0


@simulate_site(log_format=4)
async def test_other_branch_of_the_witnesses_is_a_fork_after_the_shared_size(site):
    hosts, shared_size = site.gates + site.witnesses, (await site.fetch_ledger()).size
    for host in site.shards:
        host.kill_process()

    first_backups = [host.drive.take_backup() for host in hosts]
    await site.release_window(0)
    await site.release_window(1)
    other_backups = [host.drive.take_backup() for host in hosts]
    restore_hosts(hosts, first_backups)
    for host in site.shards:
        host.start_process()
    await site.release_window(2, wait_seconds=10)
    restore_hosts(hosts, [host.drive.take_backup() for host in site.gates] + other_backups[len(site.gates) :])
    await site.refill_log()
    facts = await fetch_facts(site)
    assert list_vetoes(facts) == {(0, shared_size + 4, LogRelation.FORKED)}
    assert facts.proven_ledger.size == shared_size


@simulate_site(log_format=4)
async def test_witnesses_without_a_quorum_are_silent_or_skipped_and_give_no_time(site):
    await lose_releases(site)
    for host in site.witnesses[1:]:
        host.kill_process()
    for is_skipped, status in ((False, SourceStatus.SILENT), (True, SourceStatus.SKIPPED)):
        facts = await fetch_facts(site, skips_lost_witnesses=is_skipped)
        assert (facts.statements[0].status, facts.time_seconds) == (status, None)
        assert "--skip-lost-witnesses" in facts.statements[0].failure


@simulate_site(log_format=4)
async def test_time_needs_both_quorums(site):
    await lose_releases(site)
    for hosts, is_agreed in (
        ([site.find_leader()], True),
        (site.witnesses[:1], True),
        (site.gates, False),
        (site.witnesses, False),
    ):
        for host in hosts:
            host.clock_skew_seconds = 3 * 86_400
        time_seconds = (await fetch_facts(site)).time_seconds
        for host in hosts:
            host.clock_skew_seconds = 0
        now_seconds = site.find_leader().program.log.environment.get_time_seconds()
        assert time_seconds == (pytest.approx(now_seconds, abs=10) if is_agreed else None)


@simulate_site(log_format=4)
async def test_signed_head_that_the_log_lacks_lets_a_successor_start_without_a_halt(site):
    facts = await fetch_facts(site)
    end = TreeHead(facts.ledger.size + 2, "ab" * 32)
    await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, facts, end, is_bounded=False))
    await site.submit_action(Resume())


@simulate_site(log_format=4)
async def test_successor_of_an_older_format_is_refused(site):
    (end,) = await lose_releases(site)
    bootstrap = sign_successor(site, await fetch_facts(site), end, is_bounded=False, log_format=3)
    with pytest.raises(UpgradeNeededError, match="a successor of format 3"):
        await site.call_gate("owner", gate.START_SUCCESSOR, bootstrap)


@simulate_site(log_format=4)
async def test_amount_is_refused_if_standard_witnesses_alone_form_a_quorum(site):
    witnesses = start_witnesses(site, list_log_keys(site, site.keys.log_key), 4)
    await site.call_gate(
        "owner", CHANGE_ROSTER, RosterChange(roster=site.keys.sign_roster(witnesses=witnesses))
    )
    await asyncio.sleep(5)
    (end,) = await lose_releases(site)
    facts = await fetch_facts(site)
    assert list_vetoes(facts) == {(0, end.size, LogRelation.LONGER)}
    with pytest.raises(RefusedError, match="cannot be an amount"):
        await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, facts, end))


@simulate_site(log_format=4)
async def test_emptied_gate_signs_only_reads_of_the_model_log(site):
    await site.restore_gates([EMPTY_BACKUP] * len(site.gates))
    await wait_until(site.find_leader)
    headers = {"content-type": "application/msgpack"}
    fields = {"audience": "model", "headers": headers, "body": b"body", "nonce": bytes(16)}
    read = ModelLogRead(roster_notes=site.bootstrap.roster_notes, path=READ_LINEAGE.path, **fields)
    signed = await site.call_gate("owner", SIGN_MODEL_LOG_READ, read)
    signer, _ = await verify_request(Request("POST", read.path, read.body, signed.headers), "model")
    assert signer in site.keys.ledger.chain.roster.list_replica_keys()
    with pytest.raises(InputError):
        await site.call_gate("owner", SIGN_MODEL_LOG_READ, replace(read, path=DELIVER.path))


@simulate_site(log_format=4)
async def test_preview_states_the_refilled_log_and_copies_nothing(site):
    await site.release_window(1)
    mirrored_ledger = await site.fetch_ledger()
    (end,) = await lose_releases(site)
    await site.restore_gates([EMPTY_BACKUP] * len(site.gates))
    facts = await fetch_facts(site, previews_refill=True)
    assert (facts.ledger, facts.proven_ledger) == (mirrored_ledger, mirrored_ledger)
    assert list_vetoes(facts) == {(0, end.size, LogRelation.LONGER)}
    assert (await site.fetch_ledger()).size == 1
    assert facts.previewed_count == (await site.refill_log()).refilled_count == mirrored_ledger.size - 1


@pytest.mark.parametrize(
    ("is_bounded", "was_weekly", "expected_status"),
    [(True, False, "delivered"), (True, True, "refused"), (False, False, "refused")],
)
def test_sunday_of_the_recovery_stays_open_unless_a_weekly_plan_can_have_covered_it(
    is_bounded: bool, was_weekly: bool, expected_status: str
) -> None:
    @simulate_site(log_format=4)
    async def run_scenario(site: SimulatedSite) -> None:
        daily_plan = (await site.fetch_ledger()).plan
        weekly_plan = encode_plan(parse_plan_toml(WEEKLY_PLAN_TOML))
        for plan in (weekly_plan, daily_plan) if was_weekly else ():
            await site.submit_action(ApprovePlan(plan_sha256=compute_payload_digest(plan)), payload=plan)
        (end,) = await lose_releases(site)
        bootstrap = sign_successor(site, await fetch_facts(site), end, is_bounded=is_bounded)
        await site.call_gate("owner", gate.START_SUCCESSOR, bootstrap)
        await site.call_gate("owner", FINISH_RECOVERY, NO_RESTORE)
        await site.submit_action(Resume())
        day_count = 6 - START_DATE.weekday()
        site.world.time_offset_seconds += day_count * 86_400
        outcome = (await site.release_window(-day_count))[-1]
        assert outcome.status == expected_status
        assert expected_status == "delivered" or "part of the week" in outcome.reason

    run_scenario()
