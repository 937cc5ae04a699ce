"""The operations that read model versions: list, show, recompute, and export their statistics."""

import contextlib
import dataclasses
import datetime
import functools
from collections.abc import AsyncIterator, Callable, Iterable

from msgspec.structs import asdict, replace

from egressgate.aggregator.earlier_entries import drop_excluded_updates
from egressgate.aggregator.erased_inputs import ErasedInputs, refuse_missing_inputs, summarize_erased_inputs
from egressgate.aggregator.file_reader import limit_downloads
from egressgate.aggregator.inventory import SiteLocations, locate_sites
from egressgate.aggregator.lost_entries import LostEntriesError, check_lost_entries, select_former_shard
from egressgate.aggregator.lost_payloads import check_lost_payloads
from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.model_download import download_model
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.release_reader import open_release_store, read_releases
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.results import (
    ListedRelease,
    SiteSummary,
    VersionDetail,
    VersionSummary,
    summarize_version,
)
from egressgate.aggregator.session import Session
from egressgate.aggregator.stripe_reader import PayloadReadError, run_scan
from egressgate.aggregator.version_attempt import count_exclusions, open_parent
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.lineage.manifest import compute_staleness, decode_manifest, list_inheriting_versions
from egressgate.lineage.model_ledger import LoggedVersion, verify_sites
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definition, Definitions, ReleaseStore, sort_definitions
from egressgate.lineage.releases import DeferralAllowance
from egressgate.lineage.statistics import Statistic
from egressgate.lineage.stripes import RunScan, Scan, ScanResult
from egressgate.lineage.usage import ExclusionReason
from egressgate.lineage.usage_file import split_version
from egressgate.lineage.version_builder import MergeInput, VersionHeader, build_merge, build_payload
from egressgate.lineage.version_payload import FileVersion, FleetUsage
from egressgate.privacy.plan import Plan


@dataclasses.dataclass(frozen=True, slots=True)
class Recomputation:
    """A version that was rebuilt, bit for bit, from the releases that it lists.

    For an init or a publish, that shows only that it lists none: its weights cannot be recomputed.
    """

    summary: VersionSummary
    site_count: int  # Enrolled when the version was added.
    statistics: list[Statistic]
    # If there are any, nothing was rebuilt, and `statistics` is empty.
    erased_inputs: tuple[ErasedInputs, ...] = ()
    dropped_sites: tuple[str, ...] = ()  # Likewise. No shard serves their entries.


async def list_versions(session: Session) -> list[VersionSummary]:
    history = await session.model_log_client.fetch_history()
    return [summarize_version(item, history.get_state(item.entry.version)) for item in history.versions]


async def fetch_model(
    session: Session, version: int | None = None, *, query_name: str | None = None, plan: Plan | None = None
) -> bytes:
    """Return the safetensors file of `version`, or of the newest stable version.

    With `query_name`, it has that query's bfloat16 or float32 tensors under the plan's names. `plan`
    overrides the plans that the vendor and the sites have logged.
    """
    async with session.limit_duration("reading the model"):
        history = await session.model_log_client.fetch_history()
        return await download_model(session, history.select_model(version), query_name, plan)


async def describe_version(
    session: Session, version: int | None = None, *, include_releases: bool = False
) -> VersionDetail:
    async with session.limit_duration("reading the version"):
        history = await session.model_log_client.fetch_history()
        logged = history.get_version(version)
        payload = await session.model_log_client.fetch_usage(logged)
        detail = VersionDetail(
            **asdict(summarize_version(logged, history.get_state(logged.entry.version))),
            inherited_by=list_inheriting_versions(history.manifests, logged.manifest.version),
            sites=[
                SiteSummary(
                    site=usage.site, slot=usage.slot, release_count=usage.release_count, ranges=usage.ranges
                )
                for usage in payload.sites
            ],
        )
        if not include_releases:
            return detail
        previous = await _fetch_previous(session, history, logged)
        with open_release_store() as store:
            source = await _read_listed_ranges(session, history, logged, payload, previous, store)
            releases = _list_releases(payload, source)
    return replace(
        detail,
        releases=[release for release in releases if release.reason is None],
        excluded_releases=[release for release in releases if release.reason is not None],
        dropped_sites=_list_dropped_sites(payload, source),
    )


async def recompute_version(session: Session, version: int | None = None) -> Recomputation:
    """Rebuild `version`, or the newest, from the shards. Raises `VerificationError` if any bit differs."""
    async with open_recomputation(session, version) as (recomputation, *_):
        return recomputation


@contextlib.asynccontextmanager
async def open_recomputation(
    session: Session,
    version: int | None,
    locations: SiteLocations | None = None,
    *,
    allows_erased: bool = False,
) -> AsyncIterator[tuple[Recomputation, Definitions, RunScan]]:
    """Also yield the releases that the version used, and their reader. Both last until the block ends.

    If some are erased, raise `NotFoundError`, or with `allows_erased` yield the others.
    """
    moved_slots = set[int]()
    while True:  # Each pass reads one more site from a former shard.
        with open_release_store() as store:
            try:
                result = await _rebuild_version(session, version, store, locations, allows_erased)
            except LostEntriesError as error:
                if error.read.slot in moved_slots:
                    raise
                moved_slots.add(error.read.slot)
                locations = await select_former_shard(
                    session, locations or await locate_sites(session), error
                )
            else:
                yield result
                return


async def _rebuild_version(
    session: Session,
    version: int | None,
    store: ReleaseStore,
    locations: SiteLocations | None,
    allows_erased: bool,
) -> tuple[Recomputation, Definitions, RunScan]:
    async with session.limit_duration("recomputing the version"):
        history = await session.model_log_client.fetch_history()
        logged = history.get_version(version)
        payload = await session.model_log_client.fetch_usage(logged)
        summary = summarize_version(logged, history.get_state(logged.entry.version))
        stored = await session.model_log_client.fetch_stored_version(logged)
        previous = await _fetch_previous(session, history, logged)
        # 1. The ranges continue the previous version's, and the mirrors hash to their roots.
        verify_sites(logged.manifest, payload.sites, previous.sites if previous else ())
        recipe = logged.recipe
        source = await _read_listed_ranges(
            session, history, logged, payload, previous, store, locations, recipe
        )
        scan_version = functools.partial(_scan_version, session, payload, source)
        erased_inputs, dropped_sites = (
            _list_erased_inputs(logged, payload, source),
            _list_dropped_sites(payload, source),
        )
        if erased_inputs or dropped_sites:
            if not allows_erased:
                refuse_missing_inputs(summary.version, erased_inputs, dropped_sites)
            result = Recomputation(summary, len(payload.sites), [], tuple(erased_inputs), dropped_sites)
            return result, _select_remaining(payload, source), scan_version
        # Retention depends on the merge's date, so only the version can say whose had ended.
        erased = _select_exclusions(payload, lambda reason: reason == "erased")
        sites = {
            slot: dataclasses.replace(site, erased_positions=erased[slot])
            for slot, site in source.sites.items()
        }
        source = dataclasses.replace(source, sites=sites)
        earlier_versions = history.versions[: logged.manifest.version - 1]
        await drop_excluded_updates(session.model_log_client, earlier_versions, source.sites)
        if recipe is None:
            files = await session.model_log_client.fetch_files(logged)

    # 2. The recipe, applied to those releases, gives the same exclusions, model and statistics.
    manifest, statistics = logged.manifest, []
    definitions: Definitions = {}
    header = VersionHeader(
        manifest.version,
        manifest.label,
        manifest.kind,
        manifest.parent_version,
        payload.salt_seed,
        manifest.recipe.add_optimizer(logged.optimizer) if manifest.recipe else None,
        payload.excluded_sites,
    )
    if recipe is not None:
        staleness = compute_staleness(history.manifests, manifest.parent_version, recipe.algorithm)
        async with (
            session.limit_duration("recomputing the version"),
            open_parent(session, history, manifest.parent_version) as parent,
        ):
            output = await build_merge(
                header, source, parent, staleness, scan_version, count_exclusions(payload)
            )
        rebuilt, statistics, definitions = output.payload, output.statistics, output.definitions
    else:
        rebuilt = build_payload(header, MergeInput(source.cursors, {}, {}), files)
    for name, value in asdict(decode_manifest(rebuilt.manifest)).items():
        if value != getattr(manifest, name):
            raise VerificationError(
                "recomputation", f"{name} is {getattr(manifest, name)}; the releases give {value}"
            )
    rebuilt = replace(rebuilt, role=stored.role)
    rebuilt_form = split_version(rebuilt)[0] if isinstance(stored, FileVersion) else rebuilt
    if rebuilt_form != stored or payload.release_count != logged.release_count:
        raise VerificationError(
            "recomputation", f"version {manifest.version} has other release counts or model bytes"
        )
    return Recomputation(summary, len(payload.sites), statistics), definitions, scan_version


def _select_exclusions(
    payload: FleetUsage, is_selected: Callable[[ExclusionReason], bool]
) -> dict[int, frozenset[tuple[int, int]]]:
    """Return the generations and indexes, by slot."""
    return {
        usage.slot: frozenset(
            (generation, item.index)
            for generation, usage_range in enumerate(usage.ranges)
            for item in usage_range.exclusions
            if is_selected(item.reason)
        )
        for usage in payload.sites
    }


def _list_dropped_sites(payload: FleetUsage, source: MergeInput) -> tuple[str, ...]:
    """Return the sites with new entries that `_read_listed_ranges` has skipped."""
    return tuple(
        usage.site
        for usage in payload.sites
        if usage.slot not in source.enrolments and any(item.start < item.end for item in usage.ranges)
    )


def _list_erased_inputs(logged: LoggedVersion, payload: FleetUsage, source: MergeInput) -> list[ErasedInputs]:
    """Every exclusion but "absurd" follows from the entries alone."""
    unread = _select_exclusions(payload, lambda reason: reason != "absurd")
    needed = {
        slot: positions
        for slot, site in source.sites.items()
        if (positions := site.erased_positions - unread[slot])
    }
    if not needed:
        return []
    erased = {
        digest: each.select_rows(each.find_positions(needed)) for digest, each in source.definitions.items()
    }
    releases = _list_releases(payload, dataclasses.replace(source, definitions=erased))
    return summarize_erased_inputs(logged.manifest.version, releases)


def _select_remaining(payload: FleetUsage, source: MergeInput) -> Definitions:
    """Return the releases that the version used, and whose payloads still exist."""
    excluded = _select_exclusions(payload, lambda _: True)
    omitted = {slot: site.erased_positions | excluded[slot] for slot, site in source.sites.items()}
    remainders = (each.select_rows(~each.find_positions(omitted)) for each in source.definitions.values())
    return sort_definitions(each for each in remainders if len(each.rows))


async def _fetch_previous(session: Session, history: History, logged: LoggedVersion) -> FleetUsage | None:
    if logged.manifest.version == 1:
        return None
    return await session.model_log_client.fetch_usage(history.get_version(logged.manifest.version - 1))


async def _read_listed_ranges(
    session: Session,
    history: History,
    logged: LoggedVersion,
    payload: FleetUsage,
    previous: FleetUsage | None,
    store: ReleaseStore,
    locations: SiteLocations | None = None,
    recipe: Recipe | None = None,
) -> MergeInput:
    """Read what a merge with `recipe` needs. Without one, read no payload file and no earlier entry."""
    enrolments, errors, *_ = locations or await locate_sites(session)
    earlier = {usage.slot: usage for usage in (previous.sites if previous else ())}
    cursors, reads = [], []
    for usage in payload.sites:
        start = earlier.get(usage.slot)
        cursor = replace(
            usage, ranges=start.ranges if start else (), frontiers=start.frontiers if start else ()
        )
        cursors.append(cursor)
        if usage.frontiers != cursor.frontiers:
            if usage.slot not in enrolments:
                if select_removed_sites(session.model_log_client.history_chain, [usage]):
                    continue
                raise InputError(
                    f"the registry has no enrolment for {usage.site}; {REBUILD_ADVICE}, or, if `vendor "
                    f"rotate-key` has dropped the site, `egressgate vendor remove-site {usage.site} --erase`"
                )
            heads = [(item.end, bytes.fromhex(item.root)) for item in usage.ranges]
            reads.append(
                SiteRead(
                    usage.slot,
                    enrolments[usage.slot],
                    list(cursor.frontiers),
                    heads,
                    includes_earlier_entries=recipe is not None and recipe.rules.checks_earlier_entries,
                    error=errors.get(usage.slot),
                )
            )
    if recipe is not None and recipe.rules.excuses_deferrals:
        # The log does not say which merges deferred a site, so only the version can say what was excused.
        stale = _select_exclusions(payload, lambda reason: reason == "stale")
        for read in reads:
            read.allowance = DeferralAllowance(len(history.versions), stale[read.slot])
    limit_downloads(reads, recipe, payload.excluded_sites, history.manifests, logged.manifest.parent_version)
    completed, plans = await read_releases(session, reads, store)
    await _raise_read_error(session, payload, completed.values())
    sites = {slot: read.releases for slot, read in completed.items() if read.releases}
    allowances = {read.slot: read.allowance for read in reads}
    return MergeInput(cursors, sites, store.take_definitions(plans, sites), allowances, enrolments)


async def _raise_read_error(session: Session, payload: FleetUsage, reads: Iterable[SiteRead]) -> None:
    for read in reads:
        if isinstance(read.error, VerificationError):
            raise VerificationError(read.error.check, f"{read.enrolment.site}: {read.error.detail}")
        if read.error is not None:
            await check_lost_entries(session, read)
            await check_lost_payloads(session, payload, read)
            raise UnavailableError(f"{read.enrolment.site}: {read.error}")


async def _scan_version(
    session: Session, payload: FleetUsage, source: MergeInput, definition: Definition, scan: Scan
) -> ScanResult:
    async with session.limit_duration("recomputing the version"):
        try:
            return await run_scan(session, source, definition, scan)
        except PayloadReadError as error:
            await _raise_read_error(session, payload, error.reads)
            raise


def _list_releases(payload: FleetUsage, source: MergeInput) -> list[ListedRelease]:
    names = {usage.slot: usage.site for usage in payload.sites}
    reasons = {
        (usage.slot, generation, item.index): item.reason
        for usage in payload.sites
        for generation, usage_range in enumerate(usage.ranges)
        for item in usage_range.exclusions
    }
    listed = {}
    for definition in source.definitions.values():
        columns = definition.rows[["slot", "generation", "window", "index", "source"]].tolist()
        digests = definition.iterate_payload_digests()
        for (slot, generation, day, index, source_index), digest in zip(columns, digests, strict=True):
            listed[slot, generation, index] = ListedRelease(
                site=names[slot],
                generation=generation,
                index=index,
                window=datetime.date.fromordinal(day),
                query=definition.sources[source_index][1].name,
                payload_sha256=digest,
                reason=reasons.get((slot, generation, index)),
            )
    return [listed[position] for position in sorted(listed)]
