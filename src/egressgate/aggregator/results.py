"""What the operator's operations return. `--json` prints these fields."""

import datetime
from typing import Literal

import msgspec

from egressgate.lineage.candidates import VersionState
from egressgate.lineage.manifest import VersionKind
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.usage import ExclusionReason, UsageRange


class VersionSummary(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    label: str
    kind: VersionKind | Literal["publish"]
    parent_version: int
    release_count: int  # The releases that were used, statistics included.
    model_sha256: str
    manifest_sha256: str
    logged_at: datetime.datetime
    recipe: Recipe | None
    state: VersionState


class VersionResult(VersionSummary, frozen=True, kw_only=True):
    """A version that is witnessed."""

    duplicate: bool  # The label had this version already, and nothing was added.
    exclusion_counts: dict[ExclusionReason, int]
    # These two are None if a repeated label's merge has no report in the model log, so that they are unknown.
    deferred_sites: dict[str, str] | None  # The sites whose releases wait for the next version, and why.
    unchecked_sites: list[str] | None  # Too few of their witnesses are the vendor's to check their mirrors.
    # Of a candidate: the sites that may run 0.6.0, whose default pull fails until the decision.
    older_sites: list[str] = msgspec.field(default_factory=list)


class SiteShare(msgspec.Struct, frozen=True):
    site: str
    data_share: float  # Of the noised counts, or of the releases if the query has no denominator.
    step_share: float  # Before clipping.


class UpdatePreview(msgspec.Struct, frozen=True, kw_only=True):
    query: str
    definition_sha256: str
    sites: list[SiteShare]


class MergePreview(msgspec.Struct, frozen=True, kw_only=True):
    """The version that a merge would add. The fields are those of `VersionResult`."""

    dry_run: Literal[True] = True
    version: int
    label: str
    parent_version: int
    release_count: int
    model_sha256: str
    recipe: Recipe
    exclusion_counts: dict[ExclusionReason, int]
    deferred_sites: dict[str, str]
    unchecked_sites: list[str]
    updates: list[UpdatePreview]


class SiteSummary(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    slot: int
    release_count: int
    ranges: tuple[UsageRange, ...]


class ListedRelease(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    generation: int
    index: int
    window: datetime.date
    query: str
    payload_sha256: str | None
    reason: ExclusionReason | None


class VersionDetail(VersionSummary, frozen=True, kw_only=True):
    inherited_by: list[int]
    sites: list[SiteSummary]
    releases: list[ListedRelease] | None = None  # Exactly those that were used, if they were requested.
    excluded_releases: list[ListedRelease] | None = None
    dropped_sites: tuple[str, ...] = ()  # Both lists omit these removed sites, whose enrolments are gone.


def summarize_version(version: LoggedVersion, state: VersionState) -> VersionSummary:
    manifest = version.manifest
    return VersionSummary(
        version=manifest.version,
        label=manifest.label,
        kind=manifest.reported_kind,
        parent_version=manifest.parent_version,
        release_count=version.release_count,
        model_sha256=manifest.model_sha256,
        manifest_sha256=version.entry.manifest_sha256,
        logged_at=datetime.datetime.fromtimestamp(version.entry.time, datetime.UTC),
        recipe=version.recipe,
        state=state,
    )
