"""Restarts, reboots, old and empty disks, and damaged files, in virtual time."""

import asyncio
import contextlib
import mmap

import pytest

from egressgate.errors import CorruptStateError, NotLeaderError, UnavailableError
from egressgate.raft.branch_check import find_abandoned_index
from egressgate.raft.storage import ENTRY_FILE_NAME, INDEX_FILE_NAME, VOTE_FILE_NAME, RaftStorage
from egressgate.storage.derived_state import DATABASE_NAME
from egressgate.storage.entries import EMPTY_LOG_POSITION, EntryKind, create_entry
from tests.simulation.raft.group import RaftGroup, RecordList
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.loop import wait_until

RECORDS = [b"record-%03d" % number for number in range(20)]


async def create_filled_group() -> RaftGroup:
    group = RaftGroup()
    await group.start_members()
    await group.commit_records(*RECORDS)
    await group.wait_for_convergence()
    return group


def damage_record(group: RaftGroup, member_id: int, record: bytes) -> None:
    drive = group.hosts[member_id].drive
    drive.flip_bit(ENTRY_FILE_NAME, 8 * drive.files[ENTRY_FILE_NAME].content.index(record))


def have_identical_logs(group: RaftGroup) -> bool:
    return len({bytes(host.drive.files[ENTRY_FILE_NAME].content) for host in group.hosts}) == 1


@pytest.mark.parametrize("database_image", [None, b"", b"not a database"])
async def test_restarted_replica_exposes_its_applied_records_without_a_quorum(database_image):
    group = await create_filled_group()
    for host in group.hosts:
        host.kill_process()
    if database_image is not None:
        group.hosts[1].drive.databases[DATABASE_NAME] = database_image
    node = group.hosts[1].start_process()
    await wait_until(lambda: node.is_verified)
    assert list(node.machine.records.values()) == RECORDS


async def test_two_restarted_replicas_resume_with_the_third_down():
    group = await create_filled_group()
    for host in group.hosts:
        host.kill_process()
    for host in group.hosts[1:]:
        host.start_process()
    await group.commit_records(b"next")
    assert group.find_leader().weak_quorum_count == 0


async def test_power_loss_everywhere_keeps_all_records_and_reports_a_weak_quorum():
    group = await create_filled_group()
    for host in group.hosts:
        host.cut_power()
    leader = await group.start_members()
    assert list(leader.machine.records.values()) == RECORDS
    assert leader.member_id == 0 and leader.weak_quorum_count > 0


@pytest.mark.parametrize("is_disk_empty", [False, True])
async def test_rolled_back_disk_and_a_lagging_replica_cannot_form_a_quorum(is_disk_empty):
    group = RaftGroup()
    await group.start_members()
    backup = group.hosts[1].drive.take_backup()
    group.hosts[2].kill_process()
    await group.commit_records(*RECORDS)
    group.hosts[0].kill_process()
    group.hosts[1].restore_backup(EMPTY_BACKUP if is_disk_empty else backup)
    for host in group.hosts[1:]:
        host.start_process()
    await asyncio.sleep(30)
    assert group.find_leader() is None and not group.nodes[1].is_verified
    await group.start_members()
    await group.wait_for_convergence()
    assert list(group.nodes[1].machine.records.values()) == RECORDS


async def test_rebooted_follower_does_not_count_toward_a_commit_while_another_is_down():
    group = await create_filled_group()
    group.hosts[2].kill_process()
    group.hosts[1].cut_power()
    group.hosts[1].start_process()
    with pytest.raises(NotLeaderError):
        await group.nodes[0].propose(b"next")
    assert list(group.history.values()) == RECORDS


async def test_empty_replica_is_not_verified_until_it_has_applied_the_history():
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.gather(*(leader.propose(bytes(2000)) for _ in range(5000)))
    group.hosts[2].restore_backup(EMPTY_BACKUP)
    node = group.hosts[2].start_process()
    await node._requests.changes.wait_until(lambda: node.is_verified)
    assert len(node.machine.records) == 5000


async def test_restart_reads_a_bounded_amount_of_a_long_log():
    group = RaftGroup()
    leader = await group.start_members()
    await asyncio.gather(*(leader.propose(bytes(4000)) for _ in range(5000)))
    await group.wait_for_convergence()
    group.hosts[1].drive.read_size_bytes = 0
    node = group.hosts[1].start_process()
    await wait_until(lambda: node.is_verified)
    assert group.hosts[1].drive.read_size_bytes < 1_300_000


@pytest.mark.parametrize("member_id", [0, 1])
async def test_damaged_record_is_refused_on_read_and_repaired_in_place(member_id):
    group = await create_filled_group()
    damage_record(group, member_id, RECORDS[5])
    node, index = group.nodes[member_id], list(group.history)[5]
    with pytest.raises(CorruptStateError):
        node.read_record(index)
    assert not node.is_verified and group.hosts[member_id].drive.marker is None
    await group.wait_for_convergence()
    assert node.read_record(index) == RECORDS[5]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_different_damaged_records_on_every_member_lose_nothing(is_restarted):
    group = await create_filled_group()
    for member_id, host in enumerate(group.hosts):
        for record in RECORDS[member_id:18:3]:
            damage_record(group, member_id, record)
        if is_restarted:
            host.start_process()
    await wait_until(lambda: have_identical_logs(group), timeout_seconds=60)
    await group.wait_for_convergence()
    assert [group.nodes[0].read_record(index) for index in group.history] == RECORDS


@pytest.mark.parametrize("member_id", [0, 1])
async def test_repaired_member_forms_a_quorum_while_another_is_down(member_id: int) -> None:
    group = await create_filled_group()
    group.hosts[2].kill_process()
    damage_record(group, member_id, RECORDS[5])
    node, index = group.hosts[member_id].program, list(group.history)[5]
    with pytest.raises(CorruptStateError):
        node.read_record(index)
    await wait_until(lambda: node.is_verified)
    await group.commit_records(b"after the repair")
    assert node.read_record(index) == RECORDS[5]


async def test_repair_does_not_verify_a_member_that_started_without_a_marker() -> None:
    group = await create_filled_group()
    for host in group.hosts[1:]:
        host.kill_process()
    damage_record(group, 1, RECORDS[5])
    group.hosts[1].drive.marker = None
    node = group.hosts[1].start_process()
    await asyncio.sleep(60)
    assert RECORDS[5] in group.hosts[1].drive.files[ENTRY_FILE_NAME].content
    assert not node.is_verified


async def test_damaged_record_is_kept_while_a_member_that_may_hold_it_is_down() -> None:
    group = await create_filled_group()
    group.hosts[2].kill_process()
    for member_id in range(2):
        damage_record(group, member_id, RECORDS[5])
    await asyncio.sleep(60)
    assert not any(host.program.is_verified or host.program.is_leader for host in group.hosts[:2])
    group.hosts[2].start_process()
    await wait_until(lambda: have_identical_logs(group), timeout_seconds=60)
    await group.wait_for_convergence()
    assert [group.nodes[0].read_record(index) for index in group.history] == RECORDS


async def test_record_damaged_on_every_member_ends_the_log_with_a_weak_quorum_and_keeps_the_rest() -> None:
    group = await create_filled_group()
    weak_quorum_counts = {node: node.weak_quorum_count for node in group.nodes}
    kept_indexes = list(group.history)[:5]
    for member_id in range(3):
        damage_record(group, member_id, RECORDS[5])
    group.history.clear()
    await asyncio.sleep(60)
    leader = await group.wait_for_leader()
    assert leader.weak_quorum_count > weak_quorum_counts[leader]  # So a signed log checks for a rollback.
    assert list(map(leader.read_record, kept_indexes)) == RECORDS[:5]
    for host in group.hosts:
        copy = host.drive.files[f"{ENTRY_FILE_NAME}.damaged-{kept_indexes[-1] + 1}"]
        assert all(record in copy.content for record in RECORDS[6:])


async def create_group_with_unreadable_page(page_index: int, member_ids: list[int]) -> RaftGroup:
    """The log has three pages, and several records in each."""
    group = RaftGroup()
    await group.start_members()
    while len(group.hosts[0].drive.files[ENTRY_FILE_NAME].content) < 2.5 * mmap.PAGESIZE:
        await group.commit_records(b"%0200d" % len(group.history))
    await group.wait_for_convergence()
    for member_id in member_ids:
        group.hosts[member_id].drive.files[ENTRY_FILE_NAME].unreadable_offsets.add(page_index * mmap.PAGESIZE)
    return group


@pytest.mark.parametrize("page_index", [1, 2])
async def test_page_that_is_briefly_unreadable_on_every_member_loses_nothing(page_index: int) -> None:
    group = await create_group_with_unreadable_page(page_index, [0, 1, 2])
    history = dict(group.history)
    for host in group.hosts:
        host.start_process()
    await asyncio.sleep(60)
    for host in group.hosts:
        host.drive.files[ENTRY_FILE_NAME].unreadable_offsets.clear()
        assert all(record in host.drive.files[ENTRY_FILE_NAME].content for record in history.values())
    await asyncio.sleep(60)
    await group.wait_for_convergence()
    assert {index: group.nodes[0].read_record(index) for index in history} == history


@pytest.mark.parametrize("page_index", [1, 2])
async def test_one_write_repairs_all_records_of_an_unreadable_page(page_index: int) -> None:
    group = await create_group_with_unreadable_page(page_index, [1])
    stored, contents = group.hosts[1].drive.files[ENTRY_FILE_NAME], []
    group.hosts[1].drive.observe_sync = lambda _: contents.append(bytes(stored.durable))
    group.hosts[1].start_process()
    await wait_until(lambda: not stored.unreadable_offsets, timeout_seconds=60)
    await group.wait_for_convergence()
    assert all(content.startswith(contents[0]) for content in contents) and have_identical_logs(group)


@pytest.mark.parametrize("has_marker", [True, False])
async def test_unreadable_tail_is_removed_only_if_the_marker_proves_it_unacknowledged(
    has_marker: bool,
) -> None:
    group = await create_group_with_unreadable_page(3, [1])
    host, stored = group.hosts[1], group.hosts[1].drive.files[ENTRY_FILE_NAME]
    host.kill_process()
    entry = create_entry(EMPTY_LOG_POSITION, 1, EntryKind.APPLICATION, bytes(mmap.PAGESIZE))
    stored.write(len(stored.content), entry.encoded)
    host.drive.marker = host.drive.marker if has_marker else None
    storage = RaftStorage(host.drive.attach_disk())
    with contextlib.suppress(OSError):
        await storage.open_storage()
    assert (storage.is_verified, entry.encoded not in stored.content) == (has_marker, has_marker)


@pytest.mark.xfail(raises=OSError, strict=True, reason="journal/bugs/lasting_read_error_stops_node.md")
async def test_replica_starts_despite_an_unreadable_tail_after_a_reboot() -> None:
    group = await create_group_with_unreadable_page(3, [1])
    host, stored = group.hosts[1], group.hosts[1].drive.files[ENTRY_FILE_NAME]
    host.cut_power()
    entry = create_entry(EMPTY_LOG_POSITION, 1, EntryKind.APPLICATION, bytes(mmap.PAGESIZE))
    stored.write(len(stored.content), entry.encoded)
    await RaftStorage(host.drive.attach_disk()).open_storage()


async def test_damaged_record_that_no_other_member_holds_is_discarded():
    group = await create_filled_group()
    group.network.block_links(group.names[:1], group.names[1:])
    await asyncio.gather(*map(group.nodes[0].propose, (b"damaged", b"last")), return_exceptions=True)
    damage_record(group, 0, b"damaged")
    for host in group.hosts:
        host.cut_power()
    group.network.heal_links()
    await group.start_members()
    await group.commit_records(b"next")
    assert list(group.history.values()) == [*RECORDS, b"next"]


@pytest.mark.parametrize("name", [VOTE_FILE_NAME, ENTRY_FILE_NAME, INDEX_FILE_NAME])
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_flipped_bit_anywhere_is_detected_and_repaired(name, is_restarted):
    group = await create_filled_group()
    host = group.hosts[1]

    def get_detection_count() -> float:
        return host.program.collect_metrics()["raft_damage_detections_total"]

    for step in range(61):
        size_bits = 8 * len(host.drive.files[name].content)
        host.drive.flip_bit(name, (size_bits - 1) * step // 60)
        term_index = host.program.applied_index
        detection_count = 0 if is_restarted else get_detection_count()
        if is_restarted:
            host.start_process()
        await asyncio.sleep(60)
        await group.wait_for_convergence()
        assert have_identical_logs(group)
        assert [host.program.read_record(index) for index in group.history] == RECORDS
        record_count = host.program.applied_index - term_index
        if name == ENTRY_FILE_NAME and get_detection_count() > detection_count:
            # A repair in place can restore the verification before a record names the new incarnation.
            assert get_detection_count() == detection_count + 1 and record_count <= 1
        else:
            # Any other loss of verification ends with one record. The index is derived, so it needs none.
            assert record_count == (name != INDEX_FILE_NAME)


@pytest.mark.parametrize("names", [[INDEX_FILE_NAME], [ENTRY_FILE_NAME], [INDEX_FILE_NAME, ENTRY_FILE_NAME]])
async def test_file_overwritten_with_garbage_while_running_is_restored(names):
    group = await create_filled_group()
    for name in names:
        content = group.hosts[1].drive.files[name].content
        content[:] = group.world.random.randbytes(len(content))
    await asyncio.sleep(60)
    await group.wait_for_convergence()
    assert have_identical_logs(group)
    assert [group.nodes[1].read_record(index) for index in group.history] == RECORDS


async def test_database_of_another_history_is_rebuilt():
    other = RaftGroup(seed=1)
    await other.start_members()
    await other.commit_records(b"other")
    await other.wait_for_convergence()
    group = await create_filled_group()
    group.hosts[1].kill_process()
    group.hosts[1].drive.databases = other.hosts[1].drive.take_backup().databases
    await group.start_members()
    assert list(group.nodes[1].machine.records.values()) == RECORDS


async def test_database_whose_schema_is_not_utf8_is_rebuilt():
    group = await create_filled_group()
    await asyncio.sleep(10)
    group.hosts[1].kill_process()
    databases = group.hosts[1].drive.databases
    assert b"tablerecords" in databases[DATABASE_NAME]
    databases[DATABASE_NAME] = databases[DATABASE_NAME].replace(b"tablerecords", b"table\xf2ecords")
    await group.start_members()
    assert list(group.nodes[1].machine.records.values()) == RECORDS


@pytest.mark.parametrize("member_id", [0, 1])
async def test_database_error_while_applying_causes_a_rebuild(member_id):
    group = await create_filled_group()
    group.nodes[member_id].machine.database.execute("DROP TABLE records")
    await asyncio.gather(group.commit_records(b"next"), return_exceptions=True)
    await asyncio.sleep(3)
    await group.wait_for_convergence()
    assert group.nodes[member_id].collect_metrics()["raft_rebuilds_total"] == 1
    assert list(group.history.values()) == [*RECORDS, b"next"]


async def test_requested_rebuild_hides_the_replica_until_the_replay_ends():
    group = await create_filled_group()
    node = group.nodes[1]
    node.rebuild_derived_state()
    assert not node.is_loaded and not node.is_verified and not node.machine.records
    await group.wait_for_convergence()


async def test_corruption_that_survives_rebuilds_stops_the_node(monkeypatch):
    group = await create_filled_group()

    def fail_batch(_machine: RecordList) -> None:
        raise CorruptStateError("recurring corruption")

    monkeypatch.setattr(RecordList, "finish_batch", fail_batch)
    group.hosts[1].expected_exit_texts = ["recurring corruption"]
    group.nodes[1].rebuild_derived_state()
    await wait_until(lambda: not group.hosts[1].is_running)


@pytest.mark.parametrize("is_one_peer_silent", [False, True])
async def test_restarted_member_repairs_a_record_without_waiting_for_lost_requests(is_one_peer_silent):
    group = await create_filled_group()
    group.hosts[1].kill_process()
    damage_record(group, 1, RECORDS[5])
    group.network.block_links([group.names[1]], group.names)  # A new process has no links yet.
    node = group.hosts[1].start_process()
    await asyncio.sleep(0.05)
    group.network.heal_links()
    group.network.block_links([group.names[1]], [group.names[2]] * is_one_peer_silent)
    await wait_until(lambda: node.collect_metrics()["raft_repaired_entries_total"] == 1, 0.2)
    if not is_one_peer_silent:
        await wait_until(lambda: node.is_verified, 0.5)
        group.hosts[0].kill_process()
        await wait_until(group.find_leader, 0.5)


async def lose_all_disks(group: RaftGroup, *, is_emptied: bool) -> list[Backup]:
    """Return backups in a high term, which the group then loses."""
    await group.start_members()
    await group.commit_records(b"kept unless emptied")
    await asyncio.sleep(10)
    early_backups = [EMPTY_BACKUP if is_emptied else host.drive.take_backup() for host in group.hosts]
    for _ in range(3):
        await group.call_on(leader := await group.wait_for_leader(), leader.transfer_leadership())
    (index,) = await group.commit_records(b"in a high term")
    await asyncio.sleep(10)
    backups = [host.drive.take_backup() for host in group.hosts]
    for host, backup in zip(group.hosts, early_backups, strict=True):
        host.restore_backup(backup)
    for lost_index in list(group.history) if is_emptied else [index]:
        del group.history[lost_index]
    await group.start_members()
    return backups


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("fault", ["none", "power loss", "power loss and a lagging member"])
@pytest.mark.parametrize(("member_count", "member_ids"), [(3, [0]), (3, [1]), (3, [2]), (5, [0, 3])])
@pytest.mark.parametrize("seed", range(5))
async def test_backup_from_before_the_loss_of_all_disks_catches_up(
    seed: int, member_count: int, member_ids: list[int], fault: str, is_emptied: bool
) -> None:
    group = RaftGroup(member_count, seed)
    backups = await lose_all_disks(group, is_emptied=is_emptied)
    if "lagging" in fault:
        group.hosts[max({0, 1, 2} - {*member_ids, group.find_leader().member_id})].cut_power()
    await group.commit_records(b"after the loss")
    for host in group.hosts if "power" in fault else ():
        host.cut_power()
    for member_id in member_ids:
        group.hosts[member_id].restore_backup(backups[member_id])
    await group.start_members()
    await group.commit_records(b"after the restore")
    await group.wait_for_convergence()
    assert list(group.history.values())[-2:] == [b"after the loss", b"after the restore"]
    for member_id in member_ids:
        files = group.hosts[member_id].drive.files
        assert any(b"in a high term" in files[name].content for name in files if ".abandoned-" in name)


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("backup_kinds", ["old old", "old empty", "old old old", "old old old empty"])
@pytest.mark.parametrize("seed", range(5))
async def test_majority_with_backups_from_before_the_loss_catches_up_with_a_verified_member(
    seed: int, backup_kinds: str, *, is_emptied: bool
) -> None:
    kinds = backup_kinds.split()
    group = RaftGroup(3 if len(kinds) == 2 else 5, seed)
    backups = await lose_all_disks(group, is_emptied=is_emptied)
    await group.commit_records(b"after the loss")
    await group.wait_for_convergence()
    for member_id, kind in enumerate(kinds):
        group.hosts[member_id].restore_backup(backups[member_id] if kind == "old" else EMPTY_BACKUP)
    await group.start_members()
    await group.commit_records(b"after the restore")
    await group.wait_for_convergence()
    assert list(group.history.values())[-2:] == [b"after the loss", b"after the restore"]


async def test_branch_that_no_majority_contradicts_is_not_discarded(monkeypatch: pytest.MonkeyPatch) -> None:
    # As in version 0.3.0, the verified member 2 reports no entry, so member 0 keeps its branch and leads.
    monkeypatch.setattr("egressgate.raft.repair.encode_entry_report", lambda *_: b"")
    group = RaftGroup()
    backups = await lose_all_disks(group, is_emptied=True)
    await group.commit_records(b"after the loss")
    await asyncio.sleep(10)
    backups = [backups[0], EMPTY_BACKUP, group.hosts[2].drive.take_backup()]
    group.hosts[2].expected_exit_texts.append("log-matching")
    for host, backup in zip(group.hosts, backups, strict=True):
        host.restore_backup(backup)
        host.start_process()
    await wait_until(lambda: not group.hosts[2].is_running)
    assert "Keep the one that was in use most recently" in str(group.hosts[2].exit_error)
    assert b"after the loss" in group.hosts[2].drive.files[ENTRY_FILE_NAME].content


async def test_branch_that_one_unverified_member_contradicts_is_not_discarded(monkeypatch) -> None:
    group, indexes_by_member = RaftGroup(), {}

    async def record_abandoned_index(replica, calls) -> None:
        index = await find_abandoned_index(replica, calls)
        (member_id,) = {0, 1, 2} - set(replica.list_peer_ids())
        indexes_by_member[member_id] = index
        raise UnavailableError("the test prevents an election, which would change the logs")

    backups = await lose_all_disks(group, is_emptied=True)
    await group.commit_records(b"after the loss")
    await asyncio.sleep(10)
    group.hosts[2].cut_power()
    group.hosts[0].restore_backup(backups[0])
    group.hosts[1].restore_backup(EMPTY_BACKUP)
    monkeypatch.setattr("egressgate.raft.driver.find_abandoned_index", record_abandoned_index)
    for host in group.hosts:
        host.start_process()
    await wait_until(lambda: 0 in indexes_by_member)
    assert set(indexes_by_member.values()) == {None}


async def test_unchecked_conflict_with_a_former_leader_stops_no_member() -> None:
    group = RaftGroup(5)
    backups = await lose_all_disks(group, is_emptied=True)
    for _ in range(4):
        await group.call_on(leader := await group.wait_for_leader(), leader.transfer_leadership())
    group.hosts[4].kill_process()
    group.hosts[0].restore_backup(backups[0])
    group.hosts[0].start_process()
    await asyncio.sleep(5)
    for host, backup in zip(group.hosts[1:], backups[1:], strict=True):
        host.restore_backup(backup)
    await asyncio.sleep(20)
    for host in group.hosts[1:]:
        host.start_process()
    await asyncio.sleep(10)
    assert all(host.is_running and host.program.is_verified for host in group.hosts)
