"""An offloaded function returns and raises what it would on the loop, whatever happens to the children."""

import asyncio
import contextlib
import io
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.aggregator.shard_records import AppendLeaves, verify_record
from egressgate.errors import AuthorizationError, EgressGateError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import compute_period_bounds, convert_to_date
from egressgate.tlog.note import parse_note
from egressgate.transport import pool_process, process_pool
from egressgate.transport.pool_process import LENGTH_SIZE_BYTES, TypedFunction, encode_frame, serve_calls
from egressgate.transport.process_pool import ProcessPool
from egressgate.witness.rules import authorize_note
from tests.support.site_log import SiteLogBuilder

TIMEOUT_SECONDS = 60

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the pool needs a second core")


class RunningPool:
    def __init__(self):
        self.pool = ProcessPool()
        self.compute_digest = self.pool.offload_function(compute_digest)
        self.compute_period_bounds = self.pool.offload_function(compute_period_bounds)
        self.verify_record = self.pool.offload_function(verify_record)
        self.authorize_note = self.pool.offload_function(authorize_note)

    async def hash_in_burst(self, *inputs):
        """Check the digests of `inputs`, and return how many of them a child computed."""
        previous_count = self.get_result_count()
        assert await asyncio.gather(*map(self.compute_digest, inputs)) == list(map(compute_digest, inputs))
        return self.get_result_count() - previous_count

    def get_result_count(self):
        return self.pool.collect_metrics()["pool_results_total"]

    async def wait_for_child(self):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not await self.hash_in_burst(*[b""] * 16):  # noqa: ASYNC110
                await asyncio.sleep(0.01)


def list_child_pids():
    pids = []
    for pid in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        with contextlib.suppress(OSError):
            if b"pool_process" in Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.append(int(pid))
    return pids


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOWAIT)


def compute_outcome(function, arguments):
    try:
        return function(*arguments)
    except EgressGateError as error:
        return error


@pytest.fixture
def run_with_pool(monkeypatch):
    monkeypatch.setattr(process_pool, "MAX_PROCESS_COUNT", 1)
    monkeypatch.setattr(process_pool, "BATCH_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(process_pool, "RESTART_INTERVAL_SECONDS", 0.2)

    async def run(scenario):
        running = RunningPool()
        try:
            await running.wait_for_child()
            await scenario(running)
        finally:
            running.pool.close_processes()
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while list_child_pids():  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    return lambda scenario: uvloop.run(run(scenario))


def build_delivery(slot, generator):
    """Return the arguments of `verify_record`, half of the time with one defect."""
    log = SiteLogBuilder(f"site-{slot}", slot).enable_releases()
    ledger = log.ledger.copy_state()
    log.append_night()
    leaves, checkpoint = log.leaves[ledger.size :], log.sign_checkpoint()
    match generator.randrange(8):
        case 0:
            leaves[-1] = Leaf(leaves[-1].entry, bytes(len(leaves[-1].payload)))
        case 1:
            checkpoint = log.sign_checkpoint(witness_times=[log.time_seconds] * 2)
        case 2:
            checkpoint = checkpoint[:-20] + checkpoint[-20:].swapcase()
        case 3:
            leaves.pop()
    return ledger, AppendLeaves(ledger.chain.roster.origin, ledger.size, 0, checkpoint, leaves)


def test_overlapping_bursts_of_deliveries_have_the_outcomes_of_direct_calls(run_with_pool):
    generator = random.Random(1)
    bursts = [[build_delivery(slot, generator) for slot in range(generator.randint(2, 9))] for _ in range(12)]
    expected = [compute_outcome(verify_record, arguments) for burst in bursts for arguments in burst]
    valid_count = sum(not isinstance(outcome, Exception) for outcome in expected)
    assert 0 < valid_count < len(expected)

    async def scenario(running):
        previous_count, tasks = running.get_result_count(), []
        for burst in bursts:
            tasks += [asyncio.ensure_future(running.verify_record(*arguments)) for arguments in burst]
            await asyncio.sleep(0)
        outcomes = await asyncio.gather(*tasks, return_exceptions=True)
        assert list(map(repr, outcomes)) == list(map(repr, expected))
        assert running.get_result_count() - previous_count == valid_count

    run_with_pool(scenario)


def test_refusal_differs_from_a_result_of_none(run_with_pool):
    log = SiteLogBuilder()
    notes = [parse_note(log.sign_checkpoint([1] * replica_count)) for replica_count in (2, 1)]

    async def scenario(running):
        previous_count = running.get_result_count()
        calls = [running.authorize_note(log.ledger.chain.roster, note) for note in notes]
        accepted, refused = await asyncio.gather(*calls, return_exceptions=True)
        assert accepted is None and isinstance(refused, AuthorizationError)
        assert running.get_result_count() == previous_count + 1

    run_with_pool(scenario)


def test_single_large_and_unencodable_calls_run_on_the_loop(run_with_pool):
    async def scenario(running):
        assert await running.hash_in_burst(b"single") == 0
        limit = process_pool.MAX_ARGUMENT_SIZE_BYTES
        assert await running.hash_in_burst(bytes(limit), bytes(limit - 100), b"small") == 2
        calls = [running.compute_period_bounds(time_seconds, "week") for time_seconds in (2**64, 0)]
        overflow, bounds = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(overflow, OverflowError) and bounds == compute_period_bounds(0, "week")

    run_with_pool(scenario)


def test_cancelled_call_does_not_affect_the_rest_of_its_batch(run_with_pool):
    async def scenario(running):
        cancelled, other = (asyncio.ensure_future(running.compute_digest(data)) for data in (b"a", b"b"))
        await asyncio.sleep(0)
        cancelled.cancel()
        assert await other == compute_digest(b"b")

    run_with_pool(scenario)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_calls_survive_a_failed_child_which_is_then_replaced(run_with_pool, monkeypatch, is_killed):
    async def scenario(running):
        (pid,) = list_child_pids()
        pause_process(pid)
        with monkeypatch.context() as patch:
            if is_killed:
                asyncio.get_running_loop().call_later(0.05, os.kill, pid, signal.SIGKILL)
            else:
                patch.setattr(process_pool, "BATCH_TIMEOUT_SECONDS", 0.05)
            assert await running.hash_in_burst(b"a", b"b") == 0
        await running.wait_for_child()
        assert pid not in list_child_pids()

    run_with_pool(scenario)


def test_child_exits_when_its_input_closes():
    command = [sys.executable, "-m", pool_process.__name__]
    child = subprocess.run(command, input=encode_frame([]), capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (child.returncode, child.stdout, child.stderr) == (0, encode_frame([]), b"")


@settings(derandomize=True, max_examples=100, deadline=None)
@given(
    st.lists(st.lists(st.integers(0, 2**32), max_size=4), max_size=4), st.integers(0, LENGTH_SIZE_BYTES + 4)
)
def test_child_answers_each_batch_and_ignores_a_truncated_one(batches, truncated_size_bytes):
    data = b"".join(encode_frame([(0, (time_seconds,)) for time_seconds in batch]) for batch in batches)
    source, target = io.BytesIO(data + encode_frame([(0, (2**32,))])[:truncated_size_bytes]), io.BytesIO()
    serve_calls([TypedFunction(convert_to_date)], source, target)
    expected = [encode_frame([(convert_to_date(each),) for each in batch]) for batch in batches]
    assert target.getvalue() == b"".join(expected)
