"""A branch that no witness quorum cosigned, held by one witness or by a backup of the gate."""

import asyncio
import contextlib
import datetime
import sqlite3
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import gate
from egressgate.errors import CorruptStateError, UnavailableError, VerificationError
from egressgate.ledger.commands import Pause, SetBudget
from egressgate.ledger.entries import format_release_key
from egressgate.ledger.roster import Replica
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery import build_next_roster, command, recover_log
from egressgate.owner.session import LogSession, fetch_current_ledger, submit_action
from egressgate.signedlog.store import LogStore
from egressgate.signedlog.witness_signing import WitnessClient
from egressgate.tlog.keys import KeyType
from egressgate.transport.interfaces import PeerIdentity
from egressgate.witness.registry import LogRegistry
from tests.support.site_log import START_DATE, derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import get_halt_reason, recover_with_successor, take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    open_session,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
)


@pytest.fixture(autouse=True)
def configure_witness_peers(monkeypatch: pytest.MonkeyPatch) -> None:
    initialize_registry = LogRegistry.__init__

    def initialize_with_peers(registry: LogRegistry, config, *arguments) -> None:
        names = (config.name[:-1] + str(index) for index in range(4))
        peer_urls = tuple(f"https://{name}.example" for name in names if name != config.name)
        initialize_registry(registry, replace(config, peer_urls=peer_urls), *arguments)

    monkeypatch.setattr(LogRegistry, "__init__", initialize_with_peers)


async def rotate_auditor_key(site: SimulatedSite, session: LogSession, name: str) -> None:
    await change_roster(site, session, auditor_keys=(derive_key(name).verifier.encode(),))


async def commit_unwitnessed_tail(site: SimulatedSite, session: LogSession, tail: str) -> None:
    """The caller has stopped a witness quorum."""
    if tail == "releases":
        assert list_statuses(await site.release_window(5)) == ["pending"] * 2
        return
    changes: dict[str, object] = {"auditor_keys": (derive_key("abandoned").verifier.encode(),)}
    if tail == "replica-keys":
        site.retired_keys = [derive_key(f"abandoned-{index}", KeyType.COSIGNATURE) for index in range(3)]
        changes = {"replicas": tuple(Replica(key.verifier.encode()) for key in site.retired_keys)}
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(change_roster(site, session, **changes), 10)


async def abandon_tail_at_one_witness(site: SimulatedSite, session: LogSession, tail: str) -> None:
    """Only `site.witnesses[3]`, which is down afterwards, has cosigned the tail that the gate has lost."""
    backups = take_backups(site.gates)
    kill_hosts(site.witnesses[:3])
    await commit_unwitnessed_tail(site, session, tail)
    assert get_witness_size(site, 3) > site.get_mirror_size()
    kill_hosts(site.witnesses[3:])
    restore_hosts(site.gates, backups)
    start_hosts(site.witnesses[:3])
    await asyncio.sleep(10)


def get_witness_size(site: SimulatedSite, index: int) -> int:
    record = site.witnesses[index].program._logs.get_record(site.keys.ledger.chain.enrolment.origin)
    return int(record.cosigned.splitlines()[1])


async def restart_gates(site: SimulatedSite) -> None:
    kill_hosts(site.gates)
    start_hosts(site.gates)
    await asyncio.sleep(10)


@pytest.mark.parametrize("tail", ["releases", "auditor-key", "replica-keys"])
def test_returning_witness_halts_nothing_and_rejoins_the_quorum(tmp_path: Path, tail: str) -> None:
    async def run_scenario(site: SimulatedSite) -> None:
        await abandon_tail_at_one_witness(site, session := open_session(site, tmp_path), tail)
        await rotate_auditor_key(site, session, "first")
        assert list_statuses(await site.release_window(3)) == ["delivered"] * 2
        start_hosts(site.witnesses[3:])
        await restart_gates(site)
        assert list_statuses(await site.release_window(2)) == ["delivered"] * 2
        await asyncio.sleep(10)
        kill_hosts(site.witnesses[:1])
        await rotate_auditor_key(site, session, "second")
        assert list_statuses(await site.release_window(1)) == ["delivered"] * 2
        assert site.witnesses[3].program.collect_metrics()["witness_conflicts"] == 0

    simulate_site()(run_scenario)()


@simulate_owner
async def test_longer_report_is_stale_after_a_later_checkpoint_of_a_smaller_tree(site, session) -> None:
    await abandon_tail_at_one_witness(site, session, "releases")
    await site.submit_action(SetBudget(epsilon="7", delta="1e-6"))
    start_hosts(site.witnesses[3:])
    await restart_gates(site)
    assert get_halt_reason(site) is None
    assert (get_witness_size(site, 0), get_witness_size(site, 3)) == (5, 6)  # It never moves back.
    assert list_statuses(await site.release_window(2)) == ["delivered"] * 2
    kill_hosts(site.witnesses[:1])
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2


@simulate_owner
async def test_abandoned_roster_that_nothing_replaces_halts_no_later_leader(site, session) -> None:
    await abandon_tail_at_one_witness(site, session, "auditor-key")
    assert list_statuses(await site.release_window(3)) == ["delivered"] * 2
    start_hosts(site.witnesses[3:])
    for age_days in (2, 1):
        await restart_gates(site)
        assert list_statuses(await site.release_window(age_days)) == ["delivered"] * 2


@simulate_owner
async def test_longer_report_halts_the_gate_until_a_later_checkpoint_exists(site, session) -> None:
    await abandon_tail_at_one_witness(site, session, "releases")
    start_hosts(site.witnesses[3:])
    await restart_gates(site)
    assert "a checkpoint of size 6" in str(get_halt_reason(site))


@simulate_owner
async def test_witness_keeps_a_roster_that_no_quorum_of_its_peers_has_replaced(site, session) -> None:
    chain, http = (
        session.archive.read_chain(),
        site.world.create_client("any", PeerIdentity("owner", "owner")),
    )

    async def add_roster(witness_index: int, key_name: str) -> None:
        roster = build_next_roster(chain, auditor_keys=(derive_key(key_name).verifier.encode(),))
        await send_endorsed_chain(
            http, site.witnesses[witness_index].url, (*chain.notes, roster.sign_note(site.keys.owner_key))
        )

    kill_hosts(site.gates)
    for witness_index, key_name in ((0, "second"), (1, "second"), (3, "first")):
        await add_roster(witness_index, key_name)
    with pytest.raises(VerificationError, match="roster-fork"):
        await add_roster(3, "second")
    await add_roster(2, "second")
    await add_roster(3, "second")


async def back_up_abandoned_tail(site: SimulatedSite, session: LogSession, tail: str) -> list:
    """Return the gates' backups with a tail that no witness has seen, and that the running gate has lost."""
    common_backups = take_backups(site.gates)
    kill_hosts(site.witnesses)
    await commit_unwitnessed_tail(site, session, tail)
    tail_backups = take_backups(site.gates)
    restore_hosts(site.gates, common_backups)
    start_hosts(site.witnesses)
    await asyncio.sleep(10)
    return tail_backups


@pytest.mark.parametrize("later_entries", ["releases", "roster", "successor", "roster-without-witnesses"])
@pytest.mark.parametrize("tail", ["releases", "auditor-key", "replica-keys"])
def test_refill_replaces_the_abandoned_tail_of_a_backup(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, tail: str, later_entries: str
) -> None:
    # That step adds entries: it stops a paused successor, and archives the backup's last roster.
    monkeypatch.setattr(command, "restore_stop_before_refill", mock.AsyncMock(return_value=False))

    async def run_scenario(site: SimulatedSite) -> None:
        backups = await back_up_abandoned_tail(site, session := open_session(site, tmp_path), tail)
        original = await site.release_window(5)
        assert list_statuses(original) == ["delivered"] * 2
        if later_entries == "successor":
            kill_hosts(site.shards)
            await site.release_window(4)
            restore_hosts(site.gates)
            start_hosts(site.shards)
            assert (await recover_site(site, session)).successor is not None
        elif later_entries != "releases":
            await rotate_auditor_key(site, session, "witnessed")
        await asyncio.sleep(10)
        expected_checkpoint = (await site.fetch_ledger()).build_checkpoint()
        restore_hosts(site.gates, backups)
        if later_entries == "roster-without-witnesses":
            kill_hosts(site.witnesses)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(recover_site(site, session), 60)
            assert (await site.fetch_ledger()).build_checkpoint() == expected_checkpoint
            start_hosts(site.witnesses)
        assert (await recover_site(site, session)).successor is None
        restore_hosts([site.find_leader()])  # It applies every record again.
        await asyncio.sleep(30)
        assert {host.program.log.store.state.build_checkpoint() for host in site.gates} == {
            expected_checkpoint
        }
        assert [each.payload for each in await site.release_window(5)] == [each.payload for each in original]
        head = await site.call_gate("auditor", gate.READ_HEAD, gate.HeadRequest(is_linearizable=True))
        assert not head.forked_checkpoints

    simulate_site()(run_scenario)()


@pytest.mark.parametrize("holder", ["gate", "archive"])
def test_owner_recovers_with_an_abandoned_roster_and_keeps_its_pause(tmp_path: Path, holder: str) -> None:
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        abandoned_roster = build_next_roster(session.archive.read_chain(), auditor_keys=())
        backups = await back_up_abandoned_tail(site, session, "auditor-key")
        await rotate_auditor_key(site, session, "witnessed")
        await submit_action(session, await site.fetch_ledger(), Pause())
        await asyncio.sleep(10)
        expected_chain = session.archive.read_chain()
        if holder == "gate":
            restore_hosts(site.gates, backups)
        else:
            (tmp_path / "rosters.json").unlink()
            session.archive.extend_chain(
                (expected_chain.notes[0], abandoned_roster.sign_note(site.keys.owner_key)), witnessed_count=1
            )
        recovery = await recover_log(session)
        assert (recovery.successor, recovery.abandoned_roster_count) == (None, holder == "archive")
        assert session.archive.read_chain() == expected_chain and (await site.fetch_ledger()).is_paused

    simulate_site()(run_scenario)()


@simulate_owner
async def test_commands_wait_until_a_recovery_has_logged_every_lost_roster_again(site, session) -> None:
    for name in ("first", "second"):
        await rotate_auditor_key(site, session, name)
    restore_hosts(site.gates + site.witnesses + site.shards)
    await asyncio.sleep(10)
    with pytest.raises(UnavailableError, match="lacks roster 1"):
        await fetch_current_ledger(session)
    assert (await recover_site(site, session)).successor is None
    assert (await fetch_current_ledger(session)).chain.roster.epoch == 2


@simulate_owner
async def test_unwitnessed_successor_is_discarded_if_its_predecessor_continued(site, session) -> None:
    kill_hosts(site.shards)
    await site.release_window(2)
    complete_backups = take_backups(site.gates)
    restore_hosts(site.gates)
    start_hosts(site.shards)
    with mock.patch.object(WitnessClient, "collect_cosignatures", side_effect=UnavailableError("outage")):
        with pytest.raises(UnavailableError):
            await recover_with_successor(site)
        assert site.find_leader().program.log.store.generation == 1
        successor_backups = take_backups(site.gates)
        restore_hosts(site.gates, complete_backups)
    await asyncio.sleep(10)
    original = await site.release_window(1)
    assert list_statuses(original) == ["delivered"] * 2
    restore_hosts(site.gates, successor_backups)
    assert (await recover_site(site, session)).successor is None
    assert [each.payload for each in await site.release_window(1)] == [each.payload for each in original]
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
    assert [host.program.log.store.generation for host in site.gates] == [0] * 3


def test_stored_discard_record_of_version_1_is_applied() -> None:
    """In the fixture's Raft records, the window of 4 days ago replaces the unwitnessed one of 5 days ago."""
    data = (Path(__file__).parents[2] / "fixtures" / "discard-1-records.json").read_bytes()
    records = msgspec.json.decode(data, type=list[bytes])
    assert any(b"discard/1" in record for record in records)
    store = LogStore(SiteLedger, records.__getitem__, lambda: None, CorruptStateError)
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        store.load_state(database)
        for index, record in enumerate(records):
            assert store.apply_record(index, record) is None
        keys = [format_release_key(START_DATE - datetime.timedelta(days), "tasks") for days in (4, 5)]
        assert [store.find_index(0, key) for key in keys] == [4, None]
    assert store.state.verify_checkpoint(store.head.checkpoint.note).size == store.head.delivered_size == 6


@simulate_owner
async def test_rebooted_witnesses_do_not_adopt_the_abandoned_roster_of_a_peer(site, session) -> None:
    await abandon_tail_at_one_witness(site, session, "replica-keys")
    assert list_statuses(await site.release_window(3)) == ["delivered"] * 2
    restore_hosts(site.witnesses, take_backups(site.witnesses))
    await restart_gates(site)
    assert list_statuses(await site.release_window(2)) == ["delivered"] * 2
