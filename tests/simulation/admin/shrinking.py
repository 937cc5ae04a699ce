"""Reduces a failing sequence until no step can be removed or simplified without losing the failure."""

from collections.abc import Callable, Iterator, Sequence

from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import Step


def find_failure(seed: int, steps: Sequence[Step]) -> Exception | None:
    try:
        run_steps(seed, steps)
    except Exception as error:
        return error
    return None


def get_check_name(error: Exception | None) -> str:
    return getattr(error, "check", type(error).__name__)


def shrink_steps(steps: list[Step], is_failing: Callable[[list[Step]], bool]) -> list[Step]:
    chunk_size = max(1, len(steps) // 3)
    while True:
        previous_steps = steps
        for end in range(len(steps), 0, -chunk_size):
            if is_failing(candidate := steps[: max(0, end - chunk_size)] + steps[end:]):
                steps = candidate
        if chunk_size == 1:
            for index in range(len(steps)):
                candidates = (
                    [*steps[:index], each, *steps[index + 1 :]] for each in _simplify_step(steps[index])
                )
                steps = next(filter(is_failing, candidates), steps)
            if steps == previous_steps:
                return steps
        chunk_size = max(1, chunk_size // 2)


def shrink_failure(seed: int, steps: list[Step], error: Exception) -> list[Step]:
    """Return a subsequence of `steps` that fails the same check as `error`."""
    return shrink_steps(steps, lambda each: get_check_name(find_failure(seed, each)) == get_check_name(error))


def _simplify_step(step: Step) -> Iterator[Step]:
    if step.message_offset is not None and step.action != "interrupt":
        yield step._replace(message_offset=None)
    first_optional_index = {"restore": 1, "recover": 0, "down": 1, "restart": 1, "set-witnesses": 1}.get(
        step.action
    )
    for index in range(first_optional_index, len(step.arguments)) if first_optional_index is not None else ():
        yield step._replace(arguments=step.arguments[:index] + step.arguments[index + 1 :])
