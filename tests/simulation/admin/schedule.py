"""Runs one sequence of administrative steps, heals the cluster, and checks the result."""

import contextlib
import tempfile
from collections.abc import Sequence
from pathlib import Path

from tests.simulation.admin.actions import ACTIONS, start_hosts
from tests.simulation.admin.cluster import START_TIME_SECONDS, Cluster, provision_files
from tests.simulation.admin.command_runner import CommandKilled, CommandRunner
from tests.simulation.admin.directories import Snapshot, read_snapshot, restore_snapshot
from tests.simulation.admin.erasure import check_erasures, check_removal, draw_erasure_steps
from tests.simulation.admin.generator import draw_steps
from tests.simulation.admin.healing import heal_and_check
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import Step, parse_steps
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import wait_until
from tests.simulation.small_chunks import use_small_chunks
from tests.simulation.system.restore_schedule import WITNESS_CONFLICT_TEXT
from tests.simulation.system.schedule import forbid_error_logs

# A group runs only in a sequence that has its action or option.
_GROUPS_BY_ACTION = {
    "own-witness": "witnesses-site",
    "propose": "shard-1",
    "remove-site": "shard-1",
    "revoke-operator": "shard-1",
    "rotate-vendor-key": "shard-1",
    "set-witnesses": "witnesses-1",
    "destroy-witnesses": "witnesses-1",
}
_DATABASE_DIRECTORY_NAMES = ("state",)  # The auditor's SQLite files, which are open during a command.


class _StepRunner:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._nested_steps: list[Step] = []  # By increasing `message_offset`.
        self._is_nested = False
        self._files_at_kill: Snapshot = {}
        simulation.runner.is_step_due = self._is_step_due
        simulation.runner.run_due_step = self._run_nested_step

    def run_steps(self, steps: Sequence[Step]) -> None:
        simulation, nested_steps = self._simulation, []
        for step in steps:
            if step.message_offset is not None:
                nested_steps.append(step)
                continue
            self._nested_steps, nested_steps = sorted(nested_steps, key=lambda each: each.message_offset), []
            simulation.message_count = 0
            try:
                self._run_step(step)
            except CommandKilled:
                # SIGKILL runs no cleanup code, so whatever that wrote is undone.
                restore_snapshot(simulation.cluster.directory, self._files_at_kill, _DATABASE_DIRECTORY_NAMES)
                simulation.counts["killed commands"] += 1
            late_steps, self._nested_steps = self._nested_steps, []
            for late_step in late_steps:
                if late_step.action != "interrupt":
                    self._run_step(late_step)

    def _is_step_due(self) -> bool:
        steps = self._nested_steps
        return (
            bool(steps) and not self._is_nested and steps[0].message_offset <= self._simulation.message_count
        )

    def _run_nested_step(self) -> None:
        step, self._is_nested = self._nested_steps.pop(0), True
        if step.action == "interrupt":
            self._files_at_kill = read_snapshot(self._simulation.cluster.directory, _DATABASE_DIRECTORY_NAMES)
        try:
            self._run_step(step)
        finally:
            self._is_nested = False

    def _run_step(self, step: Step) -> None:
        self._simulation.world.trace_event(f"step: {step}")
        self._simulation.has_skipped_shard |= "skip-former-shard" in step.arguments
        ACTIONS[step.action].run(self._simulation, *step.arguments)
        self._simulation.record_destroyed_files()


def run_steps(seed: int, steps: Sequence[Step]) -> RunSummary:
    """`seed` fixes the delays, keys and noise."""
    options = {option for step in steps if step.action == "deploy" for option in step.arguments}
    files = provision_files("own-witness" in options, "format-1" in options)
    runner = CommandRunner(world := World(seed, START_TIME_SECONDS))
    used_actions = {step.action for step in steps} | options
    unused_groups = set(_GROUPS_BY_ACTION.values()) - set(map(_GROUPS_BY_ACTION.get, used_actions))
    with (
        tempfile.TemporaryDirectory() as directory,
        runner.replace_environment(),
        use_small_chunks() if "files" in options else contextlib.nullcontext(),
        # A restored log may sign again a size that fewer than a quorum had cosigned.
        forbid_error_logs(lambda message: WITNESS_CONFLICT_TEXT in message),
    ):
        simulation = Simulation(runner, cluster := Cluster(world, Path(directory), files, unused_groups))
        try:
            start_hosts(simulation)
            runner.run_coroutine(
                wait_until(lambda: all(each.program.is_ready() for each in cluster.list_hosts()))
            )
            runner.advance_time(0.5)
            _StepRunner(simulation).run_steps(steps)
            world.trace_event("healing")
            heal_and_check(simulation)
            check_erasures(simulation)
            check_removal(simulation)
            simulation.counts["seeds beyond the bound on forks"] += simulation.oracle.may_fork
            return RunSummary(world.compute_run_digest(), simulation.counts)
        finally:
            for host in cluster.list_hosts():
                host.kill_process()


def add_restore_option(seed: int, steps: Sequence[Step]) -> list[Step]:
    """Every third seed restores from `node backup`. Fixed sequences name that option themselves."""
    return [*parse_steps("deploy node-backup" if seed % 3 == 2 else ""), *steps]


def run_drawn_steps(seed: int, steps: Sequence[Step]) -> RunSummary:
    return run_steps(seed, add_restore_option(seed, steps))


def run_admin_seed(seed: int) -> RunSummary:
    return run_drawn_steps(seed, draw_steps(seed))


def run_admin_file_seed(seed: int) -> RunSummary:
    """Run the steps of the `admin` seed, with a payload file in each release."""
    return run_drawn_steps(seed, draw_file_steps(seed))


def run_admin_erasure_seed(seed: int) -> RunSummary:
    return run_drawn_steps(seed, draw_erasure_steps(seed))


def draw_file_steps(seed: int) -> list[Step]:
    return [*parse_steps("deploy files"), *draw_steps(seed)]
