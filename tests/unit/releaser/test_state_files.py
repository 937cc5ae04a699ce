"""The files that `release` shares with `releaser serve`."""

import os

import pytest

from egressgate.api.policy_version import PolicyVersion
from egressgate.releaser.sending.pause_record import store_pause
from egressgate.releaser.sending.sent_days import SentDays
from tests.support.site_log import START_DATE

SERVICE_USER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
def test_root_gives_its_records_to_the_owner_of_the_directory(tmp_path):
    os.chown(tmp_path, SERVICE_USER_ID, -1)
    store_pause(tmp_path / "pause.json", PolicyVersion(0, 3, 1, 1, 0))
    SentDays(tmp_path / "manual-days.json").record_change(START_DATE)
    assert [path.stat().st_uid for path in tmp_path.iterdir()] == [SERVICE_USER_ID] * 2
