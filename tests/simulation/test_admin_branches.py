"""Recoveries after two restores, which leave the parties on different branches of the roster chain."""

import pytest

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError
from tests.simulation.test_admin import format_fork_steps

SUCCESSOR_STEPS = "backup s; down shard; release 5; restore s gate; up; recover; resume"


@pytest.mark.parametrize(("loss", "successor_count"), [("wait 1", 0), ("restore c gate", 1)])
def test_recovery_repeats_the_revocations_that_only_the_archive_holds(loss, successor_count):
    steps = format_fork_steps(
        "rotate-replicas 01; revoke-releaser",
        f"set-witnesses 0; backup c; down shard; release 5; {loss}; restore b owner",
    )
    assert (
        run_steps(1, parse_steps(f"{steps}; up; recover; resume; skip-days 100; use-revoked")).counts[
            "successors"
        ]
        == successor_count
    )


def test_shard_head_is_proven_by_rosters_before_the_last_receipt_of_the_gate():
    steps = format_fork_steps(
        "rotate-replicas 0; rotate-auditor; wait 1", "budget 4 week; wait 1; restore b shard-0"
    )
    assert run_steps(136, parse_steps(steps)).counts["successors"] == 1


def test_repeated_recovery_ignores_an_ended_generation_of_a_superseded_branch():
    steps = format_fork_steps(
        "set-witnesses 1; wait 1", f"rotate-auditor; {SUCCESSOR_STEPS}; restore b gate witnesses; recover"
    )
    assert run_steps(228, parse_steps(steps)).counts["successors"] == 2


def test_lifetime_spend_counts_the_releases_of_a_later_generation_on_another_branch():
    steps = format_fork_steps(
        "rotate-auditor; release 1", f"release 6; {SUCCESSOR_STEPS}; skip-days 100; release 0; restore b gate"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 2


def test_recovery_reads_a_former_shard_after_both_branches_rotated_the_owner_key():
    steps = format_fork_steps(
        "release 4; rotate-owner; wait 1", "rotate-owner; propose shard-1; accept; restore b shard-0; recover"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


def test_successor_keeps_a_lost_roster_that_only_the_witnesses_of_an_override_hold():
    steps = (
        "backup a; revoke-releaser; down witnesses 123; set-witnesses 1; destroy-witnesses; "
        "restore a gate shard-0 owner"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="only the other branch lists its witnesses")
def test_recovery_reads_a_former_shard_whose_branch_changed_the_witnesses():
    steps = format_fork_steps(
        "set-witnesses 1; release 4", "rotate-owner; propose shard-1; accept; restore b shard-0"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1
