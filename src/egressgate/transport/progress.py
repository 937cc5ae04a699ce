"""Reports the progress of long transfers to the command that runs them. By default, nothing listens."""

from collections.abc import Callable
from contextvars import ContextVar

# It gets the name of an activity, the bytes that are done, and the total.
progress_listener = ContextVar[Callable[[str, int, int], None] | None]("progress_listener", default=None)


def report_progress(activity: str, done_bytes: int, total_bytes: int) -> None:
    if (listener := progress_listener.get()) is not None:
        listener(activity, done_bytes, total_bytes)
