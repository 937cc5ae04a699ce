"""Known issues of a request that overlaps a recovery of the gate."""

from egressgate.api import gate
from egressgate.api.log import Empty
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, simulate_site


@mark_known_issue("journal/bugs/own_release_is_duplicate_after_refill.md")
@simulate_site()
async def test_retry_of_one_call_is_no_duplicate_after_a_refill(site: SimulatedSite) -> None:
    request = site.build_request()
    await site.call_gate("releaser", gate.RELEASE, request)  # The releaser does not receive this reply.
    for host in site.gates:
        host.kill_process()
    await site.restore_gates([EMPTY_BACKUP] * len(site.gates))
    await site.call_gate("owner", gate.RECOVER, Empty())
    outcomes = (await site.call_gate("releaser", gate.RELEASE, request)).outcomes
    assert {each.status for each in outcomes} == {"delivered"}
    require_promise(not any(each.is_duplicate for each in outcomes), outcomes)
