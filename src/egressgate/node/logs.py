"""Structured logs: one JSON object per line on stderr. A process never waits for their reader."""

import asyncio
import atexit
import contextlib
import functools
import json
import logging
import os
import sqlite3
import sys
import threading
import traceback
from datetime import UTC, datetime
from typing import Any, Protocol

from egressgate import __version__
from egressgate.errors import EgressGateError
from egressgate.transport.redaction import redact_credentials

MAX_EXCEPTION_DEPTH = 8
MAX_BUFFERED_BYTES = 2**20
FLUSH_TIMEOUT_SECONDS = 1.0

# The text of other types, such as ValueError or a parser's error, can quote the data that caused it.
_TYPES_WITH_SAFE_TEXT = (EgressGateError, OSError, RuntimeError, sqlite3.Error)
_STANDARD_ATTRIBUTES = frozenset((*vars(logging.makeLogRecord({})), "message", "asctime"))


class LineWriter(Protocol):
    def write(self, line: str, /) -> None: ...


class JsonFormatter(logging.Formatter):
    """Formats a record and its `extra` fields."""

    def __init__(self, node_name: str, **fields: object) -> None:
        super().__init__()
        self._source_fields = {"node": node_name, **fields}

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._source_fields,
            "logger": record.name,
            "message": redact_credentials(record.getMessage()),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info and record.exc_info[1] is not None:
            fields["exception"] = _describe_exception(record.exc_info[1], MAX_EXCEPTION_DEPTH)
        return json.dumps(fields, default=str)


class NonBlockingStream:
    """Writes to `descriptor` on a thread, and drops whole lines while `MAX_BUFFERED_BYTES` are waiting.

    O_NONBLOCK would also affect other processes that share the pipe, and would not cover a hung disk.
    """

    def __init__(self, descriptor: int) -> None:
        self.dropped_line_count = 0
        self._descriptor = descriptor
        self._buffer = bytearray()
        self._changed = threading.Condition()  # Guards the buffer and the count.
        threading.Thread(target=self._write_forever, name="log", daemon=True).start()

    def write(self, line: str) -> None:
        with self._changed:
            if len(self._buffer) >= MAX_BUFFERED_BYTES:
                self.dropped_line_count += 1
            else:
                self._buffer += line.encode(errors="backslashreplace")
                self._changed.notify_all()

    def wait_until_written(self, timeout_seconds: float = FLUSH_TIMEOUT_SECONDS) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._buffer, timeout_seconds)

    def _write_forever(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._buffer)
                data = bytes(self._buffer)
            size_bytes = len(data)
            with contextlib.suppress(OSError):  # The reader has gone, or the disk is full.
                size_bytes = os.write(self._descriptor, data)
            with self._changed:
                del self._buffer[:size_bytes]
                self._changed.notify_all()


def get_log_stream() -> NonBlockingStream:
    """Return stderr, as a long-running process must write to it."""
    return _open_stream(os.getpid(), sys.stderr.fileno())


@functools.cache
def _open_stream(_process_id: int, descriptor: int) -> NonBlockingStream:
    """A forked process has none of its parent's threads, so each process opens its own stream."""
    stream = NonBlockingStream(descriptor)
    atexit.register(stream.wait_until_written)
    return stream


def configure_logging(node_name: str, stream: LineWriter | None = None, **fields: object) -> None:
    """Every line gets `fields`."""
    handler = logging.StreamHandler(stream or get_log_stream())
    handler.setFormatter(JsonFormatter(node_name, **fields))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


def log_version() -> None:
    logging.getLogger(__name__).info("starting egressgate %s", __version__, extra={"version": __version__})


def _describe_exception(error: BaseException, max_depth: int) -> dict[str, object]:
    frames = traceback.extract_tb(error.__traceback__)
    description: dict[str, object] = {
        "type": type(error).__name__,
        "stack": [f"{frame.filename}:{frame.lineno} in {frame.name}" for frame in frames],
    }
    if isinstance(error, _TYPES_WITH_SAFE_TEXT):
        description["message"] = redact_credentials(str(error))
    causes = error.exceptions if isinstance(error, BaseExceptionGroup) else (error.__cause__,)
    if max_depth > 0 and causes[0] is not None:
        description["causes"] = [_describe_exception(cause, max_depth - 1) for cause in causes if cause]
    return description


def log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # The default handler also logs the repr of the task, which includes its exception's text or its result.
    exception, future = context.get("exception"), context.get("future")
    is_abandoned = future is not None and not isinstance(future, asyncio.Task)
    is_peer_reset = (is_abandoned and _is_handshake_reset(exception)) or _is_write_after_reset(exception)
    level = logging.INFO if is_peer_reset else logging.ERROR
    logging.getLogger(__name__).log(level, "%s", context["message"], exc_info=exception)


def _is_handshake_reset(exception: BaseException | None) -> bool:
    """uvloop leaves its own future unread if a peer resets a TLS handshake just as this node abandons it.

    Unlike this program's errors, that one has no message of its own, and has passed through no Python code.
    """
    if not isinstance(exception, ConnectionError) or (exception.errno is None and exception.args):
        return False
    return _has_only_uvloop_frames(exception)


def _is_write_after_reset(exception: BaseException | None) -> bool:
    """uvloop's TLS layer can write to a socket that a reset has just closed. It then ends the connection."""
    return (
        isinstance(exception, RuntimeError)
        and str(exception).endswith("the handler is closed")
        and _has_only_uvloop_frames(exception)
    )


def _has_only_uvloop_frames(exception: BaseException) -> bool:
    frames = traceback.walk_tb(exception.__traceback__)
    return all(frame.f_code.co_filename.startswith("uvloop/") for frame, _ in frames)
