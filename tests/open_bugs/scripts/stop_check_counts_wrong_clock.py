"""`node check-stop` counts a witness whose clock is wrong, although its cosignatures do not count.

Promise: the command says correctly whether a reboot would stop the group.
Trigger: the clock of one witness is an hour behind, which releases survive. The check approves the reboot of
another, and no release leaves while that one is down. In `control`, every clock is right.
Cause: no reply that witness/stop_check.py requests has the peer's time.
"""

import sys

from support import CLOCK, WITNESSES, run_cli, start_cluster


def require_success(result):
    if result["exit_code"]:
        print(f"the set-up failed: {result}")
        sys.exit(2)


with start_cluster() as cluster:
    if "control" not in sys.argv[1:]:
        require_success(cluster.run_command("clock", CLOCK.replace("T12", "T11"), "--node", WITNESSES[2]))
    require_success(cluster.release_window())
    is_safe = run_cli("node", "check-stop", "--config", cluster.nodes[WITNESSES[1]]["config_file"])["is_safe"]
    cluster.kill_nodes(WITNESSES[1])
    is_delivered = cluster.release_window(timeout_seconds=30)["exit_code"] == 0
print(f"expected: two equal values; got: {is_safe=}, {is_delivered=}")
sys.exit(is_safe != is_delivered)
