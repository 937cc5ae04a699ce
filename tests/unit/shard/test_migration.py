"""A replica opens the data directory and the marker that a shard of release 0.1.0 left."""

import functools
import itertools
import struct
import tarfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.errors import UpgradeNeededError
from egressgate.raft.vote_file import VoteFile
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.shard.migration import migrate_raft_storage
from egressgate.storage.log_file import LogFile
from egressgate.storage.sealed import seal
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup, Drive, FakeDisk, FakeFile
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.shard.fleet import SimulatedShard

FIXTURE_FILE = Path(__file__).parents[2] / "fixtures" / "format-1.tar.xz"
WRITE_METHODS = (
    (FakeFile, "truncate"),
    (FakeFile, "append"),
    (FakeFile, "sync"),
    (FakeDisk, "write_marker"),
    (FakeDisk, "replace_file"),
)


class CrashError(Exception):
    pass


@functools.cache
def read_stored_files() -> dict[str, bytes]:
    with tarfile.open(FIXTURE_FILE) as archive:
        return {
            name: archive.extractfile(f"./vendor/shard-0-0/data/{name}").read()
            for name in ("raft.log", "raft.index", "raft.vote")
        }


async def restore_released_replica(drive: Drive) -> None:
    """Restore the stored files, with the marker that release 0.1.0 writes for them."""
    drive.restore_backup(Backup(read_stored_files(), {}))
    disk = drive.attach_disk()
    log = LogFile(disk.open_file("raft.log"), disk.open_file("raft.index"))
    await log.open_log()
    vote_digest, last = VoteFile(disk.open_file("raft.vote")).head_digest, log.last
    drive.marker = seal(struct.pack(">B32sQ32sQ", 1, vote_digest, last.log_index, last.digest, 0))


async def start_alone(shard: SimulatedShard) -> tuple[bool, int]:
    """Start member 0 without its peers. Return whether it is verified, and its number of leaves."""
    shard.hosts[0].start_process()
    replica = shard.get_replica(0)
    await wait_until(lambda: replica.log.is_loaded)
    return replica.verification.is_complete, replica.store.totals.leaf_count


async def crash_migration(drive: Drive, write_count: int) -> bool:
    """Migrate until `write_count` writes are done. Return whether the migration had more."""
    counter = itertools.count()

    def call_or_crash(method: Callable[..., Any], *arguments: Any) -> Any:
        if next(counter) == write_count:
            raise CrashError
        return method(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        for owner, name in WRITE_METHODS:
            method = getattr(owner, name)
            patch.setattr(owner, name, lambda *arguments, method=method: call_or_crash(method, *arguments))
        try:
            await migrate_raft_storage(drive.attach_disk())
        except CrashError:
            return True
    return False


@pytest.mark.parametrize("is_power_lost", [False, True], ids=["process-crash", "power-loss"])
def test_crash_at_any_step_keeps_the_log_and_release_0_1_0_refuses_the_result(is_power_lost: bool) -> None:
    async def run_scenario() -> None:
        leaf_counts = []
        for write_count in itertools.count():
            shard = SimulatedShard(write_count, 3)
            drive = shard.hosts[0].drive
            await restore_released_replica(drive)
            has_crashed = await crash_migration(drive, write_count)
            if is_power_lost:
                drive.lose_power()
            is_verified, leaf_count = await start_alone(shard)
            leaf_counts.append(leaf_count)
            assert is_verified != is_power_lost
            assert drive.files[ENTRY_FILE_NAME].content == read_stored_files()["raft.log"]
            shard.hosts[0].cut_power()
            # Gates still open their votes with the code that the shards of release 0.1.0 ran.
            with pytest.raises(UpgradeNeededError, match="has version 2, expected 1"):
                VoteFile(drive.attach_disk().open_file("raft.vote"))
            if not has_crashed:
                break
        assert len(leaf_counts) > len(WRITE_METHODS) and min(leaf_counts) == max(leaf_counts) > 0

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_emptied", [False, True], ids=["old-disk", "empty-disk"])
def test_released_marker_beside_an_old_or_empty_disk_leaves_the_replica_unverified(is_emptied: bool) -> None:
    async def run_scenario() -> None:
        shard = SimulatedShard(0, 3)
        drive = shard.hosts[0].drive
        await restore_released_replica(drive)
        files = read_stored_files() | {"raft.log": read_stored_files()["raft.log"][:-1]}
        drive.restore_backup(EMPTY_BACKUP if is_emptied else Backup(files, {}))
        assert not (await start_alone(shard))[0]
        await shard.start_hosts()

    run_simulation(run_scenario())
