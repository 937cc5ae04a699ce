"""A gate whose site has used its quota retries slowly, and still delivers a change of its roster."""

import asyncio
import random
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api.shard import DELIVER, READ_MIRROR, MirrorPage, MirrorReadRequest
from egressgate.errors import AuthorizationError
from egressgate.gate import delivery
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan
from egressgate.shard import replica
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import MAX_PAUSE_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.support.site_log import derive_key
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import replace_replica_keys, take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    move_to_new_shard,
    open_session,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
    start_new_shard,
)


@pytest.fixture(autouse=True)
def set_small_quota(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(replica, "DEFAULT_SITE_QUOTA_MIB", 1)


async def exceed_quota(site: SimulatedSite) -> None:
    plan = site.keys.ledger.plan
    for _ in range(3):
        await site.submit_action(ApprovePlan(plan_sha256=compute_digest(plan)), payload=plan)
        await asyncio.sleep(1)
    assert list_statuses(await site.release_window()) == ["logged"] * 2


def list_mirrored_epochs(site: SimulatedSite) -> list[int]:
    origin = site.keys.ledger.chain.enrolment.origin
    return [host.program.replica.store.get_snapshot(origin).chain.roster.epoch for host in site.shards]


@simulate_owner
async def test_shard_stores_a_rotation_but_no_later_release(site, session):
    await exceed_quota(site)
    await change_roster(site, session, auditor_keys=(derive_key("replacement").verifier.encode(),))
    await asyncio.sleep(2)
    assert list_mirrored_epochs(site) == [1] * 3
    assert list_statuses(await site.release_window(1)) == ["logged"] * 2


@pytest.mark.parametrize("event", ["none", "move", "restart", "outage", "empty disk", "stopped replica"])
@mock.patch.object(delivery, "MAX_RANGE_BYTES", 1)  # A backlog of real size takes many deliveries.
def test_shard_refuses_a_key_that_is_rotated_after_a_backlog_of_twice_the_quota(
    tmp_path: Path, event: str
) -> None:
    @simulate_owner
    async def run_scenario(site, session):
        chain, old_key, new_key = site.keys.ledger.chain, site.keys.auditor_key, derive_key("replacement")
        mirror, request = (
            chain.enrolment.mirror,
            MirrorReadRequest(roster_notes=chain.notes, generation=0, start=0),
        )

        async def read_page(url: str, key: SigningKey) -> MirrorPage:
            credentials = Credentials(key, mirror.shard, parse_verifier_key(mirror.key), random.Random(0))
            return await call_endpoint(
                site.world.create_client("auditor", None), url, READ_MIRROR, request, 5, credentials
            )

        for _ in range(4):
            await exceed_quota(site)
        assert (await read_page(mirror.urls[0], old_key)).leaves
        if event == "stopped replica":
            site.shards[0].kill_process()
        if event == "move":
            replica.DEFAULT_SITE_QUOTA_MIB = 100  # Only the new shard starts with it.
            await move_to_new_shard(site, session)
        await change_roster(site, session, auditor_keys=(new_key.verifier.encode(),))
        await asyncio.sleep(MAX_PAUSE_SECONDS)
        for host in site.gates if event in ("outage", "empty disk", "stopped replica") else ():
            host.kill_process()
        if event == "stopped replica":
            site.shards[0].start_process()
        for host in site.shards[:1] if event == "empty disk" else ():
            host.restore_backup(EMPTY_BACKUP)
            host.start_process()
        for host in site.shards if event in ("restart", "outage") else ():
            host.kill_process()
            host.start_process()
        await asyncio.sleep(2 * MAX_PAUSE_SECONDS)
        assert list_mirrored_epochs(site) == [2 if event == "move" else 1] * 3
        for url in mirror.urls:
            with pytest.raises(AuthorizationError, match=r"not a current key|not enrolled"):
                await read_page(url, old_key)
        if event != "move":
            request = replace(request, roster_notes=session.archive.read_chain().notes)
            assert (await read_page(mirror.urls[0], new_key)).leaves

    run_scenario(tmp_path)


@simulate_owner
async def test_former_shard_stores_the_move(site, session):
    await exceed_quota(site)
    await move_to_new_shard(site, session)
    await asyncio.sleep(10)
    assert list_mirrored_epochs(site) == [1] * 3


@simulate_owner
async def test_restored_former_shard_gets_the_rosters_again(site, session):
    backups = take_backups(site.shards)
    await move_to_new_shard(site, session)
    await asyncio.sleep(10)
    assert list_mirrored_epochs(site) == [1] * 3
    restore_hosts(site.shards, backups)
    await asyncio.sleep(1800)
    assert list_mirrored_epochs(site) == [1] * 3


@simulate_owner
async def test_former_shard_gets_a_move_that_a_successor_overtakes(site, session):
    kill_hosts(site.shards)
    new_hosts, enrolment = start_new_shard(site)
    kill_hosts(new_hosts)
    await change_roster(site, session, enrolment=enrolment)
    backups = take_backups(site.gates)
    assert list_statuses(await site.release_window()) == ["logged"] * 2
    await site.restore_gates(backups)
    start_hosts(new_hosts)
    assert (await recover_site(site, session, skips_former_shard=True)).successor is not None
    start_hosts(site.shards)
    await asyncio.sleep(MAX_PAUSE_SECONDS)
    assert list_mirrored_epochs(site) == [2] * 3


@pytest.mark.parametrize("has_current_keys", [True, False])
@mock.patch.object(delivery, "MAX_RANGE_BYTES", 1)
def test_site_that_is_restored_from_before_an_undelivered_rotation_recovers_with_its_current_keys(
    tmp_path: Path, has_current_keys: bool
) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site):
        hosts, old_keys = site.gates + site.witnesses, site.keys.replica_keys.copy()
        session, backups = open_session(site, tmp_path), take_backups(hosts)
        for _ in range(4):
            await exceed_quota(site)
        await replace_replica_keys(site, member_count=3)
        await asyncio.sleep(2)
        if not has_current_keys:
            site.keys.replica_keys = old_keys
        restore_hosts(hosts, backups)
        if has_current_keys:  # Only the shard has the rotation, and the successor keeps it.
            assert (await recover_site(site, session)).successor is not None
            assert (await site.fetch_ledger()).chain.roster.epoch == 2
        else:
            with pytest.raises(AuthorizationError, match="not a current key"):
                await recover_site(site, session)

    run_scenario()


@simulate_site()
async def test_refused_range_is_sent_once_a_minute_until_the_quota_is_raised(site):
    await exceed_quota(site)
    await asyncio.sleep(MAX_PAUSE_SECONDS)
    site.sent_paths.clear()
    await asyncio.sleep(MAX_PAUSE_SECONDS)
    assert site.sent_paths.count(DELIVER.path) == len(site.shards)
    replica.DEFAULT_SITE_QUOTA_MIB = 2
    for host in site.shards:
        host.kill_process()
        host.start_process()
    await asyncio.sleep(MAX_PAUSE_SECONDS)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
