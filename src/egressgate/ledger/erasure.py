"""Which payloads the vendor must not hold, and the shard's statement that it has removed them.

No command revives a payload, so a shard may delete as soon as any prefix of the log tells it to.
"""

import datetime
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Count, Timestamp
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.statement import Statement

MAX_ERASURE_RULE_COUNT = 4096  # Disjoint ranges and retention rules together, in one generation.
ERASED_REASON = (
    "the payload is erased, declined or past its retention, and no receipt shows that it was sent before; "
    "`egressgate audit` reports what the send journals have"
)


class RetentionRule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    days: int
    last_window: datetime.date = datetime.date.max  # The date of the command that replaced it.


class ErasurePolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The effect of `erase` and `set-retention` commands. It is false if there are none."""

    ranges: tuple[Erase, ...] = ()  # Sorted and disjoint. Each has a `last_window`.
    retention_rules: tuple[RetentionRule, ...] = ()  # Both fields increase.

    def __bool__(self) -> bool:
        return bool(self.ranges or self.retention_rules)

    @property
    def retention_days(self) -> int | None:
        """The retention period of new releases."""
        rules = self.retention_rules
        return rules[-1].days if rules and rules[-1].last_window == datetime.date.max else None

    def count_rules(self) -> int:
        return len(self.ranges) + len(self.retention_rules)

    def find_last_ended_window(self, today: datetime.date) -> datetime.date | None:
        """Return the last window whose retention has ended: `today` is more than `days` days after it."""
        ordinals = (
            min(today.toordinal() - rule.days - 1, rule.last_window.toordinal())
            for rule in self.retention_rules
        )
        return datetime.date.fromordinal(ordinal) if (ordinal := max(ordinals, default=0)) > 0 else None

    def select_windows(self, today: datetime.date) -> "ErasedWindows":
        return ErasedWindows(ranges=self.ranges, ended_through=self.find_last_ended_window(today))

    def limit_retention(self, date: datetime.date) -> "ErasurePolicy":
        """Return this policy without any retention period for the windows after `date`."""
        rules = [replace(rule, last_window=min(rule.last_window, date)) for rule in self.retention_rules]
        return replace(self, retention_rules=_merge_rules(rules))

    def apply_command(self, action: Erase | SetRetention, time_seconds: int) -> "ErasurePolicy":
        """Return the policy after the log's next command, whose entry has `time_seconds`."""
        date = convert_to_date(time_seconds)
        if isinstance(action, SetRetention) and (last_window := action.last_window) is not None:
            rule = RetentionRule(action.days, min(last_window, date) if time_seconds else last_window)
            policy = replace(self, retention_rules=_merge_rules([*self.retention_rules, rule]))
        elif isinstance(action, SetRetention):
            rules = self.limit_retention(date).retention_rules
            policy = replace(self, retention_rules=_merge_rules([*rules, RetentionRule(action.days)]))
        else:
            is_repeated = time_seconds == 0 and action.last_window is not None  # By a successor log.
            selection = action if is_repeated else action.limit_range(date)
            policy = replace(self, ranges=_merge_ranges([*self.ranges, selection]))
        if policy.count_rules() > MAX_ERASURE_RULE_COUNT:
            detail = f"a log has at most {MAX_ERASURE_RULE_COUNT} separate erased ranges; erase a wider range"
            raise VerificationError("erasure-count", detail)
        return policy


class ErasedWindows(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An `ErasurePolicy` on one date."""

    ranges: tuple[Erase, ...] = ()
    ended_through: datetime.date | None = None  # The last window whose retention has ended.

    def __bool__(self) -> bool:
        return bool(self.ranges or self.ended_through)

    def matches_release(self, first_window: datetime.date | None, window: datetime.date) -> bool:
        """Return whether the release is erased or past retention, which counts from its last day."""
        if self.ended_through is not None and window <= self.ended_through:
            return True
        return any(each.matches_release(first_window, window, "") for each in self.ranges)

    def covers_range(self, selection: Erase) -> bool:
        """Ended retention covers no range, because it omits a weekly release whose Sunday is later."""
        return any(each.covers_range(selection) for each in self.ranges)

    def covers_retention(self, selection: Erase) -> bool:
        """`selection` has every window up to the last one whose retention has ended."""
        is_ended = bool(self.ended_through) and Erase(last_window=self.ended_through).covers_range(selection)
        return is_ended or self.covers_range(selection)


class ErasureStatement(Statement, frozen=True, kw_only=True):
    """A shard's statement that its replicas have removed payloads of every generation of one site."""

    kind = "erasure"
    max_note_bytes = 1024 * MAX_ERASURE_RULE_COUNT  # A range has 85 bytes, and a shard can exceed that count.

    origin: str  # `Enrolment.origin`.
    windows: ErasedWindows  # Removed on the owner's command.
    expired_sizes: tuple[Count, ...]  # By generation: the vendor chose to remove those below this index.
    time: Timestamp
    # Of a removed site: a generation, and the index from which the shard has no payload.
    declined_starts: tuple[tuple[Count, Count], ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_empty(self) -> bool:
        return not (self.windows or any(self.expired_sizes) or self.declined_starts)

    def covers_release(
        self, position: tuple[int, int], first_window: datetime.date | None, window: datetime.date
    ) -> bool:
        """`position` is the release's generation and index."""
        generation, index = position
        is_expired = generation < len(self.expired_sizes) and index < self.expired_sizes[generation]
        is_declined = any(each == generation and start <= index for each, start in self.declined_starts or ())
        return is_expired or is_declined or self.windows.matches_release(first_window, window)


def combine_erasure_policies(policies: Iterable[ErasurePolicy]) -> ErasurePolicy:
    """Return the union. A release is subject to the policies of its own and of every later generation."""
    items = list(policies)
    return ErasurePolicy(
        ranges=_merge_ranges([each for policy in items for each in policy.ranges]),
        retention_rules=_merge_rules([each for policy in items for each in policy.retention_rules]),
    )


def _merge_ranges(ranges: list[Erase]) -> tuple[Erase, ...]:
    merged: list[Erase] = []
    for each in sorted(ranges, key=_get_ordinals):
        first, last = _get_ordinals(each)
        if first > last:
            continue
        if not merged or first > _get_ordinals(merged[-1])[1] + 1:
            merged.append(each)
        elif last > _get_ordinals(merged[-1])[1]:
            merged[-1] = replace(merged[-1], last_window=each.last_window)
    return tuple(merged)


def _get_ordinals(selection: Erase) -> tuple[int, int]:
    first_ordinal = selection.first_window.toordinal() if selection.first_window else 0
    return first_ordinal, (selection.last_window or datetime.date.max).toordinal()


def _merge_rules(rules: list[RetentionRule]) -> tuple[RetentionRule, ...]:
    merged: list[RetentionRule] = []
    for rule in sorted(rules, key=lambda rule: (rule.days, -rule.last_window.toordinal())):
        if not merged or rule.last_window > merged[-1].last_window:
            merged.append(rule)
    return tuple(merged)
