"""A restarted replica serves a revoked auditor although every witness and the shard answer it, if its
outside link is slow.

Trigger: a replica is down during `roster revoke-certificate auditor`, and restarts while its peers are
down. Its uplink carries 400 bytes a second. With `control`, the uplink is not limited.
Cause: gate/missed_rosters.py, `request_check`, serves the request when its timeout ends, although the
check is still running.
"""

from access_support import (
    IS_CONTROL,
    call_until_answered,
    copy_path,
    get_site_directory,
    require_exit_code,
    run_scenario,
)
from support import GATES, start_cluster, wait_until


def check_scenario():
    with start_cluster() as cluster:
        cluster.route_gates_through_proxy()
        require_exit_code(cluster.release_window())
        revoked_tls, leaves = (
            copy_path(cluster, get_site_directory(cluster) / "auditor/tls", "revoked-tls"),
            {"generation": 0, "start": 0, "end": 100},
        )
        wait_until(lambda: len({cluster.read_metric(name, "log_witnessed_size") for name in GATES}) == 1)
        cluster.kill_nodes(GATES[2])
        require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", "auditor"))
        cluster.kill_nodes(*GATES[:2])
        cluster.proxy.upload_bytes_per_second = None if IS_CONTROL else 400
        cluster.start_nodes(GATES[2])
        reply = call_until_answered(
            cluster, GATES[2], "/v1/leaves", leaves, tls_directory=revoked_tls, retry_seconds=10
        )
        actual = f"{len(reply.body['leaves'])} leaves" if reply.status == 200 else str(reply)
        is_refused_later = wait_until(
            lambda: (
                call_until_answered(cluster, GATES[2], "/v1/leaves", leaves, tls_directory=revoked_tls).status
                == 403
            )
        )
        return (
            reply.status != 200,
            "the revoked certificate gets no leaf",
            f"{actual}; refused later: {is_refused_later}",
        )


run_scenario(check_scenario)
