import asyncio
import json

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import witness as messages
from egressgate.api.witness import KnownCheckpoints
from egressgate.errors import UnavailableError
from egressgate.ledger.roster import TreeHead
from egressgate.transport.interfaces import Request
from egressgate.witness import peers, registry
from egressgate.witness.store import STATE_FILE_NAME
from tests.simulation.runtime.loop import run_simulation
from tests.unit.witness.fleet import SHARD_URL, WITNESS_URLS, Fleet, SubmittingLog, with_fleet


async def stop_peers(fleet: Fleet) -> None:
    for index in (1, 2, 3):
        await fleet.stop_witness(index)


@with_fleet
async def test_process_restart_needs_no_peer(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    await stop_peers(fleet)
    for _ in range(2):
        await fleet.restart_witness(0)
    await fleet.cosign_tree(log, [0], 5, 6)


@with_fleet
async def test_empty_disk_does_not_allow_a_fork(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0, 1, 2], 0, 5)
    assert (await fleet.submit_checkpoint(1, log.build_submission(5, 5, [0, 1, 2]))).status == 200
    await fleet.erase_witness(0)
    await fleet.add_roster(0, log.roster_notes)
    fork = SubmittingLog(branch=b"fork")
    assert (await fleet.submit_checkpoint(0, fork.build_submission(0, 7))).body == b"5\n"
    assert (await fleet.submit_checkpoint(0, fork.build_submission(5, 7))).status == 422


@with_fleet
async def test_restored_backup_catches_up_although_the_marker_exists(
    fleet: Fleet, log: SubmittingLog
) -> None:
    await fleet.cosign_tree(log, range(4), 0, 2)
    backup = fleet.disks[0].files[STATE_FILE_NAME].data
    await fleet.cosign_tree(log, range(4), 2, 9)
    await fleet.stop_witness(0)
    fleet.disks[0].files[STATE_FILE_NAME].data = backup
    await fleet.start_witness(0)
    # No peer was sent a complete note: the quorum is assembled from their separate cosignatures.
    assert (await fleet.read_monitoring(0, log.origin)).body == log.sign_note(9, [1, 2, 3, 0])


@with_fleet
async def test_report_after_an_empty_disk_finds_the_shard_through_a_peer(
    fleet: Fleet, log: SubmittingLog
) -> None:
    await fleet.cosign_tree(log, [0, 1, 2], 0, 5)
    link = log.builder.sign_roster(auditor_keys=())
    fleet.fixed_replies[SHARD_URL] = KnownCheckpoints(
        roster_notes=(*log.roster_notes, link), checkpoints=[log.sign_note(5, [0, 1, 2])]
    )
    await fleet.erase_witness(0)
    assert await fleet.report_size(0, log.origin) == 5
    assert (await fleet.report_log(0, log.origin)).roster_notes == (*log.roster_notes, link)
    assert (await fleet.report_log(0, "unknown")).roster_notes == ()


@with_fleet
async def test_log_stays_unverified_across_process_restarts(fleet: Fleet, log: SubmittingLog) -> None:
    other_log = SubmittingLog("site-0001")
    for each_log in (log, other_log):
        await fleet.cosign_tree(each_log, [0], 0, 5)
    await fleet.restart_witness(0, fleet.disks[0].lose_power)
    await fleet.cosign_tree(other_log, [0], 5, 6)
    await stop_peers(fleet)
    await fleet.restart_witness(0)

    await fleet.cosign_tree(other_log, [0], 6, 7)
    assert fleet.services[0].collect_metrics()["witness_unverified_logs"] == 1
    await fleet.start_witness(1)
    assert (await fleet.submit_checkpoint(0, log.build_submission(5, 6))).status == 503
    assert (await fleet.read_monitoring(0, log.origin)).status == 503
    with pytest.raises(UnavailableError, match="2 of its 3 peer_urls"):
        await fleet.report_log(0, log.origin)
    await fleet.start_witness(2)
    await fleet.cosign_tree(log, [0], 5, 6)


@with_fleet
async def test_fleet_recovers_from_power_loss_with_one_witness_paused(
    fleet: Fleet, log: SubmittingLog
) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    for index in range(4):
        await fleet.restart_witness(index, fleet.disks[index].lose_power)
    fleet.paused_urls = {WITNESS_URLS[3], SHARD_URL}
    await asyncio.gather(*(fleet.cosign_tree(log, [index], 5, 6) for index in range(3)))
    assert [await fleet.report_size(index, log.origin) for index in range(3)] == [6, 6, 6]


@with_fleet
async def test_catch_up_never_moves_back(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    await fleet.cosign_tree(log, [0], 5, 9)
    await fleet.restart_witness(0, fleet.disks[0].lose_power)
    assert await fleet.report_size(0, log.origin) == 9


@with_fleet
async def test_lying_peer_cannot_move_or_block_a_witness(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    fork = SubmittingLog(branch=b"fork")
    for roster_notes, checkpoints in [
        (("not a roster",), [b"not a note", fork.sign_note(30, [2, 3])]),
        ((), [SubmittingLog("site-0001").sign_note(30, [1, 2, 3])]),
        ((), [fork.sign_note(30, [1, 2, 3]).replace(b"\n30\n", b"\n31\n")]),
    ]:
        fleet.fixed_replies[SHARD_URL] = KnownCheckpoints(roster_notes=roster_notes, checkpoints=checkpoints)
        await fleet.erase_witness(0)
        await fleet.add_roster(0, log.roster_notes)
        assert await fleet.report_size(0, log.origin) == 5


@with_fleet
async def test_quorum_that_an_override_replaced_is_not_adopted(fleet: Fleet, log: SubmittingLog) -> None:
    stolen_key_notes = [log.sign_note(30, [1, 2, 3]), log.sign_note(5, [1, 2, 3])]
    link = log.builder.sign_roster(
        witness_threshold=4,
        last_witnessed=TreeHead(5, log.tree.compute_root(5).hex()),
    )
    fleet.fixed_replies[SHARD_URL] = KnownCheckpoints(roster_notes=(), checkpoints=stolen_key_notes)
    await fleet.add_roster(0, (*log.roster_notes, link))
    assert await fleet.report_size(0, log.origin) == 5


async def start_with_rebooted_witness(logs: list[SubmittingLog]) -> Fleet:
    fleet = Fleet()
    for index in range(4):
        await fleet.start_witness(index)
    for log in logs:
        await fleet.cosign_tree(log, range(4), 0, 5)
    await fleet.restart_witness(0, fleet.disks[0].lose_power)
    return fleet


def test_idle_log_catches_up_once_every_server_replies() -> None:
    async def run_scenario() -> None:
        fleet = await start_with_rebooted_witness([SubmittingLog()])
        await asyncio.sleep(20)
        assert fleet.services[0].collect_metrics()["witness_unverified_logs"] == 1
        fleet.fixed_replies[SHARD_URL] = KnownCheckpoints(roster_notes=(), checkpoints=[])
        await asyncio.sleep(0.6)
        assert fleet.services[0].collect_metrics()["witness_unverified_logs"] == 0

    run_simulation(run_scenario())


def test_rebooted_witness_adopts_every_quorum_before_any_request() -> None:
    async def run_scenario() -> None:
        fleet, logs = await start_with_evidence_at_one_peer(20)
        fleet.fixed_replies[SHARD_URL] = KnownCheckpoints(roster_notes=(), checkpoints=[])
        await fleet.restart_witness(0, fleet.disks[0].lose_power)
        await asyncio.sleep(0.1)
        assert len(fleet.request_paths) == 2 * 4
        await stop_peers(fleet)
        await check_adopted_sizes(fleet, logs)

    run_simulation(run_scenario())


def test_request_skips_a_peer_only_while_background_passes_find_it_silent() -> None:
    async def run_scenario() -> None:
        (fleet, logs), loop = await start_with_evidence_at_one_peer(2), asyncio.get_running_loop()
        fleet.paused_urls = {WITNESS_URLS[3]}
        await fleet.restart_witness(0, fleet.disks[0].lose_power)
        await asyncio.sleep(20)
        start_time = loop.time()
        assert await fleet.report_size(0, logs[0].origin) == 5
        assert loop.time() - start_time < 0.1
        fleet.paused_urls.clear()
        await asyncio.sleep(1.1)
        assert await fleet.report_size(0, logs[1].origin) == 7

    run_simulation(run_scenario())


@with_fleet
async def test_quorum_for_another_tree_of_the_same_size_is_adopted_and_kept_as_a_conflict(
    fleet: Fleet, log: SubmittingLog
) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    await fleet.cosign_tree(other_log := SubmittingLog(branch=b"fork"), [1, 2, 3], 0, 5)
    await fleet.restart_witness(0, fleet.disks[0].lose_power)
    assert (await fleet.read_monitoring(0, log.origin)).body.startswith(other_log.sign_note(5))
    (conflict,) = json.loads((await fleet.read_monitoring(0, log.origin, "conflicts")).body)
    assert (conflict["accepted"].encode(), conflict["is_abandoned"]) == (log.sign_note(5, [0]), True)
    assert fleet.services[0].collect_metrics()["witness_conflicts"] == 0


def test_request_behind_many_catch_ups_is_told_when_its_log_will_be_ready(monkeypatch) -> None:
    async def run_scenario() -> None:
        logs = [SubmittingLog(f"site-{index}") for index in range(2)]
        fleet = await start_with_rebooted_witness(logs)
        monkeypatch.setattr(registry, "CATCH_UP_SECONDS", 1.0)
        first, second = await asyncio.gather(
            *(fleet.submit_checkpoint(0, log.build_submission(5, 6)) for log in logs)
        )
        assert (first.status, second.status, second.headers["retry-after"]) == (200, 503, "1")
        await asyncio.sleep(1)
        assert fleet.services[0].collect_metrics()["witness_unverified_logs"] == 0

    run_simulation(run_scenario())


def test_silent_peer_and_shard_replica_delay_only_the_first_catch_ups() -> None:
    async def run_scenario() -> None:
        logs = [SubmittingLog(f"site-{index}") for index in range(5 * peers.MAX_RUNNING_SINGLE_QUERIES)]
        fleet, loop = await start_with_rebooted_witness(logs), asyncio.get_running_loop()
        fleet.paused_urls, start_time = {WITNESS_URLS[1], SHARD_URL}, loop.time()
        responses = await asyncio.gather(
            *(fleet.submit_checkpoint(0, log.build_submission(5, 6)) for log in logs)
        )
        assert {response.status for response in responses} == {200}
        assert loop.time() - start_time < 0.6

    run_simulation(run_scenario())


def list_sizes(logs: list[SubmittingLog]) -> list[int]:
    return [6 + index % 31 for index in range(len(logs))]


async def start_with_evidence_at_one_peer(log_count: int) -> tuple[Fleet, list[SubmittingLog]]:
    """Rebooted witness 0 has size 5 of each log. Only witness 3 can prove the sizes of `list_sizes`."""
    logs = [SubmittingLog(f"site-{index}") for index in range(log_count)]
    fleet = await start_with_rebooted_witness(logs)
    for size, log in zip(list_sizes(logs), logs, strict=True):
        submission = replace(log.build_submission(5, size), note=log.sign_note(size, [1, 2, 3]))
        assert (await fleet.submit_checkpoint(3, submission)).status == 200
    await asyncio.sleep(120)  # The shard is down, so the background passes end without a result.
    fleet.request_paths.clear()
    return fleet, logs


async def check_adopted_sizes(fleet: Fleet, logs: list[SubmittingLog]) -> None:
    sizes = await asyncio.gather(*(fleet.report_size(0, log.origin) for log in logs))
    assert sizes == list_sizes(logs)


def test_concurrent_catch_ups_share_their_requests() -> None:
    async def run_scenario() -> None:
        fleet, logs = await start_with_evidence_at_one_peer(messages.MAX_BATCHED_LOG_COUNT + 2)
        await check_adopted_sizes(fleet, logs)
        assert messages.READ_KNOWN_CHECKPOINTS.path not in fleet.request_paths
        assert fleet.request_paths.count(messages.READ_KNOWN_CHECKPOINTS_BATCH.path) == 2 * 4

    run_simulation(run_scenario())


@pytest.mark.parametrize(("status", "uses_single_queries"), [(502, False), (503, False), (403, True)])
def test_only_a_refusal_of_the_batch_causes_single_queries(status: int, uses_single_queries: bool) -> None:
    async def run_scenario() -> None:
        fleet, logs = await start_with_evidence_at_one_peer(3)
        fleet.error_statuses[SHARD_URL] = status
        await check_adopted_sizes(fleet, logs)
        assert (messages.READ_KNOWN_CHECKPOINTS.path in fleet.request_paths) == uses_single_queries

    run_simulation(run_scenario())


@with_fleet
async def test_batch_with_a_repeated_origin_is_refused(fleet: Fleet, log: SubmittingLog) -> None:
    for query_count, expected_status in ((1, 200), (2, 400)):
        body = msgspec.msgpack.encode({"queries": [messages.LogQuery(origin=log.origin)] * query_count})
        path, headers = messages.READ_KNOWN_CHECKPOINTS_BATCH.path, {"content-type": "application/msgpack"}
        response = await fleet.send_request(WITNESS_URLS[0], Request("POST", path, body, headers))
        assert response.status == expected_status


@pytest.mark.parametrize("indexes", [[3], [2, 3]])
def test_peer_without_batches_is_asked_for_each_log_beside_a_silent_peer(indexes: list[int]) -> None:
    async def run_scenario() -> None:
        (fleet, logs), loop = await start_with_evidence_at_one_peer(3), asyncio.get_running_loop()
        fleet.urls_without_batches = {WITNESS_URLS[index] for index in indexes}
        fleet.paused_urls, start_time = {WITNESS_URLS[1]}, loop.time()
        await check_adopted_sizes(fleet, logs)
        assert loop.time() - start_time < 1.1

    run_simulation(run_scenario())


def test_log_that_exceeds_the_size_limit_of_a_batch_is_fetched_by_itself(monkeypatch) -> None:
    async def run_scenario() -> None:
        fleet, logs = await start_with_evidence_at_one_peer(3)
        monkeypatch.setattr(messages, "MAX_BATCHED_LOG_BYTES", 100)
        await check_adopted_sizes(fleet, logs)
        assert fleet.request_paths.count(messages.READ_KNOWN_CHECKPOINTS.path) == 3 * 4

    run_simulation(run_scenario())


def test_log_that_exceeds_its_share_of_a_peer_hides_no_evidence_for_other_logs() -> None:
    async def run_scenario() -> None:
        fleet, logs = await start_with_evidence_at_one_peer(3)
        fleet.services[3]._share.charge_client((logs[2].origin, "known checkpoints"), 2**30)
        assert await asyncio.gather(*(fleet.report_size(0, log.origin) for log in logs)) == [6, 7, 5]
        assert fleet.request_paths.count(messages.READ_KNOWN_CHECKPOINTS.path) == 4

    run_simulation(run_scenario())
