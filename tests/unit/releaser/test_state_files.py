"""The files that `release` shares with `releaser serve`."""

import os

import pytest

from egressgate.api.policy_version import PolicyVersion
from egressgate.releaser.scheduling.sent_days import SentDays
from egressgate.releaser.sending.pause_record import store_pause
from tests.support.site_log import START_DATE

SERVICE_USER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
def test_root_gives_its_records_to_the_owner_of_the_directory(tmp_path):
    os.chown(tmp_path, SERVICE_USER_ID, -1)
    store_pause(tmp_path / "pause.json", PolicyVersion(0, 3, 1, 1, 0))
    SentDays(tmp_path / "manual-days.json").record_change(START_DATE, 0)
    assert [path.stat().st_uid for path in tmp_path.iterdir()] == [SERVICE_USER_ID] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's group needs root")
@pytest.mark.parametrize(("directory_mode", "is_readable"), [(0o770, True), (0o750, False)])
def test_group_that_may_write_the_directory_can_read_its_records(tmp_path, directory_mode, is_readable):
    os.chown(tmp_path, 0, SERVICE_USER_ID)
    tmp_path.chmod(directory_mode)
    SentDays(path := tmp_path / "manual-days.json").record_change(START_DATE, 0)
    expected = (SERVICE_USER_ID, 0o640) if is_readable else (os.getegid(), 0o600)
    assert (path.stat().st_gid, path.stat().st_mode & 0o777) == expected
