"""Reads the entries before a site's cursors that decide whether its new releases may be used.

A gate releases each window once for each query name, so an update with a new name or cadence can repeat one
that is merged.
A predecessor log can be refilled after a version has read the withdrawals of its successor. And a version can
read a withdrawal in mid-week, before the weekly release that it covers. That search needs no predecessor
log, because a successor's ledger rejects each week that has a day of one.
"""

import datetime
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.api.vendor import READ_RANGES, LeafRange, RangesRequest
from egressgate.errors import FormatError, VerificationError
from egressgate.ledger.cadence import compute_first_window, list_covered_days
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.releases import EarlierUpdate, RangeVerifier, SiteReleases
from egressgate.lineage.usage import list_withdrawals
from egressgate.privacy.plan import Plan
from egressgate.tlog.merkle import Frontier
from egressgate.transport.group_client import ShardClient


class _EntryFields(msgspec.Struct):
    time: int
    # Only a release has a window.
    window: datetime.date | None = None
    first_window: datetime.date | None = None
    query: str = ""
    plan_sha256: str = ""


_decode_fields = msgspec.json.Decoder(_EntryFields).decode


@dataclass(slots=True)
class _Search:
    """A backward search in one generation of a site's log."""

    read: SiteRead
    generation: int
    digests: Mapping[datetime.date, set[str]]  # The definitions of the new updates, by each of their days.
    first_day: datetime.date  # Of those days, and of the days that the new weekly releases cover.
    releases: SiteReleases
    start: int  # Of the next page.
    end: int
    step: int  # The length of the page after it.


def list_update_digests(plan: Plan, names: Iterable[str]) -> list[str]:
    """Return the definition digests of the vector sums among the queries `names`."""
    queries = map(plan.queries_by_name.get, names)
    return [plan.definition_digests[query.name] for query in queries if query and query.kind == "vector_sum"]


class EarlierEntryReader:
    def __init__(
        self, group: ShardClient, load_plan: Callable[[str], Awaitable[Plan]], timeout_seconds: float
    ) -> None:
        self._group = group
        self._load_plan = load_plan
        self._timeout_seconds = timeout_seconds

    async def read_entries(self, sites: Sequence[tuple[SiteRead, RangeVerifier, SiteReleases]]) -> None:
        """Fill each site's fields of entries before the ranges, or set the `error` of its read."""
        searches = []
        for read, verifier, releases in sites:
            digests: defaultdict[int, dict[datetime.date, set[str]]] = defaultdict(dict)
            mondays: defaultdict[int, set[datetime.date]] = defaultdict(set)
            query_count = 0
            for (generation, window, plan_sha256, _), names in verifier.runs.items():
                plan = await self._load_plan(plan_sha256)
                query_count = len(plan.queries)
                for query in filter(None, map(plan.queries_by_name.get, names)):
                    if monday := compute_first_window(query.cadence, window):
                        mondays[generation].add(monday)
                    if read.includes_earlier_entries and query.kind == "vector_sum":
                        for day in list_covered_days(monday, window):
                            digests[generation].setdefault(day, set()).add(
                                plan.definition_digests[query.name]
                            )
            first_generation = min((run[0] for run in verifier.runs), default=len(read.cursors))
            for generation, cursor in enumerate(read.cursors):
                if (end := cursor.size) and generation > first_generation and read.includes_earlier_entries:
                    await self._read_withdrawals(read, generation, releases)
                if end and (days := [*(new := digests[generation]), *mondays[generation]]):
                    searches.append(
                        _Search(read, generation, new, min(days), releases, end - 1, end, query_count)
                    )
        while searches := [search for search in searches if search.end and search.read.error is None]:
            await self._advance_searches(searches)

    async def _read_withdrawals(self, read: SiteRead, generation: int, releases: SiteReleases) -> None:
        cursors = [Frontier()] * generation + [read.cursors[generation]]
        verifier = RangeVerifier(read.slot, [Frontier()] * len(cursors))
        try:
            async for _, _, leaves in self._read_ranges([(read, generation, 0, cursors[-1].size)]):
                verifier.add_leaves(generation, leaves)
            if read.error is None:
                roots = [cursor.compute_root() for cursor in cursors]
                earlier = verifier.verify_roots(roots)
                releases.earlier_withdrawals.extend(earlier.withdrawals)
                releases.lost_positions.update(earlier.lost_positions)
        except VerificationError as error:
            read.error = error

    async def _advance_searches(self, searches: Sequence[_Search]) -> None:
        """Read one page of each search. No root covers just these entries, so they can only exclude."""
        ranges = [(search.read, search.generation, search.start, search.end) for search in searches]
        for search in searches:
            search.start, search.end = max(0, search.start - search.step), search.start
            search.step *= 2
        async for range_index, start, leaves in self._read_ranges(ranges):
            try:
                await self._search_leaves(searches[range_index], start, leaves)
            except VerificationError as error:
                searches[range_index].read.error = error

    async def _search_leaves(self, search: _Search, start: int, leaves: Sequence[Leaf]) -> None:
        for index, leaf in enumerate(leaves, start):
            try:
                entry = _decode_fields(leaf.entry)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise FormatError(f"entry {index} is invalid: {error}") from error
            # Times never decrease, and no window is released before its date.
            if index == start and convert_to_date(entry.time) < search.first_day:
                search.end = 0
            if entry.window is None:
                entries = [(search.generation, index, SiteLedger.decode_entry(leaf.entry))]
                search.releases.week_withdrawals.extend(list_withdrawals(entries, is_before_ranges=True))
            elif days := search.digests.keys() & list_covered_days(entry.first_window, entry.window):
                for digest in list_update_digests(await self._load_plan(entry.plan_sha256), [entry.query]):
                    if any(digest in search.digests[day] for day in days):
                        search.releases.earlier_updates.append(
                            EarlierUpdate(search.generation, index, digest, entry.first_window, entry.window)
                        )

    async def _read_ranges(
        self, ranges: Sequence[tuple[SiteRead, int, int, int]]
    ) -> AsyncIterator[tuple[int, int, list[Leaf]]]:
        """For each (read, generation, start, end), yield its index, and the start and leaves of each part."""
        pending = {
            index: LeafRange(origin=read.enrolment.origin, generation=generation, start=start, end=end)
            for index, (read, generation, start, end) in enumerate(ranges)
        }
        while pending:
            request = RangesRequest(ranges=list(pending.values()))
            page = await self._group.call(READ_RANGES, request, self._timeout_seconds)
            for (index, item), leaves in zip(list(pending.items()), page.leaves or [[]], strict=False):
                if leaves:
                    yield index, item.start, leaves
                else:
                    ranges[index][0].record_missing_range(item)
                if 0 < len(leaves) < item.end - item.start:
                    pending[index] = replace(item, start=item.start + len(leaves))
                else:
                    del pending[index]


async def drop_excluded_updates(
    client: ModelLogClient, earlier_versions: Sequence[LoggedVersion], sites: Mapping[int, SiteReleases]
) -> None:
    """Remove from each site's `earlier_updates` those that their version excluded: a repeat of one is new."""
    pending = {slot: set(site.earlier_updates) for slot, site in sites.items() if site.earlier_updates}
    for version in reversed(earlier_versions):
        if not any(pending.values()):
            return
        for usage in (await client.fetch_usage(version)).sites:
            for update in list(pending.get(usage.slot, ())):
                if (usage_range := usage.ranges[update.generation]).start <= update.log_index:
                    pending[usage.slot].remove(update)
                    if any(exclusion.index == update.log_index for exclusion in usage_range.exclusions):
                        sites[usage.slot].earlier_updates.remove(update)
