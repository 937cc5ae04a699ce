"""Sequences in which restores leave a different history in each source of a recovery."""

import random

from tests.simulation.admin.schedule import run_drawn_steps
from tests.simulation.admin.steps import Step, parse_steps
from tests.simulation.outcome import RunSummary

_COMMANDS = (
    *(f"release {age_days}" for age_days in range(6)),
    "release 0; audit",
    "release 1; audit",
    "release 2; release 3; audit",
    "budget 1 quarter",
    "budget 12 quarter; release 4; audit",
    "down witnesses; budget 12 quarter",
    "pause",
    "resume",
    "down witnesses; pause",
    "withdraw 2 0",
    "retain 10",
    "retain 400",
    "rotate-auditor; audit",
    "merge",
)
_RESTORED_HOLDERS = (
    "gate",
    "gate witnesses",
    "gate shard-0",
    "gate shard-0 owner",
    "gate witnesses shard-0",
    "gate witnesses shard-0",
    "gate witnesses shard-0 owner",
    "witnesses",
    "shard-0 model-log",
)


def draw_recovery_steps(seed: int) -> list[Step]:
    generator = random.Random(f"recovery-steps-{seed}")
    texts = [generator.choice(("", "deploy files", "deploy format-1", "deploy own-witness")), "backup b0"]
    backup_count = 1
    for _ in range(generator.randint(1, 3)):
        for command in generator.choices(_COMMANDS, k=generator.randint(1, 4)):
            texts += [command, f"backup b{backup_count}", "up"]
            backup_count += 1
        is_shard_down = generator.random() < 0.25
        texts += ["down shard-0"] * is_shard_down
        texts.append(f"restore b{generator.randrange(backup_count)} {generator.choice(_RESTORED_HOLDERS)}")
        if is_shard_down:
            texts.append(f"up@{generator.randint(10, 150)} shard-0")
        texts += generator.choice((["recover"], ["recover"], ["recover", "resume"], ["merge"], ["pause"]))
        texts.append("up")
    return parse_steps("; ".join(texts))


def run_admin_recovery_seed(seed: int) -> RunSummary:
    return run_drawn_steps(seed, draw_recovery_steps(seed))
