"""The promise: `plan explain` states how many full runs the lifetime cap leaves, "whatever a quarter allows".

Trigger: a site has a lifetime cap, and a higher budget is pending for the next period. On the period's
last day, `plan explain` says that the cap leaves 32 runs. At one run a day the gate admits 2, and then
refuses every release. The audit's `lifetime_run_count` is right. With `control`, the period has enough
days for every run that the cap leaves. The count is also wrong, by up to 6 runs, for any plan with daily
and weekly queries.
Cause: `explain_plan` (ledger/plan_text.py) divides by the present period's charges, and starts its
`RunSequence` on the period's first day. `count_lifetime_runs` (ledger/remaining_runs.py), which the audit
uses, does neither.
"""

import datetime

from privacy_support import (
    IS_CONTROL,
    require_condition,
    require_exit_code,
    run_scenario,
    set_clock,
    start_cluster_with_plan,
)

PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1.0\n'
FIRST_DAY = datetime.date(2027, 2, 10) if IS_CONTROL else datetime.date(2027, 3, 31)
MAX_RUN_COUNT = 45


def check_run_count():
    with start_cluster_with_plan(PLAN, clock=f"{FIRST_DAY}T12:00:00Z") as cluster:
        require_exit_code(cluster.run_as("owner", "policy", "set-budget", "--lifetime-epsilon", "4.5"))
        require_exit_code(cluster.run_as("owner", "policy", "set-budget", "--period", "week", "--yes"))
        explained_count = require_exit_code(cluster.run_as("owner", "plan", "explain"))["lifetime_run_count"]
        audited_count = require_exit_code(cluster.run_as("auditor", "audit"))["budget"]["lifetime_run_count"]
        for run_count in range(MAX_RUN_COUNT):
            day = FIRST_DAY + datetime.timedelta(run_count)
            set_clock(cluster, f"{day}T13:00:00Z")
            result = require_exit_code(cluster.release_window(day - datetime.timedelta(1)), 0, 3)
            if result["exit_code"]:
                break
        require_condition(
            "lifetime" in str(result["releases"][0]["reason"]), f"the lifetime cap refuses a run: {result}"
        )
        return (
            explained_count in (None, run_count),
            f"`plan explain` states the {run_count} runs that the gate admitted",
            f"`plan explain` states {explained_count}, and the audit {audited_count}",
        )


run_scenario(check_run_count)
