"""A killed `vendor remove-site` blocks every other roster change, and the error advises a missing option.

Promise (docs/keys.md, "An interrupted change"): after a crash, the command that the error names finishes the
change. `vendor remove-site` has no `--resume`, and `roster remove-site` does not exist.

Trigger: `vendor remove-site` gets SIGKILL once it has written `pending-change.json`. The operator then revokes
its certificate, and follows the error's advice. The control lets the removal finish.

Cause: `RosterEditor._change_once` in admin/roster_changes.py deletes the pending change only in a `finally`
block, and `require_no_other_change` in admin/pending_change.py takes that file for a resumable change.
"""

import subprocess

from operator_support import IS_CONTROL, print_result, require_condition, require_exit_code, run_scenario
from support import EXECUTABLE, SITE, start_cluster


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        config_file, arguments = cluster.get_config("operator"), ("vendor", "remove-site", SITE, "--yes")
        with subprocess.Popen([EXECUTABLE, *arguments, "--config", config_file]) as process:
            while not IS_CONTROL and process.poll() is None:
                if any(config_file.parent.glob("*/pending-change.json")):
                    process.kill()
        require_condition(process.returncode == (0 if IS_CONTROL else -9), "the removal ends as intended")
        revocation = print_result(
            "revocation", cluster.run_as("operator", "roster", "revoke-certificate", "operator")
        )
        if "--resume" not in (message := revocation.get("error", {}).get("message", "")):
            return True, "no advice to pass --resume", f"exit code {revocation['exit_code']} {message}"
        repeat = print_result("--resume", cluster.run_as("operator", *arguments, "--resume"))
        return (
            repeat["exit_code"] == 0,
            "the revocation succeeds, or the advice of its error works",
            f"it fails with {message!r}, and that repeat exits with {repeat['exit_code']}",
        )


run_scenario(check_scenario)
