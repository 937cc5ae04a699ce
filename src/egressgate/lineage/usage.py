"""Usage records: for one site and one model version, the complete list of the releases that were used."""

import datetime
import itertools
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.entries import CommandEntry, ModelVersion
from egressgate.ledger.log_state import Entry
from egressgate.ledger.period import convert_to_date
from egressgate.lineage.manifest import Manifest, decode_versioned
from egressgate.tlog.merkle import EMPTY_ROOT

ExclusionReason = Literal[
    "withdrawn",
    "excluded-site",
    "stale",
    "missing-denominator",
    "absurd",
    "model-full",
    "payload-lost",
    "erased",
]

EXCLUSION_DESCRIPTIONS: dict[ExclusionReason, str] = {
    "withdrawn": "the owner withdrew it before it was merged",
    "excluded-site": "the vendor excluded this site, or an earlier version read a withdrawal that matches it",
    "stale": "its base version is too old, reverted or unknown, or an earlier version used the same update",
    "missing-denominator": "the version has no usable release of its denominator for the same window",
    "absurd": "it is implausibly long for its denominator",
    "model-full": "the model has no capacity for a tensor of this query definition",
    "payload-lost": "the gate logged that no replica and no shard has its payload",
    "erased": "its retention had ended, or the owner had erased its payload",
}


class Exclusion(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    index: Count
    reason: ExclusionReason


class UsageRange(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    """The version used every release with `start` <= index < `end`, except those in `exclusions`."""

    start: Count
    end: Count
    root: Digest  # Of the site log at size `end`.
    exclusions: tuple[Exclusion, ...] = ()  # By increasing index.


INITIAL_RANGE = UsageRange(start=0, end=0, root=EMPTY_ROOT.hex())


class UsageRecord(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Leaf `slot` of a version's usage tree. The salt hides it from the sites whose proofs hold its hash."""

    format: Literal[1] = 1
    salt: Digest
    version: ModelVersion
    slot: Count
    origin: str | None  # `Enrolment.origin`; None if the slot is vacant.
    ranges: tuple[UsageRange, ...]  # By generation. The version used nothing from a later generation.


def decode_usage_record(data: bytes) -> UsageRecord:
    return decode_versioned(data, UsageRecord, "a usage record")


def verify_ranges(
    manifest: Manifest, ranges: tuple[UsageRange, ...], previous: tuple[UsageRange, ...]
) -> None:
    """Check that `ranges` continue those of the previous version, so that no release is used twice."""
    version = manifest.version
    if len(ranges) < len(previous):
        raise VerificationError("usage-range", f"version {version} omits a generation")
    for usage_range, cursor in zip(
        ranges, itertools.chain(previous, itertools.repeat(INITIAL_RANGE)), strict=False
    ):
        start, end = usage_range.start, usage_range.end
        # 1. The range starts at the cursor and does not go back.
        if not cursor.end == start <= end:
            raise VerificationError(
                "usage-range", f"version {version} has the range [{start}, {end}) at cursor {cursor.end}"
            )
        # 2. An empty range keeps the root, and only a merge has any other.
        if start == end and usage_range.root != cursor.root:
            raise VerificationError("usage-root", f"version {version} changes the root at size {end}")
        if start < end and manifest.kind != "merge":
            raise VerificationError("usage-range", f"{manifest.kind} {version} uses releases")
        # 3. The exclusions are distinct, sorted and inside the range.
        bounds = [start - 1, *(exclusion.index for exclusion in usage_range.exclusions), end]
        if any(lower >= upper for lower, upper in itertools.pairwise(bounds)):
            raise VerificationError("usage-exclusion", f"version {version} has an invalid exclusion list")


def find_withdrawal(entry: Entry) -> Withdraw | None:
    action = entry.parse_command().action if isinstance(entry, CommandEntry) else None
    return action if isinstance(action, Withdraw) else None


class LoggedWithdrawal(NamedTuple):
    generation: int
    log_index: int
    command: Withdraw
    time_seconds: int  # Of its entry. It is 0 if a successor repeats the withdrawal, with a closed range.
    is_before_ranges: bool = False  # An earlier version read it, so it covers only the releases after it.

    def limit_range(self) -> Withdraw:
        """Return `command` without the windows after the date on which it was first logged."""
        return (
            self.command.limit_range(convert_to_date(self.time_seconds))
            if self.time_seconds
            else self.command
        )

    def covers_release(
        self, position: tuple[int, int], first_window: datetime.date | None, window: datetime.date, query: str
    ) -> bool:
        """The rule of merges and audits. `position` is the release's generation and index.

        A later release is covered only if it is weekly: versions have merged such daily ones from old gates.
        """
        if position < (self.generation, self.log_index):
            return not self.is_before_ranges and self.command.matches_release(first_window, window, query)
        selection = self.command.limit_range(convert_to_date(self.time_seconds))
        return first_window is not None and selection.matches_release(first_window, window, query)


def list_withdrawals(
    entries: Iterable[tuple[int, int, Entry]], *, is_before_ranges: bool = False
) -> list[LoggedWithdrawal]:
    """Each of `entries` has its generation and index."""
    return [
        LoggedWithdrawal(generation, index, command, entry.time, is_before_ranges)
        for generation, index, entry in entries
        if (command := find_withdrawal(entry)) is not None
    ]
