"""`egressgate budget`: the privacy budget, derived from the verified log."""

import msgspec
import typer

from egressgate.audit.reports.report import AuditReport
from egressgate.cli.audit_text import format_budget
from egressgate.cli.audit_timeout import AuditTimeoutOption, open_limited_auditor, run_limited_audit
from egressgate.cli.common import ConfigOption, JsonOption, create_app, format_example, print_result
from egressgate.node.event_loop import run_event_loop

app = create_app()

_REPORT_FIELDS = (
    "ok",
    "verdict",
    "state",
    "violations",
    "warnings",
    "site",
    "tree_size",
    "periods",
    "lifetime",
)


@app.command("budget", epilog=format_example("egressgate budget --config DIR/sites/site-0000/auditor.toml"))
def show_budget(
    config: ConfigOption,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show the privacy budget that is spent and left. It is derived from a full audit."""

    async def run_audit() -> AuditReport:
        async with open_limited_auditor(config, timeout_seconds) as auditor:
            return await run_limited_audit(auditor, timeout_seconds)

    report = run_event_loop(run_audit())
    result = {name: getattr(report, name) for name in _REPORT_FIELDS}
    for current in (*report.periods[-1:], report.budget):
        result |= msgspec.structs.asdict(current) if current is not None else {}
    print_result(result, format_budget(report), is_json)
    raise typer.Exit(report.exit_code)
