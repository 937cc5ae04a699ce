"""Draws a sequence of steps from a seed.

Uniform draws rarely interact. So a seed uses only a few kinds of command, and arranges them in incidents: a
backup, commands that an outage keeps from being witnessed or delivered, a restore, a recovery, and further
commands. One seed in four instead varies a sequence that once failed, because a fix often misses its
neighbours.
"""

import random

from tests.simulation.admin.actions import ACTIONS
from tests.simulation.admin.facts import HOLDERS
from tests.simulation.admin.regression_cases import REGRESSION_CASES
from tests.simulation.admin.steps import Step, parse_steps

_CONCURRENT_COMMANDS = ("pause", "release", "withdraw", "merge", "audit")
_ALL_BUT_FIRST = "123"  # In this outage member 0 stays up, and so may hold what no quorum does.


class _SequenceBuilder:
    def __init__(self, seed: int) -> None:
        self._random = generator = random.Random(f"steps-{seed}")
        self.steps: list[Step] = []
        names = generator.choices(
            list(ACTIONS), [each.weight for each in ACTIONS.values()], k=generator.randint(1, 3)
        )
        self._commands = [
            *names,
            *names,
            *(other for name in names for other in ACTIONS[name].related_actions),
        ]
        if self._draw_boolean(0.15):
            self._add_text("deploy own-witness")
        if self._draw_boolean(0.2):
            self._add_text("deploy format-1")
            self._commands.append("activate-format")
        if self._draw_boolean(0.5):
            self._add_text("deploy delete-retired-keys")
        self._has_moves = "accept" in names
        self._shards = ["shard-0", "shard-1"][: 1 + self._has_moves]  # The site is probably on the first.
        self._has_proposal = False
        self._has_wrong_clocks = self._draw_boolean(0.6 if {"budget", "withdraw"} & {*names} else 0.15)
        self._nesting_probability = generator.choice((0, 0, 0.15, 0.4))
        self._fault_probability = generator.choice((0, 0.1, 0.35))
        self._other_restore_probability = generator.choice((0, 0, 0.15, 0.4, 0.7))
        self._backup_names: list[str] = []
        self._outages: dict[str, str] = {}  # The stopped member IDs, by group.

    def add_incidents(self) -> None:
        if self._has_moves or self._draw_boolean(0.7):
            self._add_text("release 6")
        self._add_commands((0, 0, 1, 2))
        for _ in range(self._random.choice((1, 1, 1, 1, 2, 2, 2, 3))):
            if self._has_moves:
                self._add_proposal()
            self._add_text(self._draw_backup())
            first_backup_name = self._backup_names[-1]
            if self._draw_boolean(0.8 - self._other_restore_probability / 2):
                self._add_text(self._draw_outage(self._shards[0] if self._draw_boolean(0.7) else None))
            if self._draw_boolean(0.6):
                self._add_command("release")
            self._add_commands((0, 1, 1, 1, 2, 3))
            if self._draw_boolean(0.9):
                self._add_restore(first_backup_name)
            self._add_commands((0, 1, 1, 2))

    def add_lossy_incident(self) -> None:
        """Use one kind of command around a restore of the gate alone, which loses what an outage delayed."""
        self._commands = [
            each for each in self._commands if each in (self._commands[0], "cancel", "resume", "merge")
        ]
        self._fault_probability = self._other_restore_probability = 0
        self._has_wrong_clocks = self._commands[0] in ("budget", "withdraw", "lifetime-cap")
        self._add_text("release 6; release 5" if self._has_wrong_clocks else "release 6")
        if self._commands[0] == "accept":
            self._add_proposal()
        self._add_text(self._draw_backup())
        if self._draw_boolean(0.85):
            self._add_text(self._draw_outage("shard-0"))
            self._add_text(f"release 0; {self._draw_backup()}")
        backup_name = self._random.choice(self._backup_names)
        self._add_commands((0, 1, 1), unwitnessed_probability=0.65)
        abandoned_backup_name = self._backup_names[-1]
        self._add_restore(backup_name)
        self._add_commands((1, 1, 2), unwitnessed_probability=0)
        if self._draw_boolean(0.35):
            self._add_text(f"restore {abandoned_backup_name} gate")

    def add_variation(self) -> None:
        self.steps += parse_steps(self._random.choice(REGRESSION_CASES)[1])
        self._backup_names = [step.arguments[0] for step in self.steps if step.action == "backup"]
        if any(step.action == "propose" for step in self.steps):
            self._shards = ["shard-0", "shard-1"]
        for _ in range(self._random.randint(1, 4)):
            index = self._random.randrange(len(self.steps))
            self.steps, (step, *later_steps) = self.steps[:index], self.steps[index:]
            self._vary_step(step)
            self.steps += later_steps
        self._add_commands((0, 0, 1, 2))
        if self._backup_names and self._draw_boolean(0.4):
            self._add_restore(self._random.choice(self._backup_names))

    def _vary_step(self, step: Step) -> None:
        if self._draw_boolean(0.5):
            if ACTIONS[step.action].message_count and self._draw_boolean(0.5):
                self._add_nested_step(step.action)
            self.steps.append(step)
            self._add_text(self._draw_fault()) if self._draw_boolean(0.5) else self._add_commands((0, 1, 1))
        elif step.action == "restore":
            holders = sorted({*step.arguments[1:]} ^ {self._random.choice(HOLDERS)})
            self.steps.append(step._replace(arguments=(step.arguments[0], *holders)))
        elif step.action == "down":
            self._add_text(self._draw_outage(step.arguments[0]))
        else:
            self._add_commands((1,))

    def _draw_boolean(self, probability: float) -> bool:
        return self._random.random() < probability

    def _add_text(self, text: str, message_offset: int | None = None) -> None:
        self.steps += [step._replace(message_offset=message_offset) for step in parse_steps(text)]

    def _add_commands(self, counts: tuple[int, ...], unwitnessed_probability: float = 0.25) -> None:
        for _ in range(self._random.choice(counts)):
            while self._draw_boolean(self._fault_probability):
                self._add_text(self._draw_fault())
            name = self._random.choice(self._commands)
            (name,) = self._random.choices((name, "release", "merge", "audit"), (20, 3, 1, 1))
            if name == "accept":
                self._add_proposal()
            is_unwitnessed = self._draw_boolean(unwitnessed_probability)
            if is_unwitnessed:
                self._add_text(self._draw_outage("witnesses"))
            self._add_command(name)
            if is_unwitnessed and self._draw_boolean(0.5):  # The gate continues without the command.
                if self._draw_boolean(0.6):
                    self._add_text(self._draw_outage(self._shards[0]))
                self._add_text(self._draw_repair("witnesses"))

    def _add_proposal(self) -> None:
        if not self._has_proposal:
            self._add_text(f"up; propose {self._shards[1]}")  # `vendor propose` needs every shard.
            self._outages.clear()
            self._has_proposal = True

    def _add_command(self, name: str) -> None:
        if name == "accept":
            self._has_proposal = False
            self._shards.reverse()
        while ACTIONS[name].message_count and self._draw_boolean(self._nesting_probability):
            self._add_nested_step(name)
        self._add_text(self._draw_command(name))
        self._add_text(self._draw_backup())

    def _add_nested_step(self, name: str) -> None:
        concurrent = self._random.choice([each for each in _CONCURRENT_COMMANDS if each != name])
        texts = (lambda: "interrupt", self._draw_fault, lambda each=concurrent: self._draw_command(each))
        (draw_text,) = self._random.choices(texts, (4, 4, 1))
        self._add_text(draw_text(), self._random.randint(1, ACTIONS[name].message_count))

    def _draw_command(self, name: str) -> str:
        return " ".join((name, *map(self._random.choice, ACTIONS[name].argument_choices)))

    def _add_restore(self, first_backup_name: str) -> None:
        names = self._backup_names
        other_name = self._random.choice([*names, *names[-3:-1]])
        (name,) = self._random.choices((first_backup_name, other_name, "empty"), (3, 5, 1.5))
        others = ("witnesses", *self._shards, "model-log", "owner")
        holders = [each for each in others if self._draw_boolean(self._other_restore_probability)]
        if not holders or self._draw_boolean(0.8):
            holders.insert(0, "gate")
        self._add_text(f"restore {name} {' '.join(holders)}")
        for group, member_ids in list(self._outages.items()):
            if member_ids == _ALL_BUT_FIRST and self._draw_boolean(0.6):
                self._add_text(f"up {group}; down {group} 0")
                self._outages[group] = "0"
            elif self._draw_boolean(0.5 if group in self._shards[1:] else 0.85):
                self._add_text(self._draw_repair(group))
        if self._has_wrong_clocks and self._draw_boolean(0.6):
            self._add_text(self._draw_clock())
        if self._draw_boolean(0.25):
            self._add_text(self._draw_command(self._random.choice(("release", "release", "audit", "merge"))))
        self._add_commands((0, 0, 0, 0, 0, 1))
        if "model-log" in holders and self._draw_boolean(0.6):
            self._add_command("recover-model")
        if "gate" in holders and self._draw_boolean(0.85):
            self._add_command("recover")
            if self._draw_boolean(0.4):
                self._add_text("resume")
            if self._outages and self._draw_boolean(0.4):
                self._outages.clear()
                self._add_text("up; wait 2")

    def _draw_backup(self) -> str:
        self._backup_names.append(f"b{len(self._backup_names)}")
        return f"backup {self._backup_names[-1]}"

    def _draw_outage(self, group: str | None = None) -> str:
        groups = (self._shards[0], self._shards[-1], "witnesses", "witnesses-0", "model-log", "gate")
        group = group or self._random.choices(groups, (3, 3, 3, 1, 1, 1))[0]
        self._outages[group] = self._random.choice(("", "", "", "", *[_ALL_BUT_FIRST] * 3, "12", "0"))
        return f"down {group} {self._outages[group]}"

    def _draw_repair(self, group: str | None = None) -> str:
        self._outages.pop(group := group or self._random.choice(list(self._outages)), None)
        return f"up {group}; wait 1"

    def _draw_clock(self) -> str:
        group = self._random.choice(("gate", "gate", "gate", "witnesses", "owner", "shard"))
        hours = self._random.choice((-1, -1, 1, -30, 30, -2400, 2400))
        return f"clock {group} {hours} {self._random.choice(('', '', '', '0'))}"

    def _draw_fault(self) -> str:
        choose = self._random.choice
        group = choose(("gate", "gate", "gate", "model-log", *self._shards))
        service = choose(("witnesses", "model-log", *self._shards))
        weights = {
            self._draw_outage: 4,
            self._draw_backup: 2,
            self._draw_repair: 3 * bool(self._outages),
            self._draw_clock: 2 * self._has_wrong_clocks,
            lambda: "clock": 1 * self._has_wrong_clocks,
            lambda: f"restart {choose((group, 'witnesses'))} {choose(('', 'reboot'))}": 2,
            lambda: f"restore-member {choose([*self._backup_names, 'empty'])} {group} {choose('012')}": 1,
            lambda: f"skip-days {choose((1, 1, 6, 14, 45, 100))}": 3,
            lambda: f"partition {choose(('client', 'gate', 'gate'))} {service}": 1,
            lambda: "reconnect": 0.7,
            lambda: "destroy-witnesses": 0.5,
            lambda: "wait 2": 0.5,
        }
        return self._random.choices(list(weights), list(weights.values()))[0]()


def draw_steps(seed: int) -> list[Step]:
    builder = _SequenceBuilder(seed)
    (builder.add_incidents, builder.add_lossy_incident, builder.add_incidents, builder.add_variation)[
        seed % 4
    ]()
    used_names = {step.arguments[0] for step in builder.steps if step.action.startswith("restore")}
    return [step for step in builder.steps if step.action != "backup" or step.arguments[0] in used_names]
