"""`gate recover` after restores across a roster change."""

import pytest

from egressgate.signedlog.mirror_copy import MirrorCopier
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.refill import Refiller
from tests.simulation.admin import actions, vendor_credentials  # noqa: F401 (it registers actions)
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.schedule import draw_steps, run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import parse_steps
from tests.simulation.runtime.loop import wait_until


def require_recovery(simulation: Simulation) -> None:
    result = actions.recover_gate(simulation)
    assert result.exit_code == 0, result
    actions.restart_hosts(simulation, "gate")
    result = actions.resume_releases(simulation)
    assert result.exit_code == 0, result


@pytest.mark.parametrize(
    ("seed", "steps"),
    [
        (
            11002319,
            "deploy node-backup; deploy own-witness; deploy format-1; backup b0; rotate-log; backup b1; "
            "restore b0 witnesses shard-0 owner gate; down@17 shard-0 123; revoke-releaser; down gate; "
            "restore b1 witnesses; resume-change",
        ),
        (
            11016994,
            "backup b0; replace 0; skip-days 45; rotate-replicas 12; backup b3; "
            "restore b0 gate witnesses shard-0; rotate-replicas 01; restore b3 gate",
        ),
        (11003499, None),
    ],
    ids=["roster-fork", "unlogged-roster", "former-shard"],
)
def test_gate_recovers_after_restores_across_a_roster_change(seed: int, steps: str | None) -> None:
    assert run_steps(seed, parse_steps(steps) if steps else draw_steps(seed)).counts["successors"]


@pytest.mark.parametrize(
    ("owner_type", "method_name"),
    [
        (MirrorCopier, "copy_generation"),
        (Outbound, "fetch_known_checkpoints"),
        (Refiller, "_inspect_with_each_key"),
    ],
)
def test_shard_can_show_another_branch_at_any_request(
    monkeypatch, owner_type: type, method_name: str
) -> None:
    """A shard's majority can copy the branch from its third replica at any time."""

    @run_check_after(
        "deploy format-1; backup a; revoke-releaser; backup shard-branch; "
        "restore a gate witnesses shard-0 owner; rotate-log; release 0; down gate; restore a gate shard-0"
    )
    def check_recovery(simulation: Simulation) -> None:
        method, shard_hosts = getattr(owner_type, method_name), simulation.cluster.list_hosts("shard-0")

        async def restore_shard_and_call(*arguments, **options):
            monkeypatch.setattr(owner_type, method_name, method)
            actions.restore_backup(simulation, "shard-branch", "shard-0")
            await wait_until(lambda: all(host.program.is_ready() for host in shard_hosts))
            return await method(*arguments, **options)

        monkeypatch.setattr(owner_type, method_name, restore_shard_and_call)
        require_recovery(simulation)
        assert getattr(owner_type, method_name) is method

    check_recovery()


@run_check_after(
    "backup a; replace 0; rotate-replicas 12; backup b; restore a gate witnesses shard-0; "
    "skip-days 45; release 0; restore b gate; wait 3"
)
def test_replaced_leader_yields_to_a_member_whose_former_key_the_shard_knows(simulation: Simulation) -> None:
    nodes = [host.program.log._node for host in simulation.cluster.list_hosts("gate")]
    if leader_id := nodes[0].leader_id:
        simulation.runner.run_coroutine(nodes[leader_id].transfer_leadership(0))
        actions.wait_seconds(simulation, "3")
    assert nodes[0].is_leader
    require_recovery(simulation)


@run_check_after(
    "backup a; propose shard-1; accept; restore a gate owner shard-0 witnesses; release 0; backup b; "
    "rotate-replicas 0; restore b gate owner shard-0"
)
def test_former_shard_is_read_under_the_branch_that_revoked_the_gate_keys(simulation: Simulation) -> None:
    require_recovery(simulation)


@run_check_after(
    "backup a; down shard-0; release 0; restore a gate; up; recover; resume; wait 3; down witnesses; "
    "rotate-auditor"
)
def test_unwitnessed_roster_after_a_successor_costs_no_further_one(simulation: Simulation) -> None:
    simulation.run_as("owner", "policy", "show")  # It archives the committed roster.
    actions.restore_backup(simulation, "empty", "gate")
    actions.start_hosts(simulation)
    result = actions.recover_gate(simulation)
    assert (result.exit_code, result.output["successor"]) == (0, None), result.output
    roster = simulation.cluster.list_hosts("gate")[0].program.log.store.state.chain.roster
    assert (roster.generation, roster.epoch) == (1, 2)
