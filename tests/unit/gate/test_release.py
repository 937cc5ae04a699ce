"""Releases through a replicated gate: retries, refusals, lost quorums and wrong clocks."""

import asyncio

import pytest

from egressgate.api import gate
from egressgate.errors import ConflictError, InputError, UnavailableError
from egressgate.gate.sequencer import MAX_QUEUED_REQUEST_COUNT
from egressgate.ledger import commands
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import NoteSignature, parse_note
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.simulation.runtime.loop import wait_until
from tests.support.policy_version import FixedVersionClient
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import list_statuses, simulate_site

QUARTER_SECONDS = 92 * SECONDS_PER_DAY


@simulate_site()
async def test_each_delivered_release_has_a_witnessed_proof(site):
    for age_days in range(20):
        reply = await site.call_gate("releaser", gate.RELEASE, site.build_request(age_days))
        head = site.keys.ledger.chain.roster.verify_checkpoint(parse_note(reply.checkpoint))
        assert list_statuses(reply.outcomes) == ["delivered"] * 2
        for outcome in reply.outcomes + await site.release_window(0):
            if outcome.index < head.size:
                verify_inclusion(outcome.index, head.size, hash_leaf(outcome.entry), outcome.proof, head.root)
    assert site.get_mirror_size() == 44


@simulate_site()
async def test_retry_after_leader_crash_returns_identical_bytes(site):
    request = site.build_request()
    first = (await site.call_gate("releaser", gate.RELEASE, request)).outcomes
    site.find_leader().kill_process()
    same_attempt = (await site.call_gate("releaser", gate.RELEASE, request)).outcomes
    changed_input = await site.release_window(totals={"tasks": b"\x01" * 8, "update": b"\x01" * 32})
    assert same_attempt == first
    assert [(each.payload, each.is_duplicate) for each in changed_input] == [
        (each.payload, True) for each in first
    ]
    assert (await site.fetch_ledger()).lifetime_rho == sum(
        each.rho for each in site.schedule.charges.values()
    )


@simulate_site(runs_per_period=3)
async def test_concurrent_requests_share_the_last_of_the_budget_exactly(site):
    results = await asyncio.gather(*(site.release_window(age_days // 2) for age_days in range(16)))
    delivered = {
        (each.index, each.payload) for result in results for each in result if each.status == "delivered"
    }
    assert len(delivered) == 6 == site.get_mirror_size() - 4
    assert {each.status for result in results for each in result} == {"delivered", "refused"}


@simulate_site(runs_per_period=1, plan_toml=PLAN_TOML.replace(b'"count"', b'"count"\nweight = 3'))
async def test_queries_after_the_first_that_exceeds_the_budget_are_refused(site):
    await site.release_window(1, totals={"tasks": bytes(8)})
    assert list_statuses(await site.release_window(0)) == ["refused", "refused"]
    assert list_statuses(await site.release_window(1)) == ["delivered", "delivered"]


@simulate_site()
async def test_bad_request_charges_nothing(site):
    for error, changes in [
        (InputError, {"age_days": -1}),
        (InputError, {"totals": {"tasks": bytes(8), "update": bytes(8)}}),
        (InputError, {"totals": {"tasks": bytes(8), "other": bytes(8)}}),
        (InputError, {"totals": {"tasks": b"\x7f" * 8}}),
        (ConflictError, {"plan_sha256": "0" * 64}),
    ]:
        with pytest.raises(error):
            await site.release_window(**changes)
    assert (await site.fetch_ledger()).size == 4


@simulate_site()
async def test_release_waits_for_witnesses_and_then_finishes_without_a_client(site):
    for host in site.witnesses[:2]:
        host.kill_process()
    site.sent_paths.clear()
    outcomes = await site.release_window()
    assert [(each.status, each.payload) for each in outcomes] == [("pending", None)] * 2
    assert "/v1/deliver" not in site.sent_paths
    site.find_leader().kill_process()
    site.witnesses[0].start_process()
    await wait_until(lambda: site.get_mirror_size() == 6)


@simulate_site()
async def test_pause_commits_while_clocks_disagree_and_logged_releases_still_leave(site):
    for host in site.shards:
        host.kill_process()
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    for host in site.gates:
        host.clock_skew_seconds = QUARTER_SECONDS
    await site.submit_action(commands.Pause())
    assert (await site.fetch_ledger()).time < site.world.get_time_seconds() + 1
    for host in site.gates:
        host.clock_skew_seconds = 0
    for host in site.shards:
        host.start_process()
    assert list_statuses(await site.release_window(1)) == ["refused"] * 2
    await wait_until(lambda: site.get_mirror_size() == 7)


@simulate_site(runs_per_period=1)
async def test_only_both_quorums_together_open_the_next_period(site):
    await site.release_window()
    for hosts, expected in [
        ([site.find_leader()], "refused"),
        (site.gates, "pending"),
        (site.witnesses, "pending"),
    ]:
        for host in site.gates + site.witnesses:
            host.clock_skew_seconds = QUARTER_SECONDS if host in hosts else 0
        assert list_statuses(await site.release_window(1)) == [expected] * 2
    leader = site.find_leader()
    for host in site.gates + site.witnesses:
        host.clock_skew_seconds = 0 if host is leader else QUARTER_SECONDS
    assert list_statuses(await site.release_window(-92)) == ["delivered"] * 2
    assert all(each.is_duplicate for each in await site.release_window(0))


@simulate_site()
async def test_full_queue_refuses_before_anything_is_charged(site):
    for host in site.gates:
        host.clock_skew_seconds = QUARTER_SECONDS
    http, url = site.world.create_client("releaser", PeerIdentity("releaser", "r")), site.find_leader().url
    calls = [
        call_endpoint(FixedVersionClient(http), url, gate.RELEASE, site.build_request(), 10)
        for _ in range(MAX_QUEUED_REQUEST_COUNT + 9)
    ]
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert sum(isinstance(result, UnavailableError) for result in results) == 9
    for host in site.gates:
        host.clock_skew_seconds = 0
    await asyncio.sleep(10)
    assert (await site.fetch_ledger()).lifetime_rho == 0


@simulate_site(plan_toml=PLAN_TOML.replace(b"dimension = 4", b"dimension = 40000"))
async def test_gate_refills_an_emptied_shard_in_several_deliveries(site):
    empty_backups = [type(host.drive)(site.world.create_generator()).take_backup() for host in site.shards]
    for age_days in range(30):
        await site.release_window(age_days)
    for host, backup in zip(site.shards, empty_backups, strict=True):
        host.restore_backup(backup)
    for host in site.shards:
        host.start_process()
    site.sent_paths.clear()
    await wait_until(lambda: site.get_mirror_size() == 64, 120)
    assert site.sent_paths.count("/v1/deliver") >= 3


@simulate_site()
async def test_lost_index_row_is_rebuilt_instead_of_released_again(site):
    first = await site.release_window()
    await site.release_window(1)
    site.find_leader().program.log.store._indexes._table._database.execute("DELETE FROM leaf_indexes")
    assert [each.payload for each in await site.release_window()] == [each.payload for each in first]
    assert (await site.fetch_ledger()).size == 8


@simulate_site()
async def test_follower_cannot_add_text_to_a_checkpoint_or_stop_the_leader(site):
    first, second = (host.program.log._replica for host in site.gates if host is not site.find_leader())

    async def add_text(leader_id, request):
        extra_line = NoteSignature("free-text", bytes(4), b"secret").encode()
        return await first.calls.handle_call(leader_id, request) + extra_line

    async def reply_with_garbage(*_):
        return b"\xff"

    first.node.set_call_handler(add_text)
    second.node.set_call_handler(reply_with_garbage)
    reply = await site.call_gate("releaser", gate.RELEASE, site.build_request())
    assert list_statuses(reply.outcomes) == ["delivered"] * 2
    assert b"free-text" not in reply.checkpoint


@simulate_site()
async def test_long_outage_causes_few_requests(site):
    for host in site.shards:
        host.kill_process()
    await site.release_window()
    await asyncio.sleep(900)
    site.sent_paths.clear()
    await asyncio.sleep(600)
    assert 0 < len(site.sent_paths) < 600
    assert max(host.program.log._replica.node.term for host in site.gates) < 25


@simulate_site()
async def test_withdrawal_is_acknowledged_only_once_the_mirror_holds_it(site):
    for host in site.shards:
        host.kill_process()
    with pytest.raises(UnavailableError, match="aggregator"):
        await site.submit_action(commands.Withdraw())
    await site.submit_action(commands.Pause())
    for host in site.shards:
        host.start_process()
    acknowledgement = await site.submit_action(commands.Withdraw())
    assert site.get_mirror_size() == acknowledgement.index + 1


@simulate_site()
async def test_leadership_moves_to_the_one_replica_that_reaches_the_shard(site):
    site.world.network.block_links(["gate-0", "gate-1"], [host.name for host in site.shards])
    await site.release_window()
    await wait_until(lambda: site.get_mirror_size() == 6, 180)


@simulate_site()
async def test_leader_resumes_its_tasks_after_a_failed_transfer(site):
    leader = site.find_leader()
    followers = [host for host in site.gates if host is not leader]
    for host in followers:
        host.process.pause()
    transfer = leader.process.create_task(leader.program.log._replica.node.transfer_leadership())
    release = asyncio.create_task(site.release_window())
    await transfer
    for host in followers:
        host.process.resume()
    assert list_statuses(await release) == ["delivered"] * 2
