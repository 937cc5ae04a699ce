"""A second recovery runs between the refill and the successor of the first."""

from egressgate.api.gate import ChainRecoveryRequest
from egressgate.gate.recovery import refill, successor
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation


def test_successor_charges_the_branch_of_a_shard_that_another_recovery_skipped(monkeypatch) -> None:
    @run_check_after(
        "backup a; release 0; release 1; backup b; restore a gate witnesses shard-0; propose shard-1; "
        "accept; wait 1; backup c; down shard-1; release 4; restore c gate; restore b shard-0; up"
    )
    def check_charges(simulation: Simulation) -> None:
        read_predecessor, predecessors = successor.read_predecessor, []

        async def read_after_other_recovery(log, *arguments):
            predecessors.append(await read_predecessor(log, *arguments))
            actions.stop_hosts(simulation, "shard-0")
            await refill.recover_from_chain(log, ChainRecoveryRequest(skips_former_shard=True))
            predecessors.append(await read_predecessor(log, *arguments))
            return predecessors[-1]

        monkeypatch.setattr(successor, "read_predecessor", read_after_other_recovery)
        assert actions.recover_gate(simulation).output["successor"]
        assert any(charge.rho for charge in predecessors[0].branch_charges)
        assert predecessors[-1].branch_charges == predecessors[0].branch_charges

    check_charges()
