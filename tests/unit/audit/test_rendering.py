"""The CSV file and the terminal text, with hostile names."""

import csv
import io

import msgspec
import pytest

from egressgate.audit.findings import Finding
from egressgate.audit.reports.csv_report import render_csv
from egressgate.audit.reports.formatting import format_versions
from egressgate.audit.reports.report import ReleaseFilter
from egressgate.cli.audit_text import format_report
from tests.support.audit_site import FakeSite

HOSTILE_TEXT = '</script><img src=x onerror="window.isInjected=1">{{7*7}}'


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    """56 nights across two periods, and 11 versions."""
    site = FakeSite(tmp_path_factory.mktemp("site"))
    witnesses = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(
        witnesses=tuple(msgspec.structs.replace(item, operator=HOSTILE_TEXT) for item in witnesses)
    )
    site.log.append_handover()
    for _ in range(11):
        site.run_nights(5).merge_version(HOSTILE_TEXT)
    return site.run_nights().run_audit()


@pytest.mark.parametrize("label", ["=1+1", "+1", "-1", "@SUM(1)", "  =1", "a;=1", 'a";"=1', 'a,"b"'])
def test_csv_cell_cannot_start_a_formula(report, label):
    versions = [msgspec.structs.replace(row, label=label) for row in report.versions]
    text = render_csv(msgspec.structs.replace(report, versions=versions))
    rows = list(csv.DictReader(io.StringIO(text)))
    assert (len(rows), rows[0]["model_label"].replace("'", "")) == (112, label)
    for delimiter in ",;":
        cells = (cell for row in csv.reader(io.StringIO(text), delimiter=delimiter) for cell in row)
        assert not any(cell.lstrip().startswith(("=", "+", "-", "@")) for cell in cells)


def test_terminal_text_fits_one_screen_and_escapes_control_characters(report):
    warnings = [Finding("unavailable", "\x1b[2J\nVERIFIED")]
    text = format_report(
        msgspec.structs.replace(report, warnings=warnings), ReleaseFilter(), has_all_rows=False
    )
    assert len(text.splitlines()) <= 24
    assert r"\x1b[2J\nVERIFIED" in text
    assert "110 merged by version 1-11; 2 not merged" in text


def test_version_lists_collapse_runs():
    assert [format_versions(versions) for versions in ([], [3], [2, 3, 4, 8])] == ["none", "3", "2-4, 8"]
