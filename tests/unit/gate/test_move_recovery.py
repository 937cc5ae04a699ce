"""`gate recover` during a move whose roster the new shard has not received."""

import asyncio
from unittest import mock

import pytest

from egressgate.errors import UnavailableError
from egressgate.gate import late_entries
from egressgate.owner.session import LogSession
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.refill import Refiller
from egressgate.signedlog.witness_signing import WitnessClient
from tests.simulation.runtime.loop import wait_until
from tests.unit.gate.site import SimulatedSite, list_statuses
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    move_to_new_shard,
    recover_site,
    restore_hosts,
    simulate_owner,
    start_hosts,
    start_new_shard,
)


async def release_payloads(site: SimulatedSite, age_days: int) -> list[bytes]:
    outcomes = await site.release_window(age_days)
    assert list_statuses(outcomes) == ["delivered"] * 2
    return [outcome.payload for outcome in outcomes]


async def start_second_generation(site: SimulatedSite, session: LogSession) -> list[bytes]:
    """Return the payloads that generation 0 delivered for `age_days` 1."""
    payloads = await release_payloads(site, 1)
    kill_hosts(site.shards)
    await site.release_window()
    restore_hosts(site.gates)
    start_hosts(site.shards)
    assert (await recover_site(site, session)).successor is not None
    await asyncio.sleep(10)
    return payloads


async def restore_during_move(site: SimulatedSite, session: LogSession, *, uses_backup: bool) -> None:
    """Witness a move that no shard receives. The backup holds its roster without a checkpoint."""
    with mock.patch.object(Outbound, "send_leaves", side_effect=UnavailableError("shard outage")):
        with mock.patch.object(WitnessClient, "collect_cosignatures", side_effect=UnavailableError("outage")):
            move = asyncio.create_task(change_roster(site, session, enrolment=start_new_shard(site)[1]))
            store = site.find_leader().program.log.store
            await wait_until(lambda: store.state.chain.roster.mirror.shard == "shard-1")
            await asyncio.sleep(2)
            backups = take_backups(site.gates)
        await wait_until(lambda: store.state.outgoing_epoch is None)
        await asyncio.sleep(2)
        move.cancel()
        restore_hosts(site.gates, backups if uses_backup else None)


# The copy of late entries can repair the skipped generation if it precedes the next successor.
@mock.patch.object(late_entries, "LATE_ENTRIES_FEATURE", "unsupported")
@simulate_owner
async def test_failed_read_of_the_former_shard_skips_no_generation(site, session) -> None:
    expected_payloads = await start_second_generation(site, session)
    await restore_during_move(site, session, uses_backup=False)
    refill_generation, errors = Refiller._refill_from_former_mirror, [UnavailableError("shard outage")]

    async def refill_after_error(*arguments) -> int:
        if errors:
            raise errors.pop()
        return await refill_generation(*arguments)

    with mock.patch.object(Refiller, "_refill_from_former_mirror", refill_after_error):
        await recover_site(site, session)
    assert not errors
    assert await release_payloads(site, 1) == expected_payloads


@simulate_owner
async def test_removed_former_shard_blocks_a_successor_until_it_is_skipped(site, session) -> None:
    await start_second_generation(site, session)
    await restore_during_move(site, session, uses_backup=False)
    kill_hosts(site.shards)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(recover_site(site, session), 120)
    assert (await recover_site(site, session, skips_former_shard=True)).successor is not None


@simulate_owner
async def test_removed_former_shard_is_not_needed_after_a_successor_delivered_the_move(site, session) -> None:
    expected_payloads = await start_second_generation(site, session)
    await move_to_new_shard(site, session)
    await asyncio.sleep(10)
    kill_hosts(site.shards)
    restore_hosts(site.gates)
    assert (await recover_site(site, session)).successor is None
    assert await release_payloads(site, 1) == expected_payloads


@simulate_owner
async def test_halted_log_delivers_its_backlog_without_a_checkpoint_of_the_move(site, session) -> None:
    kill_hosts(site.shards)
    outcomes = await site.release_window()
    assert list_statuses(outcomes) == ["logged"] * 2
    await restore_during_move(site, session, uses_backup=True)
    assert (await recover_site(site, session)).successor is not None
    assert await release_payloads(site, 0) == [outcome.payload for outcome in outcomes]
