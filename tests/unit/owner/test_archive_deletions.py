"""A power loss brings back no refused command, whose outcome a recovery would take for unknown."""

from pathlib import Path
from unittest import mock

from egressgate.ledger.commands import Command, Pause
from egressgate.owner import archive
from egressgate.storage import files
from tests.support.site_log import SiteLogBuilder


def test_deletions_are_synced(tmp_path: Path) -> None:
    log = SiteLogBuilder()
    owner_archive = archive.Archive(tmp_path, log.ledger.chain.anchor)
    command = Command(origin=log.ledger.chain.roster.origin, sequence=0, action=Pause())
    owner_archive.store_command(
        0, copy := archive.CommandCopy(note=command.sign_note(log.owner_key), payload=b"")
    )
    owner_archive.store_stop()
    synced_names = {}

    def record_names(directory: Path) -> None:
        synced_names[directory] = [path.name for path in directory.glob("*.json")]

    with mock.patch.object(files, "sync_directory", record_names):
        owner_archive.remove_command(0, copy)
        owner_archive.remove_stop()
    assert synced_names == {tmp_path / "commands" / "0": [], tmp_path: []}
