"""Entries of an ended generation that a shard replica returns after the successor has started."""

import asyncio
import contextlib
import sqlite3
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import gate, shard
from egressgate.errors import CorruptStateError
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import LogSession, submit_action
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.store import LogStore
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    open_session,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
    start_new_shard,
)


async def start_successor_without_last_delivery(site: SimulatedSite, session: LogSession) -> None:
    """Only `site.shards[2]`, which is down afterwards, holds the releases of window 0."""
    assert list_statuses(await site.release_window(1)) == ["delivered"] * 2
    kill_hosts(site.shards[:2])
    await site.release_window(wait_seconds=3)
    kill_hosts(site.shards[2:])
    await submit_action(session, await site.fetch_ledger(), SetBudget(epsilon="7", delta="1e-6"))
    restore_hosts(site.gates)
    start_hosts(site.shards[:2])
    assert (await recover_site(site, session)).successor is not None


def get_mirror_size(site: SimulatedSite) -> int:
    """Return the size of the shard's copy of generation 0."""
    origin = site.keys.ledger.chain.enrolment.origin
    mirror = site.shards[0].program.replica.store.get_snapshot(origin).find_mirror(origin)
    return mirror.ledger.size if mirror else 0


def list_delivered_sizes(site: SimulatedSite, generation: int = 0) -> list[int]:
    return [host.program.log.store.heads[generation].delivered_size for host in site.gates]


async def return_late_entries(site: SimulatedSite) -> None:
    start_hosts(site.shards[2:])
    await asyncio.sleep(600)


async def empty_shard(site: SimulatedSite) -> None:
    restore_hosts(site.shards)
    await asyncio.sleep(900)  # The delay of a recheck is at most the idle time.


@simulate_owner
async def test_late_entries_survive_the_loss_of_the_shard_and_of_the_leader(site, session) -> None:
    await start_successor_without_last_delivery(site, session)
    ledger = await site.fetch_ledger()
    await return_late_entries(site)
    restore_hosts([site.find_leader()])
    await empty_shard(site)
    assert (get_mirror_size(site), list_delivered_sizes(site)) == (8, [8] * 3)
    outcomes = await site.release_window()
    assert [(each.status, each.is_duplicate) for each in outcomes] == [("delivered", True)] * 2
    # One entry records that the witnesses have proven the late entries, which therefore cost nothing.
    store = site.find_leader().program.log.store
    assert store.build_checkpoint(store.state.size - 1) == ledger.build_checkpoint()
    assert [each.rho for each in store.state.branch_charges[len(ledger.branch_charges) :]] == [0]


@pytest.mark.parametrize("page_size_bytes", [1, shard.MAX_RANGE_BYTES])
def test_unwitnessed_entries_of_a_backup_are_extended_with_every_receipt(tmp_path, page_size_bytes) -> None:
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        old_shard_backups = take_backups(site.shards)
        kill_hosts(site.witnesses)
        assert list_statuses(await site.release_window(2)) == ["pending"] * 2
        gate_backups = take_backups(site.gates)
        start_hosts(site.witnesses)
        await asyncio.sleep(60)
        for age_days in (2, 1, 0):
            assert list_statuses(await site.release_window(age_days)) == ["delivered"] * 2
        request = gate.ReceiptsRequest(generation=0, after_size=0)
        expected_count = len((await site.call_gate("auditor", gate.READ_RECEIPTS, request)).receipts)
        await asyncio.sleep(2)
        new_shard_backups = take_backups(site.shards)
        restore_hosts(site.shards, old_shard_backups)
        restore_hosts(site.gates, gate_backups)
        assert (await recover_site(site, session)).successor is not None
        with mock.patch.object(shard, "MAX_RANGE_BYTES", page_size_bytes):
            restore_hosts(site.shards[2:], new_shard_backups[2:])
            await asyncio.sleep(600)
        await empty_shard(site)
        assert get_mirror_size(site) == 10
        assert len((await site.call_gate("auditor", gate.READ_RECEIPTS, request)).receipts) == expected_count

    simulate_site()(run_scenario)()


def test_stored_extension_record_of_version_1_is_applied() -> None:
    """The fixture holds a gate's Raft records from `return_late_entries`, up to `extend-ended/1`."""
    data = (Path(__file__).parents[2] / "fixtures" / "extend-ended-1-records.json").read_bytes()
    records = msgspec.json.decode(data, type=list[bytes])
    assert b"extend-ended/1" in records[-1]
    store = LogStore(SiteLedger, records.__getitem__, lambda: None, CorruptStateError)
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        store.load_state(database)
        for index, record in enumerate(records):
            assert store.apply_record(index, record) is None
        head, ledger = store.heads[0], SiteLedger()
        assert (store.generation, head.size, head.witnessed_size, head.delivered_size) == (1, 8, 8, 8)
        ledger.apply_leaves(store.read_leaves(0, 0, head.size))
    ledger.verify_checkpoint(head.checkpoint.note)
    assert ledger.chain.verify_receipt(head.receipt.note).root == ledger.frontier.compute_root().hex()


INVALID_PAGE_FIELDS = {
    "payload": lambda page: {"leaves": [Leaf(each.entry, each.payload + b"x") for each in page.leaves]},
    "missing-leaf": lambda page: {"leaves": page.leaves[:-1]},
    "missing-receipt": lambda page: {"receipts": []},
    "unwitnessed": lambda page: {"checkpoint": b"".join(page.checkpoint.splitlines(keepends=True)[:5])},
}


@pytest.mark.parametrize("defect", INVALID_PAGE_FIELDS)
def test_invalid_page_is_not_copied_and_is_read_again(tmp_path, defect: str) -> None:
    fetch_page = Outbound.fetch_mirror_page

    async def fetch_invalid_page(*arguments) -> shard.MirrorPage:
        page = await fetch_page(*arguments)
        return replace(page, **INVALID_PAGE_FIELDS[defect](page)) if page.leaves else page

    async def run_scenario(site: SimulatedSite) -> None:
        await start_successor_without_last_delivery(site, open_session(site, tmp_path))
        with mock.patch.object(Outbound, "fetch_mirror_page", fetch_invalid_page):
            await return_late_entries(site)
        assert [host.program.log.store.heads[0].size for host in site.gates] == [6] * 3
        await asyncio.sleep(900)
        assert list_delivered_sizes(site) == [8] * 3

    simulate_site()(run_scenario)()


@simulate_owner
async def test_late_entries_are_copied_within_seconds_of_their_return(site, session) -> None:
    await start_successor_without_last_delivery(site, session)
    await asyncio.sleep(1000)  # The next recheck is minutes away.
    start_hosts(site.shards[2:])
    await asyncio.sleep(10)
    await empty_shard(site)
    await asyncio.sleep(1200)
    assert get_mirror_size(site) == 8


@pytest.mark.parametrize("is_gate_emptied", [False, True])
def test_late_entries_of_a_former_shard_reach_the_current_shard(tmp_path, is_gate_emptied: bool) -> None:
    async def run_scenario(site: SimulatedSite) -> None:
        await start_successor_without_last_delivery(site, session := open_session(site, tmp_path))
        new_hosts, enrolment = start_new_shard(site)
        await change_roster(site, session, enrolment=enrolment)
        await asyncio.sleep(10)
        if is_gate_emptied:
            restore_hosts(site.gates)
        start_hosts(site.shards[2:])
        await asyncio.sleep(10)
        if is_gate_emptied:
            assert (await recover_site(site, session)).successor is None
        await asyncio.sleep(10)
        site.shards = new_hosts
        assert get_mirror_size(site) == 8

    simulate_site()(run_scenario)()
