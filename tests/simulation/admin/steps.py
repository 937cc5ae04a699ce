"""A sequence of administrative steps, and its text form: `backup a; interrupt@12; pause; restore a gate`."""

from collections.abc import Iterable
from typing import NamedTuple


class Step(NamedTuple):
    action: str  # A key of `actions.ACTIONS`.
    arguments: tuple[str, ...] = ()
    # If set, the step runs inside the next step that has none, after this many HTTP messages.
    message_offset: int | None = None

    def __str__(self) -> str:
        suffix = "" if self.message_offset is None else f"@{self.message_offset}"
        return " ".join((self.action + suffix, *self.arguments))


def format_steps(steps: Iterable[Step]) -> str:
    return "; ".join(map(str, steps))


def parse_steps(text: str) -> list[Step]:
    steps = []
    for first_word, *arguments in filter(None, map(str.split, text.split(";"))):
        action, _, offset = first_word.partition("@")
        steps.append(Step(action, tuple(arguments), int(offset) if offset else None))
    return steps
