"""An interrupted `node move --disk-destroyed` is refused when it is run again, and the revocation is never
logged.

Trigger: SIGINT reaches `node move gate-1 ... --disk-destroyed` while it waits for the log, which it does
for up to 60 s, without output, while a second replica is down. The operator starts that replica, and
repeats the command. The control lets the first command reach its timeout.
Cause: `move_node` in admin/moves.py deletes its `unfinished-move-*.json` before `move_node` in cli/node.py
logs the new serial and prints the steps. The repeat reaches `_refuse_repeated_move`, whose advice names
neither `node update-roster` nor the clients' changed files. The roster keeps serial 0, so clients accept
the old copy.
"""

import signal
import subprocess
import time

from operator_support import IS_CONTROL, open_deployment, require_condition, require_exit_code, run_scenario
from support import EXECUTABLE, wait_until

FIRST, MOVED, LAST = GATES = [f"acme/gate-{index}" for index in range(3)]


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site()
        require_exit_code(deployment.release_window())
        deployment.empty_disks(MOVED)
        deployment.stop_nodes(LAST)
        address, site_directory = deployment.allocate_addresses(), deployment.root / "acme"
        command = [
            EXECUTABLE,
            "node",
            "move",
            "gate-1",
            address,
            "--disk-destroyed",
            "--config",
            site_directory / "owner.toml",
        ]
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        process = subprocess.Popen([*command, *(["--timeout", "2"] if IS_CONTROL else [])], **options)
        if not IS_CONTROL:
            require_condition(
                wait_until(lambda: address in (site_directory / "owner.toml").read_text()), "the move starts"
            )
            time.sleep(3)
            process.send_signal(signal.SIGINT)
        output = process.communicate()[0]
        print(f"first run: exit code {process.returncode}\n{output}")
        deployment.start_nodes(LAST)
        deployment.wait_until_ready(FIRST, LAST)
        if not IS_CONTROL:
            process = subprocess.Popen(command, **options)
            output += (repeat_output := process.communicate()[0])
            print(f"second run: exit code {process.returncode}\n{repeat_output}")

        # Follow all that was printed.
        deployment.copy_node_directory(MOVED)
        deployment.start_nodes(MOVED)
        for name in (FIRST, LAST):
            deployment.copy_node_config(name)
            deployment.stop_nodes(name)
            deployment.start_nodes(name)
        deployment.wait_until_ready(*GATES)
        if "update-roster" in output:
            require_exit_code(deployment.run_as("owner", "node", "update-roster"))
        result = require_exit_code(deployment.run_as("owner", "roster", "show"))
        serial = result.get("roster", result)["replicas"][1]["serial"]
        return (
            serial > 0 and "releaser.toml" in output,
            "the roster revokes serial 0 of gate-1, and the output names the changed releaser.toml",
            f"exit code {process.returncode}, the roster admits serial {serial}, and the output "
            f"{'names' if 'releaser.toml' in output else 'does not name'} releaser.toml",
        )


run_scenario(check_scenario)
