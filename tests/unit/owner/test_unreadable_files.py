"""An unusable local file is reported at once, and not as a failure of the gate."""

from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import InputError, UpgradeNeededError
from egressgate.owner.archive import Archive
from egressgate.owner.client import LogClient
from egressgate.signedlog.replica import load_settings


@pytest.mark.parametrize(("text", "error_type"), [('{"format": 2}', UpgradeNeededError), ("", InputError)])
def test_unusable_archive_fails_before_any_request(tmp_path: Path, text: str, error_type: type) -> None:
    (tmp_path / "rosters.json").write_text(text)
    client = LogClient(mock.Mock(), ("https://127.0.0.1:1",), mock.Mock(), Archive(tmp_path, mock.Mock()), 1)
    with (
        mock.patch("egressgate.owner.client.create_internal_client"),
        pytest.raises(error_type, match=r"rosters\.json"),
    ):
        client.run_operation(mock.AsyncMock())


def test_newer_bootstrap_file_needs_an_upgrade(tmp_path: Path) -> None:
    (path := tmp_path / "bootstrap.json").write_text('{"format": 2}')
    with pytest.raises(UpgradeNeededError, match=r"bootstrap\.json has format 2"):
        load_settings(mock.Mock(bootstrap_file=path))
