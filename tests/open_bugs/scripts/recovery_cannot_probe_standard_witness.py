"""`gate recover` never finishes, although every witness runs, if a quorum needs a standard witness and the gate's genesis keys are retired.

Promise: if the shards lack witnessed entries a successor starts, and the runbook's action for each outcome ends in one.
Trigger: the roster has a mandatory litewitness, and the log key was rotated once (the witness has the new key, and the retired files are deleted as
docs/keys.md says). The gate and the shard then lose their disks. Each run exits with 75: "retry when a witness quorum answers ... the log has no checkpoint to offer
to this standard witness". The runbook says to wait, and to pass `--skip-lost-witnesses` only if the witnesses are gone. That option does start a successor, but then
advises an override, which is needless and flags every later audit. With `control`, the log key is not rotated.
Cause and proposed fix: journal/bugs/recovery_cannot_probe_standard_witness.md.
"""

import shutil
import time

from operator_support import IS_CONTROL, open_deployment, print_result, require_exit_code, run_scenario
from standard_witness_support import run_litewitnesses, set_witnesses


def replace_key_directories(deployment, names, *, deletes_retired):
    for name in names:
        source, target = deployment.root / name / "keys", deployment.machine_directories[name] / "keys"
        shutil.copytree(source, target, dirs_exist_ok=True)
        for path in target.iterdir() if deletes_retired else ():
            if not (source / path.name).exists():
                path.unlink()


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site()
        gates, shards = deployment.list_node_names("acme/gate"), deployment.list_node_names("vendor/shard")
        roster = require_exit_code(deployment.run_as("owner", "roster", "show"))
        with run_litewitnesses(deployment, 1, roster["log_key"]) as (witness,):
            require_exit_code(
                set_witnesses(deployment, [*roster["witnesses"], witness.build_entry(is_mandatory=True)])
            )
            if not IS_CONTROL:
                prepared = require_exit_code(
                    deployment.run_as("owner", "roster", "rotate-key", "log", "--prepare")
                )
                witness.register_log_key(prepared["roster"]["log_key"])
                replace_key_directories(deployment, gates, deletes_retired=False)
                require_exit_code(deployment.run_as("owner", "roster", "rotate-key", "log"))
                replace_key_directories(deployment, gates, deletes_retired=True)
            require_exit_code(deployment.release_window())
            deployment.empty_disks(*gates, *shards)
            deployment.start_nodes(*gates, *shards)
            time.sleep(4)
            for _ in range(4):
                recovery = print_result(
                    "gate recover", deployment.run_as("owner", "gate", "recover", "--timeout", 10)
                )
                if recovery["exit_code"] != 75:
                    break
                witness.register_log_key(
                    deployment.run_as("owner", "roster", "show")["log_key"]
                )  # A successor has another origin.
            return (
                recovery["exit_code"] == 0,
                "a successor within four runs",
                f"exit code {recovery['exit_code']}",
            )


run_scenario(check_scenario)
