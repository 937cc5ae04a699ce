"""`policy pause` stops a restored gate during a vendor outage, but exits with 1, "verification-failed".

Trigger: the gate is restored from a backup that lacks an owner's command, and cannot reach its witnesses
or its shard.
Cause: `submit_pause` (owner/stop.py) calls `fetch_current_ledger`, which raises
`VerificationError("rollback")` until the gate has halted. `Owner.pause_releases` (owner/client.py) returns
the stored stop only for `UnavailableError`. With `control`, the vendor is reachable, so the gate halts
first.
"""

from recovery_support import GATES, IS_CONTROL, print_result, require_exit_code, run_scenario


def check_scenario(fleet):
    fleet.create_vendor()
    fleet.add_site()
    require_exit_code(fleet.release_window())
    fleet.back_up_nodes("backup", *GATES)
    require_exit_code(fleet.run_as("owner", "policy", "set-budget", "--epsilon", 4))
    if not IS_CONTROL:
        fleet.kill_nodes(*fleet.list_nodes("vendor/*"))
    fleet.restore_nodes("backup", *GATES)
    if IS_CONTROL:
        fleet.wait_until_halted()
    pause = print_result("policy pause", fleet.run_as("owner", "policy", "pause"))
    is_paused = bool(fleet.read_largest_metric(GATES, "is_paused"))
    actual = f"exit code {pause['exit_code']}, is_paused={is_paused}"
    return pause["exit_code"] == 0 and is_paused, "exit code 0, is_paused=True", actual


run_scenario(check_scenario)
