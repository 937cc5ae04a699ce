"""The statistics of a range of versions, each recomputed and checked against its manifest."""

import functools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from egressgate.aggregator.erased_inputs import ErasedInputs
from egressgate.aggregator.inspection import open_recomputation
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.session import Session
from egressgate.errors import InputError
from egressgate.lineage.ratios import PooledRatio, compute_pooled_ratio, find_named_digests, pair_releases
from egressgate.lineage.release_table import Definitions
from egressgate.lineage.statistics import DistinctStatistic, PooledStatistic
from egressgate.lineage.stripes import RunScan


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
    if same_names := [name for name, other in ratios if name == other]:
        raise InputError(f"a ratio needs two different queries, not {same_names[0]} twice")
    # By definition digest and cadence.
    statistics: defaultdict[tuple[str, str], DistinctStatistic] = defaultdict(
        lambda: DistinctStatistic(include_wide_values=include_wide_values)
    )
    # By the queries' names, their definitions' digests and their cadence.
    pairs: defaultdict[tuple[tuple[str, str], str, str, str], list[DistinctStatistic]] = defaultdict(
        lambda: [DistinctStatistic(include_wide_values=include_wide_values) for _ in range(2)]
    )
    # A name stands for its definition, whatever another site or another version calls that.
    named_digests: dict[str, set[str]] = {name: set() for names in ratios for name in names}

    async def add_pairs(definitions: Definitions, version: int, run_scan: RunScan) -> None:
        for names in dict.fromkeys(ratios):
            for numerator, denominator in pair_releases(definitions, *map(named_digests.__getitem__, names)):
                totals = pairs[names, numerator.digest, denominator.digest, numerator.query.cadence]
                await totals[0].add_releases(numerator, version, run_scan)
                await totals[1].add_releases(denominator, version, run_scan)

    locations = await locate_sites(session)  # Once, because it waits for each unreachable shard.
    versions, release_count = range(first_version, last.version + 1), 0
    earlier_digests, has_later_name = set[str](), False
    erased_inputs: list[ErasedInputs] = []
    open_version = functools.partial(
        open_recomputation, session, locations=locations, allows_erased=allow_partial
    )
    for version in versions:
        async with open_version(version) as (result, definitions, run_scan):
            release_count += sum(len(definition.rows) for definition in definitions.values())
            erased_inputs += result.erased_inputs
            for digest, definition in definitions.items():
                if include_updates or definition.query.kind != "vector_sum":
                    for part in definition.split_by_cadence():
                        await statistics[digest, part.query.cadence].add_releases(part, version, run_scan)
            for name, digests in named_digests.items():
                new_digests = find_named_digests(definitions, name) - digests
                has_later_name |= not new_digests.isdisjoint(earlier_digests)
                digests.update(new_digests)
            earlier_digests.update(definitions)
            await add_pairs(definitions, version, run_scan)
    if has_later_name:  # The pairs lack the releases from before a query got its name.
        pairs.clear()
        for version in versions:
            async with open_version(version) as (_, definitions, run_scan):
                await add_pairs(definitions, version, run_scan)
    if missing := set(ratios) - {key[0] for key in pairs}:
        names = min(missing)
        if named_digests[names[0]] & named_digests[names[1]]:
            raise InputError(
                f"a ratio needs two different queries; {' and '.join(names)} have one definition"
            )
        raise InputError(f"no site has releases of both {' and '.join(names)} for one window and cadence")
    return StatisticsExport(
        first_version=first_version,
        version=last.version,
        label=last.label,
        enrolled_site_count=result.site_count,
        release_count=release_count,
        erased_inputs=tuple(erased_inputs),
        statistics=[item.get_statistic() for item in statistics.values()],
        ratios=[
            compute_pooled_ratio(key[0], numerator.get_statistic(), denominator.get_statistic())
            for key, (numerator, denominator) in pairs.items()
        ],
    )
