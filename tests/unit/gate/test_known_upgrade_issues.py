"""An open bug of a rolling upgrade. The test asserts the promised behaviour, and is expected to fail."""

from unittest import mock

from egressgate.signedlog.restore_check import RestoreCheck
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite
from tests.unit.gate.test_payload_replication import start_release


@mark_known_issue(
    "a leader of 0.5.0 commits no restore check, and the next leader needs every member for one"
)
def test_upgraded_gate_without_a_release_survives_the_loss_of_its_leader() -> None:
    async def run_scenario() -> None:
        site = SimulatedSite()
        with mock.patch.object(RestoreCheck, "_has_unchecked_election", return_value=False):  # As in 0.5.0.
            await site.start_hosts()
        site.find_leader().kill_process()
        await wait_until(lambda: site.find_leader() is not None)
        await start_release(site)
        log = site.find_leader().program.log
        require_promise(log.store.state.released_queries, log.restore_check.delay_reason)

    run_simulation(run_scenario())
