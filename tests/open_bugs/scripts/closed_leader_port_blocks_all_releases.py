"""A leader whose replication port accepts no new connection keeps leading, and never commits another
release.

Trigger: a firewall refuses new inbound connections to `PORT + 1` of one gate replica, the leader. Its Raft
links work, because they are established or it dials them itself. Then a release with a payload file
(24,000 bytes) arrives.
Cause: a follower copies a file over a new connection that it dials (`PeerFiles._call_member`,
node/peer_files.py). `FilePrefetcher._poll_member` (signedlog/file_prefetch.py) retries without a deadline,
a log line or a transfer of leadership, and `Sequencer._commit_batch` (gate/sequencer.py) waits for it, so
releases without a file wait too.
Expected: both releases are delivered, because the other two replicas are a healthy majority. With
`control`, the firewall refuses the connections to a follower instead.
"""

from payloads_support import (
    IS_CONTROL,
    PeerFirewall,
    list_statuses,
    release_queries,
    require_condition,
    require_exit_code,
    run_scenario,
    start_vector_cluster,
)
from support import GATES


def check_scenario():
    with start_vector_cluster(dimension=3000) as cluster:
        firewall = PeerFirewall(cluster, GATES)
        require_exit_code(release_queries(cluster, "tasks"))
        leader = require_condition(cluster.find_leader(), "the gate has a leader")
        target = next(name for name in GATES if name != leader) if IS_CONTROL else leader
        firewall.refused_pairs = {(source, target) for source in GATES}
        require_exit_code(release_queries(cluster, "tasks"))

        statuses = list_statuses(release_queries(cluster, "update", timeout_seconds=60))
        statuses += list_statuses(release_queries(cluster, "tasks", timeout_seconds=20))
        for name in GATES:
            metrics = {
                each: cluster.read_metric(name, each)
                for each in ("raft_is_leader", "ready", "is_delayed", "peers_connected")
            }
            print(
                name, metrics, "warnings:", len(cluster.list_log_messages(name, '"level": "(warning|error)"'))
            )
        print("site doctor: exit code", cluster.run_as("owner", "site", "doctor")["exit_code"])
        expected = ["delivered", "delivered"]
        return statuses == expected, f"the release with a file and the next one are {expected}", statuses


run_scenario(check_scenario)
