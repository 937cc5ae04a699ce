"""How an audit reports the statement with which a successor begins."""

import pytest
from msgspec.structs import replace

from egressgate.ledger.commands import SetBudget, StartSuccessor
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.privacy.accounting import compute_rho_cap
from tests.support.audit_site import list_checks
from tests.support.successor import begin_successor, build_start


def audit_successor(site, start: StartSuccessor):
    begin_successor(site.log, start)
    site.log.open_period()
    site.publish_checkpoint()
    return site.run_audit()


@pytest.mark.parametrize("epsilon", ["1", "8", "9"])
def test_budget_of_a_successor_is_compared_with_that_of_its_predecessor(site, epsilon):
    start = build_start(site.log.ledger)
    report = audit_successor(site, replace(start, budget=replace(start.budget, epsilon=epsilon)))
    change = report.policy_changes[-1]
    assert (report.ok, report.budget.is_paused, change.type) == (True, True, "start-successor")
    assert f"epsilon {epsilon}," in change.description
    assert (len(change.differences), len(change.weakenings)) == (epsilon != "8", epsilon == "9")
    assert list_checks(report.warnings) == ["successor-log"]


def test_lost_periods_count_at_the_cap_of_a_lost_budget(site):
    start = build_start(site.log.ledger, lost_budget := SetBudget(epsilon="50", delta="1e-6"))
    site.log.append_command(lost_budget)
    site.log.time_seconds += 200 * SECONDS_PER_DAY
    report = audit_successor(site, start)
    assert report.lifetime.rho == site.log.ledger.earlier_rho == 3 * compute_rho_cap("50", "1e-6")


def test_forfeit_that_ends_inside_an_earlier_period_is_flagged(site):
    start = build_start(site.log.ledger)
    forfeit = replace(start.forfeit, forfeited_until=0, receipted_period=None, later_period_lengths=("week",))
    report = audit_successor(site, replace(start, forfeit=forfeit))
    assert sorted(list_checks(report.warnings)) == ["forfeit-understated", "successor-log"]
