"""In log formats 1 and 2, a leader with a slow uplink is no longer replaced, so every request waits behind
a release.

Trigger: a site that 0.4.0 created runs 0.5.0. Only the leader's traffic to its two followers is limited,
to 1.5 Mbit/s, with a queue of 10 packets. (With a queue of several seconds, the leader seems hung, and is
still replaced.) A release of 8 queries with 65,536 values each begins, and 3 s later the owner runs
`policy set-budget`. In `control`, a follower's traffic is limited. With `baseline`, the site stays on
0.4.0. It needs `unshare`, `ss` and `tc`.
Cause: a follower counts each part of a frame as a heartbeat, and the link probe that compared the leader's
rate with the other links was removed from raft/. Only a stop still replaces the leader.
"""

import json
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import support
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    get_window,
    require_condition,
    require_exit_code,
    run_scenario,
    start_site,
)
from support import GATES, describe_result, get_port

QUERY = '[[query]]\nname = "update-{}"\nkind = "vector_sum"\ncolumn = "update"\ndimension = 65536\nclip_norm = 1.0\n'
PLAN = 'privacy_unit = "contract_id"\n' + "".join(map(QUERY.format, range(8)))
MAX_SECONDS = 20


def run_program(command):
    return subprocess.run(command.split(), capture_output=True, text=True, check=True).stdout


def limit_peer_uplink(cluster, name):
    """Limit all that `name` sends to its peers to 1.5 Mbit/s. A thread exempts each connection that another replica dials."""
    peer_ports = {each: get_port(cluster.nodes[each]["url"]) + 1 for each in GATES}
    other_pids, exempt_ports = [cluster.nodes[each]["pid"] for each in GATES if each != name], set()

    def add_filter(priority, direction, port, class_id):
        run_program(
            f"tc filter add dev lo parent 1: prio {priority} protocol ip u32 match ip {direction} {port} 0xffff flowid {class_id}"
        )

    def exempt_connections():
        for line in run_program("ss -Htnp").splitlines():
            local_port, remote_port = map(int, re.findall(r"127\.0\.0\.1:(\d+)", line))
            if (
                any(f"pid={pid}," in line for pid in other_pids)
                and remote_port in peer_ports.values()
                and local_port not in exempt_ports
            ):
                exempt_ports.add(local_port)
                add_filter(1, "sport", local_port, "1:0")

    def exempt_new_connections():
        while True:
            time.sleep(0.1)
            exempt_connections()

    run_program("tc qdisc add dev lo root handle 1: htb")
    run_program("tc class add dev lo parent 1: classid 1:1 htb rate 1500kbit")
    run_program("tc qdisc add dev lo parent 1:1 pfifo limit 10")
    exempt_connections()
    threading.Thread(target=exempt_new_connections, daemon=True).start()
    for each, port in peer_ports.items():
        add_filter(2, "sport" if each == name else "dport", port, "1:1")


def check_scenario():
    enter_network_namespace()
    run_program("ip link set lo mtu 1500 gso_max_size 1500")
    released_executable = require_condition(
        os.environ.get("EGRESSGATE_0_4_0"), "EGRESSGATE_0_4_0 names an executable of 0.4.0"
    )
    with start_site(PLAN, epsilon=8, executable=released_executable) as cluster, ThreadPoolExecutor() as pool:
        if "baseline" not in sys.argv:
            cluster.executable = support.EXECUTABLE
            cluster.kill_nodes(*cluster.nodes)
            require_exit_code(cluster.start_nodes(*cluster.nodes))
            require_exit_code(cluster.run_as("owner", "roster", "write-serials"))
        cluster.outcomes = cluster.root / "rows.jsonl"
        cluster.outcomes.write_text(json.dumps({"contract_id": 1, "update": [0.001] * 65536}) + "\n")
        require_exit_code(cluster.release_window(get_window(2)))
        time.sleep(3)
        leader = cluster.find_leader()
        limit_peer_uplink(cluster, next(name for name in GATES if (name == leader) != IS_CONTROL))
        release = pool.submit(cluster.release_window, get_window(1), 120)
        time.sleep(3)
        command = cluster.run_as("owner", "policy", "set-budget", "--epsilon", 7, "--timeout", 120)
        release, is_replaced = release.result(), cluster.find_leader() != leader
    is_correct = all(each["exit_code"] == 0 and each["seconds"] < MAX_SECONDS for each in (release, command))
    actual = f"release: {describe_result(release)}; set-budget: {describe_result(command)}; leader replaced: {is_replaced}"
    return is_correct, f"the release and the command end within {MAX_SECONDS} s", actual


run_scenario(check_scenario)
