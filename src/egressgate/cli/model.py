"""`egressgate model`. The modules that need NumPy are imported on use, so `--help` and `pull` avoid it."""

from typing import Annotated

import msgspec
import typer

from egressgate.aggregator.results import ListedRelease, VersionDetail
from egressgate.aggregator.session import run_operation
from egressgate.cli import model_candidates, model_changes
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    OptionalTimeoutOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_result,
)
from egressgate.cli.model_pull import pull_model
from egressgate.cli.model_recovery import recover_model
from egressgate.cli.progress import display_progress
from egressgate.errors import InputError
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Merge, inspect, verify and pull model versions.")

VersionArgument = Annotated[int | None, typer.Argument(metavar="[VERSION]", help="The newest by default.")]
VersionOption = Annotated[int | None, typer.Option("--version", metavar="N", help="The same as VERSION.")]


app.command(
    "merge",
    epilog=format_example(
        "egressgate model merge --label 2027-w06 --config operator.toml",
        "egressgate model merge --label 2027-w06 --dry-run --output next.safetensors --config operator.toml",
        "egressgate model merge --label 2027-w06 --pin next.safetensors --config operator.toml",
    ),
)(model_changes.merge_model)
app.command(
    "init",
    epilog=format_example(
        "egressgate model init --plan plan.toml --model base.safetensors --config operator.toml"
    ),
)(model_changes.init_model)
app.command(
    "publish",
    epilog=format_example(
        "egressgate model publish tuned.safetensors --parent 7 --label tuned --config operator.toml"
    ),
)(model_changes.publish_weights)
app.command(
    "revert", epilog=format_example("egressgate model revert 7 --label undo-w08 --config operator.toml")
)(model_changes.revert_to_version)
app.command(
    "rollout",
    epilog=format_example("egressgate model rollout 8 --site acme --site initech --config operator.toml"),
)(model_candidates.roll_out_version)
app.command("promote", epilog=format_example("egressgate model promote 8 --config operator.toml"))(
    model_candidates.promote_version
)
app.command("reject", epilog=format_example("egressgate model reject 8 --config operator.toml"))(
    model_candidates.reject_version
)
app.command("recover", epilog=format_example("egressgate model recover --config operator.toml"))(
    recover_model
)


@app.command("list", epilog=format_example("egressgate model list --config operator.toml"))
def list_models(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """List every version, verified against the witnessed model log."""
    from egressgate.aggregator.inspection import list_versions

    versions = run_operation(config, list_versions, timeout_seconds)
    table = format_table(
        ("VERSION", "LABEL", "KIND", "STATE", "PARENT", "RELEASES", "LOGGED (UTC)", "MODEL SHA-256"),
        [
            (
                item.version,
                item.label,
                item.kind,
                item.state,
                item.parent_version or None,
                item.release_count,
                f"{item.logged_at:%Y-%m-%d %H:%M}",
                item.model_sha256[:16],
            )
            for item in versions
        ],
    )
    result: dict[str, object] = {"versions": versions}
    if versions and versions[-1].state == "candidate":
        from egressgate.aggregator.candidates import fetch_rollout

        result["rollout_sites"] = sites = run_operation(config, fetch_rollout, timeout_seconds)
        table += f"\n\n{model_candidates.describe_rollout(len(versions), sites)}"
    print_result(result, table if versions else "There is no model version yet.", is_json)


@app.command("show", epilog=format_example("egressgate model show 7 --releases --config operator.toml"))
def show_model(
    config: ConfigOption,
    version: VersionArgument = None,
    version_option: VersionOption = None,
    include_releases: Annotated[
        bool, typer.Option("--releases", help="List each release, read from the shards and verified.")
    ] = False,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show one version's recipe, and what it used from each site."""
    from egressgate.aggregator.inspection import describe_version

    selected = _select_version(version, version_option)
    detail = run_operation(
        config,
        lambda session: describe_version(session, selected, include_releases=include_releases),
        timeout_seconds,
    )
    print_result(detail, "" if is_json else _format_detail(detail), is_json)


@app.command("verify", epilog=format_example("egressgate model verify 7 --config operator.toml"))
@display_progress()
def verify_model(
    config: ConfigOption,
    version: VersionArgument = None,
    version_option: VersionOption = None,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Recompute a version from its parent and the releases that it lists. Exits with 1 if any bit differs."""
    from egressgate.aggregator.inspection import recompute_version

    selected = _select_version(version, version_option)
    summary = run_operation(
        config, lambda session: recompute_version(session, selected), timeout_seconds
    ).summary
    is_recomputed = summary.kind in ("merge", "revert")
    outcome = (
        f"was recomputed bit for bit from {summary.release_count:,} releases"
        if is_recomputed
        else "lists no release. The vendor chose its weights, so they cannot be recomputed"
    )
    print_result(
        {"ok": True, **msgspec.structs.asdict(summary), "is_recomputed": is_recomputed},
        f"Version {summary.version} ({summary.label}) {outcome}.\nModel SHA-256: {summary.model_sha256}",
        is_json,
    )


app.command(
    "pull",
    epilog=format_example(
        "egressgate model pull --output model.safetensors --config auditor.toml",
        "egressgate model pull --query adapter --output adapter_model.safetensors --config auditor.toml",
        "egressgate model pull --candidate --output candidate.safetensors --config auditor.toml",
        "egressgate model pull --version 7 --output model.safetensors --config operator.toml",
    ),
)(pull_model)


def _select_version(argument: int | None, option: int | None) -> int | None:
    if None not in (argument, option) and argument != option:
        raise InputError(f"VERSION {argument} contradicts --version {option}")
    return option if argument is None else argument


def _format_detail(detail: VersionDetail) -> str:
    fields = {
        "Kind": detail.kind,
        "State": detail.state,
        "Logged": f"{detail.logged_at:%Y-%m-%d %H:%M:%S} UTC",
        "Parent": detail.parent_version or None,
        "Inherited by": ", ".join(map(str, detail.inherited_by)) or None,
        "Recipe": detail.recipe and model_changes.format_recipe(detail.recipe),
        "Releases": detail.release_count,
        "Model SHA-256": detail.model_sha256,
    }
    site_rows = [
        (
            site.site,
            site.release_count,
            sum(len(item.exclusions) for item in site.ranges),
            " ".join(f"[{item.start}, {item.end})" for item in site.ranges) or None,
        )
        for site in detail.sites
    ]
    tables = [
        format_table(("Version", f"{detail.version} ({detail.label})"), fields.items()),
        format_table(("SITE", "USED", "EXCLUDED", "LOG RANGES"), site_rows),
    ]
    if detail.releases is not None:
        header = ("SITE", "GENERATION", "INDEX", "WINDOW", "QUERY", "PAYLOAD SHA-256", "STATUS")
        tables.append(
            format_table(header, map(_format_release, detail.releases + (detail.excluded_releases or [])))
        )
    tables += (f"PARTIAL: this list omits the removed site {site}" for site in detail.dropped_sites)
    return "\n\n".join(tables)


def _format_release(release: ListedRelease) -> tuple[object, ...]:
    return (
        *msgspec.structs.astuple(release)[:-1],
        f"excluded: {release.reason}" if release.reason else "used",
    )
