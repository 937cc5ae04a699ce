"""The pool caches exactly the valid claims, and a failed child delays its callers without failing them."""

import asyncio
import contextlib
import io
import itertools
import os
import random
import signal
from pathlib import Path

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.node import verifier_pool
from egressgate.node.verifier_pool import MIN_BURST_REQUEST_COUNT, VerifierPool
from egressgate.node.verifier_process import encode_batch, verify_batches
from egressgate.tlog.ed25519 import select_uncached_claims
from tests.support.site_log import derive_key

KEY = derive_key("pool")
MESSAGE_NUMBERS = itertools.count()

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the pool needs a second core")


def build_claim(flipped_offset=None):
    message = b"message %d" % next(MESSAGE_NUMBERS)
    claim = bytearray(KEY.verifier.build_claim(message, KEY.sign_message(message)))
    if flipped_offset is not None:
        claim[flipped_offset] ^= 1
    return bytes(claim)


def build_burst_claims():
    return [build_claim() for _ in range(MIN_BURST_REQUEST_COUNT)]


async def send_burst(pool, requests):
    await asyncio.gather(*map(pool.preverify_claims, requests))


async def wait_for_process_count(pool, process_count):
    async with asyncio.timeout(60):
        while pool.collect_metrics()["verifier_processes"] != process_count:
            await send_burst(pool, [[claim] for claim in build_burst_claims()])
            await asyncio.sleep(0.01)


def list_verifier_pids():
    pids = []
    for pid in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        with contextlib.suppress(OSError):  # The child has just been reaped.
            if b"verifier_process" in Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.append(int(pid))
    return pids


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOWAIT)


@pytest.fixture
def run_with_pool(monkeypatch):
    monkeypatch.setattr(verifier_pool, "MAX_PROCESS_COUNT", 1)
    monkeypatch.setattr(verifier_pool, "MIN_START_REQUEST_COUNT", 8)
    monkeypatch.setattr(verifier_pool, "RESTART_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr(verifier_pool, "BATCH_TIMEOUT_SECONDS", 60)

    async def run(scenario):
        async with contextlib.AsyncExitStack() as stack:
            pool = VerifierPool()
            stack.push_async_callback(pool.close_processes)
            await wait_for_process_count(pool, 1)
            await scenario(pool)
        assert not list_verifier_pids()

    return lambda scenario: uvloop.run(run(scenario))


def test_overlapping_bursts_cache_exactly_their_valid_claims(run_with_pool):
    generator = random.Random(1)

    async def send_request(pool):
        offsets = [generator.choice([None, generator.randrange(100)]) for _ in range(generator.randint(1, 6))]
        claims = list(map(build_claim, offsets))
        await pool.preverify_claims(claims)
        invalid_claims = [claim for claim, offset in zip(claims, offsets, strict=True) if offset is not None]
        assert select_uncached_claims(claims) == invalid_claims

    async def scenario(pool):
        tasks = []
        for _ in range(30):
            tasks += [
                asyncio.create_task(send_request(pool))
                for _ in range(generator.randint(MIN_BURST_REQUEST_COUNT, 9))
            ]
            await asyncio.sleep(0)
        await asyncio.gather(*tasks)

    run_with_pool(scenario)


def test_single_request_is_left_to_its_caller(run_with_pool):
    async def scenario(pool):
        claims = build_burst_claims()
        await pool.preverify_claims(claims)
        assert select_uncached_claims(claims) == claims

    run_with_pool(scenario)


def test_cancelled_request_does_not_affect_the_rest_of_its_batch(run_with_pool):
    async def scenario(pool):
        claims = build_burst_claims()
        cancelled, *others = (asyncio.create_task(pool.preverify_claims([claim])) for claim in claims)
        await asyncio.sleep(0)
        cancelled.cancel()
        await asyncio.gather(*others)
        assert not select_uncached_claims(claims[1:])

    run_with_pool(scenario)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_failed_child_caches_nothing_and_is_replaced(run_with_pool, monkeypatch, is_killed):
    async def scenario(pool):
        (pid,) = list_verifier_pids()
        pause_process(pid)
        claims = build_burst_claims()
        with monkeypatch.context() as patch:
            if is_killed:
                asyncio.get_running_loop().call_later(0.05, os.kill, pid, signal.SIGKILL)
            else:
                patch.setattr(verifier_pool, "BATCH_TIMEOUT_SECONDS", 0.05)
            await send_burst(pool, [[claim] for claim in claims])
        assert select_uncached_claims(claims) == claims
        await wait_for_process_count(pool, 1)
        await send_burst(pool, [[claim] for claim in claims])
        assert not select_uncached_claims(claims)

    run_with_pool(scenario)


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.lists(st.lists(st.none() | st.binary(max_size=200), max_size=4), max_size=4), st.integers(0, 50))
def test_child_answers_each_claim_and_ignores_a_truncated_batch(batches, truncated_size_bytes):
    data = b"".join(
        encode_batch([build_claim() if each is None else each for each in batch]) for batch in batches
    )
    output = io.BytesIO()
    verify_batches(io.BytesIO(data + encode_batch([build_claim()])[:truncated_size_bytes]), output)
    assert output.getvalue() == bytes(each is None for batch in batches for each in batch)


def test_text_that_a_child_prints_validates_no_claim(monkeypatch, tmp_path, caplog):
    (tmp_path / "sitecustomize.py").write_text("print('monitoring agent started', flush=True)\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(verifier_pool, "MIN_START_REQUEST_COUNT", 0)
    claims = [build_claim(flipped_offset=40) for _ in range(MIN_BURST_REQUEST_COUNT)]

    async def run():
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(60):
            pool = VerifierPool()
            stack.push_async_callback(pool.close_processes)
            while "unexpected output" not in caplog.text:
                await send_burst(pool, [[claim] for claim in claims])
                assert select_uncached_claims(claims) == claims
                await asyncio.sleep(0.01)
            assert pool.collect_metrics()["verifier_processes"] == 0

    uvloop.run(run())
