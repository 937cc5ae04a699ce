"""A gate that was restored from a backup serves releases to a revoked releaser certificate, although the
witnesses answer.

Trigger: the gate is backed up, the releaser's certificate is revoked, and all replicas are restored. The
old certificate then reads `/v1/release-chunks` and `/v1/policy`, 15 s after the halt. With the argument
`follower`, one replica is down during the revocation instead, and restarts without its peers. With
`control`, the auditor's certificate is revoked and used instead.
Cause: gate/service.py, `_handle_locally`, calls `MissedRosters.request_check` only for `READER_ROLES`,
which omit the releaser. `MissedRosters.fetch_forever` covers only a replica without a leader, and only
after a delay.
"""

import sys
import time

from access_support import (
    IS_CONTROL,
    call_until_answered,
    copy_path,
    get_site_directory,
    require_condition,
    require_exit_code,
    run_scenario,
)
from support import GATES, start_cluster, wait_until

ROLE = "auditor" if IS_CONTROL else "releaser"


def check_scenario():
    with start_cluster(dimension=5000) as cluster:
        index = require_exit_code(cluster.release_window())["releases"][0]["index"]
        revoked_tls = copy_path(cluster, get_site_directory(cluster) / ROLE / "tls", "revoked-tls")
        chunks = {"generation": 0, "index": index, "start": 0, "end": 1}
        for name in GATES:
            reply = call_until_answered(
                cluster, name, "/v1/release-chunks", chunks, tls_directory=revoked_tls
            )
            require_condition(
                reply.status == 200, f"{name} serves the payload file before the revocation: {reply}"
            )
        if "follower" in sys.argv[1:]:
            cluster.kill_nodes(GATES[2])
            require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", ROLE))
            cluster.kill_nodes(*GATES[:2])
            cluster.start_nodes(GATES[2])
            node_names = GATES[2:]
        else:
            cluster.save_disks(*GATES)
            require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", ROLE))
            cluster.kill_nodes(*GATES, is_reboot=True)
            cluster.replace_disks(*GATES, label="backup")
            cluster.start_nodes(*GATES)
            require_condition(
                wait_until(lambda: any(cluster.read_metric(name, "is_halted") for name in GATES)),
                "the gate halts",
            )
            time.sleep(15)
            node_names = GATES
        accesses = []
        for name in node_names:
            reply = call_until_answered(
                cluster, name, "/v1/release-chunks", chunks, tls_directory=revoked_tls, retry_seconds=3
            )
            print(f"{name} /v1/release-chunks: {reply}")
            if reply.status == 200:
                accesses.append(f"{name} returned {len(reply.body['data'])} payload bytes")
        if node_names == GATES:
            reply = call_until_answered(
                cluster, GATES[0], "/v1/policy", tls_directory=revoked_tls, retry_seconds=3
            )
            print(f"/v1/policy: {reply}")
            accesses += ["/v1/policy returned the ledger"] * (reply.status == 200)
        return (
            not accesses,
            f"the revoked {ROLE} certificate is refused",
            "; ".join(accesses) or "it is refused",
        )


run_scenario(check_scenario)
