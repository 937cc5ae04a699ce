"""What a gate adds to its releases in log format 4, and what it refuses there."""

from unittest import mock

import msgspec
import pytest

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.policy_version import _FORMAT_3_HEADERS, PolicyVersion
from egressgate.errors import RefusedError, UpgradeNeededError
from egressgate.ledger.commands import ActivateFormat
from tests.support.site_log import SiteLogBuilder
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site


@simulate_site(log_format=3)
async def test_each_release_has_its_own_replay_digest_after_the_activation(site: SimulatedSite) -> None:
    assert not any(b"replay_sha256" in outcome.entry for outcome in await site.release_window(2))
    await site.submit_action(ActivateFormat(format=4))
    outcomes = await site.release_window(1) + await site.release_window(0)
    assert list_statuses(outcomes) == ["delivered"] * 4
    assert len({msgspec.json.decode(outcome.entry)["replay_sha256"] for outcome in outcomes}) == 4


@simulate_site(log_format=3)
async def test_releaser_of_0_6_0_is_told_to_upgrade_before_any_charge(site: SimulatedSite) -> None:
    build_headers = PolicyVersion.build_headers
    with mock.patch.object(
        PolicyVersion, "build_headers", lambda self: build_headers(self) | _FORMAT_3_HEADERS
    ):
        assert list_statuses(await site.release_window(1)) == ["delivered"] * 2
        await site.submit_action(ActivateFormat(format=4))
        rho_spent = (await site.fetch_ledger()).period.rho_spent
        with pytest.raises(UpgradeNeededError, match="format 4"):
            await site.release_window()
    assert (await site.fetch_ledger()).period.rho_spent == rho_spent


@simulate_site(log_format=4)
async def test_roster_with_more_replicas_than_members_is_refused(site: SimulatedSite) -> None:
    replicas = SiteLogBuilder(replica_count=5).ledger.chain.roster.replicas
    with pytest.raises(RefusedError, match="5 replicas, and this gate has 3"):
        await site.call_gate(
            "owner", CHANGE_ROSTER, RosterChange(roster=site.keys.sign_roster(replicas=replicas))
        )
