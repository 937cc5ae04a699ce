"""The subcommands of `egressgate model` that add a version. They import NumPy on use."""

import functools
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.aggregator.fleet_report import describe_unchecked_sites
from egressgate.aggregator.results import MergePreview, VersionResult
from egressgate.aggregator.session import run_operation
from egressgate.cli.audit_options import write_output_file
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    OptionalTimeoutOption,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cli.model_options import QueryOption, QueryPlanOption, read_query_plan
from egressgate.cli.model_recovery import migrate_model_log
from egressgate.cli.progress import display_progress
from egressgate.errors import InputError
from egressgate.limits import MAX_MODEL_BYTES
from egressgate.lineage.model_metadata import METADATA_KEY, WeightType
from egressgate.lineage.recipe import Recipe
from egressgate.owner.plan_file import read_plan_file
from egressgate.privacy.plan import MAX_QUERY_COUNT
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

_MAX_PREVIEW_BYTES = 2 * MAX_MODEL_BYTES  # A model, and metadata with each site's heads.

LabelOption = Annotated[
    str, typer.Option("--label", help="Names the version for every site. Repeating a label adds nothing.")
]
CandidateOption = Annotated[
    bool,
    typer.Option(
        "--candidate",
        envvar="EGRESSGATE_CANDIDATE",
        help="No site pulls the version by default until `model promote`.",
    ),
]


@display_progress()
def merge_model(
    label: LabelOption,
    config: ConfigOption,
    recipe_file: Annotated[
        Path | None,
        typer.Option(
            "--recipe", metavar="FILE", help="A TOML file of merge parameters. By default, the last merge's."
        ),
    ] = None,
    excluded_sites: Annotated[
        list[str] | None,
        typer.Option(
            "--exclude-site", metavar="SITE", help="Never use this site's new releases. Repeatable."
        ),
    ] = None,
    max_input_bytes: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            min=1,
            help="Sites whose releases do not fit wait for the next merge. No limit by default.",
        ),
    ] = None,
    min_site_count: Annotated[
        int,
        typer.Option(
            "--min-sites", metavar="N", min=0, help="Exit with 75 unless N sites' updates enter the step."
        ),
    ] = 0,
    is_candidate: CandidateOption = False,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Show each site's share of the step, and publish nothing.")
    ] = False,
    output_file: Annotated[
        Path | None,
        typer.Option("--output", metavar="FILE", help="With --dry-run, write the model."),
    ] = None,
    query_name: QueryOption = None,
    plan_file: QueryPlanOption = None,
    pin_file: Annotated[
        Path | None,
        typer.Option("--pin", metavar="FILE", help="Merge exactly what this dry run's output used."),
    ] = None,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Add a version from the releases that were delivered since the last merge."""
    from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
    from egressgate.lineage.preview import strip_tensors

    if output_file is not None and not is_dry_run:
        raise InputError("--output needs --dry-run")
    if query_name is not None and output_file is None:
        raise InputError("--query needs --output; a merge always uses the releases of every query")
    plan = read_query_plan(query_name, plan_file)
    if pin_file is not None and (recipe_file or excluded_sites or is_dry_run):
        raise InputError(
            "--pin has the dry run's parameters, so it takes no --recipe, --exclude-site or --dry-run"
        )
    recipe = load_config(recipe_file, Recipe) if recipe_file else None
    if is_dry_run:
        arguments = (label, recipe, excluded_sites or (), max_input_bytes)
        preview, model = run_operation(
            config,
            lambda session: preview_merge(
                session, *arguments, query_name=query_name, plan=plan, min_site_count=min_site_count
            ),
            timeout_seconds,
        )
        if output_file is not None:
            write_output_file(output_file, model)
        _print_preview(preview, output_file, is_json)
        return
    if pin_file is not None:
        pinned = strip_tensors(_read_model_file(pin_file, _MAX_PREVIEW_BYTES))
        merge = functools.partial(merge_preview, label=label, preview=pinned, max_input_bytes=max_input_bytes)
    else:
        merge = functools.partial(
            merge_releases,
            label=label,
            recipe=recipe,
            excluded_sites=excluded_sites or (),
            max_input_bytes=max_input_bytes,
        )
    result = run_operation(
        config,
        lambda session: merge(session, is_candidate=is_candidate, min_site_count=min_site_count),
        timeout_seconds,
    )
    _print_new_version(result, is_json)
    migrate_model_log(config, timeout_seconds or DEFAULT_TIMEOUT_SECONDS)


@display_progress()
def init_model(
    plan_file: Annotated[
        Path, typer.Option("--plan", metavar="FILE", help="Names the tensors that merges update.")
    ],
    config: ConfigOption,
    model_file: Annotated[
        Path | None,
        typer.Option(
            "--model", metavar="FILE", help="A safetensors file with the plan's tensor or query names."
        ),
    ] = None,
    label: LabelOption = "init",
    dtype: Annotated[
        WeightType | None,
        typer.Option(
            help="The type of the weights that sites pull, which later versions inherit. By default, float64 "
            "up to 16,777,216 values, and float32 above."
        ),
    ] = None,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Add a version that inherits from no other. Without one, the first merge starts from zeros."""
    from egressgate.aggregator.versions import initialize_model

    plan = read_plan_file(plan_file, MAX_QUERY_COUNT)
    model = _read_model_file(model_file) if model_file else None
    result = run_operation(
        config, lambda session: initialize_model(session, label, plan, model, dtype=dtype), timeout_seconds
    )
    if model is not None:
        _warn_removed_metadata(model)
    _print_new_version(result, is_json)
    migrate_model_log(config, timeout_seconds or DEFAULT_TIMEOUT_SECONDS)


@display_progress()
def publish_weights(
    parent_version: Annotated[
        int, typer.Option("--parent", metavar="N", help="The newest version, from which the weights derive.")
    ],
    label: LabelOption,
    config: ConfigOption,
    model_file: Annotated[
        Path | None, typer.Argument(metavar="FILE", help="A safetensors file. Optional with --drop-tensor.")
    ] = None,
    plan_file: Annotated[
        Path | None,
        typer.Option("--plan", metavar="FILE", help="Lets FILE use this plan's tensor or query names."),
    ] = None,
    dropped_tensors: Annotated[
        list[str] | None,
        typer.Option("--drop-tensor", metavar="NAME", help="Remove this tensor of the parent. Repeatable."),
    ] = None,
    is_candidate: CandidateOption = False,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Add a version with the vendor's own weights. It inherits from its parent, and cannot be recomputed."""
    from egressgate.aggregator.versions import publish_model

    plan = read_plan_file(plan_file, MAX_QUERY_COUNT) if plan_file else None
    model = _read_model_file(model_file) if model_file else None
    result = run_operation(
        config,
        lambda session: publish_model(
            session,
            label,
            model,
            parent_version,
            plan,
            dropped_tensors=dropped_tensors or (),
            is_candidate=is_candidate,
        ),
        timeout_seconds,
    )
    if model is not None:
        _warn_removed_metadata(model)
    _print_new_version(result, is_json)
    migrate_model_log(config, timeout_seconds or DEFAULT_TIMEOUT_SECONDS)


@display_progress()
def revert_to_version(
    version: Annotated[int, typer.Argument(metavar="VERSION", help="The version whose model is restored.")],
    label: LabelOption,
    config: ConfigOption,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Add a version with an earlier version's model. The releases merged since then are not used again."""
    from egressgate.aggregator.versions import revert_model

    result = run_operation(config, lambda session: revert_model(session, label, version), timeout_seconds)
    _print_new_version(result, is_json)
    migrate_model_log(config, timeout_seconds or DEFAULT_TIMEOUT_SECONDS)


def format_recipe(recipe: Recipe) -> str:
    return ", ".join(
        f"{name} = {value}"
        for name, value in msgspec.structs.asdict(recipe).items()
        if name not in recipe.unused_fields
    )


def _read_model_file(path: Path, max_size_bytes: int = MAX_MODEL_BYTES) -> bytes:
    with path.open("rb") as file:
        if len(model := file.read(max_size_bytes + 1)) > max_size_bytes:
            raise InputError(f"{path} is larger than the limit of {max_size_bytes} bytes")
    return model


def _warn_removed_metadata(model: bytes) -> None:
    from egressgate.lineage.model_file import read_metadata

    if keys := sorted(read_metadata(model).keys() - {METADATA_KEY}):
        print_progress(
            f"warning: the version has only the file's tensors, and not its safetensors metadata {keys!r}"
        )


def _print_new_version(result: VersionResult, is_json: bool) -> None:
    _print_warnings(result)
    state = "exists already" if result.duplicate else "is logged"
    title = f"Version {result.version} ({result.label}) {state}: "
    title += f"{result.kind}, {result.release_count:,} releases."
    lines = [title, *_list_details(result)]
    if result.state == "candidate":
        lines.append(
            "It is a candidate. Decide with `egressgate model promote` or `egressgate model reject`."
        )
    elif result.state == "rejected":
        lines.append("It was a candidate, and is rejected.")
    if result.older_sites:
        print_progress(
            f"warning: these sites may run 0.6.0, whose `model pull` needs --version {result.parent_version} "
            f"until that decision: {', '.join(result.older_sites)}"
        )
    print_result(result, "\n".join(lines), is_json)


def _print_preview(preview: MergePreview, output_file: Path | None, is_json: bool) -> None:
    _print_warnings(preview)
    rows = [
        (
            update.query,
            update.definition_sha256[:16],
            share.site,
            f"{share.data_share:.1%}",
            f"{share.step_share:.1%}",
        )
        for update in preview.updates
        for share in sorted(update.sites, key=lambda share: -share.step_share)
    ]
    lines = [
        f"Dry run: version {preview.version} ({preview.label}) would use {preview.release_count:,} releases. "
        "Nothing was published.",
        *_list_details(preview),
    ]
    if rows:
        lines += ["", format_table(("QUERY", "DEFINITION", "SITE", "SHARE OF DATA", "SHARE OF STEP"), rows)]
    if output_file is not None:
        lines += ["", f"The model is in {output_file}. To publish it, merge with --pin and that file."]
    print_result({**msgspec.structs.asdict(preview), "output": output_file}, "\n".join(lines), is_json)


def _print_warnings(result: VersionResult | MergePreview) -> None:
    if result.deferred_sites is None:
        print_progress("warning: which sites this version deferred is unknown; `model show` lists its ranges")
    for site, reason in (result.deferred_sites or {}).items():
        print_progress(f"warning: {site} waits for the next version: {reason}")
    if result.unchecked_sites:
        print_progress(f"warning: {describe_unchecked_sites(result.unchecked_sites)}")


def _list_details(result: VersionResult | MergePreview) -> list[str]:
    return [
        *([f"Recipe: {format_recipe(result.recipe)}"] if result.recipe else []),
        *(f"Excluded as {reason}: {count:,}" for reason, count in result.exclusion_counts.items()),
        f"Model SHA-256: {result.model_sha256}",
    ]
