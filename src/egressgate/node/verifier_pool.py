"""Child processes that verify the signatures of a burst of requests, so that the event loop need not.

The pool only fills the cache of `tlog.ed25519`. A handler still makes every check itself afterwards, so a
child that is absent, slow or dead costs time and nothing else. Threads cannot do this work: each signature
would have to take the GIL from the event loop (`journal/vendor-throughput.md`).
"""

import asyncio
import itertools
import logging
import os
import sys
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import cast

from egressgate.node import verifier_process
from egressgate.tlog.ed25519 import cache_valid_claims, select_uncached_claims

MAX_PROCESS_COUNT = 2
# With fewer requests in one loop iteration, the loop is not the limit, and a child would only add CPU time.
MIN_BURST_REQUEST_COUNT = 3
MIN_START_REQUEST_COUNT = 256  # A node that has served fewer is not worth the start of an interpreter.
BATCH_TIMEOUT_SECONDS = 1.0
RESTART_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Batch:
    claims: list[bytes] = field(default_factory=list)
    waiters: list[asyncio.Future[None]] = field(default_factory=list)
    timer: asyncio.TimerHandle | None = None

    def release_waiters(self) -> None:
        if self.timer is not None:
            self.timer.cancel()
        for waiter in self.waiters:
            if not waiter.done():
                waiter.set_result(None)


class _Child(asyncio.SubprocessProtocol):
    """One process. Its first reply is to the empty claim, and shows that it has finished its imports."""

    def __init__(self) -> None:
        self.is_ready = False
        self.exited = asyncio.Event()
        self.queued_claim_count = 1
        self._batches = deque([_Batch([b""])])
        self._results = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.SubprocessTransport, transport)
        self._stdin = cast(asyncio.WriteTransport, self._transport.get_pipe_transport(0))
        self._stdin.write(verifier_process.encode_batch(self._batches[0].claims))

    def send_batch(self, batch: _Batch) -> None:
        batch.timer = asyncio.get_running_loop().call_later(BATCH_TIMEOUT_SECONDS, self.close_process)
        self._batches.append(batch)
        self.queued_claim_count += len(batch.claims)
        self._stdin.write(verifier_process.encode_batch(batch.claims))

    def pipe_data_received(self, fd: int, data: bytes) -> None:
        if data.translate(None, b"\0\1"):
            # A start-up hook of the interpreter can print. Its text must not be taken for results.
            logger.warning("stopping a signature verifier process after unexpected output: %r", data[:80])
            self.close_process()
        self._results += data
        while self._batches and len(self._results) >= (claim_count := len(self._batches[0].claims)):
            batch = self._batches.popleft()
            cache_valid_claims(itertools.compress(batch.claims, self._results))
            del self._results[:claim_count]
            self.queued_claim_count -= claim_count
            self.is_ready = True
            batch.release_waiters()

    def pipe_connection_lost(self, fd: int, exc: Exception | None) -> None:
        self.close_process()

    def process_exited(self) -> None:
        self.exited.set()

    def close_process(self) -> None:
        self.is_ready = False
        while self._batches:
            self._batches.popleft().release_waiters()
        self._transport.close()  # This kills the process.


class VerifierPool:
    """Starts its children in a burst. Each exits when its stdin closes, as it does if this process dies."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._process_count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)) - 1)
        self._children: list[_Child] = []
        self._batch = _Batch()
        self._start_task: asyncio.Task[None] | None = None
        self._next_start_seconds = 0.0
        self._request_count = self._sent_claim_count = 0

    async def preverify_claims(self, claims: Sequence[bytes]) -> None:
        """Return once the valid ones of `claims` are in the cache, or are better verified by the caller."""
        if claims := select_uncached_claims(claims):
            if not self._batch.waiters:
                self._loop.call_soon(self._flush_batch)
            self._batch.claims += claims
            self._batch.waiters.append(waiter := self._loop.create_future())
            await waiter

    def collect_metrics(self) -> dict[str, float]:
        return {
            "verifier_processes": sum(child.is_ready for child in self._children),
            "verifier_signatures_total": self._sent_claim_count,
        }

    async def close_processes(self) -> None:
        """Kill and reap the children."""
        self._process_count = 0
        if self._start_task is not None:
            await self._start_task
        for child in self._children:
            child.close_process()
            await child.exited.wait()

    def _flush_batch(self) -> None:
        batch, self._batch = self._batch, _Batch()
        self._request_count += len(batch.waiters)
        children = [child for child in self._children if child.is_ready]
        if len(batch.waiters) >= MIN_BURST_REQUEST_COUNT:
            if len(children) < self._process_count and self._may_start_children():
                self._next_start_seconds = self._loop.time() + RESTART_INTERVAL_SECONDS
                self._start_task = self._loop.create_task(self._start_children())
            if children:
                self._sent_claim_count += len(batch.claims)
                min(children, key=lambda child: child.queued_claim_count).send_batch(batch)
                return
        batch.release_waiters()

    def _may_start_children(self) -> bool:
        return (
            self._request_count >= MIN_START_REQUEST_COUNT and self._loop.time() >= self._next_start_seconds
        )

    async def _start_children(self) -> None:
        self._children = [child for child in self._children if not child.exited.is_set()]
        command = (sys.executable, "-P", "-m", verifier_process.__name__)
        try:
            for _ in range(self._process_count - len(self._children)):
                _, child = await self._loop.subprocess_exec(_Child, *command, stderr=None)
                self._children.append(child)
        except OSError as error:
            logger.warning("cannot start a signature verifier process: %s", error)
