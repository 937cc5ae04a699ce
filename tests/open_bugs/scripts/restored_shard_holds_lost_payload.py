"""An audit says that no shard has a payload, while a restored shard holds it.

Promise A9: `vendor_copy` is `lost` if "no replica and no shard has it".
Trigger: the gate and the shard lose a delivered file, and the gate logs its loss. The shard is then restored from a backup that has it.
With `control`, it is not restored.
Cause: audit/reports/release_states.py, `_set_vendor_copy`, takes the logged loss for the present state, and a shard keeps such a file.
"""

import shutil
from pathlib import Path

from operator_support import IS_CONTROL, require_condition, require_exit_code, run_scenario
from support import GATES, SHARDS, start_cluster, wait_until

FILE_DIMENSION = 4096  # An int64 payload of 32 KiB, which is stored as a payload file.


def check_scenario():
    with start_cluster(dimension=FILE_DIMENSION) as cluster:

        def list_files():
            return [
                path for name in SHARDS for path in Path(cluster.nodes[name]["data_dir"]).glob("payloads-*/*")
            ]

        def read_row():
            return require_exit_code(cluster.run_as("auditor", "audit"), 0, 75)["releases"][0]

        require_exit_code(cluster.release_window())
        require_condition(read_row()["vendor_copy"] == "stored" and list_files(), "the shard has the file")
        cluster.save_disks(*SHARDS)
        cluster.kill_nodes(*GATES, *SHARDS, is_reboot=True)
        cluster.replace_disks(*SHARDS)
        for name in GATES:
            shutil.rmtree(Path(cluster.nodes[name]["data_dir"], "payloads"))
        cluster.start_nodes(*SHARDS, *GATES)
        require_condition(wait_until(lambda: read_row()["vendor_copy"] == "lost", 90), "the loss is logged")
        if not IS_CONTROL:
            cluster.kill_nodes(*SHARDS, is_reboot=True)
            cluster.replace_disks(*SHARDS, label="backup")
            cluster.start_nodes(*SHARDS)
        require_exit_code(cluster.run_as("owner", "policy", "pause"))
        require_condition(
            wait_until(lambda: cluster.run_as("auditor", "audit")["exit_code"] == 0, 90), "an audit is proven"
        )
        row = read_row()
        return (
            row["vendor_copy"] != "lost" or not list_files(),
            "not `lost` while a shard has the file",
            f"{row['delivery']}, {row['vendor_copy']}, and {len(list_files())} replicas have it",
        )


run_scenario(check_scenario)
