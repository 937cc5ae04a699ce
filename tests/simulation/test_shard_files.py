"""A shard's payload files under seeded faults, under mutations, and with a crash at each disk operation."""

import asyncio
import itertools
from unittest import mock

import pytest

from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import FakeDirectory
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.shard.file_schedule import MUTATIONS, FileSchedule, run_file_seed
from tests.simulation.small_chunks import use_small_chunks

SEED_COUNT = 20


def test_receipts_cover_only_stored_files_under_random_faults() -> None:
    counts = [run_file_seed(seed).counts for seed in range(SEED_COUNT)]
    assert all(
        sum(each[name] for each in counts) > SEED_COUNT for name in ("receipted files", "aborted uploads")
    )


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_fails_the_check_of_its_name(name: str) -> None:
    with MUTATIONS[name](), pytest.raises(ViolationError) as caught:
        for seed in range(5 * SEED_COUNT):
            run_file_seed(seed)
    assert caught.value.check == name


async def deliver_with_power_loss(operation_name: str, call_index: int, *, is_before: bool) -> bool:
    """Return whether the shard made that call, at which every replica loses power."""
    schedule, operation, call_indexes = (
        FileSchedule(0),
        getattr(FakeDirectory, operation_name),
        itertools.count(),
    )
    await schedule.shard.start_hosts()

    def restart_hosts() -> None:
        for host in schedule.shard.hosts:
            host.cut_power()
            host.start_process()

    async def run_operation(*arguments: object) -> None:
        is_selected = next(call_indexes) == call_index
        if not (is_selected and is_before):
            await operation(*arguments)
        if is_selected:
            asyncio.get_running_loop().call_soon(restart_hosts, context=schedule.shard.world.network.context)
            await asyncio.Event().wait()

    with mock.patch.object(FakeDirectory, operation_name, run_operation):
        # A worker syncs a file that it writes whole, and the state process any other.
        schedule.range_length = 2 if operation_name == "sync_file" else schedule.range_length
        await schedule.complete_mirror(schedule.branch.sizes[0])
    return next(call_indexes) > call_index


@pytest.mark.parametrize("is_before", [True, False])
@pytest.mark.parametrize("operation_name", ["write_existing_range", "sync_file", "sync_names"])
def test_delivery_survives_power_loss_at_each_file_operation(operation_name: str, is_before: bool) -> None:
    call_index = 0
    with use_small_chunks():
        while run_simulation(deliver_with_power_loss(operation_name, call_index, is_before=is_before)):
            call_index += 1
    assert call_index >= 3
