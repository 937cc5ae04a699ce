"""The owner's signed policy commands, and the other signed statements about a site."""

import datetime
from collections.abc import Iterable
from typing import Annotated, Literal, Self

import msgspec

from egressgate.ledger.canonical import (
    MAX_COUNT,
    MAX_TIMESTAMP,
    Count,
    Digest,
    Name,
    Timestamp,
    compute_digest,
)
from egressgate.ledger.formats import FIRST_FORMATS, LogFeature
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.statement import Statement

MAX_LOOKBACK_DAYS = 366
MAX_REASON_LENGTH = 500
MAX_RETENTION_DAYS = 36_500
SUCCESSOR_START_SEQUENCE = 1  # Only the activation of its format precedes `StartSuccessor`.
NO_EXPIRY = MAX_TIMESTAMP
STOP_ID_SIZE_BYTES = 16

Decimal = Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,20}(\.[0-9]{1,20})?(e[-+]?[0-9]{1,3})?\Z")]
PeriodLength = Literal["week", "month", "quarter", "year"]
_PeriodLengths = Annotated[tuple[PeriodLength, ...], msgspec.Meta(min_length=1, max_length=4)]
StopId = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]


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
    payload_cap_bytes: Count | None = None  # Default: twice the payloads of the period's runs.


class ApprovePlan(_Action, frozen=True, kw_only=True, tag="approve-plan"):
    """Replace the plan, which is the leaf's payload: at once, or at rollover if its privacy unit differs."""

    plan_sha256: Digest


class Pause(_Action, frozen=True, tag="pause"):
    """Refuse new releases. Logged releases are still delivered."""


class Resume(_Action, frozen=True, kw_only=True, omit_defaults=True, tag="resume"):
    """End a pause or a stop."""

    stop_id: StopId | None = None  # Of the newest stop entry since the previous resume, if there is one.


class Withdraw(_Action, frozen=True, kw_only=True, tag="withdraw"):
    """Exclude the matching earlier releases that no model version has merged yet. No budget is refunded."""

    first_window: datetime.date | None = None
    last_window: datetime.date | None = None
    queries: tuple[Name, ...] = ()  # Empty means every query.

    def matches_release(self, first_window: datetime.date | None, window: datetime.date, query: str) -> bool:
        """Return whether the range overlaps the release's days. Only a weekly one has a `first_window`."""
        start = max(first_window or window, self.first_window or datetime.date.min)
        is_in_range = start <= min(window, self.last_window or window)
        return is_in_range and (not self.queries or query in self.queries)

    def covers_range(self, other: "Withdraw") -> bool:
        """Return whether this withdrawal matches every release that `other` matches."""
        return (
            (self.first_window or datetime.date.min) <= (other.first_window or datetime.date.min)
            and (self.last_window or datetime.date.max) >= (other.last_window or datetime.date.max)
            and (not self.queries or (bool(other.queries) and set(self.queries) >= set(other.queries)))
        )

    def limit_range(self, date: datetime.date) -> Self:
        """Return this withdrawal without the windows after `date`."""
        return msgspec.structs.replace(self, last_window=min(self.last_window or date, date))


class Erase(Withdraw, frozen=True, kw_only=True, tag="erase"):
    """Withdraw every query's releases in the range, and make the vendor delete their payloads."""

    queries: Annotated[tuple[Name, ...], msgspec.Meta(max_length=0)] = ()


Withdrawal = Withdraw | Erase  # For a message's field, because a decoder does not accept a subclass.


class SetRetention(_Action, frozen=True, kw_only=True, omit_defaults=True, tag="set-retention"):
    """Make the vendor delete each payload `days` days after its window. It postpones no earlier deletion."""

    days: Annotated[int, msgspec.Meta(ge=1, le=MAX_RETENTION_DAYS)]
    last_window: datetime.date | None = None  # If set, it covers no later window, and replaces no period.


class Close(_Action, frozen=True, tag="close"):
    """Refuse new releases permanently. Withdrawals, retention and roster changes remain possible."""


class ActivateFormat(_Action, frozen=True, kw_only=True, tag="activate-format"):
    """Permit later entries to use `format`. A reader that lacks it stops here and asks for an upgrade."""

    format: Annotated[int, msgspec.Meta(ge=1, le=2**31)]


class SetLifetimeCap(_Action, frozen=True, kw_only=True, tag="set-lifetime-cap"):
    """Replace the cap on the spend of all periods and generations together."""

    epsilon: Decimal
    delta: Decimal
    earlier_rho: Count = 0  # The spend of predecessor logs, with each forfeited period counted in full.


class SetReplayKey(_Action, frozen=True, kw_only=True, tag="set-replay-key"):
    """Replace the X25519 key to which the gate encrypts each later release's replay record."""

    public_key: Digest | None  # Its 32 bytes, in hexadecimal. None disables replay.


class ReceiptedPeriod(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The period that was open at a predecessor log's last receipt."""

    start: Timestamp
    end: Timestamp
    # The spend of all generations up to `end`. This period counts in full, or with `ForfeitAmount.known_rho`.
    total_rho: Count


class ForfeitAmount(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The proven spend of the receipted period, and the most that all lost entries can have added."""

    known_rho: Count
    known_size_bytes: Count
    lost_rho: Count
    lost_size_bytes: Count


class BranchCharge(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A tree of an ended generation, all of whose releases the lifetime spend counts."""

    generation: Count
    head: TreeHead
    rho: Count  # Of its releases that neither a forfeit nor an earlier charge covered.


class Forfeit(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a successor log gives up. Its first period entry can raise the first three fields."""

    forfeited_until: Timestamp
    closed_through: datetime.date
    earlier_rho: Count
    receipted_period: ReceiptedPeriod | None  # None if no receipt of any period survives.
    # Of the budgets that were in force, pending or signed since that receipt:
    highest_epsilon: Decimal
    highest_delta: Decimal
    period_lengths: _PeriodLengths
    later_period_lengths: _PeriodLengths  # Only those that can have opened a period after the receipt.
    branch_charges: tuple[BranchCharge, ...] = ()  # The other fields include their rho.
    lost_branch_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)] = 1  # Each had its own budget.
    amount: ForfeitAmount | None = None  # If set, the rest of the first period's budget stays.


class StartSuccessor(_Action, frozen=True, kw_only=True, tag="start-successor"):
    """Set the whole policy of a successor log, and pause it. The plan is the leaf's payload."""

    budget: SetBudget
    next_budget: SetBudget | None  # It takes effect after the forfeited period.
    lifetime_cap: SetLifetimeCap | None
    plan_sha256: Digest | None
    is_closed: bool
    forfeit: Forfeit


Action = (
    SetBudget
    | ApprovePlan
    | Pause
    | Resume
    | Withdraw
    | Erase
    | SetRetention
    | Close
    | ActivateFormat
    | SetLifetimeCap
    | StartSuccessor
    | SetReplayKey
)


class Command(Statement, frozen=True, kw_only=True, omit_defaults=True):
    """An action signed by the owner, valid at one position of one log."""

    kind = "command"

    origin: str
    sequence: Count  # The number of commands before it in this log.
    action: Action
    # Both are present exactly if the log has `LogFeature.COMMAND_CHAIN` before this command.
    previous_sha256: Digest | None = None  # Of the previous command's text.
    expires_at: Timestamp | None = None  # The time of the command's entry is earlier.

    def compute_chain_digest(self) -> str | None:
        """Return the `previous_sha256` of the next command."""
        starts_chain = (
            isinstance(self.action, ActivateFormat)
            and self.action.format >= FIRST_FORMATS[LogFeature.COMMAND_CHAIN]
        )
        return compute_digest(self.encode_text()) if starts_chain or self.previous_sha256 else None

    def build_next(self, action: Action, expires_at: int = NO_EXPIRY) -> "Command":
        return build_command(self.origin, self.sequence + 1, self.compute_chain_digest(), action, expires_at)


def build_command(
    origin: str, sequence: int, previous_sha256: str | None, action: Action, expires_at: int = NO_EXPIRY
) -> Command:
    """Without `previous_sha256`, return a command of formats 1 and 2, which has no expiry."""
    return Command(
        origin=origin,
        sequence=sequence,
        action=action,
        previous_sha256=previous_sha256,
        expires_at=expires_at if previous_sha256 else None,
    )


def build_opening_commands(origin: str, actions: Iterable[Action]) -> list[Command]:
    """Return the first commands of a log. They do not expire, because the gate may start at any time."""
    commands: list[Command] = []
    for action in actions:
        commands.append(
            commands[-1].build_next(action) if commands else build_command(origin, 0, None, action)
        )
    return commands


class Receipt(Statement, frozen=True, kw_only=True):
    """A shard's statement that a majority of its replicas stores the first `size` leaves of a site log."""

    kind = "receipt"

    origin: str
    size: Count
    root: Digest
    time: Timestamp
    # Format 3 only: the vendor has removed the site, and keeps no payload of a release from this index on.
    declined_start: Count | msgspec.UnsetType = msgspec.UNSET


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
