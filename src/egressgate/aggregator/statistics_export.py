"""The statistics of a range of versions, each checked against its manifest, or of the unmerged releases."""

import functools
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from egressgate.aggregator.erased_inputs import ErasedInputs
from egressgate.aggregator.inspection import open_recomputation
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.merge_computation import find_inherited_recipe
from egressgate.aggregator.merge_source import create_reads, read_new_releases
from egressgate.aggregator.release_reader import open_release_store
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.aggregator.stripe_reader import run_scan as scan_payloads
from egressgate.aggregator.version_attempt import start_attempt
from egressgate.errors import InputError, UnavailableError
from egressgate.lineage.manifest import compute_staleness
from egressgate.lineage.merge import resolve_recipe, screen_updates
from egressgate.lineage.model_file import EMPTY_MODEL_FILES
from egressgate.lineage.ratios import PooledRatio, compute_pooled_ratio, find_named_digests, pair_releases
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definitions, sort_definitions
from egressgate.lineage.statistics import DistinctStatistic, PooledStatistic
from egressgate.lineage.stripes import RunScan
from egressgate.lineage.version_builder import select_permitted_releases


@dataclass(frozen=True, slots=True)
class StatisticsExport:
    first_version: int
    version: int  # The last one, which `label` and `enrolled_site_count` describe.
    label: str
    enrolled_site_count: int
    release_count: int
    statistics: list[PooledStatistic]
    ratios: list[PooledRatio]
    erased_inputs: tuple[ErasedInputs, ...] = ()  # If there are any, every figure above omits them.
    dropped_sites: tuple[str, ...] = ()  # Likewise: removed sites whose enrolments are gone.
    is_pending: bool = False  # No version has these releases yet, and `version` is the next number.
    deferred_sites: dict[str, str] = field(default_factory=dict)  # Why pending figures omit each of them.


async def export_statistics(
    session: Session,
    first_version: int | None = None,
    last_version: int | None = None,
    ratios: Sequence[tuple[str, str]] = (),
    *,
    include_updates: bool = False,
    include_wide_values: bool = False,
    allow_partial: bool = False,
) -> StatisticsExport:
    """Combine the versions from `first_version` to `last_version`, one at a time.

    The last is the newest by default, and the first is the last. `ratios` holds pairs of query names.
    An update of more than 65,536 values lists them only with `include_wide_values`.
    A version with erased inputs raises `NotFoundError`, unless `allow_partial` is set.
    """
    history = await session.model_log_client.fetch_history()
    last = history.get_version(last_version).manifest
    first_version = (
        last.version if first_version is None else history.get_version(first_version).manifest.version
    )
    if first_version > last.version:
        raise InputError(f"the first version, {first_version}, is after the last, {last.version}")
    totals = _PooledTotals(ratios, include_updates=include_updates, include_wide_values=include_wide_values)
    locations = await locate_sites(session)  # Once, because it waits for each unreachable shard.
    versions = range(first_version, last.version + 1)
    erased_inputs: list[ErasedInputs] = []
    dropped_sites: set[str] = set()
    open_version = functools.partial(
        open_recomputation, session, locations=locations, allows_erased=allow_partial
    )
    for version in versions:
        async with open_version(version) as (result, definitions, run_scan):
            erased_inputs += result.erased_inputs
            dropped_sites.update(result.dropped_sites)
            await totals.add_releases(definitions, version, run_scan)
    if totals.has_later_name:  # The pairs lack the releases from before a query got its name.
        totals.pairs.clear()
        for version in versions:
            async with open_version(version) as (_, definitions, run_scan):
                await totals.add_pairs(definitions, version, run_scan)
    return StatisticsExport(
        first_version=first_version,
        version=last.version,
        label=last.label,
        enrolled_site_count=result.site_count,
        release_count=totals.release_count,
        erased_inputs=tuple(erased_inputs),
        dropped_sites=tuple(sorted(dropped_sites)),
        statistics=totals.list_statistics(),
        ratios=totals.list_ratios(),
    )


async def export_pending_statistics(
    session: Session,
    ratios: Sequence[tuple[str, str]] = (),
    *,
    include_updates: bool = False,
    include_wide_values: bool = False,
) -> StatisticsExport:
    """Like `export_statistics`, for the delivered releases that the next merge would use. Change nothing."""
    totals = _PooledTotals(ratios, include_updates=include_updates, include_wide_values=include_wide_values)
    with open_release_store() as store:
        async with session.limit_duration("reading the pending releases"):
            attempt = await start_attempt(session, history := await session.model_log_client.fetch_history())
            # Only the limit on staleness matters, which is the default if every merge is reverted.
            recipe = await find_inherited_recipe(session, history) or Recipe()
            reads = await create_reads(session, attempt, recipe)
            source = await read_new_releases(session, attempt, store, reads, recipe, (), None)
            if attempt.deferrals and not source.definitions:  # Unknown is not absent.
                site, error = min(attempt.deferrals.items())
                raise UnavailableError(f"no pending release was read, and {site} is deferred: {error}")
            recipe = resolve_recipe(recipe, source.definitions, history.manifests)
            removed_sites = select_removed_sites(session.model_log_client.history_chain, attempt.cursors)
            selection = select_permitted_releases(source, removed_sites, recipe)
            staleness = compute_staleness(history.manifests, attempt.version - 1, recipe.algorithm)
            screen_updates(selection, EMPTY_MODEL_FILES.model, recipe, staleness, math.inf, source.allowances)
            scan_source = functools.partial(scan_payloads, session, source)
            await totals.add_releases(
                sort_definitions(selection.definitions.values()), attempt.version, scan_source
            )
    return StatisticsExport(
        first_version=attempt.version,
        version=attempt.version,
        label="pending",
        enrolled_site_count=len(attempt.cursors),
        release_count=totals.release_count,
        statistics=totals.list_statistics(),
        ratios=totals.list_ratios(),
        is_pending=True,
        deferred_sites=attempt.deferred_sites,
    )


class _PooledTotals:
    """The statistics and the ratios of the releases that were added, one version's at a time."""

    def __init__(
        self, ratios: Sequence[tuple[str, str]], *, include_updates: bool, include_wide_values: bool
    ) -> None:
        if same_names := [name for name, other in ratios if name == other]:
            raise InputError(f"a ratio needs two different queries, not {same_names[0]} twice")
        create_statistic = functools.partial(DistinctStatistic, include_wide_values=include_wide_values)
        self.release_count = 0
        self.has_later_name = False
        # By the queries' names, their definitions' digests and their cadence.
        self.pairs: defaultdict[tuple[tuple[str, str], str, str, str], list[DistinctStatistic]] = defaultdict(
            lambda: [create_statistic(), create_statistic()]
        )
        self._ratios = list(dict.fromkeys(ratios))
        self._include_updates = include_updates
        # By definition digest and cadence.
        self._statistics: defaultdict[tuple[str, str], DistinctStatistic] = defaultdict(create_statistic)
        # A name stands for its definition, whatever another site or another version calls that.
        self._named_digests: dict[str, set[str]] = {name: set() for names in ratios for name in names}
        self._earlier_digests: set[str] = set()

    async def add_releases(self, definitions: Definitions, version: int, run_scan: RunScan) -> None:
        self.release_count += sum(len(definition.rows) for definition in definitions.values())
        for digest, definition in definitions.items():
            if self._include_updates or definition.query.kind != "vector_sum":
                for part in definition.split_by_cadence():
                    await self._statistics[digest, part.query.cadence].add_releases(part, version, run_scan)
        for name, digests in self._named_digests.items():
            new_digests = find_named_digests(definitions, name) - digests
            self.has_later_name |= not new_digests.isdisjoint(self._earlier_digests)
            digests.update(new_digests)
        self._earlier_digests.update(definitions)
        await self.add_pairs(definitions, version, run_scan)

    async def add_pairs(self, definitions: Definitions, version: int, run_scan: RunScan) -> None:
        for names in self._ratios:
            digests = (self._named_digests[name] for name in names)
            for numerator, denominator in pair_releases(definitions, *digests):
                totals = self.pairs[names, numerator.digest, denominator.digest, numerator.query.cadence]
                await totals[0].add_releases(numerator, version, run_scan)
                await totals[1].add_releases(denominator, version, run_scan)

    def list_statistics(self) -> list[PooledStatistic]:
        return [item.get_statistic() for item in self._statistics.values()]

    def list_ratios(self) -> list[PooledRatio]:
        if missing := set(self._ratios) - {key[0] for key in self.pairs}:
            names = min(missing)
            if self._named_digests[names[0]] & self._named_digests[names[1]]:
                raise InputError(
                    f"a ratio needs two different queries; {' and '.join(names)} have one definition"
                )
            raise InputError(f"no site has releases of both {' and '.join(names)} for one window and cadence")
        return [
            compute_pooled_ratio(key[0], numerator.get_statistic(), denominator.get_statistic())
            for key, (numerator, denominator) in self.pairs.items()
        ]
