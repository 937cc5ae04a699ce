"""Derives each release's row from separate facts. Every report, event and bundle uses these rows."""

import bisect
import collections
import functools
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from egressgate.audit.checks.arrivals import Arrival, ArrivalRules, list_unerased_losses
from egressgate.audit.checks.erasures import Statements, list_payload_holders
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.observations import contains_position
from egressgate.audit.checks.payload_losses import list_lost_positions
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.checks.usage import (
    ModelHistory,
    find_pending_releases,
    is_range_verified,
    list_versions,
)
from egressgate.audit.reports.report import Delivery, ReleaseRow, convert_to_datetime
from egressgate.ledger.erasure import combine_erasure_policies
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_removal import SiteRemoval, find_removal
from egressgate.lineage.usage import ExclusionReason


@dataclass(frozen=True, slots=True)
class VerifiedRecords:
    site: SiteHistory
    receipts: ReceiptIndex
    model: ModelHistory
    erasure_statements: Statements = field(default_factory=dict)

    def find_removal(self) -> SiteRemoval | None:
        """Return the vendor's removal of this site, if the verified model log has one."""
        chain, model_log = self.site.chain, self.model.newest_copy
        return find_removal(model_log.state.chain, chain.enrolment.origin) if chain and model_log else None


class _VersionRead(NamedTuple):
    """The entries of one generation that a model version has read."""

    start: int
    end: int
    version: int
    time: int
    reasons: dict[int, ExclusionReason]  # By index.


def iterate_releases(records: VerifiedRecords, *, is_model_log_current: bool) -> Iterator[ReleaseRow]:
    for generation, log in records.site.copies.items():
        yield from ReleaseStates(records, generation, is_model_log_current).iterate_rows(0, log.size)


def count_undelivered_releases(records: VerifiedRecords) -> collections.Counter[Delivery]:
    """Count the releases that no receipt covers."""
    return collections.Counter(
        row.delivery
        for generation, log in records.site.copies.items()
        if (start := records.receipts.get_delivered_size(generation)) < log.size
        for row in ReleaseStates(records, generation).iterate_rows(start, log.size)
    )


class ReleaseStates:
    """The rows of one generation. Without a current model log, an unread release's use is unknown."""

    def __init__(self, records: VerifiedRecords, generation: int, is_model_log_current: bool = False) -> None:
        site, receipts = records.site, records.receipts
        self._generation, self._log = generation, site.copies[generation]
        self._receipts, self._observations = receipts, receipts.observations
        self._statements, self._removal = records.erasure_statements, records.find_removal()
        self._arrivals = ArrivalRules(site, receipts, generation)
        self._absent_indexes = set(self._log.absent_indexes)
        self._lost_indexes = {index for each, index in list_lost_positions(site) if each == generation}
        self._unerased_lost_indexes = {
            index for each, index in list_unerased_losses(site) if each == generation
        }
        self._holders = list_payload_holders(site)
        policies = (log.state.erasure_policy for each, log in site.copies.items() if each >= generation)
        today = convert_to_date((site.newest_copy or self._log).read_witness_time())
        self._due_windows = combine_erasure_policies(policies).select_windows(today)
        last_receipts = receipts.read_receipts(generation, receipts.get_delivered_size(generation) - 1)
        self._declined_start = min(
            (each.declined_start for each in last_receipts if each.declined_start is not None),
            default=self._log.size,
        )
        self._reads = [
            _VersionRead(
                span.start,
                span.end,
                usage.manifest.version,
                usage.time,
                {exclusion.index: exclusion.reason for exclusion in span.exclusions},
            )
            for usage in list_versions(records.model)
            for span in usage.ranges[generation : generation + 1]
            if span.start < span.end and is_range_verified(site, generation, span)
        ]
        self._read_ends = [each.end for each in self._reads]
        self._pending = find_pending_releases(site, records.model) if is_model_log_current else {}
        self._convert_time = functools.cache(convert_to_datetime)

    def iterate_rows(self, start: int, end: int) -> Iterator[ReleaseRow]:
        for arrival in self._arrivals.iterate_arrivals(start, end):
            index, entry = arrival.leaf_index, arrival.entry
            row = ReleaseRow(
                self._generation,
                index,
                entry.window,
                entry.query,
                entry.payload_sha256,
                arrival.inline_size_bytes or self._log.find_payload_size(index, entry),
                entry.rho,
                self._convert_time(entry.time),
                entry.plan_sha256,
                first_window=entry.get_first_window(),
                is_payload_verified=not entry.file and index not in self._absent_indexes,
            )
            offset = bisect.bisect(self._read_ends, index)
            read = self._reads[offset] if offset < len(self._reads) else None
            read = read if read is not None and read.start <= index else None
            self._set_usage(row, read)
            self._set_delivery(row, arrival, read)
            self._set_vendor_copy(row)
            yield row

    def is_declined(self, index: int) -> bool:
        """Return whether the site's removal made the shard discard this payload."""
        return index >= self._declined_start

    def _set_usage(self, row: ReleaseRow, read: _VersionRead | None) -> None:
        if read is not None and row.index in read.reasons:
            row.usage, row.exclusion_reason = "excluded", read.reasons[row.index]
            row.excluded_from_version = read.version
        elif read is not None:
            row.usage, row.model_version = "merged", read.version
        elif (is_withdrawn := self._pending.get((row.generation, row.index))) is None:
            row.usage = "unknown"
        elif is_withdrawn:
            row.usage = "withdrawn"
        else:
            row.exclusion_reason = self._predict_exclusion(row)
            row.usage = "unmergeable" if row.exclusion_reason else "not-merged"

    def _predict_exclusion(self, row: ReleaseRow) -> ExclusionReason | None:
        if self._removal is not None:
            return "excluded-site"
        if row.index in self._lost_indexes:
            return "payload-lost"
        return "erased" if self._due_windows.matches_release(row.first_window, row.window) else None

    def _set_delivery(self, row: ReleaseRow, arrival: Arrival, read: _VersionRead | None) -> None:
        if arrival.receipt is not None and (arrival.is_confirmed or row.usage == "merged"):
            row.delivery, row.is_send_recorded = "delivered", True
            if arrival.time is not None:
                row.delivered_at = self._convert_time(arrival.time)
            if read is not None:
                row.discard_late_delivery_time(self._convert_time(read.time))
            return
        row.is_send_recorded = contains_position(self._observations.sent_ranges, row.generation, row.index)
        if arrival.receipt is not None and (
            row.index >= self._observations.decided_sizes.get(row.generation, 0)
            or contains_position(self._observations.unjournalled_ranges, row.generation, row.index)
        ):
            row.is_send_recorded = row.is_send_recorded or None
        if row.index in self._unerased_lost_indexes:
            row.delivery = "lost"
        elif arrival.receipt is not None:
            row.delivery = "unconfirmed"
        else:
            row.delivery = "sent" if row.is_send_recorded else "no-receipt"

    def _set_vendor_copy(self, row: ReleaseRow) -> None:
        """A copy is erased once each shard that may have held it says so. Until then, it is unknown."""
        row.is_erasure_due = self._due_windows.matches_release(row.first_window, row.window) or bool(
            self._removal and self._removal.erases_payloads
        )
        has_statement, is_erased = self._match_statements(row) if self._statements else (False, False)
        if is_erased:
            row.vendor_copy = "erased"
        elif row.index in self._lost_indexes:
            sizes = (
                self._observations.get_mirror_size(each.mirror.key, row.generation) for each in self._holders
            )
            if not any(size and row.index in size.held_lost_indexes for size in sizes):
                row.vendor_copy = "lost"
            elif not (has_statement or row.is_erasure_due):
                row.vendor_copy = "stored"
        elif row.delivery == "delivered" and not (
            has_statement or row.is_erasure_due or self.is_declined(row.index)
        ):
            # A refilled gate delivers an entry without the payload that it lacks.
            is_stored = self._is_held(row.index) and row.index not in self._absent_indexes
            row.vendor_copy = "stored" if is_stored else None

    def _match_statements(self, row: ReleaseRow) -> tuple[bool, bool]:
        """Return whether any statement has covered `row`, and whether no shard holds it now."""
        position, has_statement, is_absent = (row.generation, row.index), False, []
        for holder in self._holders:
            statement = self._statements.get(holder.mirror.key)
            matches = [
                each.body.covers_release(position, row.first_window, row.window)
                for each in ((statement, *statement.retracted) if statement else ())
            ]
            if holder.may_hold(position):
                final_size = self._observations.get_final_size(holder.mirror.key, row.generation)
                is_beyond_copy = (
                    bool(holder.end_position) and final_size is not None and row.index >= final_size
                )
                has_statement |= any(matches)
                is_omitted = holder.omitted_windows.matches_release(row.first_window, row.window)
                is_absent.append(any(matches[:1]) or is_beyond_copy or is_omitted)
        return has_statement, has_statement and all(is_absent)

    def _is_held(self, index: int) -> bool:
        """The last shard that has signed for the payload, or shown it, decides."""
        for holder in reversed(self._holders):
            size = self._observations.get_mirror_size(key := holder.mirror.key, self._generation)
            if size is not None and index < max(size.held_size, size.signed_size):
                return index < size.held_size
            if index < self._receipts.get_signed_size(self._generation, key):
                return True
        return False
