"""`node check-stop` says that a witness's reboot would stop its group, although the site keeps a quorum.

Trigger: one site adds a fifth, optional witness to the vendor's four, so its threshold is four. From then
on the check exits with 3 on every witness of the vendor, while all nodes are healthy. The control keeps
the first roster.
Cause: `WitnessStopCheck._check_quorum` in witness/stop_check.py queries only `peer_urls`, and counts every
other witness of the roster as unavailable. It returns a definite verdict, although it never contacted that
witness.
"""

import subprocess
import time

from operator_support import IS_CONTROL, open_deployment, print_result, require_exit_code, run_scenario
from support import EXECUTABLE

STOPPED = "vendor/witness-0"


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site("acme", "--witness", deployment.allocate_addresses())
        require_exit_code(deployment.release_window())
        if not IS_CONTROL:
            command = [
                EXECUTABLE,
                "roster",
                "show",
                "--witnesses",
                "--config",
                deployment.root / "acme/owner.toml",
            ]
            text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
            witness_file = deployment.root / "witnesses.toml"
            witness_file.write_text(
                text.replace("is_mandatory = true", "is_mandatory = false").replace(
                    "threshold = 3", "threshold = 4"
                )
            )
            require_exit_code(deployment.run_as("owner", "roster", "set-witnesses", witness_file))
            require_exit_code(deployment.release_window())
        time.sleep(2)
        verdict = deployment.run_on_node(STOPPED, "check-stop")
        deployment.stop_nodes(STOPPED)
        require_exit_code(print_result(f"release without {STOPPED}", deployment.release_window()))
        return (
            verdict["exit_code"] in (0, 75),
            "exit code 0, or 75 for unknown, because releases are delivered without that witness",
            f"exit code {verdict['exit_code']}: {verdict.get('reason')}",
        )


run_scenario(check_scenario)
