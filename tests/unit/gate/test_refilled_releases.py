"""What a gate's refill logs of a file that the shard has received and erased."""

import asyncio

from egressgate.ledger.commands import Erase
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.gate.site import simulate_site
from tests.unit.gate.test_file_statuses import WIDE_PLAN_TOML, send_release
from tests.unit.gate.test_owner_recovery import kill_hosts


@mark_known_issue("log format 3 has no entry for an erased file that the site no longer has")
@simulate_site(plan_toml=WIDE_PLAN_TOML, log_format=3)
async def test_refill_logs_no_loss_of_an_erased_file(site):
    assert await send_release(site, site.build_request(1)) == ["delivered"] * 2
    await site.submit_action(Erase())
    await asyncio.sleep(60)
    kill_hosts(site.gates)
    await site.restore_gates([EMPTY_BACKUP] * len(site.gates))
    await site.refill_log()
    await asyncio.sleep(60)
    (leaf,) = (log := site.find_leader().program.log).store.files.leaves
    require_promise(not log.is_payload_lost(leaf.generation, leaf.leaf_index), leaf)
