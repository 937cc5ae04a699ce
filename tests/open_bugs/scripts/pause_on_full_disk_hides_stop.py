"""If the owner's archive cannot be written, `policy pause` stops releases, but reports only a file error
and exits with 2.

Trigger: no byte can be written on the owner's machine, as on a full disk. The script sets RLIMIT_FSIZE to
0.
Cause: `submit_stop` (owner/stop.py) calls `Archive.store_stop` after the gate's reply, and its `OSError`
precedes `report_stop`. So the list of releases that still leave is lost too. Only `renew_stop_id`
tolerates that error. With `control`, the command has no limit.
"""

import resource
import subprocess

from recovery_support import GATES, IS_CONTROL, SITE, require_condition, require_exit_code, run_scenario


def limit_file_size():
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def check_scenario(fleet):
    fleet.create_vendor()
    fleet.add_site()
    require_exit_code(fleet.release_window())
    command = [fleet.executable, "policy", "pause", "--config", fleet.root / SITE / "owner.toml"]
    process = subprocess.run(command, capture_output=True, text=True, preexec_fn=limit_file_size)
    require_condition(fleet.read_largest_metric(GATES, "is_paused"), "the gate has stored the stop")
    output = (process.stdout + process.stderr).replace(str(fleet.root), "").strip()
    actual = f"exit code {process.returncode} and the output {output[:200]!r}"
    return "releases are stopped" in output.lower(), "output that reports the stop", actual


run_scenario(check_scenario)
