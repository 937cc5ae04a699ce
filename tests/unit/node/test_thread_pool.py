import asyncio
import threading
import weakref

import pytest

from egressgate.node.thread_pool import ThreadPool

TIMEOUT_SECONDS = 30


@pytest.fixture
def pool():
    pool = ThreadPool("test", max_thread_count=2)
    yield pool
    pool.close_pool()


def test_result_and_exception_reach_the_caller(pool):
    assert asyncio.run(pool.run_job(threading.current_thread)).name == "test"
    with pytest.raises(ZeroDivisionError):
        asyncio.run(pool.run_job(lambda: 1 / 0))


def test_jobs_run_concurrently_on_at_most_the_maximum_of_threads(pool):
    barrier = threading.Barrier(2, timeout=TIMEOUT_SECONDS)

    def wait_for_second_job():
        barrier.wait()
        return threading.get_ident()

    async def run():
        return await asyncio.gather(*(pool.run_job(wait_for_second_job) for _ in range(6)))

    assert len(set(asyncio.run(run()))) == 2


def test_job_that_is_cancelled_in_the_queue_never_runs(pool):
    is_released, calls = threading.Event(), []

    async def run():
        blocked = [asyncio.create_task(pool.run_job(is_released.wait)) for _ in range(2)]
        queued = asyncio.create_task(pool.run_job(lambda: calls.append("cancelled")))
        await asyncio.sleep(0)
        queued.cancel()
        blocked[0].cancel()
        is_released.set()
        assert await blocked[1]
        await pool.run_job(lambda: calls.append("later"))

    asyncio.run(run())
    pool.close_pool()
    assert calls == ["later"]


def test_idle_thread_holds_no_reference_to_its_last_job(pool):
    is_collected = threading.Event()

    async def run():
        def read_totals():
            return None

        weakref.finalize(read_totals, is_collected.set)
        await pool.run_job(read_totals)

    asyncio.run(run())
    assert is_collected.wait(TIMEOUT_SECONDS)


def test_closed_pool_refuses_jobs(pool):
    pool.close_pool()
    with pytest.raises(RuntimeError, match="is closed"):
        asyncio.run(pool.run_job(int))
