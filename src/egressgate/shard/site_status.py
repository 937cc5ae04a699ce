"""Judges one site's window from its mirrors, by the policy of that window's night.

The night is the UTC day after the window, on which `releaser serve` sends it. A ledger keeps only the present
policy, so the rest comes from the leaves.
"""

import asyncio
import bisect
import contextlib
import datetime
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from egressgate.api import vendor
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.cadence import WeeklyRows, compute_first_window, list_due_names, list_week_days
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.erasure import combine_erasure_policies
from egressgate.ledger.log_state import Leaf, RosterEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.usage import find_withdrawal
from egressgate.privacy.plan import Query, decode_plan
from egressgate.shard.file_quorum import CompleteSizes
from egressgate.shard.records import MirrorLeaves
from egressgate.shard.replica import ShardReplica
from egressgate.shard.segments import Segment
from egressgate.shard.snapshot import MirrorState, Snapshot
from egressgate.shard.store import apply_leaves_in_steps

_STATES_BY_REFUSAL: dict[str, vendor.WindowState] = {
    "closed": "closed",
    "paused": "paused",
    "budget": "out-of-budget",
    "payload-cap": "out-of-budget",
    "closed-window": "out-of-budget",  # A recovery forfeited it.
}

SiteMirror = MirrorState[SiteLedger]


class _Releases(NamedTuple):
    """Those of one window, in log order."""

    plan_digests: list[str]
    arrival_times: dict[str, int | None]  # By query name. None if a former shard was the first to get it.
    outstanding_queries: list[str]
    lost_queries: list[str]
    erased_queries: list[str]  # Nothing shows that their payloads arrived before.
    base_versions: set[int]


async def build_window_status(
    replica: ShardReplica, snapshot: Snapshot, window: datetime.date
) -> vendor.WindowStatus:
    """Return the status, without conflicts. A majority holds `snapshot`."""
    if not (mirrors := snapshot.list_site_mirrors()):
        return vendor.WindowStatus(state="not-joined")
    history = _SiteHistory(replica, mirrors, window)
    ledger = mirrors[-1].ledger.advance_time(history.now_seconds)
    sizes = await replica.file_quorum.confirm_sizes(snapshot)
    file_refusals = [
        replica.quota.find_file_refusal(snapshot.key, (mirror.generation, sizes[mirror.origin].majority))
        for mirror in mirrors
    ]
    releases = await history.find_releases(snapshot, sizes)
    plan_digests, arrivals, outstanding_queries, lost_queries, erased_queries, base_versions = releases
    incomplete_queries = {*outstanding_queries, *lost_queries}

    def list_missing(plan: bytes | None) -> list[str]:
        return [query for query in _list_queries(plan, window) if query not in (*arrivals, *erased_queries)]

    # 1. The plan is that of the releases, or else that of the night.
    if plan_digests:
        digests = dict.fromkeys(reversed(plan_digests))
        plan = min(
            map(replica.store.find_plan, digests),
            key=lambda plan: len(set(list_missing(plan)) - incomplete_queries),
        )
    else:
        plan = (await history.find_policy(())).plan

    # 2. The reason for each query that has no release.
    state: vendor.WindowState = "erased" if erased_queries else "delivered"
    formerly_weekly = await history.find_formerly_weekly(plan, set(list_missing(plan)) - incomplete_queries)
    due_queries = [name for name in _list_queries(plan, window) if name not in formerly_weekly]
    missing = [name for name in list_missing(plan) if name in due_queries]
    if missing or not (arrivals or erased_queries):
        queries = decode_plan(plan).queries_by_name if plan else {}
        withdrawn = await history.find_withdrawn([queries[name] for name in missing])
        missing = [name for name in missing if name not in withdrawn]
        if withdrawn and not missing:
            state = "withdrawn"
        elif incomplete_queries.intersection(missing):
            state = "partial"
        elif refusal := await history.find_refusal(missing or list(queries)):
            state = refusal
        elif plan_digests:
            state = "partial"
        elif not await history.has_joined():
            state = "not-joined"
        elif missing or plan is None:  # Otherwise no query is due.
            state = "missing"
    ordinals = [max(mirror.ledger.released_queries) for mirror in mirrors if mirror.ledger.released_queries]
    return vendor.WindowStatus(
        state=state,
        delivered_count=len(arrivals.keys() & due_queries),
        query_count=len(due_queries),
        plan_sha256=compute_digest(ledger.plan) if ledger.plan else None,
        next_plan_sha256=compute_digest(ledger.next_plan) if ledger.next_plan else msgspec.UNSET,
        rho_remaining=ledger.period.rho_cap - ledger.period.rho_spent if ledger.period else None,
        last_delivery_time=max(mirror.receipt_time for mirror in mirrors),
        arrival_time=max(filter(None, arrivals.values()), default=None),
        missing_queries=[
            name for name in missing if name not in incomplete_queries and state != "not-joined"
        ],
        outstanding_queries=outstanding_queries or msgspec.UNSET,
        lost_queries=lost_queries or msgspec.UNSET,
        erased_queries=erased_queries or msgspec.UNSET,
        file_refusal=next(filter(None, file_refusals), msgspec.UNSET),
        last_window=datetime.date.fromordinal(max(ordinals)) if ordinals else None,
        log_format=ledger.log_format,
        base_versions=sorted(base_versions) or msgspec.UNSET,
    )


async def find_base_versions(replica: ShardReplica, snapshot: Snapshot, window: datetime.date) -> set[int]:
    """Return those that the releases of `window` name."""
    history = _SiteHistory(replica, snapshot.list_site_mirrors(), window)
    return {
        entry.base_version async for *_, entry in history.iterate_releases() if entry.base_version is not None
    }


def _list_queries(plan: bytes | None, window: datetime.date) -> list[str]:
    return list_due_names(decode_plan(plan), window) if plan else []


class _Policy(NamedTuple):
    plan: bytes | None
    ledger: SiteLedger | None  # None if later releases show that nothing forbade the queries.


class _SiteHistory:
    """Reads what one site has logged about one window. Other tasks run between any two records."""

    def __init__(self, replica: ShardReplica, mirrors: Sequence[SiteMirror], window: datetime.date) -> None:
        self.now_seconds = max(replica.get_time_seconds(), mirrors[-1].ledger.time)
        self._replica = replica
        self._rebuild_count = replica.log.derived.rebuild_count
        self._mirrors = mirrors
        self._window = window
        self._start_seconds = (window - convert_to_date(0)).days * SECONDS_PER_DAY
        self._night_end_seconds = self._start_seconds + 2 * SECONDS_PER_DAY
        self._replayed_ledgers: dict[tuple[str, int], SiteLedger] = {}  # By origin and size.
        self._epoch_ranges: dict[
            str, tuple[int, int, int]
        ] = {}  # By origin: a start, an end and their epoch.

    async def find_releases(self, snapshot: Snapshot, sizes: Mapping[str, CompleteSizes]) -> _Releases:
        """A release has arrived once a majority holds its payload and every earlier one."""
        releases = _Releases([], {}, [], [], [], set())
        async for mirror, record, leaf_index, entry in self.iterate_releases():
            releases.plan_digests.append(entry.plan_sha256)
            if entry.base_version is not None:
                releases.base_versions.add(entry.base_version)
            # A refilled gate also logs the loss of each erased file.
            if leaf_index in record.omitted_indexes or await self._may_lack_payload(
                snapshot.key, mirror, record, entry
            ):
                releases.erased_queries.append(entry.query)
            elif entry.file and not snapshot.is_file_needed(mirror.generation, leaf_index):
                releases.lost_queries.append(entry.query)
            elif leaf_index < sizes[mirror.origin].majority:
                is_copy = await self._was_logged_for_other_shard(mirror, leaf_index)
                releases.arrival_times[entry.query] = None if is_copy else record.time
            else:
                releases.outstanding_queries.append(entry.query)
        return releases

    async def iterate_releases(self) -> AsyncIterator[tuple[SiteMirror, MirrorLeaves, int, ReleaseEntry]]:
        """Yield each release of the window, with its mirror, its record and its leaf's index."""
        for mirror in self._mirrors:
            pending = {
                name for name in mirror.ledger.query_bits if mirror.ledger.is_released(self._window, name)
            }
            index = await self._find_index(mirror, self._start_seconds) if pending else 0
            while pending:
                record = await self._read_record(mirror, index)
                for leaf_index, leaf in enumerate(record.leaves[index - record.start :], index):
                    entry = SiteLedger.decode_entry(leaf.entry)
                    if isinstance(entry, ReleaseEntry) and entry.window == self._window:
                        yield mirror, record, leaf_index, entry
                        pending.discard(entry.query)
                index = record.start + len(record.leaves)

    async def _was_logged_for_other_shard(self, mirror: SiteMirror, index: int) -> bool:
        """Return whether the roster in force at leaf `index` names another shard than this one."""
        chain, shard = mirror.ledger.chain, self._replica.settings.shard
        if all(each.shard == shard for each in chain.list_mirrors()):
            return False
        start, end, epoch = self._epoch_ranges.get(mirror.origin, (0, 0, 0))
        if not start <= index < end:
            end, epoch = await self._find_epoch_end(mirror, index)
            self._epoch_ranges[mirror.origin] = index, end, epoch
        return (named_mirror := chain.rosters[epoch].mirror) is not None and named_mirror.shard != shard

    async def _find_epoch_end(self, mirror: SiteMirror, start: int) -> tuple[int, int]:
        """Return the index of the next roster entry, or the log's size, and the epoch at `start`."""
        chain, index = mirror.ledger.chain, start
        async with contextlib.aclosing(self._iterate_leaves(mirror, start, mirror.ledger.size)) as pages:
            async for leaves in pages:
                for leaf in leaves:
                    if isinstance(entry := SiteLedger.decode_entry(leaf.entry), RosterEntry):
                        return index, chain.notes.index(entry.roster) - 1
                    index += 1
        return index, chain.roster.epoch

    async def _may_lack_payload(
        self, key: str, mirror: SiteMirror, record: MirrorLeaves, entry: ReleaseEntry
    ) -> bool:
        """Return whether the payload of `entry` is erased, and may have been so before its delivery."""
        windows = (entry.get_first_window(), entry.window)
        erased = self._replica.store.erasures.get_selection(key, mirror.generation).windows
        if not erased.matches_release(*windows):
            return False
        if entry.file:  # No record has the time at which a file arrived.
            return True
        policies = []
        for each in self._mirrors[self._mirrors.index(mirror) :]:
            record_end = record.start + len(record.leaves) if each is mirror else 0
            size = max(record_end, await self._find_index(each, record.time + 1))
            policies.append((await self._replay_ledger(each, size)).erasure_policy)
        date = convert_to_date(record.time + MAX_CLOCK_SKEW_SECONDS)
        return combine_erasure_policies(policies).select_windows(date).matches_release(*windows)

    async def find_formerly_weekly(self, encoded_plan: bytes | None, names: set[str]) -> set[str]:
        """Return those of `names` that the gate refuses, because an earlier plan made their rows weekly."""
        if encoded_plan is None or not names:
            return set()
        # A Sunday's directory can have been written at any time since its Monday began.
        week = list_week_days(self._window)
        day_offsets = range(1 - len(week), 2) if self._window == week[-1] else [1]
        earlier_plans = {
            (await self.find_policy((), self._start_seconds + offset * SECONDS_PER_DAY)).plan
            for offset in day_offsets
        }
        plan = decode_plan(encoded_plan)
        return {
            name
            for earlier_plan in filter(None, earlier_plans - {encoded_plan})
            for name in names
            if WeeklyRows(decode_plan(earlier_plan)).includes_query(plan, plan.get_query(name))
        }

    async def find_withdrawn(self, queries: Sequence[Query]) -> set[str]:
        """Return the names of those `queries` of whose days the owner has withdrawn any."""
        if not queries:
            return set()
        window = self._window
        first_windows = {query.name: compute_first_window(query.cadence, window) for query in queries}
        withdrawals = await self._list_withdrawals(min(each or window for each in first_windows.values()))
        return {
            name
            for name, first_window in first_windows.items()
            if any(each.matches_release(first_window, window, name) for each in withdrawals)
        }

    async def _list_withdrawals(self, first_window: datetime.date) -> list[Withdraw]:
        """Return those since `first_window` began, each ending by its date. No earlier one covers it."""
        withdrawals, start_seconds = [], (first_window - convert_to_date(0)).days * SECONDS_PER_DAY
        for mirror in self._mirrors:
            # The commands that a successor repeats have no time, and cover only the windows that it closed.
            is_closed = first_window <= (mirror.ledger.closed_through or datetime.date.min)
            start = 0 if is_closed else await self._find_index(mirror, start_seconds)
            async for leaves in self._iterate_leaves(mirror, start, mirror.ledger.size):
                withdrawals += [
                    action.limit_range(convert_to_date(entry.time)) if entry.time else action
                    for entry in (SiteLedger.decode_entry(leaf.entry) for leaf in leaves if not leaf.payload)
                    if (action := find_withdrawal(entry)) is not None
                ]
        return withdrawals

    async def has_joined(self) -> bool:
        """Return whether the log had more than its genesis entry, which has no time, by the window's end."""
        return await self._find_index(self._mirrors[0], self._start_seconds + SECONDS_PER_DAY) > 1

    async def find_refusal(self, queries: Sequence[str]) -> vendor.WindowState | None:
        """Return the state for which the site's own ledger refused one of `queries` at the deadline.

        The deadline is the night's end, or the window's end if the budget at the night's end has no lookback.
        """
        window_end_seconds = self._night_end_seconds - SECONDS_PER_DAY
        is_admitted = (await self.find_policy(queries)).ledger is None
        if is_admitted and await self._find_refusal_at(queries, window_end_seconds) is None:
            return None  # Neither deadline has a refusal, so no replay is needed to select one.
        ledger = (await self.find_policy(None)).ledger
        has_lookback = ledger is None or ledger.budget is None or ledger.budget.lookback_days > 0
        return await self._find_refusal_at(
            queries, self._night_end_seconds if has_lookback else window_end_seconds
        )

    async def _find_refusal_at(self, queries: Sequence[str], end_seconds: int) -> vendor.WindowState | None:
        if (ledger := (await self.find_policy(queries, end_seconds)).ledger) is None:
            return None
        for query in queries:
            try:
                ledger.verify_admission(self._window, query, min(self.now_seconds, end_seconds - 1))
            except VerificationError as error:
                if error.check in _STATES_BY_REFUSAL:
                    return _STATES_BY_REFUSAL[error.check]
        return None

    async def find_policy(self, queries: Sequence[str] | None, end_seconds: int | None = None) -> _Policy:
        """Return the policy for `queries` at `end_seconds` (default: the night's end), or the present one.

        If `queries` is None, the policy always has a ledger.
        """
        end_seconds = end_seconds or self._night_end_seconds
        mirror, time_seconds = self._mirrors[0], min(self.now_seconds, end_seconds - 1)
        for successor in self._mirrors[1:]:
            # A closed successor opens no period, and the commands that it repeats have no time.
            start_date = successor.ledger.closed_through or convert_to_date(
                (await self._read_record(successor, 0)).time
            )
            mirror = successor if start_date < convert_to_date(end_seconds) else mirror
        if (size := await self._find_index(mirror, end_seconds)) == mirror.ledger.size:
            return _Policy((ledger := mirror.ledger.advance_time(time_seconds)).plan, ledger)
        if queries is not None and (plan_sha256 := await self._find_admitting_plan(mirror, size, queries)):
            return _Policy(self._replica.store.find_plan(plan_sha256), None)
        ledger = (await self._replay_ledger(mirror, size)).advance_time(time_seconds)
        return _Policy(ledger.plan, ledger)

    async def _replay_ledger(self, mirror: SiteMirror, size: int) -> SiteLedger:
        if size == mirror.ledger.size:
            return mirror.ledger
        if (ledger := self._replayed_ledgers.get(key := (mirror.ledger.chain.roster.origin, size))) is None:
            ledger = self._replayed_ledgers[key] = SiteLedger()
            async for leaves in self._iterate_leaves(mirror, 0, size):
                await apply_leaves_in_steps(ledger, leaves)
        return ledger

    async def _find_admitting_plan(
        self, mirror: SiteMirror, start: int, queries: Sequence[str]
    ) -> str | None:
        """Return the plan's digest, if the releases that directly follow `start` include all `queries`.

        Releases only reduce the budget, so the ledger at `start` admitted each of them too.
        """
        if self._window <= (mirror.ledger.closed_through or datetime.date.min):
            return None
        pending = set(queries)
        async with contextlib.aclosing(self._iterate_leaves(mirror, start, mirror.ledger.size)) as pages:
            async for leaves in pages:
                for leaf in leaves:
                    if not isinstance(entry := SiteLedger.decode_entry(leaf.entry), ReleaseEntry):
                        return None
                    pending.discard(entry.query)
                    if not pending:
                        return entry.plan_sha256
        return None

    async def _find_index(self, mirror: SiteMirror, time_seconds: int) -> int:
        """Return the number of entries before `time_seconds`, by an exponential search from the log's end."""
        size = high = mirror.ledger.size
        low = size if mirror.ledger.time < time_seconds else 0
        while low < high:
            record = await self._read_record(mirror, max(2 * high - size - 1, (low + high) // 2))
            earlier_count = bisect.bisect_left(
                record.leaves, time_seconds, key=lambda leaf: SiteLedger.decode_entry(leaf.entry).time
            )
            if earlier_count > 0:
                low = record.start + earlier_count
            if earlier_count < len(record.leaves):
                high = record.start + earlier_count
        return high

    async def _iterate_leaves(
        self, mirror: SiteMirror, start: int, end: int
    ) -> AsyncGenerator[list[Leaf], None]:
        segments = self._replica.store.segments.iterate_segments(mirror, start)
        while start < end:
            record = await self._read_next_record(segments)
            yield record.leaves[start - record.start : end - record.start]
            start = record.start + len(record.leaves)

    async def _read_record(self, mirror: SiteMirror, index: int) -> MirrorLeaves:
        return await self._read_next_record(self._replica.store.segments.iterate_segments(mirror, index))

    async def _read_next_record(self, segments: Iterator[Segment]) -> MirrorLeaves:
        await asyncio.sleep(0)
        log = self._replica.log
        if not log.is_loaded or log.derived.rebuild_count != self._rebuild_count:
            raise UnavailableError("this replica has rebuilt its state during the request")
        return self._replica.store.segments.read_segment(next(segments))
