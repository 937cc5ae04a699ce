"""Decides which payloads a shard must not hold. It reads no clock, so equal records give equal results."""

import datetime
import itertools
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.erasure import ErasedWindows, ErasurePolicy, RetentionRule, combine_erasure_policies
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger


class ErasureFacts(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a shard knows of one site's erasure, apart from its leaves. Each field only grows."""

    policy: ErasurePolicy = ErasurePolicy()  # From `ErasureProof`s. It applies to every generation.
    ended_through: datetime.date | None = None  # The last window past retention, by a majority's clocks.
    merged_sizes: tuple[int, ...] = ()  # By generation: versions have used or excluded the earlier releases.
    expired_sizes: tuple[int, ...] = ()  # By generation: the earlier ones are past `payload_retention_days`.
    declined_starts: tuple[tuple[int, int], ...] = ()  # Of a removed site: a generation, and its first index.
    erases_all: bool = False  # By `vendor remove-site --erase`.

    def merge_facts(self, other: "ErasureFacts") -> "ErasureFacts":
        """Return the union, which is commutative and idempotent."""
        return ErasureFacts(
            combine_erasure_policies([self.policy, other.policy]),
            _select_later(self.ended_through, other.ended_through),
            _merge_sizes(self.merged_sizes, other.merged_sizes),
            _merge_sizes(self.expired_sizes, other.expired_sizes),
            _merge_starts(self.declined_starts + other.declined_starts),
            self.erases_all or other.erases_all,
        )


class ErasedPayloads(msgspec.Struct, frozen=True, array_like=True):
    """A selection of the releases of one generation. It is false if it is empty."""

    windows: ErasedWindows = ErasedWindows()
    expired_size: int = 0
    declined_start: int | None = None  # The site is removed, and no payload is kept from this index on.

    def __bool__(self) -> bool:
        return bool(self.windows or self.expired_size) or self.declined_start is not None

    def is_declined(self, index: int) -> bool:
        return self.declined_start is not None and self.declined_start <= index

    def matches_release(self, index: int, first_window: datetime.date | None, window: datetime.date) -> bool:
        return (
            index < self.expired_size
            or self.is_declined(index)
            or self.windows.matches_release(first_window, window)
        )

    def covers_selection(self, other: "ErasedPayloads") -> bool:
        windows = self.windows
        union = combine_erasure_policies(ErasurePolicy(ranges=each.windows.ranges) for each in (self, other))
        return (
            union.ranges == windows.ranges
            and _select_later(windows.ended_through, other.windows.ended_through) == windows.ended_through
            and other.expired_size <= self.expired_size
            and (other.declined_start is None or self.is_declined(other.declined_start))
        )

    def strip_leaves(self, start: int, leaves: list[Leaf]) -> list[Leaf]:
        """Return `leaves`, of which the first has index `start`, without the selected payloads."""
        return [
            Leaf(leaf.entry)
            if leaf.payload
            and isinstance(entry := SiteLedger.decode_entry(leaf.entry), ReleaseEntry)
            and self.matches_release(index, entry.get_first_window(), entry.window)
            else leaf
            for index, leaf in enumerate(leaves, start)
        ]


def select_erased_payloads(
    ledgers: Mapping[int, SiteLedger], facts: ErasureFacts, generation: int
) -> ErasedPayloads:
    """The only decision of what is erased. `ledgers` has the site's mirrored ones, by generation."""
    policies = [ledger.erasure_policy for each, ledger in ledgers.items() if each >= generation]
    windows = combine_erasure_policies([facts.policy, *policies]).select_windows(_find_log_date(ledgers))
    return ErasedPayloads(
        replace(windows, ended_through=_select_later(windows.ended_through, facts.ended_through)),
        facts.expired_sizes[generation] if generation < len(facts.expired_sizes) else 0,
        0 if facts.erases_all else dict(facts.declined_starts).get(generation),
    )


def find_last_ended_window(
    ledgers: Mapping[int, SiteLedger], facts: ErasureFacts, today: datetime.date
) -> datetime.date | None:
    """Return `ErasureFacts.ended_through` for `today`. Even a wrong date selects no future release."""
    return ErasurePolicy(retention_rules=_list_retention_rules(ledgers, facts)).find_last_ended_window(today)


def find_retention_end_time(
    ledgers: Mapping[int, SiteLedger], facts: ErasureFacts, window: datetime.date | None
) -> int:
    """Return when the retention of `window` ends, or 0 if no rule covers it."""
    end_ordinals = (
        window.toordinal() + rule.days + 1
        for rule in _list_retention_rules(ledgers, facts)
        if window is not None and window <= rule.last_window
    )
    first_ordinal = convert_to_date(0).toordinal()
    return (min(end_ordinals, default=first_ordinal) - first_ordinal) * SECONDS_PER_DAY


def _list_retention_rules(
    ledgers: Mapping[int, SiteLedger], facts: ErasureFacts
) -> tuple[RetentionRule, ...]:
    rules = ledgers[max(ledgers)].erasure_policy.retention_rules if ledgers else ()
    rules = tuple(replace(each, last_window=min(each.last_window, _find_log_date(ledgers))) for each in rules)
    return rules + facts.policy.retention_rules


def _find_log_date(ledgers: Mapping[int, SiteLedger]) -> datetime.date:
    return convert_to_date(max((ledger.time for ledger in ledgers.values()), default=0))


def _select_later(*dates: datetime.date | None) -> datetime.date | None:
    return max(filter(None, dates), default=None)


def _merge_starts(positions: tuple[tuple[int, int], ...]) -> tuple[tuple[int, int], ...]:
    """Keep the lowest index of each generation."""
    return tuple(min(group) for _, group in itertools.groupby(sorted(positions), lambda each: each[0]))


def _merge_sizes(first: tuple[int, ...], second: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(map(max, itertools.zip_longest(first, second, fillvalue=0)))
