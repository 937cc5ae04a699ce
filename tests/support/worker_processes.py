"""Finds and watches the worker processes of a node."""

import contextlib
from pathlib import Path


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
