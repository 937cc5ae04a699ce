"""The HTML page in real Chromium, as a reviewer who has only the file uses it."""

import base64
import datetime
import re
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import pytest

from egressgate.audit import AuditReport, Finding, ReleaseFilter
from egressgate.audit.findings import Assessment
from egressgate.audit.reports import budget_chart
from egressgate.audit.reports.builder import summarize_findings
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.ledger.commands import SetBudget, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.lineage.usage import Exclusion
from tests.support import audit_site
from tests.support.audit_browser import Browser, open_browser
from tests.support.audit_site import GATE_URLS, MODEL_URL, SHARD_URL, WITNESS_URLS, FakeSite
from tests.support.site_log import PLAN_TOML

HOSTILE_TEXT = '</script><img src=x onerror="window.isInjected=1">{{7*7}}'
LONG_NAME = "w" * 64
SECOND_PLAN_TOML = f"""{PLAN_TOML.decode()}
[[query]]
name = "{LONG_NAME}"
kind = "histogram"
column = "salary"
categories = ['{HOSTILE_TEXT}', "high"]
clip_norm = 1.0
""".encode()
A4_CONTENT_WIDTH = 703  # In CSS pixels, inside the page's margins.
COUNT_OVERFLOWS = """Array.from(document.querySelectorAll('html, .scroll, td'))
    .filter((item) => item.scrollWidth > item.clientWidth + 1
        || item.matches(".scroll") && item.scrollHeight > item.clientHeight + 1).length"""


@dataclass(frozen=True)
class Page:
    browser: Browser
    directory: Path

    def open_report(self, site: FakeSite, report: AuditReport, width: int = 1200, **conditions: Any) -> None:
        payloads = PayloadPrefixes()
        for leaf in site.log.leaves:
            payloads.add_payload(leaf.payload)
        path = self.directory / "report.html"
        path.write_text(render_html(report, ReleaseFilter(**conditions), payloads), "utf-8")
        self.browser.open_page(self.directory / "other.html")  # The same URL again would be a reload.
        self.browser.open_page(path, width)

    def read_text(self, element_id: str) -> str:
        text: str = self.browser.evaluate(f"document.getElementById('{element_id}').innerText")
        return " ".join(text.replace("\N{EN DASH}", "-").split())

    def search_releases(self, text: str) -> str:
        self.browser.evaluate(
            "document.getElementById('search').select(); document.getElementById('search').focus()"
        )
        self.browser.call("Input.insertText", text=text)
        return self.read_text("range")

    def select_filter(self, name: str, value: object) -> str:
        self.browser.evaluate(
            f"Object.assign(document.getElementById('{name}-filter'), {{value: '{value}'}})"
            ".dispatchEvent(new Event('change'))"
        )
        return self.read_text("range")

    def list_indexes(self) -> list[int]:
        cells = "document.querySelectorAll('#release-rows td:first-child')"
        return sorted(self.browser.evaluate(f"Array.from({cells}, (cell) => Number(cell.textContent))"))

    def print_rows(self) -> tuple[list[str], int]:
        """Print to PDF. Return the digests that the table had then, and the number of sheets."""
        self.browser.evaluate(
            "addEventListener('beforeprint', () => window.printed = "
            "Array.from(document.querySelectorAll('#release-rows .digest'), (cell) => cell.textContent))"
        )
        pdf = base64.b64decode(self.browser.call("Page.printToPDF", preferCSSPageSize=True)["data"])
        return self.browser.evaluate("window.printed"), len(re.findall(rb"/Type /Page\b", pdf))


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> FakeSite:
    """56 nights across two periods, 11 merges and one published version. The last night has a new plan."""
    site = FakeSite(tmp_path_factory.mktemp("site"))
    witnesses = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(
        witnesses=tuple(msgspec.structs.replace(item, operator=HOSTILE_TEXT) for item in witnesses)
    )
    site.log.append_handover()
    for _ in range(11):
        site.run_nights(5).merge_version(HOSTILE_TEXT)
    site.supply_weights(is_published=True)
    site.log.approve_plan(SECOND_PLAN_TOML)
    site.log.append_command(SetBudget(epsilon="9", delta="1e-6", runs_per_period=20))
    site.log.append_command(SetBudget(epsilon="9", delta="1e-6", runs_per_period=20, lookback_days=7))
    return site.run_nights()


@pytest.fixture(scope="module")
def report(site: FakeSite) -> AuditReport:
    return site.run_audit()


@pytest.fixture(scope="module")
def page(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Page]:
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    with open_browser(tmp_path_factory.mktemp("profile")) as browser:
        page = Page(browser, tmp_path_factory.mktemp("pages"))
        (page.directory / "other.html").write_text("<p>Another page")
        yield page


def test_page_is_self_contained_and_hostile_names_stay_text(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    warnings = [Finding(check, HOSTILE_TEXT) for check in ("stale-view", "unavailable")]
    page.open_report(site, msgspec.structs.replace(report, warnings=warnings))
    assert HOSTILE_TEXT in page.read_text("release-rows")
    assert all(
        HOSTILE_TEXT in page.read_text(name) for name in ("verdict", "releases", "lineage", "witnesses")
    )
    assert all("</script><img" in page.read_text(name) for name in ("plans", "policy"))
    assert page.browser.evaluate("[window.isInjected ?? null, document.images.length]") == [None, 0]
    assert len(page.browser.list_events("Network.requestWillBeSent")) == 1
    assert page.browser.list_events("Runtime.exceptionThrown", "Log.entryAdded") == []


def test_page_states_the_verdict_and_draws_each_period_below_its_cap(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report)
    assert page.read_text("verdict").startswith("Verified")
    assert "113 releases" in page.read_text("summary")
    assert "Lifetime loss" in page.read_text("budget")
    assert "site-0000/owner" in page.read_text("policy")
    assert all(term in page.read_text("terms") for term in ("Window", "Delta", "Rho"))
    spend_heights, cap_heights = (
        page.browser.evaluate(
            f"Array.from(document.querySelectorAll('svg.wide .{name}'), (item) => item.getBBox().height)"
        )
        for name in ("spend", "pace")
    )
    ratios = [spend / cap for spend, cap in zip(spend_heights, cap_heights, strict=True)]
    assert ratios == pytest.approx([period.used_ratio for period in report.periods], abs=0.001)


def test_page_shows_the_end_of_the_budget_the_plan_and_each_change(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report)
    assert report.budget is not None and report.budget.exhausted_on is not None
    assert f"runs out on {report.budget.exhausted_on}" in page.read_text("summary")
    assert "Byte cap 296 bytes logged of 2.2 KiB" in page.read_text("limits")
    assert "Reads contract_id, update, salary." in page.read_text("plans")
    for text in (
        'Column "salary" is now read.',
        "Epsilon changes from 8 to 9.",
        "The oldest window, in days, changes from 35 to 7.",
    ):
        assert text in page.read_text("policy")
    assert page.read_text("policy").count("Weakens the policy") == 1


def test_table_shows_the_values_that_left_and_whole_digests(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report)
    row = report.releases[-2]
    with site.open_auditor() as auditor:
        detail = auditor.describe_release(row.index)
    page.search_releases(f"index {row.index}")
    page.browser.evaluate("document.querySelector('#release-rows summary').focus()")
    page.browser.call(
        "Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r", windowsVirtualKeyCode=13
    )
    text = page.browser.evaluate("document.querySelector('td.values').innerText").replace("(4 values)", "")
    *values, sigma = map(float, re.findall(r"[\d.]+(?:e-\d+)?", text))
    assert values == pytest.approx(detail.values, rel=1e-5)
    assert sigma == pytest.approx(detail.sigma, rel=1e-2)
    assert page.read_text("release-rows").endswith(str(row.payload_sha256))


def test_release_table_pages_and_searches_by_field(page: Page, site: FakeSite, report: AuditReport) -> None:
    page.open_report(site, report)
    page.browser.evaluate("document.getElementById('next').click()")
    assert page.read_text("release-rows").split()[0] == str(report.releases[-21].index)
    for text, expected in {
        "TASKS": "1-20 of 56",
        "update version 1": "1-5 of 5",
        "42": "1-1 of 1",
        "index 42": "1-1 of 1",
        "2027-02": "1-20 of 36",
        "not merged": "1-3 of 3",
        str(report.releases[7].payload_sha256): "1-1 of 1",
        "(": "No releases",
        "version 13": "No releases",
        "version 12": "1-20 of 110",
    }.items():
        assert page.search_releases(text) == expected, text
    assert "version 12 (0 merged, 110 inherited, 0 possibly inherited): 110 releases" in page.read_text(
        "totals"
    )


def test_status_finds_exactly_its_releases_as_a_filter_and_as_a_search(page: Page, tmp_path: Path) -> None:
    site = FakeSite(tmp_path)
    site.run_nights().merge_version(exclusions=[Exclusion(5, "stale")])
    site.run_audit()
    site.run_nights().log.append_command(Withdraw(queries=("tasks",)))
    site.log_night()
    site.journal_delivery()
    site.log_night()
    page.open_report(site, site.run_audit())
    for name, status, expected in (
        ("delivery", "delivered", [4, 5, 6, 7]),
        ("delivery", "not delivered", [9, 10, 11, 12]),
        ("delivery", "no receipt", [9, 10, 11, 12]),
        ("usage", "merged", [4]),
        ("usage", "not merged", [5, 6, 7, 9, 10, 11, 12]),
        ("usage", "not merged yet", [7, 9, 10, 11, 12]),
        ("usage", "never to be merged", [6]),
        ("usage", "withdrawn, never to be merged", [6]),
        ("delivery", "payload held", [4, 5, 6, 7]),
        ("delivery", "sent, no receipt yet", [9, 10]),
        ("usage", "excluded", [5]),
        ("usage", "withdrawn", [6]),
        ("usage", "use unknown", []),
    ):
        page.search_releases(" ")
        page.select_filter(name, status)
        assert page.list_indexes() == expected, status
        page.select_filter(name, "")
        page.search_releases(status.title().replace(" ", "  "))
        assert page.list_indexes() == expected, status
    assert [page.search_releases(text) for text in ("not excluded", "merge", "deliver")] == [
        "No releases"
    ] * 3

    site.stopped_urls = {MODEL_URL}
    page.open_report(site, site.run_audit())
    for text, expected in (
        ("not merged", "1-1 of 1"),
        ("not merged yet", "No releases"),
        ("withdrawn, never to be merged", "No releases"),
        ("withdrawn", "No releases"),
    ):
        assert page.search_releases(text) == expected
        assert "6 whose use is unknown are not listed" in page.read_text("totals"), text


def test_filters_combine_with_the_search_and_survive_back(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report)
    assert page.select_filter("plan", report.plans[1].sha256) == "1-3 of 3"
    assert page.select_filter("plan", report.plans[0].sha256) == "1-20 of 110"
    assert page.select_filter("version", 2) == "1-10 of 10"
    assert page.select_filter("query", "tasks") == "1-5 of 5"
    assert page.search_releases("2027-02-1") == "1-4 of 4"
    page.browser.open_page(page.directory / "other.html")
    page.browser.navigate_back()
    assert page.read_text("range") == "1-4 of 4"


def test_every_change_is_readable_at_640_pixels_and_long_tables_give_their_count(
    page: Page, tmp_path: Path
) -> None:
    site = FakeSite(tmp_path)
    for epsilon in range(20, 6, -1):
        site.log.append_command(SetBudget(epsilon=str(epsilon), delta="1e-6"))
        site.run_nights().merge_version()
    page.open_report(site, site.run_audit(), width=640)
    assert "17 changes, of which 1 weakened" in page.read_text("policy")
    widths = page.browser.evaluate(
        "Array.from(document.querySelectorAll('.changes div'), (item) => item.clientWidth)"
    )
    assert len(widths) == 17 and min(widths) > 500
    assert page.browser.evaluate(COUNT_OVERFLOWS) == 0
    assert page.read_text("lineage").count("weekly") == 12 and "Show all 14" in page.read_text("lineage")
    page.browser.evaluate("document.querySelector('#lineage button').click()")
    assert page.read_text("lineage").count("weekly") == 14


def test_printout_shows_every_value_of_the_page(page: Page, site: FakeSite, report: AuditReport) -> None:
    page.open_report(site, report)
    page.search_releases("index 7")
    page.browser.evaluate("dispatchEvent(new Event('beforeprint'))")
    assert ", ".join(["6.51926e-9"] * 4) in page.read_text("release-rows")


def test_date_finds_one_window_although_the_next_night_was_logged_then(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    rows = [
        msgspec.structs.replace(row, window=row.window - datetime.timedelta(1)) for row in report.releases
    ]
    page.open_report(site, msgspec.structs.replace(report, releases=rows))
    for text, row in (("2027-02-11", rows[3]), ("logged 2027-02-11", rows[1])):
        assert page.search_releases(text) == "1-2 of 2"
        assert page.read_text("release-rows").split()[0] == str(row.index)


def test_version_search_selects_what_the_inherited_filter_does(page: Page, tmp_path: Path) -> None:
    site = FakeSite(tmp_path)
    site.run_nights().merge_version()
    site.run_nights(2).supply_weights()
    site.run_nights().merge_version()
    site.run_nights().supply_weights(is_published=True)
    report = site.run_nights().run_audit()
    page.open_report(site, report)
    for version in range(1, 5):
        count = len(
            ReleaseFilter(model_version=version, includes_inherited=True).filter_report(report).releases
        )
        assert page.search_releases(f"version {version}") == f"1-{count} of {count}"


def test_back_restores_the_search_box_and_the_table_together(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report)
    page.search_releases("index 42")
    page.browser.open_page(page.directory / "other.html")
    page.browser.navigate_back()
    assert page.browser.evaluate("document.getElementById('search').value") == "index 42"
    assert page.read_text("range") == "1-1 of 1"


def test_filtered_report_has_the_totals_of_its_selection(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report, model_version=2)
    assert page.read_text("range").endswith("of 10")
    assert "only merged by version 2. That is 10 of the log's 113 releases" in page.read_text("selection")
    for text in ("10 releases delivered, 200 bytes", "When 2027-02-20", "1 version 10 releases merged;"):
        assert text in page.read_text("summary")


def test_nothing_scrolls_sideways_at_1024_pixels_and_the_page_fits_a_phone(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    page.open_report(site, report, width=1024 - 17)  # Less a scrollbar.
    assert page.browser.evaluate(COUNT_OVERFLOWS) == 0
    page.open_report(site, report, width=375)
    assert page.browser.evaluate("document.documentElement.scrollWidth") == 375


def test_printout_has_every_release_and_every_column(page: Page, site: FakeSite, report: AuditReport) -> None:
    page.open_report(site, report, width=A4_CONTENT_WIDTH)
    digests, sheet_count = page.print_rows()
    assert digests == [row.payload_sha256 for row in reversed(report.releases)] and sheet_count >= 4
    assert page.read_text("range") == "1-20 of 113"
    page.browser.call("Emulation.setEmulatedMedia", media="print")
    overflow_count = page.browser.evaluate(COUNT_OVERFLOWS)
    page.browser.call("Emulation.setEmulatedMedia", media="")
    assert overflow_count == 0


@pytest.mark.parametrize(
    ("urls", "problem"),
    [
        (GATE_URLS, "gate did not answer"),
        (GATE_URLS[2:], "record of its outbound requests could not be read"),
        ((SHARD_URL,), "aggregator did not answer"),
        ((MODEL_URL,), "model log did not answer"),
        (WITNESS_URLS, "Too few witnesses answered"),
    ],
)
def test_outage_is_explained_with_an_action_and_no_connection_error(
    page: Page, tmp_path: Path, urls: tuple[str, ...], problem: str
) -> None:
    site = FakeSite(tmp_path).run_nights()
    site.run_audit()
    site.stopped_urls = set(urls)
    page.open_report(site, site.run_audit())
    text = page.read_text("verdict")
    assert problem in text and "What to do: " in text and "cannot connect" not in text
    assert "cannot connect" in page.browser.evaluate("document.getElementById('verdict').textContent")


def test_failed_verification_shows_the_check_and_claims_nothing_else(page: Page, site: FakeSite) -> None:
    page.open_report(site, summarize_findings(Assessment(violations=[Finding("charge", "wrong rho")])))
    assert page.read_text("verdict").startswith("Violation")
    assert "charge wrong rho What to do: Run egressgate policy pause" in page.read_text("verdict")
    assert page.browser.evaluate("document.querySelectorAll('section, dl').length") == 1
    assert page.browser.list_events("Runtime.exceptionThrown", "Log.entryAdded") == []


def test_page_with_five_years_of_history(page: Page, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(audit_site, "PAGE_LEAF_COUNT", 1024)
    site = audit_site.create_wide_site(tmp_path)
    for _ in range(261):
        for _ in range(7):
            site.log.time_seconds += SECONDS_PER_DAY
            site.log.append_night(site.today)
        site.publish_checkpoint()
        site.deliver_log()
        site.merge_version()
    page.open_report(site, site.run_audit(), width=1024 - 17)
    assert "73,080 releases" in page.read_text("summary")
    assert (page.directory / "report.html").stat().st_size < 16 * 2**20
    assert page.browser.evaluate(COUNT_OVERFLOWS) == 0
    assert page.search_releases("version 100") == "1-20 of 28,000"
    page.browser.evaluate("dispatchEvent(new Event('beforeprint'))")
    assert "only the newest 5,000" in page.read_text("print-limit")
    assert page.search_releases("2029-02 q1") == "1-20 of 28"
    assert len(page.print_rows()[0]) == 28 and page.read_text("print-limit") == ""


def test_phrases_of_the_page_find_their_releases(page: Page, tmp_path: Path) -> None:
    site = FakeSite(tmp_path)
    for index in (5, 7):
        site.run_nights().merge_version(exclusions=[Exclusion(index, "stale")])
    page.open_report(site, report := site.run_audit())
    for text, expected in (
        ("merged by version 2", [6]),
        ("excluded from 2", [7]),
        ("excluded from version 1", [5]),
        ("excluded from 1: stale", [5]),
        (f"plan {report.plans[0].sha256[:8]}", [4, 5, 6, 7]),
        ("status merged query tasks", [4, 6]),
    ):
        page.search_releases(text)
        assert page.list_indexes() == expected, text


def test_chart_draws_a_lowered_cap_on_its_own_scale_and_with_its_whole_label(
    page: Page, site: FakeSite, report: AuditReport
) -> None:
    first, last = report.periods
    last = msgspec.structs.replace(
        last, end=site.today + datetime.timedelta(days=1), rho_cap=last.rho_spent, cap_epsilon=1.25
    )
    page.open_report(site, msgspec.structs.replace(report, periods=[first, last]))
    spend_top, label_right, label = page.browser.evaluate("""{
        const [spend, label] = ["spend", "label"].map((name) => document.querySelectorAll(`svg .${name}`)[1]);
        [spend.getBBox().y, label.getBBox().x + label.getBBox().width, label.textContent]
    }""")
    assert (spend_top, label) == (budget_chart.TOP, "Cap: ε = 1.25 (lowered from 9)")
    assert label_right <= budget_chart.WIDTH


def test_page_describes_cancelled_plans_open_withdrawals_and_grouped_warnings(
    page: Page, tmp_path: Path
) -> None:
    site = FakeSite(tmp_path).run_nights()
    site.log.approve_plan(PLAN_TOML.replace(b"contract_id", b"client_id"))
    site.log.approve_plan(PLAN_TOML)
    site.log.append_command(Withdraw())
    site.publish_checkpoint()
    site.stopped_urls = {WITNESS_URLS[0]}
    page.open_report(site, report := site.run_audit())
    assert "Cancelled plan, never in force" in page.read_text("plans")
    assert "windows up to the day of the withdrawal" in page.read_text("policy")
    assert len(report.warnings) == 2 and page.read_text("verdict").count("Warning:") == 1
    assert page.read_text("verdict").startswith("Verified, with 1 warning ")
    assert "rounded to six digits" in page.read_text("releases")
