"""A replica that has not reported its features is neither upgraded nor outdated, and prevents no stop."""

from unittest.mock import patch

import msgspec
import pytest

from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.ledger.commands import ActivateFormat
from egressgate.owner.recovery.command import recover_log, restore_stop_before_refill
from egressgate.owner.stop import submit_stop
from egressgate.signedlog.features import FeatureNegotiator
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_owner_recovery import restore_hosts, simulate_owner
from tests.unit.gate.test_policy_version import create_releaser, release_window
from tests.unit.gate.test_stop import DELIVERED, REFUSED, stop_releases


async def empty_gates_and_stop_follower(site: SimulatedSite) -> Host:
    """Return a follower that stopped after the election, before it answered a feature probe."""
    with patch.object(FeatureNegotiator, "_handle_probe", side_effect=UnavailableError("no reply")):
        restore_hosts(site.gates)  # Each replica binds the patch.
        await wait_until(lambda: site.find_leader() and all(map(is_verified, site.gates)))
    followers = [host for host in site.gates if host is not site.find_leader()]
    followers[0].kill_process()
    followers[1].start_process()
    return followers[0]


def is_verified(host: Host) -> bool:
    return host.program.log._node.is_verified


@simulate_owner
async def test_recovery_repeats_the_stop_while_a_replica_is_silent(site, session) -> None:
    for host in site.witnesses:
        host.kill_process()
    await submit_stop(session)
    await empty_gates_and_stop_follower(site)
    for host in site.witnesses:
        host.start_process()
    assert await restore_stop_before_refill(session)
    await recover_log(session)
    assert list_statuses(await site.release_window()) == REFUSED


@simulate_site()
async def test_releaser_repeats_the_stop_while_a_replica_is_silent(site: SimulatedSite) -> None:
    releaser = create_releaser(site)
    await stop_releases(site)
    assert await release_window(site, releaser) == REFUSED
    await empty_gates_and_stop_follower(site)
    await site.refill_log()
    assert await release_window(site, releaser) == REFUSED


@simulate_owner
async def test_successor_waits_for_a_silent_replica_and_names_it(site, session) -> None:
    assert list_statuses(await site.release_window()) == DELIVERED
    restore_hosts(site.shards)
    follower = await empty_gates_and_stop_follower(site)
    with pytest.raises(UnavailableError, match=f"member {site.gates.index(follower)} has not answered"):
        await recover_log(session.limit_time(30))
    restore_hosts([follower])
    assert (await recover_log(session)).successor is not None


def test_only_a_report_without_the_feature_demands_an_upgrade() -> None:
    handle_probe = FeatureNegotiator._handle_probe

    async def handle_probe_by_version(self: FeatureNegotiator, *arguments) -> bytes:
        if self._replica.node.member_id == 2:
            return msgspec.msgpack.encode(["format-2"])
        return await handle_probe(self, *arguments)

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        assert site.find_leader() is not site.gates[2]
        with pytest.raises(UpgradeNeededError, match="member 2 is not"):
            await site.submit_action(ActivateFormat(format=3))
        site.gates[2].kill_process()
        with pytest.raises(UnavailableError, match="member 2 has not answered"):
            await site.submit_action(ActivateFormat(format=3), timeout_seconds=10)
        assert (await site.fetch_ledger()).log_format == 1
        assert list_statuses(await site.release_window()) == DELIVERED

    with patch.object(FeatureNegotiator, "_handle_probe", handle_probe_by_version):
        run_scenario()
