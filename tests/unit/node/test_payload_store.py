"""`PayloadStore` on a real and on a simulated disk."""

import asyncio
import contextlib
import errno
import os
import random
import threading
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from egressgate.errors import CorruptStateError, InputError, NotFoundError, VerificationError
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.node.disk import open_disk
from egressgate.node.payload_store import TRANSFER_IDLE_SECONDS, PayloadStore
from egressgate.node.restore import HEADER_FILE_NAME, MANIFEST_FILE_NAME, finish_restore
from tests.simulation.runtime.disk import Drive
from tests.simulation.runtime.loop import run_simulation

PAYLOAD = random.Random(0).randbytes(5 * CHUNK_SIZE_BYTES + 7)
FILE = describe_payload(PAYLOAD)


def create_store(disk):
    async def run_in_worker(function):
        return function()

    return PayloadStore(SimpleNamespace(disk=disk, run_in_worker=run_in_worker))


def get_chunks(start, end):
    return PAYLOAD[FILE.locate_chunks(range(start, end))]


def test_chunks_arrive_in_any_order_and_survive_a_restart(tmp_path, runtime_directory):
    async def run(disk):
        store = create_store(disk)
        assert await store.list_missing_chunks(FILE) == [0, 1, 2, 3, 4, 5]
        assert not (tmp_path / "payloads").exists()
        assert await store.write_chunks(FILE, 4, get_chunks(4, 6)) == [0, 1, 2, 3]
        store = create_store(disk)
        assert await store.write_chunks(FILE, 0, get_chunks(0, 1)) == [1, 2, 3]
        assert await store.read_chunks(FILE, range(4, 6)) == get_chunks(4, 6)
        assert not store.has_file(FILE)
        await asyncio.gather(
            *(store.write_chunks(FILE, each, get_chunks(each, each + 1)) for each in (3, 1, 2, 1))
        )
        assert store.has_file(FILE)
        assert await store.read_file(FILE) == PAYLOAD

    with open_disk(tmp_path, runtime_directory) as disk:
        asyncio.run(run(disk))
    assert [path.read_bytes() for path in (tmp_path / "payloads").iterdir()] == [PAYLOAD]


@pytest.mark.parametrize(
    ("start", "data"),
    [(1, get_chunks(0, 1)), (0, get_chunks(0, 1)[:-1]), (5, get_chunks(5, 6) + b"x"), (6, b"x"), (-1, b"x")],
    ids=["other-index", "short", "long", "beyond-end", "negative"],
)
def test_invalid_chunks_are_not_stored(start, data):
    drive = Drive(random.Random(0))
    with pytest.raises(VerificationError, match="payload-digest"):
        run_simulation(create_store(drive.attach_disk()).write_chunks(FILE, start, data))
    assert not drive.files


def test_file_with_a_false_whole_digest_never_becomes_complete():
    store, file = (
        create_store(Drive(random.Random(0)).attach_disk()),
        msgspec.structs.replace(FILE, sha256="0" * 64),
    )
    with pytest.raises(VerificationError, match="whole payload"):
        run_simulation(store.write_file(file, PAYLOAD))
    assert not store.has_file(file)


@pytest.mark.parametrize("seed", range(10))
def test_complete_file_survives_a_power_loss(seed):
    drive = Drive(random.Random(seed))
    run_simulation(create_store(drive.attach_disk()).write_file(FILE, PAYLOAD))
    drive.lose_power()
    assert run_simulation(create_store(drive.attach_disk()).check_file(FILE))


def test_erasure_syncs_a_deletion_that_an_earlier_process_left_unsynced():
    drive = Drive(random.Random(0))
    run_simulation(create_store(disk := drive.attach_disk()).write_file(FILE, PAYLOAD))
    disk.open_directory("payloads").delete_file(FILE.name)
    (store := create_store(drive.attach_disk())).erased_names = {FILE.name}
    run_simulation(store.delete_erased_files())
    assert not drive.unsynced_links


def test_failed_sync_does_not_complete_the_file():
    drive = Drive(random.Random(0))
    store, drive.is_sync_failing = create_store(drive.attach_disk()), True
    with pytest.raises(OSError, match="sync failure"):
        run_simulation(store.write_file(FILE, PAYLOAD))
    assert not store.has_file(FILE)


def test_damage_is_reported_and_only_the_damaged_chunk_is_missing():
    async def run():
        drive, damaged_files = Drive(random.Random(0)), []
        store = create_store(drive.attach_disk())
        store.on_damage = damaged_files.append
        await store.write_file(FILE, PAYLOAD)
        drive.flip_bit(f"payloads/{FILE.name}", 8 * 2 * CHUNK_SIZE_BYTES)
        with pytest.raises(NotFoundError):
            await store.read_chunks(FILE, range(1, 3))
        assert (damaged_files, store.has_file(FILE)) == ([FILE], False)
        assert await store.list_missing_chunks(FILE) == [2]
        assert await store.write_chunks(FILE, 2, get_chunks(2, 3)) == []
        with pytest.raises(InputError, match="at most 4 chunks"):
            await store.read_chunks(FILE, range(5))

    run_simulation(run())


def test_file_is_not_deleted_while_a_transfer_or_a_holder_names_it():
    async def run():
        store = create_store(Drive(random.Random(0)).attach_disk())
        await store.write_chunks(FILE, 0, get_chunks(0, 1))
        assert await store.delete_files([FILE.name]) == []
        with store.hold_files([FILE]):
            await asyncio.sleep(TRANSFER_IDLE_SECONDS + 1)
            assert await store.delete_files([FILE.name]) == []
        assert await store.delete_files(store.list_names()) == [FILE.name]
        assert store.list_names() == []

    run_simulation(run())


@contextlib.asynccontextmanager
async def cancel_write_during_call(store, function_name, error=None):
    """Cancel a write whose thread is in `os.<function_name>`. That call ends with the block."""
    function, is_entered, may_return = getattr(os, function_name), threading.Event(), threading.Event()

    def block_first_call(*arguments):
        if not is_entered.is_set():
            is_entered.set()
            may_return.wait()
            if error is not None:
                raise error
        return function(*arguments)

    with mock.patch.object(os, function_name, block_first_call):
        write = asyncio.create_task(store.write_file(FILE, PAYLOAD))
        try:
            assert await asyncio.to_thread(is_entered.wait, 60)
            write.cancel()
            await asyncio.wait([write])
            yield
        finally:
            may_return.set()


@pytest.mark.parametrize("function_name", ["fdatasync", "fsync"])
def test_failed_sync_of_a_cancelled_write_fails_every_later_write(tmp_path, runtime_directory, function_name):
    async def run(store):
        async with cancel_write_during_call(store, function_name, OSError(errno.EIO, "lost write")):
            retry = asyncio.create_task(store.write_file(FILE, PAYLOAD))
        with pytest.raises(OSError, match="lost write"):
            await retry
        assert not store.has_file(FILE)
        with pytest.raises(OSError, match="lost write"):
            await store.write_failure.wait_for_failure()

    with open_disk(tmp_path, runtime_directory) as disk:
        asyncio.run(run(create_store(disk)))


def test_cancelled_write_does_not_recreate_an_erased_file(tmp_path, runtime_directory):
    async def run(store):
        async with cancel_write_during_call(store, "open"):
            store.erased_names = {FILE.name}
            erasure = asyncio.create_task(store.delete_erased_files())
            await asyncio.sleep(0)
        await erasure

    with open_disk(tmp_path, runtime_directory) as disk:
        asyncio.run(run(create_store(disk)))
    assert list((tmp_path / "payloads").iterdir()) == []


def test_damage_during_a_write_is_a_local_error_that_a_retry_repairs():
    async def run():
        store = create_store((drive := Drive(random.Random(0))).attach_disk())
        with (
            mock.patch.object(drive, "observe_sync", lambda path: drive.flip_bit(path, 0)),
            pytest.raises(CorruptStateError, match="chunk 0"),
        ):
            await store.write_file(FILE, PAYLOAD)
        await store.write_file(FILE, PAYLOAD)
        assert await store.read_file(FILE) == PAYLOAD

    run_simulation(run())


def test_orphan_sweep_ignores_a_subdirectory(tmp_path, runtime_directory):
    (directory := tmp_path / "payloads/lost+found").mkdir(parents=True)
    with open_disk(tmp_path, runtime_directory) as disk:
        store = create_store(disk)
        assert asyncio.run(store.delete_files(store.list_names())) == []
    assert directory.is_dir()


def test_restore_ignores_a_subdirectory(tmp_path, runtime_directory):
    (tmp_path / "payloads/lost+found").mkdir(parents=True)
    for name in (HEADER_FILE_NAME, MANIFEST_FILE_NAME):
        (tmp_path / name).write_text("\n")
    with open_disk(tmp_path, runtime_directory) as disk:
        finish_restore(tmp_path, disk, 0.0)
    assert not (tmp_path / HEADER_FILE_NAME).exists()
