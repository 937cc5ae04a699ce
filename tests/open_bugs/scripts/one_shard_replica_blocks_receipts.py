"""A shard replica that cannot pass a payload file on to its peers stops all of the site's receipts.

Trigger: a stateful firewall refuses new connections between one shard replica and its peers, and keeps the
established links. The gate uploads a payload file (24,000 bytes) to that replica.
Cause: `SiteEndpoints._build_head` (shard/site_endpoints.py) omits from `missing_indexes` every file that
any one replica reports (`sizes.largest`), also after the copies from that replica have failed
(`FileQuorum._copy_files`, shard/file_quorum.py). So the gate never uploads the file to the two healthy
replicas, which it can reach.
Expected: both releases are delivered. With `control`, the firewall refuses nothing.
"""

from payloads_support import (
    IS_CONTROL,
    PeerFirewall,
    list_statuses,
    release_queries,
    require_exit_code,
    run_scenario,
    start_vector_cluster,
)
from support import SHARDS


def check_scenario():
    with start_vector_cluster(dimension=3000) as cluster:
        firewall = PeerFirewall(cluster, SHARDS)
        require_exit_code(release_queries(cluster, "tasks"))
        earlier_counts = {name: cluster.read_metric(name, "shard_deliveries_total") for name in SHARDS}
        for _ in range(3):
            require_exit_code(release_queries(cluster, "tasks"))
        receiver = max(
            SHARDS,
            key=lambda name: cluster.read_metric(name, "shard_deliveries_total") - earlier_counts[name],
        )
        if not IS_CONTROL:
            firewall.refused_pairs = {
                pair for name in SHARDS for pair in ((name, receiver), (receiver, name))
            }

        statuses = list_statuses(release_queries(cluster, "update", timeout_seconds=60))
        statuses += list_statuses(release_queries(cluster, "tasks", timeout_seconds=20))
        for name in SHARDS:
            print(
                name,
                {
                    each: cluster.read_metric(name, each)
                    for each in ("ready", "shard_missing_files", "shard_reachable_peers")
                },
            )
        expected = ["delivered", "delivered"]
        return statuses == expected, f"the release with a file and the next one are {expected}", statuses


run_scenario(check_scenario)
