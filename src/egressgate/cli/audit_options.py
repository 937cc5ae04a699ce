"""The options and outputs that `audit`, `budget`, `verify` and `model pull` share."""

import datetime
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.auditor import Auditor
from egressgate.audit.reports.csv_report import render_csv
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import AuditReport, ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.cli.common import check_utf8, print_json, print_progress, print_text
from egressgate.errors import EgressGateError, InputError
from egressgate.storage.files import open_output_file


def _create_date_option(name: str, help_text: str) -> object:
    return typer.Option(name, metavar="YYYY-MM-DD", parser=datetime.date.fromisoformat, help=help_text)


AllOption = Annotated[bool, typer.Option("--all", help="Print everything, not one screen.")]


@dataclass(frozen=True)
class ReportOptions:
    since: Annotated[
        datetime.date | None, _create_date_option("--since", "List releases of this window or later.")
    ] = None
    until: Annotated[
        datetime.date | None, _create_date_option("--until", "List releases of this window or earlier.")
    ] = None
    sent_since: Annotated[
        datetime.date | None, _create_date_option("--sent-since", "List what left on this UTC day or later.")
    ] = None
    sent_until: Annotated[
        datetime.date | None,
        _create_date_option("--sent-until", "List what left on this UTC day or earlier."),
    ] = None
    queries: Annotated[
        list[str] | None,
        typer.Option("--query", metavar="NAME", callback=check_utf8, help="List this query; repeatable."),
    ] = None
    model_version: Annotated[
        int | None, typer.Option("--model-version", metavar="N", min=1, help="List what this version merged.")
    ] = None
    includes_inherited: Annotated[
        bool, typer.Option("--inherited", help="Also list what --model-version inherits, or may.")
    ] = False
    has_all_rows: AllOption = False
    html_file: Annotated[
        Path | None, typer.Option("--html", metavar="FILE", help="Write a self-contained page.")
    ] = None
    csv_file: Annotated[
        Path | None, typer.Option("--csv", metavar="FILE", help="Write the release table.")
    ] = None

    def create_output(self, is_json: bool) -> "ReportOutput":
        if self.includes_inherited and self.model_version is None:
            raise InputError("--inherited needs --model-version")
        if self.since and self.until and self.since > self.until:
            raise InputError(f"--since {self.since} is after --until {self.until}")
        if self.sent_since and self.sent_until and self.sent_since > self.sent_until:
            raise InputError(f"--sent-since {self.sent_since} is after --sent-until {self.sent_until}")
        selection = ReleaseFilter(
            first_window=self.since or datetime.date.min,
            last_window=self.until or datetime.date.max,
            first_sent_date=self.sent_since or datetime.date.min,
            last_sent_date=self.sent_until or datetime.date.max,
            queries=frozenset(query.strip().lower() for query in self.queries or ()),
            model_version=self.model_version,
            includes_inherited=self.includes_inherited,
        )
        return ReportOutput(selection, self.html_file, self.csv_file, self.has_all_rows, is_json)


@dataclass(frozen=True, slots=True)
class ReportOutput:
    selection: ReleaseFilter
    html_file: Path | None
    csv_file: Path | None
    has_all_rows: bool
    is_json: bool

    @property
    def has_files(self) -> bool:
        return self.html_file is not None or self.csv_file is not None

    def write_audit_files(self, auditor: Auditor, report: AuditReport) -> None:
        payloads = PayloadPrefixes()
        for payload in auditor.read_payloads() if self.html_file else ():
            payloads.add_payload(payload)
        self.write_files(report, payloads)

    def write_files(self, report: AuditReport, payloads: PayloadPrefixes) -> None:
        if self.html_file is not None:
            # Imported on use: the template engine would lengthen the start of every audit.
            from egressgate.audit.reports.html_report import render_html

            write_output_file(self.html_file, render_html(report, self.selection, payloads).encode())
        if self.csv_file is not None:
            write_output_file(self.csv_file, render_csv(self.selection.filter_report(report)).encode())

    def print_report(self, report: AuditReport) -> None:
        if self.is_json:
            print_json(self.selection.filter_report(report))
        else:
            print_text(format_report(report, self.selection, self.has_all_rows))


@contextmanager
def preserve_violation(report: AuditReport) -> Iterator[None]:
    """Print an output's failure as a warning if `report` has a violation, which then sets the exit code."""
    try:
        yield
    except (EgressGateError, OSError) as error:
        if not report.violations:
            raise
        print_progress(f"warning: a requested file was not written: {error}")


def write_output_file(path: Path, data: bytes) -> None:
    with open_output_file(path, keeps_permissions=True) as file:
        file.write(data)
