"""Atomic, durable file writes."""

import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from egressgate.storage.files import open_output_file, write_file


def test_file_and_every_new_directory_entry_are_synced(tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_paths.append(Path(f"/proc/self/fd/{descriptor}").resolve())
    )
    path = tmp_path / "node" / "tls" / "key.pem"
    write_file(path, b"key", is_secret=True)
    temporary_path = synced_paths.pop(2)
    assert temporary_path.parent == path.parent and temporary_path != path
    assert synced_paths == [tmp_path, tmp_path / "node", path.parent]
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"key", 0o600)


def test_failed_write_leaves_the_old_contents_and_no_temporary_file(tmp_path):
    path = tmp_path / "report"
    write_file(path, b"old")
    with pytest.raises(OSError, match="full"), open_output_file(path) as file:
        file.write(b"new")
        raise OSError("full")
    assert {each: each.read_bytes() for each in tmp_path.iterdir()} == {path: b"old"}


@pytest.mark.parametrize("function_name", ["open", "fsync"])
def test_write_error_names_the_output_path(tmp_path, function_name):
    def raise_disk_full(file, *_):
        raise OSError(errno.ENOSPC, "disk full", None if isinstance(file, int) else str(file))

    path = tmp_path / "report"
    with mock.patch.object(os, function_name, raise_disk_full), pytest.raises(OSError) as raised:
        write_file(path, b"new")
    assert str(raised.value) == f"[Errno {errno.ENOSPC}] disk full: '{path}'"
