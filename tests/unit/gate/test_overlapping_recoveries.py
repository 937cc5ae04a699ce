"""Two runs of `gate recover` from different copies of the owner's directory."""

import contextlib
from unittest.mock import AsyncMock

import pytest

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import UnavailableError
from egressgate.owner.recovery import RecoverySettings, recover_log
from egressgate.owner.recovery.evidence import Evidence, ModelLogClaims
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


@simulate_owner
async def test_recovery_keeps_its_options_beside_another(site, session):
    async def request_plain_recovery(*_):
        with contextlib.suppress(UnavailableError):
            await session.limit_time(30).call_endpoint(gate.RECOVER_FROM_CHAIN, gate.ChainRecoveryRequest())
        return ModelLogClaims()

    kill_hosts(site.shards)
    await site.release_window()
    kill_hosts(site.witnesses[:2])
    restore_hosts(site.gates)
    start_hosts(site.shards)
    evidence = Evidence(fetch_claims=request_plain_recovery)  # It is called after the refill.
    with pytest.raises(UnavailableError, match=r"^the successor log has started"):
        await recover_log(
            session.limit_time(90),
            RecoverySettings(skips_lost_witnesses=True),
            AsyncMock(return_value=evidence),
        )


@simulate_owner
async def test_plain_recovery_needs_a_quorum_beside_one_that_skips_it(site, session):
    async def request_skipping_recovery(*_):
        kill_hosts(site.witnesses[:2])
        request = gate.ChainRecoveryRequest(skips_lost_witnesses=True)
        await session.call_endpoint(gate.RECOVER_FROM_CHAIN, request)
        return ModelLogClaims()

    kill_hosts(site.shards)
    await site.release_window()
    restore_hosts(site.gates)
    start_hosts(site.shards)
    read_evidence = AsyncMock(return_value=Evidence(fetch_claims=request_skipping_recovery))
    recovery = await recover_log(session.limit_time(90), read_evidence=read_evidence)
    assert "retry when a witness quorum answers" in recovery.unfinished_reason
    assert (await session.call_endpoint(gate.GET_POLICY, Empty())).ledger.chain.roster.generation == 0
