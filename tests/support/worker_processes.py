"""Finds, watches and signals the worker processes of a node."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

THROTTLE_PERIOD_SECONDS = 0.1


def _read_status(pid: int | str) -> tuple[str, int]:
    """Return the state and the parent's ID. A process that is gone is in the state X."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        state, parent_pid = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[:2]
        return state.decode(), int(parent_pid)
    return "X", 0


def has_exited(pid: int) -> bool:
    return _read_status(pid)[0] in "ZX"


def is_paused(pid: int) -> bool:
    return _read_status(pid)[0] == "T"


def list_worker_pids(state_pid: int) -> list[int]:
    pids = [int(path.name) for path in Path("/proc").glob("[0-9]*")]
    return [pid for pid in pids if _read_status(pid)[1] == state_pid and not has_exited(pid)]


def send_signal(pids: list[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


@contextlib.contextmanager
def throttle_processes(pids: list[int]) -> Iterator[None]:
    """Let the processes run for a quarter of the time."""

    def pause_and_resume() -> None:
        while not is_finished.is_set():
            send_signal(pids, signal.SIGSTOP)
            time.sleep(0.75 * THROTTLE_PERIOD_SECONDS)
            send_signal(pids, signal.SIGCONT)
            time.sleep(0.25 * THROTTLE_PERIOD_SECONDS)

    is_finished = threading.Event()
    (thread := threading.Thread(target=pause_and_resume)).start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
