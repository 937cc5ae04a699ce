"""Records of the processes that a cluster started, so that it signals no other process.

A process ID is reused, so a record also holds the boot ID and the process's start time. It holds the inode of
its own directory too, so that a copy of a running cluster does not own the original's processes.
"""

import contextlib
import os
import signal
import time
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from egressgate.errors import UnavailableError

GRACEFUL_STOP_TIMEOUT_SECONDS = 10.0
KILL_TIMEOUT_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.02
LAUNCHED_MESSAGE = b"launched\n"
LAUNCHER_PREFIX = "launcher."  # A node name cannot contain a period.

_MACHINE_SIGNALS = (signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT)
# Indexes into /proc/PID/stat, counted from the field after the command name; see proc_pid_stat(5).
_STATE_INDEX = 0
_THREAD_COUNT_INDEX = 17
_START_TIME_INDEX = 19


@dataclass(frozen=True, slots=True)
class Process:
    pid: int
    is_paused: bool


class ProcessTable:
    def __init__(self, cluster_directory: Path) -> None:
        self.directory = cluster_directory / "processes"
        self.directory.mkdir(exist_ok=True)
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._scope = f"{boot_id} {self.directory.stat().st_ino}"

    def record_process(self, name: str, pid: int) -> None:
        """Record the caller itself or its unreaped child, whose ID cannot have been reused."""
        temporary_file = self.directory / f"{name}.new"
        temporary_file.write_text(self._format_record(pid, _read_process_fields(pid)))
        temporary_file.replace(self.directory / f"{name}.pid")

    def remove_record(self, name: str) -> None:
        (self.directory / f"{name}.pid").unlink(missing_ok=True)

    def list_names(self) -> list[str]:
        return sorted(path.stem for path in self.directory.glob("*.pid"))

    def find_process(self, name: str) -> Process | None:
        """Return the recorded process, unless it has exited."""
        try:
            record = (self.directory / f"{name}.pid").read_text()
            pid = int(record.partition(" ")[0])
            fields = _read_process_fields(pid)
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return None
        # The main thread can be a zombie while other threads still hold the process's ports and file locks.
        has_exited = fields[_STATE_INDEX] in "ZX" and int(fields[_THREAD_COUNT_INDEX]) <= 1
        if has_exited or record != self._format_record(pid, fields):
            return None
        return Process(pid, is_paused=fields[_STATE_INDEX] in "Tt")

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        """A signal that stands for a fault of the machine also reaches the node's workers."""
        if process := self.find_process(name):
            with contextlib.suppress(ProcessLookupError):
                is_for_group = signal_number in _MACHINE_SIGNALS and os.getpgid(process.pid) == process.pid
                (os.killpg if is_for_group else os.kill)(process.pid, signal_number)

    def stop_processes(self, names: Collection[str], first_signal: signal.Signals) -> None:
        """Send `first_signal`, then SIGKILL to whatever remains, and return once all have exited."""
        for signal_number, timeout_seconds in (
            (first_signal, GRACEFUL_STOP_TIMEOUT_SECONDS),
            (signal.SIGKILL, KILL_TIMEOUT_SECONDS),
        ):
            for name in names:
                self.send_signal(name, signal_number)
                self.send_signal(name, signal.SIGCONT)
            names = self._wait_for_exit(names, timeout_seconds)
        if names:
            raise UnavailableError(f"SIGKILL did not end {', '.join(names)} within {KILL_TIMEOUT_SECONDS} s")

    def _wait_for_exit(self, names: Collection[str], timeout_seconds: float) -> Collection[str]:
        deadline = time.monotonic() + timeout_seconds
        while (names := [name for name in names if self.find_process(name)]) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
        return names

    def _format_record(self, pid: int, fields: list[str]) -> str:
        return f"{pid} {fields[_START_TIME_INDEX]} {self._scope}\n"


def _read_process_fields(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()


def get_log_file(cluster_directory: Path, name: str) -> Path:
    return cluster_directory / "logs" / f"{name}.log"
