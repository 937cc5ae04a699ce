"""Open bugs of the audit's reports. Each test asserts the promised behaviour, and is expected to fail."""

import datetime
from pathlib import Path

import pytest

from egressgate.audit import ReleaseFilter
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.release_table import build_release_table
from egressgate.ledger.commands import Erase, SetLifetimeCap, SetRetention, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.privacy.accounting import compute_epsilon
from tests.support.audit_site import MODEL_URL, FakeSite
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, SiteLogBuilder
from tests.unit.audit.test_bundle import export_lines, verify_lines
from tests.unit.audit.test_erasure import ErasingSite
from tests.unit.audit.test_page import A4_CONTENT_WIDTH, Page, page  # noqa: F401


def list_page_rows(site: FakeSite) -> list[tuple]:
    report = site.run_audit()
    assert report.ok
    return build_release_table(report, report.releases, PayloadPrefixes())["rows"]


@mark_known_issue("a bundle has no send journal")
def test_bundle_has_the_delivery_status_of_its_audit(site: FakeSite) -> None:
    site.log_night()
    site.journal_delivery()
    assert site.run_audit().releases[-1].delivery == "sent"
    report = verify_lines(site, export_lines(site))
    assert report.ok
    require_promise(report.releases[-1].delivery == "sent", report.releases[-1].delivery)


@mark_known_issue("the table has no text for a `vendor_copy` of None")
def test_page_distinguishes_an_unconfirmed_erasure_from_a_stored_payload(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    stored_row = list_page_rows(site)[0]
    site.deliver_command(Erase(first_window=site.today))
    assert [each.status for each in site.run_audit().erasures] == ["pending"]
    row = list_page_rows(site)[0]
    # Column 4 has the delivery and the vendor's copy.
    require_promise(row[4] != stored_row[4], row)


@mark_known_issue("a release's `usage` ignores the retention period")
def test_page_promises_no_merge_of_a_release_past_its_retention(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=1))
    site.advance_time(3 * SECONDS_PER_DAY)
    site.sign_statement()
    row = list_page_rows(site)[0]
    assert "payload erased" in row[4]
    require_promise("not merged yet" not in row, row)


@mark_known_issue("`describe_statement` reports a removal whether or not the statement covers a release")
def test_page_reports_no_removal_if_the_retention_period_covers_no_release(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=90))
    site.sign_statement()
    report = site.run_audit()
    assert report.erasure_statements and {row.vendor_copy for row in report.releases} == {"stored"}
    lines = render_html(report, ReleaseFilter(), PayloadPrefixes()).splitlines()
    claims = [line for line in lines if "removed the payloads of windows" in line]
    require_promise(not claims, claims)


@pytest.fixture
def weekly_site(tmp_path: Path) -> FakeSite:
    """Its newest night is a Sunday."""
    site = FakeSite(tmp_path, SiteLogBuilder().activate_format().enable_releases(plan_toml=MIXED_PLAN_TOML))
    return site.run_nights(11)


@mark_known_issue("the search takes `to` for a part of a query's name")
def test_search_finds_a_weekly_release_by_its_window(page: Page, weekly_site: FakeSite) -> None:  # noqa: F811
    page.open_report(weekly_site, weekly_site.run_audit())
    window = f"{weekly_site.today - datetime.timedelta(6)} to {weekly_site.today}"
    assert window in page.read_text("release-rows")
    page.search_releases(window)
    require_promise(window in page.read_text("release-rows"), page.read_text("totals"))


@mark_known_issue(
    "without the model log, no release has the status `withdrawn`, and the search has no caveat"
)
def test_search_finds_withdrawn_releases_while_the_model_log_is_down(page: Page, site: FakeSite) -> None:  # noqa: F811
    site.log.append_command(Withdraw(last_window=site.today))
    site.publish_checkpoint()
    site.deliver_log()
    site.stopped_urls.add(MODEL_URL)
    page.open_report(site, site.run_audit())
    page.search_releases("withdrawn")
    totals = page.read_text("totals")
    require_promise(page.list_indexes() or "unknown" in totals, totals)


@mark_known_issue("a weekly window and `payload erased` widen the table beyond its container")
def test_page_shows_whole_digests_beside_weekly_and_erased_rows(page: Page, weekly_site: FakeSite) -> None:  # noqa: F811
    report = weekly_site.run_audit()
    for row in report.releases:
        row.vendor_copy = "erased"
    page.open_report(weekly_site, report, width=1280)
    hidden_width = page.browser.evaluate(
        "document.querySelector('#release-rows .digest').getBoundingClientRect().right"
        " - document.querySelector('#releases .scroll').getBoundingClientRect().right"
    )
    require_promise(hidden_width <= 1, f"{hidden_width} pixels of the digest column are hidden")


@mark_known_issue("the note is in a closed `details` element")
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
    require_promise(is_visible, "the signed note is hidden in print")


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


@mark_known_issue("a category's name and its value share one bidirectional run")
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
    require_promise(offset > 0, f"the minus sign is {-offset} pixels to the right of the first digit")


@mark_known_issue("the warning tests only whether the next full run fits")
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
    site.log.time_seconds += SECONDS_PER_DAY
    site.log.append_leaf(site.log.build_release("daily", site.today))  # The ledger admits it.
    text = render_html(report, ReleaseFilter(), PayloadPrefixes())
    require_promise("the gate refuses releases" not in text, report.warnings)
