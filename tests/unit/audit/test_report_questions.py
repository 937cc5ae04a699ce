"""A report answers the question that was asked: by the day of sending, and in the page's own words."""

import datetime
from pathlib import Path

import msgspec
import pytest

from egressgate.audit import AuditReport, ReleaseFilter
from egressgate.cli.audit_options import ReportOptions
from egressgate.cli.audit_text import format_report
from egressgate.errors import ExhaustedError, InputError
from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.commands import Erase, SetBudget
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.privacy.accounting import compute_epsilon
from tests.support.audit_site import FakeSite
from tests.support.site_log import MIXED_PLAN_TOML, SiteLogBuilder
from tests.unit.audit.test_erasure import ErasingSite
from tests.unit.audit.test_page import Page, page  # noqa: F401

ONE_DAY = datetime.timedelta(days=1)


def shift_windows(report: AuditReport) -> AuditReport:
    """Return `report` as if each window had been sent on the next day, as usual."""
    rows = [msgspec.structs.replace(row, window=row.window - ONE_DAY) for row in report.releases]
    return msgspec.structs.replace(report, releases=rows)


def list_indexes(report: AuditReport, **options: datetime.date) -> list[int]:
    selection = ReportOptions(**options).create_output(is_json=False).selection
    return [row.index for row in selection.filter_report(report).releases]


def test_sent_dates_select_by_the_delivery_and_keep_what_may_have_left(tmp_path: Path) -> None:
    site = FakeSite(tmp_path).run_nights()
    first_day = site.today
    site.log_night()  # It is delivered a day late.
    site.run_nights()
    site.log_night()  # It has no receipt.
    report = shift_windows(site.run_audit())
    days = [first_day + index * ONE_DAY for index in range(-1, 5)]
    assert [list_indexes(report, sent_since=day, sent_until=day) for day in days] == [
        [],
        [4, 5],
        [],
        [6, 7, 8, 9],
        [10, 11],
        [10, 11],
    ]
    assert list_indexes(report, since=first_day, until=first_day) == [6, 7]
    with pytest.raises(InputError, match=r"--sent-since .* is after --sent-until"):
        list_indexes(report, sent_since=days[1], sent_until=days[0])


def test_empty_window_selection_names_what_left_on_its_days(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = FakeSite(tmp_path).run_nights()
    report = shift_windows(site.run_audit())
    page.open_report(site, report, first_window=site.today)
    text = format_report(report, ReleaseFilter(first_window=site.today), has_all_rows=False)
    for output in (text, page.read_text("selection") + page.read_text("summary")):
        assert "2 releases of other windows left on these days; --sent-since" in output
        assert "when never" not in " ".join(output.lower().split())


def test_search_finds_the_dates_of_the_first_screen(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = FakeSite(tmp_path).run_nights(2)
    page.open_report(site, shift_windows(site.run_audit()))
    assert f"When {site.today} is the latest delivery" in page.read_text("summary")
    example = page.browser.evaluate("document.querySelector('#search-help code').textContent")
    for text, expected in ((str(site.today), [6, 7]), (example, [6, 7]), (f"window {site.today}", [])):
        page.search_releases(text)
        assert page.list_indexes() == expected, text
    page.search_releases(str(site.today))
    assert f"delivered {site.today} (no release has that window)" in page.read_text("totals")


def test_search_finds_a_word_of_a_status_and_never_its_opposite(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = ErasingSite(tmp_path).run_nights()
    site.deliver_command(Erase(first_window=site.today))
    site.sign_statement()
    site.deliver_command(Erase(first_window=site.today - ONE_DAY))
    page.open_report(site, report := site.run_audit())
    indexes = [row.index for row in report.releases]
    for text, expected in (
        ("held", indexes[:2]),
        ("unconfirmed", indexes[2:4]),
        ("Erased", indexes[4:]),
        ("not erased", indexes[:4]),
        ("erased tasks", indexes[4:5]),
        ("lost", []),
        ("receipt", []),
    ):
        page.search_releases(text)
        assert page.list_indexes() == expected, text


def test_search_finds_a_version_by_its_label_and_as_a_model(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = FakeSite(tmp_path)
    for label in ("2027-W06", "Spring (v2) merge", "tasks"):
        site.run_nights().merge_version(label)
    page.open_report(site, site.run_audit())
    for text, expected in (
        ("2027-w06", [4, 5]),
        ("spring (V2)  merge", [4, 5, 6, 7]),
        ("merged by Spring (v2) merge", [6, 7]),
        ("model version 2", [4, 5, 6, 7]),
        ("model 2 update", [5, 7]),
        ("merged by model version 2", [6, 7]),
        ("tasks", [4, 6, 8]),  # A query has that name too.
        ("version tasks", [4, 5, 6, 7, 8, 9]),
    ):
        page.search_releases(text)
        assert page.list_indexes() == expected, text
    page.search_releases("model version 2")
    assert "Matching version 2 (2 merged, 2 inherited): 4 releases" in page.read_text("totals")


def test_label_that_is_a_date_or_a_status_changes_no_range_or_negation(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = FakeSite(tmp_path)
    earlier_day, later_day = site.today - 5 * ONE_DAY, site.today + 9 * ONE_DAY
    for label in (str(earlier_day), str(later_day), "erased"):
        site.run_nights().merge_version(label)
    page.open_report(site, site.run_audit())
    for text, expected in (
        (f"{earlier_day} to {later_day}", [4, 5, 6, 7, 8, 9]),
        (f"delivered {earlier_day} to {later_day}", [4, 5, 6, 7, 8, 9]),
        (str(later_day), [4, 5, 6, 7]),
        (f"merged by {later_day}", [6, 7]),
        ("not erased", [4, 5, 6, 7, 8, 9]),
    ):
        page.search_releases(text)
        assert page.list_indexes() == expected, text


@pytest.mark.parametrize(("night_count", "daily_run_count"), [(10, 4), (45, 2)])
def test_page_dates_the_end_of_the_daily_queries_and_warns_until_then(
    page: Page,  # noqa: F811
    tmp_path: Path,
    night_count: int,
    daily_run_count: int,
) -> None:
    """The next run is a Sunday's. After 45 nights, it is the period's last."""
    plan_toml = MIXED_PLAN_TOML.replace(b'cadence = "week"', b'cadence = "week"\nweight = 9')
    site = FakeSite(tmp_path, SiteLogBuilder().activate_format().enable_releases(plan_toml=plan_toml))
    site.run_nights(night_count)
    leave_room_for_daily_runs(site, daily_run_count)
    page.open_report(site, report := site.run_audit())
    refusal_day = site.today + (daily_run_count + 1) * ONE_DAY
    assert report.budget.daily_exhausted_on == refusal_day
    assert f"and none from {refusal_day}" in page.read_text("summary")
    assert f"stop on {refusal_day}" in page.read_text("limits")
    for _ in range(daily_run_count):
        assert [warning.detail for warning in site.run_audit().warnings] == [
            "the weekly queries no longer fit the period's budget, and the daily ones continue"
        ]
        assert release_admitted_queries(site) == ["daily"]
    assert (release_admitted_queries(site), site.today) == ([], refusal_day)


def leave_room_for_daily_runs(site: FakeSite, run_count: int) -> None:
    """Lower the cap. The charges fall in proportion."""
    period = site.log.ledger.period
    daily_ratio = site.log.ledger.get_schedule().charges["daily"].rho / period.rho_cap
    rho_cap = int(period.rho_spent / (1 - (run_count + 0.5) * daily_ratio))
    site.log.append_command(SetBudget(epsilon=f"{compute_epsilon(rho_cap, '1e-6'):.6f}", delta="1e-6"))
    site.publish_checkpoint()
    site.deliver_log()


def release_admitted_queries(site: FakeSite) -> list[str]:
    site.log.time_seconds += SECONDS_PER_DAY
    names = []
    for name in list_due_names(site.log.ledger.get_schedule().plan, site.today):
        try:
            site.log.append_leaf(site.log.build_release(name, site.today))
        except ExhaustedError:
            continue
        names.append(name)
    site.publish_checkpoint()
    site.deliver_log()
    return names


def test_phone_shows_the_newest_period_and_the_axis_of_the_chart(page: Page, tmp_path: Path) -> None:  # noqa: F811
    site = FakeSite(tmp_path)
    for _ in range(8):
        site.log.time_seconds += 45 * SECONDS_PER_DAY
        site.run_nights()
    page.open_report(site, site.run_audit(), width=375)
    spend, axis_label, frame = page.browser.evaluate(
        "['svg .spend', 'svg text[text-anchor=end]', '#budget .scroll:has(svg)'].map((selector) => "
        "Array.from(document.querySelectorAll(selector)).findLast((element) => element.checkVisibility())"
        ".getBoundingClientRect().toJSON())"
    )
    assert frame["left"] <= axis_label["left"] < spend["left"] < spend["right"] <= frame["right"]
