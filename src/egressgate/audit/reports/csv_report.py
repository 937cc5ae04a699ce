"""The release table as CSV, safe to open in a spreadsheet."""

import csv
import io

import msgspec

from egressgate.audit.reports.report import AuditReport, ReleaseRow

_FORMULA_PREFIXES = ("=", "+", "-", "@")
# Scripts may read columns by position, so a new column goes last.
_LAST_COLUMNS = (
    "model_label",
    "usage",
    "plan_sha256",
    "first_window",
    "vendor_copy",
    "is_payload_verified",
    "is_send_recorded",
    "is_erasure_due",
    "replay_status",
    "replayed_at",
)
_COLUMNS = (*(name for name in ReleaseRow.__struct_fields__ if name not in _LAST_COLUMNS), *_LAST_COLUMNS)


def render_csv(report: AuditReport) -> str:
    labels = {row.version: row.label for row in report.versions}
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(_COLUMNS)
    for row in report.releases:
        cells = msgspec.to_builtins(row) | {"model_label": labels.get(row.model_version or 0)}
        writer.writerow(escape_cell(cells[column]) for column in _COLUMNS)
    return output.getvalue()


def escape_cell(cell: object) -> object:
    """Prefix an apostrophe wherever a spreadsheet could start a formula, also after a semicolon separator."""
    if not isinstance(cell, str):
        return cell
    return ";".join(
        f"'{part}" if part.lstrip().lstrip('"').startswith(_FORMULA_PREFIXES) else part
        for part in cell.split(";")
    )
