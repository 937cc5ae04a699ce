"""A replica that missed a key rotation."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.errors import AuthorizationError
from egressgate.ledger.roster import Replica
from egressgate.owner.recovery import build_next_roster
from egressgate.signedlog.keyring import Keyring
from egressgate.tlog.keys import KeyType
from egressgate.transport.config import load_signing_keys
from tests.support.site_log import derive_key
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import replace_replica_keys


def withhold_new_keys(site: SimulatedSite, *member_ids: int) -> None:
    for member_id in member_ids:
        keyring = site.gates[member_id].program.log._replica.keyring
        keyring._load_keys = keyring._load_keys().copy


async def rotate_log_key(site: SimulatedSite) -> None:
    site.keys.log_key = derive_key("replacement").rename_key(site.keys.log_key.verifier.name)
    change = RosterChange(roster=site.keys.sign_roster(log_key=site.keys.log_key.verifier.encode()))
    await site.call_gate("owner", CHANGE_ROSTER, change)


@simulate_site()
async def test_leader_without_the_log_key_transfers_to_a_replica_that_has_it(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0, 1)
    await rotate_log_key(site)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
    assert site.find_leader() is site.gates[2]
    assert [host.program.is_ready() for host in site.gates] == [False, False, True]


@simulate_site()
async def test_leader_without_its_replica_key_transfers(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0)
    await replace_replica_keys(site, member_count=1)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_key_that_no_replica_has_causes_no_election(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0, 1, 2)
    (error,) = await asyncio.gather(rotate_log_key(site), return_exceptions=True)
    assert "lacks the log key" in str(error)
    assert site.gates[0].program.log._replica.node.term == 1
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_hung_follower_does_not_count_as_having_the_log_key(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0, 1, 2)
    site.gates[2].process.pause()
    await asyncio.gather(rotate_log_key(site), return_exceptions=True)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_rotation_does_not_wait_for_a_hung_follower(site: SimulatedSite) -> None:
    site.gates[2].process.pause()
    async with asyncio.timeout(1):
        await rotate_log_key(site)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_key_check_does_not_call_a_member_without_a_link(site: SimulatedSite) -> None:
    """The majority needs member 2, which may be a replacement that has its key."""
    withhold_new_keys(site, 1)
    site.gates[2].kill_process()
    replica = site.gates[0].program.log._replica
    replica.node.has_link = lambda member_id: member_id != 2  # A simulated link outlives its process.
    roster = (await site.fetch_ledger()).chain.roster
    replacement = Replica(derive_key("replacement-1", KeyType.COSIGNATURE).verifier.encode(), serial=1)
    next_roster = replace(roster, replicas=(roster.replicas[0], replacement, roster.replicas[2]))
    async with asyncio.timeout(1):
        await replica.key_check.require_roster_keys(roster, next_roster)


@simulate_site()
async def test_replica_keys_that_a_majority_lacks_are_not_logged(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0, 1)
    (error,) = await asyncio.gather(replace_replica_keys(site, member_count=2), return_exceptions=True)
    assert "members 0, 1 lacks their replica keys" in str(error)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2


@simulate_site()
async def test_replica_is_revoked_although_no_member_has_the_unchanged_log_key(site: SimulatedSite) -> None:
    withhold_new_keys(site, 1, 2)
    await rotate_log_key(site)
    site.gates[0].program.log._replica.keyring.find_key = lambda _: None
    chain = (await site.fetch_ledger()).chain
    replacement = Replica(derive_key("replacement-0", KeyType.COSIGNATURE).verifier.encode(), serial=1)
    roster = build_next_roster(chain, replicas=(replacement, *chain.roster.replicas[1:]))
    change = RosterChange(roster=roster.sign_note(site.keys.owner_key))
    await asyncio.gather(site.call_gate("owner", CHANGE_ROSTER, change), return_exceptions=True)
    assert (await site.fetch_ledger()).chain.roster == roster


@simulate_site()
async def test_unverified_follower_gets_no_leadership(site: SimulatedSite) -> None:
    withhold_new_keys(site, 0, 2)
    site.gates[1].program.log._replica.key_check._node = SimpleNamespace(is_verified=False, member_id=1)
    (error,) = await asyncio.gather(rotate_log_key(site), return_exceptions=True)
    assert site.gates[0].program.log._replica.node.term == 1
    assert "lacks the log key" in str(error)


def test_incomplete_key_file_counts_as_missing_until_it_is_complete(tmp_path: Path, caplog) -> None:
    (tmp_path / "replica-0.key").write_text(derive_key("replica", KeyType.COSIGNATURE).encode())
    keyring, key = Keyring(lambda: load_signing_keys(tmp_path)), derive_key("log")
    (tmp_path / "log-1.key").touch()
    assert [keyring.find_key(key.verifier.encode()) for _ in range(2)] == [None, None]
    assert caplog.text.count("log-1.key does not contain a signing key") == 1
    (tmp_path / "log-1.key").write_text(key.encode())
    assert keyring.find_key(key.verifier.encode()) is not None


@simulate_site()
async def test_refusal_under_an_outdated_roster_does_not_disable_the_current_key(site: SimulatedSite) -> None:
    former_chain = (await site.fetch_ledger()).chain
    for host in site.shards:
        host.kill_process()
    await replace_replica_keys(site, 3)
    site.find_leader().kill_process()
    follower, other_follower = (host for host in site.gates if host.is_running)
    other_follower.kill_process()  # No leader delivers the new roster.
    for host in site.shards:
        host.start_process()
    await asyncio.sleep(5)
    replica = follower.program.log._replica
    member_id = replica.node.member_id
    # Under `former_chain`, the keyring falls back to the newest key, as it does without the named key's file.
    find_key, former_vkey = replica.keyring.find_key, former_chain.roster.replicas[member_id].key
    replica.keyring.find_key = lambda vkey: None if vkey == former_vkey else find_key(vkey)
    assert find_key(site.keys.replica_keys[member_id].verifier.encode())
    with pytest.raises(AuthorizationError):
        await replica.outbound.fetch_mirror_head(0, former_chain)
    assert (await replica.outbound.fetch_mirror_head(0, replica.store.state.chain)).size == 4
