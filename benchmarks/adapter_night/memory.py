"""The memory of a night's processes. Sampling it during the night would disturb the times."""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path

from benchmarks.fleet_measurements import read_memory_bytes


def reset_peak_memory(pids: Iterable[int]) -> None:
    for pid in pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")


def sum_memory_by_label(labels: Mapping[int, str]) -> dict[str, Counter[str]]:
    """A process's peak is its PSS, plus the decrease of its resident size since its peak."""
    final_mib, peak_mib = Counter[str](), Counter[str]()
    for pid, label in labels.items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A fault killed it.
            size_kib = read_memory_bytes([pid]) // 1024
            rows = map(str.split, Path(f"/proc/{pid}/status").read_text().splitlines())
            sizes_kib = {row[0]: int(row[1]) for row in rows if row[0].startswith("Vm")}
            final_mib[label] += round(size_kib / 1024)
            peak_mib[label] += round((size_kib + sizes_kib["VmHWM:"] - sizes_kib["VmRSS:"]) / 1024)
    return {"final_mib": final_mib, "peak_mib": peak_mib}
