"""The terminal summary and the page state the same facts, and state what is unknown as unknown."""

import asyncio
import datetime
import html
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import pytest

from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import AuditReport, ReleaseFilter
from egressgate.cli.audit_text import format_budget, format_report
from egressgate.errors import VerificationError
from egressgate.ledger.commands import ActivateFormat, Close, Pause, SetBudget, SetLifetimeCap, Withdraw
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.lineage.manifest import find_reverting_version
from tests.support.audit_site import (
    GATE_URLS,
    MODEL_URL,
    TIMEOUT_SECONDS,
    WITNESS_URLS,
    FakeSite,
    LogView,
    list_checks,
)
from tests.support.site_log import PLAN_TOML


def render_text(report: AuditReport, **conditions: Any) -> str:
    return format_report(report, ReleaseFilter(**conditions), has_all_rows=True)


def render_page_text(report: AuditReport) -> str:
    """Return the text and the release data, without the constant filter options and script."""
    page = render_html(report, ReleaseFilter(), PayloadPrefixes())
    return " ".join(re.sub(r"(?s)<select.*?</select>|<script>.*?</script>|<[^>]*>", " ", page).split())


def is_page_green(report: AuditReport) -> bool:
    return '<section id="verdict" class="ok">' in render_html(report, ReleaseFilter(), PayloadPrefixes())


def test_releases_without_a_receipt_are_counted_separately_and_warn_after_an_hour(site: FakeSite) -> None:
    site.run_audit()
    site.log_night()
    assert is_page_green(site.run_audit())
    site.log_night()
    report = site.run_audit()
    assert (report.ok, list_checks(report.warnings), is_page_green(report)) == (True, ["undelivered"], False)
    assert re.search(
        r"What left +4 releases delivered, .*; 4 more logged with no receipt", render_text(report)
    )
    assert re.search(r"What left 4 releases .* 4 more logged with no receipt", render_page_text(report))


def test_time_of_leaving_is_that_of_the_receipt(site: FakeSite) -> None:
    site.log_night()
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    site.deliver_log()
    report = site.run_audit()
    assert re.search(rf"When +delivered from .* to {site.today} ", render_text(report))
    assert f"When {site.today} is the latest delivery" in render_page_text(report)


@pytest.mark.parametrize("has_later_release", [False, True])
def test_page_reports_an_unknown_delivery_time(site: FakeSite, has_later_release: bool) -> None:
    site.merge_version()
    site.log.time_seconds += 10 * SECONDS_PER_DAY
    expected = "When Unknown"
    if has_later_release:
        site.run_nights()
        expected = f"When {site.today} is the latest delivery that is known; unknown for 4 releases"
    site.mirror[0].receipts = site.gate[0].receipts = [site.log.sign_receipt()]
    assert expected in render_page_text(site.run_audit())


@pytest.mark.parametrize(
    ("limits", "check"),
    [({"runs_per_period": 1}, "budget-exhausted"), ({"payload_cap_bytes": 81}, "payload-cap-exhausted")],
)
def test_exhausted_cap_warns_until_the_period_ends(
    site: FakeSite, limits: dict[str, int], check: str
) -> None:
    site.log.append_command(SetBudget(epsilon="8", delta="1e-6", **limits))
    site.publish_checkpoint()
    report = site.run_audit()
    assert (report.ok, list_checks(report.warnings), is_page_green(report)) == (True, [check], False)
    site.log.time_seconds = site.log.ledger.period.end
    site.publish_checkpoint()
    assert site.run_audit().warnings == []


@pytest.mark.parametrize(
    ("action", "cap"),
    [
        (SetBudget(epsilon="8", delta="1e-6", runs_per_period=9), "period"),
        (SetBudget(epsilon="8", delta="1e-6", payload_cap_bytes=300), "bytes"),
        (SetLifetimeCap(epsilon="2.5", delta="1e-6"), "lifetime"),
    ],
)
def test_forecast_names_the_first_day_that_the_ledger_refuses(
    site: FakeSite, action: SetBudget | SetLifetimeCap, cap: str
) -> None:
    assert "covers every remaining day; it renews on 2027-04-01" in render_text(site.run_audit())
    site.log.append_command(ActivateFormat(format=2))
    site.log.append_command(action)
    report = site.run_nights().run_audit()
    with pytest.raises(VerificationError):
        site.run_nights(40)
    assert report.budget and (report.budget.exhausted_on, report.budget.exhausted_cap) == (site.today, cap)
    assert all(
        f"runs out on {site.today}" in text for text in (render_text(report), render_page_text(report))
    )


def set_lifetime_cap(site: FakeSite, epsilon: str) -> None:
    site.log.append_command(ActivateFormat(format=2))
    site.log.append_command(SetLifetimeCap(epsilon=epsilon, delta="1e-6"))


@pytest.mark.parametrize("day_offset", [-30, -1, 0, 400])
def test_spent_lifetime_cap_warns_on_every_day_and_promises_no_renewal(
    site: FakeSite, day_offset: int
) -> None:
    set_lifetime_cap(site, "1")
    site.log.time_seconds = site.log.ledger.period.end + day_offset * SECONDS_PER_DAY
    site.publish_checkpoint()
    report = site.run_audit()
    assert (list_checks(report.warnings), is_page_green(report)) == (["budget-exhausted"], False)
    for text in (render_text(report), render_page_text(report)):
        assert "the lifetime cap of epsilon 1 is used up, and never renews" in text
        assert "renews on" not in text and "admitted before" not in text
    assert "--lifetime-epsilon" in render_page_text(report)


def test_spent_lifetime_cap_warns_in_a_forfeited_period(site: FakeSite) -> None:
    site.start_successor()
    set_lifetime_cap(site, "0.01")
    site.publish_checkpoint()
    assert "budget-exhausted" in list_checks(site.run_audit().warnings)


def test_lifetime_cap_that_outlasts_the_period_is_not_said_to_renew(site: FakeSite) -> None:
    set_lifetime_cap(site, "7")
    site.publish_checkpoint()
    report, first_day = site.run_audit(), site.today
    with pytest.raises(VerificationError, match="lifetime cap"):
        site.run_nights(100)
    run_count = (site.today - first_day).days - 1
    assert f"the lifetime cap leaves {run_count} runs, and never renews" in render_text(report)
    assert "renews on" not in render_text(report)


@pytest.mark.parametrize("action", [Pause(), Close()])
@pytest.mark.parametrize("cosigner_count", [0, 2])
def test_pause_that_no_witness_quorum_has_cosigned_is_shown(
    site: FakeSite, action: Pause | Close, cosigner_count: int
) -> None:
    site.log.append_command(action)
    site.witnesses[:cosigner_count] = [LogView.capture(site.log)] * cosigner_count
    site.stopped_urls = set(WITNESS_URLS[2:])
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        assert "stopped" in list_checks(report.warnings)
        assert "Releases are stopped" in render_page_text(report)
        site.publish_checkpoint()
        assert "stopped" not in list_checks(asyncio.run(auditor.poll()).warnings)


def test_each_policy_change_has_its_old_and_new_values(site: FakeSite) -> None:
    site.log.append_command(SetBudget(epsilon="1000000", delta="1e-6"))
    site.log.append_command(SetBudget(epsilon="1000000", delta="1e-6", payload_cap_bytes=500))
    site.log.approve_plan(PLAN_TOML.replace(b'column = "update"', b'column = "salary"'))
    report = site.run_nights().run_audit()
    assert [bool(change.weakenings) for change in report.policy_changes[3:]] == [True, False, False]
    for text in (
        format_report(report, ReleaseFilter(), has_all_rows=False),
        html.unescape(render_page_text(report)),
    ):
        assert "Epsilon changes from 8 to 1000000." in text
        assert "The byte cap changes from the default to 500." in text
        assert 'column changes from "update" to "salary"' in text


def test_roster_that_needs_fewer_witnesses_is_a_weakening(site: FakeSite) -> None:
    site.log.append_roster(witness_threshold=4)
    site.log.append_handover()
    site.log.append_roster(witness_threshold=3)
    site.log.append_handover()
    stronger, weaker = site.run_nights().run_audit().policy_changes[-2:]
    assert (stronger.differences, stronger.weakenings) == (["The witness threshold changes from 3 to 4."], [])
    assert weaker.weakenings == ["A release needs 3 witnesses instead of 4."]


def test_share_of_a_lowered_cap_names_that_cap(site: FakeSite) -> None:
    site.log.append_command(SetBudget(epsilon="4", delta="1e-6"))
    report = site.run_nights().run_audit()
    (period,) = report.periods
    assert (period.epsilon, period.cap_epsilon) == (8, 4)
    assert f"{period.used_ratio:.1%} used of epsilon 4 (lowered from 8)" in render_text(report)
    assert f"{period.used_ratio:.1%} of 4 " in format_budget(report)
    assert f"{period.used_ratio:.1%} used of ε = 4 (lowered from 8)" in render_page_text(report)


def test_closed_site_warns_while_the_vendor_may_still_merge(site: FakeSite) -> None:
    site.merge_version()
    site.run_nights().log.append_command(Close())
    site.publish_checkpoint()
    report = site.run_audit()
    assert list_checks(report.warnings) == ["still-mergeable"]
    assert "may still merge 2 releases" in report.warnings[0].detail
    assert "2 not merged yet; as of " in render_text(report)
    site.log.append_command(Withdraw())
    site.publish_checkpoint()
    report = site.run_audit()
    assert (report.warnings, [row.usage for row in report.releases]) == (
        [],
        ["merged"] * 4 + ["withdrawn"] * 2,
    )


def test_use_is_unknown_while_the_model_log_is_down(site: FakeSite) -> None:
    site.merge_version()
    site.stopped_urls = {MODEL_URL}
    report = site.run_audit()
    for text in (render_text(report), render_page_text(report)):
        assert "Unknown: whether more model versions used them" in text and "not merged" not in text
    assert "Which models used it Unknown" in render_page_text(report)
    assert re.search(r"What left +unknown", render_text(report, model_version=1))


def test_totals_are_lower_bounds_while_the_gate_is_down(site: FakeSite) -> None:
    site.run_audit()
    site.stopped_urls = set(GATE_URLS)
    report = site.run_audit()
    assert re.search(r"What left +at least 4 releases.*Budget +at least ", render_text(report), re.DOTALL)
    assert "What left At least 4 releases" in render_page_text(report)


@pytest.mark.parametrize("is_published", [False, True])
def test_supplied_weights_may_derive_from_everything_that_left_before(
    site: FakeSite, is_published: bool
) -> None:
    site.merge_version()
    site.run_audit()
    site.run_nights().log_night()  # Of these two nights, the second has no receipt, and may have left.
    site.supply_weights(is_published)
    report = site.run_audit()
    selected = ReleaseFilter(model_version=2, includes_inherited=True).filter_report(report).releases
    assert [row.index for row in selected] == list(range(4, 12))
    for text in (render_text(report, model_version=2, includes_inherited=True), render_page_text(report)):
        assert re.search(
            r"origin is unknown; they may derive from anything delivered by .* \(8 releases\)", text
        )
    assert "origin is unknown" in render_text(report, model_version=2)

    site.run_nights().merge_version()
    site.run_audit()
    with site.open_auditor() as auditor:
        assert [row.supplied_in_version for row in auditor.build_report().versions] == [None, 2, 2]
        assert auditor.describe_release(4).possibly_inherited_by == [2, 3]
        assert auditor.describe_release(12).possibly_inherited_by == []


def test_weights_supplied_before_any_release_derive_from_none(tmp_path: Path) -> None:
    site = FakeSite(tmp_path)
    site.supply_weights()
    report = site.run_nights().run_audit()
    assert ReleaseFilter(model_version=1, includes_inherited=True).filter_report(report).releases == []
    assert "no release had left by then" in render_text(report, model_version=1)


@pytest.mark.parametrize(("skew_seconds", "expected_count"), [(600, 4), (601, 2)])
def test_supplied_weights_may_derive_from_releases_within_the_clock_tolerance(
    site: FakeSite, skew_seconds: int, expected_count: int
) -> None:
    site.log.time_seconds -= skew_seconds
    site.supply_weights()
    selection = ReleaseFilter(model_version=1, includes_inherited=True)
    assert len(selection.filter_report(site.run_audit()).releases) == expected_count


@pytest.mark.parametrize(
    ("lifetime_epsilon", "pending"),
    [
        ("1.1", SetBudget(epsilon="1", delta="1e-7", runs_per_period=30)),
        ("8", SetBudget(epsilon="8", delta="1e-6", period_length="week")),
    ],
)
def test_lifetime_forecast_uses_the_charges_of_a_pending_budget(
    site: FakeSite, lifetime_epsilon: str, pending: SetBudget
) -> None:
    set_lifetime_cap(site, lifetime_epsilon)
    site.log.append_command(pending)
    site.publish_checkpoint()
    report, run_count = site.run_audit(), 0
    for _ in range(60):
        site.log.time_seconds += SECONDS_PER_DAY
        if site.log.ledger.needs_period(site.log.time_seconds):
            site.log.open_period()
        with suppress(VerificationError):
            queries = [query.name for query in report.plans[0].plan.queries]
            site.log.ledger.verify_admissions(site.today, queries, site.log.time_seconds)
            site.log.append_night(site.today)
            run_count += 1
    assert report.budget and report.budget.lifetime_run_count == run_count > 1
    for text in (render_text(report), render_page_text(report)):
        assert f"the lifetime cap leaves {run_count} runs" in text and "until the owner raises" not in text


def test_paused_site_has_no_date_on_which_its_budget_runs_out(site: FakeSite) -> None:
    site.log.append_command(SetBudget(epsilon="8", delta="1e-6", runs_per_period=9))
    site.log.append_command(Pause())
    site.publish_checkpoint()
    report = site.run_audit()
    assert report.budget and report.budget.exhausted_on is None
    for text in (render_text(report), render_page_text(report)):
        assert "8 more runs" in text and "runs out on" not in text and "every remaining day" not in text


def test_other_change_of_a_pending_budget_is_no_second_weakening(site: FakeSite) -> None:
    for lookback_days in (35, 7):
        site.log.append_command(SetBudget(epsilon="8", delta="1e-5", lookback_days=lookback_days))
    site.publish_checkpoint()
    assert [bool(change.weakenings) for change in site.run_audit().policy_changes[-2:]] == [True, False]


@pytest.mark.parametrize(("parent_version", "expected"), [(1, [None, 4, 4]), (3, [None, None, None])])
def test_revert_across_an_init_names_the_versions_that_it_discards(
    site: FakeSite, parent_version: int, expected: list[int | None]
) -> None:
    site.merge_version()
    site.run_nights().merge_version()
    site.supply_weights()
    site.run_audit()
    with site.open_auditor() as auditor:
        manifests = auditor.list_manifests()
    manifests[4] = msgspec.structs.replace(
        manifests[3], version=4, kind="revert", parent_version=parent_version
    )
    assert [find_reverting_version(manifests, version) for version in (1, 2, 3)] == expected


@pytest.mark.parametrize(
    ("first_age_days", "last_age_days", "is_selected"),
    [(9, 7, False), (7, 6, True), (4, 2, True), (0, -1, True), (-1, -2, False)],
)
def test_date_filter_selects_a_weekly_release_by_any_of_its_days(
    site: FakeSite, first_age_days: int, last_age_days: int, is_selected: bool
) -> None:
    report = site.run_audit()
    row = report.releases[0]
    first_day, last_day, monday = (
        row.window - datetime.timedelta(days=age_days) for age_days in (first_age_days, last_age_days, 6)
    )
    report = msgspec.structs.replace(report, releases=[msgspec.structs.replace(row, first_window=monday)])
    selection = ReleaseFilter(first_window=first_day, last_window=last_day)
    assert len(selection.filter_report(report).releases) == is_selected
