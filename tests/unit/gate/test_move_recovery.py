"""`gate recover` during a move whose roster the new shard has not received."""

import asyncio
from unittest import mock

import pytest

from egressgate.api import gate
from egressgate.errors import UnavailableError
from egressgate.owner.session import LogSession
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.witness_signing import WitnessClient
from egressgate.witness import rules
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_mirror_check import record_sent_payloads, take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    move_to_new_shard,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
    start_new_shard,
)


async def release_payloads(site: SimulatedSite, age_days: int) -> list[bytes]:
    outcomes = await site.release_window(age_days)
    assert list_statuses(outcomes) == ["delivered"] * 2
    return [outcome.payload for outcome in outcomes]


async def start_second_generation(site: SimulatedSite, session: LogSession) -> list[bytes]:
    """Return the payloads that generation 0 delivered for `age_days` 1."""
    payloads = await release_payloads(site, 1)
    kill_hosts(site.shards)
    await site.release_window()
    restore_hosts(site.gates)
    start_hosts(site.shards)
    assert (await recover_site(site, session)).successor is not None
    await asyncio.sleep(10)
    return payloads


async def restore_during_move(site: SimulatedSite, session: LogSession, *, uses_backup: bool) -> None:
    """Witness a move that no shard receives. The backup holds its roster without a checkpoint."""
    with mock.patch.object(Outbound, "send_leaves", side_effect=UnavailableError("shard outage")):
        with mock.patch.object(WitnessClient, "collect_cosignatures", side_effect=UnavailableError("outage")):
            move = asyncio.create_task(change_roster(site, session, enrolment=start_new_shard(site)[1]))
            store = site.find_leader().program.log.store
            await wait_until(lambda: store.state.chain.roster.mirror.shard == "shard-1")
            await asyncio.sleep(2)
            backups = take_backups(site.gates)
        await wait_until(lambda: store.state.outgoing_epoch is None)
        await asyncio.sleep(2)
        move.cancel()
        restore_hosts(site.gates, backups if uses_backup else None)


@simulate_owner
async def test_former_shard_vetoes_and_refills_nothing(site, session) -> None:
    await start_second_generation(site, session)
    await restore_during_move(site, session, uses_backup=False)
    sent_payloads = record_sent_payloads(site)
    recovery = await recover_site(site, session)
    assert (recovery.refilled_count, recovery.successor.origin[-2:]) == (0, "/2")
    assert list_statuses(await site.release_window(1)) == ["refused"] * 2
    assert not sent_payloads


@simulate_owner
async def test_removed_former_shard_blocks_a_successor_until_it_is_skipped(site, session) -> None:
    await start_second_generation(site, session)
    await restore_during_move(site, session, uses_backup=False)
    kill_hosts(site.shards)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(recover_site(site, session), 120)
    assert (await recover_site(site, session, skips_former_shard=True)).successor is not None


@simulate_owner
async def test_removed_former_shard_is_not_needed_after_a_successor_delivered_the_move(site, session) -> None:
    expected_payloads = await start_second_generation(site, session)
    await move_to_new_shard(site, session)
    await asyncio.sleep(10)
    kill_hosts(site.shards)
    restore_hosts(site.gates)
    assert (await recover_site(site, session)).successor is None
    assert await release_payloads(site, 1) == expected_payloads


@simulate_owner
async def test_backlog_of_a_halted_log_leaves_only_after_its_successor_has_started(site, session) -> None:
    kill_hosts(site.shards)
    outcomes = await site.release_window()
    assert list_statuses(outcomes) == ["logged"] * 2
    await restore_during_move(site, session, uses_backup=True)
    sent_payloads = record_sent_payloads(site)
    start_hosts(site.shards)
    await asyncio.sleep(30)
    assert not sent_payloads
    assert (await recover_site(site, session)).successor is not None
    assert await release_payloads(site, 0) == [outcome.payload for outcome in outcomes]


async def lose_move_from_removed_shard(
    site: SimulatedSite, session: LogSession, backups
) -> gate.RecoveryReply:
    """Restore `backups` after a move that no shard has received, and recover without the former shard."""
    kill_hosts(site.shards)
    await restore_during_move(site, session, uses_backup=False)
    restore_hosts(site.gates, backups)
    assert (await recover_site(site, session, skips_former_shard=True)).successor is not None
    await asyncio.sleep(30)
    request = gate.ChainRecoveryRequest(skips_former_shard=True)
    return (await site.call_gate("owner", gate.RECOVER_FROM_CHAIN, request)).recovery


@simulate_owner
async def test_logged_release_is_withheld_and_named_after_a_full_forfeit(site, session) -> None:
    kill_hosts(site.shards)
    await site.release_window()
    sent_payloads = record_sent_payloads(site)
    reply = await lose_move_from_removed_shard(site, session, take_backups(site.gates))
    assert [release.query for release in reply.withheld_releases] == list(site.schedule.charges)
    assert not sent_payloads


async def deliver_second_branch(site: SimulatedSite) -> tuple[list, list[bytes]]:
    """Return the gates' backups with an undelivered branch, and the other branch's delivered payloads."""
    hosts = site.gates + site.witnesses
    common_backups = take_backups(hosts)
    kill_hosts(site.shards)
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    branch_backups = take_backups(site.gates)
    restore_hosts(hosts, common_backups)
    start_hosts(site.shards)
    await asyncio.sleep(10)
    return branch_backups, await release_payloads(site, 0)


@simulate_owner
async def test_logged_release_is_withheld_and_named_if_a_skipped_shard_has_another_branch(
    site, session
) -> None:
    backups, _ = await deliver_second_branch(site)
    sent_payloads = record_sent_payloads(site)
    reply = await lose_move_from_removed_shard(site, session, backups)
    assert [each.query for each in reply.withheld_releases] == list(site.schedule.charges)
    assert not sent_payloads


@simulate_owner
async def test_logged_release_is_withheld_if_an_emptied_shard_had_another_branch(site, session) -> None:
    backups, _ = await deliver_second_branch(site)
    await release_payloads(site, 1)
    sent_payloads = record_sent_payloads(site)
    restore_hosts(site.gates, backups)
    restore_hosts(site.shards)
    assert (await recover_site(site, session)).successor is not None
    await asyncio.sleep(30)
    assert not sent_payloads


@simulate_owner
async def test_branch_that_conflicts_with_a_former_shard_never_leaves(site, session) -> None:
    backups, _ = await deliver_second_branch(site)
    await restore_during_move(site, session, uses_backup=False)
    sent_payloads = record_sent_payloads(site)
    restore_hosts(site.gates, backups)
    assert (await recover_site(site, session)).successor is not None
    await asyncio.sleep(30)
    assert not sent_payloads
    assert list_statuses(await site.release_window(0)) == ["refused"] * 2


@simulate_owner
async def test_successor_starts_if_both_branches_have_receipts(site, session) -> None:
    hosts = site.gates + site.witnesses + site.shards
    common_backups = take_backups(hosts)
    await release_payloads(site, 0)
    branch_backups = take_backups(site.gates)
    restore_hosts(hosts, common_backups)
    await asyncio.sleep(10)
    for age_days in (0, 1):
        await release_payloads(site, age_days)
    restore_hosts(site.gates, branch_backups)
    assert (await recover_site(site, session)).successor is not None
    assert session.archive.read_chain().roster.last_witnessed.size == 8


@pytest.mark.parametrize("has_successor_backup", [False, True])
def test_backlog_is_delivered_again_unless_the_gate_and_the_shard_lose_the_successor(
    tmp_path, has_successor_backup: bool
) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        kill_hosts(site.shards)
        expected_payloads = [outcome.payload for outcome in await site.release_window(1)]
        gate_backups, shard_backups = take_backups(site.gates), take_backups(site.shards)
        await site.release_window(0)
        restore_hosts(site.gates, gate_backups)
        start_hosts(site.shards)
        assert (await recover_site(site, session)).successor is not None
        assert await release_payloads(site, 1) == expected_payloads
        await asyncio.sleep(10)
        restore_hosts(site.gates, take_backups(site.gates) if has_successor_backup else gate_backups)
        restore_hosts(site.shards, shard_backups)
        sent_payloads = record_sent_payloads(site)
        recovery = await recover_site(site, session)
        await asyncio.sleep(30)
        if has_successor_backup:
            assert (recovery.withheld_releases, sent_payloads) == ((), set(expected_payloads))
            assert await release_payloads(site, 1) == expected_payloads
        else:  # The lost successor costs the full forfeit.
            assert (len(recovery.withheld_releases), sent_payloads) == (2, set())

    run_scenario(tmp_path)


@pytest.mark.parametrize("lists_trees", [False, True])
def test_restore_of_the_gate_and_the_shard_delivers_no_branch_that_a_successor_excluded(
    tmp_path, monkeypatch: pytest.MonkeyPatch, lists_trees: bool
) -> None:
    @simulate_owner
    async def run_scenario(site, session) -> None:
        backups, _ = await deliver_second_branch(site)
        await release_payloads(site, 1)
        restore_hosts(site.gates, backups)
        assert (await recover_site(site, session)).successor is not None
        await asyncio.sleep(30)
        restore_hosts(site.gates, backups)
        restore_hosts(site.shards)
        sent_payloads = record_sent_payloads(site)
        assert len((await recover_site(site, session)).withheld_releases) == 2
        await asyncio.sleep(30)
        assert not sent_payloads

    if not lists_trees:
        monkeypatch.setattr(rules, "list_cosigned_trees", lambda _: ())
    run_scenario(tmp_path)
