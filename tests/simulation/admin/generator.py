"""Draws a sequence of steps from a seed.

Uniform draws rarely interact. So a seed uses only a few kinds of command, and arranges them in incidents: a
backup, commands during outages, a restore, a recovery, and further commands.
"""

import random

from tests.simulation.admin.actions import ACTIONS
from tests.simulation.admin.steps import Step, parse_steps

_CONCURRENT_COMMANDS = ("pause", "release", "withdraw", "merge", "audit")


class _SequenceBuilder:
    def __init__(self, seed: int) -> None:
        self._random = generator = random.Random(f"steps-{seed}")
        self.steps: list[Step] = []
        names = [name for name, action in ACTIONS.items() if action.weight and name != "release"]
        weights = [ACTIONS[name].weight for name in names]
        self._commands = generator.choices(names, weights, k=generator.randint(1, 4))
        self._commands += ["resume"] * ("pause" in self._commands) + ["merge"] * (
            "withdraw" in self._commands
        )
        self._has_moves = "accept" in self._commands
        self._shards = ["shard-0", "shard-1"][: 1 + self._has_moves]  # The site is probably on the first.
        self._has_proposal = False
        self._has_wrong_clocks = generator.random() < 0.25
        self._nesting_probability = generator.choice((0, 0.15, 0.4))
        self._other_restore_probability = generator.choice((0, 0, 0.15, 0.45))
        self._backup_names: list[str] = []
        self._stopped_groups: list[str] = []

    def add_incidents(self) -> None:
        if self._has_moves or self._draw_boolean(0.7):
            self._add_text("release 6")
        self._add_commands(0, 2, fault_probability=0.1)
        for index in range(self._random.choice((1, 1, 1, 2, 2, 3))):
            if self._has_moves:
                self._add_proposal()
            if index == 0 or self._draw_boolean(0.4):
                self._add_text(self._draw_backup())
            if self._draw_boolean(0.7):
                self._add_text(self._draw_outage())
            if self._draw_boolean(0.5):
                self._add_command("release")
            self._add_commands(0, 3, fault_probability=0.45)
            if self._draw_boolean(0.9):
                self._add_restore()
            self._add_commands(0, 3, fault_probability=0.25)

    def _draw_boolean(self, probability: float) -> bool:
        return self._random.random() < probability

    def _add_text(self, text: str, message_offset: int | None = None) -> None:
        self.steps += [step._replace(message_offset=message_offset) for step in parse_steps(text)]

    def _add_commands(self, min_count: int, max_count: int, fault_probability: float) -> None:
        for _ in range(self._random.randint(min_count, max_count)):
            while self._draw_boolean(fault_probability):
                self._add_text(self._draw_fault())
            name = self._random.choice(self._commands)
            self._add_command(self._random.choices((name, "release", "merge", "audit"), (14, 4, 1, 1))[0])

    def _add_proposal(self) -> None:
        if not self._has_proposal:
            self._add_text(f"up; propose {self._shards[1]}")  # `vendor propose` needs every shard.
            self._stopped_groups.clear()
            self._has_proposal = True

    def _add_command(self, name: str) -> None:
        if name == "accept":
            self._add_proposal()
            self._has_proposal = False
            self._shards.reverse()
        while ACTIONS[name].message_count and self._draw_boolean(self._nesting_probability):
            concurrent = self._random.choice([each for each in _CONCURRENT_COMMANDS if each != name])
            texts = (lambda: "interrupt", self._draw_fault, lambda each=concurrent: self._draw_command(each))
            (draw_text,) = self._random.choices(texts, (4, 4, 1))
            self._add_text(draw_text(), self._random.randint(1, ACTIONS[name].message_count))
        self._add_text(self._draw_command(name))

    def _draw_command(self, name: str) -> str:
        return " ".join((name, *map(self._random.choice, ACTIONS[name].argument_choices)))

    def _add_restore(self) -> None:
        name = self._random.choice([*self._backup_names * 2, self._backup_names[-1], "empty"])
        if self._draw_boolean(0.3):
            self._add_text(self._draw_backup())  # A later incident may return to the abandoned branch.
        others = ("witnesses", *self._shards, "model-log", "owner")
        holders = [each for each in others if self._draw_boolean(self._other_restore_probability)]
        if not holders or self._draw_boolean(0.8):
            holders.insert(0, "gate")
        self._add_text(f"restore {name} {' '.join(holders)}")
        for group in list(self._stopped_groups):
            if self._draw_boolean(0.75):
                self._stopped_groups.remove(group)
                self._add_text(f"up {group}")
                if self._draw_boolean(0.3):  # Member 0 stays up in a partial outage, so it may know more.
                    self._add_text(f"down {group} 0")
                    self._stopped_groups.append(group)
        if self._has_wrong_clocks and self._draw_boolean(0.5):
            self._add_text(self._draw_clock())
        if self._draw_boolean(0.15):
            self._add_text(self._draw_fault())
        if self._draw_boolean(0.3):
            self._add_commands(1, 1, fault_probability=0)
        if "model-log" in holders and self._draw_boolean(0.6):
            self._add_command("recover-model")
        if "gate" in holders and self._draw_boolean(0.8):
            self._add_command("recover")
            for text, probability in (("resume", 0.4), ("cancel", 0.3), ("up; wait 2", 0.3)):
                if self._draw_boolean(probability):
                    self._add_text(text)

    def _draw_backup(self) -> str:
        self._backup_names.append(f"b{len(self._backup_names)}")
        return f"backup {self._backup_names[-1]}"

    def _draw_outage(self) -> str:
        groups = (self._shards[0], self._shards[-1], "witnesses", "witnesses-0", "model-log", "gate")
        (group,) = self._random.choices(groups, (5, 3, 4, 1, 1, 1))
        self._stopped_groups.append(group)
        return f"down {group} {self._random.choice(('', '', '', '123', '123', '12', '0'))}"

    def _draw_clock(self) -> str:
        group = self._random.choice(("gate", "gate", "gate", "witnesses", "owner", "shard"))
        hours = self._random.choice((-1, -1, 1, -30, 30, -2400, 2400))
        return f"clock {group} {hours} {self._random.choice(('', '', '', '0'))}"

    def _draw_fault(self) -> str:
        choose = self._random.choice
        group = choose(("gate", "gate", "gate", "model-log", *self._shards))
        weights = {
            self._draw_outage: 4,
            self._draw_backup: 4,
            self._draw_clock: 2 * self._has_wrong_clocks,
            lambda: "clock": 1 * self._has_wrong_clocks,
            lambda: f"up {self._stopped_groups.pop()}; wait 1": 3 * bool(self._stopped_groups),
            lambda: f"restart {choose((group, 'witnesses'))} {choose(('', 'reboot'))}": 1,
            lambda: f"restore-member {choose([*self._backup_names, 'empty'])} {group} {choose('012')}": 0.7,
            lambda: f"skip-days {choose((1, 1, 6, 14, 45, 100))}": 1.5,
            lambda: "wait 2": 0.5,
        }
        return self._random.choices(list(weights), list(weights.values()))[0]()


def draw_steps(seed: int) -> list[Step]:
    builder = _SequenceBuilder(seed)
    builder.add_incidents()
    return builder.steps
