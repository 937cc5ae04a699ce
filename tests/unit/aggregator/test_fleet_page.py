"""The fleet's page in real Chromium."""

import datetime
import random
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet import FleetSite
from egressgate.aggregator.fleet_page import FIRST_ROW_COUNT, build_arrival_chart, render_fleet_page
from egressgate.aggregator.fleet_report import FleetReport
from egressgate.api.vendor import SiteBudget
from tests.support.audit_browser import Browser, open_browser
from tests.unit.audit.test_page import COUNT_OVERFLOWS, HOSTILE_TEXT

WINDOW = datetime.date(2027, 2, 10)
NIGHT_SECONDS = int(datetime.datetime(2027, 2, 11, tzinfo=datetime.UTC).timestamp())
BUDGET = SiteBudget(
    is_paused=False,
    is_closed=False,
    rho_remaining=10**11,
    rho_per_run=10**9,
    remaining_run_count=100,
    payload_cap_bytes=10**9,
    privacy_unit="contract_id",
    epsilon=8,
    epsilon_spent=5,
    delta=1e-6,
    renews_on=datetime.date(2027, 4, 1),
    lifetime_exhausted_on=None,
)
LIST_SHOWN_SITES = """Array.from(document.querySelectorAll("#table tbody"))
    .filter((body) => body.checkVisibility()).map((body) => body.rows[0].cells[0].textContent)"""


def build_report(site_count: int) -> FleetReport:
    """Of each hundred sites, number 97 is late, 98 is due, and 99 is paused."""
    generator, sites = random.Random(1), []
    for index in range(site_count):
        arrival_time = NIGHT_SECONDS + 7200 + round(generator.lognormvariate(2, 0.8))
        site = FleetSite(
            site=f"site-{index}",
            shard=f"shard-{index % 4}",
            state="delivered",
            delivered_count=2,
            query_count=2,
            arrival_time=arrival_time,
            last_delivery_time=arrival_time,
            log_format=4,
            is_checked=True,
            base_version=6 if index % 10 else 5,
            budget=replace(BUDGET, epsilon_spent=(5, 5.25, 5.5)[index % 3]),
        )
        if index % 100 >= 97:
            site = replace(
                site, delivered_count=0, arrival_time=None, last_delivery_time=arrival_time - 86400
            )
        if index % 100 in (97, 98):
            site = replace(
                site, state="missing", due_time=NIGHT_SECONDS + 6 * 3600, is_late=index % 100 == 97
            )
        elif index % 100 == 99:
            site = replace(site, state="paused", is_paused=True)
        elif index == 50:
            site = replace(
                site, budget=replace(BUDGET, exhausted_on=datetime.date(2027, 3, 2), exhausted_cap="period")
            )
        sites.append(site)
    return FleetReport(NIGHT_SECONDS + 5 * 3600, WINDOW, sites, [])


@pytest.fixture(scope="module")
def browser(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Browser]:
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    with open_browser(tmp_path_factory.mktemp("profile")) as browser:
        yield browser


def open_report(browser: Browser, directory: Path, report: FleetReport, width: int = 1400) -> None:
    (path := directory / "fleet.html").write_text(render_fleet_page(report), "utf-8")
    browser.open_page(path, width)
    browser.evaluate("0")
    assert not browser.list_events("Runtime.exceptionThrown", "Log.entryAdded")
    assert len(browser.list_events("Network.requestWillBeSent")) == 1


def enter_value(browser: Browser, element_id: str, value: str) -> list[str]:
    """Return the sites that the page then shows."""
    element = f"document.getElementById({element_id!r})"
    browser.evaluate(f"{element}.value = {value!r}; {element}.dispatchEvent(new Event('input'))")
    return browser.evaluate(LIST_SHOWN_SITES)


def read_text(browser: Browser, selector: str) -> str:
    return " ".join(browser.evaluate(f"document.querySelector({selector!r}).innerText").split())


def test_large_fleet_opens_with_its_late_sites_and_finds_any_other(browser: Browser, tmp_path: Path) -> None:
    open_report(browser, tmp_path, build_report(3400))
    late_sites = [f"site-{index}" for index in range(97, 3400, 100)]
    shown_sites = browser.evaluate(LIST_SHOWN_SITES)
    assert len(shown_sites) == FIRST_ROW_COUNT and shown_sites[:34] == late_sites
    assert read_text(browser, "#verdict h2") == "34 sites are late"
    summary = read_text(browser, "#summary")
    for text in (
        "3,298 of 3,366",
        "34 still due, and 34 paused",
        "the first on 2027-03-02",
        "3,060 of the 3,400",
    ):
        assert text in summary
    assert enter_value(browser, "filter", "late") == late_sites
    assert enter_value(browser, "filter", "budget runs out") == ["site-50"]
    assert len(enter_value(browser, "filter", "base version 5")) == FIRST_ROW_COUNT
    browser.evaluate("document.getElementById('show-all').click()")
    assert len(browser.evaluate(LIST_SHOWN_SITES)) == 340 and read_text(browser, "#count") == "340 of 340"
    assert enter_value(browser, "search", " SITE-3390  delivered") == ["site-3390"]


def test_columns_sort_by_their_values(browser: Browser, tmp_path: Path) -> None:
    def sort_by_column(title: str) -> list[str]:
        buttons = "Array.from(document.querySelectorAll('th button'))"
        browser.evaluate(f"{buttons}.find((button) => button.textContent === {title!r}).click()")
        return browser.evaluate(LIST_SHOWN_SITES)

    open_report(browser, tmp_path, report := build_report(100))
    assert sort_by_column("Site") == [site.site for site in report.sites]
    assert sort_by_column("Epsilon spent")[-1] == "site-98"  # 5.5 follows 5.25.
    assert sort_by_column("Runs out")[0] == "site-50"
    times = {site.site: site.arrival_time for site in report.sites}
    sort_by_column("Arrival (UTC)")
    newest_first = [times[name] for name in sort_by_column("Arrival (UTC)")]
    assert newest_first == sorted(filter(None, times.values()), reverse=True) + [None] * 3


@pytest.mark.parametrize("width", [360, 1400])
def test_names_stay_text_and_fit(browser: Browser, tmp_path: Path, width: int) -> None:
    report = build_report(100)._replace(unregistered_sites=[HOSTILE_TEXT], first_window=WINDOW)
    report.sites[97] = replace(
        report.sites[97],
        site=HOSTILE_TEXT,
        state="partial",
        missing_queries=["w" * 64],
        window_states={WINDOW: "partial"},
    )
    open_report(browser, tmp_path, report, width)
    assert browser.evaluate(LIST_SHOWN_SITES)[0] == HOSTILE_TEXT in read_text(browser, "#verdict")
    assert browser.evaluate("document.images.length") == browser.evaluate(COUNT_OVERFLOWS) == 0


@pytest.mark.parametrize(
    ("sites", "heading"),
    [([], "No site is late"), ([FleetSite(site="a", shard="s", state="unknown")], "Unknown for some sites")],
)
def test_page_without_arrivals_has_no_chart(
    browser: Browser, tmp_path: Path, sites: list[FleetSite], heading: str
) -> None:
    open_report(browser, tmp_path, FleetReport(NIGHT_SECONDS, WINDOW, sites, []))
    assert read_text(browser, "#verdict h2") == heading and not browser.evaluate(
        "!!document.querySelector('svg')"
    )


@pytest.mark.parametrize("offsets_seconds", [[0], [7200, 7200], [7200, 7201, 7260], [0, 86399]])
@pytest.mark.parametrize("width", [340, 1000])
def test_chart_rises_to_the_share_that_has_arrived(offsets_seconds: list[int], width: int) -> None:
    chart = build_arrival_chart(
        [NIGHT_SECONDS + offset for offset in offsets_seconds], 2 * len(offsets_seconds), width
    )
    xs, ys = zip(*(map(float, point.split(",")) for point in chart.points.split()), strict=True)
    assert list(xs) == sorted(xs) and (xs[0], xs[-1]) == (chart.left, chart.right)
    assert list(ys) == sorted(ys, reverse=True) and ys[-1] == (chart.bottom + chart.count_ticks[-1][0]) / 2
    assert 2 <= len(chart.time_ticks) <= width // 70
