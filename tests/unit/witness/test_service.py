import asyncio
import itertools
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api.witness import FIND_LONGER_LOGS, READ_KNOWN_CHECKPOINTS, LogQuery, LogSize, LogSizes
from egressgate.errors import AuthorizationError, UnavailableError, VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import Replica, TreeHead
from egressgate.tlog import keys
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.tlog.note import NoteSignature, parse_note, parse_signature_lines, verify_signatures
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE, AddCheckpoint
from egressgate.transport.config import TlsConfig
from egressgate.transport.rpc import call_endpoint
from egressgate.witness.config import WitnessConfig
from egressgate.witness.registry import LogRegistry
from egressgate.witness.rules import MAX_CONFLICT_COUNT, record_if_witnessed
from egressgate.witness.store import Conflict, LogRecord
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import START_TIME_SECONDS, VENDOR_KEY, WITNESS_KEYS, derive_key
from tests.unit.witness.fleet import WITNESS_URLS, Fleet, SubmittingLog, wait_until, with_fleet


def test_replayed_checkpoints_wait_and_new_ones_do_not() -> None:
    async def run() -> None:
        fleet, log, loop = Fleet(), SubmittingLog(), asyncio.get_running_loop()
        for index in range(4):
            await fleet.start_witness(index)
        await fleet.cosign_tree(log, [0], 0, 3)
        replay, start_time = log.build_submission(3, 3), loop.time()
        replays = [asyncio.create_task(fleet.submit_checkpoint(0, replay)) for _ in range(300)]
        await wait_until(replays[0].done)
        assert (await fleet.submit_checkpoint(0, log.build_submission(3, 7))).status == 200
        assert loop.time() - start_time < 0.01 and not replays[-1].done()  # The clock is virtual.
        # A replay that has waited is answered from the larger tree.
        responses = await asyncio.gather(*replays)
        assert responses[0].status == 200
        assert {(each.status, each.body) for each in responses if each.status != 200} == {(409, b"7\n")}

    run_simulation(run())


async def read_conflicts(fleet: Fleet, origin: str) -> list[Conflict]:
    response = await fleet.read_monitoring(0, origin, "conflicts")
    return msgspec.json.decode(response.body, type=list[Conflict])


@with_fleet
async def test_cosignature_verifies_and_is_served_to_monitors(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.add_roster(0, log.roster_notes)
    assert (await fleet.read_monitoring(0, log.origin)).status == 404
    for old_size, size in [(0, 0), (0, 3), (3, 7)]:
        response = await fleet.submit_checkpoint(0, log.build_submission(old_size, size))
        note = parse_note(log.sign_note(size)).add_signatures(parse_signature_lines(response.body))
        key = WITNESS_KEYS[0].verifier
        assert verify_signatures(note, [key]) == {key: START_TIME_SECONDS}
        assert (await fleet.read_monitoring(0, log.origin)).body == note.encode()


@with_fleet
async def test_status_codes_follow_the_witness_protocol(fleet: Fleet, log: SubmittingLog) -> None:
    assert (await fleet.submit_checkpoint(0, log.build_submission(0, 5))).status == 404
    await fleet.add_roster(0, log.roster_notes)
    assert (await fleet.submit_checkpoint(0, AddCheckpoint(0, [bytes(32)], log.sign_note(5)))).status == 422
    await fleet.cosign_tree(log, [0], 0, 5)
    valid = log.build_submission(5, 9)
    note = parse_note(valid.note)
    for submission, expected_status in [
        (replace(valid, note=b"not a note"), 400),
        (replace(valid, note=log.sign_note(9, replica_count=1)), 403),
        (replace(valid, note=replace(note, signatures=note.signatures[1:]).encode()), 403),
        (replace(valid, note=valid.note.replace(b"\n9\n", b"\n8\n")), 403),
        (replace(valid, note=log.sign_note(4)), 400),
        (replace(valid, proof=valid.proof[1:]), 422),
        (log.build_submission(4, 4), 409),
    ]:
        assert (await fleet.submit_checkpoint(0, submission)).status == expected_status
    assert await fleet.report_size(0, log.origin) == 5


@with_fleet
async def test_log_that_is_behind_or_ahead_learns_the_size(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    for assumed_size in (0, 3, 8):
        response = await fleet.submit_checkpoint(0, log.build_submission(assumed_size, 9))
        assert (response.status, response.body) == (409, b"5\n")
        assert response.headers["content-type"] == SIZE_CONTENT_TYPE
    await fleet.cosign_tree(log, [0], 5, 9)


@with_fleet
async def test_only_one_of_two_racing_branches_is_cosigned(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 1)
    submissions = [log.build_submission(1, 6), SubmittingLog(branch=b"fork").build_submission(1, 4)]
    responses = await asyncio.gather(*(fleet.submit_checkpoint(0, submission) for submission in submissions))
    assert [response.status for response in responses] == [200, 409]


@with_fleet
async def test_no_reply_reveals_a_tree_before_it_is_durable(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 1)
    disk = fleet.disks[0]
    disk.sync_allowed.clear()
    operation_count = disk.operation_count
    first = asyncio.create_task(fleet.submit_checkpoint(0, log.build_submission(1, 5)))
    await wait_until(lambda: disk.operation_count > operation_count)
    requests = [
        fleet.submit_checkpoint(0, log.build_submission(5, 5)),
        fleet.submit_checkpoint(0, log.build_submission(1, 5)),
        fleet.read_monitoring(0, log.origin),
        fleet.report_log(0, log.origin),
        call_endpoint(fleet, WITNESS_URLS[0], READ_KNOWN_CHECKPOINTS, LogQuery(origin=log.origin), 1),
    ]
    tasks = [first, *map(asyncio.ensure_future, requests)]
    with pytest.raises(TimeoutError):
        await wait_until(lambda: any(task.done() for task in tasks))
    disk.sync_allowed.set()
    assert [response.status for response in (await asyncio.gather(*tasks))[:4]] == [200, 200, 409, 200]


@with_fleet
async def test_concurrent_logs_share_one_sync(fleet: Fleet, _: SubmittingLog) -> None:
    logs = [SubmittingLog(f"site-{index}") for index in range(30)]
    await asyncio.gather(*(fleet.cosign_tree(log, [0], 0, 1) for log in logs))
    sync_count = fleet.services[0].collect_metrics()["witness_syncs_total"]
    await asyncio.gather(*(fleet.cosign_tree(log, [0], 1, 2) for log in logs))
    assert fleet.services[0].collect_metrics()["witness_syncs_total"] == sync_count + 1


@with_fleet
async def test_cosigning_the_same_tree_again_needs_no_disk(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    operation_count = fleet.disks[0].operation_count
    for witness_indexes in [(), (0, 1, 2)]:
        assert (await fleet.submit_checkpoint(0, log.build_submission(5, 5, witness_indexes))).status == 200
    assert fleet.disks[0].operation_count == operation_count


@with_fleet
async def test_failed_sync_stops_the_witness_without_a_cosignature(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 1)
    fleet.disks[0].failing_operation = fleet.disks[0].operation_count + 2
    assert (await fleet.submit_checkpoint(0, log.build_submission(1, 5))).status == 503
    assert (await fleet.submit_checkpoint(0, log.build_submission(5, 5))).status == 503
    with pytest.raises(OSError, match="No space"):
        await fleet.stop_witness(0)


@with_fleet
async def test_fork_evidence_survives_power_loss_and_verifies_offline(
    fleet: Fleet, log: SubmittingLog
) -> None:
    fork = SubmittingLog(branch=b"fork")
    await fleet.cosign_tree(log, [0], 0, 5)
    for size in [*range(6, 20), 5, 5]:
        assert (await fleet.submit_checkpoint(0, fork.build_submission(5, size))).status == 422
    await fleet.restart_witness(0, fleet.disks[0].lose_power)

    conflicts = await read_conflicts(fleet, log.origin)
    assert [conflict.is_same_size for conflict in conflicts] == [False] * MAX_CONFLICT_COUNT + [True]
    roster = verify_chain(log.roster_notes).roster
    accepted = roster.verify_replica_signatures(parse_note(conflicts[-1].accepted.encode()))
    refused = roster.verify_replica_signatures(parse_note(conflicts[-1].refused.encode()))
    assert accepted.size == refused.size
    assert accepted.root != refused.root


@with_fleet
async def test_lines_added_in_transit_are_not_stored(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.add_roster(0, log.roster_notes)
    forged = [NoteSignature(key.verifier.name, key.verifier.key_id, bytes(72)) for key in WITNESS_KEYS]
    note = parse_note(log.sign_note(5)).add_signatures([*forged, NoteSignature("other", bytes(4), b"data")])
    assert (await fleet.submit_checkpoint(0, AddCheckpoint(0, [], note.encode()))).status == 200
    known = await call_endpoint(
        fleet, WITNESS_URLS[0], READ_KNOWN_CHECKPOINTS, LogQuery(origin=log.origin), 1
    )
    assert known.checkpoints == [log.sign_note(5, [0])]


@with_fleet
async def test_newest_roster_revokes_replaced_replica_keys(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    revoked_submission = log.build_submission(5, 6)
    keys = log.builder.replica_keys
    keys[0] = derive_key("replacement", KeyType.COSIGNATURE)
    link = log.builder.sign_roster(
        replicas=(replicas := tuple(Replica(key.verifier.encode()) for key in keys))
    )
    assert (await fleet.submit_checkpoint(0, revoked_submission, epoch=1)).status == 403

    await fleet.add_roster(0, (*log.roster_notes, link))
    await fleet.add_roster(0, log.roster_notes)
    await fleet.restart_witness(0, fleet.disks[0].lose_power)
    assert (await fleet.submit_checkpoint(0, revoked_submission)).status == 403
    assert (await fleet.submit_checkpoint(0, log.build_submission(5, 6), epoch=1)).status == 200
    other_link = log.builder.sign_roster(replicas=replicas, auditor_keys=())  # The new key endorses it.
    with pytest.raises(VerificationError, match="roster-fork"):
        await fleet.add_roster(0, (*log.roster_notes, other_link))


@with_fleet
async def test_successor_log_ends_cosigning_of_its_predecessor(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, [0], 0, 5)
    old_origin, old_submission = log.origin, log.build_submission(5, 6)
    log.builder.log_key = derive_key(f"{old_origin}/1")
    link = log.builder.sign_roster(
        generation=1,
        log_key=log.builder.log_key.verifier.encode(),
        last_witnessed=TreeHead(5, log.tree.compute_root(5).hex()),
    )
    log.roster_notes += (link,)
    await fleet.cosign_tree(log, [0], 0, 1)
    assert (await fleet.submit_checkpoint(0, old_submission)).status == 403
    assert await fleet.report_size(0, old_origin) == 5
    report = await fleet.report_log(0, old_origin)
    assert report.roster_notes == log.roster_notes
    # A new timestamp would vouch that the site has released nothing since.
    with mock.patch.object(LogRegistry, "create_cosignature", side_effect=AssertionError):
        assert await fleet.report_log(0, old_origin) == report


@with_fleet
async def test_only_configured_vendors_and_owners_are_admitted(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.stop_witness(0)
    await fleet.start_witness(
        0,
        vendor_keys=(generate_signing_key("vendor", KeyType.ED25519, bytes(32)).verifier.encode(),),
        owner_keys=(log.builder.owner_key.verifier.encode(),),
    )
    await fleet.cosign_tree(log, [0], 0, 5)
    with pytest.raises(AuthorizationError, match="site-0001"):
        await fleet.add_roster(0, SubmittingLog("site-0001").roster_notes)


def test_cpu_time_of_checkpoints_and_refused_rosters_is_charged_before_further_work() -> None:
    async def run() -> None:
        fleet, log = Fleet(), SubmittingLog()
        for index in range(4):
            await fleet.start_witness(index)
        await fleet.cosign_tree(log, [0], 0, 3)
        fleet.services[0]._share._get_cpu_seconds = itertools.count().__next__
        replay = log.build_submission(3, 3)
        assert [(await fleet.submit_checkpoint(0, replay)).status for _ in range(2)] == [200, 503]
        assert fleet.services[0].collect_metrics()["witness_cosignatures_total"] == 2
        for error_type in (VerificationError, UnavailableError):
            with pytest.raises(error_type):
                await fleet.add_roster(0, log.roster_notes * 2)
        await fleet.cosign_tree(SubmittingLog("other"), [0], 0, 3)

    run_simulation(run())


def test_invalid_witness_lines_are_verified_once_for_the_whole_chain() -> None:
    log = SubmittingLog()
    for _ in range(5):
        log.builder.append_roster()
        log.builder.append_handover()
    lines = [NoteSignature(key.verifier.name, key.verifier.key_id, bytes(72)) for key in WITNESS_KEYS]
    note, record = parse_note(log.sign_note(3)).add_signatures(lines), LogRecord(origin=log.origin)
    with mock.patch.object(keys, "is_valid_signature", wraps=keys.is_valid_signature) as verification:
        assert record_if_witnessed(record, note, log.builder.ledger.chain) is record
    assert verification.call_count < 2 * len(note.signatures)


def test_configuration_without_peer_urls_is_refused() -> None:
    fields = {"name": "witness", "listen": "127.0.0.1:1", "vendor_keys": (VENDOR_KEY.verifier.encode(),)}
    fields |= {name: Path(name) for name in ("data_directory", "runtime_directory", "key_file")}
    fields["tls"] = TlsConfig(ca_file=Path(), certificate_file=Path(), key_file=Path())
    assert msgspec.convert(fields | {"peer_urls": []}, WitnessConfig).peer_urls == ()
    with pytest.raises(msgspec.ValidationError, match="peer_urls"):
        msgspec.convert(fields, WitnessConfig)


@with_fleet
async def test_flood_of_queries_blocks_none_about_other_sites(fleet: Fleet, log: SubmittingLog) -> None:
    logs = [log, SubmittingLog("other")]
    for each in logs:
        await fleet.cosign_tree(each, [0], 0, 3)
    for client in ((log.origin, "longer logs"), (None, "known checkpoints")):
        fleet.services[0]._share.charge_client(client, 2**40)
    sizes = LogSizes(logs=[LogSize(each.origin, 1) for each in logs])
    assert (await call_endpoint(fleet, WITNESS_URLS[0], FIND_LONGER_LOGS, sizes, 1)).indexes == [0, 1]
    reply = await call_endpoint(fleet, WITNESS_URLS[0], READ_KNOWN_CHECKPOINTS, LogQuery(origin="new"), 1)
    assert reply.roster_notes == ()
