"""Stopping a closed site's gates turns an `incomplete` audit into a `proven` one, and drops its
`unverifiable-send` finding.

Trigger: a release is delivered and erased, the gate loses its Raft logs but keeps its send journals, and
`gate recover` refills it. The first audit cannot verify the journalled delivery. The site is closed, and
its gates are stopped. Nobody acknowledges the finding. With `control`, the gates keep running.
Cause: audit/sources/retired_gates.py, `GateFindings.store_findings`, keeps only the lags in
`_LASTING_LAG_CHECKS`, which lacks "unverifiable-send", and audit/auditor.py, `Auditor._assess_journals`,
computes `is_complete` before it reads the journals.
"""

from pathlib import Path

from audits_support import (
    IS_CONTROL,
    close_site,
    list_checks,
    release_window,
    require_condition,
    require_exit_code,
    run_audit,
    run_scenario,
)
from support import GATES, run_cli, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        release_window(cluster)
        require_exit_code(cluster.run_as("owner", "policy", "erase", "--all", "--yes"))
        cluster.kill_nodes(*GATES, is_reboot=True)
        journals = {
            path: path.read_bytes()
            for name in GATES
            for path in [Path(cluster.nodes[name]["data_dir"], "send-journal")]
        }
        cluster.replace_disks(*GATES)
        for path, data in journals.items():
            path.parent.mkdir(mode=0o700)
            path.write_bytes(data)
        cluster.start_nodes(*GATES)
        require_exit_code(cluster.run_as("owner", "gate", "recover"))
        # `policy erase` audits the site too. A security team's own auditor has not seen the payload.
        config = cluster.get_config("auditor")
        config.write_text(
            config.read_text().replace('state_directory = "', 'state_directory = "security-team-')
        )
        require_exit_code(close_site(cluster, "--timeout", 10), 75)
        earlier = require_exit_code(run_audit(cluster), 75)
        require_condition(
            "unverifiable-send" in list_checks(earlier), f"the audit has the finding: {list_checks(earlier)}"
        )

        if not IS_CONTROL:
            cluster.kill_nodes(*GATES)
        report = require_exit_code(
            run_audit(cluster, "--export", bundle_file := cluster.root / "bundle.jsonl"), 0, 75
        )
        offline = run_cli("verify", bundle_file, "--trust", config.with_name("trust.toml"))
        actual = f"{report['verdict']} with {list_checks(report)}, and a bundle that is {offline['verdict']}"
        return report["verdict"] == "incomplete", f"incomplete with {list_checks(earlier)}", actual


run_scenario(check_scenario)
