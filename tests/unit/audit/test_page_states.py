"""What the page says of erased, weekly and withdrawn releases, mostly in real Chromium."""

import datetime
from pathlib import Path

import pytest

from egressgate.audit import ReleaseFilter
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.ledger.commands import Erase, SetLifetimeCap, SetRetention, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.privacy.accounting import compute_epsilon
from tests.support.audit_site import MODEL_URL, FakeSite
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, SiteLogBuilder
from tests.unit.audit.test_erasure import ErasingSite
from tests.unit.audit.test_page import A4_CONTENT_WIDTH, Page, page  # noqa: F401


def test_each_row_says_whether_its_payload_is_held_unconfirmed_or_erased(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = ErasingSite(tmp_path).run_nights()
    site.deliver_command(Erase(first_window=site.today))
    site.sign_statement()
    site.deliver_command(Erase(first_window=site.today - datetime.timedelta(1)))
    page.open_report(site, report := site.run_audit())
    for night, status in enumerate(("payload held", "erasure unconfirmed", "payload erased")):
        page.search_releases(status)
        assert page.list_indexes() == [row.index for row in report.releases[2 * night : 2 * night + 2]]
        assert page.read_text("release-rows").count(status) == 2


def test_page_promises_no_merge_of_a_release_past_its_retention(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=1))
    site.advance_time(SECONDS_PER_DAY)
    page.open_report(site, report := site.run_audit())
    assert [row.usage for row in report.releases] == ["unmergeable"] * 2 + ["not-merged"] * 2
    assert page.read_text("release-rows").count("never to be merged: erased") == 2
    assert "2 never to be merged; 2 not merged yet" in page.read_text("summary")


def test_page_reports_no_removal_if_the_retention_period_covers_no_release(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=90))
    site.sign_statement()
    report = site.run_audit()
    assert report.erasure_statements and {row.vendor_copy for row in report.releases} == {"stored"}
    text = render_html(report, ReleaseFilter(), PayloadPrefixes())
    assert "nothing was removed" in text and "removed the payloads" not in text


@pytest.fixture
def weekly_site(tmp_path: Path) -> FakeSite:
    """Its newest night is a Sunday."""
    site = FakeSite(tmp_path, SiteLogBuilder().activate_format().enable_releases(plan_toml=MIXED_PLAN_TOML))
    return site.run_nights(11)


def test_search_finds_a_weekly_release_by_its_window(page: Page, weekly_site: FakeSite) -> None:  # noqa: F811
    page.open_report(weekly_site, weekly_site.run_audit())
    window = f"{weekly_site.today - datetime.timedelta(6)} to {weekly_site.today}"
    assert window in page.read_text("release-rows")
    page.search_releases(window)
    assert window in page.read_text("release-rows"), page.read_text("totals")


def test_search_finds_withdrawn_releases_while_the_model_log_is_down(page: Page, site: FakeSite) -> None:  # noqa: F811
    site.log.append_command(Withdraw(last_window=site.today))
    site.publish_checkpoint()
    site.deliver_log()
    site.stopped_urls.add(MODEL_URL)
    page.open_report(site, site.run_audit())
    page.search_releases("withdrawn")
    totals = page.read_text("totals")
    assert "4 whose use is unknown are not listed" in totals


def test_page_shows_whole_digests_beside_weekly_and_erased_rows(page: Page, weekly_site: FakeSite) -> None:  # noqa: F811
    report = weekly_site.run_audit()
    for row in report.releases:
        row.vendor_copy = "erased"
    page.open_report(weekly_site, report, width=1280)
    hidden_width = page.browser.evaluate(
        "document.querySelector('#release-rows .digest').getBoundingClientRect().right"
        " - document.querySelector('#releases .scroll').getBoundingClientRect().right"
    )
    assert hidden_width <= 1, f"{hidden_width} pixels of the digest column are hidden"


def test_printout_has_the_signed_note_of_an_erasure(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = ErasingSite(tmp_path)
    site.deliver_command(Erase())
    site.sign_statement()
    page.open_report(site, site.run_audit(), width=A4_CONTENT_WIDTH)
    page.browser.call("Emulation.setEmulatedMedia", media="print")
    try:
        page.browser.evaluate("dispatchEvent(new Event('beforeprint'))")
        is_visible = page.browser.evaluate("document.querySelector('#erasures pre').checkVisibility()")
    finally:
        page.browser.call("Emulation.setEmulatedMedia", media="")
    assert is_visible, "the signed note is hidden in print"


# Returns the horizontal distance from the first minus sign of a value to the digit that follows it.
MEASURE_SIGN_OFFSET = """(() => {
    const cell = document.querySelector('#release-rows .values');
    const walker = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT);
    while (!walker.nextNode().data.includes('-'));
    const node = walker.currentNode, range = new Range();
    const [sign, digit] = [0, 1].map((offset) => {
        range.setStart(node, node.data.indexOf('-') + offset);
        range.setEnd(node, node.data.indexOf('-') + offset + 1);
        return range.getBoundingClientRect().left;
    });
    return digit - sign;
})()"""


def test_minus_sign_precedes_a_value_beside_a_right_to_left_name(page: Page, tmp_path: Path) -> None:  # noqa: F811
    query = '[[query]]\nname = "kinds"\nkind = "histogram"\ncolumn = "kind"\nclip_norm = 1.0\n'
    plan_toml = PLAN_TOML + f'{query}categories = ["\N{HEBREW LETTER ALEF}"]\n'.encode()
    site = FakeSite(tmp_path, SiteLogBuilder().enable_releases(plan_toml=plan_toml))
    value_count = site.log.ledger.get_schedule().plan.get_query("kinds").size
    site.log.append_leaf(site.log.build_release("kinds", grid_values=[-(2**20)] * value_count))
    site.publish_checkpoint()
    site.deliver_log()
    page.open_report(site, site.run_audit())
    offset = page.browser.evaluate(MEASURE_SIGN_OFFSET)
    assert offset > 0, f"the minus sign is {-offset} pixels to the right of the first digit"


def test_lifetime_cap_that_fits_daily_queries_is_not_reported_as_refusing_all_releases(
    tmp_path: Path,
) -> None:
    site = FakeSite(tmp_path, SiteLogBuilder().activate_format().enable_releases(plan_toml=MIXED_PLAN_TOML))
    site.run_nights(10)  # The next run is a Sunday's.
    ledger = site.log.ledger
    charges = ledger.get_schedule().charges
    # The remainder fits one daily release, but no Sunday's run.
    rho_cap = ledger.lifetime_rho + sum(each.rho for each in charges.values()) - charges["update"].rho // 2
    site.log.append_command(SetLifetimeCap(epsilon=f"{compute_epsilon(rho_cap, '1e-6'):.6f}", delta="1e-6"))
    site.publish_checkpoint()
    site.deliver_log()
    report = site.run_audit()
    assert report.ok
    for _ in range(3):  # The ledger admits these.
        site.log.time_seconds += SECONDS_PER_DAY
        site.log.append_leaf(site.log.build_release("daily", site.today))
        site.publish_checkpoint()
        site.deliver_log()
    for each in (report, site.run_audit()):
        assert [warning.detail for warning in each.warnings] == [
            "the weekly queries no longer fit the lifetime cap, and the daily ones continue"
        ]
        text = render_html(each, ReleaseFilter(), PayloadPrefixes())
        assert "the gate refuses releases" not in text and "has run out" not in text
        assert "admits only daily queries from" in text
