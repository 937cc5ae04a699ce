"""Another mount can revoke a staged part while its writer reads it."""

import errno
import mmap
from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import ConflictError
from egressgate.releaser.writing.local_day import STAGED_PREFIX, LocalDay


def test_part_that_is_revoked_before_its_mapping_raises_a_conflict(tmp_path: Path) -> None:
    day, inspected_parts, map_file = LocalDay(tmp_path / "day"), [], mmap.mmap

    def refuse_part() -> None:
        raise ConflictError("the day is complete")

    def revoke_staged_file(*arguments, **options) -> mmap.mmap:
        (path,) = day.directory.iterdir()
        if not path.name.startswith(STAGED_PREFIX):
            return map_file(*arguments, **options)
        path.rename(path.with_name(path.name.removeprefix(STAGED_PREFIX)))
        raise OSError(errno.EINVAL, "Invalid argument")  # As on FUSE, where `fstat` then fails.

    with mock.patch.object(mmap, "mmap", revoke_staged_file), pytest.raises(ConflictError):
        day.publish_part("part", lambda file: file.write(b"rows"), refuse_part, inspected_parts.append)
    assert inspected_parts == [b"rows"]
