"""`gate recover` after a restore has lost a move to a shard that only the model log names."""

import shutil
from pathlib import Path

from egressgate.cluster.local import DEFAULT_PLAN
from tests.integration.test_proposals import accept_proposal, add_shard, propose_services, read_chain
from tests.integration.test_roster_branches import WITNESSES, copy_directories
from tests.support.cluster import SITE
from tests.support.machines import provision_machines


def test_recovery_finds_a_lost_move_unless_the_model_log_is_skipped(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        add_shard(cluster)
        names = [
            *cluster.list_members(f"{SITE}-gate"),
            *WITNESSES,
            f"{SITE}-witness",
            *cluster.list_members("shard-0"),
        ]
        owner_directory = cluster.get_config("owner").parent / "owner"
        copy_directories(cluster, names, tmp_path / "backup", is_restore=False)
        shutil.copytree(owner_directory, tmp_path / "backup/owner")
        propose_services(cluster, "--site", SITE, "--shard", "shard-1")
        accept_proposal(cluster)
        cluster.run_release()
        expected_period = cluster.run_as("owner", "policy", "show")["period"]
        copy_directories(cluster, names, tmp_path / "backup", is_restore=True)
        shutil.rmtree(owner_directory)
        shutil.copytree(tmp_path / "backup/owner", owner_directory)

        cluster.kill_nodes(*(model_log_names := cluster.list_members("model-log")))
        result = cluster.run_as("owner", "gate", "recover", "--timeout", 16, expected_exit_code=75)
        assert "--skip-model-log" in result["error"]["message"]
        cluster.run_as("owner", "gate", "recover", "--skip-model-log")
        assert read_chain(cluster).enrolment.mirror.shard == "shard-0"
        assert cluster.run_as("owner", "policy", "show")["period"] != expected_period

        cluster.start_nodes(model_log_names)
        assert cluster.run_as("owner", "gate", "recover")["successor"] is None
        assert read_chain(cluster).enrolment.mirror.shard == "shard-1"
        assert cluster.run_as("owner", "policy", "show")["period"] == expected_period
