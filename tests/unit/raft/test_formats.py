"""The entry, frame, marker and sealed-value parsers, fuzzed, and the storage under crashes."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.errors import CorruptStateError, FormatError, UpgradeNeededError, VerificationError
from egressgate.raft import vote_file
from egressgate.raft.messages import (
    CallKind,
    CallReply,
    CallRequest,
    CommitNotice,
    decode_frame,
    encode_frame,
)
from egressgate.raft.replica import Vote, Write
from egressgate.raft.storage import ENTRY_FILE_NAME, INDEX_FILE_NAME, RaftStorage
from egressgate.storage import entries
from egressgate.storage.entries import EMPTY_LOG_POSITION, EntryKind, create_entry, decode_entry
from egressgate.storage.sealed import seal, unseal
from tests.simulation.raft.core_simulator import PendingSync, advance_coroutine
from tests.simulation.raft.group import RaftGroup
from tests.simulation.raft.scripted_schedules import commit_as_stale_leader, create_simulator
from tests.simulation.runtime.disk import Drive

FUZZ_SETTINGS = settings(derandomize=True, deadline=None, max_examples=500, database=None)
FRAMES = [
    *(packet.message for packet in commit_as_stale_leader().delivered_packets),
    CallRequest(1, 2, CallKind.APPLICATION, CommitNotice(1, 2, 3), b"request"),
    CallReply(1, 2, 3, "error", b""),
]


@st.composite
def mutate_bytes(draw, original: bytes) -> bytes:
    start = draw(st.integers(0, len(original)))
    return original[:start] + draw(st.binary(max_size=4)) + original[start + draw(st.integers(0, 4)) :]


def open_storage(drive: Drive) -> RaftStorage:
    drive.wait_for_sync = PendingSync
    storage = RaftStorage(drive.attach_disk())
    finish_coroutine(storage.open_storage())
    return storage


def finish_coroutine(coroutine) -> None:
    while not advance_coroutine(coroutine):
        pass


def create_entries(previous, term: int, count: int) -> list[entries.RaftEntry]:
    created = []
    for _ in range(count):
        created.append(create_entry(previous, term, EntryKind.APPLICATION, b"data" * term))
        previous = created[-1].position
    return created


@FUZZ_SETTINGS
@given(st.binary(max_size=64), st.data())
def test_changed_entry_or_sealed_value_is_refused(content, data):
    entry = create_entry(EMPTY_LOG_POSITION, 1, EntryKind.APPLICATION, content)
    assert decode_entry(entry.encoded) == entry and entry.get_data() == content == unseal(seal(content))
    with pytest.raises(FormatError):
        decode_entry(data.draw(mutate_bytes(entry.encoded).filter(entry.encoded.__ne__)))
    with pytest.raises(CorruptStateError):
        unseal(data.draw(mutate_bytes(seal(content)).filter(seal(content).__ne__)))


@pytest.mark.parametrize("blob", [b"", bytes(3), bytes(4), bytes(4096), None, 7, "text"])
def test_zeroed_or_mistyped_sealed_value_is_refused(blob):
    with pytest.raises(CorruptStateError):
        unseal(blob)


@FUZZ_SETTINGS
@given(st.sampled_from(FRAMES).flatmap(lambda frame: mutate_bytes(encode_frame(frame))) | st.binary())
def test_any_frame_parses_and_is_handled_or_raises_a_typed_error(encoded):
    try:
        frame = decode_frame(encoded)
    except (FormatError, UpgradeNeededError):
        return
    assert decode_frame(encode_frame(frame)) == frame
    if not isinstance(frame, CallRequest | CallReply):
        for member in create_simulator(3).members[:2]:
            try:
                member.core.handle_message(2, frame, 0.0)
            except (VerificationError, UpgradeNeededError):
                continue
            member.core.take_ready(member.now_seconds)
            assert member.replica.commit_index <= member.replica.log.last.log_index


@pytest.mark.parametrize(
    "body", [b"\x91" * 1_000_000, b"\xdd\xff\xff\xff\xff\x02", b"\x99\x02" + b"\x91" * 100_000]
)
def test_deeply_nested_or_overlong_frame_is_refused(body):
    with pytest.raises(FormatError):
        decode_frame(b"\x01" + body)


async def test_node_counts_and_ignores_malformed_frames():
    group = RaftGroup()
    leader = await group.start_members()
    for frame in (b"", b"\x02future", b"\x01garbage"):
        group.network.peer_endpoints["member-1"].send_frame(0, frame)
    await group.commit_records(b"a", b"b")
    assert leader.collect_metrics()["raft_rejected_frames_total"] == 3


@pytest.mark.parametrize(("module", "constant"), [(vote_file, "STORAGE_VERSION"), (entries, "ENTRY_VERSION")])
def test_storage_of_a_newer_version_is_refused_and_left_intact(monkeypatch, module, constant):
    drive = Drive(random.Random(0))
    with monkeypatch.context() as patched:
        patched.setattr(module, constant, 2)
        finish_coroutine(
            open_storage(drive).store_changes(Write(Vote(1), 0, create_entries(EMPTY_LOG_POSITION, 1, 2)))
        )
    backup = drive.take_backup()
    with pytest.raises(UpgradeNeededError):
        open_storage(drive)
    assert drive.take_backup() == backup


@pytest.mark.parametrize("sync_count", range(5))
@pytest.mark.parametrize("is_power_lost", [False, True])
def test_crash_at_each_sync_leaves_a_prefix_of_the_old_or_new_log(sync_count, is_power_lost):
    old_entries = create_entries(EMPTY_LOG_POSITION, 1, 6)
    new_entries = old_entries[:3] + create_entries(old_entries[2].position, 2, 5)
    for seed in range(40):
        drive = Drive(random.Random(seed))
        storage = open_storage(drive)
        storage.mark_verified()
        finish_coroutine(storage.store_changes(Write(Vote(1), 0, old_entries)))
        write = storage.store_changes(Write(Vote(2), 3, new_entries[3:]))
        is_finished = [advance_coroutine(write) for _ in range(sync_count + 1)][-1]
        write.close()
        if is_power_lost:
            drive.lose_power()
        storage = open_storage(drive)
        stored = [
            storage.log.read_entries(index, index)[0] for index in range(1, storage.log.last.log_index + 1)
        ]
        assert len(stored) >= 3 and stored in (old_entries[: len(stored)], new_entries[: len(stored)])
        assert not is_finished or (stored, storage.votes.head.vote) == (new_entries, Vote(2))
        assert storage.is_verified != is_power_lost


@FUZZ_SETTINGS
@given(st.sampled_from([ENTRY_FILE_NAME, INDEX_FILE_NAME]), st.data())
def test_any_damage_to_a_log_file_never_yields_a_wrong_entry(name, data):
    drive, written = Drive(random.Random(0)), create_entries(EMPTY_LOG_POSITION, 1, 4)
    storage = open_storage(drive)
    storage.mark_verified()
    finish_coroutine(storage.store_changes(Write(Vote(1), 0, written)))
    drive.files[name].content[:] = data.draw(mutate_bytes(bytes(drive.files[name].content)))
    storage = open_storage(drive)
    assert storage.is_verified == (storage.log.last == written[-1].position)
    for entry in written[: storage.log.last.log_index]:
        try:
            assert storage.log.read_entries(entry.position.log_index, entry.position.log_index) == [entry]
        except entries.DamagedEntryError:
            assert name == ENTRY_FILE_NAME
