"""Decides whether a release's payload reached a shard, and when (journal/release-states.md).

A receipt alone shows neither. It passes a payload that is erased, lost or declined. Its time is that of its
last entries, which can precede a file, and a refilled shard signs it again with a later time.
"""

import collections
import datetime
import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from egressgate.api.gate import MAX_RECORD_AGE_SECONDS
from egressgate.audit.checks.log_copy import Position, SiteCopy, SiteHistory
from egressgate.audit.checks.observations import Observations, contains_position
from egressgate.audit.checks.payload_losses import list_lost_positions
from egressgate.audit.checks.payload_sends import JournalSends, PayloadSend
from egressgate.audit.checks.receipts import ReceiptIndex, VerifiedReceipt
from egressgate.audit.checks.send_journal import Range, merge_ranges
from egressgate.ledger.canonical import MAX_TIMESTAMP
from egressgate.ledger.entries import PayloadLostEntry, ReleaseEntry
from egressgate.ledger.erasure import ErasurePolicy, combine_erasure_policies
from egressgate.ledger.log_state import GenesisEntry, RosterEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS


class Arrival(NamedTuple):
    leaf_index: int
    entry: ReleaseEntry
    inline_size_bytes: int
    receipt: VerifiedReceipt | None  # The earliest that covers the release.
    is_confirmed: bool = False
    time: int | None = None  # If the payload arrived, it did so at this time.


class _Waiver(NamedTuple):
    """From this point on, a shard signs receipts without the payload."""

    time: float  # A lower bound.
    position: Position | None = None  # Of its entry. The end of a retention period has none.

    def follows_receipt(self, generation: int, receipt: VerifiedReceipt) -> bool:
        """The order in the log alone is no proof, because a gate can omit a payload before the command."""
        is_later_entry = self.position is not None and (generation, receipt.size) <= self.position
        return receipt.time + (0 if is_later_entry else MAX_CLOCK_SKEW_SECONDS) < self.time


class ArrivalRules:
    """Applies to one generation. Without `journals`, only the stored observations add to the receipts."""

    def __init__(
        self,
        site: SiteHistory,
        receipts: ReceiptIndex,
        generation: int,
        journals: Sequence[JournalSends] = (),
        *,
        has_all_journals: bool = False,
        receipted_size: int = 0,
    ) -> None:
        """`journals` were read after the receipts up to `receipted_size`."""
        self._generation, self._log = generation, site.copies[generation]
        self._receipts, self._observations = receipts, receipts.observations
        self._decided_size = self._observations.decided_sizes.get(generation, 0)
        self._stored_times = self._observations.delivery_times.get(generation, {})
        self._has_all_journals, self._receipted_size = has_all_journals, receipted_size
        self._is_ended = self._log is not site.newest_copy
        self._sends = sorted(
            (send for each in journals for send in each.sends if send.generation == generation),
            key=lambda send: send.first_time,
        )
        self._has_omission = any(send.omitted_payloads for send in self._sends)
        self._waivers = _Waivers(site, generation, max((each.last_time for each in journals), default=0))
        self._find_repeated_size = functools.cache(self._compute_repeated_size)

    def iterate_arrivals(self, start: int, end: int) -> Iterator[Arrival]:
        log, moves = self._log, _list_moves(self._log)
        for receipt in self._receipts.list_earliest(self._generation, start):
            first_dated_index = _find_first_dated_index(log, moves, receipt)
            for index, entry, size_bytes in log.entries.read_entries(start, min(end, receipt.size)):
                if isinstance(entry, ReleaseEntry):
                    is_confirmed = self._is_confirmed(index, entry, receipt)
                    time = self._stored_times.get(index)
                    if index >= first_dated_index:
                        time = self._find_time(index, entry, receipt)
                    yield Arrival(index, entry, size_bytes, receipt, is_confirmed, time)
            if (start := receipt.size) >= end:
                return
        for index, entry, size_bytes in log.entries.read_entries(start, end):
            if isinstance(entry, ReleaseEntry):
                yield Arrival(index, entry, size_bytes, None)

    def observe_arrivals(self) -> Observations:
        generation, receipted_size, times = self._generation, self._receipted_size, {}
        delivered_ranges: list[Range] = []
        sent_ranges: list[Range] = []
        unjournalled_ranges: list[Range] = []
        start = self._decided_size
        for index, entry, _, receipt, is_confirmed, time in self.iterate_arrivals(start, self._log.size):
            if receipt is not None and index < receipted_size and is_confirmed:
                _extend_ranges(delivered_ranges, (generation, start, index + 1))
            elif self._list_payload_sends(index, entry):
                _extend_ranges(sent_ranges, (generation, start, index + 1))
            # A later move can have the time of the last entry, and so seem to precede the receipt.
            if (
                receipt
                and index < receipted_size
                and time
                and (receipt.time > self._log.state.time or not _is_dated_by_receipt(entry, receipt))
            ):
                times[index] = time
            if receipt and index < receipted_size and self._lacks_delivery(index, receipt):
                # Only releases, so that the range stays inside a gap that the owner has acknowledged.
                _extend_ranges(unjournalled_ranges, (generation, index, index + 1))
            start = index + 1
        return Observations(
            delivered_ranges=delivered_ranges,
            sent_ranges=sent_ranges,
            unjournalled_ranges=unjournalled_ranges,
            delivery_times={generation: times} if times else {},
            decided_sizes={generation: receipted_size} if self._has_all_journals else {},
        )

    def _lacks_delivery(self, index: int, receipt: VerifiedReceipt) -> bool:
        """A send to a URL that only a lost roster lists has no `mirror_key`, and may be that delivery."""
        sends = self._sends_by_index.get(index, ())
        if not sends and contains_position(self._observations.sent_ranges, self._generation, index):
            return False  # An auditor up to 0.5.0 read the delivery in a journal that has since been lost.
        deliveries = [send for send in sends if not send.chunk_ranges]
        # A receipt ends where a delivery does, so a delivery that ends after `receipt` is not its own.
        return self._has_all_journals and (
            all(send.is_repeat(index) for send in deliveries)
            or not any(
                send.mirror_key in ("", receipt.mirror_key) and send.end <= receipt.size
                for send in deliveries
            )
        )

    def _is_confirmed(self, index: int, entry: ReleaseEntry, receipt: VerifiedReceipt) -> bool:
        if contains_position(self._observations.delivered_ranges, self._generation, index):
            return True
        if index < self._decided_size:
            return False
        waivers = self._waivers.list_waivers(index, entry)
        if entry.file:
            if _is_declined(index, receipt):
                waivers = [*waivers, _Waiver(math.inf)]
            return all(self._precedes_waiver(index, entry, receipt, each) for each in waivers)
        # The gate omits a payload as soon as it has committed the erasure, which the copy may still lack.
        if self._has_omission and any(
            send.omits_payload(index)
            and send.end <= receipt.size
            and send.first_time <= receipt.time + MAX_CLOCK_SKEW_SECONDS
            for send in self._list_deliveries(index, receipt)
        ):
            return False
        return all(each.follows_receipt(self._generation, receipt) for each in waivers) or (
            any(not send.omits_payload(index) for send in self._list_deliveries(index, receipt))
            and any(
                send.end == receipt.size and _may_answer(receipt, send)
                for send in self._list_deliveries(receipt.size - 1, receipt)
            )
        )

    def _precedes_waiver(
        self, index: int, entry: ReleaseEntry, receipt: VerifiedReceipt, waiver: _Waiver
    ) -> bool:
        """Return whether the shard had the whole file before `waiver`. A journalled request can fail."""
        if not self._list_complete_uploads(index, entry, receipt):
            return False
        # A gate uploads files in order, each after the shard has accepted the previous one.
        # It skips one whose retention has ended by the agreed time, which its own clock may precede.
        max_time = waiver.time - (0 if waiver.position else MAX_CLOCK_SKEW_SECONDS)
        for next_index, _ in itertools.islice(self._iterate_files(index + 1, self._log.size), 1):
            if any(
                send.chunk_ranges and send.mirror_key == receipt.mirror_key and send.first_time < max_time
                for send in self._sends_by_index.get(next_index, ())
            ):
                return True
        if (position := waiver.position) is None or position[0] != self._generation:
            return False  # A receipt from after such a waiver equals one from before it.
        # After the waiver's entry, a receipt ends before that only at a file which the shard still needs.
        return receipt.size <= position[1] and all(
            any(each.position and each.position <= position for each in self._waivers.list_waivers(*file))
            for file in self._iterate_files(receipt.size, position[1])
        )

    def _iterate_files(self, start: int, end: int) -> Iterator[tuple[int, ReleaseEntry]]:
        for index, entry, _ in self._log.entries.read_entries(start, end):
            if isinstance(entry, ReleaseEntry) and entry.file:
                yield index, entry

    def _find_time(self, index: int, entry: ReleaseEntry, receipt: VerifiedReceipt) -> int | None:
        if _is_dated_by_receipt(entry, receipt):
            return receipt.time
        if index in self._stored_times or index < self._decided_size or not self._sends:
            return self._stored_times.get(index)
        if entry.file:
            return self._find_upload_time(index, entry, receipt)
        # A late receipt dates the entry only if a journal has its first delivery at that time.
        for send in self._list_deliveries(index, receipt):
            if _may_answer(receipt, send) and index >= self._find_repeated_size(send.start, receipt.time):
                return receipt.time
        return None

    def _find_upload_time(self, index: int, entry: ReleaseEntry, receipt: VerifiedReceipt) -> int | None:
        """Return the time of the file's last request, if the journals determine it."""
        uploads = self._list_complete_uploads(index, entry, receipt) if self._has_all_journals else []
        uploads = [send for send in uploads if not send.is_repeat(index)]
        chunk_ranges: list[Range] = []
        last_time = 0
        for send in uploads:
            if _covers_file(chunk_ranges, entry) and send.first_time - last_time > MAX_CLOCK_SKEW_SECONDS:
                return None  # The earlier upload failed, or else the shard has lost the file since.
            chunk_ranges, last_time = chunk_ranges + send.chunk_ranges, max(last_time, send.last_time)
        if not _covers_file(chunk_ranges, entry):
            return None
        if any(send.may_repeat and send.last_time == last_time for send in uploads):
            return None
        if all(send.is_file_complete is False for send in uploads) or self._is_followed_by_gap(index):
            return None  # The upload may have failed, and a lost record may have its repeat.
        return (
            max(receipt.time, last_time)
            if receipt.time - MAX_CLOCK_SKEW_SECONDS <= last_time <= MAX_TIMESTAMP
            else None
        )

    def _is_followed_by_gap(self, index: int) -> bool:
        """Return whether journal records are missing between the file at `index` and the next one."""
        for later_index, entry, _ in self._log.entries.read_entries(index + 1, self._receipted_size):
            if not (sends := self._sends_by_index.get(later_index)):
                return True
            if isinstance(entry, ReleaseEntry) and entry.file:
                if any(send.chunk_ranges for send in sends):
                    return False
                receipts = self._receipts.list_earliest(self._generation, later_index)
                is_declined = bool(receipts) and _is_declined(later_index, receipts[0])
                if not (is_declined or self._waivers.list_waivers(later_index, entry)):
                    return True
        return self._is_ended  # A restore ended the generation.

    def _compute_repeated_size(self, start: int, time: int) -> int:
        """Return the index below which a delivery from `start` at `time` repeats what a shard had stored."""
        return max(
            (
                send.end
                for send in self._sends
                if send.start > start and send.first_time < time - MAX_CLOCK_SKEW_SECONDS
            ),
            default=0,
        )

    @functools.cached_property
    def _sends_by_index(self) -> dict[int, list[PayloadSend]]:
        sends = collections.defaultdict(list)
        for send in self._sends:
            for index in range(max(send.start, self._decided_size), min(send.end, self._log.size)):
                sends[index].append(send)
        return sends

    def _list_payload_sends(self, index: int, entry: ReleaseEntry) -> list[PayloadSend]:
        return [
            send
            for send in self._sends_by_index.get(index, ())
            if bool(send.chunk_ranges) == bool(entry.file) and not send.omits_payload(index)
        ]

    def _list_deliveries(self, index: int, receipt: VerifiedReceipt) -> list[PayloadSend]:
        """Return the sends of entry `index` to the shard that signed `receipt`."""
        sends = self._sends_by_index.get(index, ())
        return [send for send in sends if not send.chunk_ranges and send.mirror_key == receipt.mirror_key]

    def _list_complete_uploads(
        self, index: int, entry: ReleaseEntry, receipt: VerifiedReceipt
    ) -> list[PayloadSend]:
        """Return the uploads to the receipt's shard before any refill of it, if they have every chunk."""
        times = (send.first_time for send in self._list_deliveries(index, receipt))
        refill_time = min(
            (time for time in times if time > receipt.time + MAX_CLOCK_SKEW_SECONDS), default=math.inf
        )
        uploads = [
            send
            for send in self._list_payload_sends(index, entry)
            if send.mirror_key == receipt.mirror_key and send.first_time < refill_time
        ]
        return (
            uploads if _covers_file([each for send in uploads for each in send.chunk_ranges], entry) else []
        )


class _Waivers:
    """The losses, erasures and retention periods that apply to the releases of one generation."""

    def __init__(self, site: SiteHistory, generation: int, journal_time: int) -> None:
        self._losses: dict[int, _Waiver] = {}
        self._policies: list[tuple[_Waiver, ErasurePolicy]] = []  # After each command that changes it.
        time, policy = 0, ErasurePolicy()
        for number, log in site.copies.items():
            for index, entry in log.control_entries.items() if number >= generation else ():
                # A successor's first entries have no time, and repeat commands that may have been lost.
                waiver = _Waiver(entry.time or time, (number, index))
                if isinstance(entry, PayloadLostEntry) and entry.generation == generation:
                    self._losses.setdefault(entry.index, waiver)
                if policy != (policy := log.snapshots[index].erasure_policy):
                    self._policies.append((waiver, policy))
            time = max(time, log.state.time)
        self._policy = combine_erasure_policies(policy for _, policy in self._policies)
        if self._policy and (log := site.newest_copy or site.copies[generation]):
            time = max(time, log.read_witness_time(), journal_time + MAX_RECORD_AGE_SECONDS)
        self._max_time = time + MAX_CLOCK_SKEW_SECONDS  # No receipt so far was signed later.
        self._list_erasures = functools.cache(self._compute_erasures)

    def list_waivers(self, index: int, entry: ReleaseEntry) -> list[_Waiver]:
        waivers = self._list_erasures(entry.get_first_window(), entry.window) if self._policy else []
        return [*waivers, self._losses[index]] if entry.file and index in self._losses else waivers

    def is_erased_before_loss(self, index: int, entry: ReleaseEntry) -> bool:
        if (loss := self._losses.get(index)) is None or loss.position is None:
            return False
        return any(
            each.position < loss.position if each.position else each.time <= loss.time
            for each in self.list_waivers(index, entry)
        )

    def _compute_erasures(self, first_window: datetime.date | None, window: datetime.date) -> list[_Waiver]:
        def is_erased(policy: ErasurePolicy) -> bool:
            return any(each.matches_release(first_window, window, "") for each in policy.ranges)

        waivers = []
        if is_erased(self._policy):
            waivers.append(next(waiver for waiver, policy in self._policies if is_erased(policy)))
        day = (window - convert_to_date(0)).days
        end_times = (
            max(waiver.time, (day + rule.days + 1) * SECONDS_PER_DAY)
            for waiver, policy in self._policies
            for rule in policy.retention_rules
            if window <= rule.last_window
        )
        if (end_time := min(end_times, default=math.inf)) <= self._max_time:
            waivers.append(_Waiver(end_time))
        return waivers


def list_unerased_losses(site: SiteHistory) -> list[Position]:
    """Omit the losses that follow their release's erasure. A refilled gate logs one for each erased file."""
    get_waivers = functools.cache(lambda generation: _Waivers(site, generation, 0))
    return [
        (generation, index)
        for generation, index in list_lost_positions(site)
        if isinstance(entry := site.copies[generation].entries.read_entry(index), ReleaseEntry)
        and not get_waivers(generation).is_erased_before_loss(index, entry)
    ]


def _covers_file(chunk_ranges: list[Range], entry: ReleaseEntry) -> bool:
    return entry.payload_file is not None and merge_ranges(chunk_ranges) == [
        (0, 0, entry.payload_file.chunk_count)
    ]


def _is_declined(index: int, receipt: VerifiedReceipt) -> bool:
    return receipt.declined_start is not None and receipt.declined_start <= index


def _may_answer(receipt: VerifiedReceipt, send: PayloadSend) -> bool:
    max_time = send.last_time + send.may_repeat * MAX_RECORD_AGE_SECONDS + MAX_CLOCK_SKEW_SECONDS
    return send.first_time - MAX_CLOCK_SKEW_SECONDS <= receipt.time <= max_time


def _is_dated_by_receipt(entry: ReleaseEntry, receipt: VerifiedReceipt) -> bool:
    """A payload inside its entry arrived between the two times."""
    return not entry.file and receipt.time - entry.time <= MAX_CLOCK_SKEW_SECONDS


def _extend_ranges(ranges: list[Range], item: Range) -> None:
    ranges[-1:] = merge_ranges([*ranges[-1:], item])


def _find_first_dated_index(log: SiteCopy, moves: list[tuple[int, str]], receipt: VerifiedReceipt) -> float:
    """Return the first index whose payload no other shard can have had before `receipt`."""
    # A former shard may have received the entries before `move_index` earlier than this receipt's time.
    move_index, mirror_key = max((move for move in moves if move[0] < receipt.size), default=(0, None))
    # The gate completes a former shard's copy after the move, when the next shard has the entries.
    is_after_move = any(
        index >= receipt.size and log.control_entries[index].time < receipt.time for index, _ in moves
    )
    return move_index + 1 if receipt.mirror_key == mirror_key and not is_after_move else math.inf


def _list_moves(log: SiteCopy) -> list[tuple[int, str]]:
    """Return the index and the shard's key of each entry that names another shard, starting with genesis."""
    moves: list[tuple[int, str]] = []
    for index, ledger in log.snapshots.items():
        if isinstance(log.control_entries[index], GenesisEntry | RosterEntry):
            mirror = ledger.chain.roster.mirror
            if mirror is not None and (not moves or moves[-1][1] != mirror.key):
                moves.append((index, mirror.key))
    return moves
