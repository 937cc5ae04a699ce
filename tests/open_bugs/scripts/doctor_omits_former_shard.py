"""After a move, the allow-list of `site doctor` omits the former shard, so a firewall built from it blocks
every erasure there.

Trigger: a site moves to another shard, the gate's proxy then admits exactly the destinations that `site
doctor` lists, and the owner runs `policy erase --all`. With `control`, the site does not move.
Cause: admin/doctor.py, `_Findings.add_shard_destinations`, lists only the present shard. The gate also
sends erasures and rosters to each former shard (gate/erasure_delivery.py, gate/roster_delivery.py), and
the auditor reads its statement.
"""

from audits_support import (
    IS_CONTROL,
    move_site,
    release_window,
    require_exit_code,
    run_audit,
    run_scenario,
    run_text_command,
)
from support import get_port, start_cluster, wait_until


def check_scenario():
    with start_cluster("--shards", 2) as cluster:
        cluster.route_gates_through_proxy()
        release_window(cluster)
        if not IS_CONTROL:
            move_site(cluster, 1)
        release_window(cluster)
        diagnosis = cluster.run_as("owner", "site", "doctor")
        allowed_ports = {get_port(rule["destination"]) for rule in diagnosis["allow_list"]}
        blocked_names = [
            name
            for port, name in cluster.proxy.node_names.items()
            if name.startswith("shard") and port not in allowed_ports
        ]
        cluster.proxy.rules = {(".*", name): "reset" for name in blocked_names}

        print(run_text_command(cluster, "owner", "policy", "erase", "--all", "--yes", "--timeout", 20))

        def read_unconfirmed_shards():
            return require_exit_code(run_audit(cluster))["erasures"][0]["unconfirmed_shards"]

        wait_until(lambda: not read_unconfirmed_shards(), 20)
        unconfirmed_shards = read_unconfirmed_shards()
        outbound_statuses = {
            check["status"]
            for check in cluster.run_as("owner", "site", "doctor")["checks"]
            if check["kind"] in ("outbound", "gate")
        }
        print(
            f"the allow-list omits {blocked_names}; the outbound and gate checks of `site doctor` are {outbound_statuses}"
        )
        return (
            not unconfirmed_shards,
            "every shard has erased the payloads",
            f"no erasure at {unconfirmed_shards}" if unconfirmed_shards else "that",
        )


run_scenario(check_scenario)
