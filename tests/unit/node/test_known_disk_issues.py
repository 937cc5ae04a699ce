"""An open bug of the payload directory. The test asserts the promised behaviour, and is expected to fail."""

import asyncio
from pathlib import Path

from egressgate.node.disk import open_disk
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.unit.node.test_payload_store import create_store


@mark_known_issue("the sweep unlinks every name that no entry has, and an OSError stops the replica")
def test_orphan_sweep_ignores_a_subdirectory(tmp_path: Path, runtime_directory: Path) -> None:
    (directory := tmp_path / "payloads/lost+found").mkdir(parents=True)
    with open_disk(tmp_path, runtime_directory) as disk:
        store = create_store(disk)
        try:  # These are the calls of `OrphanCollector.delete_orphans` for a log without files.
            asyncio.run(store.delete_files(store.list_names()))
        except IsADirectoryError as error:
            raise BrokenPromiseError(error) from error
    assert directory.is_dir()
