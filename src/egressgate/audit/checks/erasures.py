"""Compares the owner's erasures with the statements of the site's present and former shards."""

import datetime
import itertools
from collections.abc import Iterator
from typing import Literal, NamedTuple

from egressgate.api.erasure import find_start_time
from egressgate.audit.checks.log_copy import Position, SiteHistory
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import MAX_TIMESTAMP
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.erasure import (
    ErasedWindows,
    ErasurePolicy,
    ErasureStatement,
    RetentionRule,
    combine_erasure_policies,
)
from egressgate.ledger.log_state import GenesisEntry, RosterEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import Mirror
from egressgate.ledger.statement import parse_statement, select_signature

ERASURE_TIMEOUT_SECONDS = 3600
RETENTION_TIMEOUT_SECONDS = SECONDS_PER_DAY  # A shard's date may differ from the witnesses'.
MAX_RETRACTED_STATEMENT_COUNT = 8  # For each shard.

ErasureStatus = Literal["erased", "pending", "overdue"]


class VerifiedStatement(NamedTuple):
    mirror: Mirror
    body: ErasureStatement
    note: str
    retracted: tuple[
        "VerifiedStatement", ...
    ] = ()  # The shard's earlier ones that stated more, or too early. Oldest first.


Statements = dict[str, VerifiedStatement]  # The newest of each shard, by `Mirror.key`.


class PayloadHolder(NamedTuple):
    """A shard that may hold the site's payloads."""

    mirror: Mirror
    start_seconds: int  # When the site last moved to it.
    omitted_windows: ErasedWindows  # They were erased before the site first moved to it.
    end_position: Position | None = None  # Of the entry with which the site left it.
    last_window: datetime.date = datetime.date.max

    def may_hold(self, position: Position) -> bool:
        return self.end_position is None or position < self.end_position


class LoggedErasure(NamedTuple):
    position: Position
    time_seconds: int
    retention_days: int | None
    selection: Erase | None  # The windows that are due. None if no retention has ended yet.
    status: ErasureStatus
    unconfirmed_shards: list[str]


def verify_statement(chain: RosterChain, note: str) -> VerifiedStatement:
    """Check that a shard of `chain` signed `note`, for this site."""
    signed = parse_statement(note, ErasureStatement)
    for mirror in chain.list_mirrors():
        if signed.body.origin == chain.enrolment.origin and select_signature(
            note, mirror.key, ErasureStatement.max_note_bytes
        ):
            return VerifiedStatement(mirror, signed.verify_signer(mirror.key), note)
    raise VerificationError("erasure-signature", "no shard of this site signed the statement for it")


def add_statement(
    site: SiteHistory, statements: Statements, statement: VerifiedStatement
) -> VerifiedStatement:
    """Make `statement` its shard's newest, and return it with the earlier ones that it retracts."""
    if (previous := statements.get(statement.mirror.key)) is not None:
        earlier = (*previous.retracted, previous._replace(retracted=()))
        retracted = tuple(
            each
            for each in earlier
            if not _covers_statement(statement.body, each.body)
            or _is_premature(site, each.body, statement.body)
        )
        statement = statement._replace(retracted=retracted[:MAX_RETRACTED_STATEMENT_COUNT])
    statements[statement.mirror.key] = statement
    return statement


def _is_premature(site: SiteHistory, statement: ErasureStatement, newer: ErasureStatement) -> bool:
    """Return whether only the passing of time has justified an erasure of `statement`."""
    return bool(find_unlogged_windows(site, statement)) and not find_unlogged_windows(site, newer)


def _covers_statement(statement: ErasureStatement, other: ErasureStatement) -> bool:
    windows, ended_through = statement.windows, other.windows.ended_through
    sizes = itertools.zip_longest(statement.expired_sizes, other.expired_sizes, fillvalue=0)
    starts = dict(statement.declined_starts or ())
    return (
        all(map(windows.covers_range, set(other.windows.ranges).difference(windows.ranges)))
        and (ended_through is None or windows.covers_retention(Erase(last_window=ended_through)))
        and all(size >= other_size for size, other_size in sizes)
        and all(each in starts and starts[each] <= start for each, start in other.declined_starts or ())
    )


def list_payload_holders(site: SiteHistory) -> list[PayloadHolder]:
    """Return the former shards, and then the present one."""
    holders: dict[str, PayloadHolder] = {}
    time_seconds = link_count = 0
    for generation, log in site.copies.items():
        for index, entry in log.control_entries.items():
            if not isinstance(entry, GenesisEntry | RosterEntry):
                continue
            ledger, start_seconds = log.snapshots[index], entry.time or time_seconds
            rosters, date = ledger.chain.rosters, convert_to_date(start_seconds)
            # A genesis entry can bring moves whose own entries were lost.
            for roster in rosters[max(0, min(link_count, len(rosters)) - 1) :]:
                if (mirror := roster.mirror) is not None:
                    previous = holders.pop(mirror.key, None)
                    for key, holder in holders.items():
                        if holder.end_position is None:
                            holders[key] = holder._replace(end_position=(generation, index), last_window=date)
                    holders[mirror.key] = PayloadHolder(
                        mirror,
                        previous.start_seconds if previous and not previous.end_position else start_seconds,
                        previous.omitted_windows if previous else ledger.erasure_policy.select_windows(date),
                    )
            link_count = len(rosters)
        time_seconds = max(time_seconds, log.state.time)
    return list(holders.values())


def find_unlogged_windows(site: SiteHistory, statement: ErasureStatement) -> ErasedWindows:
    """Return what `statement` attributes to the owner, although no command in the copies erases it."""
    policy = combine_erasure_policies(each.state.erasure_policy for each in site.copies.values())
    # The statement has the time of one replica, and `ended_through` that of a majority.
    logged = policy.select_windows(
        convert_to_date(min(statement.time + RETENTION_TIMEOUT_SECONDS, MAX_TIMESTAMP))
    )
    ranges, ended_through = statement.windows.ranges, statement.windows.ended_through
    is_ended = ended_through is None or logged.covers_retention(Erase(last_window=ended_through))
    other_ranges = set(ranges).difference(logged.ranges)
    return ErasedWindows(
        ranges=tuple(each for each in ranges if each in other_ranges and not logged.covers_range(each)),
        ended_through=None if is_ended else ended_through,
    )


def list_erasures(site: SiteHistory, receipts: ReceiptIndex, statements: Statements) -> list[LoggedErasure]:
    """The present is the time that a witness quorum signed, so a bundle yields the same result."""
    log = site.newest_copy
    if log is None or not any(each.state.erasure_policy for each in site.copies.values()):
        return []
    now_seconds, holders, erasures = log.read_witness_time(), list_payload_holders(site), []
    holders[-1] = holders[-1]._replace(last_window=convert_to_date(log.state.time))

    def get_windows(holder: PayloadHolder) -> ErasedWindows:
        statement = statements.get(holder.mirror.key)
        starts = statement.body.declined_starts if statement else None
        if starts and all(position == (generation, 0) for generation, position in enumerate(starts)):
            return ErasedWindows(ranges=(Erase(last_window=datetime.date.max),))  # It keeps no payload.
        return statement.body.windows if statement else ErasedWindows()

    def is_confirmed(holder: PayloadHolder, selection: Erase | None) -> bool:
        return selection is None or get_windows(holder).covers_retention(selection)

    for position, time_seconds, rule in _iterate_rules(site):
        if isinstance(rule, Erase):
            pending = [each for each in holders if not get_windows(each).covers_range(rule)]
            is_overdue = any(
                now_seconds - max(time_seconds, each.start_seconds) >= ERASURE_TIMEOUT_SECONDS
                for each in pending
            )
        else:
            rules = {each: _limit_rule(rule, each.last_window) for each in holders}
            for holder in holders[:-1]:
                # A former shard signs up to the date of the command, or of the last entry that it holds.
                sizes = [
                    each.size
                    for each in receipts.read_receipts(*position)
                    if each.mirror_key == holder.mirror.key
                ]
                final_size = receipts.observations.get_final_size(holder.mirror.key, position[0])
                size = min(max(sizes, default=0), log.size if final_size is None else final_size, log.size)
                last_seconds = log.entries.read_entry(size - 1).time if size else 0
                rules[holder] = _limit_rule(rules[holder], convert_to_date(max(time_seconds, last_seconds)))
            pending = [
                each for each in holders if not is_confirmed(each, _find_ended(rules[each], now_seconds))
            ]
            due_seconds = now_seconds - RETENTION_TIMEOUT_SECONDS
            is_overdue = time_seconds <= due_seconds and not all(
                is_confirmed(each, _limit_to_releases(site, _find_ended(rules[each], due_seconds)))
                for each in pending
                if each.start_seconds <= due_seconds
            )
        erasures.append(
            LoggedErasure(
                position,
                time_seconds,
                None if isinstance(rule, Erase) else rule.days,
                rule if isinstance(rule, Erase) else _find_ended(rules[holders[-1]], now_seconds),
                "erased" if not pending else "overdue" if is_overdue else "pending",
                [each.mirror.shard for each in pending],
            )
        )
    return erasures


def _limit_to_releases(site: SiteHistory, selection: Erase | None) -> Erase | None:
    """End `selection` at its last window with a release, so that days without any are never overdue."""
    if selection is None or selection.last_window is None:
        return selection
    end = selection.last_window.toordinal()
    ordinals = (day for log in site.copies.values() for day in log.state.released_queries if day <= end)
    return selection.limit_range(datetime.date.fromordinal(max(ordinals, default=end)))


def _limit_rule(rule: RetentionRule, last_window: datetime.date) -> RetentionRule:
    return RetentionRule(rule.days, min(rule.last_window, last_window))


def _find_ended(rule: RetentionRule, time_seconds: int) -> Erase | None:
    window = ErasurePolicy(retention_rules=(rule,)).find_last_ended_window(convert_to_date(time_seconds))
    return Erase(last_window=window) if window else None


def _iterate_rules(site: SiteHistory) -> Iterator[tuple[Position, int, Erase | RetentionRule]]:
    """Yield each erasure but a successor's repetitions, and the newest generation's retention periods."""
    seen_ranges: set[Erase] = set()
    for generation, log in site.copies.items():
        start_seconds = find_start_time(log.control_entries.values()) or log.read_witness_time()
        commands = [
            (index, entry.time, entry.parse_command().action)
            for index, entry in log.control_entries.items()
            if isinstance(entry, CommandEntry)
        ]
        retention_times = [
            time
            for _, time, action in commands
            if isinstance(action, SetRetention) and action.last_window is None
        ]
        replacement_dates = map(convert_to_date, retention_times[1:])
        for index, time_seconds, action in commands:
            if isinstance(action, Erase) and (time_seconds or action not in seen_ranges):
                for selection in ErasurePolicy().apply_command(action, time_seconds).ranges:
                    seen_ranges.add(selection)
                    yield (generation, index), time_seconds or start_seconds, selection
            elif isinstance(action, SetRetention) and log is site.newest_copy:
                (rule,) = ErasurePolicy().apply_command(action, time_seconds).retention_rules
                if action.last_window is None:
                    rule = _limit_rule(rule, next(replacement_dates, datetime.date.max))
                yield (generation, index), time_seconds or start_seconds, rule
