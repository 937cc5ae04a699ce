"""The promise: the `differences` of the audit's `policy_changes` are true.

Trigger: the owner changes the period from a quarter to a year, so the first yearly period is 1 October to
31 December. In it the owner approves a plan with a further query. The audit says that the query is added
"with noise of standard deviation 18.62", and its releases have 9.35. `plan diff` is right. With `control`,
the plan is approved in the next period, which is a whole year.
Cause: `_compare_action` (audit/reports/policy_changes.py) takes the period's days from
`compute_period_bounds`, and not from `state.period`, which starts at the end of the previous period.
"""

import math
import re

from privacy_support import (
    IS_CONTROL,
    require_condition,
    require_exit_code,
    run_scenario,
    set_clock,
    start_cluster_with_plan,
    write_file,
)

QUERY = '[[query]]\nname = "{name}"\nkind = "count"\nclip_norm = 1.0\n'
PLAN = 'privacy_unit = "contract_id"\n' + QUERY.format(name="tasks")
MONTH = "2028-01" if IS_CONTROL else "2027-10"


def check_stated_noise():
    with start_cluster_with_plan(PLAN, clock="2027-09-20T12:00:00Z") as cluster:
        require_exit_code(cluster.run_as("owner", "policy", "set-budget", "--period", "year"))
        set_clock(cluster, f"{MONTH}-05T12:00:00Z")
        require_exit_code(cluster.release_window(f"{MONTH}-03"))
        plan_file = write_file(cluster, "new.toml", PLAN + QUERY.format(name="reviews"))
        print(
            f"plan diff: {require_exit_code(cluster.run_as('owner', 'plan', 'diff', plan_file))['changes']}"
        )
        require_exit_code(cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes"))
        releases = require_exit_code(cluster.release_window(f"{MONTH}-04"))["releases"]
        sigma = next(each["sigma"] for each in releases if each["query"] == "reviews")
        differences = require_exit_code(cluster.run_as("auditor", "audit"))["policy_changes"][-1][
            "differences"
        ]
        sentence = require_condition(
            next((each for each in differences if each.startswith("reviews")), None), differences
        )
        match = re.search(r"standard deviation ([0-9.e+]*[0-9])", sentence)
        return (
            match is None or math.isclose(float(match[1]), sigma, rel_tol=1e-3),
            f"the audit states the releases' standard deviation, {sigma:.4g}",
            repr(sentence),
        )


run_scenario(check_stated_noise)
