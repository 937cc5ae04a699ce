"""A restored gate whose witnesses cannot expose it, or can only claim a size."""

import asyncio
import functools
from collections.abc import Sequence
from typing import Any
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import gate, shard
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.recovery_facts import READ_RECOVERY_FACTS, FactsQuery
from egressgate.api.recovery_heads import list_vetoing_heads, truncate_root
from egressgate.api.stop import STOP
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import BranchCharge, Pause
from egressgate.ledger.roster import Replica
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.outbound import Outbound
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import Note, cosign_text, sign_text
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from tests.history.events import inflate_body
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.system.standard_witness import StandardWitness
from tests.support.site_log import SHARD_KEY, derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_recovery import sign_successor


def take_backups(hosts: Sequence[Host]) -> list[Any]:
    return [host.drive.take_backup() for host in hosts]


def get_halt_reason(site: SimulatedSite) -> str | None:
    leader = site.find_leader()
    return leader.program.log.halt_reason if leader else None


def record_sent_payloads(site: SimulatedSite) -> set[bytes]:
    """Return a set that gains each release payload that is sent to the shard."""
    payloads: set[bytes] = set()

    def record_request(_source: str, _destination: str, request: Request) -> None:
        if request.path == shard.DELIVER.path:
            body = inflate_body(request.headers.items(), request.body)
            leaves = msgspec.msgpack.decode(body, type=shard.Delivery).leaves
            payloads.update(leaf.payload for leaf in leaves if b'"type":"release"' in leaf.entry)

    site.world.network.request_observers.append(record_request)
    return payloads


async def restore_without_evidence(site: SimulatedSite, backups: Sequence[Any]) -> None:
    """Restore the gate and empty the witnesses while the shard is down, until the gate is ready."""
    for host in site.shards + site.gates:
        host.kill_process()
    for host in site.witnesses:
        host.restore_backup(EMPTY_BACKUP)
        host.start_process()
    await site.restore_gates(backups, is_halt_expected=False)
    await wait_until(lambda: (leader := site.find_leader()) and leader.program.is_ready())


async def start_shard_until_halted(site: SimulatedSite) -> None:
    for host in site.shards:
        host.start_process()
    await wait_until(lambda: get_halt_reason(site))
    assert "the mirror holds" in str(get_halt_reason(site))


async def recover_with_successor(site: SimulatedSite) -> gate.RecoveryReply:
    reply = await site.refill_log()
    facts = await site.call_gate("owner", READ_RECOVERY_FACTS, FactsQuery())
    vetoes = list_vetoing_heads(facts.ledger, (head for source in facts.statements for head in source.heads))
    heads = dict.fromkeys((veto.generation, truncate_root(veto.head)) for veto in vetoes)
    charges = [BranchCharge(generation=generation, head=head, rho=0) for generation, head in heads]
    bootstrap = sign_successor(site, reply.last_witnessed, (), reply.roster_notes, charges)
    await site.call_gate("owner", gate.START_SUCCESSOR, bootstrap)
    return reply


async def replace_replica_keys(site: SimulatedSite, member_count: int = 2) -> None:
    for member_id in range(member_count):
        site.keys.replica_keys[member_id] = derive_key(f"replacement-{member_id}", KeyType.COSIGNATURE)
    replicas = tuple(Replica(key.verifier.encode()) for key in site.keys.replica_keys)
    change = RosterChange(roster=site.keys.sign_roster(replicas=replicas))
    await site.call_gate("owner", CHANGE_ROSTER, change)


@simulate_site()
async def test_longer_mirror_halts_the_log_and_refills_it(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    original = await site.release_window()
    await restore_without_evidence(site, backups)
    await start_shard_until_halted(site)
    assert list_statuses(await site.release_window()) == ["pending"] * 2
    reply = await site.refill_log()
    assert (reply.refilled_count, reply.last_witnessed) == (2, None)
    retried = await site.release_window()
    assert [(each.status, each.payload) for each in retried] == [
        ("delivered", each.payload) for each in original
    ]


@simulate_site()
async def test_halt_outlasts_its_leader_while_the_shard_is_down(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    original = await site.release_window()
    await restore_without_evidence(site, backups)
    await start_shard_until_halted(site)
    await asyncio.sleep(1)
    for host in site.shards:
        host.kill_process()
    for host in site.witnesses:  # They have meanwhile learnt the mirror's checkpoint from the shard.
        host.restore_backup(EMPTY_BACKUP)
    for host in site.witnesses + site.gates:
        host.start_process()
    await asyncio.sleep(30)
    assert [(each.status, each.payload) for each in await site.release_window()] == [("pending", None)] * 2
    assert "the mirror holds" in str(get_halt_reason(site))

    for host in site.shards:
        host.start_process()
    assert (await site.refill_log()).last_witnessed is None
    for host in site.gates:
        host.start_process()
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2


@simulate_site()
async def test_restored_gate_admits_no_release_until_a_leader_has_read_the_mirror(
    site: SimulatedSite,
) -> None:
    await site.release_window(1)
    backups = take_backups(site.gates)
    await site.release_window()
    await restore_without_evidence(site, backups)
    for _ in range(2):
        assert [(each.status, each.payload) for each in await site.release_window()] == [
            ("pending", None)
        ] * 2
        for host in site.gates:
            host.start_process()
    with pytest.raises(UnavailableError, match="the shard has not confirmed the log"):
        await site.submit_action(Pause())
    assert (await site.fetch_ledger()).size == 6


@simulate_site()
async def test_check_of_the_mirror_after_a_power_loss_outlasts_its_leader(site: SimulatedSite) -> None:
    await site.restore_gates(take_backups(site.gates), is_halt_expected=False)
    await asyncio.sleep(5)
    for host in site.shards:
        host.kill_process()
    for host in site.gates:
        host.start_process()
    assert list_statuses(await site.release_window()) == ["logged"] * 2


def skip_mirror_check():
    """Log without a check of the mirror, as version 0.3.0 does for releases, and 0.5.0 for commands."""
    return mock.patch.object(MirrorLink, "is_checked", True)


async def fork_log(site: SimulatedSite, window_count: int) -> None:
    with skip_mirror_check():
        for age_days in range(window_count):
            assert list_statuses(await site.release_window(age_days)) == ["logged"] * 2


async def check_diverged_log(site: SimulatedSite, mirrored_count: int, diverged_count: int) -> None:
    sent_payloads, backups = record_sent_payloads(site), take_backups(site.gates)
    for age_days in range(mirrored_count):
        await site.release_window(age_days)
    expected_payloads = sent_payloads.copy()
    await restore_without_evidence(site, backups)
    await fork_log(site, diverged_count)
    await start_shard_until_halted(site)
    reply = await recover_with_successor(site)
    assert reply.last_witnessed is not None and reply.last_witnessed.size == 4 + 2 * max(
        mirrored_count, diverged_count
    )
    await asyncio.sleep(5)
    assert list_statuses(await site.release_window()) == ["refused"] * 2

    # An emptied shard cannot show the mirror's history to a new leader.
    for host in site.shards:
        host.restore_backup(EMPTY_BACKUP)
    for host in site.shards + site.gates:
        host.kill_process()
        host.start_process()
    site.world.time_offset_seconds += 60 * 86_400
    await asyncio.sleep(5)
    later = await site.release_window(-60)
    assert list_statuses(later) == ["delivered"] * 2
    assert len(expected_payloads) == 2 * mirrored_count
    assert sent_payloads == expected_payloads | {each.payload for each in later}
    assert (await site.call_gate("owner", STOP, Empty())).undelivered_releases == []


@simulate_site()
async def test_diverged_log_that_is_shorter_than_its_mirror_sends_no_second_copy(site: SimulatedSite) -> None:
    await check_diverged_log(site, mirrored_count=2, diverged_count=1)


@simulate_site()
async def test_diverged_log_as_long_as_its_mirror_sends_no_second_copy(site: SimulatedSite) -> None:
    await check_diverged_log(site, mirrored_count=1, diverged_count=1)


@simulate_site()
async def test_diverged_log_that_is_longer_than_its_mirror_sends_no_second_copy(site: SimulatedSite) -> None:
    await check_diverged_log(site, mirrored_count=1, diverged_count=2)


async def verify_refill_without_witnesses(site: SimulatedSite, backups: list[Any]) -> None:
    """Release, restore `backups`, and require that the mirror alone halts the log and then refills it."""
    original = await site.release_window()
    for host in site.shards + site.witnesses:
        host.kill_process()
    await site.restore_gates(backups, is_halt_expected=False)
    await start_shard_until_halted(site)
    for host in site.witnesses:
        host.start_process()
    assert (await site.refill_log()).last_witnessed is None
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]


@simulate_site()
async def test_mirror_signed_by_keys_that_the_backup_predates_halts_the_log(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    site.keys.log_key = derive_key("replacement").rename_key(site.keys.log_key.verifier.name)
    change = RosterChange(roster=site.keys.sign_roster(log_key=site.keys.log_key.verifier.encode()))
    await site.call_gate("owner", CHANGE_ROSTER, change)
    await verify_refill_without_witnesses(site, backups)


@simulate_site()
async def test_restored_log_that_still_holds_its_revoked_keys_reads_the_mirror(site: SimulatedSite) -> None:
    backups = take_backups(site.gates)
    site.retired_keys = site.keys.replica_keys.copy()
    await replace_replica_keys(site, member_count=3)
    await verify_refill_without_witnesses(site, backups)


async def force_successor(site: SimulatedSite) -> list[Any]:
    """Lose an undelivered release, recover, and skip the forfeited period. Return the gates' backups."""
    backups = take_backups(site.gates)
    for host in site.shards:
        host.kill_process()
    await site.release_window()
    await site.restore_gates(backups)
    for host in site.shards:
        host.start_process()
    await recover_with_successor(site)
    site.world.time_offset_seconds += 60 * 86_400
    return backups


@simulate_site()
async def test_successor_that_only_the_mirror_knows_halts_a_complete_predecessor(site: SimulatedSite) -> None:
    backups = await force_successor(site)
    original = await site.release_window(-60)
    await restore_without_evidence(site, backups)
    await start_shard_until_halted(site)
    assert (await site.refill_log()).last_witnessed is None
    assert [each.payload for each in await site.release_window(-60)] == [each.payload for each in original]


@simulate_site()
async def test_restored_gate_finds_its_successor_behind_one_that_delivered_nothing(
    site: SimulatedSite,
) -> None:
    with mock.patch.object(Outbound, "send_leaves", side_effect=UnavailableError("the path is down")):
        backups = await force_successor(site)
        await site.restore_gates(backups)
    await recover_with_successor(site)
    site.world.time_offset_seconds += 100 * 86_400
    original = await site.release_window(-160)
    assert list_statuses(original) == ["delivered"] * 2
    await restore_without_evidence(site, backups)
    for host in site.witnesses:  # They would learn the newest roster from the shard.
        host.kill_process()
    await start_shard_until_halted(site)
    for host in site.witnesses:
        host.start_process()
    assert (await site.refill_log()).last_witnessed is None
    assert [each.payload for each in await site.release_window(-160)] == [each.payload for each in original]


@simulate_site()
async def test_new_leader_rebuilds_a_damaged_table_while_it_loads_the_proof_of_a_halt(
    site: SimulatedSite,
) -> None:
    backups = take_backups(site.gates)
    await site.release_window()
    await restore_without_evidence(site, backups)
    await fork_log(site, 2)
    await start_shard_until_halted(site)
    await asyncio.sleep(10)
    for host in site.gates:
        for database in host.program.log.environment.disk.databases.values():
            database.execute("UPDATE segments SET value = x'00'")
            database.commit()
        host.start_process()
    await wait_until(lambda: get_halt_reason(site))
    assert all(host.is_running for host in site.gates)
    assert sum(host.program.collect_metrics()["raft_rebuilds_total"] for host in site.gates) > 0


@simulate_site()
async def test_revoked_keys_and_a_lying_shard_cannot_halt_the_log(site: SimulatedSite) -> None:
    revoked_keys = site.keys.replica_keys[:2]
    await replace_replica_keys(site)
    text = Checkpoint(site.keys.log_key.verifier.name, 2**40, bytes(32)).encode()
    signatures = (sign_text(text, site.keys.log_key), *(cosign_text(text, key, 1) for key in revoked_keys))

    async def report_forgery(*_: object) -> shard.MirrorHead:
        return shard.MirrorHead(size=2**40, checkpoint=Note(text, signatures).encode(), receipt=None)

    async def read_empty_page(*_: object) -> shard.MirrorPage:
        return shard.MirrorPage(leaves=[], checkpoint=None, receipts=[])

    for host in site.shards:
        router = host.program._router = Router()
        router.add_signed(shard.READ_MIRROR_HEAD, report_forgery, "shard-0", SHARD_KEY)
        router.add_signed(shard.READ_MIRROR, read_empty_page, "shard-0", SHARD_KEY)
    site.find_leader().kill_process()
    site.sent_paths.clear()
    outcomes = await site.release_window()
    assert all(each.status == "logged" and "not a prefix" in str(each.reason) for each in outcomes)
    assert get_halt_reason(site) is None and shard.DELIVER.path not in site.sent_paths


async def use_standard_witnesses(site: SimulatedSite) -> None:
    witnesses = tuple(replace(each, is_standard=True) for each in site.keys.ledger.chain.roster.witnesses)
    roster = site.keys.sign_roster(witnesses=witnesses)
    for host in site.witnesses:  # A standard witness has the roster's keys in its configuration.
        await send_endorsed_chain(
            site.world.create_client("operator"), host.url, (*site.keys.ledger.roster_notes, roster)
        )
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster))


@simulate_site()
async def test_standard_witnesses_that_hold_more_halt_the_log(site: SimulatedSite) -> None:
    await use_standard_witnesses(site)
    await site.release_window(1)
    backups = take_backups(site.gates)
    original = await site.release_window()
    for host in site.shards:
        host.kill_process()
    await site.restore_gates(backups)
    assert "standard witnesses report a size of 10" in str(get_halt_reason(site))
    for host in site.shards:
        host.start_process()
    assert (await site.refill_log()).last_witnessed is None
    assert [each.payload for each in await site.release_window()] == [each.payload for each in original]


def test_standard_witnesses_halt_an_emptied_log_whose_mirror_is_down() -> None:
    def create_witness(key: Any, heads: dict[str, tuple[int, bytes]], environment: Any, _: object) -> Any:
        return StandardWitness(key, heads, environment)

    async def run_scenario() -> None:
        site = SimulatedSite()
        roster = site.keys.ledger.chain.roster
        roster = replace(
            roster, witnesses=tuple(replace(each, is_standard=True) for each in roster.witnesses)
        )
        site.bootstrap = replace(site.bootstrap, roster_notes=(roster.sign_note(site.keys.owner_key),))
        site.witnesses = [
            Host(site.world, host.name, functools.partial(create_witness, key, {}))
            for host, key in zip(site.witnesses, site.keys.witness_keys, strict=True)
        ]
        await site.start_hosts()
        original = await site.release_window()
        for host in site.shards:
            host.kill_process()
        await site.restore_gates([EMPTY_BACKUP] * 3)
        assert "standard witnesses report a size of" in str(get_halt_reason(site))
        for host in site.shards:
            host.start_process()
        assert (await site.refill_log()).refilled_count == 5
        assert [each.payload for each in await site.release_window()] == [each.payload for each in original]

    run_simulation(run_scenario())
