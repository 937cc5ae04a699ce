import asyncio
import contextlib
from hashlib import sha256

import pytest

from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.witness import store as store_module
from egressgate.witness.store import STATE_FILE_NAME, LogRecord, WitnessStore
from tests.unit.witness.fleet import MemoryDisk, build_environment


async def load_store(disk: MemoryDisk) -> tuple[WitnessStore, dict[str, int]]:
    store = WitnessStore(build_environment(disk))
    return store, {record.origin: int(record.cosigned) for record in await store.load_records()}


async def write_values(store: WitnessStore, values: range) -> dict[str, int]:
    """Write each value to one of three logs, and return what was acknowledged before any disk failure."""
    acknowledged = {}
    writer = asyncio.create_task(store.run())
    with contextlib.suppress(UnavailableError):
        for value in values:
            record = LogRecord(origin=f"log-{value % 3}", cosigned=str(value))
            await store.wait_until_durable(store.put_record(record))
            acknowledged[record.origin] = value
    writer.cancel()
    await asyncio.gather(writer, return_exceptions=True)
    return acknowledged


@pytest.fixture(autouse=True)
def compact_small_files(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(store_module, "MIN_COMPACTION_SIZE_BYTES", 1000)


def test_file_size_stays_bounded() -> None:
    async def run_test() -> None:
        disk = MemoryDisk()
        store, _ = await load_store(disk)
        acknowledged = await write_values(store, range(1000))
        assert sum(len(file.data) for file in disk.files.values()) < 3000
        assert (await load_store(disk))[1] == acknowledged

    asyncio.run(run_test())


@pytest.mark.parametrize("loses_power", [False, True])
def test_crash_at_every_disk_operation_keeps_acknowledged_records(loses_power: bool) -> None:
    async def run_test(failing_operation: int) -> None:
        disk = MemoryDisk()
        first_store, _ = await load_store(disk)
        acknowledged = await write_values(first_store, range(3))
        disk.failing_operation = disk.operation_count + failing_operation
        with contextlib.suppress(OSError):
            acknowledged |= await write_values((await load_store(disk))[0], range(3, 40))
        assert disk.operation_count == disk.failing_operation
        if loses_power:
            disk.lose_power()
        store, values = await load_store(disk)
        assert all(values[origin] >= value for origin, value in acknowledged.items())
        assert (store.marker_id == first_store.marker_id) != loses_power

    for failing_operation in range(1, 100):
        asyncio.run(run_test(failing_operation))


def test_any_flipped_bit_or_truncation_invalidates_the_marker() -> None:
    async def run_test() -> None:
        disk = MemoryDisk()
        first_store, _ = await load_store(disk)
        acknowledged = await write_values(first_store, range(3))
        data, marker = disk.files[STATE_FILE_NAME].data, disk.marker
        for offset in range(len(data)):
            flipped = data[:offset] + bytes([data[offset] ^ 1 << offset % 8]) + data[offset + 1 :]
            for damaged in (data[:offset], flipped):
                disk.files[STATE_FILE_NAME].data, disk.marker = damaged, marker
                store, values = await load_store(disk)
                assert store.marker_id != first_store.marker_id
                assert values.items() < acknowledged.items()
            assert values, "a flipped bit must not discard the undamaged records"

    asyncio.run(run_test())


def test_torn_unacknowledged_write_is_dropped_and_later_writes_survive() -> None:
    async def run_test() -> None:
        disk = MemoryDisk()
        first_store, _ = await load_store(disk)
        await write_values(first_store, range(3))
        disk.files[STATE_FILE_NAME].data += disk.files[STATE_FILE_NAME].data[:90]
        await write_values((await load_store(disk))[0], range(3, 4))
        store, values = await load_store(disk)
        assert (store.marker_id, values) == (first_store.marker_id, {"log-0": 3, "log-1": 1, "log-2": 2})

    asyncio.run(run_test())


def test_record_of_a_newer_format_stops_the_start_and_is_kept() -> None:
    async def run_test() -> None:
        disk = MemoryDisk()
        body = b'{"type":"log","format":3,"origin":"log-0"}'
        line = b"%b %b\n" % (sha256(body).hexdigest().encode(), body)
        disk.open_file(STATE_FILE_NAME).append(line)
        with pytest.raises(UpgradeNeededError):
            await load_store(disk)
        assert disk.files[STATE_FILE_NAME].data == line

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("fields", "expected_sizes"), [(b'"format":1', []), (b'"format":2,"earlier_trees":[[4,"AAEC"]]', [4])]
)
def test_log_record_of_each_format_is_loaded(fields: bytes, expected_sizes: list[int]) -> None:
    async def run_test() -> None:
        disk, body = MemoryDisk(), b'{"type":"log",%b,"origin":"log-0"}' % fields
        disk.open_file(STATE_FILE_NAME).append(b"%b %b\n" % (sha256(body).hexdigest().encode(), body))
        (record,) = await WitnessStore(build_environment(disk)).load_records()
        assert [tree.size for tree in record.earlier_trees] == expected_sizes

    asyncio.run(run_test())
