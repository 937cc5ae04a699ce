"""An ended generation gains no entry. A shard keeps those up to the declared end, and a later one halts."""

import asyncio
import contextlib
import dataclasses
import sqlite3
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import CorruptStateError, EgressGateError
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.stop import submit_resume
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.store import LogStore
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import get_halt_reason, take_backups
from tests.unit.gate.test_owner_recovery import (
    kill_hosts,
    move_to_new_shard,
    open_session,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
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


@simulate_owner
async def test_late_entries_within_the_declared_end_change_nothing_in_the_gate(site, session) -> None:
    await start_successor_without_last_delivery(site, session)
    ledger = await site.fetch_ledger()
    await return_late_entries(site)
    session = dataclasses.replace(session, deadline=session.deadline + 3000)
    assert (await recover_site(site, session)).successor is None
    assert (get_mirror_size(site), list_delivered_sizes(site)) == (8, [6] * 3)
    assert await site.fetch_ledger() == ledger
    assert list_statuses(await site.release_window()) == ["refused"] * 2
    await submit_resume(session, None)
    site.world.time_offset_seconds += 60 * 86_400
    assert list_statuses(await site.release_window(-60)) == ["delivered"] * 2


@pytest.mark.parametrize("is_former", [False, True])
def test_late_entries_beyond_the_declared_end_cost_one_full_forfeit(tmp_path, is_former: bool) -> None:
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        first_backups = take_backups(hosts)
        await site.release_window(1)
        witness_backups = take_backups(site.witnesses)
        await site.release_window(0)
        await asyncio.sleep(2)
        late_backups = take_backups(site.shards)
        restore_hosts(hosts + site.witnesses, first_backups + witness_backups)
        assert (await recover_site(site, session)).successor.lost_entry_count == 2
        if is_former:
            await move_to_new_shard(site, session)
        await asyncio.sleep(10)
        restore_hosts(site.shards, late_backups)
        await asyncio.sleep(900)
        session = dataclasses.replace(session, deadline=session.deadline + 3000)
        assert is_former or "a tree of size 8 in generation 0" in get_halt_reason(site)
        assert (await recover_site(site, session)).successor.origin.endswith("/2")
        assert (await site.fetch_ledger()).period.is_forfeited
        site.find_leader().kill_process()
        await asyncio.sleep(900)
        assert get_halt_reason(site) is None
        assert (await recover_site(site, session)).successor is None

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
def test_invalid_page_is_not_copied_and_is_read_again(defect: str) -> None:
    fetch_page = Outbound.fetch_mirror_page

    async def fetch_invalid_page(*arguments) -> shard.MirrorPage:
        page = await fetch_page(*arguments)
        return replace(page, **INVALID_PAGE_FIELDS[defect](page)) if page.leaves else page

    async def run_scenario(site: SimulatedSite) -> None:
        backups = take_backups(site.gates)
        await site.release_window()
        await site.restore_gates(backups)
        with (
            mock.patch.object(Outbound, "fetch_mirror_page", fetch_invalid_page),
            pytest.raises(EgressGateError),
        ):
            await site.refill_log()
        assert [host.program.log.store.head.size for host in site.gates] == [4] * 3
        assert (await site.refill_log()).refilled_count == 2

    simulate_site()(run_scenario)()
