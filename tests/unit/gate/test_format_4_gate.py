"""What a gate adds to its releases in log format 4, and what it refuses there."""

import struct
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


def test_replay_digests_depend_on_the_random_source_and_not_on_the_totals() -> None:
    def release_totals(random_seed: int, total: int) -> list[dict[str, str]]:
        entries = []

        @simulate_site(log_format=4)
        async def run_release(site: SimulatedSite) -> None:
            site.find_leader().program.log.environment.random.seed(random_seed)
            charges = site.schedule.charges
            totals = {name: struct.pack("<q", total) * charge.value_count for name, charge in charges.items()}
            entries.extend(
                msgspec.json.decode(each.entry) for each in await site.release_window(totals=totals)
            )

        run_release()
        return entries

    runs = [release_totals(1, 0), release_totals(1, 1), release_totals(1, -(2**50)), release_totals(2, 0)]
    digests = [[entry["replay_sha256"] for entry in entries] for entries in runs]
    assert len({entry["payload_sha256"] for entries in runs for entry in entries}) == 8
    assert digests[0] == digests[1] == digests[2] and set(digests[0]).isdisjoint(digests[3])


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
