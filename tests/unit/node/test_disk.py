import asyncio
import errno
import os
import sqlite3
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.node import disk as disk_module
from egressgate.node.disk import find_file_system_type, open_disk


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
