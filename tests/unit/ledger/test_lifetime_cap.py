"""Format 2: the cap on the spend of all periods."""

import datetime
import random
from pathlib import Path

import msgspec
import pytest

from egressgate.errors import VerificationError
from egressgate.ledger.commands import Action, ActivateFormat, SetLifetimeCap
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.releaser.sending.estimates import estimate_charges
from tests.support.site_log import START_DATE, SiteLogBuilder, assert_rejected

PERIOD_RHO = compute_rho_cap("8", "1e-6")
QUARTER_SECONDS = 92 * SECONDS_PER_DAY


def build_cap(epsilon: str, earlier_rho: int = 0) -> SetLifetimeCap:
    return SetLifetimeCap(epsilon=epsilon, delta="1e-6", earlier_rho=earlier_rho)


def build_command(log: SiteLogBuilder, action: Action) -> Leaf:
    return CommandEntry(time=log.time_seconds, command=log.sign_command(action)).build_leaf()


def create_capped_log(epsilon: str, runs_per_period: int = 2) -> SiteLogBuilder:
    log = SiteLogBuilder().enable_releases(runs_per_period=runs_per_period)
    log.append_command(ActivateFormat(format=2))
    log.append_command(build_cap(epsilon))
    return log


@pytest.mark.parametrize("seed", range(10))
def test_spend_of_all_periods_reaches_the_cap_and_never_exceeds_it(seed: int) -> None:
    generator = random.Random(seed)
    epsilon = str(generator.randint(3, 20))
    log, rho_spent = create_capped_log(epsilon, generator.randint(1, 3)), 0
    with pytest.raises(VerificationError, match="lifetime cap"):
        for _ in range(40):
            charge = log.ledger.get_schedule().charges["tasks"]
            log.append_leaf(log.build_release("tasks", convert_to_date(log.time_seconds)))
            rho_spent += charge.rho
            log.time_seconds += QUARTER_SECONDS
            log.open_period()
    assert rho_spent <= compute_rho_cap(epsilon, "1e-6") < rho_spent + charge.rho


def test_cap_applies_within_one_run_and_estimates_agree() -> None:
    log = create_capped_log("5")  # It has room for one of the run's two equal charges.
    queries = log.ledger.get_schedule().plan.queries
    estimates = estimate_charges(log.ledger, queries, START_DATE, log.time_seconds)
    assert [each.status for each in estimates] == ["admissible", "refused"]
    with pytest.raises(VerificationError, match="lifetime cap"):
        log.ledger.apply_leaves([log.build_release(query.name) for query in queries])
    assert log.ledger.lifetime_rho == estimates[0].rho


def test_cap_needs_format_2_and_counts_the_spend_before_it() -> None:
    log = SiteLogBuilder().enable_releases(runs_per_period=1)
    log.append_night()
    assert_rejected(log, build_command(log, build_cap("20")), "entry-format")
    log.append_command(ActivateFormat(format=2))
    log.append_command(ActivateFormat(format=1))
    assert_rejected(log, build_command(log, build_cap("7")), "cap-below-spend")
    assert_rejected(log, build_command(log, build_cap("0")), "format")
    log.append_command(build_cap("20", earlier_rho=5))
    assert_rejected(log, build_command(log, build_cap("20", earlier_rho=4)), "earlier-spend")


def test_stored_log_of_format_2_replays() -> None:
    data = (Path(__file__).parents[2] / "fixtures" / "format-2-log.json").read_bytes()
    ledger = SiteLedger()
    ledger.apply_leaves(msgspec.json.decode(data, type=list[Leaf]))
    assert (ledger.size, ledger.log_format, ledger.lifetime_cap) == (8, 2, build_cap("20"))
    assert ledger.is_released(datetime.date(2027, 2, 10), "tasks")
