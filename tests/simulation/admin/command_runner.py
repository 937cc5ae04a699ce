"""Runs the real command line in virtual time.

A command is synchronous code that calls `asyncio.run` and `time.sleep`. Here both advance the simulation's
loop, so the nodes run while a command waits, and no thread is needed.
"""

import asyncio
import contextlib
import functools
import gc
import importlib
import io
import json
import os
import random
import socket
import time
from collections.abc import Callable, Coroutine, Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple
from unittest.mock import patch

import typer.main

from egressgate.cli import main
from egressgate.errors import UnavailableError
from egressgate.gate import service as gate_service
from egressgate.privacy.gaussian import SEED_SIZE_BYTES, fill_noise_block
from egressgate.privacy.noise import NoiseSource
from egressgate.transport import config, http_client
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import TlsConfig
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import CURRENT_PROCESS, Process, VirtualLoop
from tests.simulation.runtime.network import FakeHttpClient, Network

_parse_cached_toml = functools.cache(config.parse_toml)
_get_cached_command = functools.cache(typer.main.get_command)


class CommandKilled(BaseException):
    """Unwinds a command that the schedule has killed."""


class _LoopFailure(BaseException):
    """Carries an error of a node or the oracle through a command, which would report it as its own."""


class CommandResult(NamedTuple):
    exit_code: int
    output: dict[str, Any]

    def __str__(self) -> str:
        details = (self.output.get(name) for name in ("error", "unfinished_reason", "violations", "warnings"))
        return f"exit code {self.exit_code}: {next(filter(None, details), '')}"


class _InlineExecutorLoop(VirtualLoop):
    def run_in_executor(self, executor, function, *arguments) -> asyncio.Future[Any]:
        async def call_function() -> Any:
            return function(*arguments)

        return self.create_task(call_function())


async def check_connection(network: Network, base_url: str, _timeout_seconds: float) -> None:
    await asyncio.sleep(network.faults.max_latency_seconds)
    process, _ = network.services.get(base_url.removeprefix("https://"), (None, None))
    if process is None or not process.is_alive:
        raise UnavailableError(f"the connection to {base_url} failed")


class _CommandHttpClient(FakeHttpClient):
    """Replaces `PooledHttpClient`. A server sees the subject of the certificate that `config` names."""

    def __init__(self, network: Network, context: object, tls: object, _server_roles: object = None):
        identity = read_identity(tls.certificate_file) if isinstance(tls, TlsConfig) else None
        super().__init__(network, CURRENT_PROCESS.get(), identity)
        self.context = context
        self.check_connection = functools.partial(check_connection, network)

    def open_connection(self, base_url: str, request_count: int = 1) -> None:
        pass

    def close_connections(self) -> None:
        pass


class CommandRunner:
    def __init__(self, world: World) -> None:
        self.world = world
        self.loop = _InlineExecutorLoop()
        self.clock_skew_seconds = 0.0
        # Polled between two callbacks. While it holds, the command is suspended and `run_due_step` is called.
        self.is_step_due: Callable[[], bool] = lambda: False
        self.run_due_step: Callable[[], None] = lambda: None
        self._random = world.create_generator()

    @contextlib.contextmanager
    def replace_environment(self) -> Iterator[None]:
        """Replace the clocks, randomness and sockets that commands use without an `Environment`."""
        replacements = (
            (asyncio, "run", self.run_coroutine),
            (
                time,
                "time",
                lambda: self.world.time_offset_seconds + self.loop.time() + self.clock_skew_seconds,
            ),
            (time, "monotonic", self.loop.time),
            (time, "sleep", self.advance_time),
            (os, "urandom", self._random.randbytes),
            (os, "fsync", lambda _: None),
            (random, "_urandom", self._random.randbytes),
            (socket, "create_connection", _refuse_connection),
            (http_client, "PooledHttpClient", functools.partial(_CommandHttpClient, self.world.network)),
            (
                http_client,
                "ReloadableContext",
                lambda _: SimpleNamespace(reload_files=lambda: None, set_added_authority=lambda *_: None),
            ),
            (gate_service, "SAMPLERS", {"auto": self._create_noise_source}),
            (main, "import_frozen_module", importlib.import_module),
            (config, "parse_toml", _parse_cached_toml),
            (typer.main, "get_command", _get_cached_command),
        )
        with contextlib.ExitStack() as stack:
            for replacement in replacements:
                stack.enter_context(patch.object(*replacement))
            # One collection at the end is faster, and finalizes no coroutine of an earlier run in this one.
            gc.disable()
            stack.callback(gc.enable)
            stack.callback(gc.collect, 1)
            asyncio._set_running_loop(self.loop)
            stack.callback(asyncio._set_running_loop, None)
            stack.callback(self.loop._cancel_tasks)
            try:
                yield
            except _LoopFailure as failure:
                raise failure.__cause__ from None

    def run_command(self, *arguments: object) -> CommandResult:
        stdout, stderr, words = io.StringIO(), io.StringIO(), [*map(str, arguments), "--json"]
        with contextlib.redirect_stdout(stdout), contextlib.redirect_stderr(stderr):
            exit_code = main.run_command(words)
        main.output_state.has_json_result = False  # A suspended command shares this state.
        if exit_code == main.INTERNAL_ERROR_EXIT_CODE:
            return CommandResult(exit_code, {"error": {"message": stderr.getvalue()}})
        return CommandResult(exit_code, json.loads(stdout.getvalue()))

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        process = Process("client")
        task = process.create_task(coroutine)
        try:
            self._run_process(process, task)
        except Exception as error:
            raise _LoopFailure from error
        return task.result()

    def _run_process(self, process: Process, task: asyncio.Task[Any]) -> None:
        try:
            while True:
                self.loop._run_callbacks(lambda: task.done() or self.is_step_due())
                if task.done():
                    return
                process.pause()
                self.run_due_step()
                process.resume()
        finally:
            process.kill()
            self.loop._run_callbacks(lambda: not process.tasks)

    def advance_time(self, seconds: float) -> None:
        self.run_coroutine(asyncio.sleep(seconds))

    def _create_noise_source(self, _value_count: int, sigma: int) -> NoiseSource:
        return functools.partial(fill_noise_block, self._random.randbytes(SEED_SIZE_BYTES), sigma)


def _refuse_connection(*_: object) -> None:
    raise ConnectionRefusedError("a simulated command has no real sockets")
