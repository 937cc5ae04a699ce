"""After `vendor replace-witness`, one closed site makes `node check-stop` refuse every other witness for
good.

Trigger: one of two sites has closed, and its gate is retired. The vendor replaces a lost witness, and the
open site accepts the proposal. All four witnesses run. In
`control`, both sites are open and accept.
Cause: `WitnessStopCheck.check_stop` in witness/stop_check.py checks every stored roster, also that of a
closed log, whose owner will never accept the new witness.
"""

import subprocess
import time
from contextlib import ExitStack

import support
from known_support import IS_CONTROL, enter_network_namespace, require_exit_code, run_on_node, run_scenario
from support import HOST, SITE, WITNESSES, describe_result, start_cluster

CLOSED_SITE = "site-0001"


def check_scenario():
    enter_network_namespace()
    with start_cluster(site_count=2) as cluster, ExitStack() as stack:
        for site in (SITE, CLOSED_SITE):
            require_exit_code(cluster.release_window(site=site))
        if not IS_CONTROL:
            options = "--confirm", CLOSED_SITE, "--export", cluster.root / "final.jsonl"
            require_exit_code(cluster.run_as("owner", "site", "close", *options, site=CLOSED_SITE))
            cluster.kill_nodes(*(f"{CLOSED_SITE}-gate-{index}" for index in range(3)))
        cluster.kill_nodes(*WITNESSES)
        require_exit_code(
            cluster.run_as("operator", "vendor", "replace-witness", WITNESSES[3], f"{HOST}:7400")
        )
        config_file = cluster.directory / "vendor" / WITNESSES[3] / "node.toml"
        process = subprocess.Popen(
            [support.EXECUTABLE, "witness", "serve", "--config", config_file], stderr=subprocess.DEVNULL
        )
        stack.callback(process.wait)
        stack.callback(process.kill)
        cluster.start_nodes(*WITNESSES[:3])
        time.sleep(3)
        require_exit_code(cluster.run_as("operator", "node", "update-roster"))
        proposal = require_exit_code(cluster.run_as("operator", "vendor", "propose"))
        for site in (SITE, CLOSED_SITE)[: 1 + IS_CONTROL]:
            require_exit_code(
                cluster.run_as(
                    "owner", "roster", "accept-proposal", proposal["pending_sites"][site], site=site
                )
            )
            require_exit_code(cluster.release_window(site=site))
        time.sleep(3)
        verdict = run_on_node(cluster, WITNESSES[0], "check-stop")
    return verdict["exit_code"] == 0, "exit code 0", f"{describe_result(verdict)} {verdict.get('reason')}"


run_scenario(check_scenario)
