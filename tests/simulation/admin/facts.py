"""Which party still holds which event. A promise about an event binds only while some holder has it."""

import datetime
from dataclasses import dataclass, field
from typing import Any

SHARDS = ("shard-0", "shard-1")
HOLDERS = ("gate", "witnesses", *SHARDS, "model-log", "owner")


@dataclass(eq=False)
class Fact:
    kind: str
    value: Any
    number: int  # Facts are numbered in the order in which their commands began.
    holders: set[str] = field(default_factory=set)
    # These were restored after the command began, so its success does not show that they hold the fact.
    restored_holders: set[str] = field(default_factory=set)
    former_holders: set[str] = field(default_factory=set)  # These lacked it after some restore.
    is_confirmed: bool = False
    is_void: bool = False  # At some time no party that enforces it held it, or a later command ended it.
    # A successor started while neither the gate nor the archive held it, so its return changes no setting.
    is_superseded: bool = False

    def confirm_holders(self, *holders: str) -> None:
        self.is_confirmed = True
        self.holders.update(set(holders) - self.restored_holders)

    def is_held_by(self, *holders: str) -> bool:
        return not self.is_void and not self.holders.isdisjoint(holders)


@dataclass(frozen=True)
class Selection:
    """The releases that a withdrawal names."""

    first_window: datetime.date
    last_window: datetime.date
    query: str | None
    is_erasure: bool = False

    def matches_release(self, window: str, query: str) -> bool:
        is_in_range = self.first_window <= datetime.date.fromisoformat(window) <= self.last_window
        return is_in_range and self.query in (None, query)


class FactTable:
    def __init__(self) -> None:
        self.facts: list[Fact] = []

    def add_fact(self, kind: str, value: Any = None) -> Fact:
        self.facts.append(Fact(kind, value, len(self.facts)))
        return self.facts[-1]

    def list_facts(self, *kinds: str) -> list[Fact]:
        return [fact for fact in self.facts if fact.kind in kinds]

    def list_held_facts(self, kind: str, *holders: str) -> list[Fact]:
        return [fact for fact in self.list_facts(kind) if fact.is_held_by(*holders)]

    def back_up_holder(self, holder: str) -> set[Fact]:
        return {fact for fact in self.facts if holder in fact.holders}

    def restore_holder(self, holder: str, backup: set[Fact]) -> None:
        for fact in self.facts:
            fact.restored_holders.add(holder)
            if fact in backup:
                fact.holders.add(holder)
            else:
                fact.holders.discard(holder)
                fact.former_holders.add(holder)
