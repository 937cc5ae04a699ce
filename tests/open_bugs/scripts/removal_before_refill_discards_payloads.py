"""`vendor remove-site` without `--erase` discards receipted payloads if the shard is not refilled yet.

Promise (docs/leaving.md): "Without `--erase`, the payloads stay, also through a restore, a refill or a move."

Trigger: a site has one merged and two unmerged releases, all with receipts. Its shard loses its disks. The
vendor removes the site before the gate's next delivery, which can take an hour. The shard then declines the
two unmerged payloads for good, and the next backup replaces the only archive that had them.
With the argument `restore`, the shard is restored from a backup that precedes those two releases, and the
command prints that the payloads stay. The control removes the site after the refill.

Cause: `_add_declined_start` in admin/site_removal.py takes the declined start from the shards' present
mirrors and from the last version. It does not compare a mirror with the site's witnesses, as a merge does.
"""

import hashlib
import sys
import tarfile

from operator_support import (
    IS_CONTROL,
    empty_disks,
    list_archived_payloads,
    list_payload_files,
    print_result,
    require_condition,
    require_exit_code,
    restore_group,
    run_scenario,
    wait_until_ready,
    write_backup,
)
from support import GATES, SHARDS, SITE, start_cluster, wait_until

USES_RESTORE = "restore" in sys.argv[1:]


def list_stored_digests(cluster):
    paths = (path for path in list_payload_files(cluster, SHARDS[0]) if not path.suffix)
    return {hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def list_archived_digests(backup_file):
    with tarfile.open(backup_file) as archive:
        files = (archive.extractfile(name) for name in list_archived_payloads(backup_file))
        return {hashlib.sha256(file.read()).hexdigest() for file in files}


def refill_shard(cluster, digests):
    """A restart makes the idle gate read its mirror before `recheck_interval_seconds` has passed."""
    cluster.kill_nodes(*GATES)
    require_exit_code(cluster.start_nodes(*GATES))
    return wait_until(lambda: digests <= list_stored_digests(cluster), 15)


def check_scenario():
    with start_cluster(dimension=4096) as cluster:
        backup_file = cluster.root / "shard-0-0.tar"
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        require_exit_code(write_backup(cluster, SHARDS[0], backup_file))
        for _ in range(2):
            require_exit_code(cluster.release_window())
        rows = require_exit_code(cluster.run_as("auditor", "audit"))["releases"]
        require_condition([row["vendor_copy"] for row in rows] == ["stored"] * 3, "3 payloads are stored")
        digests = {row["payload_sha256"] for row in rows}

        if USES_RESTORE:
            restore_group(cluster, SHARDS, SHARDS[0], backup_file)
        else:
            require_exit_code(write_backup(cluster, SHARDS[0], backup_file))
            empty_disks(cluster, *SHARDS)
            require_exit_code(cluster.start_nodes(*SHARDS))
        wait_until_ready(cluster, *SHARDS)
        if IS_CONTROL:
            require_condition(refill_shard(cluster, digests), "the gate refills the shard")

        earlier_count = len(digests & list_archived_digests(backup_file))
        removal = print_result("removal", cluster.run_as("operator", "vendor", "remove-site", SITE, "--yes"))
        require_exit_code(removal, 0, 75)
        refill_shard(cluster, digests)
        stored_count = len(digests & list_stored_digests(cluster))
        backup = print_result("daily backup", write_backup(cluster, SHARDS[0], backup_file))
        later_count = len(digests & list_archived_digests(backup_file))
        rows = require_exit_code(cluster.run_as("auditor", "audit"))["releases"]
        return (
            stored_count == 3,
            "the refilled shard stores all 3 payloads that had receipts before the removal",
            f"it stores {stored_count}, and the audit says {[row['vendor_copy'] for row in rows]}; the next "
            f"backup exits with {backup['exit_code']}, and FILE has {later_count} of them "
            f"where it had {earlier_count}",
        )


run_scenario(check_scenario)
