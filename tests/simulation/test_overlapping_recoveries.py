"""A second recovery runs between the refill and the successor of the first."""

from egressgate.api.gate import ChainRecoveryRequest
from egressgate.gate.recovery import facts, refill
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho


def test_successor_charges_the_branch_of_a_shard_that_another_recovery_skipped(monkeypatch) -> None:
    @run_check_after(
        "backup a; release 0; release 1; backup b; restore a gate witnesses shard-0; propose shard-1; "
        "accept; wait 1; backup c; down shard-1; release 4; restore c gate; restore b shard-0; up"
    )
    def check_charges(simulation: Simulation) -> None:
        read_facts = facts.read_facts

        async def read_after_other_recovery(log, query):
            monkeypatch.setattr(facts, "read_facts", read_facts)
            actions.stop_hosts(simulation, "shard-0")
            await refill.recover_from_chain(log, ChainRecoveryRequest(skips_former_shard=True))
            return await read_facts(log, query)

        monkeypatch.setattr(facts, "read_facts", read_after_other_recovery)
        result = actions.recover_gate(simulation)
        assert result.output.get("successor"), result
        assert facts.read_facts is read_facts
        assert actions.recover_gate(simulation).output["successor"] is None
        check_lifetime_spend(simulation, compute_sent_rho(simulation))

    check_charges()
