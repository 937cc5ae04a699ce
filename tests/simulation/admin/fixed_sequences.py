"""Runs a fixed sequence of steps and then a test's own check, which replaces the healing phase."""

from collections.abc import Callable
from unittest import mock

from tests.simulation.admin import schedule
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps

CHECK_TIMEOUT_SECONDS = 30.0  # Of each command, in virtual time.


def run_check_after(
    steps: str, seed_count: int = 1
) -> Callable[[Callable[[Simulation], None]], Callable[[], None]]:
    """Return a decorator that converts a function of the `Simulation` to a test, which runs each seed."""

    def create_test(check_simulation: Callable[[Simulation], None]) -> Callable[[], None]:
        def run_check(simulation: Simulation) -> None:
            simulation.timeout_seconds = CHECK_TIMEOUT_SECONDS
            check_simulation(simulation)

        def run_test() -> None:
            with mock.patch.multiple(
                schedule, heal_and_check=run_check, check_erasures=mock.DEFAULT, check_removal=mock.DEFAULT
            ):
                for seed in range(seed_count):
                    schedule.run_steps(seed, parse_steps(steps))

        return run_test

    return create_test
