"""Reports the progress of long transfers to the command that runs them. By default, nothing listens."""

from collections.abc import Callable, Iterable
from contextvars import ContextVar

from egressgate.ledger.payload_file import PayloadFile

# It gets the name of an activity, the bytes that are done, and the total. Equal ones end the activity.
progress_listener = ContextVar[Callable[[str, int, int], None] | None]("progress_listener", default=None)


def report_progress(activity: str, done_bytes: int, total_bytes: int) -> None:
    if (listener := progress_listener.get()) is not None:
        listener(activity, done_bytes, total_bytes)


class ProgressCounter:
    """The progress of one transfer of each distinct file."""

    def __init__(self, activity: str, files: Iterable[PayloadFile]) -> None:
        self.total_bytes = sum(file.size_bytes for file in set(files))
        self._activity = activity
        self._done_bytes = 0

    def add_bytes(self, size_bytes: int) -> None:
        self._done_bytes += size_bytes
        report_progress(self._activity, self._done_bytes, self.total_bytes)
