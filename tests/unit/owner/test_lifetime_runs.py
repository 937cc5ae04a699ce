"""`plan explain` states the runs that the ledger then admits under a lifetime cap."""

import pytest

from egressgate.errors import ExhaustedError
from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.commands import SetBudget, SetLifetimeCap
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.owner.policy import explain_site_plan
from egressgate.privacy.plan import decode_plan
from tests.support.site_log import MIXED_PLAN_TOML, PLAN_TOML, SiteLogBuilder


def release_previous_day(log: SiteLogBuilder) -> None:
    if log.ledger.needs_period(log.time_seconds):
        log.open_period()
    window = convert_to_date(log.time_seconds - SECONDS_PER_DAY)
    names = list_due_names(decode_plan(log.ledger.plan), window)
    log.ledger.verify_admissions(window, names, log.time_seconds)
    for name in names:
        log.append_leaf(log.build_release(name, window))


@pytest.mark.parametrize("has_run_today", [False, True])
@pytest.mark.parametrize("plan_toml", [PLAN_TOML, MIXED_PLAN_TOML], ids=["daily", "mixed"])
@pytest.mark.parametrize(("epsilon", "period_length"), [("3", "quarter"), ("7", "week")])
def test_explanation_counts_the_runs_that_the_ledger_admits(
    plan_toml: bytes, epsilon: str, period_length: str, has_run_today: bool
) -> None:
    log = SiteLogBuilder().activate_format().enable_releases(plan_toml=plan_toml)
    log.append_command(SetLifetimeCap(epsilon=epsilon, delta="1e-6"))
    log.append_command(SetBudget(epsilon="8", delta="1e-6", period_length=period_length))
    if has_run_today:
        release_previous_day(log)
    ledger = log.ledger
    explanation = explain_site_plan(decode_plan(ledger.plan), ledger.budget, log.time_seconds, ledger)
    log.time_seconds += has_run_today * SECONDS_PER_DAY
    run_count = 0
    for _ in range(100):
        try:
            release_previous_day(log)
            run_count += 1
        except ExhaustedError:
            if plan_toml == MIXED_PLAN_TOML:  # Weekdays may still fit, but the weekly query does not.
                break
        log.time_seconds += SECONDS_PER_DAY
    assert explanation.lifetime_run_count == run_count > 0
