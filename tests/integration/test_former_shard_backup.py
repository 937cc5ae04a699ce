"""The backup of a shard that a site has left."""

from pathlib import Path

from tests.integration.test_backups import (
    SHARD,
    approve_adapter_plan,
    flip_bit,
    list_payload_files,
    release_adapter,
)
from tests.support.cluster import SITE, run_cli, wait_until


def test_stopped_former_shard_only_warns_of_an_absent_file(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(shard_count=2)
    approve_adapter_plan(cluster)
    release_adapter(cluster, 1)
    node = cluster.get_node(SHARD)
    (file,) = wait_until(lambda: list_payload_files(node))
    proposal = cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
    cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE])
    backup = ("node", "backup", "--config", node.config_file, "--json", "--timeout", 10, "--output")
    run_cli(*backup, tmp_path / "running.tar")  # The replica catches up on the move.
    cluster.kill_nodes(SHARD)

    flip_bit(file, 0)
    run_cli(*backup, tmp_path / "damaged.tar", expected_exit_code=75)
    file.unlink()
    assert "has not received 1 payload files" in run_cli(*backup, tmp_path / "absent.tar").json["warnings"][0]
    run_cli(*backup, tmp_path / "running.tar", expected_exit_code=75)
