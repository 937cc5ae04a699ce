"""Sites that are restored from a backup, and changes of keys and witnesses."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Bootstrap, Empty, RosterChange
from egressgate.api.successor import GET_PREDECESSOR
from egressgate.api.witness import REPORT_LOG, LogReport
from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Resume, SetBudget, Withdraw, build_opening_commands
from egressgate.ledger.roster import Replica, Witness
from egressgate.owner.recovery import build_next_roster
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import Note, cosign_text, sign_text
from egressgate.transport.router import Router
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE, derive_key
from tests.support.successor import build_start, list_opening_actions
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import list_statuses, simulate_site


def sign_successor(site, last_witnessed, withdrawals=(), roster_notes=(), branch_charges=()) -> Bootstrap:
    """The last command is the resume that an owner signs after a review."""
    chain = verify_chain(roster_notes or site.keys.ledger.roster_notes)
    generation = chain.roster.generation + 1
    log_key = site.keys.log_key.rename_key(chain.enrolment.format_origin(generation)).verifier
    roster = site.keys.sign_roster(
        epoch=len(chain.notes),
        previous_sha256=chain.head_sha256,
        generation=generation,
        log_key=log_key.encode(),
        last_witnessed=last_witnessed,
    )
    budget, ledger = SetBudget(epsilon="8", delta="1e-6"), site.find_leader().program.log.store.state
    ledger = replace(ledger, budget=budget, plan=site.keys.ledger.plan)
    start = build_start(ledger)
    start = replace(
        start, forfeit=replace(start.forfeit, branch_charges=(*start.forfeit.branch_charges, *branch_charges))
    )
    actions = list_opening_actions(start, ledger.plan)
    actions += [(action, b"") for action in (*withdrawals, Resume())]
    unsigned = build_opening_commands(log_key.name, [action for action, _ in actions])
    commands = tuple(
        (command.sign_note(site.keys.owner_key), payload)
        for command, (_, payload) in zip(unsigned, actions, strict=True)
    )
    return Bootstrap(roster_notes=(*chain.notes, roster), commands=commands)


def start_new_witnesses(site) -> tuple[Witness, ...]:
    keys = [derive_key(f"new-{index}", KeyType.COSIGNATURE) for index in range(4)]
    hosts = [site.create_witness(key) for key in keys]
    for host in hosts:
        host.start_process()
    return tuple(
        Witness(key.verifier.encode(), host.url, "other") for key, host in zip(keys, hosts, strict=True)
    )


@simulate_site()
async def test_restored_site_halts_signs_nothing_and_is_refilled(site):
    backups = [host.drive.take_backup() for host in site.gates]
    original = await site.release_window()
    site.sent_paths.clear()
    await site.restore_gates(backups)
    outcomes = await site.release_window()
    assert all(each.status == "pending" and "gate recover" in each.reason for each in outcomes)
    assert "/add-checkpoint" not in site.sent_paths
    reply = await site.refill_log()
    assert (reply.refilled_count, reply.last_witnessed) == (2, None)
    retried = await site.release_window()
    assert [(each.status, each.payload) for each in retried] == [
        ("delivered", each.payload) for each in original
    ]
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2


@simulate_site()
async def test_entries_that_the_mirror_lacks_force_a_successor_with_a_spent_period(site):
    backups = [host.drive.take_backup() for host in site.gates]
    mirrored = await site.release_window(1)
    for host in site.shards:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    await site.restore_gates(backups)
    with pytest.raises(UnavailableError):
        await site.refill_log(timeout_seconds=5)
    for host in site.shards:
        host.start_process()
    reply = await site.refill_log()
    assert reply.last_witnessed.size == 8
    for _ in range(2):
        await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, reply.last_witnessed))
    assert list_statuses(await site.release_window()) == ["refused"] * 2
    assert [each.payload for each in await site.release_window(1)] == [each.payload for each in mirrored]
    site.world.time_offset_seconds += 60 * 86_400
    assert list_statuses(await site.release_window(-60)) == ["delivered"] * 2


@simulate_site()
async def test_successor_must_repeat_an_undelivered_withdrawal(site):
    await asyncio.sleep(2)  # An entry with its predecessor's time has only an upper bound on its date.
    for host in site.witnesses + site.shards:
        host.kill_process()
    request = gate.CommandRequest(command=site.keys.sign_command(Withdraw()))
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", gate.SUBMIT_COMMAND, request, timeout_seconds=5)
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.witnesses:
        host.start_process()
    site.world.time_offset_seconds += 86_400
    await asyncio.sleep(60)
    assert list_statuses(await site.release_window(-1)) == ["logged"] * 2
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    last_witnessed = (await site.refill_log()).last_witnessed
    with pytest.raises(RefusedError, match="omits the undelivered withdrawal"):
        await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, last_witnessed))
    withdrawals = (await site.call_gate("owner", GET_PREDECESSOR, Empty())).branches[0].withdrawals
    assert withdrawals == [Withdraw(last_window=START_DATE)]
    await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, last_witnessed, withdrawals))


@simulate_site()
async def test_healthy_log_refuses_a_successor(site):
    assert (await site.refill_log()).last_witnessed is None
    bootstrap = sign_successor(site, site.find_leader().program.log.get_last_witnessed())
    with pytest.raises(RefusedError):
        await site.call_gate("owner", gate.START_SUCCESSOR, bootstrap)


@simulate_site()
async def test_reboot_of_every_replica_is_not_a_rollback(site):
    await site.release_window()
    for host in site.gates + site.witnesses + site.shards:
        host.cut_power()
        host.start_process()
    await asyncio.sleep(5)
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2


@simulate_site()
async def test_witnesses_and_a_replica_key_are_replaced_in_one_handover(site):
    site.keys.replica_keys[2] = derive_key("replacement", KeyType.COSIGNATURE)
    replicas = (
        *site.keys.ledger.chain.roster.replicas[:2],
        Replica(site.keys.replica_keys[2].verifier.encode(), 1),
    )
    change = RosterChange(
        roster=site.keys.sign_roster(witnesses=start_new_witnesses(site), replicas=replicas)
    )
    first, second = [await site.call_gate("owner", CHANGE_ROSTER, change) for _ in range(2)]
    assert first.index == second.index == 4
    for host in [*site.witnesses, site.gates[0]]:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
    assert site.world.network.peer_endpoints["gate-1"].minimum_serials[2] == 1


@simulate_site()
async def test_override_replaces_witnesses_that_are_lost(site):
    for host in [*site.witnesses, site.find_leader()]:
        host.kill_process()
    await wait_until(site.find_leader)
    last_witnessed = (await site.call_gate("owner", gate.GET_POLICY, Empty())).last_witnessed
    roster = site.keys.sign_roster(witnesses=start_new_witnesses(site), last_witnessed=last_witnessed)
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_override_cannot_refund_the_budget_of_a_restored_site(site):
    backups = [host.drive.take_backup() for host in site.gates]
    original = await site.release_window()
    for host in site.witnesses:
        host.kill_process()
    await site.restore_gates(backups, is_halt_expected=False)
    witnesses = start_new_witnesses(site)

    async def submit_override():
        last_witnessed = (await site.call_gate("owner", gate.GET_POLICY, Empty())).last_witnessed
        roster = site.keys.sign_roster(witnesses=witnesses, last_witnessed=last_witnessed)
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))

    with pytest.raises(RefusedError, match="gate recover"):
        await submit_override()
    with pytest.raises(UnavailableError):
        await site.refill_log(timeout_seconds=5)
    await submit_override()
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]


@simulate_site()
async def test_new_witness_urls_let_a_restored_site_halt_and_sign_nothing(site):
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.shards:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    for host in site.witnesses:
        host.kill_process()
    await site.restore_gates(backups, is_halt_expected=False)
    paths = set()
    site.world.network.request_observers.append(lambda _source, _host, request: paths.add(request.path))
    for host in site.shards:
        host.start_process()
    first, *others = site.keys.ledger.chain.roster.witnesses
    roster = site.keys.sign_roster(witnesses=(replace(first, url="https://moved"), *others))
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster), timeout_seconds=10)
    assert site.find_leader().program.log.store.state.roster_notes[-1] == roster
    for host in site.witnesses[1:]:
        host.start_process()
    await wait_until(lambda: site.find_leader().program.log.halt_reason)
    assert (await site.refill_log()).last_witnessed.size == 6
    assert not paths & {"/add-checkpoint", "/v1/deliver"}


@simulate_site()
async def test_refill_adopts_the_checkpoint_of_leaves_that_the_backup_held_unwitnessed(site):
    for host in site.shards:
        host.kill_process()
    await site.release_window(2)
    for host in site.witnesses[:2]:
        host.kill_process()
    await site.release_window(1)
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.witnesses[:2] + site.shards:
        host.start_process()
    await wait_until(lambda: site.get_mirror_size() == 8)
    mirrored = await site.release_window(1)
    for host in site.shards:
        host.kill_process()
    await site.release_window(0)
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    reply = await site.refill_log()
    await site.call_gate("owner", gate.START_SUCCESSOR, sign_successor(site, reply.last_witnessed))
    assert [each.payload for each in await site.release_window(1)] == [each.payload for each in mirrored]
    site.world.time_offset_seconds += 60 * 86_400
    assert list_statuses(await site.release_window(-60)) == ["delivered"] * 2


@simulate_site()
async def test_standard_witness_that_is_ahead_of_the_stored_checkpoint_does_not_stall_a_new_leader(site):
    witnesses = tuple(replace(each, is_standard=True) for each in site.keys.ledger.chain.roster.witnesses)
    # The simulated witnesses must learn the roster, which a standard one has in its configuration.
    roster = site.keys.sign_roster(witnesses=witnesses)
    for host in site.witnesses:
        await send_endorsed_chain(
            site.world.create_client("operator"), host.url, (*site.keys.ledger.roster_notes, roster)
        )
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))
    for host in site.witnesses[:2]:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["pending"] * 2
    site.find_leader().kill_process()
    site.witnesses[0].start_process()
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


async def mark_witness_as_standard(site, *later_changes) -> list[str]:
    """Make the first witness mandatory and standard. Return the chain, with `later_changes` unsubmitted."""
    first, *others = site.keys.ledger.chain.roster.witnesses
    witnesses = (replace(first, is_standard=True, is_mandatory=True), *others)
    notes = site.keys.ledger.roster_notes
    for changes in ({"witnesses": witnesses}, *later_changes):
        notes += (build_next_roster(verify_chain(notes), **changes).sign_note(site.keys.owner_key),)
    await register_chain(site, notes[:2])
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=notes[1]))
    return list(notes)


async def register_chain(site, notes) -> None:
    """Stand in for the operator of a standard witness, who configures the log's key."""
    await send_endorsed_chain(site.world.create_client("operator"), site.witnesses[0].url, tuple(notes))


@simulate_site()
async def test_log_key_rotation_resumes_after_an_outage_of_a_standard_witness(site):
    log_key = derive_key("new-log-key").rename_key(site.keys.log_key.verifier.name)
    notes = await mark_witness_as_standard(site, {"log_key": log_key.verifier.encode()})
    await site.release_window(1)
    site.keys.log_key = log_key
    site.witnesses[0].kill_process()
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=notes[2]), timeout_seconds=5)
    site.witnesses[0].start_process()
    await register_chain(site, notes)
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=notes[2]))
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_mandatory_standard_witness_that_alone_is_ahead_permits_a_successor(site):
    await mark_witness_as_standard(site)
    await site.release_window(1)
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.witnesses[1:]:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["pending"] * 2
    await site.restore_gates(backups, is_halt_expected=False)
    for host in site.witnesses[1:]:
        host.start_process()
    assert (await site.refill_log()).last_witnessed is not None


@simulate_site()
async def test_revoked_replica_keys_and_one_lying_witness_cannot_halt_the_log(site):
    revoked_keys = site.keys.replica_keys[:2]
    for member_id in range(2):
        site.keys.replica_keys[member_id] = derive_key(f"replacement-{member_id}", KeyType.COSIGNATURE)
    replicas = tuple(Replica(key.verifier.encode()) for key in site.keys.replica_keys)
    await site.call_gate(
        "owner", CHANGE_ROSTER, RosterChange(roster=site.keys.sign_roster(replicas=replicas))
    )
    text = Checkpoint(site.keys.log_key.verifier.name, 2**40, bytes(32)).encode()
    forged = Note(
        text, (sign_text(text, site.keys.log_key), *(cosign_text(text, key, 1) for key in revoked_keys))
    )

    async def report_forgery(*_):
        return LogReport(roster_notes=site.keys.ledger.roster_notes, checkpoint=forged.encode())

    router = site.witnesses[0].program._router = Router()
    router.add_signed(REPORT_LOG, report_forgery, "witness-0", site.keys.witness_keys[0])
    site.find_leader().kill_process()
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_delivery_that_is_about_to_resume_does_not_run_on_a_discarded_state(site):
    leader = site.find_leader()
    log = leader.program.log
    send_leaves = log._replica.outbound.send_leaves

    async def rebuild_before_returning(*arguments):
        log._replica.outbound.send_leaves = send_leaves
        reply = await send_leaves(*arguments)
        asyncio.get_running_loop().call_soon(log._replica.node.rebuild_derived_state)
        await asyncio.sleep(0)
        return reply

    log._replica.outbound.send_leaves = rebuild_before_returning
    await site.release_window()
    await wait_until(lambda: not leader.is_running or leader.program.is_ready())
    assert leader.is_running
    assert log._replica.node.collect_metrics()["raft_rebuilds_total"] == 1


async def mark_all_witnesses_as_standard(site) -> None:
    witnesses = tuple(replace(each, is_standard=True) for each in site.keys.ledger.chain.roster.witnesses)
    roster = site.keys.sign_roster(witnesses=witnesses)
    for host in site.witnesses:
        await send_endorsed_chain(
            site.world.create_client("operator"), host.url, (*site.keys.ledger.roster_notes, roster)
        )
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))


@simulate_site()
async def test_successor_names_the_size_that_standard_witnesses_claim(site):
    await mark_all_witnesses_as_standard(site)
    await site.release_window(1)
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.shards:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    witnessed_size = site.find_leader().program.log.get_last_witnessed().size
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    reply = await site.refill_log()
    assert (reply.last_witnessed.size, reply.last_witnessed.root) == (witnessed_size, "0" * 64)


@simulate_site()
async def test_successor_needs_a_quorum_of_standard_witnesses(site):
    await mark_all_witnesses_as_standard(site)
    await site.release_window(1)
    backups = [host.drive.take_backup() for host in site.gates]
    for host in site.shards:
        host.kill_process()
    await site.release_window()
    for host in site.witnesses[2:]:
        host.kill_process()
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    with pytest.raises(UnavailableError):
        await site.refill_log()


def sign_witness_url(site, chain, url: str) -> RosterChange:
    first, *others = chain.roster.witnesses
    witnesses = (replace(first, url=url, is_mandatory=True), *others)
    roster = build_next_roster(chain, witnesses=witnesses, witness_threshold=2)
    return RosterChange(roster=roster.sign_note(site.keys.owner_key))


@simulate_site()
async def test_new_witness_url_completes_the_previous_handover(site):
    change = sign_witness_url(site, site.keys.ledger.chain, site.create_witness(derive_key("down")).url)
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)
    change = sign_witness_url(site, (await site.fetch_ledger()).chain, site.witnesses[0].url)
    assert len((await site.call_gate("owner", CHANGE_ROSTER, change)).roster_notes) == 3
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


def refuse_handshakes(hosts) -> None:
    async def refuse_connection(url, _timeout_seconds):
        raise UnavailableError(f"the connection to {url} failed")

    for host in hosts:
        check = host.program.log._replica.connection_check
        check._environment = dataclasses.replace(check._environment, check_connection=refuse_connection)


@simulate_site()
async def test_roster_whose_new_witness_only_followers_reach_is_logged(site):
    refuse_handshakes([site.find_leader()])
    change = RosterChange(roster=site.keys.sign_roster(witnesses=start_new_witnesses(site)))
    assert (await site.call_gate("owner", CHANGE_ROSTER, change)).roster_notes[-1] == change.roster


async def check_move_without_leader_path(site):
    change = sign_witness_url(site, site.keys.ledger.chain, site.create_witness(derive_key("down")).url)
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)

    async def refuse_request(url, *_arguments):
        raise UnavailableError(f"the request to {url} failed")

    refuse_handshakes([leader := site.find_leader()])
    leader.program.log.environment.http.send_request = refuse_request
    (host := site.create_witness(site.keys.witness_keys[0], "moved")).start_process()
    change = sign_witness_url(site, (await site.fetch_ledger()).chain, host.url)
    assert len((await site.call_gate("owner", CHANGE_ROSTER, change)).roster_notes) == 3
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_new_witness_url_that_only_followers_reach_completes_the_previous_handover(site):
    await check_move_without_leader_path(site)


@simulate_site()
async def test_roster_whose_witness_quorum_is_unreachable_is_not_logged(site):
    refuse_handshakes(site.gates)
    change = sign_witness_url(site, site.keys.ledger.chain, site.create_witness(derive_key("wrong")).url)
    with pytest.raises(UnavailableError, match=r"not logged.*wrong\.example"):
        await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2

    notes = (*site.keys.ledger.roster_notes, change.roster)  # A link that a restore has lost is exempt.
    await site.call_gate("owner", gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest(roster_notes=notes))
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)
    assert (await site.fetch_ledger()).roster_notes == notes


@simulate_site()
async def test_roster_with_wrong_keys_for_reachable_witnesses_stops_no_release(site):
    witnesses = tuple(
        replace(witness, key=derive_key(f"wrong-{index}", KeyType.COSIGNATURE).verifier.encode())
        for index, witness in enumerate(start_new_witnesses(site))
    )
    change = RosterChange(roster=site.keys.sign_roster(witnesses=witnesses))
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_new_witness_url_follows_a_roster_that_a_restore_has_lost(site):
    *_, last = witnesses = site.keys.ledger.chain.roster.witnesses
    site.witnesses[0].kill_process()
    site.witnesses[-1].kill_process()
    await site.restore_gates([host.drive.take_backup() for host in site.gates], is_halt_expected=False)
    notes = (*site.keys.ledger.roster_notes, site.keys.sign_roster())
    request = gate.ChainRecoveryRequest(roster_notes=notes)
    with pytest.raises(UnavailableError):
        await site.call_gate("owner", gate.RECOVER_FROM_CHAIN, request, timeout_seconds=10)

    def sign_change(**changes) -> RosterChange:
        roster = build_next_roster(verify_chain(notes), **changes)
        return RosterChange(roster=roster.sign_note(site.keys.owner_key))

    with pytest.raises(ConflictError):  # Any other change waits for the recovery.
        await site.call_gate("owner", CHANGE_ROSTER, sign_change(witness_threshold=4))
    (host := site.create_witness(site.keys.witness_keys[-1], "moved")).start_process()
    change = sign_change(witnesses=(*witnesses[:-1], replace(last, url=host.url)))
    assert (await site.call_gate("owner", CHANGE_ROSTER, change)).roster_notes == (*notes, change.roster)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
