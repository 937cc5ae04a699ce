"""A merge directly after the restore of a shard from one replica's backup, while its peers copy the files."""

import asyncio
from unittest.mock import patch

from egressgate.shard.file_copies import FileCopier
from tests.simulation.admin import actions
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

# The proposal starts shard-1, whose timeout would otherwise delay the merge's first read.
STEPS = "deploy files node-backup; propose shard-1; release 2; release 1; wait 5; backup a; down gate"


def restore_and_merge(simulation: Simulation, copy_seconds: float) -> CommandResult:
    copy_file = FileCopier._copy_file

    async def copy_file_slowly(*arguments) -> None:
        await asyncio.sleep(copy_seconds)
        await copy_file(*arguments)

    for member_id, host in enumerate(simulation.cluster.list_hosts("shard-0")):
        actions.restore_host(simulation, host, None if member_id else simulation.backups["a"])
        host.drive.marker = None
        host.start_process()
    with patch.object(FileCopier, "_copy_file", copy_file_slowly):
        return actions.merge_releases(simulation)


@run_check_after(STEPS)
def test_merge_waits_for_the_files_that_replicas_are_copying(simulation: Simulation) -> None:
    merge = restore_and_merge(simulation, copy_seconds=3).output
    assert (merge.get("release_count"), merge.get("deferred_sites")) == (2, {}), merge


@run_check_after(STEPS)
def test_merge_defers_a_site_whose_copies_outlast_its_wait(simulation: Simulation) -> None:
    merge = restore_and_merge(simulation, copy_seconds=3600)
    assert merge.exit_code == 75 and "replicas are still copying" in str(merge), merge
