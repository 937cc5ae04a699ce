"""The recipe and the computation of a merge, from the releases that were read."""

import functools
from collections.abc import Mapping

from msgspec.structs import replace

from egressgate.aggregator.deferrals import check_deferrals
from egressgate.aggregator.model_log_client import History, select_overflowing_slots
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.aggregator.stripe_reader import PayloadReadError, run_scan
from egressgate.aggregator.version_attempt import (
    VersionAttempt,
    count_exclusions,
    open_parent,
)
from egressgate.errors import InputError, UnavailableError
from egressgate.lineage.algorithms import (
    MERGE_ALGORITHM,
)
from egressgate.lineage.manifest import compute_staleness
from egressgate.lineage.merge import ModelLimitError, compute_shares, resolve_recipe
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.version_builder import (
    MergeInput,
    MergeOutput,
    VersionHeader,
    build_merge,
)


async def compute_bounded_merge(
    session: Session,
    attempt: VersionAttempt,
    label: str,
    recipe: Recipe,
    excluded_sites: tuple[str, ...],
    source: MergeInput,
) -> MergeOutput:
    """Defer each site whose streamed file cannot be read, or that does not fit the model or the record.

    Only this function knows the final deferrals, which it adds to `attempt`.
    """
    releasing_sites = (attempt.enrolments[slot] for slot, site in source.sites.items() if site.release_count)
    removed_sites = select_removed_sites(session.model_log_client.history_chain, releasing_sites)
    recorded_sites = tuple(sorted(removed_sites.union(excluded_sites)))
    # Omitting sites changes the medians, and so the other sites' exclusions. Each pass omits at least one.
    while True:
        check_deferrals(attempt.deferrals, set(excluded_sites) - removed_sites, source)
        recorded_recipe = resolve_recipe(recipe, source.definitions, attempt.history.manifests)
        try:
            output = await compute_merge(session, attempt, label, recorded_recipe, recorded_sites, source)
        except PayloadReadError as error:
            attempt.deferrals.update((read.enrolment.site, read.error or error) for read in error.reads)
            attempt.unchecked_sites[:] = [
                site
                for site in attempt.unchecked_sites
                if site not in {read.enrolment.site for read in error.reads}
            ]
            source = source.omit_sites({read.slot for read in error.reads})
            continue
        except ModelLimitError as error:
            slots, reason = error.slots, str(error)
            source = source.omit_sites(slots)
        else:
            slots = select_overflowing_slots(output.payload)
            if not slots or not (source := source.omit_sites(slots)).definitions:
                return output  # If it is too large, `check_usage_size` refuses it.
            reason = (
                "its excluded releases do not fit in this version's record; merge again under another label"
            )
        attempt.deferrals.update(
            (attempt.enrolments[slot].site, InputError(reason)) for slot in sorted(slots)
        )


async def compute_merge(
    session: Session,
    attempt: VersionAttempt,
    label: str,
    recipe: Recipe,
    excluded_sites: tuple[str, ...],
    source: MergeInput,
) -> MergeOutput:
    if unknown_sites := set(excluded_sites) - {cursor.site for cursor in attempt.cursors}:
        raise InputError(f"cannot exclude {min(unknown_sites)!r}: no site with that name is enrolled")
    parent_version = attempt.version - 1
    header = VersionHeader(
        attempt.version, label, "merge", parent_version, attempt.salt_seed, recipe, excluded_sites
    )
    staleness = compute_staleness(attempt.history.manifests, parent_version, recipe.algorithm)
    async with (
        session.limit_duration("computing the version"),
        open_parent(session, attempt.history, parent_version) as parent,
    ):
        return await build_merge(
            header, source, parent, staleness, functools.partial(run_scan, session, source)
        )


def require_sites(output: MergeOutput, min_site_count: int, deferred_sites: Mapping[str, str]) -> None:
    """Raise unless that many sites have an update that enters the step."""
    if min_site_count <= 0:
        return
    shares = compute_shares(output.definitions, output.recipe).values()
    if (site_count := len({slot for by_slot in shares for slot in by_slot})) >= min_site_count:
        return
    # The fleet's status shows such sites as delivered.
    exclusion_counts = sorted(count_exclusions(output.payload).items())
    causes = [f"{count:,} releases are excluded as {reason}" for reason, count in exclusion_counts]
    if deferred_sites:
        site, reason = min(deferred_sites.items())
        causes.append(f"{len(deferred_sites):,} sites are deferred, such as {site}: {reason}")
    causes.append("`egressgate fleet status --since-merge` shows who has not delivered")
    raise UnavailableError(
        f"no version was added: {site_count} of the required {min_site_count} sites have an update that "
        f"enters the step; {'; '.join(causes)}"
    )


async def inherit_recipe(session: Session, history: History) -> Recipe:
    if (recipe := await find_inherited_recipe(session, history)) is None:
        raise InputError("every earlier merge is reverted, so this one inherits no recipe; pass --recipe")
    return recipe


async def find_inherited_recipe(session: Session, history: History) -> Recipe | None:
    """Return the settings of the last merge that no revert has discarded, or None if that is ambiguous."""
    merges = [each for each in history.versions if each.manifest.recipe and not each.manifest.is_published]
    next_version = len(history.versions)
    while next_version and (version := history.get_version(next_version)) not in merges:
        manifest = version.manifest
        next_version = manifest.parent_version if manifest.kind == "revert" else manifest.version - 1
    if next_version:
        return await _read_requested_recipe(session, version)
    if merges and await _read_requested_recipe(session, merges[-1]) != Recipe():
        return None
    return Recipe()


async def _read_requested_recipe(session: Session, merge: LoggedVersion) -> Recipe:
    """The witnessed manifest decides. The unsigned report only undoes a `max_staleness` that was raised."""
    recipe = merge.recipe or Recipe()
    if recipe.rules.counts_published_versions and (
        report := await session.model_log_client.fetch_merge_report(merge)
    ):
        recipe = replace(
            recipe, max_staleness=min(recipe.max_staleness, report.requested_recipe.max_staleness)
        )
    return replace(recipe, algorithm=MERGE_ALGORITHM)
