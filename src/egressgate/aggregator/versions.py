"""The operations that add a model version, and the dry run of a merge."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from egressgate.aggregator.merge_computation import (
    compute_bounded_merge,
    compute_merge,
    inherit_recipe,
    require_sites,
)
from egressgate.aggregator.merge_source import (
    create_reads,
    read_new_releases,
    read_pinned_releases,
    refuse_later_withdrawals,
)
from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.model_download import fetch_plans_for_names, select_tensors
from egressgate.aggregator.model_log_client import check_usage_size
from egressgate.aggregator.release_reader import open_release_store
from egressgate.aggregator.removed_sites import select_removed_sites, send_removals
from egressgate.aggregator.results import MergePreview, SiteShare, UpdatePreview, VersionResult
from egressgate.aggregator.session import Session
from egressgate.aggregator.stripe_reader import PayloadReadError
from egressgate.aggregator.version_attempt import (
    BuiltVersion,
    VersionAttempt,
    add_version,
    check_label,
    count_exclusions,
    start_attempt,
)
from egressgate.api.merge_state import MergeReport, Positions, RegisteredWithdrawal
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_removal import map_removals
from egressgate.lineage.algorithms import (
    ALGORITHMS,
    FORMER_MERGE_ALGORITHM,
    MERGE_ALGORITHM,
    PUBLISH_ALGORITHM,
)
from egressgate.lineage.candidates import VersionRole
from egressgate.lineage.manifest import Manifest
from egressgate.lineage.merge import compute_shares
from egressgate.lineage.model_file import build_initial_files, build_published_files, drop_tensors
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.model_metadata import WeightType
from egressgate.lineage.preview import MergePin, decode_pin, encode_preview, refuse_preview
from egressgate.lineage.recipe import Recipe, validate_recipe
from egressgate.lineage.version_builder import (
    MergeInput,
    MergeOutput,
    VersionHeader,
    build_payload,
)
from egressgate.lineage.version_payload import FleetUsage
from egressgate.privacy.plan import Plan
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

MAX_RESTARTS_PER_SITE = 2


async def merge_releases(
    session: Session,
    label: str,
    recipe: Recipe | None = None,
    excluded_sites: Collection[str] = (),
    max_input_bytes: int | None = None,
    *,
    is_candidate: bool = False,
    min_site_count: int = 0,
) -> VersionResult:
    """Add a version that uses every delivered release that no earlier version has considered.

    Without `recipe`, it has the settings of the last unreverted merge and the default algorithm. Sites whose
    new leaves do not fit in `max_input_bytes` are deferred, like those of an unreachable shard.
    It adds nothing unless `min_site_count` sites have an update that enters the step.
    """
    recipe, excluded = recipe and validate_recipe(recipe), tuple(sorted(set(excluded_sites)))
    seen_withdrawals: defaultdict[int, set[RegisteredWithdrawal]] = defaultdict(set)  # By slot.

    async def build_version(attempt: VersionAttempt) -> BuiltVersion:
        requested_recipe = recipe or await inherit_recipe(session, attempt.history)
        reads = await create_reads(session, attempt, requested_recipe)
        for read in reads:
            # Each withdrawal restarts the merge, so one site could otherwise prevent every version.
            seen_withdrawals[read.slot].add(read.withdrawal)
            if len(seen_withdrawals[read.slot]) > MAX_RESTARTS_PER_SITE:
                read.error = UnavailableError(f"{read.enrolment.site} withdrew repeatedly during the merge")
        with open_release_store() as store:
            source = await read_new_releases(
                session, attempt, store, reads, requested_recipe, excluded, max_input_bytes
            )
            output = await compute_bounded_merge(session, attempt, label, requested_recipe, excluded, source)
            require_sites(output, min_site_count, attempt.deferred_sites)
        payload = output.payload
        report = MergeReport(
            manifest_sha256=compute_digest(payload.manifest),
            requested_recipe=requested_recipe.manifest_recipe,
            deferred_sites=attempt.deferred_sites,
            unchecked_sites=attempt.unchecked_sites,
            checked_withdrawals=_list_checked_withdrawals(reads),
        )
        return BuiltVersion(payload, report)

    def is_same_request(logged: LoggedVersion, payload: FleetUsage, report: MergeReport | None) -> bool:
        manifest = logged.manifest
        removed_sites = select_removed_sites(session.model_log_client.history_chain, payload.sites)
        differing_sites = (set(payload.excluded_sites) ^ set(excluded)) - removed_sites
        if manifest.recipe is None or manifest.is_published or differing_sites:
            return False
        if recipe is None:
            return True
        if recipe.optimizer_settings != logged.optimizer:
            return False
        # The first call may have preceded an upgrade, and so have had another default algorithm.
        if report is not None:
            requested = report.requested_recipe
            if requested.algorithm == FORMER_MERGE_ALGORITHM:
                requested = replace(requested, algorithm=MERGE_ALGORITHM)
            return recipe.manifest_recipe in (manifest.recipe, requested)
        recorded = manifest.recipe.algorithm
        replaced = [
            number for number, rules in ALGORITHMS.items() if rules.replacement_for_repeats == recorded
        ]
        return (
            recipe.algorithm in (recorded, MERGE_ALGORITHM, *replaced)
            and replace(recipe.manifest_recipe, algorithm=recorded) == manifest.recipe
        )

    result = await add_version(session, label, build_version, is_same_request, _select_role(is_candidate))
    if (chain := session.model_log_client.history_chain) and map_removals(chain.notes):
        # A shard may have lost them with all its disks. After a failure, the next merge sends them again.
        await send_removals(session, chain, CALL_TIMEOUT_SECONDS)
    return result


async def preview_merge(
    session: Session,
    label: str,
    recipe: Recipe | None = None,
    excluded_sites: Collection[str] = (),
    max_input_bytes: int | None = None,
    *,
    query_name: str | None = None,
    plan: Plan | None = None,
    min_site_count: int = 0,
) -> tuple[MergePreview, bytes]:
    """Return what `merge_releases` would add, and its model as a file for `merge_preview`. Change nothing.

    `query_name` and `plan` select the file's tensors, as in `fetch_model`.
    """
    check_label(label)
    recipe, excluded = recipe and validate_recipe(recipe), tuple(sorted(set(excluded_sites)))
    with open_release_store() as store:
        async with session.limit_duration("the dry run"):
            history = await session.model_log_client.fetch_history()
            if (logged := history.find_label(label)) is not None:
                raise ConflictError(f"version {logged.manifest.version} has the label {label!r} already")
            attempt = await start_attempt(session, history)
            requested_recipe = recipe or await inherit_recipe(session, history)
            reads = await create_reads(session, attempt, requested_recipe)
            source = await read_new_releases(
                session, attempt, store, reads, requested_recipe, excluded, max_input_bytes
            )
        output = await compute_bounded_merge(session, attempt, label, requested_recipe, excluded, source)
        require_sites(output, min_site_count, attempt.deferred_sites)
        recipe = output.recipe
        updates = _list_updates(output, recipe)
    payload = output.payload
    check_usage_size(payload)  # The merge would refuse a version that is too large.
    pin = MergePin(
        model_log_origin=session.model_log.origin,
        version=attempt.version,
        recipe=recipe,
        excluded_sites=payload.excluded_sites,
        heads=_list_heads(payload),
        model_sha256=compute_digest(payload.model),
        deferred_sites=attempt.deferred_sites,
        requested_recipe=requested_recipe,
    )
    preview = MergePreview(
        version=attempt.version,
        label=label,
        parent_version=attempt.version - 1,
        release_count=payload.release_count,
        model_sha256=pin.model_sha256,
        recipe=recipe,
        exclusion_counts=count_exclusions(payload),
        deferred_sites=attempt.deferred_sites,
        unchecked_sites=attempt.unchecked_sites,
        updates=updates,
    )
    async with session.limit_duration("the dry run"):
        model = await select_tensors(session, payload.model, query_name, plan)
    return preview, encode_preview(model, pin)


async def merge_preview(
    session: Session,
    label: str,
    preview: bytes,
    max_input_bytes: int | None = None,
    *,
    is_candidate: bool = False,
    min_site_count: int = 0,
) -> VersionResult:
    """Add the version that `preview_merge` returned as `preview`. Later releases wait for the next merge."""
    pin = decode_pin(preview)
    if pin.model_log_origin != session.model_log.origin:
        raise InputError(f"the dry run is one of another model log, {pin.model_log_origin!r}")

    async def build_version(attempt: VersionAttempt) -> BuiltVersion:
        if attempt.version != pin.version:
            raise ConflictError(
                f"the dry run previewed version {pin.version}, and the next version is {attempt.version}; "
                "run the dry run again"
            )
        with open_release_store() as store:
            source, later_reads = await read_pinned_releases(session, attempt, store, pin, max_input_bytes)
            recipe = validate_recipe(pin.recipe)
            try:
                output = await compute_merge(session, attempt, label, recipe, pin.excluded_sites, source)
            except PayloadReadError as error:
                if isinstance(cause := (read := error.reads[0]).error, VerificationError):
                    raise VerificationError(cause.check, f"{read.enrolment.site}: {cause.detail}") from None
                raise
            require_sites(output, min_site_count, pin.deferred_sites or {})
        refuse_later_withdrawals(output.definitions, later_reads)
        used_sites = (usage for usage in output.payload.sites if usage.release_count)
        if removed_sites := select_removed_sites(session.model_log_client.history_chain, used_sites):
            raise RefusedError(f"since the dry run, {min(removed_sites)} was removed; run the dry run again")
        if (digest := compute_digest(output.payload.model)) != pin.model_sha256:
            if sites := [
                later_reads[slot].enrolment.site
                for slot, site in source.sites.items()
                if site.erased_positions
            ]:
                raise RefusedError(
                    f"since the dry run, payloads of {' or '.join(sites[:5])} may have been erased or passed "
                    "their retention, and the model differs; run the dry run again"
                )
            raise VerificationError(
                "recomputation", f"the dry run gave {pin.model_sha256}; its releases give {digest}"
            )
        report = MergeReport(
            manifest_sha256=compute_digest(output.payload.manifest),
            requested_recipe=(pin.requested_recipe or pin.recipe).manifest_recipe,
            deferred_sites=pin.deferred_sites,
            unchecked_sites=attempt.unchecked_sites,
            checked_withdrawals=_list_checked_withdrawals(later_reads.values()),
        )
        return BuiltVersion(output.payload, report)

    def is_same_request(logged: LoggedVersion, payload: FleetUsage, _: MergeReport | None) -> bool:
        manifest = logged.manifest
        return (
            (manifest.version, manifest.recipe, manifest.model_sha256)
            == (pin.version, pin.recipe.manifest_recipe, pin.model_sha256)
            and payload.excluded_sites == pin.excluded_sites
            and _list_heads(payload) == pin.heads
        )

    return await add_version(session, label, build_version, is_same_request, _select_role(is_candidate))


async def publish_model(
    session: Session,
    label: str,
    model: bytes | None,
    parent_version: int,
    plan: Plan | None = None,
    *,
    dropped_tensors: Collection[str] = (),
    is_candidate: bool = False,
) -> VersionResult:
    """Add a version with weights that the vendor derived from `parent_version`, which must be the newest.

    It uses no release. With `plan`, a tensor of `model` may have the name of a vector sum or of one of
    its tensors. The optimizer state is the parent's. The parent's `dropped_tensors` are removed first,
    and then `model` may be None.
    """
    if model is not None:
        refuse_preview(model)
    elif plan is not None or not dropped_tensors:
        raise InputError("a publish needs a model file, unless it only drops tensors")
    async with session.limit_duration("reading the parent version"):
        history = await session.model_log_client.fetch_history()
        parent = await session.model_log_client.fetch_files(history.get_version(parent_version))
    files = drop_tensors(parent, dropped_tensors)
    if model is not None:
        site_plans = []
        if plan is None and history.find_label(label) is None:  # A later approval must not fail a repeat.
            async with session.limit_duration("reading the sites' plans"):
                site_plans = await fetch_plans_for_names(session, model, files.model)
        files = build_published_files(plan, model, files, site_plans, parent)
    del parent  # It has the size of the new version.

    async def build_version(attempt: VersionAttempt) -> BuiltVersion:
        if parent_version != attempt.version - 1:
            raise ConflictError(
                f"the parent must be the newest version, {attempt.version - 1}, not {parent_version}; "
                f"to discard later ones, run `egressgate model revert {parent_version}` and name its result"
            )
        recipe = Recipe(algorithm=PUBLISH_ALGORITHM)
        header = VersionHeader(attempt.version, label, "merge", parent_version, attempt.salt_seed, recipe)
        return BuiltVersion(build_payload(header, MergeInput(attempt.cursors, {}, {}), files))

    expected = ("publish", parent_version, compute_digest(files.model))
    return await add_version(
        session,
        label,
        build_version,
        lambda logged, *_: _identify_model(logged.manifest) == expected,
        _select_role(is_candidate),
    )


async def initialize_model(
    session: Session, label: str, plan: Plan, model: bytes | None = None, *, dtype: WeightType | None = None
) -> VersionResult:
    """Add a version that inherits from no other: `model`, or zeros, with a tensor for each vector sum.

    Sites pull the weights as `dtype`: by default float64 up to 16,777,216 values, and float32 above.
    """
    if model is not None:
        refuse_preview(model)
    files = build_initial_files(plan, model, dtype)

    async def build_version(attempt: VersionAttempt) -> BuiltVersion:
        header = VersionHeader(attempt.version, label, "init", 0, attempt.salt_seed)
        return BuiltVersion(build_payload(header, MergeInput(attempt.cursors, {}, {}), files))

    expected = ("init", 0, compute_digest(files.model))
    return await add_version(
        session, label, build_version, lambda logged, *_: _identify_model(logged.manifest) == expected
    )


async def revert_model(session: Session, label: str, version: int) -> VersionResult:
    """Add a version with the model of `version`. The releases merged since then are never used again."""
    return await add_revert(session, label, version, None)


async def add_revert(session: Session, label: str, version: int, role: VersionRole | None) -> VersionResult:
    async def build_version(attempt: VersionAttempt) -> BuiltVersion:
        if attempt.history.get_state(version) == "rejected":
            raise ConflictError(
                f"version {version} is rejected, and a revert would make its model every site's default; "
                "to use its weights, pull them and run `egressgate model publish`"
            )
        target = await session.model_log_client.fetch_files(attempt.history.get_version(version))
        header = VersionHeader(attempt.version, label, "revert", version, attempt.salt_seed)
        return BuiltVersion(build_payload(header, MergeInput(attempt.cursors, {}, {}), target))

    expected = ("revert", version)
    return await add_version(
        session,
        label,
        build_version,
        lambda logged, *_: (logged.manifest.kind, logged.manifest.parent_version) == expected,
        role,
    )


def _select_role(is_candidate: bool) -> VersionRole | None:
    return "candidate" if is_candidate else None


def _identify_model(manifest: Manifest) -> tuple[str, int, str]:
    return manifest.reported_kind, manifest.parent_version, manifest.model_sha256


def _list_checked_withdrawals(reads: Iterable[SiteRead]) -> Positions:
    """A read succeeds only if it reaches its registered withdrawal, or that is on a forked roster chain."""
    return {
        read.enrolment.origin: read.withdrawal.position
        for read in reads
        if read.withdrawal.position > read.cursor_position
    }


def _list_heads(payload: FleetUsage) -> dict[int, tuple[TreeHead, ...]]:
    return {
        usage.slot: tuple(TreeHead(item.end, item.root) for item in usage.ranges)
        for usage in payload.sites
        if any(item.start < item.end for item in usage.ranges)
    }


def _list_updates(output: MergeOutput, recipe: Recipe) -> list[UpdatePreview]:
    names = {usage.slot: usage.site for usage in output.payload.sites}
    return [
        UpdatePreview(
            query=output.definitions[digest].query.name,
            definition_sha256=digest,
            sites=[SiteShare(names[slot], *share) for slot, share in shares.items()],
        )
        for digest, shares in compute_shares(output.definitions, recipe).items()
    ]
