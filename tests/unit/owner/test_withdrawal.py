"""A withdrawal accepts the query names of every generation, and no others."""

from pathlib import Path

import pytest

from egressgate.errors import NotFoundError
from egressgate.ledger.commands import Withdraw
from egressgate.owner.policy import build_approval
from egressgate.owner.session import submit_action
from egressgate.owner.withdrawal import submit_withdrawal
from egressgate.privacy.plan import parse_plan_toml
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    open_session,
    recover_site,
    restore_hosts,
    start_hosts,
)


def test_successor_refuses_a_misspelt_query_and_accepts_one_of_its_predecessor(tmp_path: Path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        await site.release_window()
        kill_hosts(site.shards)
        renamed_plan = parse_plan_toml(PLAN_TOML.replace(b'"tasks"', b'"contracts"'))
        await submit_action(session, await site.fetch_ledger(), *build_approval(renamed_plan))
        restore_hosts(site.gates)
        start_hosts(site.shards)
        assert (await recover_site(site, session)).successor is not None
        await submit_action(session, await site.fetch_ledger(), *build_approval(renamed_plan))

        size = (await site.fetch_ledger()).size
        with pytest.raises(NotFoundError, match=r"has the query taks$"):
            await submit_withdrawal(session, Withdraw(queries=("tasks", "taks")))
        assert (await submit_withdrawal(session, Withdraw(queries=("tasks",)))).index == size

    run_scenario()
