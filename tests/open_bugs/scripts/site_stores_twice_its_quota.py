"""A site stores up to twice its `site_quota_mib` if its payload files come first and its small payloads
afterwards.

Trigger: with a quota of 4 MiB, a site fills 3.05 MiB with payload files, and then approves a plan whose
payloads are inline. With `control`, the inline payloads come first.
Cause: shard/quota.py, `_describe_excess`, compares only `Snapshot.count_stored_bytes`, which omits the
site's payload files.
"""

import json
from pathlib import Path

from access_support import IS_CONTROL, prepend_setting, print_result, require_exit_code, run_scenario
from support import SHARDS, start_cluster

QUOTA_BYTES = 4 * 2**20
QUERY = '[[query]]\nname = "{name}"\nkind = "vector_sum"\ncolumn = "update"\ndimension = {dimension}\nclip_norm = 1.0\n'


def release_until_refused(cluster, query_count, dimension, max_window_count):
    """Return the payload bytes that got a receipt under a new plan."""
    queries = "".join(
        QUERY.format(name=f"q{dimension}-{index}", dimension=dimension) for index in range(query_count)
    )
    (plan_file := cluster.root / "next-plan.toml").write_text(f'privacy_unit = "contract_id"\n{queries}')
    require_exit_code(cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes"))
    cluster.outcomes.write_text(json.dumps({"contract_id": "c1", "update": [0.001] * dimension}) + "\n")
    delivered_bytes = 0
    for _ in range(max_window_count):
        result = cluster.release_window(timeout_seconds=5)
        if result["exit_code"] != 0 or any(each["status"] != "delivered" for each in result["releases"]):
            print_result("release", result)
            break
        delivered_bytes += query_count * dimension * 8
    return delivered_bytes


def check_scenario():
    with start_cluster(dimension=100000) as cluster:
        cluster.kill_nodes(*SHARDS)
        for name in SHARDS:
            prepend_setting(Path(cluster.nodes[name]["config_file"]), "site_quota_mib = 4")
        cluster.start_nodes(*SHARDS)
        phases = [(1, 100000, 4), (12, 2000, 24)]
        sizes = [release_until_refused(cluster, *phase) for phase in (phases[::-1] if IS_CONTROL else phases)]
        max_bytes = QUOTA_BYTES + 12 * 2000 * 8  # The last accepted delivery may cross the quota.
        return (
            sum(sizes) <= max_bytes,
            f"receipts for at most {max_bytes} payload bytes",
            f"{sum(sizes)} bytes, from {sizes}",
        )


run_scenario(check_scenario)
