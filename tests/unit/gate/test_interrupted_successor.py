"""A second restore between the start of a successor log and the report of `gate recover`."""

from unittest import mock

from egressgate.owner.recovery import command as recovery
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


@simulate_owner
async def test_recovery_repeats_if_the_gate_loses_the_successor_before_the_report(site, session):
    kill_hosts(site.shards)
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    restore_hosts(site.gates)
    start_hosts(site.shards)
    start_successor, pending_restores = recovery.start_successor, [site.gates]

    async def start_and_restore(*arguments) -> None:
        await start_successor(*arguments)
        if pending_restores:
            restore_hosts(pending_restores.pop())

    with mock.patch.object(recovery, "start_successor", start_and_restore):
        result = await recovery.recover_log(session)
    ledger = await site.fetch_ledger()
    assert result.successor.origin == ledger.chain.roster.origin
    assert ledger.is_paused and ledger.chain.roster.generation > 0
