"""A backup replaces none that has another branch of a log, however long its own is."""

from egressgate.admin.backup.verifier import verify_backup
from egressgate.admin.backup.writer import write_backup
from tests.integration.test_backups import GATE, SHARD, extract_backup
from tests.support.cluster import SITE, wait_until


def test_backup_keeps_the_only_copy_of_a_lost_branch(cluster, tmp_path):
    groups = {GATE: f"{SITE}-gate", SHARD: "shard-0"}

    def write_backups(suffix):
        return [
            write_backup(cluster.get_node(name).config_file, tmp_path / f"{name}.{suffix}", 60)
            for name in groups
        ]

    def release_and_wait(age_days):
        last_index = cluster.run_release(age_days)["releases"][-1]["index"]
        wait_until(lambda: cluster.read_metrics(GATE)["log_delivered_size"] > last_index)

    release_and_wait(3)
    write_backups("first")
    release_and_wait(2)
    earlier = write_backups("daily")
    names = [node.name for node in cluster.nodes if node.group != "model-log"]
    cluster.erase_disks(*names)
    for name in groups:
        extract_backup(cluster.get_node(name), tmp_path / f"{name}.first")
    cluster.start_nodes(names)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is None
    release_and_wait(1)
    release_and_wait(0)
    for kept, summary in zip(earlier, write_backups("daily"), strict=True):
        assert len(summary.problems) == 1 and "another branch" in summary.problems[0]
        assert verify_backup(kept.file, None) == kept
