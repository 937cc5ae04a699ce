"""A shard replica that returns counts for new files before it has copied the delivered ones."""

import asyncio
import contextlib

import pytest

from egressgate.errors import UnavailableError
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.simulation.shard.file_schedule import FileSchedule
from tests.simulation.small_chunks import use_small_chunks

COPY_SECONDS = 3.0  # For each file that member 2 has missed.
MISSED_NIGHT_COUNT = 8


async def send_night(schedule: FileSchedule, member_id: int) -> None:
    head = await schedule.deliver_entries(member_id)
    for index in head.missing_indexes:
        with contextlib.suppress(UnavailableError):
            await schedule.send_chunks(member_id, index, range(3))


async def return_member(schedule: FileSchedule) -> None:
    copier = schedule.shard.hosts[2].start_process().replica.file_copier
    copy_file = copier._copy_file

    async def copy_slowly(*arguments) -> None:
        await asyncio.sleep(COPY_SECONDS)
        await copy_file(*arguments)

    copier._copy_file = copy_slowly
    await asyncio.sleep(2)


async def miss_nights(night_count: int) -> FileSchedule:
    schedule = FileSchedule(0)
    await schedule.shard.start_hosts()
    schedule.shard.hosts[2].kill_process()
    for _ in range(night_count):
        await send_night(schedule, 0)
        await schedule.read_head(0)
    await asyncio.sleep(60)
    return schedule


async def wait_for_receipt(schedule: FileSchedule, member_id: int) -> None:
    while (await schedule.read_head(member_id)).receipted_size is not None:  # noqa: ASYNC110
        await asyncio.sleep(0.1)


@pytest.mark.parametrize(("dead_id", "called_id"), [(1, 0), (1, 2), (0, 1), (0, 2)])
def test_new_file_gets_its_receipt_before_the_delivered_ones_are_copied(dead_id: int, called_id: int) -> None:
    async def run_test() -> None:
        schedule = await miss_nights(MISSED_NIGHT_COUNT)
        await return_member(schedule)
        schedule.shard.hosts[dead_id].kill_process()
        await asyncio.sleep(3)
        start_time = get_loop_seconds()
        await send_night(schedule, called_id)
        await wait_for_receipt(schedule, called_id)
        assert get_loop_seconds() - start_time < 1
        assert schedule.shard.get_replica(2).collect_metrics()["shard_missing_files"] > 0

    with use_small_chunks():
        run_simulation(run_test())


def test_delivered_file_that_no_running_replica_has_is_requested_again() -> None:
    async def run_test() -> None:
        schedule = await miss_nights(MISSED_NIGHT_COUNT)
        await return_member(schedule)
        schedule.shard.hosts[1].kill_process()
        index = max(index for index in schedule._files if index < schedule._size)
        drive = schedule.shard.hosts[0].drive
        del drive.files[next(path for path in drive.files if path.endswith(schedule._files[index][0].name))]
        schedule.shard.get_replica(0).store.files.schedule_check(schedule.branch.origin)
        head = await schedule.shard.read_head(0, schedule.branch)
        assert head.missing_indexes == (index,) and head.receipted_size <= index

    with use_small_chunks():
        run_simulation(run_test())
