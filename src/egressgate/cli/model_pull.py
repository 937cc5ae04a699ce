"""`egressgate model pull`: download a model, only with a proof from the witnessed model log."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.model_download import download_model
from egressgate.aggregator.session import open_session
from egressgate.audit.reports.formatting import format_size
from egressgate.cli.audit_options import write_output_file
from egressgate.cli.audit_timeout import AuditTimeoutOption, limit_duration, open_limited_auditor
from egressgate.cli.common import ConfigOption, JsonOption, print_progress, print_result
from egressgate.cli.model_options import QueryOption, QueryPlanOption, read_query_plan
from egressgate.cli.progress import display_progress
from egressgate.lineage.manifest import Manifest, find_reverting_version
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.plan import Plan
from egressgate.transport.config import load_config

Download = tuple[Manifest, bytes, Mapping[int, Manifest]]  # A version, its model, and every version.


class AuditorOrOperatorConfig(msgspec.Struct):
    registry_directory: str | None = None  # Only operator.toml has it.


@display_progress()
def pull_model(
    config: ConfigOption,
    output_file: Annotated[
        Path, typer.Option("--output", metavar="FILE", help="The safetensors file to write.")
    ],
    version: Annotated[
        int | None, typer.Option(metavar="N", min=1, help="By default, the one that the vendor advises.")
    ] = None,
    is_candidate: Annotated[
        bool, typer.Option("--candidate", help="The undecided candidate, to evaluate it.")
    ] = False,
    query_name: QueryOption = None,
    plan_file: QueryPlanOption = None,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Download a model version, with a site's auditor.toml or the vendor's operator.toml.

    Without a witnessed proof of its exact bytes, nothing is written.
    """
    plan = read_query_plan(query_name, plan_file)
    is_operator = load_config(config, AuditorOrOperatorConfig).registry_directory is not None
    pull = _pull_as_operator if is_operator else _pull_as_auditor
    manifest, model, manifests = run_event_loop(
        pull(config, version, is_candidate, query_name, plan, timeout_seconds)
    )
    reverted_by = find_reverting_version(manifests, manifest.version)
    if reverted_by is not None:
        print_progress(
            f"warning: the vendor reverted version {manifest.version} in version {reverted_by}; "
            "a merge excludes updates that are computed on it"
        )
    write_output_file(output_file, model)
    result = {
        "ok": True,
        "version": manifest.version,
        "label": manifest.label,
        "model_sha256": manifest.model_sha256,
        "size_bytes": len(model),
        "output": output_file,
        "reverted_by": reverted_by,
    }
    text = f"Verified version {manifest.version} ({manifest.label})"
    text += f"; wrote {format_size(len(model))} to {output_file}"
    print_result(result, text, is_json)


async def _pull_as_auditor(
    config_file: Path,
    version: int | None,
    is_candidate: bool,
    query_name: str | None,
    plan: Plan | None,
    timeout_seconds: float | None,
) -> Download:
    async with (
        open_limited_auditor(config_file, timeout_seconds) as auditor,
        limit_duration(timeout_seconds) as request_timeout_seconds,
    ):
        manifest, model = await auditor.pull_model(
            version, request_timeout_seconds, is_candidate=is_candidate, query_name=query_name, plan=plan
        )
        return manifest, model, auditor.list_manifests()


async def _pull_as_operator(
    config_file: Path,
    version: int | None,
    is_candidate: bool,
    query_name: str | None,
    plan: Plan | None,
    timeout_seconds: float | None,
) -> Download:
    async with (
        open_session(load_config(config_file, OperatorConfig), timeout_seconds) as session,
        session.limit_duration("reading the model"),
    ):
        history = await session.model_log_client.fetch_history()
        logged = history.select_model(version, is_candidate=is_candidate)
        model = await download_model(session, logged, query_name, plan)
    return logged.manifest, model, history.manifests
