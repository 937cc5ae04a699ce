"""What a replay concludes."""

import datetime

import msgspec

from egressgate.audit.findings import Finding
from egressgate.audit.reports.report import ReplayStatus
from egressgate.releaser.readings import TableReading


class ReplayedRelease(msgspec.Struct, frozen=True, kw_only=True):
    generation: int
    index: int
    window: datetime.date
    query: str
    status: ReplayStatus
    reason: str | None = None  # None exactly if the status is "identical".
    reading: TableReading | None = None  # As the releaser stated it. Its settings decide which rows count.
    has_unit: bool | None = None  # None unless a unit was named, and the status is "identical".


class UnitUsage(msgspec.Struct, frozen=True, kw_only=True):
    """It covers only the replayed windows."""

    label: str
    release_indexes: list[int]
    versions: list[int]  # Those that merged one of these releases.
    inherited_by: list[int]  # The other versions that derive from them.
    rho: int  # Of these releases, in units of 1e-12.
    epsilon: float
    delta: float
    unknown_indexes: list[int]  # The releases that are not identical. The unit may be in any of them.
    # A listed query filters a summed table, whose part does not show which of its units passed.
    is_upper_bound: bool


class ReplayReport(msgspec.Struct, frozen=True, kw_only=True):
    ok: bool  # True exactly when `exit_code` is 0.
    exit_code: int
    site: str | None
    releases: list[ReplayedRelease]
    unit: UnitUsage | None = None
    violations: list[Finding] = []  # Of the audit that precedes the replay.
    warnings: list[Finding] = []
