"""A site without gates teaches its log to no witness again."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation


@run_check_after(
    "release 0; merge; close; audit; down gate; wait 5; restore empty witnesses; restart model-log; "
    "restart shard-0; wait 5"
)
def test_closed_site_reads_the_model_log_after_its_witnesses_lost_the_log(simulation: Simulation) -> None:
    output_file = simulation.cluster.directory / "model.safetensors"
    assert simulation.run_as("auditor", "model", "pull", "--output", output_file).exit_code == 0
    assert actions.audit_site(simulation).exit_code == 0
