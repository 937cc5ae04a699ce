"""Runs processes at a quarter of their speed, as a host does that gives a virtual machine little CPU time."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection

# Each signal wakes every thread, so shorter cycles would take a large part of the remaining quarter.
_RUN_SECONDS, _PAUSE_SECONDS = 0.008, 0.024


def slow_processes(pids: Collection[int], stack: contextlib.ExitStack) -> None:
    """They regain their speed when `stack` closes. A process of its own times the pauses, without our GIL."""
    stack.callback(signal_processes, pids, signal.SIGCONT)
    process = stack.enter_context(subprocess.Popen([sys.executable, "-m", __name__, *map(str, pids)]))
    stack.callback(process.kill)


def signal_processes(pids: Collection[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def main() -> None:
    pids, parent_pid = list(map(int, sys.argv[1:])), os.getppid()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # A late pause would give them more time.
    while os.getppid() == parent_pid:
        signal_processes(pids, signal.SIGSTOP)
        time.sleep(_PAUSE_SECONDS)
        signal_processes(pids, signal.SIGCONT)
        time.sleep(_RUN_SECONDS)


if __name__ == "__main__":
    main()
