"""`gate recover` shows a forfeit before it starts a successor: `--dry-run`, the question, and `--yes`."""

import io
import shutil
import sys
from unittest import mock

import pytest

from egressgate.cli import gate as gate_cli
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

# The gate's backup is older than the shard's, and both lack the last night.
LOST_NIGHT = "backup a; release 2; wait 5; backup b; release 1; restore a gate; restore b shard-0; wait 5"


class Terminal(io.StringIO):
    def isatty(self) -> bool:
        return True


def run_recovery(simulation: Simulation, *options: str, answers: str | None = None) -> CommandResult:
    with mock.patch.object(sys, "stdin", io.StringIO() if answers is None else Terminal(answers)):
        return simulation.run_as("owner", "gate", "recover", *options)


def list_gate_heads(simulation: Simulation) -> list[list[int]]:
    hosts = simulation.cluster.list_hosts("gate")
    return [[head.size for head in host.program.log.store.heads] for host in hosts]


@pytest.mark.parametrize(
    ("steps", "has_successor"),
    [
        ("release 1; wait 5", False),
        ("backup a; release 1; budget 4 quarter; wait 5; restore a gate; wait 5", False),
        (LOST_NIGHT, True),
        (f"deploy node-backup; {LOST_NIGHT}", True),
        (LOST_NIGHT.replace("backup b", "budget 4 quarter; audit; merge; backup b"), True),
        (LOST_NIGHT.replace("release 1", "release 1; pause"), True),
        (LOST_NIGHT.replace("restore a gate", "restore empty gate"), True),
    ],
    ids=["healthy", "refill", "night", "node-backup", "refilled-command", "lost-command", "emptied"],
)
def test_dry_run_changes_nothing_and_predicts_the_recovery(steps: str, has_successor: bool) -> None:
    @run_check_after(steps)
    def check_dry_run(simulation: Simulation) -> None:
        def read_state() -> tuple:
            archive = simulation.cluster.site_directory / "owner/archive"
            return list_gate_heads(simulation), {path: path.read_bytes() for path in archive.rglob("*.json")}

        state, preview = read_state(), run_recovery(simulation, "--dry-run", answers="")
        assert (preview.exit_code, preview.output["is_preview"], read_state()) == (0, True, state)
        result = run_recovery(simulation).output
        assert preview.output["refilled_count"] == result["refilled_count"]
        assert bool(result["successor"]) == bool(preview.output["successor"]) == has_successor
        if has_successor:  # The refill can change the text of the cause.
            assert preview.output["successor"] | {"cause": ""} == result["successor"] | {"cause": ""}

    check_dry_run()


@pytest.mark.parametrize(
    ("options", "answers"), [((), "yes\n"), (("--yes",), ""), ((), None)], ids=["answer", "option", "script"]
)
def test_cost_is_shown_once_before_the_successor_starts(
    options: tuple[str, ...], answers: str | None
) -> None:
    @run_check_after(LOST_NIGHT)
    def check_order(simulation: Simulation) -> None:
        generation_counts = []

        def record_cost(text: str) -> None:
            if "Forfeited: rho" in text:
                generation_counts.append(len(list_gate_heads(simulation)[0]))

        with mock.patch.object(gate_cli, "print_progress", record_cost):
            result = run_recovery(simulation, *options, answers=answers)
        assert (result.exit_code, generation_counts) == (0, [1])
        assert result.output["refilled_count"] > 0 and result.output["successor"]["forfeited_rho"] > 0

    check_order()


@run_check_after(LOST_NIGHT)
def test_successor_does_not_start_unless_the_terminal_confirms_it(simulation: Simulation) -> None:
    for answers in ("no\n", "\n", ""):
        result = run_recovery(simulation, answers=answers)
        assert result.exit_code == 2 and "was not confirmed" in str(result)
    assert all(len(heads) == 1 for heads in list_gate_heads(simulation))


@run_check_after("backup a; release 1; wait 5; restore a gate")
def test_refill_asks_nothing(simulation: Simulation) -> None:
    assert run_recovery(simulation, answers="").exit_code == 0


@run_check_after(LOST_NIGHT.replace("backup b", "merge; backup b"))
def test_forfeit_is_bounded_without_the_auditor_key_and_state(simulation: Simulation) -> None:
    shutil.rmtree(simulation.cluster.site_directory / "auditor")
    assert run_recovery(simulation).output["successor"]["full_forfeit_reasons"] == []


@pytest.mark.parametrize(("outage", "reasons"), [("wait 1", []), ("down model-log", ["skipped-source"])])
def test_skip_option_costs_the_period_only_if_the_source_is_silent(outage: str, reasons: list[str]) -> None:
    @run_check_after(f"{LOST_NIGHT}; {outage}")
    def check_reasons(simulation: Simulation) -> None:
        assert (
            run_recovery(simulation, "--skip-model-log").output["successor"]["full_forfeit_reasons"]
            == reasons
        )

    check_reasons()


@run_check_after(LOST_NIGHT)
def test_invalid_highest_epsilon_changes_nothing(simulation: Simulation) -> None:
    heads = list_gate_heads(simulation)
    assert run_recovery(simulation, "--highest-epsilon", "nan").exit_code == 2
    assert list_gate_heads(simulation) == heads
