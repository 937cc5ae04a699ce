"""Child processes that run the pure checks of a burst of requests, so that the event loop need not.

A call that no child completes runs on the loop instead: outside a burst, if it is large, if it raises, and if
its child is absent, slow or dead. A child therefore saves time and changes no result. Threads cannot do this
work, because it holds the GIL or takes it for each signature (`journal/vendor-throughput.md`).
"""

import asyncio
import logging
import os
import sys
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, cast

import msgspec

from egressgate.transport import pool_process
from egressgate.transport.environment import Parameters, Result
from egressgate.transport.pool_process import LENGTH_SIZE_BYTES, TypedFunction, encode_frame

MAX_PROCESS_COUNT = 3
# With fewer calls in one loop iteration, the loop is not the limit, and a child would only add latency.
MIN_BURST_CALL_COUNT = 2
MIN_START_CALL_COUNT = 256  # A node that has served fewer calls is not worth the start of an interpreter.
MAX_ARGUMENT_SIZE_BYTES = 1 << 20
START_TIMEOUT_SECONDS = 60.0
BATCH_TIMEOUT_SECONDS = 1.0
RESTART_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)

_decode_results = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class _Call(msgspec.Struct, frozen=True):
    function_index: int
    arguments: tuple[Any, ...]
    reply: asyncio.Future[msgspec.Raw | None]  # None tells the caller to run the function itself.

    def encode_arguments(self) -> msgspec.Raw | None:
        """Return None if the arguments are too large, or hold an integer that exceeds 64 bits."""
        try:
            encoded = msgspec.msgpack.encode(self.arguments)
        except OverflowError:
            return None
        return msgspec.Raw(encoded) if len(encoded) <= MAX_ARGUMENT_SIZE_BYTES else None

    def finish_call(self, encoded_result: msgspec.Raw | None = None) -> None:
        if not self.reply.done():
            self.reply.set_result(encoded_result)


class _Child(asyncio.SubprocessProtocol):
    """One process. Its first reply is to an empty batch, and shows that it has finished its imports."""

    def __init__(self) -> None:
        self.is_ready = False
        self.is_closed = False
        self.queued_call_count = 0
        self._batches: deque[tuple[list[_Call], asyncio.TimerHandle]] = deque()
        self._received = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.SubprocessTransport, transport)
        self._stdin = cast(asyncio.WriteTransport, self._transport.get_pipe_transport(0))
        self.send_calls([], START_TIMEOUT_SECONDS)

    def send_calls(self, calls: list[_Call], timeout_seconds: float) -> None:
        sent_calls, items = [], []
        for call in calls:
            if (arguments := call.encode_arguments()) is None:
                call.finish_call()
            else:
                sent_calls.append(call)
                items.append((call.function_index, arguments))
        timer = asyncio.get_running_loop().call_later(timeout_seconds, self.close_process)
        self._batches.append((sent_calls, timer))
        self.queued_call_count += len(sent_calls)
        self._stdin.write(encode_frame(items))

    def pipe_data_received(self, fd: int, data: bytes) -> None:
        received = self._received
        received += data
        while self._batches:
            end = LENGTH_SIZE_BYTES + int.from_bytes(received[:LENGTH_SIZE_BYTES])
            if len(received) < end:
                return
            results = _decode_results(received[LENGTH_SIZE_BYTES:end])
            del received[:end]
            calls, timer = self._batches.popleft()
            timer.cancel()
            self.is_ready = True
            self.queued_call_count -= len(calls)
            for call, result in zip(calls, results, strict=True):
                call.finish_call(result)

    def pipe_connection_lost(self, fd: int, exc: Exception | None) -> None:
        self.close_process()

    def close_process(self) -> None:
        self.is_ready, self.is_closed = False, True
        while self._batches:
            calls, timer = self._batches.popleft()
            timer.cancel()
            for call in calls:
                call.finish_call()
        self._transport.close()  # This kills the process.


class ProcessPool:
    """Starts its children in a burst. Each exits when its stdin closes, as it does if this process dies."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._process_count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)) - 1)
        self._function_names: list[str] = []
        self._children: list[_Child] = []
        self._calls: list[_Call] = []
        self._start_task: asyncio.Task[None] | None = None
        self._next_start_seconds = 0.0
        self._call_count = self._result_count = 0

    def offload_function(
        self, function: Callable[Parameters, Result], /
    ) -> Callable[Parameters, Awaitable[Result]]:
        """Implement `Environment.offload_function`."""
        typed_function, function_index = TypedFunction(function), len(self._function_names)
        self._function_names.append(typed_function.name)

        async def call_function(*arguments: Any) -> Result:
            if not self._calls:
                self._loop.call_soon(self._dispatch_calls)
            self._calls.append(call := _Call(function_index, arguments, self._loop.create_future()))
            if (encoded := await call.reply) is not None and (
                result := typed_function.decode_result(encoded)
            ):
                self._result_count += 1
                return cast(Result, result[0])
            return cast(Result, typed_function.function(*arguments))

        return cast(Callable[Parameters, Awaitable[Result]], call_function)

    def collect_metrics(self) -> dict[str, float]:
        return {
            "pool_processes": sum(child.is_ready for child in self._children),
            "pool_results_total": self._result_count,
        }

    def close_processes(self) -> None:
        self._process_count = 0
        if self._start_task is not None:
            self._start_task.cancel()
        for child in self._children:
            child.close_process()

    def _dispatch_calls(self) -> None:
        calls, self._calls = self._calls, []
        self._call_count += len(calls)
        children = [child for child in self._children if child.is_ready]
        if len(calls) >= MIN_BURST_CALL_COUNT or any(child.queued_call_count for child in children):
            is_start_due = (
                self._call_count >= MIN_START_CALL_COUNT and self._loop.time() >= self._next_start_seconds
            )
            if is_start_due and len(children) < self._process_count:
                self._next_start_seconds = self._loop.time() + RESTART_INTERVAL_SECONDS
                self._start_task = self._loop.create_task(self._start_children())
            if children:
                child = min(children, key=lambda child: child.queued_call_count)
                child.send_calls(calls, BATCH_TIMEOUT_SECONDS)
                return
        for call in calls:
            call.finish_call()

    async def _start_children(self) -> None:
        self._children = [child for child in self._children if not child.is_closed]
        command = (sys.executable, "-P", "-m", pool_process.__name__, *self._function_names)
        try:
            for _ in range(self._process_count - len(self._children)):
                _, child = await self._loop.subprocess_exec(_Child, *command, stderr=None)
                self._children.append(child)
        except OSError as error:
            logger.warning("cannot start a child process, so the event loop runs its checks: %s", error)
