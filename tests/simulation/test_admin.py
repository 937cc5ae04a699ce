"""Sequences of administrative commands under faults: drawn ones, former failures, and planted defects."""

from types import SimpleNamespace

import pytest

from tests.simulation.admin.budget_check import Budget
from tests.simulation.admin.mutations import MUTATIONS
from tests.simulation.admin.oracle import Oracle
from tests.simulation.admin.regression_cases import REGRESSION_CASES
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.shrinking import find_failure, get_check_name, shrink_steps
from tests.simulation.admin.steps import format_steps, parse_steps
from tests.simulation.outcome import ViolationError
from tests.simulation.test_system import JOB_COUNT, run_simulator_command
from tests.support.known_issues import mark_known_issue, require_promise

SEED_COUNT = 32
CASES_BY_MUTATION = {
    "successor-forfeits-one-day": (
        "over-budget",
        "release 6; backup a; down shard-0; release 0; plan both; restore a gate",
    ),
    "successor-drops-withdrawals": (
        "merged-after-withdrawal",
        "release 0; backup a; withdraw 2 0; restore a gate shard-0 model-log",
    ),
    "bounded-forfeit-is-empty": (
        "spend-omitted",
        "release 6; backup a; release 0; restore a gate shard-0",
    ),
    "fork-counts-as-one-branch": (
        "spend-omitted",
        "backup a; release 0; release 1; backup b; restore a gate witnesses shard-0; release 3; release 4; "
        "release 5; restore a gate; restore b shard-0",
    ),
    "repeated-command-is-not-archived": (
        "closure-lost",
        "backup a; close; restore a owner; close; empty-auditor; restore empty gate witnesses shard-0",
    ),
    "recovery-starts-no-successor": (
        "healed-recover-fails",
        "backup a; down shard-0; release 0; restore a gate",
    ),
    "successor-names-no-checkpoint": (
        "false-accusation",
        "release 6; audit; backup a; down shard-0; release 0; restore a gate",
    ),
    "lifetime-cap-is-ignored": ("over-lifetime-cap", "lifetime-cap 8"),
    "successor-closes-no-window": (
        "second-payload",
        "skip-days 40; backup a; release 0; restore a gate shard-0; recover; skip-days 4",
    ),
    "recovery-drops-stop": ("stop-lost", "backup a; down witnesses; pause; restore a gate"),
    "revocation-is-not-confirmed": (
        "revoked-key-served",
        "down model-log; rotate-auditor; down gate; down shard; up model-log; wait 1; use-revoked",
    ),
}


def test_promises_hold_under_random_command_sequences():
    output = run_simulator_command("run", 0, SEED_COUNT, "--simulator", "admin", "--jobs", JOB_COUNT)
    assert f"{SEED_COUNT} seeds, 0 failed" in output
    assert "successors" in output and "killed commands" in output


@pytest.mark.parametrize(("seed", "steps"), REGRESSION_CASES, ids=range(len(REGRESSION_CASES)))
def test_former_failure_passes(seed, steps):
    assert run_steps(seed, parse_steps(steps)).counts["commands with exit code 0"] > 0


@pytest.mark.parametrize(
    ("seed", "steps"),
    [
        (
            2400479,
            "backup a; rotate-replicas 0; propose shard-1; down witnesses; accept; backup b; "
            "restore a gate witnesses shard-0 owner; rotate-replicas 1; restore b gate",
        ),
        (
            2402823,
            "backup a; rotate-auditor; propose shard-1; accept; propose shard-0; accept; "
            "restore a gate witnesses shard-0 owner; propose shard-1; accept",
        ),
    ],
    ids=["former-shard", "present-shard"],
)
def test_site_recovers_from_delivered_roster_branches_with_a_move(seed, steps):
    assert run_steps(seed, parse_steps(steps)).counts["restores of owner"] == 1


@pytest.mark.parametrize(
    "later_steps",
    ["release 0; restore b witnesses", "release 0; release 1; restore b witnesses; release 2"],
    ids=["equal-tree", "larger-tree"],
)
def test_lifetime_spend_counts_a_branch_that_only_restored_witnesses_hold(later_steps):
    steps = f"backup a; release 3; backup b; restore a gate witnesses shard-0; {later_steps}"
    assert run_steps(2407072, parse_steps(steps)).counts["restores of witnesses"] == 2


def test_receipt_of_a_restored_shard_covers_no_release_of_an_erased_branch():
    steps = (
        "release 0; backup b2; restore empty gate witnesses shard-0; release 4; "
        "restore b2 gate witnesses shard-0; rotate-replicas 0; recover-model"
    )
    assert run_steps(3040172, parse_steps(steps)).counts["successors"] == 0


def test_oracle_sees_the_loss_of_a_model_checkpoint_whose_request_is_in_flight():
    oracle = Oracle(Budget(1, "week"), lambda: 0.0)
    request = SimpleNamespace(
        path="/add-checkpoint", headers={}, body=b"old 1\n\nvendor/model-log/0\n2\nroot"
    )
    oracle.observe_request("witnesses-0", request)
    for holder in ("model-log", "shard-0"):
        oracle.restore_holder(holder, set())
    oracle.record_loss()
    assert not oracle.is_model_log_lost
    oracle.observe_response("witnesses-0", request, SimpleNamespace(status=200))
    assert oracle.is_model_log_lost


def test_successor_names_the_checkpoint_of_the_quorum_among_two_of_equal_size():
    steps = (
        "backup b1; down witnesses 123; withdraw 2 2 all; restore b1 gate; up witnesses; down witnesses 0; "
        "withdraw 5 1 all; restore b1 gate shard-0"
    )
    assert run_steps(3060811, parse_steps(steps)).counts["successors"] == 1


def test_lifetime_spend_of_format_1_counts_a_branch_that_only_restored_witnesses_hold():
    steps = format_fork_steps("release 3", "release 0; restore b witnesses")
    assert run_steps(2407072, parse_steps(f"deploy format-1; {steps}")).counts["successors"] == 1


def test_witnesses_that_catch_up_on_their_own_branch_cause_no_successor():
    steps = "release 3; backup a; release 0; restore a witnesses"
    assert run_steps(0, parse_steps(steps)).counts["successors"] == 0


def test_site_recovers_from_a_former_shard_that_missed_an_owner_rotation():
    steps = (
        "backup a; propose shard-1; accept; rotate-owner; down shard-0; rotate-owner; "
        "restore a gate owner shard-1 witnesses"
    )
    assert run_steps(2406459, parse_steps(steps)).counts["restores of owner"] == 1


@pytest.mark.parametrize("rotation", ["rotate-replicas 012", "rotate-log"])
def test_site_recovers_on_a_branch_whose_replica_keys_the_other_branch_retired(rotation):
    steps = (
        "deploy delete-retired-keys; backup a; propose shard-1; accept; backup b; "
        f"restore a gate owner shard-0 witnesses; {rotation}; restore b gate"
    )
    assert run_steps(2600723, parse_steps(steps)).counts["restores of gate"] == 2


def format_fork_steps(first_branch: str, second_branch: str) -> str:
    return f"backup a; {first_branch}; backup b; restore a gate witnesses shard-0 owner; {second_branch}"


def test_each_shard_is_read_with_the_replica_key_of_its_own_branch():
    steps = format_fork_steps("propose shard-1; accept; release 2", "rotate-replicas 0; restore b gate")
    assert run_steps(132, parse_steps(steps)).counts["successors"] == 1


def test_lifetime_spend_counts_another_roster_branch_on_a_former_shard():
    steps = format_fork_steps("release 4; rotate-log", "propose shard-1; accept; restore b shard-0")
    assert run_steps(139, parse_steps(steps)).counts["successors"] == 1


def test_model_log_follows_a_successor_past_a_former_shard_with_a_longer_branch():
    rotations = "release 3; rotate-replicas 012; rotate-replicas 012"
    steps = format_fork_steps(rotations, "propose shard-1; accept; restore b shard-0 owner")
    assert run_steps(455, parse_steps(steps)).counts["successors"] == 1


def test_site_recovers_if_witnesses_have_a_checkpoint_and_a_rotation_of_different_branches():
    steps = (
        "backup a; rotate-replicas 01; backup b; restore a gate witnesses shard-0; release 3; release 4; "
        "restore a gate; restore b shard-0; backup b7; restore b7 witnesses"
    )
    assert run_steps(31791, parse_steps(steps)).counts["successors"] == 1


def test_replica_rotation_revokes_the_key_of_an_earlier_branch():
    steps = format_fork_steps("rotate-replicas 0; wait 1", "rotate-replicas 0; restore b gate")
    assert run_steps(55, parse_steps(f"deploy delete-retired-keys; {steps}")).counts["successors"] == 1


def test_successor_does_not_start_while_it_would_revoke_a_running_replica(monkeypatch):
    # With a correct clock, the last replacement has the highest serial of both branches.
    monkeypatch.setattr("egressgate.provision.organisation.read_clock_serial", lambda: 0)
    steps = format_fork_steps("replace 1; wait 2; replace 1; wait 2", "wait 2; replace 1; restore b shard-0")
    with pytest.raises(ViolationError, match="revoked the certificate of member 1"):
        run_steps(1, parse_steps(steps))


def test_replica_rotation_survives_an_owner_rotation_on_another_branch():
    steps = format_fork_steps("rotate-replicas 0", "rotate-owner; restore b shard-0")
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


@pytest.mark.parametrize("rotation", ["", "rotate-owner; "], ids=["same-owner-key", "deleted-owner-key"])
@pytest.mark.parametrize("move", ["", "propose shard-1; accept; "], ids=["present-shard", "former-shard"])
def test_recovery_reads_a_shard_whose_branch_has_deleted_replica_keys(move, rotation):
    steps = format_fork_steps(
        "release 4; rotate-log", f"{move}{rotation}rotate-replicas 012; restore b shard-0"
    )
    assert (
        run_steps(139, parse_steps(f"deploy delete-retired-keys; {steps}; restart gate")).counts["successors"]
        == 1
    )


def test_model_log_accepts_a_revocation_after_every_other_party_lost_a_move():
    steps = format_fork_steps("propose shard-1; accept; rotate-replicas 012; rotate-replicas 0", "wait 1")
    assert run_steps(651, parse_steps(steps)).counts["restores of owner"] == 1


def test_successor_supersedes_a_lost_override_on_half_of_the_new_witnesses():
    steps = (
        "backup a; down witnesses 12; set-witnesses 1 override; restore a gate owner; up witnesses; "
        "rotate-auditor; set-witnesses 1 override"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


def test_successor_supersedes_a_later_generation_on_the_shard():
    steps = (
        "backup b0; down witnesses 01; release 1; set-witnesses 1 override; restart witnesses; "
        "release 2; backup b1; restore b0 gate shard-0; recover; restore b1 gate"
    )
    assert run_steps(3061691, parse_steps(steps)).counts["successors"] == 2


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_planted_defect_is_caught(mutation):
    check, steps = CASES_BY_MUTATION[mutation]
    assert find_failure(0, parse_steps(steps)) is None
    with MUTATIONS[mutation]():
        assert get_check_name(find_failure(0, parse_steps(steps))) == check


def test_replay_is_the_same_in_another_process():
    steps = "release 6; backup a; down shard-0; rotate-log; restore a gate; up; interrupt@30; recover"
    output = run_simulator_command("replay", 7, "--steps", steps, PYTHONHASHSEED="1")
    assert f"digest='{run_steps(7, parse_steps(steps)).digest}'" in output


def test_shrinking_removes_steps_offsets_and_restored_groups():
    def is_failing(steps):
        text = format_steps(steps)
        return "pause" in text and "restore a" in text and "gate" in text

    steps = parse_steps("release 0; pause@3; merge; audit; restore a owner gate shard-0; recover; resume")
    assert format_steps(shrink_steps(steps, is_failing)) == "pause; restore a gate"


@mark_known_issue("the rotation has deleted the only key that can continue the surviving chain")
def test_gate_recovers_after_every_party_has_lost_a_rotation_of_the_owner_key():
    steps = (
        "backup b0; rotate-owner; down shard-0; plan tasks; rotate-owner; up shard-0; recover; down shard-0; "
        "interrupt@7; rotate-owner; set-witnesses 1; restore b0 gate witnesses owner"
    )
    failure = find_failure(77000163, parse_steps(steps))
    assert failure is None or "is not on this machine" in str(failure), failure
    require_promise(failure is None, failure)
