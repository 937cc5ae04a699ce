"""A rolling upgrade from 0.5.0, whose leaders commit no restore check. One test is expected to fail."""

from unittest import mock

import pytest

from egressgate.signedlog.restore_check import RestoreCheck
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite
from tests.unit.gate.test_payload_replication import start_release

KNOWN_ISSUE = mark_known_issue("after a reboot of most replicas, the restore check needs every member")


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=KNOWN_ISSUE)])
def test_upgraded_gate_without_a_release_survives_the_loss_of_its_leader(is_rebooted: bool) -> None:
    async def run_scenario() -> None:
        site = SimulatedSite()
        with mock.patch.object(RestoreCheck, "_has_unchecked_election", return_value=False):  # As in 0.5.0.
            await site.start_hosts()
            if is_rebooted:
                for host in site.gates:
                    host.cut_power()
                    host.start_process()
                await wait_until(lambda: site.find_leader() is not None)
                await site.fetch_ledger()
                await wait_until(lambda: all(host.program.is_ready() for host in site.gates))
        site.find_leader().kill_process()
        await wait_until(lambda: site.find_leader() is not None)
        await start_release(site)
        log = site.find_leader().program.log
        require_promise(log.store.state.released_queries, log.restore_check.delay_reason)

    run_simulation(run_scenario())
