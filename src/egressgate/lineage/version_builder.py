"""Builds the payload of the next version. A merge and its later verification both run this code."""

import math
from collections import defaultdict
from collections.abc import Awaitable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import cast

import msgspec
import numpy as np
from msgspec.structs import replace

from egressgate.ledger.cadence import list_covered_days
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.roster import Enrolment
from egressgate.limits import MAX_GROWN_MODEL_BYTES
from egressgate.lineage.manifest import Manifest, VersionKind
from egressgate.lineage.merge import ModelLimitError, compute_model, screen_updates
from egressgate.lineage.model_file import check_file_sizes
from egressgate.lineage.model_ledger import UsageTree
from egressgate.lineage.model_metadata import read_header_metadata
from egressgate.lineage.precision import choose_weight_type, find_widest_weight_type, is_empty_model
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definitions, Rows, Selection, sort_definitions
from egressgate.lineage.releases import DeferralAllowance, SiteReleases
from egressgate.lineage.statistics import Statistic, compute_version_statistics
from egressgate.lineage.stripes import RunScan
from egressgate.lineage.usage import Exclusion, ExclusionReason, UsageRange
from egressgate.lineage.version_payload import ModelFiles, SiteUsage, VersionPayload
from egressgate.lineage.wide_updates import aggregate_wide_updates

_MODEL_FULL_BYTES = 32 * 2**20  # The limit of the logged versions that have the exclusion "model-full".
_EMPTY_STATISTICS_SHA256 = compute_digest(b"")


@dataclass(frozen=True, slots=True)
class VersionHeader:
    version: int
    label: str
    kind: VersionKind
    parent_version: int
    salt_seed: bytes
    recipe: Recipe | None = None
    excluded_sites: tuple[str, ...] = ()


@dataclass(frozen=True, slots=True)
class Parent:
    model_prefix: bytes  # It has the header.
    files: Awaitable[ModelFiles]  # Only the last step needs them.


@dataclass(frozen=True, slots=True)
class MergeInput:
    cursors: Sequence[SiteUsage]  # For every site, by slot: its usage in the previous version.
    sites: Mapping[int, SiteReleases]  # By slot. Any other site gets empty ranges.
    definitions: Definitions  # The releases of `sites`.
    allowances: Mapping[int, DeferralAllowance] = field(default_factory=dict)  # By slot.
    enrolments: Mapping[int, Enrolment] = field(
        default_factory=dict
    )  # Of `sites`, as their shards have them.

    def omit_sites(self, slots: Collection[int]) -> "MergeInput":
        """Return the input that results if `slots` are not read."""
        remainders = (
            definition.select_rows(~np.isin(definition.rows["slot"], list(slots)))
            for definition in self.definitions.values()
        )
        return MergeInput(
            self.cursors,
            {slot: site for slot, site in self.sites.items() if slot not in slots},
            sort_definitions(definition for definition in remainders if len(definition.rows)),
            self.allowances,
            self.enrolments,
        )


@dataclass(frozen=True, slots=True)
class MergeOutput:
    payload: VersionPayload
    recipe: Recipe
    statistics: list[Statistic]  # Each site's window counts once.
    definitions: Definitions  # The releases that were not excluded.


async def build_merge(
    header: VersionHeader,
    source: MergeInput,
    parent: Parent,
    staleness: Mapping[int, int],
    run_scan: RunScan,
    logged_reasons: Collection[ExclusionReason] | None = None,
) -> MergeOutput:
    """To recompute a logged version, pass the reasons of its exclusions."""
    recipe = header.recipe or Recipe()

    # 1. The exclusions that no recipe can waive.
    selection = select_permitted_releases(source, header.excluded_sites, recipe)

    # 2. The recipe's exclusions.
    model, max_model_bytes = parent.model_prefix, None
    chooses_weight_type = recipe.rules.chooses_weight_type and is_empty_model(model)
    # The default is float64 only for a model that is far below the limit.
    weight_type = "float32" if chooses_weight_type else find_widest_weight_type(model)
    if logged_reasons is not None:  # Only a float64 model has the reason "model-full".
        max_model_bytes = _MODEL_FULL_BYTES if "model-full" in logged_reasons else math.inf
        weight_type = "float64"
    screen_updates(selection, model, recipe, staleness, max_model_bytes, source.allowances, weight_type)
    if logged_reasons is None:
        _refuse_full_model(selection, source)
    streamed_means = await aggregate_wide_updates(selection, recipe, run_scan)

    # 3. The model and the statistics, from the remaining releases alone.
    definitions = sort_definitions(selection.definitions.values())
    statistics_sha256, statistics = compute_version_statistics(
        definitions, covers_wide_values=not recipe.rules.streams_wide_updates
    )
    value_count = sum(item.query.size for item in definitions.values() if item.query.kind == "vector_sum")
    new_type = choose_weight_type(value_count) if chooses_weight_type else None
    files = check_file_sizes(compute_model(definitions, await parent.files, recipe, streamed_means, new_type))
    payload = build_payload(header, source, files, statistics_sha256, selection.exclusions)
    return MergeOutput(payload, recipe, statistics, definitions)


def select_permitted_releases(
    source: MergeInput, excluded_sites: Collection[str], recipe: Recipe
) -> Selection:
    """Exclude the releases that are withdrawn, lost or erased, and those of `excluded_sites`."""
    selection = Selection(dict(source.definitions))
    withdrawals = {
        slot: items
        for slot, site in source.sites.items()
        if (items := site.withdrawals + site.week_withdrawals)
    }
    excluded_slots = [cursor.slot for cursor in source.cursors if cursor.site in excluded_sites]
    for definition in source.definitions.values():
        remainder = selection.exclude_rows(definition, definition.find_withdrawn(withdrawals), "withdrawn")
        remainder = selection.exclude_rows(
            remainder, np.isin(remainder.rows["slot"], excluded_slots), "excluded-site"
        )
        selection.exclude_rows(remainder, remainder.find_lost(source.sites), "payload-lost")
    _apply_earlier_entries(selection, source.sites, recipe)
    erased = {slot: site.erased_positions for slot, site in source.sites.items() if site.erased_positions}
    for definition in list(selection.definitions.values()) if erased else ():
        selection.exclude_rows(definition, definition.find_positions(erased), "erased")
    return selection


def _refuse_full_model(selection: Selection, source: MergeInput) -> None:
    """Name one definition's sites, because omitting them can make room for the other definitions.

    It is the one with the fewest sites, and then with the most bytes.
    """
    groups = [set(rows["slot"].tolist()) for rows, reason in selection.exclusions if reason == "model-full"]
    if not groups:
        return
    slots = min(groups, key=lambda group: (len(group), -sum(source.sites[each].size_bytes for each in group)))
    sites = [cursor.site for cursor in source.cursors if cursor.slot in slots]
    names = ", ".join(sites[:5]) + (f" and {len(sites) - 5} more sites" if len(sites) > 5 else "")
    raise ModelLimitError(
        f"the updates of {names} need a new tensor, which would take the model past its limit of "
        f"{MAX_GROWN_MODEL_BYTES:,} bytes for tensors that a merge adds. Add it with `model init` or "
        "`model publish --plan`, remove tensors that are no longer needed with "
        "`model publish --drop-tensor`, or discard those sites' releases with --exclude-site",
        slots,
    )


def _apply_earlier_entries(selection: Selection, sites: Mapping[int, SiteReleases], recipe: Recipe) -> None:
    """Exclude the releases that were withdrawn, and the updates that were used, before the ranges.

    Released auditors reject a new reason, and "withdrawn" for a withdrawal outside the ranges.
    """
    withdrawals = {slot: site.earlier_withdrawals for slot, site in sites.items() if site.earlier_withdrawals}
    matches_overlaps = recipe.rules.matches_overlaps
    used_keys = defaultdict[str, list[int]](list)  # Like `Definition.compute_window_keys`, by definition.
    for slot, site in sites.items():
        for update in site.earlier_updates:
            days = list_covered_days(update.first_window if matches_overlaps else None, update.window)
            used_keys[update.definition_sha256] += [slot << 32 | day.toordinal() for day in days]
    for digest, definition in list(selection.definitions.items()) if withdrawals or used_keys else ():
        remainder = selection.exclude_rows(
            definition, definition.find_withdrawn(withdrawals), "excluded-site"
        )
        keys = remainder.compute_day_keys() if matches_overlaps else remainder.compute_window_keys()[:, None]
        selection.exclude_rows(remainder, np.isin(keys, used_keys[digest]).sum(axis=1) > 0, "stale")


def build_payload(
    header: VersionHeader,
    source: MergeInput,
    files: ModelFiles,
    statistics_sha256: str = _EMPTY_STATISTICS_SHA256,
    exclusions: Iterable[tuple[Rows, ExclusionReason]] = (),
) -> VersionPayload:
    exclusions_by_log: dict[tuple[int, int], list[Exclusion]] = defaultdict(list)
    for rows, reason in exclusions:
        for slot, generation, index in rows[["slot", "generation", "index"]].tolist():
            exclusions_by_log[slot, generation].append(Exclusion(index, reason))
    for items in exclusions_by_log.values():
        items.sort(key=lambda item: item.index)
    sites = tuple(
        _advance_cursor(cursor, source.sites.get(cursor.slot), exclusions_by_log) for cursor in source.cursors
    )
    tree = UsageTree(header.version, header.salt_seed, sites)
    manifest = Manifest(
        version=header.version,
        label=header.label,
        kind=header.kind,
        parent_version=header.parent_version,
        recipe=header.recipe.manifest_recipe if header.recipe else None,
        model_sha256=compute_digest(files.model),
        statistics_sha256=statistics_sha256,
        usage_size=tree.size,
        usage_root=tree.root,
    )
    return VersionPayload(
        format=2 if read_header_metadata(files.model) else 1,
        manifest=encode_canonical(manifest),
        model=files.model,
        optimizer=(header.recipe and header.recipe.optimizer_settings) or msgspec.UNSET,
        optimizer_state=cast(bytes, files.optimizer_state) or msgspec.UNSET,
        salt_seed=header.salt_seed,
        sites=sites,
        excluded_sites=header.excluded_sites,
    )


def _advance_cursor(
    cursor: SiteUsage, site: SiteReleases | None, exclusions: Mapping[tuple[int, int], list[Exclusion]]
) -> SiteUsage:
    site = site or SiteReleases(list(cursor.frontiers))
    ranges = tuple(
        UsageRange(
            start=cursor.ranges[generation].end if generation < len(cursor.ranges) else 0,
            end=frontier.size,
            root=frontier.compute_root().hex(),
            exclusions=tuple(exclusions.get((cursor.slot, generation), ())),
        )
        for generation, frontier in enumerate(site.frontiers)
    )
    release_count = site.release_count - sum(len(usage_range.exclusions) for usage_range in ranges)
    return replace(cursor, ranges=ranges, frontiers=tuple(site.frontiers), release_count=release_count)
