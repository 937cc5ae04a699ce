"""`roster rotate-key log` exits with 0 and stops all releases if a quorum needs a standard witness.

Promise: during and after a change of the log's key, releases continue if the table's steps are followed.
Trigger: the roster has a mandatory litewitness, and the owner follows the steps for the log key in docs/keys.md. With `optional`,
the roster has two optional ones among six, and threshold 4: the first release works, but the failure of one vendor witness
stops releases, although the roster should tolerate two. With `control`, the witness's operator registers the new key first, a step that
neither the manual nor the command's output names (the text of `--prepare` does not print the key).
Cause and proposed fix: journal/bugs/log_key_rotation_locks_out_standard_witness.md.
"""

import shutil
import sys

from operator_support import IS_CONTROL, open_deployment, print_result, require_exit_code, run_scenario
from standard_witness_support import run_litewitnesses, set_witnesses

IS_OPTIONAL = "optional" in sys.argv[1:]


def check_scenario():
    with open_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site()
        roster = require_exit_code(deployment.run_as("owner", "roster", "show"))
        with run_litewitnesses(deployment, 1 + IS_OPTIONAL, roster["log_key"]) as witnesses:
            entries = [witness.build_entry(is_mandatory=not IS_OPTIONAL) for witness in witnesses]
            require_exit_code(set_witnesses(deployment, roster["witnesses"] + entries))
            require_exit_code(deployment.release_window())
            prepared = require_exit_code(
                deployment.run_as("owner", "roster", "rotate-key", "log", "--prepare")
            )
            for name in deployment.list_node_names("acme/gate"):
                shutil.copytree(
                    deployment.root / name / "keys",
                    deployment.machine_directories[name] / "keys",
                    dirs_exist_ok=True,
                )
            for witness in witnesses if IS_CONTROL else ():
                witness.register_log_key(prepared["roster"]["log_key"])
            rotation = print_result(
                "rotate-key log", deployment.run_as("owner", "roster", "rotate-key", "log", "--timeout", 20)
            )
            if IS_OPTIONAL:
                deployment.stop_nodes("vendor/witness-0")
            release = print_result("release", deployment.release_window(timeout_seconds=15))
            actual = f"the rotation exits with {rotation['exit_code']}, and the next release with {release['exit_code']}"
            return (
                release["exit_code"] == 0,
                "releases continue, whether or not the rotation is refused",
                actual,
            )


run_scenario(check_scenario)
