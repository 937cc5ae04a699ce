"""The simulators catch a log that misuses its mirror."""

from collections.abc import Callable

import pytest

from egressgate.errors import UnavailableError
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.system.mirror_mutations import MUTATIONS
from tests.simulation.system.restore_schedule import run_restore_seed
from tests.simulation.system.schedule import run_system_seed


@pytest.mark.parametrize(
    ("name", "run_seed", "expected_check"),
    [
        ("any-mirror-is-a-prefix", run_restore_seed, "P2-second-payload"),
        ("witnessing-before-mirroring", run_system_seed, "P3-witnessed-before-mirrored"),
    ],
)
def test_mutation_is_caught_by_the_check_of_its_promise(
    name: str, run_seed: Callable[[int], RunSummary], expected_check: str
) -> None:
    failed_checks = []
    with MUTATIONS[name]():
        for seed in range(40):
            try:
                run_seed(seed)
            except (UnavailableError, TimeoutError):  # The defect can also stop the deliveries for good.
                failed_checks.append("unavailable")
            except ViolationError as error:
                failed_checks.append(error.check)
                if error.check == expected_check:
                    break
    assert expected_check in failed_checks


def test_restored_gate_finds_its_successor_behind_one_that_delivered_nothing() -> None:
    assert run_restore_seed(1016250).counts["successors"] > 0


def test_new_leader_rebuilds_a_damaged_table_while_it_loads_the_proof_of_a_halt() -> None:
    assert run_restore_seed(1002820).counts["restores"] > 0
