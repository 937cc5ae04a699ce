"""`egressgate audit`: verify a site's log against everyone who holds a view of it."""

import re
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.audit.config import AuditorConfig
from egressgate.audit.events import STANDARD_OUTPUT
from egressgate.audit.reports.release_detail import ReleaseDetail
from egressgate.audit.reports.report import AuditReport
from egressgate.cli import audit_options as options
from egressgate.cli import audit_replay
from egressgate.cli.audit_text import format_release, format_verdict
from egressgate.cli.audit_timeout import (
    AuditTimeoutOption,
    compute_request_timeout,
    open_limited_auditor,
    run_limited_audit,
)
from egressgate.cli.audit_watch import Watch
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    check_timeout,
    create_app,
    format_example,
    print_result,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.errors import InputError, NotFoundError, UnavailableError
from egressgate.node.event_loop import run_event_loop
from egressgate.transport.config import load_config

app = create_app()

_CONFIG = "--config DIR/sites/site-0000/auditor.toml"


@app.callback(
    help="Verify what left the site, when, under what budget, and which model versions used it.\n\n"
    "Filters select the releases that are listed. The whole log is always verified and exported.",
    invoke_without_command=True,
    subcommand_metavar="[show INDEX | replay DIRECTORY]",
    epilog=format_example(f"egressgate audit --html report.html --export bundle.jsonl {_CONFIG}"),
)
@expand_option_groups
def audit_site(
    context: typer.Context,
    config: Annotated[
        Path | None,
        typer.Option("--config", envvar="EGRESSGATE_CONFIG", metavar="FILE", help="Configuration file."),
    ] = None,
    *,
    report_options: options.ReportOptions,
    bundle_file: Annotated[
        Path | None,
        typer.Option("--export", metavar="BUNDLE", help="Write the evidence for `egressgate verify`."),
    ] = None,
    checks_payloads: Annotated[
        bool, typer.Option("--check-payloads", help="Also download and verify every payload file.")
    ] = False,
    includes_payloads: Annotated[
        bool, typer.Option("--include-payloads", help="Verify every payload file, and add it to --export.")
    ] = False,
    is_watching: Annotated[bool, typer.Option("--watch", help="Keep auditing until interrupted.")] = False,
    interval_seconds: Annotated[
        float,
        typer.Option(
            "--interval", metavar="S", callback=check_timeout, help="Time between polls of --watch."
        ),
    ] = 1.0,
    metrics_address: Annotated[
        str | None,
        typer.Option("--metrics-listen", metavar="HOST:PORT", help="Serve the metrics of --watch."),
    ] = None,
    events_file: Annotated[
        Path | None,
        typer.Option("--events", metavar="FILE", help="Append the JSON events of --watch; - is stdout."),
    ] = None,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    if context.invoked_subcommand is not None:
        shared = {"config": config, "is_json": is_json, "timeout_seconds": timeout_seconds}
        defaults = {name: value for name, value in shared.items() if value}
        context.default_map = {context.invoked_subcommand: defaults}
        return
    if config is None:
        raise InputError("--config or EGRESSGATE_CONFIG must name the auditor's configuration file")
    if not is_watching and (metrics_address is not None or events_file is not None):
        raise InputError("--metrics-listen and --events need --watch")
    if is_watching and (checks_payloads or includes_payloads):
        raise InputError("--check-payloads and --include-payloads cannot be combined with --watch")
    if includes_payloads and bundle_file is None:
        raise InputError("--include-payloads needs --export")
    if events_file == STANDARD_OUTPUT and is_json:
        raise InputError("--events - and --json cannot share stdout")
    output = report_options.create_output(is_json)

    async def run_audit() -> AuditReport:
        auditor_config = load_config(config, AuditorConfig)
        watch = Watch(auditor_config, output, events_file, metrics_address) if is_watching else None
        async with (
            watch.open_auditor()
            if watch
            else open_limited_auditor(auditor_config, timeout_seconds) as auditor
        ):
            if watch is not None:
                await watch.run_until_signal(auditor, interval_seconds, timeout_seconds)
            report = (
                auditor.build_report()
                if watch
                else await run_limited_audit(
                    auditor,
                    timeout_seconds,
                    checks_payloads=checks_payloads,
                    payload_bundle_file=bundle_file if includes_payloads else None,
                )
            )
            with options.preserve_violation(report):
                output.write_audit_files(auditor, report)
            # A failed audit with no records has nothing to export, and its verdict is the result.
            if bundle_file is not None and report.tree_size and not includes_payloads:
                with options.preserve_violation(report):
                    auditor.export_bundle(bundle_file)
            return report

    report = run_event_loop(run_audit())
    if events_file != STANDARD_OUTPUT:
        output.print_report(report)
    raise typer.Exit(report.exit_code)


def _parse_position(position: str, generation: int | None) -> tuple[int | None, int]:
    """Return the generation and the index. Reports show both once the log has a successor."""
    if (match := re.fullmatch(r"(?:([0-9]{1,18})/)?([0-9]{1,18})", position)) is None:
        raise InputError(f"INDEX must be a number, or GENERATION/INDEX such as 0/12, not {position!r}")
    if match[1] is not None and generation not in (None, int(match[1])):
        raise InputError(f"INDEX {position} contradicts --generation {generation}")
    return generation if match[1] is None else int(match[1]), int(match[2])


@app.command("show", epilog=format_example(f"egressgate audit show 7 --proof release.tlog-proof {_CONFIG}"))
def show_release(
    index: Annotated[
        str, typer.Argument(metavar="INDEX", help="The release's index in the log, or GENERATION/INDEX.")
    ],
    config: ConfigOption,
    generation: Annotated[
        int | None, typer.Option(metavar="N", min=0, help="The log's generation; the newest by default.")
    ] = None,
    proof_file: Annotated[
        Path | None, typer.Option("--proof", metavar="FILE", help="Write the .tlog-proof.")
    ] = None,
    policy_file: Annotated[
        Path | None, typer.Option("--policy", metavar="FILE", help="Write the tlog-policy that verifies it.")
    ] = None,
    payload_file: Annotated[
        Path | None, typer.Option("--payload", metavar="FILE", help="Write the exact bytes that left.")
    ] = None,
    tensors_file: Annotated[
        Path | None, typer.Option("--tensors", metavar="FILE", help="Write the noised sum as safetensors.")
    ] = None,
    has_all_values: options.AllOption = False,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show one release in full. That is its bytes, values, charge, plan, proof, receipt and versions."""
    generation, leaf_index = _parse_position(index, generation)

    async def find_release() -> tuple[AuditReport, ReleaseDetail | None]:
        async with open_limited_auditor(config, timeout_seconds) as auditor:
            report = await run_limited_audit(auditor, timeout_seconds)
            try:
                return report, await auditor.fetch_release(
                    leaf_index, generation, compute_request_timeout(timeout_seconds)
                )
            except UnavailableError:
                if report.ok:
                    raise
                return report, auditor.describe_release(
                    leaf_index, generation
                )  # The verdict names the outage.
            except NotFoundError:
                if report.ok:
                    raise
                return report, None  # The verdict explains why the release may be missing.

    report, detail = run_event_loop(find_release())
    result = {name: getattr(report, name) for name in ("ok", "verdict", "state", "violations", "warnings")}
    text = format_verdict(report)
    if detail is not None:
        with options.preserve_violation(report):
            if detail.payload is None and (payload_file or tensors_file):
                if report.ok:
                    raise NotFoundError(
                        f"the payload of entry {index} is lost or erased, and no copy remains"
                    )
                raise UnavailableError(f"the payload of entry {index} is lost, or was not served")
            payload = detail.payload or b""
            contents = (detail.proof.encode(), detail.policy.encode(), payload)
            for path, data in zip((proof_file, policy_file, payload_file), contents, strict=True):
                if path is not None:
                    options.write_output_file(path, data)
            if tensors_file is not None:
                from egressgate.privacy.block_encoding import convert_to_safetensors  # It imports NumPy.

                options.write_output_file(tensors_file, convert_to_safetensors(detail.definition, payload))
        fields = msgspec.structs.asdict(detail)
        result |= msgspec.structs.asdict(fields.pop("release")) | fields
        text += "\n\n" + format_release(detail, has_all_values)
    print_result(result, text, is_json)
    raise typer.Exit(report.exit_code)


app.add_typer(audit_replay.app)
