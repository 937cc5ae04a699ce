"""The promise: no release takes the total spend above a lifetime cap, and the audit's budget figures are true.

Trigger: the owner sets a lifetime cap of epsilon 8 at delta 1e-5, and later lowers the budget's delta to
1e-9, which needs no confirmation. The cap keeps its own delta, and the gate enforces it. The audit's page
omits that delta, and prints one row with delta 1e-09, "capped at epsilon = 8" and a loss of 9.42. So it
states a stronger cap than the site has, and shows it exceeded. The terminal's report has both deltas. With
`control`, delta stays 1e-5.
Cause: the `tfoot` and the "Lifetime cap" item of audit/reports/templates/report.html ignore
`lifetime.cap_delta`.
"""

import re

from privacy_support import (
    IS_CONTROL,
    require_condition,
    require_exit_code,
    run_scenario,
    run_text_command,
    set_clock,
    start_cluster_with_plan,
)

PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1.0\n'


def check_lifetime_row():
    with start_cluster_with_plan(PLAN, "--delta", "1e-5", "--runs-per-period", 2) as cluster:
        require_exit_code(cluster.run_as("owner", "policy", "set-budget", "--lifetime-epsilon", "8"))
        require_exit_code(cluster.release_window("2027-02-19"))
        if not IS_CONTROL:
            require_exit_code(cluster.run_as("owner", "policy", "set-budget", "--delta", "1e-9"))
        set_clock(cluster, "2027-04-02T12:00:00Z")
        require_exit_code(cluster.release_window("2027-04-01"), 0, 3)

        exit_code, output = run_text_command(
            cluster, "auditor", "audit", "--html", cluster.root / "audit.html"
        )
        require_condition(exit_code == 0, output)
        footer = re.search(
            r"<tfoot>.*?Lifetime loss.*?</tfoot>", (cluster.root / "audit.html").read_text(), re.DOTALL
        )
        row = " ".join(
            re.sub(r"<[^>]*>", " ", require_condition(footer, "a row for the lifetime loss")[0]).split()
        )
        lifetime = require_exit_code(cluster.run_as("auditor", "audit"))["lifetime"]
        return (
            "capped at ε = 8" not in row or f"{lifetime['cap_delta']:g}" in row,
            f"the page states the cap of epsilon 8 at its own delta, {lifetime['cap_delta']:g}",
            repr(row),
        )


run_scenario(check_lifetime_row)
