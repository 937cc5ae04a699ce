"""Known issues of a request that overlaps a recovery of the gate."""

import contextlib

import pytest

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.errors import UnavailableError
from egressgate.owner.evidence import Evidence
from egressgate.owner.recovery import recover_log
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_owner_recovery import kill_hosts, restore_hosts, simulate_owner, start_hosts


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


@mark_known_issue("journal/bugs/overlapping_recoveries_share_options.md")
@simulate_owner
async def test_recovery_keeps_its_options_beside_another(site, session):
    async def request_plain_recovery(*_):
        with contextlib.suppress(UnavailableError):
            await session.limit_time(30).call_endpoint(gate.RECOVER, Empty())
        return []

    kill_hosts(site.shards)
    await site.release_window()
    kill_hosts(site.witnesses[:2])
    restore_hosts(site.gates)
    start_hosts(site.shards)
    evidence = Evidence(list_merged_charges=request_plain_recovery)  # It is called after the refill.
    with pytest.raises(UnavailableError) as error:
        await recover_log(session.limit_time(90), skips_lost_witnesses=True, evidence=evidence)
    require_promise(str(error.value).startswith("the successor log has started"), error.value)
