"""`roster set-witnesses` logs a roster whose quorum is unreachable. Releases stop, and only a flagged override undoes it.

Promise: a change of witnesses is logged only once the new ones have cosigned, so a mistake does not stop releases.
Trigger: `witness-0` is down, which the roster tolerates, and the owner means to drop it but deletes the entry of `witness-1`. The command exits
with 75, the roster is logged, releases stop, and neither `roster cancel` nor the former list ends that. With `mandatory`, the owner
marks the dead witness `is_mandatory`. With `control`, the owner deletes the entry of `witness-0`, or with `mandatory` too, that witness runs.
Cause and proposed fix: journal/bugs/witness_change_without_live_quorum_stops_gate.md.
"""

import sys

from operator_support import IS_CONTROL, open_deployment, print_result, require_exit_code, run_scenario
from standard_witness_support import set_witnesses


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site()
        witnesses = require_exit_code(deployment.run_as("owner", "roster", "show"))["witnesses"]
        is_mandatory = "mandatory" in sys.argv[1:]
        if not (is_mandatory and IS_CONTROL):
            deployment.stop_nodes("vendor/witness-0")
        require_exit_code(deployment.release_window())
        if is_mandatory:
            entries = [each | {"is_mandatory": index == 0} for index, each in enumerate(witnesses)]
        else:
            entries = [each for index, each in enumerate(witnesses) if index != (0 if IS_CONTROL else 1)]
        change = print_result("set-witnesses", set_witnesses(deployment, entries, "--timeout", 10))
        if change["exit_code"]:
            require_exit_code(deployment.run_as("owner", "roster", "cancel"))
            print_result(
                "set-witnesses with the former list", set_witnesses(deployment, witnesses, "--timeout", 10)
            )
        release = print_result("release", deployment.release_window(timeout_seconds=10))
        actual = (
            f"the change exits with {change['exit_code']}, and the next release with {release['exit_code']}"
        )
        return release["exit_code"] == 0, "releases continue, whether or not the change is refused", actual


run_scenario(check_scenario)
