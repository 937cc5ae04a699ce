"""The audit report: what left, when, under what budget, and which model versions used it."""

import dataclasses
import datetime
from dataclasses import dataclass
from typing import Literal

import msgspec

from egressgate.audit.checks.erasures import ErasureStatus
from egressgate.audit.checks.periods import PeriodRow
from egressgate.audit.findings import AuditState, Finding, PendingProposal, Verdict, View
from egressgate.ledger.budget_forecast import Budget
from egressgate.ledger.erasure import ErasedWindows
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS
from egressgate.lineage.usage import ExclusionReason
from egressgate.privacy.plan import Plan

_MAX_TIME_SECONDS = 253_402_300_799  # The end of the year 9999.
_MAX_CLOCK_SKEW = datetime.timedelta(seconds=MAX_CLOCK_SKEW_SECONDS)

# "sent" has a journal record and no receipt yet. "no-receipt" has neither. It may have been sent too, because
# a restored snapshot of a replica erases records without a trace. A receipt passes a payload that is lost or
# erased. Without other evidence of its arrival, that is "lost" or "unconfirmed": any part may have left.
Delivery = Literal["delivered", "sent", "no-receipt", "lost", "unconfirmed"]
VendorCopy = Literal["stored", "erased", "lost"]
# "not-merged", "withdrawn" and "unmergeable" hold as of `AuditReport.model_witnessed_at`. The next version
# may merge only the first. "unknown" means that a version which was not verified may have used it.
Usage = Literal["merged", "excluded", "not-merged", "withdrawn", "unmergeable", "unknown"]
ReplayStatus = Literal["identical", "different", "other-input", "no-record"]


class ReplayResult(msgspec.Struct, frozen=True, array_like=True):
    status: ReplayStatus
    replayed_at: datetime.datetime


class ReleaseRow(msgspec.Struct, gc=False):
    generation: int
    index: int
    window: datetime.date
    query: str
    payload_sha256: str | None
    size_bytes: int
    rho: int  # In units of 1e-12.
    logged_at: datetime.datetime
    plan_sha256: str
    delivery: Delivery = "no-receipt"
    delivered_at: datetime.datetime | None = None  # By the shard's clock, or for a file the gate's.
    model_version: int | None = None  # The version that merged it.
    excluded_from_version: int | None = None
    exclusion_reason: ExclusionReason | None = None  # For "unmergeable", the one that it will get.
    usage: Usage = "unknown"
    first_window: datetime.date | None = None  # The Monday of a weekly release.
    vendor_copy: VendorCopy | None = None  # None if it is unknown or not delivered.
    is_payload_verified: bool = False  # False if the payload was not downloaded, or a bundle omits it.
    # It is delivered, or a send journal has recorded bytes of its payload. None if a receipt covers it, and
    # no audit has read every journal since.
    is_send_recorded: bool | None = False
    is_erasure_due: bool = False  # By a command, the end of its retention, or the site's removal.
    # Of this auditor's `audit replay`. Both are None without one, and in a bundle.
    replay_status: ReplayStatus | None = None
    replayed_at: datetime.datetime | None = None

    def discard_late_delivery_time(self, read_at: datetime.datetime) -> None:
        """A version read the release at `read_at`, so a later time is that of a repeated delivery."""
        if self.delivered_at is not None and self.delivered_at - read_at > _MAX_CLOCK_SKEW:
            self.delivered_at = None


class VersionRow(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    label: str
    kind: str
    parent_version: int
    logged_at: datetime.datetime
    model_sha256: str
    release_count: int  # Of this site's releases.
    excluded_count: int
    inherited_by: list[int]  # The later versions that derive from this one, and so from its releases.
    # The newest version, of this one and its ancestors, whose weights the vendor supplied and did not merge.
    supplied_in_version: int | None
    is_lower_bound: bool = False  # It read entries that the verified log lacks, so it may have merged more.

    def may_derive_from(self, release: ReleaseRow) -> bool:
        """Return whether `release` may have reached the vendor before this version was logged."""
        if (read_by := release.model_version or release.excluded_from_version) and read_by < self.version:
            return True
        # A receipt is never dated before its entries, so it can be as far ahead as the gate's clock.
        earliest_time = min(release.logged_at, release.delivered_at or release.logged_at)
        return earliest_time - self.logged_at <= _MAX_CLOCK_SKEW


class PolicyChange(msgspec.Struct, frozen=True, kw_only=True):
    generation: int
    index: int
    logged_at: datetime.datetime | None  # None for a log's first entries, and with `logged_between`.
    type: str
    description: str
    signer: str  # The owner's verifier key.
    differences: list[str] = []  # One sentence for each value that changed, with its old and new value.
    weakenings: list[str] = []  # One sentence for each way in which the site is now less protected.
    # The bounds of an entry that may have been logged without an agreed time, as an override always is.
    logged_between: tuple[datetime.datetime, datetime.datetime] | None = None


class ErasureRow(msgspec.Struct, frozen=True, kw_only=True):
    """An `erase` or `set-retention` command, and the windows that it has made due so far."""

    generation: int
    index: int
    logged_at: datetime.datetime
    retention_days: int | None  # None for `erase`.
    first_window: datetime.date | None
    last_window: datetime.date | None
    status: ErasureStatus
    unconfirmed_shards: list[str]  # The present and former ones whose statements do not cover the windows.


class ErasureStatementRow(msgspec.Struct, frozen=True, kw_only=True):
    """A shard's newest statement of erasure. Its signature is verified; its content is the vendor's claim."""

    shard: str
    signed_at: datetime.datetime
    windows: ErasedWindows
    expired_sizes: tuple[int, ...]
    declined_starts: tuple[tuple[int, int], ...] = ()
    note: str
    release_count: int | None = None  # Of those that it covers. None in a summary.


class PlanRow(msgspec.Struct, frozen=True, kw_only=True):
    sha256: str
    plan: Plan
    status: Literal["current", "next-period", "replaced", "cancelled"]
    columns: list[str]  # All that the plan reads.
    descriptions: dict[str, str]  # By query name.


class WitnessRow(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    operator: str  # As the owner-signed roster states it.
    url: str
    key: str
    is_mandatory: bool


class Lifetime(msgspec.Struct, frozen=True, kw_only=True):
    """The privacy loss over all periods, which no rollover resets."""

    rho: int
    epsilon: float
    delta: float
    is_lower_bound: bool  # Entries were lost, and with them any change of the cap.
    # The owner's lifetime cap, and what the ledger still permits under it. None without one.
    cap_epsilon: float | None = None
    cap_delta: float | None = None
    rho_remaining: int | None = None
    # Of the periods with any spend. With several, `epsilon` is no guarantee for any one of them.
    privacy_units: list[str] = []


class AuditReport(msgspec.Struct, frozen=True, kw_only=True):
    ok: bool  # True exactly when `exit_code` is 0.
    verdict: Verdict
    state: AuditState
    exit_code: int
    violations: list[Finding]
    warnings: list[Finding]
    acknowledged: list[Finding] = []  # Former warnings that the owner has signed for.
    proposals: list[PendingProposal] | None = None  # None if unknown, as in a bundle.
    # The file given to `verify` failed a check itself, so it is evidence of nothing and against no one.
    is_file_invalid: bool = False
    site: str | None = None
    origin: str | None = None
    generation: int = 0
    tree_size: int = 0
    root_hash: str | None = None  # Hexadecimal.
    witnessed_at: datetime.datetime | None = None  # The site log is complete up to this time,
    model_witnessed_at: datetime.datetime | None = None  # and the model log up to this one.
    # The copy's own witnesses had nothing newer at this time. Alone, that excludes no successor or override.
    cosigned_at: datetime.datetime | None = None
    model_cosigned_at: datetime.datetime | None = None
    is_site_log_current: bool = False
    is_model_log_current: bool = False
    unread_entry_count: int = 0
    periods: list[PeriodRow] = []
    budget: Budget | None = None
    lifetime: Lifetime | None = None
    payload_size_bytes: int = 0  # Of all releases, whatever the filter.
    # The payloads that are files, and how many of them have `is_payload_verified`.
    payload_file_count: int = 0
    checked_file_count: int = 0
    journalled_request_count: int | None = None  # None unless every replica's journal was read.
    journalled_size_bytes: int | None = None
    releases: list[ReleaseRow] = []
    versions: list[VersionRow] = []
    policy_changes: list[PolicyChange] = []
    erasures: list[ErasureRow] = []
    erasure_statements: list[ErasureStatementRow] = []
    plans: list[PlanRow] = []  # In the order of their first approval.
    witness_threshold: int = 0
    witnesses: list[WitnessRow] = []
    views: list[View] = []

    def get_version(self, version: int | None) -> VersionRow | None:
        return self.versions[version - 1] if version and version <= len(self.versions) else None

    def find_supplied_version(self, version: int | None) -> VersionRow | None:
        """Return the version whose supplied weights `version` starts from, if any."""
        row = self.get_version(version)
        return row and self.get_version(row.supplied_in_version)


@dataclass(frozen=True, slots=True)
class Traffic:
    """Upper bounds from the send journals of all replicas."""

    request_count: int
    size_bytes: int


@dataclass(frozen=True, slots=True, kw_only=True)
class ReleaseFilter:
    """Selects rows of a report. Verification and the budget always cover the whole log."""

    first_window: datetime.date = datetime.date.min
    last_window: datetime.date = datetime.date.max
    # The UTC days on which a release left. One without a known time is selected if it may have left then.
    first_sent_date: datetime.date = datetime.date.min
    last_sent_date: datetime.date = datetime.date.max
    queries: frozenset[str] = frozenset()  # Empty means every query.
    model_version: int | None = None
    includes_inherited: bool = False  # Also select what `model_version` inherits, or may inherit.

    def filter_report(self, report: AuditReport) -> AuditReport:
        versions = {self.model_version}
        if self.includes_inherited:
            versions.update(row.version for row in report.versions if self.model_version in row.inherited_by)
        supplied = report.find_supplied_version(self.model_version) if self.includes_inherited else None
        releases = [
            row
            for row in report.releases
            if self._overlaps_windows(row)
            and self._may_have_left_in_range(report, row)
            and (not self.queries or row.query in self.queries)
            and (
                self.model_version is None
                or row.model_version in versions
                or (supplied is not None and supplied.may_derive_from(row))
            )
        ]
        return msgspec.structs.replace(report, releases=releases)

    def _may_have_left_in_range(self, report: AuditReport, row: ReleaseRow) -> bool:
        if row.delivered_at is not None:
            return self.first_sent_date <= row.delivered_at.date() <= self.last_sent_date
        reader = report.get_version(row.model_version)  # A release left before a version merged it.
        last_date = max(reader.logged_at, row.logged_at).date() if reader else datetime.date.max
        return row.logged_at.date() <= self.last_sent_date and self.first_sent_date <= last_date

    def count_sent_in_window_range(self, report: AuditReport) -> int:
        """Return how many releases left on the days of the window range, and are of other windows."""
        if (self.first_window, self.last_window) == (datetime.date.min, datetime.date.max):
            return 0
        by_sent_date = dataclasses.replace(
            self,
            first_window=datetime.date.min,
            last_window=datetime.date.max,
            first_sent_date=max(self.first_window, self.first_sent_date),
            last_sent_date=min(self.last_window, self.last_sent_date),
        )
        return sum(
            row.delivered_at is not None and not self._overlaps_windows(row)
            for row in by_sent_date.filter_report(report).releases
        )

    def _overlaps_windows(self, row: ReleaseRow) -> bool:
        return self.first_window <= row.window and (row.first_window or row.window) <= self.last_window

    def is_complete(self, report: AuditReport) -> bool:
        """Return whether `filter_report` is known to list every release that meets the conditions."""
        has_lost_entries = report.lifetime is not None and report.lifetime.is_lower_bound
        if self.model_version is None:
            return report.is_site_log_current and not has_lost_entries
        if (version := report.get_version(self.model_version)) is None or version.is_lower_bound:
            return False
        return report.is_site_log_current and not (self.includes_inherited and has_lost_entries)

    def describe_selection(self) -> str | None:
        """Return the conditions in words, or None if there is none."""
        relation = "merged, inherited or possibly inherited by" if self.includes_inherited else "merged by"
        conditions = [
            self.first_window != datetime.date.min and f"windows from {self.first_window}",
            self.last_window != datetime.date.max and f"windows up to {self.last_window}",
            self.first_sent_date != datetime.date.min and f"sent from {self.first_sent_date}",
            self.last_sent_date != datetime.date.max and f"sent up to {self.last_sent_date}",
            self.queries and f"query {' or '.join(sorted(self.queries))}",
            self.model_version is not None and f"{relation} version {self.model_version}",
        ]
        return ", ".join(condition for condition in conditions if isinstance(condition, str)) or None


def convert_to_datetime(time_seconds: int) -> datetime.datetime:
    """A cosignature's timestamp can exceed the range of `datetime`, so the result is capped."""
    return datetime.datetime.fromtimestamp(min(time_seconds, _MAX_TIME_SECONDS), datetime.UTC)
