"""What happens to an upload's payload if the policy changes, or a copy stalls, before its commit."""

import asyncio
import contextlib
import gc
import math
import weakref
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.errors import ConflictError, NotFoundError, UnavailableError
from egressgate.gate.totals_uploads import IDLE_TIMEOUT_SECONDS
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan
from egressgate.privacy import noise
from egressgate.privacy.plan import decode_plan, encode_plan
from egressgate.signedlog.chunk_push import ChunkPush
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_payload_replication import simulate_wide_site
from tests.unit.gate.test_stop import stop_releases
from tests.unit.gate.test_stop_entries import resume_releases, wait_for_stop_entry
from tests.unit.gate.test_totals_uploads import ManualUpload, list_expected_noise


@pytest.fixture(autouse=True)
def lose_pushes(monkeypatch):
    """The copy then follows the upload, so that a change can fall into it."""
    monkeypatch.setattr(ChunkPush, "push_payloads", lambda *_: asyncio.sleep(0))


def set_copy_rate(site, bytes_per_second):
    site.world.network.faults.bytes_per_second = bytes_per_second


async def change_budget(upload):
    await upload.site.submit_action(replace((await upload.site.fetch_ledger()).budget, epsilon="1"))


async def change_plan(upload):
    site = upload.site
    plan = decode_plan((await site.fetch_ledger()).plan)
    encoded = encode_plan(replace(plan, queries=tuple(replace(each, clip_norm=9.0) for each in plan.queries)))
    await site.submit_action(ApprovePlan(plan_sha256=compute_digest(encoded)), payload=encoded)
    with pytest.raises(ConflictError):
        await upload.release()
    site.schedule = (await site.fetch_ledger()).get_schedule()


async def stop_and_resume(upload):
    await stop_releases(upload.site)
    await wait_for_stop_entry(upload.site)
    await wait_for_copies(upload.site)
    assert list_statuses(await upload.release()) == ["refused"] * 2
    await resume_releases(upload.site)


async def wait_for_copies(site):
    await wait_until(lambda: not site.find_leader().program._sequencer._file_tasks, 120)


@pytest.mark.parametrize("is_copying", [False, True], ids=["uploaded", "copying"])
@pytest.mark.parametrize("change", [change_budget, change_plan, stop_and_resume])
def test_payload_is_discarded_after_a_change_before_its_commit(change, is_copying):
    @simulate_wide_site
    async def run_scenario(site):
        await (upload := ManualUpload(site)).open()
        await upload.send_all()
        if is_copying:
            set_copy_rate(site, 500_000)
            assert list_statuses(await upload.release()) == ["pending"] * 2
        await change(upload)
        await wait_for_copies(site)
        set_copy_rate(site, math.inf)
        assert (await site.fetch_ledger()).period.rho_spent == 0
        await upload.open()
        await upload.send_all()
        assert await upload.read_noise(await upload.release()) == list_expected_noise(3)

    run_scenario()


@pytest.mark.parametrize("is_copying", [False, True], ids=["uploaded", "copying"])
def test_payload_is_discarded_if_the_next_period_has_another_charge(is_copying):
    @simulate_wide_site
    async def run_scenario(site):
        ledger = await site.fetch_ledger()
        await site.submit_action(replace(ledger.budget, delta="1e-9", lookback_days=365))
        await (upload := ManualUpload(site)).open()
        await upload.send_all()
        if is_copying:
            set_copy_rate(site, 500_000)
            assert list_statuses(await upload.release()) == ["pending"] * 2
        site.world.time_offset_seconds += ledger.period.end - ledger.time + 1
        await wait_for_copies(site)
        set_copy_rate(site, math.inf)
        await upload.open()
        ledger = await site.fetch_ledger()
        assert ledger.lifetime_rho == 0 and ledger.budget.delta == "1e-9"
        await upload.send_all()
        assert await upload.read_noise(await upload.release()) == list_expected_noise(3)

    run_scenario()


@simulate_wide_site
async def test_stalled_copies_keep_no_payload_in_memory_and_later_commit(site):
    allocate_buffer, mappings = noise.allocate_buffer, weakref.WeakSet()

    def record_buffer(size_bytes):
        buffer = allocate_buffer(size_bytes)
        if size_bytes > 8:
            mappings.add(buffer.obj)
        return buffer

    async def replicate_later(files):
        await is_link_up.wait()
        await replicate_files(files)

    leader, is_link_up = site.find_leader().program, asyncio.Event()
    replicate_files, leader.log.replicate_files = leader.log.replicate_files, replicate_later
    with mock.patch.object(noise, "allocate_buffer", record_buffer):
        for age_days in range(3):
            await (upload := ManualUpload(site, bytes([age_days]) * 16)).open(age_days)
            await upload.send_all()
            assert list_statuses(await upload.release(age_days)) == ["pending"] * 2
    await asyncio.sleep(IDLE_TIMEOUT_SECONDS + 1)
    gc.collect()
    assert len(leader._sequencer._file_tasks) == 3 and not mappings
    is_link_up.set()
    await wait_until(lambda: len(leader.log.store.files.leaves) == 3, 120)


@simulate_wide_site
async def test_failed_copy_is_repeated_with_the_same_payload(site):
    await (upload := ManualUpload(site)).open()
    await upload.send_all()
    log = site.find_leader().program.log
    with (
        mock.patch.object(log, "replicate_files", side_effect=UnavailableError("the file was damaged")),
        contextlib.suppress(NotFoundError),  # A releaser then asks which chunks are missing.
    ):
        await upload.release()
    assert (await site.fetch_ledger()).period.rho_spent == 0
    assert await upload.send_range(0, 0) == []
    assert await upload.read_noise(await upload.release()) == list_expected_noise(1)
