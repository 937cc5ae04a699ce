"""The owner's signed policy commands, and the other signed statements about a site."""

import datetime
from typing import Annotated, Literal

import msgspec

from egressgate.ledger.canonical import Count, Digest, Name, Timestamp
from egressgate.ledger.statement import Statement

MAX_LOOKBACK_DAYS = 366
MAX_REASON_LENGTH = 500

Decimal = Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,20}(\.[0-9]{1,20})?(e[-+]?[0-9]{1,3})?\Z")]
PeriodLength = Literal["week", "month", "quarter", "year"]


class _Action(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    pass


class SetBudget(_Action, frozen=True, kw_only=True, tag="set-budget"):
    """Replace the budget: at once, or at the next rollover if `delta` or `period_length` changes."""

    epsilon: Decimal
    delta: Decimal
    period_length: PeriodLength = "quarter"
    runs_per_period: Annotated[int, msgspec.Meta(ge=1, le=10**9)] | None = (
        None  # Default: days in the period.
    )
    lookback_days: Annotated[int, msgspec.Meta(ge=0, le=MAX_LOOKBACK_DAYS)] = 35
    payload_cap_bytes: Count | None = None  # Default: twice the plan's size times `runs_per_period`.


class ApprovePlan(_Action, frozen=True, kw_only=True, tag="approve-plan"):
    """Replace the plan, which is the leaf's payload: at once, or at rollover if its privacy unit differs."""

    plan_sha256: Digest


class Pause(_Action, frozen=True, tag="pause"):
    """Refuse new releases. Logged releases are still delivered."""


class Resume(_Action, frozen=True, tag="resume"):
    """End a pause."""


class Withdraw(_Action, frozen=True, kw_only=True, tag="withdraw"):
    """Exclude the matching earlier releases that no model version has merged yet. No budget is refunded."""

    first_window: datetime.date | None = None
    last_window: datetime.date | None = None
    queries: tuple[Name, ...] = ()  # Empty means every query.

    def matches_release(self, window: datetime.date, query: str) -> bool:
        is_in_range = (self.first_window or window) <= window <= (self.last_window or window)
        return is_in_range and (not self.queries or query in self.queries)

    def limit_range(self, date: datetime.date) -> "Withdraw":
        """Return this withdrawal without the windows after `date`."""
        return msgspec.structs.replace(self, last_window=min(self.last_window or date, date))


class Close(_Action, frozen=True, tag="close"):
    """Refuse new releases permanently. Withdrawals and roster changes remain possible."""


class ActivateFormat(_Action, frozen=True, kw_only=True, tag="activate-format"):
    """Permit later entries to use `format`. A reader that lacks it stops here and asks for an upgrade."""

    format: Annotated[int, msgspec.Meta(ge=1, le=2**31)]


class SetLifetimeCap(_Action, frozen=True, kw_only=True, tag="set-lifetime-cap"):
    """Format 2. Replace the cap on the spend of all periods and generations together."""

    epsilon: Decimal
    delta: Decimal
    earlier_rho: Count = 0  # The spend of predecessor logs, with each forfeited period counted in full.


Action = SetBudget | ApprovePlan | Pause | Resume | Withdraw | Close | ActivateFormat | SetLifetimeCap


class Command(Statement, frozen=True, kw_only=True):
    """An action signed by the owner, valid at one position of one log."""

    kind = "command"

    origin: str
    sequence: Count  # The number of commands before it in this log.
    action: Action


class Receipt(Statement, frozen=True, kw_only=True):
    """A shard's statement that a majority of its replicas stores the first `size` leaves of a site log."""

    kind = "receipt"

    origin: str
    size: Count
    root: Digest
    time: Timestamp


class GapAcknowledgement(Statement, frozen=True, kw_only=True):
    """The owner's acceptance of specific gaps in the send journals. The auditor stores it, not the log."""

    kind = "gap-acknowledgement"

    origin: str
    gap_counts: tuple[tuple[str, Count], ...]  # A journal's ID, and the number of gaps found up to then.
    unjournalled_ranges: tuple[tuple[Count, Count, Count], ...]  # Generation, start and end.
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]


class PlanProposal(Statement, frozen=True, kw_only=True):
    """The vendor's request that owners approve a plan. It has no effect until an owner does."""

    kind = "plan-proposal"

    plan_sha256: Digest
    time: Timestamp
