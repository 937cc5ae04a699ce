"""The HTML page in real Chromium, the CSV file and the terminal text, with hostile names."""

import csv
import io
import shutil

import msgspec
import pytest

from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.builder import summarize_findings
from egressgate.audit.reports.csv_report import render_csv
from egressgate.audit.reports.formatting import format_versions
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.report import ReleaseFilter
from egressgate.cli.audit_text import format_report
from tests.support.audit_browser import open_browser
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


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    with open_browser(tmp_path_factory.mktemp("profile")) as browser:
        yield browser


def show_report(browser, directory, report, width=1200, **conditions):
    path = directory / "report.html"
    path.write_text(render_html(report, ReleaseFilter(**conditions)), "utf-8")
    browser.open_page(path, width)


def read_text(browser, element_id):
    return browser.evaluate(f"document.getElementById('{element_id}').innerText")


def test_page_is_self_contained_and_hostile_names_stay_text(browser, report, tmp_path):
    hostile_rows = [msgspec.structs.replace(row, query=HOSTILE_TEXT) for row in report.releases]
    changes = {"releases": hostile_rows, "warnings": [Finding("unavailable", HOSTILE_TEXT)]}
    show_report(browser, tmp_path, msgspec.structs.replace(report, **changes))

    assert all(
        HOSTILE_TEXT in read_text(browser, name) for name in ("verdict", "releases", "lineage", "witnesses")
    )
    assert browser.evaluate("[window.isInjected ?? null, document.images.length]") == [None, 0]
    assert len(browser.list_events("Network.requestWillBeSent")) == 1
    assert browser.list_events("Runtime.exceptionThrown", "Log.entryAdded") == []


def test_page_states_the_verdict_and_draws_each_period_below_its_cap(browser, report, tmp_path):
    show_report(browser, tmp_path, report)
    assert read_text(browser, "verdict").startswith("Verified")
    assert "112 releases" in read_text(browser, "summary")
    assert "Lifetime loss" in read_text(browser, "budget")
    assert "site-0000/owner" in read_text(browser, "policy")
    spend_heights, cap_heights = (
        browser.evaluate(
            f"Array.from(document.querySelectorAll('svg .{name}'), (item) => item.getBBox().height)"
        )
        for name in ("spend", "pace")
    )
    ratios = [spend / cap for spend, cap in zip(spend_heights, cap_heights, strict=True)]
    assert ratios == pytest.approx([period.used_ratio for period in report.periods], abs=0.001)


def test_release_table_pages_and_searches(browser, report, tmp_path):
    show_report(browser, tmp_path, report)

    def search_releases(text):
        browser.evaluate(
            "document.getElementById('search').focus(); document.getElementById('search').select()"
        )
        browser.call("Input.insertText", text=text)
        return read_text(browser, "range").replace("\N{EN DASH}", "-")

    browser.evaluate("document.getElementById('next').click()")
    assert read_text(browser, "release-rows").split()[0] == str(report.releases[-21].index)
    assert search_releases("TASKS") == "1-20 of 56"
    assert search_releases("update version 1") == "1-5 of 5"
    assert search_releases(report.releases[7].payload_sha256) == "1-1 of 1"
    assert search_releases("(") == "No releases"


def test_filter_narrows_the_table_and_not_the_totals(browser, report, tmp_path):
    show_report(browser, tmp_path, report, model_version=2)
    assert read_text(browser, "range").endswith("of 10")
    assert "only merged by version 2" in read_text(browser, "releases")
    assert "112 releases" in read_text(browser, "summary")


def test_page_fits_a_phone(browser, report, tmp_path):
    show_report(browser, tmp_path, report, width=375)
    assert browser.evaluate("document.documentElement.scrollWidth") == 375


def test_failed_verification_shows_the_check_and_claims_nothing_else(browser, tmp_path):
    show_report(
        browser, tmp_path, summarize_findings(Assessment(violations=[Finding("charge", "wrong rho")]))
    )
    assert "Violation charge wrong rho" in read_text(browser, "verdict")
    assert browser.evaluate("document.querySelectorAll('section, dl').length") == 1
    assert browser.list_events("Runtime.exceptionThrown", "Log.entryAdded") == []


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
