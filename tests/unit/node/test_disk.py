import asyncio
import errno
import fcntl
import mmap
import os
import random
import sqlite3
from pathlib import Path
from unittest import mock

import pytest

from egressgate.api.gate import SendRecord
from egressgate.errors import InputError
from egressgate.node import disk as disk_module
from egressgate.node.disk import find_file_system_type, open_disk
from egressgate.node.environment import Environment
from egressgate.signedlog.send_journal import SendJournal
from egressgate.storage import unreadable_pages
from egressgate.storage.group_identity import (
    IDENTITY_FILE_NAME,
    GroupBinding,
    GroupIdentity,
    bind_data_directory,
)
from egressgate.witness.store import LogRecord, WitnessStore, read_stored_records


@pytest.fixture
def disk(tmp_path, runtime_directory):
    with open_disk(tmp_path / "node/data", runtime_directory) as disk:
        yield disk


def test_appends_continue_at_the_truncated_size_and_survive_a_rename(disk, tmp_path):
    file = disk.open_file("new")
    file.append(b"abcdef")
    file.truncate(2)
    file.append(b"?Y")
    file.overwrite(2, b"X")
    asyncio.run(file.sync())
    file.close()
    disk.replace_file("new", "log")
    reopened = disk.open_file("log")
    assert (reopened.get_size_bytes(), reopened.read(1, 100)) == (4, b"bXY")
    with pytest.raises(OSError, match="Bad file descriptor"):
        file.append(b"stale")
    reopened.close()
    assert (tmp_path / "node/data/log").stat().st_mode & 0o777 == 0o600


def test_every_sync_after_a_failed_one_fails(disk, monkeypatch):
    advice = []

    def fail_once(descriptor):
        monkeypatch.undo()
        monkeypatch.setattr(os, "posix_fadvise", lambda _, *arguments: advice.append(arguments))
        raise OSError(errno.EIO, "Input/output error")

    file = disk.open_file("log")
    monkeypatch.setattr(os, "fdatasync", fail_once)
    for _ in range(2):
        with pytest.raises(OSError, match="Input/output error"):
            asyncio.run(file.sync())
    file.close()
    assert advice == [(0, 0, os.POSIX_FADV_DONTNEED)]


def test_file_is_synced_and_dropped_from_the_cache_before_it_is_read(disk, monkeypatch):
    """After a failed sync, the cache holds clean pages that the disk lacks."""
    calls = []
    monkeypatch.setattr(os, "fdatasync", lambda _: calls.append("sync"))
    monkeypatch.setattr(os, "posix_fadvise", lambda _, *arguments: calls.append(arguments))
    disk.open_file("log").close()
    assert calls == ["sync", (0, 0, os.POSIX_FADV_DONTNEED)]


def inject_unreadable_pages(monkeypatch, page_indexes):
    """As on Linux, a read ends before such a page, and only a write of the whole page replaces it."""
    read, write = os.pread, os.pwrite

    def list_offsets(start, size_bytes):
        offsets = (index * mmap.PAGESIZE for index in sorted(page_indexes))
        return [offset for offset in offsets if start - mmap.PAGESIZE < offset < start + size_bytes]

    def read_range(descriptor, size_bytes, start):
        if (offsets := list_offsets(start, size_bytes)) and offsets[0] <= start:
            raise OSError(errno.EIO, "Input/output error")
        return read(descriptor, offsets[0] - start if offsets else size_bytes, start)

    def write_range(descriptor, data, start):
        for offset in list_offsets(start, len(data)):
            if not start <= offset <= start + len(data) - mmap.PAGESIZE:
                raise OSError(errno.EIO, "Input/output error")
            page_indexes.remove(offset // mmap.PAGESIZE)
        return write(descriptor, data, start)

    monkeypatch.setattr(os, "pread", read_range)
    monkeypatch.setattr(os, "pwrite", write_range)


def test_unreadable_page_reads_as_zeros_and_can_be_repaired(disk, monkeypatch):
    file, page = disk.open_file("log"), b"a" * mmap.PAGESIZE
    file.append(3 * page)
    inject_unreadable_pages(monkeypatch, {1})
    with pytest.raises(OSError, match="Input/output error"):
        file.read(1, 4 * len(page))
    assert file.read_with_zero_fill(1, 4 * len(page)) == page[1:] + bytes(len(page)) + page
    file.overwrite(len(page) + 1, b"b")
    assert file.read(len(page) - 1, 4) == b"a\0b\0"
    file.close()


def test_append_to_an_unreadable_page_fails_and_keeps_its_content(disk, monkeypatch):
    file, content = disk.open_file("log"), b"a" * (mmap.PAGESIZE + 1)
    file.append(content)
    inject_unreadable_pages(monkeypatch, page_indexes := {1})
    # The fault ends once a read has given up.
    monkeypatch.setattr("egressgate.storage.files.logger.warning", lambda *_: page_indexes.clear())
    with pytest.raises(OSError, match="Input/output error"):
        file.append(b"b")
    monkeypatch.undo()
    assert file.read(0, 2 * mmap.PAGESIZE) == content
    file.close()


@pytest.mark.parametrize("page_count", [1, 3])
def test_unreadable_device_is_not_reported_as_damage(disk, monkeypatch, page_count):
    file = disk.open_file("log")
    file.append(b"a" * page_count * mmap.PAGESIZE)
    inject_unreadable_pages(monkeypatch, {0, 1, 2})
    with pytest.raises(OSError, match="Input/output error"):
        file.read_with_zero_fill(0, 1)
    file.close()


def test_cached_page_does_not_hide_an_unreadable_device(disk, monkeypatch):
    file = disk.open_file("log")
    file.append(b"a" * 3 * mmap.PAGESIZE)
    inject_unreadable_pages(monkeypatch, uncached_indexes := {0, 1})
    monkeypatch.setattr(os, "posix_fadvise", lambda *_: uncached_indexes.add(2))
    with pytest.raises(OSError, match="Input/output error"):
        file.read_with_zero_fill(0, 1)
    file.close()


def test_device_fault_that_ends_before_the_samples_are_read_gives_no_zeros(disk, monkeypatch):
    file = disk.open_file("log")
    file.append(b"a" * 3 * mmap.PAGESIZE)
    inject_unreadable_pages(monkeypatch, page_indexes := {0, 1, 2})
    monkeypatch.setattr(os, "posix_fadvise", lambda *_: page_indexes.clear())
    assert file.read_with_zero_fill(0, 1) == b"a"
    file.close()


@pytest.mark.parametrize("is_transient", [True, False])
def test_witness_keeps_all_readable_records_after_a_read_error(disk, tmp_path, monkeypatch, is_transient):
    environment = Environment(lambda: 0, random.Random(0), disk, None, asyncio.to_thread)
    records = [LogRecord(origin=f"log-{index}", cosigned="a" * mmap.PAGESIZE) for index in range(3)]

    async def run_test():
        store = WitnessStore(environment)
        for record in records:
            store.put_record(record)
        await store.load_records()  # It writes a snapshot.
        inject_unreadable_pages(monkeypatch, page_indexes := {1})
        assert read_stored_records(tmp_path / "node/data") == records[2:]
        monkeypatch.setattr(unreadable_pages, "_RETRY_INTERVAL_SECONDS", 0)
        if is_transient:
            asyncio.get_running_loop().call_soon(page_indexes.clear)
        else:
            monkeypatch.setattr(unreadable_pages, "LASTING_ERROR_SECONDS", 0)
        restarted = WitnessStore(environment)
        assert await restarted.load_records() == (records if is_transient else records[2:])
        assert (restarted.marker_id == store.marker_id) == is_transient  # Otherwise each log catches up.

    asyncio.run(run_test())


def test_lasting_fault_of_the_device_discards_no_page(disk, monkeypatch):
    file, content = disk.open_file("log"), b"a" * 3 * mmap.PAGESIZE
    file.append(content)
    inject_unreadable_pages(monkeypatch, {0, 1, 2})
    monkeypatch.setattr(unreadable_pages, "LASTING_ERROR_SECONDS", 0)
    with pytest.raises(OSError, match="Input/output error"):
        asyncio.run(unreadable_pages.clear_unreadable_pages(file, "log"))
    monkeypatch.undo()
    assert file.read(0, len(content)) == content
    file.close()


def test_unreadable_identity_file_is_replaced_unless_the_content_is_foreign(tmp_path):
    identity, path = GroupIdentity("witness", "key"), tmp_path / IDENTITY_FILE_NAME
    bind_data_directory(tmp_path, GroupBinding(identity))
    inode = path.stat().st_ino
    with mock.patch.object(Path, "read_bytes", side_effect=OSError(errno.EIO, "Input/output error")):
        with pytest.raises(InputError, match="belongs to another witness"):
            bind_data_directory(tmp_path, GroupBinding(identity, lambda _: "another witness"))
        assert path.stat().st_ino == inode
        bind_data_directory(tmp_path, GroupBinding(identity))
    assert path.stat().st_ino != inode


def test_send_journal_continues_after_an_unreadable_last_page(disk, monkeypatch):
    journal = SendJournal(disk, random.Random(0))
    records = [SendRecord(index, 0, f"url-{index}", 1, b"", 0, signed_tree=None) for index in range(200)]
    for record in records:
        journal.record_request(record)
    inject_unreadable_pages(monkeypatch, {journal.read_page(0).next_offset // mmap.PAGESIZE})
    journal = SendJournal(disk, random.Random(0))
    journal.record_request(record := SendRecord(journal.next_sequence, 0, "url", 1, b"", 0, signed_tree=None))
    assert journal.read_page(0).records[-1] == record and record.sequence > len(records)
    monkeypatch.undo()
    assert journal.read_page(0).records == [*records, record]


def test_corrupt_database_can_be_deleted_and_recreated(disk, tmp_path):
    (tmp_path / "node/data/index").write_bytes(b"corrupt" * 1000)
    with pytest.raises(sqlite3.DatabaseError):
        disk.open_database("index")
    disk.delete_database("index")
    database = disk.open_database("index")
    assert database.execute("PRAGMA journal_mode").fetchone() == ("wal",)
    assert database.execute("PRAGMA synchronous").fetchone() == (1,)
    database.close()


def test_marker_survives_a_process_restart_but_not_a_new_boot_id(tmp_path, runtime_directory, monkeypatch):
    with open_disk(tmp_path / "data", runtime_directory) as disk:
        assert disk.read_marker() is None
        disk.write_marker(b"a longer first head")
        disk.write_marker(b"head")
    with open_disk(tmp_path / "data", runtime_directory) as disk:
        assert disk.read_marker() == b"head"
    (tmp_path / "boot_id").write_text("another boot\n")
    monkeypatch.setattr(disk_module, "BOOT_ID_FILE", tmp_path / "boot_id")
    with open_disk(tmp_path / "data", runtime_directory) as disk:
        assert disk.read_marker() is None
        disk.write_marker(b"head")
        disk.delete_marker()
        assert disk.read_marker() is None


def test_second_node_cannot_share_either_directory(disk, tmp_path, runtime_directory):
    for directories in [
        (tmp_path / "node/data", runtime_directory / "b"),
        (tmp_path / "b", runtime_directory),
    ]:
        with pytest.raises(InputError, match="in use"), open_disk(*directories):
            pass


def test_runtime_directory_on_a_persistent_file_system_is_refused(tmp_path, monkeypatch):
    (tmp_path / "mounts").write_text("/dev/vda / ext4 rw 0 0\n")
    monkeypatch.setattr(disk_module, "MOUNTS_FILE", tmp_path / "mounts")
    with pytest.raises(InputError, match="is on ext4"), open_disk(tmp_path / "data", tmp_path / "run"):
        pass


@pytest.mark.parametrize(("path", "expected"), [("/a b/c", "tmpfs"), ("/a bc", "ext4"), ("/hidden/c", "xfs")])
def test_innermost_visible_mount_determines_the_file_system(path, expected):
    mounts = (
        "vda / ext4 rw 0 0\nnone /a\\040b tmpfs rw 0 0\nnone /hidden tmpfs rw 0 0\nvdb /hidden xfs rw 0 0\n"
    )
    assert find_file_system_type(Path(path), mounts) == expected


@pytest.mark.parametrize("refuses_direct_writes", [False, True])
@pytest.mark.parametrize(
    ("offset", "size_bytes"), [(0, 5 * 2**20 + 7), (2**17, 2**17), (2**17, 9), (12, 2**13)]
)
def test_write_to_an_existing_file_has_any_offset_and_size_and_creates_no_file(
    disk, offset, size_bytes, refuses_direct_writes
):
    directory, data = disk.open_directory("payloads"), random.Random(0).randbytes(size_bytes)
    set_flags = fcntl.fcntl

    def refuse_direct_flag(descriptor, command, flags):
        if refuses_direct_writes and flags:
            raise OSError(errno.EINVAL, "Invalid argument")
        set_flags(descriptor, command, flags)

    async def write_and_read():
        with pytest.raises(FileNotFoundError):
            await directory.write_existing_range("file", offset, memoryview(data), False)
        assert directory.create_file("file")
        with mock.patch.object(os, "fdatasync") as sync_content:
            await directory.write_existing_range("file", offset, memoryview(data), needs_sync=not offset)
        assert sync_content.call_count == (not offset) and not directory.create_file("file")
        return await directory.read_range("file", 0, 2**23)

    with mock.patch.object(fcntl, "fcntl", refuse_direct_flag):
        assert asyncio.run(write_and_read()) == bytes(offset) + data


def test_only_inherited_names_are_synced_on_the_event_loop(disk, tmp_path):
    directory, path = disk.open_directory("payloads"), tmp_path / "node/data/payloads"
    with mock.patch("egressgate.node.directory.sync_directory") as sync_directory:
        asyncio.run(directory.write_range("file", 0, b"x"))
        assert directory.get_size_bytes("file") == 1
        sync_directory.assert_not_called()
        asyncio.run(directory.sync_names())
        assert disk.open_directory("payloads").get_size_bytes("file") == 1
    assert [call.args[0] for call in sync_directory.call_args_list] == [path, path.parent] * 2


def test_replacement_syncs_its_content_before_the_rename_and_its_name_after_it(disk, tmp_path):
    directory, path, steps = disk.open_directory("payloads"), tmp_path / "node/data/payloads", []
    asyncio.run(directory.write_range("temporary", 0, b"the longer content of a crashed process"))

    def record_step(_):
        steps.append({file.name: file.read_bytes() for file in path.iterdir()})

    with mock.patch.object(os, "fdatasync", record_step), mock.patch.object(os, "fsync", record_step):
        asyncio.run(directory.replace_file("file", "temporary", b"new"))
    assert steps == [{"temporary": b"new"}, {"file": b"new"}, {"file": b"new"}]  # The last is the parent's.
