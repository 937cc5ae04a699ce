"""A deterministic asyncio loop with virtual time, whose simulated processes can be paused and killed."""

import asyncio
import contextvars
import heapq
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")
# More callbacks than this at one instant of virtual time are a busy loop.
MAX_CALLBACKS_PER_INSTANT = 2_000_000

CURRENT_PROCESS: contextvars.ContextVar["Process | None"] = contextvars.ContextVar("process", default=None)


class Process:
    """The tasks and callbacks that descend from one `create_task` call, identified by a context variable."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.is_alive = True
        self.is_paused = False
        self.context = contextvars.Context()
        self.context.run(CURRENT_PROCESS.set, self)
        self.tasks: dict[asyncio.Task[Any], None] = {}
        self.deferred_callbacks: list[Callback] = []
        self.exit_callbacks: list[Callable[[], None]] = []
        self._loop: VirtualLoop = asyncio.get_running_loop()

    def create_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        return self._loop.create_task(coroutine, context=self.context.copy())

    def call_at(self, time_seconds: float, function: Callable[..., None], *arguments: object) -> None:
        self._loop.call_at(time_seconds, function, *arguments, context=self.context)

    def pause(self) -> None:
        self.is_paused = self.is_alive

    def resume(self) -> None:
        self.is_paused = False
        self._loop.ready_callbacks.extend(self.deferred_callbacks)
        self.deferred_callbacks.clear()

    def kill(self) -> None:
        """Cut the process off from its disk and network first, so that its cleanup code has no effect."""
        if self.is_alive:
            self.is_alive = False
            for callback in self.exit_callbacks:
                callback()
            self.resume()
            for task in list(self.tasks):
                task.cancel()


class Callback:
    __slots__ = ("arguments", "context", "function")

    def __init__(self, function: Callable[..., Any], arguments: tuple, context: contextvars.Context | None):
        self.function: Callable[..., Any] | None = function
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self) -> None:
        self.function = None
        self.arguments = ()

    def cancelled(self) -> bool:
        return self.function is None


class NumberedTask(asyncio.Task):
    """Hashes by creation order, so that a `TaskGroup` cancels its set of tasks in a repeatable order."""

    def __init__(self, number: int, coroutine: Coroutine[Any, Any, Any], **options: Any) -> None:
        self._number = number
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._number


class VirtualLoop(asyncio.AbstractEventLoop):
    """Time advances only when no callback is ready. An exception in a callback ends the simulation."""

    def __init__(self) -> None:
        self.ready_callbacks: deque[Callback] = deque()
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_count = self._task_count = 0
        self._now_seconds = 0.0
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self.callback_count = 0

    def time(self) -> float:
        return self._now_seconds

    def call_soon(self, function, *arguments, context=None) -> Callback:
        callback = Callback(function, arguments, context)
        self.ready_callbacks.append(callback)
        return callback

    def call_later(self, delay, function, *arguments, context=None) -> Callback:
        return self.call_at(self._now_seconds + delay, function, *arguments, context=context)

    def call_at(self, when, function, *arguments, context=None) -> Callback:
        callback = Callback(function, arguments, context)
        self._timer_count += 1
        heapq.heappush(self._timers, (when, self._timer_count, callback))
        return callback

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None) -> asyncio.Task[Any]:
        self._task_count += 1
        task = NumberedTask(self._task_count, coro, loop=self, name=name, context=context)
        process = CURRENT_PROCESS.get() if context is None else context.get(CURRENT_PROCESS)
        for tasks in (self._tasks, process.tasks) if process else (self._tasks,):
            tasks[task] = None
            task.add_done_callback(tasks.pop, context=contextvars.Context())
        if process and not process.is_alive:
            task.cancel()
        return task

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore reports of unretrieved exceptions: they come from the garbage collector, at any time."""

    def run_until_complete(self, future: Coroutine[Any, Any, Result]) -> Result:
        asyncio._set_running_loop(self)
        try:
            main_task = self.create_task(future)
            self._run_callbacks(main_task.done)
            return main_task.result()
        finally:
            try:
                self._cancel_tasks()
            finally:  # A remaining observer can raise, and a later test must find no running loop.
                asyncio._set_running_loop(None)

    def _cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._timers.clear()
        while self.ready_callbacks:
            callback = self.ready_callbacks.popleft()
            if callback.function is not None:
                callback.context.run(callback.function, *callback.arguments)

    def _run_callbacks(self, is_done: Callable[[], bool]) -> None:
        ready = self.ready_callbacks
        callback_limit = self.callback_count + MAX_CALLBACKS_PER_INSTANT
        while not is_done():
            if not ready:
                self._advance_time()
                callback_limit = self.callback_count + MAX_CALLBACKS_PER_INSTANT
                continue
            callback = ready.popleft()
            if callback.function is None:
                continue
            process = callback.context.get(CURRENT_PROCESS)
            if process is not None and process.is_paused:
                process.deferred_callbacks.append(callback)
                continue
            self.callback_count += 1
            if self.callback_count > callback_limit:
                raise RuntimeError(f"busy loop in {callback.function} at {self._now_seconds} seconds")
            callback.context.run(callback.function, *callback.arguments)

    def _advance_time(self) -> None:
        if not self._timers:
            raise RuntimeError("deadlock: no callback is ready and no timer is set")
        when, _, callback = heapq.heappop(self._timers)
        if callback.function is not None:
            self._now_seconds = max(self._now_seconds, when)
            self.ready_callbacks.append(callback)


def run_simulation(main: Coroutine[Any, Any, Result]) -> Result:
    """Like `asyncio.run`, in virtual time."""
    return VirtualLoop().run_until_complete(main)


def get_loop_seconds() -> float:
    return asyncio.get_running_loop().time()


async def wait_until(condition: Callable[[], object], timeout_seconds: float = 30.0) -> None:
    """Poll `condition` in virtual time; raise `TimeoutError` if it does not hold in time."""
    loop = asyncio.get_running_loop()
    start_seconds = loop.time()
    while not condition():
        elapsed_seconds = loop.time() - start_seconds
        if elapsed_seconds > timeout_seconds:
            raise TimeoutError(f"{condition} did not hold within {timeout_seconds} seconds")
        await asyncio.sleep(max(0.001, elapsed_seconds / 50))
