"""A restore of every party to before a rotation leaves replicas without the keys of the restored roster."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation


@run_check_after(
    "deploy delete-retired-keys; backup a; rotate-replicas 01; restore a gate witnesses shard-0 owner"
)
def test_recovery_names_the_missing_replica_keys(simulation: Simulation) -> None:
    result = simulation.run_as("owner", "gate", "recover")
    assert result.exit_code == 75, result
    assert "key_directory of member" in str(result) and "lacks its replica key" in str(result), result
    simulation.cluster.copy_gate_keys()
    assert actions.recover_gate(simulation).exit_code == 0
    assert actions.release_window(simulation, "0").exit_code == 0
