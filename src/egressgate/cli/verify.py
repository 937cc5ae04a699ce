"""`egressgate verify`: check an evidence bundle, or fork evidence, offline."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.cli import audit_options as options
from egressgate.cli.common import JsonOption, create_app, format_example
from egressgate.cli.option_groups import expand_option_groups
from egressgate.ledger.chain import Trust
from egressgate.transport.config import load_config

app = create_app()


@app.command(
    "verify", epilog=format_example("egressgate verify bundle.jsonl --trust DIR/sites/site-0000/trust.toml")
)
@expand_option_groups
def verify_bundle(
    bundle_file: Annotated[
        Path, typer.Argument(metavar="BUNDLE", help="From `audit --export`, or fork evidence.")
    ],
    trust_file: Annotated[
        Path, typer.Option("--trust", metavar="FILE", help="The site's public trust.toml.")
    ],
    *,
    report_options: options.ReportOptions,
    is_json: JsonOption = False,
) -> None:
    """Verify an evidence bundle with public keys only, no network and no clock.

    Fork evidence yields the violation `fork`, the warning `unwitnessed-branch`, or the check that it fails.
    """
    output = report_options.create_output(is_json)
    payloads = PayloadPrefixes()
    report = verify_file(
        bundle_file, load_config(trust_file, Trust), payloads.add_payload if output.html_file else None
    )
    with options.preserve_violation(report):
        output.write_files(report, payloads)
    output.print_report(report)
    raise typer.Exit(report.exit_code)
