"""A former shard that is restored from a backup serves the site's releases to revoked keys, for good.

Trigger: shard-0 is backed up. The site moves to shard-1, and rotates its auditor's key and one replica
key. shard-0 is then restored, and stays reachable. The gate is even restarted. With `control`, shard-0
only reboots with its data.
Cause: gate/roster_delivery.py, `_update_former_mirror`, sends each chain once, and records that in a
replicated setting. gate/erasure_delivery.py repeats its notices daily for this very case.
"""

import time

from access_support import (
    IS_CONTROL,
    get_site_directory,
    list_release_payloads,
    list_shard_nodes,
    move_site,
    read_mirrored_leaves,
    read_site_chain,
    require_condition,
    require_exit_code,
    restart_gate,
    run_scenario,
    set_clock,
)
from support import start_cluster, wait_until

from egressgate.transport.config import load_signing_key


def check_scenario():
    with start_cluster("--shards", 2, "--recheck-interval", 1) as cluster:
        for _ in range(2):
            require_exit_code(cluster.release_window())
        first_notes, site_directory, former_nodes = (
            read_site_chain(cluster).notes,
            get_site_directory(cluster),
            list_shard_nodes(0),
        )
        revoked_keys = {
            "auditor": load_signing_key(site_directory / "auditor/auditor.key"),
            "replica": load_signing_key(site_directory / "gate-2/keys/replica-0.key"),
        }

        def count_readable_payloads():
            results = {
                kind: read_mirrored_leaves(cluster, former_nodes[0], first_notes, key)
                for kind, key in revoked_keys.items()
            }
            require_condition(
                all(reply.status in (200, 403) for reply, _ in results.values()), "shard-0 answers"
            )
            return {kind: len(list_release_payloads(leaves)) for kind, (_, leaves) in results.items()}

        cluster.save_disks(*former_nodes)
        move_site(cluster, 1)
        require_exit_code(cluster.run_as("owner", "roster", "rotate-key", "auditor"))
        require_exit_code(cluster.run_as("owner", "roster", "rotate-key", "replica", "--member", 2))
        require_condition(
            wait_until(lambda: not any(count_readable_payloads().values())),
            "shard-0 refuses both revoked keys",
        )
        time.sleep(2)

        cluster.kill_nodes(*former_nodes, is_reboot=True)
        if not IS_CONTROL:
            cluster.replace_disks(*former_nodes, label="backup")
        cluster.start_nodes(*former_nodes)
        set_clock(cluster, "2027-02-23T12:00:00Z")
        restart_gate(cluster)
        require_exit_code(cluster.release_window())
        wait_until(lambda: not any(count_readable_payloads().values()), 40)
        counts = count_readable_payloads()
        return (
            not any(counts.values()),
            "the revoked keys read no payload",
            f"readable payloads by key: {counts}",
        )


run_scenario(check_scenario)
