"""`node move` cuts a site off from its former shard without a warning, and that shard keeps erased
payloads.

Trigger: plain use without a public URL. A site moves from shard-1 to shard-0 by a proposal. Later the
vendor moves the three replicas of shard-1 to new addresses, and follows every printed step. The owner runs
`policy erase --all`. The control leaves shard-1 at its addresses.
Cause: `list_direct_sites` in admin/public_url.py counts only the sites whose present enrolment names the
shard. But a gate sends erasures and revocations to each former shard, and `gate recover` and audits read
it, all at the URLs in its old roster, which no proposal can update. So `node move` neither refuses nor
asks for forwarding.
"""

import shutil

from operator_support import (
    IS_CONTROL,
    open_deployment,
    print_result,
    require_condition,
    require_exit_code,
    run_scenario,
)
from support import wait_until

SHARD_NODES = [f"vendor/shard-1-{index}" for index in range(3)]
EXPECTED = "`node move` refuses or names the site, or else the former shard deletes the payloads"


def check_scenario():
    with open_deployment(dimension=4096) as deployment:
        deployment.create_vendor(shard_count=2)
        deployment.create_site(enrol_options=("--shard", "shard-1"))
        require_exit_code(deployment.release_window())
        proposal = require_exit_code(
            deployment.run_as("operator", "vendor", "propose", "--site", "acme", "--shard", "shard-0")
        )
        require_exit_code(
            deployment.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"]["acme"])
        )
        require_exit_code(deployment.release_window())
        require_exit_code(deployment.run_as("operator", "vendor", "rebuild-registry"))

        def count_payload_files():
            return sum(
                len(list(deployment.machine_directories[name].glob("data/payloads*/*")))
                for name in SHARD_NODES
            )

        require_condition(
            wait_until(lambda: count_payload_files() == 3), "each replica of shard-1 has the payload"
        )
        for name in () if IS_CONTROL else SHARD_NODES:
            code, old_directory = deployment.retire_node(name), deployment.machine_directories[name]
            move = print_result(
                f"move {name}", deployment.move_node(name, deployment.allocate_addresses(), "--retired", code)
            )
            if move["exit_code"] == 3 or move.get("direct_sites"):
                return True, EXPECTED, "`node move` reports the site"
            require_condition(
                not require_exit_code(move)["needs_roster_update"], "no roster update is needed"
            )
            deployment.copy_node_directory(name)
            shutil.copytree(old_directory / "data", deployment.machine_directories[name] / "data")
            deployment.start_nodes(name)
            deployment.distribute_changed_files(move)
            deployment.wait_until_ready(*SHARD_NODES)
        for digest in require_exit_code(deployment.run_as("operator", "vendor", "propose"))[
            "pending_sites"
        ].values():
            require_exit_code(deployment.run_as("owner", "roster", "accept-proposal", digest))

        require_exit_code(
            print_result("erase", deployment.run_as("owner", "policy", "erase", "--all", "--yes"))
        )
        require_exit_code(deployment.run_as("operator", "model", "merge", "--label", "week-1"))
        wait_until(lambda: count_payload_files() == 0, 45)
        recovery = print_result(
            "gate recover", deployment.run_as("owner", "gate", "recover", "--timeout", 15)
        )
        return (
            count_payload_files() == 0,
            EXPECTED,
            f"up to 45 s after `policy erase` exited with 0, {count_payload_files()} replicas of shard-1 hold the payload, "
            f"and `gate recover` exits with {recovery['exit_code']}",
        )


run_scenario(check_scenario)
