"""Structured logs: one JSON object per line on stderr."""

import json
import logging
import sqlite3
import traceback
from datetime import UTC, datetime

from egressgate.errors import EgressGateError
from egressgate.transport.redaction import redact_credentials

MAX_EXCEPTION_DEPTH = 8

# The text of other types, such as ValueError or a parser's error, can quote the data that caused it.
_TYPES_WITH_SAFE_TEXT = (EgressGateError, OSError, RuntimeError, sqlite3.Error)
_STANDARD_ATTRIBUTES = frozenset((*vars(logging.makeLogRecord({})), "message", "asctime"))


class JsonFormatter(logging.Formatter):
    """Formats a record and its `extra` fields."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": redact_credentials(record.getMessage()),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info and record.exc_info[1] is not None:
            fields["exception"] = _describe_exception(record.exc_info[1], MAX_EXCEPTION_DEPTH)
        return json.dumps(fields, default=str)


def configure_logging(node_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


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
