"""The promise: the audit's epsilons are true for the unit that it names.

Trigger: the first quarter's plan protects each `task_id`, and one contract moves its count by 2,000 at
sigma 6.5. The owner then changes the unit to `contract_id`. The page's budget section now says that its
epsilons protect "each contract_id", and lists the first quarter with "Guarantee 8" and a lifetime loss of
0.976. `budget --json` gives the same figures with `privacy_unit: contract_id`. For that contract, the
first quarter's release alone has a rho near 47,000. With `control`, both quarters protect `contract_id`.
Cause: `PeriodRow` (audit/checks/periods.py) has no unit, `_compute_lifetime` (audit/reports/builder.py)
adds periods of different units, and report.html labels them all with `report.budget.privacy_unit`.
"""

import json
import re

from privacy_support import (
    IS_CONTROL,
    require_condition,
    require_exit_code,
    run_scenario,
    run_text_command,
    set_clock,
    start_cluster_with_plan,
    write_file,
    write_outcomes,
)

PLAN = 'privacy_unit = "{unit}"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1.0\n'
FIRST_UNIT = "contract_id" if IS_CONTROL else "task_id"
TASK_COUNT = 2000


def check_stated_unit():
    with start_cluster_with_plan(PLAN.format(unit=FIRST_UNIT)) as cluster:
        write_outcomes(
            cluster, [{"contract_id": "c1", "task_id": f"t{index}"} for index in range(TASK_COUNT)]
        )
        first = require_exit_code(cluster.release_window("2027-02-19"))["releases"][0]
        plan_file = write_file(cluster, "new.toml", PLAN.format(unit="contract_id"))
        require_exit_code(cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes"))
        set_clock(cluster, "2027-04-02T12:00:00Z")
        require_exit_code(cluster.release_window("2027-04-01"))

        exit_code, output = run_text_command(
            cluster, "auditor", "audit", "--html", cluster.root / "audit.html"
        )
        require_condition(exit_code == 0, output)
        section = re.search(
            r'<section id="budget">.*?</section>', (cluster.root / "audit.html").read_text(), re.DOTALL
        )
        text = " ".join(
            re.sub(
                r"<svg.*?</svg>|<[^>]*>",
                " ",
                require_condition(section, "a budget section")[0],
                flags=re.DOTALL,
            ).split()
        )
        print(f"the page's budget section: {text}")
        budget = require_exit_code(cluster.run_as("auditor", "budget"))
        is_qualified = budget["lifetime"]["is_lower_bound"] or FIRST_UNIT in json.dumps(budget)
        is_page_true = "contract_id" not in text or FIRST_UNIT in text or "at least" in text
        return (
            is_qualified and is_page_true,
            "the first quarter's epsilon and the lifetime epsilon are not stated for a unit that they do not protect",
            f"privacy_unit {budget['privacy_unit']}, lifetime epsilon {budget['lifetime']['epsilon']:.3g}, "
            f"is_lower_bound {budget['lifetime']['is_lower_bound']}; the first quarter's count of one contract is "
            f"{first['values'][0]:.0f} at sigma {first['sigma']:.1f}",
        )


run_scenario(check_stated_unit)
