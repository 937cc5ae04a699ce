"""The advice of a backup that would replace an archive with a further payload file."""

from pathlib import Path

import pytest

from egressgate.admin.backup.archive import BackupManifest
from egressgate.admin.backup.contents import NodeContents
from egressgate.admin.backup.output_files import describe_omission


@pytest.mark.parametrize("is_lost", [False, True])
def test_archive_with_a_lost_file_is_kept_and_must_be_renamed(is_lost: bool) -> None:
    digests = {"payloads/first": "0" * 64}
    contents = NodeContents(
        log_sizes={}, unerased_digests=digests, needed_names=set() if is_lost else set(digests)
    )
    omission = describe_omission(Path("gate.tar"), BackupManifest({}, digests, None), contents, {})
    assert omission and "payloads/first" in omission
    assert ("rename gate.tar" in omission) == is_lost
