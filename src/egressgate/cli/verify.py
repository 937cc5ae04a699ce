"""`egressgate verify`: check an evidence bundle, or fork evidence, offline."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.cli import audit_options as options
from egressgate.cli.common import JsonOption, create_app, format_example
from egressgate.ledger.chain import Trust
from egressgate.transport.config import load_config

app = create_app()


@app.command(
    "verify", epilog=format_example("egressgate verify bundle.jsonl --trust DIR/sites/site-0000/trust.toml")
)
def verify_bundle(
    bundle_file: Annotated[
        Path, typer.Argument(metavar="BUNDLE", help="From `audit --export`, or fork evidence.")
    ],
    trust_file: Annotated[
        Path, typer.Option("--trust", metavar="FILE", help="The site's public trust.toml.")
    ],
    since: options.SinceOption = None,
    until: options.UntilOption = None,
    queries: options.QueryOption = None,
    model_version: options.VersionOption = None,
    includes_inherited: options.InheritedOption = False,
    has_all_rows: options.AllOption = False,
    html_file: options.HtmlOption = None,
    csv_file: options.CsvOption = None,
    is_json: JsonOption = False,
) -> None:
    """Verify an evidence bundle with public keys only, no network and no clock.

    Valid fork evidence yields the violation `fork`; invalid evidence yields the check that it fails.
    """
    selection = options.create_filter(since, until, queries, model_version, includes_inherited)
    output = options.ReportOutput(selection, html_file, csv_file, has_all_rows, is_json)
    payloads = PayloadPrefixes()
    report = verify_file(
        bundle_file, load_config(trust_file, Trust), payloads.add_payload if html_file else None
    )
    output.write_files(report, payloads)
    output.print_report(report)
    raise typer.Exit(report.exit_code)
