"""A shard replica that was down during an erasure serves the erased payloads just after its restart.

Trigger: the site has moved, so its former shard gets the erasure as a notice. One replica of that shard is
down until the audit shows every shard's statement. It then restarts, and the operator reads `/v1/ranges`
from it. With `control`, it was up during the erasure.
Cause: shard/replica.py, `confirm_state`, confirms the site's key but not its erasure key, and
`PayloadRemover.require_removal` passes while this replica knows of no erasure.
"""

import threading
import time

from access_support import (
    IS_CONTROL,
    call_node,
    get_vendor_directory,
    list_nodes_with_bytes,
    list_release_payloads,
    list_shard_nodes,
    move_site,
    read_payloads,
    read_site_chain,
    require_condition,
    require_exit_code,
    run_scenario,
    unpack_leaf,
)
from support import start_cluster, wait_until


def check_scenario():
    with start_cluster("--shards", 2) as cluster:
        index = require_exit_code(cluster.release_window())["releases"][0]["index"]
        former_nodes, origin = list_shard_nodes(0), read_site_chain(cluster).enrolment.origin
        (payload,) = read_payloads(cluster, former_nodes[2])
        move_site(cluster, 1)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_nodes(former_nodes[2])
        require_exit_code(cluster.run_as("owner", "policy", "erase", "--all", "--yes"))
        running_nodes = former_nodes if IS_CONTROL else former_nodes[:2]
        require_condition(
            wait_until(lambda: not list_nodes_with_bytes(cluster, running_nodes, payload)), "shard-0 erases"
        )
        print("erasures:", require_exit_code(cluster.run_as("auditor", "audit")).get("erasures"))
        cluster.kill_nodes(former_nodes[2])

        starter = threading.Thread(target=cluster.start_nodes, args=former_nodes[2:])
        starter.start()
        message = {"ranges": [{"origin": origin, "generation": 0, "start": index, "end": index + 1}]}
        tls_directory, deadline, served_times, answer_count = (
            get_vendor_directory(cluster) / "operator/tls",
            time.monotonic() + 10,
            [],
            0,
        )
        while time.monotonic() < deadline:
            reply = call_node(cluster, former_nodes[2], "/v1/ranges", message, tls_directory=tls_directory)
            answer_count += reply.status == 200
            if reply.status == 200 and list_release_payloads(map(unpack_leaf, reply.body["leaves"][0])) == [
                payload
            ]:
                served_times.append(time.monotonic())
            time.sleep(0.005)
        starter.join()
        require_condition(answer_count, "the restarted replica answers")
        duration = f" over {served_times[-1] - served_times[0]:.2f} s" if served_times else ""
        return (
            not served_times,
            "no reply has the erased payload",
            f"{len(served_times)} replies have it{duration}",
        )


run_scenario(check_scenario)
