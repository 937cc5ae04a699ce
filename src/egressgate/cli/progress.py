"""Shows the progress of a command's long transfers in one line of a terminal."""

import contextlib
import sys
from collections.abc import Iterator

from egressgate.cli.common import escape_lines
from egressgate.transport.progress import progress_listener

MIN_TOTAL_BYTES = 8 * 2**20
_ERASE_LINE = "\x1b[K"


@contextlib.contextmanager
def display_progress() -> Iterator[None]:
    """Without a terminal on stderr, print nothing. The line is erased after each transfer."""
    shown_text = ""

    def show_text(text: str) -> None:
        nonlocal shown_text
        if text != shown_text:
            with contextlib.suppress(OSError):  # A closed terminal must not end the operation.
                print(f"{_ERASE_LINE}{text}", end="\r", file=sys.stderr, flush=True)
            shown_text = text

    def show_progress(activity: str, done_bytes: int, total_bytes: int) -> None:
        if done_bytes >= total_bytes:
            show_text("")
        elif total_bytes >= MIN_TOTAL_BYTES:
            share = f"{100 * done_bytes // total_bytes}% of " if done_bytes else ""
            show_text(f"{escape_lines(activity[:50])}: {share}{total_bytes >> 20:,} MiB")

    token = progress_listener.set(show_progress if sys.stderr and sys.stderr.isatty() else None)
    try:
        yield
    finally:
        progress_listener.reset(token)
        show_text("")
