"""A dry run predicts a request by the rule with which the gate admits it."""

import datetime

from egressgate.ledger.admission import admit_queries
from egressgate.ledger.commands import SetBudget
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.sending.estimates import estimate_charges
from tests.support.site_log import START_DATE, SiteLogBuilder

QUERY = '[[query]]\nname = "{}"\nkind = "count"\nclip_norm = 1.0\nweight = {}\n'
PLAN = 'privacy_unit = "contract_id"\n' + QUERY.format("large", 9) + QUERY.format("small", 1)


def test_query_after_one_that_exceeds_the_budget_is_predicted_as_refused() -> None:
    log = SiteLogBuilder().enable_releases(runs_per_period=2, plan_toml=PLAN.encode())
    log.append_night(START_DATE - datetime.timedelta(days=1))
    log.append_command(SetBudget(epsilon="6", delta="1e-6", runs_per_period=2))
    ledger, queries = log.ledger, decode_plan(log.ledger.plan).queries

    charges, refusals = admit_queries(ledger, START_DATE, ["large", "small"], ledger.time)
    assert not charges and refusals["small"].endswith("at the earlier query large")
    for ordered_queries in (queries, queries[::-1]):
        estimates = estimate_charges(ledger, ordered_queries, START_DATE, ledger.time)
        assert {each.query: each.reason for each in estimates} == refusals
    assert estimate_charges(ledger, queries[1:], START_DATE, ledger.time)[0].status == "admissible"
