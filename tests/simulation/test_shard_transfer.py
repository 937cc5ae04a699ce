"""A replica that copies a mirror with its derived state gets the state of a replay, also under faults."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.shard import mirror_transfer
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.shard.records import StoreErasure
from egressgate.shard.store import ShardStore
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.shard.erasure_schedule import run_erasure_seed
from tests.simulation.test_shard_erasure import run_scenario


@pytest.fixture(autouse=True)
def transfer_short_mirrors(monkeypatch):
    monkeypatch.setattr(mirror_transfer, "MIN_TRANSFER_LEAF_COUNT", 1)
    monkeypatch.setattr(mirror_transfer, "PAGE_SIZE_BYTES", 1)


def describe_state(store: ShardStore, origin: str):
    mirror = store.find_mirror(origin)
    return (
        replace(mirror, stored_bytes=0) if store.erasures.is_known(origin) else mirror,
        list(store.segments.iterate_segments(mirror, 0)),
        list(store.files.iterate_rows(mirror)),
        {digest: store.find_plan(digest) for digest in store.totals.plan_digests},
        (store.totals.log_count, store.totals.leaf_count),
    )


@pytest.mark.parametrize("is_empty", [True, False], ids=["empty", "old"])
def test_transferred_state_equals_that_of_a_replay(is_empty):
    async def scenario(schedule):
        host, site = schedule.shard.hosts[2], schedule.site
        file_indexes = [index for index in site.payloads if not site.log.leaves[index].payload]
        site.log.append_loss(file_indexes[0])
        await site.complete_mirror()
        await asyncio.sleep(5)
        backup = EMPTY_BACKUP if is_empty else host.drive.take_backup()
        kept_count = 0 if is_empty else host.program.replica.store.totals.leaf_count
        site.log.append_loss(file_indexes[1])
        await schedule.deliver_nights(2)
        host.restore_backup(backup)
        await schedule.shard.start_hosts()
        await asyncio.sleep(5)
        replica = host.program.replica
        assert replica.transfers.leaf_count == replica.store.totals.leaf_count - kept_count > 0
        state = describe_state(replica.store, site.origin)
        host.kill_process()
        host.drive.databases.clear()
        await schedule.shard.start_hosts()
        assert host.program.replica.transfers.leaf_count == 0
        assert describe_state(host.program.replica.store, site.origin) == state

    run_scenario(scenario)


def test_transfer_stores_no_payload_that_the_replica_knows_to_be_erased():
    async def scenario(schedule):
        *peers, host = schedule.shard.hosts
        site = schedule.site
        schedule.append_erasure(2, 0)
        for peer in peers:
            peer.drive.capacity_bytes = 2**20  # They cannot compact their logs.
        await site.complete_mirror()
        facts = ErasureFacts(site.log.ledger.erasure_policy)
        host.restore_backup(EMPTY_BACKUP)
        host.drive.capacity_bytes = 2**20
        fetch_mirrors = mirror_transfer.MirrorTransfers.fetch_mirrors

        async def fetch_after_notice(transfers, *arguments):
            if transfers is host.program.replica.transfers:
                host.program.replica.store_record(StoreErasure(site.origin, facts))
            await fetch_mirrors(transfers, *arguments)

        with mock.patch.object(mirror_transfer.MirrorTransfers, "fetch_mirrors", fetch_after_notice):
            await schedule.shard.start_hosts()
        assert host.program.replica.store.find_mirror(site.origin).ledger.size == site.log.ledger.size
        assert not site.list_stored_indexes(peers[0]).isdisjoint(schedule.erased_indexes)
        assert site.list_stored_indexes(host).isdisjoint(schedule.erased_indexes)

    run_scenario(scenario)


def test_promises_hold_under_random_faults():
    for seed in range(4):
        run_erasure_seed(seed)
