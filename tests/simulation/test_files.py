"""The whole system with payload files under seeded faults, with and without mutations."""

import asyncio
import contextlib
import datetime
import re
from unittest.mock import patch

import pytest

from egressgate.errors import UnavailableError
from egressgate.gate import file_delivery
from egressgate.ledger.commands import Withdraw
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError
from tests.simulation.system.file_mutations import CHECK_BY_MUTATION, MUTATIONS
from tests.simulation.system.file_schedule import FileSchedule, run_file_seed
from tests.simulation.system.scripted_file_schedules import (
    ChangedTotalsSchedule,
    DelayedCommitSchedule,
    DelayedCopySchedule,
    DestroyedFileSchedule,
)
from tests.simulation.test_system import JOB_COUNT, SEEDS_PER_TEST, run_simulator_command

RESTORE_SEED_COUNT = 12


def test_promises_hold_for_payload_files_under_random_faults():
    output = run_simulator_command("run", 0, SEEDS_PER_TEST, "--simulator", "files", "--jobs", JOB_COUNT)
    assert f"{SEEDS_PER_TEST} seeds, 0 failed" in output
    for name in ("payload-lost entries", "aborted uploads", "unlogged files"):
        assert re.search(rf"\b[1-9]\d* {name}", output)


@pytest.mark.parametrize("simulator", ["restore-files", "admin-files"])
def test_promises_hold_for_payload_files_after_restores(simulator):
    output = run_simulator_command(
        "run", 0, RESTORE_SEED_COUNT, "--simulator", simulator, "--jobs", JOB_COUNT
    )
    assert f"{RESTORE_SEED_COUNT} seeds, 0 failed" in output and "successors" in output


def test_file_is_copied_from_a_former_shard_if_the_log_has_lost_the_move():
    steps = (
        "deploy files; release 6; propose shard-1; down shard-0; accept; release 5; up; propose shard-0; "
        "down witnesses 01; accept; down shard-0; up witnesses; revoke-owner; restore empty gate; up; recover"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1


def test_successor_repeats_a_loss_that_its_predecessor_never_delivered():
    steps = (
        "deploy files; release 2; backup a; down shard-0 12; release 6; restore a gate; up shard-0 1; "
        "wait 3; recover; down witnesses 123; up shard-0; wait 10; backup b; down shard-0; up witnesses; "
        "wait 3; pause; restore b gate; up shard-0; wait 1; recover"
    )
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 1


class WithdrawalSchedule(FileSchedule):
    """Its only step merges while a withdrawal follows an undelivered file."""

    async def _run_step(self) -> list[asyncio.Task[None]]:
        site, queries = self._sites[0], ["tasks", "update"]
        if not self._history.releases:
            await site.release_window(site.get_today() - datetime.timedelta(days=1), queries, 30, "delivered")
            with patch.object(file_delivery, "upload_missing_files", side_effect=UnavailableError("no path")):
                await site.release_window(site.get_today(), queries, 30, "logged")
                with contextlib.suppress(UnavailableError):
                    await site.submit_action(Withdraw(queries=("update",)), 5)
                await asyncio.sleep(1)
                with contextlib.suppress(UnavailableError):
                    await self._operator.merge_version("first", 30)
        return []


class LostFileSchedule(FileSchedule):
    """Its only step merges while the shard lacks a file for which it has signed a receipt."""

    async def _run_step(self) -> list[asyncio.Task[None]]:
        site, queries, hosts = self._sites[0], ["tasks", "update"], self.deployment.shard_hosts
        if not self._history.releases:
            await site.release_window(site.get_today() - datetime.timedelta(days=1), queries, 30, "delivered")
            await asyncio.sleep(5)
            earlier_paths = {path for host in hosts for path in host.drive.files}
            await site.release_window(site.get_today(), queries, 30, "delivered")
            with patch.object(file_delivery, "upload_missing_files", side_effect=UnavailableError("no path")):
                for host in hosts:
                    host.kill_process()
                    for path in host.drive.files.keys() - earlier_paths:
                        if path.startswith("payloads-"):
                            del host.drive.files[path]
                    host.start_process()
                await asyncio.sleep(5)
                with contextlib.suppress(UnavailableError):
                    await self._operator.merge_version("first", 30)
        return []


SCHEDULE_TYPES = {
    "merge-skips-later-withdrawal": WithdrawalSchedule,
    "merge-hides-unread-entries": LostFileSchedule,
    "entries-wait-for-files": DestroyedFileSchedule,
    "receipt-for-one-copy": DelayedCopySchedule,
    "uncommitted-file-deleted": DelayedCommitSchedule,
    "prepared-totals-of-another-reading": ChangedTotalsSchedule,
}


@pytest.mark.parametrize("name", SCHEDULE_TYPES)
def test_scripted_schedule_passes_without_its_mutation(name):
    run_file_seed(0, SCHEDULE_TYPES[name])


@pytest.mark.parametrize("name", MUTATIONS)
def test_file_mutation_is_caught_by_the_check_of_its_rule(name):
    schedule_type = SCHEDULE_TYPES.get(name, FileSchedule)
    with MUTATIONS[name](), pytest.raises(ViolationError, match=CHECK_BY_MUTATION[name]):
        for seed in range(SEEDS_PER_TEST):
            run_file_seed(seed, schedule_type)


def test_leader_may_append_an_entry_whose_replicated_file_it_finds_damaged():
    assert run_file_seed(6002286).counts["release entries"] > 0
