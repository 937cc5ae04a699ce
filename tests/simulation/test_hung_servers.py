"""A command waits only for the quorum that it needs, although hung servers accept its connections."""

import re

import pytest

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

RELEASE_WITHOUT_RECEIPT = "down shard-0; release 0; backup a; pause; down gate; up shard-0"


def pause_hosts(simulation: Simulation, holder: str, count: int = 3) -> list[str]:
    hosts = simulation.cluster.list_hosts(holder)[:count]
    for host in hosts:
        host.process.pause()
    return [host.url for host in hosts]


@run_check_after(RELEASE_WITHOUT_RECEIPT)
def test_recovery_does_not_wait_for_one_hung_witness(simulation: Simulation) -> None:
    pause_hosts(simulation, "witnesses", 1)
    actions.restore_backup(simulation, "a", "gate")
    result = actions.recover_gate(simulation)
    assert result.exit_code == 0 and result.output["successor"], result


@pytest.mark.parametrize(
    ("steps", "outcome"),
    [("backup a; release 0", "were copied back"), (RELEASE_WITHOUT_RECEIPT, "successor log has started")],
)
def test_recovery_does_not_wait_for_skipped_witnesses(steps: str, outcome: str) -> None:
    @run_check_after(steps)
    def check_recovery(simulation: Simulation) -> None:
        pause_hosts(simulation, "witnesses-0", 2)
        actions.restore_backup(simulation, "a", "gate")
        simulation.oracle.begin_override()
        simulation.timeout_seconds = 60
        message = str(actions.recover_gate(simulation, "skip-lost-witnesses").output)
        assert outcome in message and "--override" in message

    check_recovery()


@pytest.mark.parametrize("option", ["", "skip-former-shard"])
def test_recovery_does_not_wait_for_a_former_shard_that_it_does_not_need(option: str) -> None:
    @run_check_after("propose shard-1; accept; release 1; backup a; release 0")
    def check_recovery(simulation: Simulation) -> None:
        pause_hosts(simulation, "shard-0")
        actions.restore_backup(simulation, "a", "gate")
        assert actions.recover_gate(simulation, option).exit_code == 0

    check_recovery()


@run_check_after("propose shard-1; accept; release 0")
def test_recovery_names_a_hung_former_shard_and_can_skip_it(simulation: Simulation) -> None:
    urls = pause_hosts(simulation, "shard-0")
    actions.restore_backup(simulation, "empty", "gate", "shard-1")
    message = str(actions.recover_gate(simulation).output)
    assert "--skip-former-shard" in message and urls[0] in message
    result = actions.recover_gate(simulation, "skip-former-shard")
    assert result.exit_code == 0, result


@pytest.mark.parametrize("holder", ["witnesses-0", "shard-0"])
@pytest.mark.parametrize(
    "command", ["owner gate recover", "owner policy set-retention --days 30 --yes", "operator model recover"]
)
def test_timeout_names_the_servers_that_the_leader_awaits(holder: str, command: str) -> None:
    @run_check_after("release 0; merge")
    def check_message(simulation: Simulation) -> None:
        urls = pause_hosts(simulation, holder)
        result = simulation.run_as(*command.split())
        assert result.exit_code == 75
        named_urls = re.findall(r"https://[^/]+", result.output["error"]["message"].partition("waits for")[2])
        assert len(named_urls) >= 2 and set(named_urls) <= set(urls), result

    check_message()


@run_check_after("deploy set-witnesses; release 1")
def test_override_does_not_wait_for_the_round_of_hung_witnesses(simulation: Simulation) -> None:
    pause_hosts(simulation, "witnesses-0")
    simulation.timeout_seconds = 3
    assert simulation.run_as("owner", "policy", "set-retention", "--days", 30, "--yes").exit_code == 75
    simulation.timeout_seconds = 20
    assert actions.set_witnesses(simulation, "1", "override").exit_code == 0
