"""With standard witnesses, lost releases that a shard brings back are charged to the lifetime cap a second time.

Promise: the gate copies such entries, and their period counts in full, which is once. The audit shows one forfeited
period, while `policy show` states more lifetime spend, for good.
Trigger: the site's witnesses are four litewitnesses. The gate and the shard are restored, `gate recover` starts a successor, and the shard is then
restored from a newer backup, which holds three lost releases of the same branch. With `control`, the site keeps the vendor's witnesses.
Cause and proposed fix: journal/bugs/standard_witnesses_charge_regained_entries_twice.md.
"""

import shutil
import time

from operator_support import (
    IS_CONTROL,
    open_deployment,
    print_result,
    repeat_while_unfinished,
    require_condition,
    require_exit_code,
    run_scenario,
)
from standard_witness_support import run_litewitnesses, set_witnesses


def copy_disks(deployment, names, label):
    deployment.stop_nodes(*names)
    for name in names:
        shutil.copytree(deployment.machine_directories[name] / "data", deployment.root / label / name)
    deployment.start_nodes(*names)
    deployment.wait_until_ready(*names)


def restore_disks(deployment, names, label):
    deployment.empty_disks(*names)
    for name in names:
        shutil.copytree(deployment.root / label / name, deployment.machine_directories[name] / "data")
    deployment.start_nodes(*names)
    time.sleep(4)


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site()
        gates, shards = deployment.list_node_names("acme/gate"), deployment.list_node_names("vendor/shard")

        def run_as_owner(*arguments):
            return deployment.run_as("owner", *arguments)

        with run_litewitnesses(deployment, 4, run_as_owner("roster", "show")["log_key"]) as witnesses:
            if not IS_CONTROL:
                require_exit_code(set_witnesses(deployment, [witness.build_entry() for witness in witnesses]))
            require_exit_code(run_as_owner("policy", "set-budget", "--lifetime-epsilon", 30))
            require_exit_code(deployment.release_window())
            copy_disks(deployment, gates + shards, "older")
            for _ in range(3):
                require_exit_code(deployment.release_window())
            copy_disks(deployment, shards, "newer")
            restore_disks(deployment, gates + shards, "older")
            print_result("gate recover", run_as_owner("gate", "recover", "--timeout", 10))
            roster = run_as_owner("roster", "show")
            require_condition(roster["generation"] == 1, "a successor has started")
            for witness in witnesses:
                witness.register_log_key(roster["log_key"])
            require_exit_code(repeat_while_unfinished(lambda: run_as_owner("gate", "recover")))
            expected_rho = run_as_owner("policy", "show")["lifetime_rho_remaining"]
            restore_disks(deployment, shards, "newer")
            require_exit_code(repeat_while_unfinished(lambda: run_as_owner("gate", "recover")))
            time.sleep(3)
            require_condition(
                len(deployment.run_as("auditor", "audit")["releases"]) == 4,
                "the audit lists the regained releases",
            )
            actual_rho = run_as_owner("policy", "show")["lifetime_rho_remaining"]
            return actual_rho == expected_rho, f"lifetime_rho_remaining stays {expected_rho}", actual_rho


run_scenario(check_scenario)
