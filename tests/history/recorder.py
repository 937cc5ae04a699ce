"""Writes and reads history files. Results are passed in as the JSON objects that the commands print."""

import lzma
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Self

import msgspec

from tests.history.events import (
    FORMAT_VERSION,
    VENDOR,
    AuditCall,
    AuditRow,
    Event,
    Header,
    MergeCall,
    ReleaseCall,
    Trust,
)

HEADER_LINE = msgspec.json.encode(Header(FORMAT_VERSION)) + b"\n"

JsonObject = Mapping[str, Any]


class _SiteField(msgspec.Struct):
    site: str


class Recorder:
    """Appends events to one new file. It is thread-safe; each process needs its own file.

    A `record_` method takes the current time as the call's completion time.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = path.open("xb", buffering=0)
        self._file.write(HEADER_LINE)
        self._lock = threading.Lock()
        self._audit_rows: dict[str, list[AuditRow]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._file.close()

    def write_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            self._file.write(line)

    def record_trust(self, site: str, trust_file: Path) -> None:
        tables = tomllib.loads(trust_file.read_text())
        fields = {"site": site, "site_log": tables["site"], "model_log": tables["model_log"]}
        self.write_event(msgspec.convert(fields, Trust))

    def record_release(self, invoked_at: float, result: JsonObject) -> None:
        self.write_event(msgspec.convert({**result, **_get_interval(invoked_at)}, ReleaseCall))

    def record_audit(
        self, site: str, invoked_at: float, report: JsonObject, is_quorum_up: bool = False
    ) -> None:
        """With `is_quorum_up`, the verdict must be proven."""
        rows = msgspec.convert(report["releases"], list[AuditRow])
        previous_rows, self._audit_rows[site] = self._audit_rows.get(site, []), rows
        changed_rows = [row for index, row in enumerate(rows) if previous_rows[index : index + 1] != [row]]
        fields = {"site": site, "is_quorum_up": is_quorum_up, "release_count": len(rows)}
        fields |= _get_interval(invoked_at) | {"changed_releases": changed_rows}
        fields["version_count"] = len(report["versions"])
        self.write_event(msgspec.convert({**report, **fields}, AuditCall))

    def record_merge(self, invoked_at: float, result: JsonObject, is_quorum_up: bool = False) -> None:
        """With `is_quorum_up`, the merge must cover every release delivered before `invoked_at`."""
        fields = {"site": VENDOR, "is_quorum_up": is_quorum_up} | _get_interval(invoked_at)
        self.write_event(msgspec.convert({**result, **fields}, MergeCall))


def read_lines_by_site(paths: Iterable[Path]) -> dict[str, list[bytes]]:
    """Group the event lines of `paths` by site. An unterminated last line is a torn write, and is skipped."""
    decoder = msgspec.json.Decoder(_SiteField)
    lines_by_site = defaultdict(list)
    for path in paths:
        with lzma.open(path) if path.suffix == ".xz" else path.open("rb") as file:
            version = msgspec.json.decode(file.readline(), type=Header).history_format
            if version != FORMAT_VERSION:
                raise ValueError(f"{path} has history_format {version}, expected {FORMAT_VERSION}")
            for line in file:
                if line.endswith(b"\n"):
                    lines_by_site[decoder.decode(line).site].append(line)
    return lines_by_site


def pack_histories(paths: Iterable[Path], output_path: Path) -> None:
    """Combine `paths` into one .xz history. Grouping by site keeps repeated bytes in the xz dictionary."""
    with lzma.open(output_path, "wb") as output:
        output.write(HEADER_LINE)
        for lines in read_lines_by_site(paths).values():
            output.writelines(lines)


def _get_interval(invoked_at: float) -> dict[str, Any]:
    return {"invoked_at": invoked_at, "completed_at": time.time()}
