"""The options and outputs that `audit`, `budget`, `verify` and `model pull` share."""

import datetime
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.auditor import Auditor
from egressgate.audit.reports.csv_report import render_csv
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import AuditReport, ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.cli.common import print_json, print_text
from egressgate.errors import InputError
from egressgate.storage.files import open_output_file


def _create_date_option(name: str, help_text: str) -> typer.models.OptionInfo:
    option: typer.models.OptionInfo = typer.Option(
        name, metavar="YYYY-MM-DD", parser=datetime.date.fromisoformat, help=help_text
    )
    return option


SinceOption = Annotated[datetime.date | None, _create_date_option("--since", "List windows from this date.")]
UntilOption = Annotated[datetime.date | None, _create_date_option("--until", "List windows up to this date.")]
QueryOption = Annotated[
    list[str] | None, typer.Option("--query", metavar="NAME", help="List this query; repeatable.")
]
VersionOption = Annotated[
    int | None, typer.Option("--model-version", metavar="N", min=1, help="List what this version merged.")
]
InheritedOption = Annotated[
    bool, typer.Option("--inherited", help="Also list what --model-version inherits, or may.")
]
AllOption = Annotated[bool, typer.Option("--all", help="Print everything, not one screen.")]
HtmlOption = Annotated[
    Path | None, typer.Option("--html", metavar="FILE", help="Write a self-contained page.")
]
CsvOption = Annotated[Path | None, typer.Option("--csv", metavar="FILE", help="Write the release table.")]


def create_filter(
    since: datetime.date | None,
    until: datetime.date | None,
    queries: list[str] | None,
    model_version: int | None,
    includes_inherited: bool,
) -> ReleaseFilter:
    if includes_inherited and model_version is None:
        raise InputError("--inherited needs --model-version")
    if since and until and since > until:
        raise InputError(f"--since {since} is after --until {until}")
    return ReleaseFilter(
        first_window=since or datetime.date.min,
        last_window=until or datetime.date.max,
        queries=frozenset(query.strip().lower() for query in queries or ()),
        model_version=model_version,
        includes_inherited=includes_inherited,
    )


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


def write_output_file(path: Path, data: bytes) -> None:
    with open_output_file(path) as file:
        file.write(data)
