"""Successor logs and overrides: flagged, checked, and counted in the lifetime loss."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.admin.owner_audit import _compute_uncounted_rho, audit_earlier_rho
from egressgate.audit import ReleaseFilter
from egressgate.cli.audit_text import format_budget, format_report
from egressgate.ledger.commands import (
    ActivateFormat,
    Close,
    Command,
    ForfeitAmount,
    Receipt,
    SetBudget,
    SetLifetimeCap,
)
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Mirror, TreeHead
from egressgate.ledger.statement import parse_statement
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.audit_site import GATE_URLS, SHARD_URL, TIMEOUT_SECONDS, list_checks
from tests.support.site_log import SHARD_KEY, VENDOR_KEY, derive_key
from tests.support.successor import begin_successor, build_start


def test_successor_in_the_same_period_counts_its_cap_once(site):
    site.start_successor()
    report = site.run_audit()
    (period,) = report.periods
    assert (report.ok, report.generation, list_checks(report.warnings)) == (True, 1, ["successor-log"])
    assert (period.is_forfeited, period.rho_spent, period.release_count) == (True, period.rho_cap, 4)
    assert (report.lifetime.rho, report.lifetime.is_lower_bound) == (period.rho_cap, False)


@pytest.mark.parametrize(("day_count", "is_understated"), [(0, False), (0, True), (91, False)])
def test_forfeit_with_an_amount_is_counted_once(site, day_count, is_understated):
    known_rho = site.log.ledger.period.rho_spent
    start = build_start(site.log.ledger)
    site.log.append_night()  # Witnessed, and then lost with the gate's disks.
    lost_rho = site.log.ledger.period.rho_spent - known_rho
    stated_rho = 0 if is_understated else known_rho
    amount = ForfeitAmount(known_rho=stated_rho, known_size_bytes=0, lost_rho=lost_rho, lost_size_bytes=0)
    receipted = replace(start.forfeit.receipted_period, total_rho=known_rho)
    forfeit = replace(start.forfeit, earlier_rho=0, receipted_period=receipted, amount=amount)
    site.log.time_seconds += day_count * SECONDS_PER_DAY
    begin_successor(site.log, replace(start, forfeit=forfeit))
    site.log.open_period()
    site.publish_checkpoint()
    report = site.run_audit()
    assert report.ok and ("forfeit-understated" in list_checks(report.warnings)) == is_understated
    rows = [(row.rho_spent, row.release_count, row.is_lower_bound) for row in report.periods]
    if day_count:
        assert rows == [(known_rho, 4, True), (lost_rho, 0, False)]
    else:
        assert rows == [(known_rho if is_understated else known_rho + lost_rho, 4, False)]


def test_complete_predecessor_keeps_its_real_spend(site):
    rho_spent = site.log.ledger.period.rho_spent
    site.log.time_seconds += 200 * SECONDS_PER_DAY
    site.start_successor()
    periods = site.run_audit().periods
    assert [(str(row.start), row.rho_spent) for row in periods] == [
        ("2027-01-01", rho_spent),
        ("2027-07-01", periods[1].rho_cap),
    ]


def test_every_period_that_lost_entries_could_cover_counts_as_spent(site):
    site.log.append_night()  # Witnessed, and then lost with the gate's disks.
    site.log.time_seconds += 200 * SECONDS_PER_DAY
    site.start_successor()
    report = site.run_audit()
    assert [(str(row.start), row.is_forfeited) for row in report.periods] == [
        ("2027-01-01", True),
        ("2027-04-01", True),
        ("2027-07-01", True),
    ]
    assert (report.lifetime.rho, report.lifetime.is_lower_bound) == (3 * report.periods[0].rho_cap, True)
    assert report.ok
    assert "last 2 entries are lost" in report.warnings[0].detail


@pytest.mark.parametrize("successor_count", [1, 2])
@pytest.mark.parametrize("is_lost", [True, False])
@pytest.mark.parametrize("second_length", ["quarter", "year"])
def test_successor_period_does_not_overlap_earlier_periods(site, second_length, is_lost, successor_count):
    rho_spent = site.log.ledger.period.rho_spent
    site.log.append_command(SetBudget(epsilon="8", delta="1e-6", period_length=second_length))
    site.log.time_seconds += 91 * SECONDS_PER_DAY
    site.log.open_period()
    for _ in range(successor_count):
        site.publish_checkpoint()
        site.deliver_log()
        if is_lost:
            site.log.append_command(ActivateFormat(format=1))
        site.start_successor(period_length="year")
    report = site.run_audit()
    rho_cap = site.log.ledger.period.rho_cap
    assert [(str(row.start), str(row.end), row.rho_spent) for row in report.periods] == [
        ("2027-01-01", "2027-04-01", rho_spent),
        ("2027-04-01", "2028-01-01", rho_cap),
    ]
    assert report.lifetime.rho == rho_spent + rho_cap


@pytest.mark.parametrize("lost_epsilon", ["8", "50"])
def test_uncounted_spend_of_a_lost_successor_excludes_earlier_periods(site, tmp_path, lost_epsilon):
    site.log.time_seconds += 91 * SECONDS_PER_DAY
    site.start_successor(period_length="year")
    site.deliver_log()
    archive, roster = (
        Archive(tmp_path / "archive", site.log.ledger.chain.anchor),
        site.log.ledger.chain.roster,
    )
    budget = SetBudget(epsilon=lost_epsilon, delta="1e-6", period_length="year")
    command = Command(origin=roster.origin, sequence=site.log.ledger.next_sequence, action=budget)
    archive.store_command(1, CommandCopy(note=command.sign_note(site.log.owner_key), payload=b""))
    site.log.append_command(budget)
    site.start_successor(period_length="year")
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        uncounted_rho = _compute_uncounted_rho(report, auditor.records.site, archive, 1)
    assert uncounted_rho == compute_rho_cap(lost_epsilon, "1e-6") - compute_rho_cap("8", "1e-6")


@pytest.mark.parametrize("is_lost", [True, False])
def test_period_whose_cap_lost_entries_may_have_raised_is_a_lower_bound(site, is_lost):
    if is_lost:
        site.log.append_night()
    site.start_successor()
    report = site.run_audit()
    assert [row.is_lower_bound for row in report.periods] == [is_lost]
    assert format_budget(report).splitlines()[-1].count("at least") == 2 * is_lost


def test_auditor_keeps_entries_that_the_gate_lost(site):
    site.log_night()
    site.run_audit()
    site.start_successor()
    site.gate[0] = site.mirror[0]
    report = site.run_audit()
    assert (report.state, len(report.releases), report.lifetime.is_lower_bound) == ("ok", 6, False)


@pytest.mark.parametrize(("size", "root_size"), [(6, 6), (8, 7)])
def test_successor_that_names_another_checkpoint_is_a_violation(site, size, root_size):
    site.start_successor(TreeHead(size, site.log.tree.compute_root(root_size).hex()))
    assert list_checks(site.run_audit().violations) == ["last-witnessed"]


@pytest.mark.parametrize(("root_size", "checks"), [(8, []), (7, ["last-witnessed"])])
def test_override_is_flagged_and_its_checkpoint_is_checked(site, root_size, checks):
    site.log.append_roster(last_witnessed=TreeHead(8, site.log.tree.compute_root(root_size).hex()))
    report = site.run_nights().run_audit()
    assert (list_checks(report.violations), list_checks(report.warnings)) == (checks, ["roster-override"])


@pytest.mark.parametrize(("missing_rho", "expected_checks"), [(0, []), (1, ["lifetime-understated"])])
def test_lifetime_cap_of_a_successor_must_count_the_earlier_spend(site, missing_rho, expected_checks):
    site.start_successor()
    earlier_rho = site.log.ledger.period.rho_cap - missing_rho
    site.log.append_command(ActivateFormat(format=2))
    site.log.append_command(SetLifetimeCap(epsilon="20", delta="1e-6", earlier_rho=earlier_rho))
    site.publish_checkpoint()
    site.deliver_log()
    assert sorted(list_checks(site.run_audit().warnings)) == [*expected_checks, "successor-log"]
    site.log.append_command(Close())  # No cap can be set afterwards, and none is needed.
    site.publish_checkpoint()
    site.deliver_log()
    assert "lifetime-understated" not in list_checks(site.run_audit().warnings)


def test_permanent_violation_does_not_prevent_a_first_lifetime_cap(site, tmp_path):
    site.log.time_seconds += 91 * SECONDS_PER_DAY
    site.start_successor(TreeHead(8, site.log.tree.compute_root(7).hex()))
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
    owner = mock.Mock(archive=Archive(tmp_path / "archive", site.log.ledger.chain.anchor))
    with (
        mock.patch(
            "egressgate.admin.owner_audit._audit_history", return_value=(report, auditor.records.site)
        ),
        mock.patch("egressgate.admin.owner_audit.Owner", return_value=owner),
        mock.patch("egressgate.admin.owner_audit.load_auditor_config"),
    ):
        earlier_rho = audit_earlier_rho(tmp_path, mock.Mock(generation=1, lifetime_cap=None), TIMEOUT_SECONDS)
    assert report.violations and earlier_rho == 2 * site.log.ledger.period.rho_cap


def test_use_of_lost_entries_is_unknown(site):
    site.log.append_night()
    site.merge_version()
    site.start_successor()
    report = site.run_audit()
    text = format_report(report, ReleaseFilter(model_version=1), has_all_rows=False)
    assert report.versions[0].is_lower_bound
    assert all(f"{name:<11}unknown" in text for name in ("What left", "When", "Models"))


@pytest.mark.parametrize("has_original_of_same_size", [False, True])
def test_receipt_of_a_refilled_shard_does_not_postdate_a_delivery(site, has_original_of_same_size):
    expected = site.log.time_seconds
    site.log.time_seconds += 10 * SECONDS_PER_DAY
    site.mirror[0].receipts, gate_receipts = [site.log.sign_receipt()], site.gate[0].receipts
    site.gate[0].receipts = []
    site.run_audit()
    site.log.time_seconds = expected
    if not has_original_of_same_size:
        site.log.append_night()
        site.publish_checkpoint()
        gate_receipts = [site.log.sign_receipt()]
    site.gate[0].receipts = gate_receipts
    for site.stopped_urls in (set(), set(GATE_URLS)):
        assert site.run_audit().releases[3].delivered_at.timestamp() == expected


@pytest.mark.parametrize(
    ("is_standard", "size", "checks"),
    [(True, 10, []), (True, 9, ["last-witnessed"]), (False, 10, ["last-witnessed"])],
)
def test_successor_names_a_size_without_a_root_only_under_standard_witnesses(site, is_standard, size, checks):
    first, *others = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=(replace(first, is_standard=is_standard), *others))
    site.log.append_handover()
    site.publish_checkpoint()
    site.run_audit()
    site.start_successor(TreeHead(size, "0" * 64))
    assert list_checks(site.run_audit().violations) == checks


def test_receipt_that_follows_the_merge_does_not_date_a_delivery(site):
    site.merge_version()
    site.log.time_seconds += 10 * SECONDS_PER_DAY
    site.run_nights()
    site.mirror[0].receipts = site.gate[0].receipts = [site.log.sign_receipt()]
    report = site.run_audit()
    assert report.ok and {row.delivery for row in report.releases} == {"delivered"}
    assert [row.delivered_at is None for row in report.releases] == [True] * 4 + [False] * 2
    assert "unknown for 4 releases" in format_report(report, ReleaseFilter(), has_all_rows=False)


@pytest.mark.parametrize("has_former_receipts", [False, True])
@pytest.mark.parametrize("has_receipt_before_move", [False, True])
def test_new_shard_does_not_date_releases_before_the_move(site, has_former_receipts, has_receipt_before_move):
    key, receipts = derive_key("shard-1"), site.gate[0].receipts if has_former_receipts else []

    def sign_receipt() -> str:
        return parse_statement(site.log.sign_receipt(), Receipt).body.sign_note(key)

    site.log.time_seconds += 10 * SECONDS_PER_DAY
    receipts = receipts or [sign_receipt()] * has_receipt_before_move
    mirror = Mirror("shard-1", key.verifier.encode(), (SHARD_URL,))
    site.log.append_roster(
        enrolment=replace(site.log.ledger.chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY)
    )
    site.log.append_handover()
    site.log_night()
    site.mirror[0].receipts = site.gate[0].receipts = [*receipts, sign_receipt()]
    releases = site.run_audit().releases
    assert {row.delivery for row in releases} == {"delivered"}
    expected_times = [row.logged_at if has_former_receipts else None for row in releases[:4]]
    assert [row.delivered_at for row in releases] == expected_times + [row.logged_at for row in releases[4:]]
    assert len(releases) == 6


@pytest.mark.parametrize("is_receipt_late", [False, True])
def test_former_shard_does_not_date_releases_after_the_move(site, is_receipt_late):
    site.log.time_seconds += 30
    receipt_seconds = site.log.time_seconds + (30 if is_receipt_late else 0)
    receipt = replace(parse_statement(site.log.sign_receipt(), Receipt).body, time=receipt_seconds)
    enrolment = site.log.ledger.chain.enrolment
    for mirror in (
        Mirror("shard-1", derive_key("shard-1").verifier.encode(), (SHARD_URL,)),
        enrolment.mirror,
    ):
        site.log.append_roster(enrolment=replace(enrolment, mirror=mirror).sign_note(VENDOR_KEY))
        site.log.append_handover()
        site.log.time_seconds += 60
    site.log_night()
    site.mirror[0].receipts = site.gate[0].receipts = [receipt.sign_note(SHARD_KEY), site.log.sign_receipt()]
    releases = site.run_audit().releases
    assert [row.delivered_at is None for row in releases[2:]] == [is_receipt_late] * 2 + [False] * 2
