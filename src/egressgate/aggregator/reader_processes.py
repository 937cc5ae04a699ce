"""Runs a reader in another process, with an operator's session of its own.

Such a process runs `serve_job`. It reads one call from its standard input, and writes the result. See
journal/merge-streaming.md. Pickle crosses only those two private pipes: it is never stored, and bytes from
the network are only ever values inside it.
"""

import asyncio
import os
import pickle
import sys
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from egressgate.aggregator.session import Session, open_session
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.event_loop import run_event_loop
from egressgate.transport.error_body import decode_error, encode_error

MAX_PROCESS_COUNT = 8
_ENVIRONMENT = {
    # On import, OpenBLAS starts a spinning thread for each core: 2 s of CPU on 32. A reader needs none.
    "OPENBLAS_NUM_THREADS": "1",
    # glibc would map, fault and unmap the memory of each reply.
    "MALLOC_MMAP_THRESHOLD_": str(16 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(64 * 2**20),
}

Job = TypeVar("Job")
Result = TypeVar("Result")


def count_usable_cores() -> int:
    return min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))


async def run_process(
    session: Session,
    run_job: Callable[[Session, Job, int], Awaitable[Result]],
    job: Job,
    file_descriptor: int,
) -> Result:
    """Call `run_job`, a module's function, with a new session, `job` and the inherited `file_descriptor`."""
    # `multiprocessing` would run the caller's main module again. -P keeps the working directory off the path.
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-c", f"from {__name__} import serve_job; serve_job()"),
        stdin=pipe,
        stdout=pipe,
        pass_fds=[file_descriptor],
        env=os.environ | _ENVIRONMENT,
        process_group=0,  # Ctrl-C would make each reader print a traceback. This process ends them below.
    )
    try:
        call = (session.config, session.timeout_seconds, run_job, job, file_descriptor)
        output, _ = await process.communicate(pickle.dumps(call))
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode != 0:
        raise UnavailableError(
            f"a process that read the mirrors ended with status {process.returncode}; a retry is safe"
        )
    result: Result | EgressGateError = pickle.loads(output)
    if isinstance(result, EgressGateError):
        raise result
    return result


def serve_job() -> None:
    config, timeout_seconds, run_job, job, file_descriptor = pickle.load(sys.stdin.buffer)

    async def run_in_session() -> object:
        # The write end of a pipe becomes readable when the parent has ended, as it does on SIGTERM.
        asyncio.get_running_loop().add_reader(sys.stdout, os._exit, 1)
        async with open_session(config, timeout_seconds) as session:
            return await run_job(session, job, file_descriptor)

    try:
        result = run_event_loop(run_in_session())
    except EgressGateError as error:
        result = error
    with os.fdopen(sys.stdout.fileno(), "wb", closefd=False) as output:  # sys.stdout may be unbuffered.
        _ResultPickler(output, pickle.HIGHEST_PROTOCOL).dump(result)


class _ResultPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        """The default would call an error's constructor with its message."""
        return (
            (decode_error, (encode_error(value),)) if isinstance(value, EgressGateError) else NotImplemented
        )
