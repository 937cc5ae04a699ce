"""Checks what releasers were told, against each other and against the final log."""

import math
import struct
from collections import defaultdict

from tests.history.erasure_checks import is_erased
from tests.history.events import ReleaseCall, ReleaseRow, ScheduledDay
from tests.history.site_history import Key, SiteHistory
from tests.history.site_log import GRID_BOUND, LoggedRelease
from tests.history.violations import Kind

# Values are float64 products of an int64 and the grid step.
VALUE_TOLERANCE = 1e-12
MAX_NOISE_SIGMAS = 7  # Gaussian noise exceeds this with a probability of 3e-12.


def check_release_calls(history: SiteHistory) -> None:
    results: dict[Key, list[tuple[ReleaseCall, ReleaseRow]]] = defaultdict(list)
    for call in history.list_events(ReleaseCall):
        for row in call.releases:
            key = call.window, row.query
            results[key].append((call, row))
            if row.is_acknowledged:
                history.check_admission(key, call.completed_at, "an acknowledgement")
                _check_acknowledged_row(history, key, row)
            elif row.values or row.payload_sha256:
                history.violations.add(Kind.UNLOGGED, f"the {row.status} result for {key} has a payload")
    for key, key_results in results.items():
        _check_retries(history, key, key_results)
    for day in history.list_events(ScheduledDay):
        if missing_names := [name for name in day.queries if (day.window, name) not in history.releases]:
            history.violations.add(Kind.UNDELIVERED, f"scheduled day {day.window} lacks {missing_names}")
        for name in day.expected_counts.keys() - set(missing_names):
            _check_count(history, history.releases[day.window, name], day.expected_counts[name])


def _check_count(history: SiteHistory, release: LoggedRelease, expected_count: int) -> None:
    if release.lacks_inline_payload:
        return
    (grid_value,), step = release.query.decode_payload(release.payload), release.query.clip_norm / GRID_BOUND
    if abs(grid_value - expected_count / step) > MAX_NOISE_SIGMAS * release.entry.grid_sigma:
        detail = f"{release.entry.key} has the count {grid_value * step:.0f}, expected {expected_count}"
        history.violations.add(Kind.WRONG_REPORT, detail)


def _check_acknowledged_row(history: SiteHistory, key: Key, row: ReleaseRow) -> None:
    release = history.releases.get(key)
    if release is None:
        generations = range(len(history.logs))
        if not any(history.is_declared_lost(generation, row.index or 0) for generation in generations):
            history.violations.add(Kind.LOST, f"release {key} was {row.status} at index {row.index}")
    elif row.payload_sha256 != release.entry.payload_sha256 or not _has_logged_values(row, release):
        history.violations.add(Kind.RENOISED, f"a result for {key} differs from entry {release.index}")
    elif row.index != release.index:
        history.violations.add(Kind.LOST, f"release {key} moved from index {row.index} to {release.index}")
    elif row.rho != release.entry.rho or not _is_scaled(row.sigma or 0, release.entry.grid_sigma, release):
        history.violations.add(
            Kind.WRONG_REPORT, f"{key} has rho {row.rho}, sigma {row.sigma}: {release.entry}"
        )
    elif row.status == "unconfirmed" and not is_erased(history, release.generation, release.index):
        history.violations.add(Kind.WRONG_REPORT, f"{key} is unconfirmed, but nothing has erased its payload")


def _has_logged_values(row: ReleaseRow, release: LoggedRelease) -> bool:
    if release.query.tensors:
        return row.values is None
    if release.entry.file and (not release.payload or (row.values is None and row.reason)):
        return True  # The file is lost, or its download failed.
    if release.lacks_inline_payload:
        # Values do not determine the bytes of a block encoding, so `_check_retries` compares those.
        if row.values is None or release.query.encoding != "int64":
            return True
        grid_values = [round(value * GRID_BOUND / release.query.clip_norm) for value in row.values]
        return release.matches_payload(struct.pack(f"<{len(grid_values)}q", *grid_values))
    values, grid_values = row.values or [], release.query.decode_payload(release.payload)
    return len(values) == len(grid_values) and all(
        _is_scaled(value, grid_value, release) for value, grid_value in zip(values, grid_values, strict=True)
    )


def _is_scaled(value: float, grid_value: int, release: LoggedRelease) -> bool:
    return math.isclose(value, grid_value * release.query.clip_norm / GRID_BOUND, rel_tol=VALUE_TOLERANCE)


def _check_retries(history: SiteHistory, key: Key, results: list[tuple[ReleaseCall, ReleaseRow]]) -> None:
    """At most one call creates a release, and none does after an acknowledgement. A refusal is free."""
    acknowledged = [(call, row) for call, row in results if row.is_acknowledged]
    if len({row.payload_sha256 for _, row in acknowledged}) > 1:
        history.violations.add(Kind.RENOISED, f"retries of {key} returned different payloads")
    if len({tuple(row.values) for _, row in acknowledged if row.values}) > 1:
        history.violations.add(Kind.RENOISED, f"retries of {key} returned different values")
    acknowledged_at = min((call.completed_at for call, _ in acknowledged), default=math.inf)
    creations = [call for call, row in acknowledged if not row.duplicate]
    if len(creations) > 1 or any(history.is_before(acknowledged_at, call.invoked_at) for call in creations):
        history.violations.add(Kind.DOUBLE_CHARGED, f"a retry of {key} was reported as a new release")
    if key not in history.releases:
        return
    refusals = [call for call, row in results if row.status == "refused"]
    if len(refusals) == len(results):
        history.violations.add(Kind.DOUBLE_CHARGED, f"{key} is logged, but every call for it was refused")
    if any(history.is_before(acknowledged_at, call.invoked_at) for call in refusals):
        history.violations.add(Kind.WRONG_REPORT, f"a retry of the acknowledged release {key} was refused")
