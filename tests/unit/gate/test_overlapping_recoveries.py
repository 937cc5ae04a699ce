"""Two runs of `gate recover` from different copies of the owner's directory."""

import contextlib

import pytest

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import UnavailableError
from egressgate.owner.recovery import recover_log
from egressgate.owner.recovery.evidence import Evidence
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


@simulate_owner
async def test_recovery_keeps_its_options_beside_another(site, session):
    async def request_plain_recovery(*_):
        with contextlib.suppress(UnavailableError):
            await session.limit_time(30).call_endpoint(gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest())
        return []

    kill_hosts(site.shards)
    await site.release_window()
    kill_hosts(site.witnesses[:2])
    restore_hosts(site.gates)
    start_hosts(site.shards)
    evidence = Evidence(list_merged_charges=request_plain_recovery)  # It is called after the refill.
    with pytest.raises(UnavailableError, match=r"^the successor log has started"):
        await recover_log(session.limit_time(90), skips_lost_witnesses=True, evidence=evidence)


@simulate_owner
async def test_plain_recovery_needs_a_quorum_beside_one_that_skips_it(site, session):
    async def request_skipping_recovery(*_):
        kill_hosts(site.witnesses[:2])
        request = gate.ChainRecoveryRequest(skips_lost_witnesses=True)
        await session.call_endpoint(gate.RECOVER_FROM_CHAIN, request)
        return []

    kill_hosts(site.shards)
    await site.release_window()
    restore_hosts(site.gates)
    start_hosts(site.shards)
    with pytest.raises(UnavailableError, match="no witness quorum listed its trees"):
        await recover_log(
            session.limit_time(90), evidence=Evidence(list_merged_charges=request_skipping_recovery)
        )
    assert (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger.chain.roster.generation == 0
