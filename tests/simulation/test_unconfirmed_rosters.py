"""Recoveries in which the witnesses or the shard hold other rosters than the owner's archive."""

import pytest

from tests.simulation.admin import actions, vendor_credentials  # noqa: F401 (it registers actions)
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps


@pytest.mark.parametrize(
    ("seed", "steps"),
    [
        (10011431, "backup a; rotate-replicas 0; restore empty gate shard-0; restore a witnesses"),
        (10002308, "down shard-0; rotate-replicas 0; down witnesses; rotate-replicas 01; restore empty gate"),
        (
            10013252,
            "down shard-0 123; release 6; down witnesses 123; release 1; restore empty gate; up shard-0; "
            "down witnesses; release 0; recover skip-lost-witnesses; up; wait 2; replace 0; backup a; "
            "restore a gate",
        ),
    ],
)
def test_recovery_transfers_leadership_to_a_member_with_a_witnessed_key(seed: int, steps: str) -> None:
    assert not run_steps(seed, parse_steps(steps)).counts["confirmations by the operator"]


def test_emptied_gate_recovers_after_its_successor_has_superseded_the_shards_branch() -> None:
    steps = (
        "backup a; rotate-auditor; recover; backup b; restore a gate owner shard-0 witnesses; "
        "rotate-replicas 012; restore b gate; recover; restore empty gate"
    )
    assert run_steps(10008183, parse_steps(steps)).counts["successors"]


@run_check_after(
    "backup a; release 3; set-witnesses 1; restore a gate shard-0 owner; recover; rotate-replicas 01; "
    "restore a gate witnesses shard-0 model-log; recover-model; recover"
)
def test_revocation_that_restored_witnesses_deny_names_its_remedy(simulation: Simulation) -> None:
    result = simulation.run_as("owner", "gate", "recover")  # `recover_gate` would skip the model log.
    assert result.exit_code == 75
    assert "vendor confirm-rosters" in result.output["unfinished_reason"]
    chain_file = simulation.cluster.site_directory / "owner/archive/rosters.json"
    assert simulation.run_as("operator", "vendor", "confirm-rosters", chain_file).exit_code == 0
    assert actions.recover_gate(simulation).exit_code == 0


def test_operator_confirms_a_witness_move_that_restored_witnesses_deny() -> None:
    steps = (
        "backup a; rotate-auditor; set-witnesses 1; backup b; restore a gate owner shard-0 witnesses; "
        "rotate-replicas 012; restore b gate"
    )
    assert run_steps(10013603, parse_steps(steps)).counts["confirmations by the operator"] == 1


def test_oracle_counts_a_lost_roster_of_the_model_log_that_no_checkpoint_covers() -> None:
    run_steps(10001770, parse_steps("backup a; interrupt@17; revoke-operator; restore a shard-0 model-log"))


def test_lagging_model_log_follower_refuses_a_revoked_key_after_a_restore_of_the_shard() -> None:
    steps = "close; rotate-auditor; restore empty gate witnesses shard-0; resume-change; use-revoked"
    assert run_steps(14006611, parse_steps(steps)).counts["restores of shard-0"] == 1
