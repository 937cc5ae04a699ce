"""A version that no witness has seen can still use a release, so no command may deny that."""

from unittest import mock

import pytest

from egressgate.errors import UnavailableError
from egressgate.modellog.mirror import ModelMirror
from tests.simulation.admin import actions
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps

# Only the mirror has version 2, and the model log cannot reach it.
RESTORE_STEPS = "backup a; merge; partition model-log shard-0; restore a model-log witnesses; wait 5"


def run_check(steps: str, check) -> None:
    with mock.patch.dict(actions.ACTIONS, check=actions.Action(check, 0, (), 0, ())):
        run_steps(0, parse_steps(f"release 3; merge; release 2; {steps}; check"))


def read_usage(simulation: Simulation) -> tuple[str, str]:
    """Return the audit's verdict, and the usage of the last window's first query."""
    report = simulation.run_as("auditor", "audit").output
    return report["verdict"], report["releases"][-2]["usage"]


def test_audit_reports_unknown_usage_while_a_committed_version_awaits_its_mirror() -> None:
    def check(simulation: Simulation) -> None:
        with mock.patch.object(ModelMirror, "_complete_mirror", side_effect=UnavailableError("stalled")):
            assert actions.merge_releases(simulation).exit_code == 75
            assert read_usage(simulation) == ("incomplete", "unknown")
            pull = simulation.run_as(
                "auditor", "model", "pull", "--output", simulation.cluster.directory / "model"
            )
            assert pull.exit_code == 0
        assert read_usage(simulation) == ("proven", "merged")

    run_check("", check)


@pytest.mark.parametrize("later_steps", ["", "restart model-log; wait 5"])
def test_restored_model_log_confirms_nothing_before_it_has_read_its_mirror(later_steps: str) -> None:
    def check(simulation: Simulation) -> None:
        arguments = ("owner", "policy", "withdraw", "--all")
        assert read_usage(simulation) == ("incomplete", "unknown")
        assert simulation.run_as(*arguments).exit_code == 75
        actions.heal_links(simulation)
        assert actions.recover_model_log(simulation).output["version_count"] == 2
        assert len(simulation.run_as(*arguments).output["merged_releases"]) == 2

    run_check(f"{RESTORE_STEPS}; {later_steps}", check)


def test_withdrawal_needs_no_mirror_of_the_model_log_after_an_ordinary_election() -> None:
    def check(simulation: Simulation) -> None:
        assert simulation.run_as("owner", "policy", "withdraw", "--all").exit_code == 0
        assert read_usage(simulation) == ("proven", "withdrawn")

    run_check("partition model-log shard-0; restart model-log; wait 5", check)
