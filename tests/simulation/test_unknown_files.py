"""Silence, a read error and a replay prove no file absent, so no loss, deletion or completeness follows."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from egressgate import limits
from egressgate.api import shard
from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.file_quorum import FileQuorum
from egressgate.shard.quota import SiteQuota
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.witness_signing import WitnessClient
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.simulation.system.file_recorder import list_paths
from tests.simulation.system.unknown_schedule import run_unknown_state_seed
from tests.simulation.test_model_recovery import Operator, restore_hosts
from tests.simulation.test_system import (
    simulate_deployment,
    wait_until_ready,
)
from tests.simulation.test_version_files import (
    add_large_version,
    require_intact_pull,
    start_with_large_version,
)
from tests.simulation.unknown_states import (
    delete_copies,
    restart_silent,
    restart_with_read_error,
    restart_with_slow_replay,
)
from tests.unit.gate.site import SimulatedSite
from tests.unit.gate.test_file_delivery import count_holders, wait_for_receipt
from tests.unit.gate.test_file_failover import limit_bulk_rate
from tests.unit.gate.test_owner_recovery import move_to_new_shard, open_session
from tests.unit.gate.test_payload_replication import commit_release, simulate_wide_site
from tests.unit.gate.test_stop import stop_releases

SHARD_STATES = [restart_silent, restart_with_read_error, restart_with_slow_replay]


async def deliver_file(site: SimulatedSite) -> PayloadFile:
    await commit_release(site)
    file = await wait_for_receipt(site)
    await wait_until(lambda: count_holders(site.shards, file) == 3)
    await asyncio.sleep(5)
    return file


def keep_last_copy(site: SimulatedSite, holder: Host, file: PayloadFile) -> None:
    delete_copies([host for host in (*site.gates, *site.shards) if host is not holder], file.name)


def is_loss_logged(site: SimulatedSite) -> bool:
    return any(
        log.is_payload_lost(leaf.generation, leaf.leaf_index)
        for log in (host.program.log for host in site.gates)
        if log.is_loaded
        for leaf in log.store.files.leaves
    )


@pytest.mark.parametrize("member_id", range(3))
@pytest.mark.parametrize(
    ("role", "start_state"),
    [
        ("gates", restart_silent),
        ("gates", restart_with_read_error),
        *(("shards", each) for each in SHARD_STATES),
    ],
)
def test_no_loss_is_logged_while_the_last_copy_is_unknown(role: str, start_state, member_id: int) -> None:
    @simulate_wide_site
    async def run_scenario(site: SimulatedSite) -> None:
        file, holder = await deliver_file(site), getattr(site, role)[member_id]
        keep_last_copy(site, holder, file)
        end_state = start_state(holder, file.name)
        await asyncio.sleep(120)
        assert not is_loss_logged(site)
        end_state()
        await wait_until(lambda: count_holders(site.gates + site.shards, file) == 6, 4000)
        assert not is_loss_logged(site)

    run_scenario()


@pytest.mark.parametrize("empties_disk", [False, True])
@pytest.mark.parametrize("role", ["gates", "shards"])
def test_lasting_read_error_names_its_file_stops_no_command_and_has_an_end(
    role: str, empties_disk: bool
) -> None:
    @simulate_wide_site
    async def run_scenario(site: SimulatedSite) -> None:
        file, holder = await deliver_file(site), getattr(site, role)[1]
        keep_last_copy(site, holder, file)
        restart_with_read_error(holder, file.name)
        await asyncio.sleep(120)
        await stop_releases(site)
        (failure,) = site.find_leader().program.log.file_repairer.search_failures.values()
        (path,) = list_paths(holder, file.name)
        assert path in failure and ("member 1" in failure or holder.url in failure)
        if empties_disk:
            restore_hosts([holder], [EMPTY_BACKUP])
        else:
            del holder.drive.files[path]
        await wait_until(lambda: is_loss_logged(site))

    run_scenario()


@simulate_wide_site
async def test_chunks_of_one_file_are_collected_from_a_gate_and_two_shard_replicas(
    site: SimulatedSite,
) -> None:
    file = await deliver_file(site)
    holders = [site.gates[0], *site.shards[:2]]
    delete_copies([host for host in (*site.gates, *site.shards) if host not in holders], file.name)
    for holder_index, host in enumerate(holders):
        for index in range(file.chunk_count):
            if index % len(holders) != holder_index:
                host.drive.flip_bit(list_paths(host, file.name)[0], 8 * index * limits.CHUNK_SIZE_BYTES)
    await wait_until(lambda: is_loss_logged(site) or count_holders(site.gates[1:], file) == 2, 600)
    assert not is_loss_logged(site)


@simulate_wide_site
async def test_shard_keeps_an_unreadable_file_of_a_lost_payload(site: SimulatedSite) -> None:
    """A version may have used the file, and a backup brings it back after its loss."""
    file, holder = await deliver_file(site), site.shards[0]
    (path,) = list_paths(holder, file.name)
    stored = holder.drive.files[path]
    delete_copies(site.gates + site.shards, file.name)
    await wait_until(lambda: is_loss_logged(site))
    await asyncio.sleep(30)
    holder.drive.link_file(path, stored)
    end_error = restart_with_read_error(holder, file.name)
    await wait_until(lambda: path not in holder.drive.files, 600)  # The scrub has found the error.
    holder.start_process()
    await asyncio.sleep(60)
    end_error()
    await wait_until(lambda: holder.drive.files.get(path) is stored)


@simulate_wide_site
async def test_emptied_shard_replica_is_not_ready_before_its_peers_report_their_files(
    site: SimulatedSite,
) -> None:
    file, emptied = await deliver_file(site), site.shards[0]
    for host in site.gates:
        host.kill_process()
    with patch.object(FileQuorum, "answer_offer", return_value=None):
        restore_hosts([emptied], [EMPTY_BACKUP])
        await asyncio.sleep(60)
        assert emptied.program.replica.verification.is_complete and not emptied.program.is_ready()
    await wait_until(emptied.program.is_ready)
    assert count_holders([emptied], file) == 1


@simulate_wide_site
async def test_shard_replica_copies_a_file_that_follows_a_lost_one(site: SimulatedSite) -> None:
    lost_file, emptied = await deliver_file(site), site.shards[0]
    later_file = await commit_release(site, 1)
    await wait_until(lambda: count_holders(site.shards, later_file) == 3)
    await asyncio.sleep(5)
    for host in site.gates:
        host.kill_process()
    delete_copies(site.shards, lost_file.name)
    await asyncio.sleep(1)
    restore_hosts([emptied], [EMPTY_BACKUP])
    await wait_until(emptied.program.is_ready)
    assert count_holders([emptied], later_file) == 1

    delete_copies([emptied], later_file.name)  # A verified replica finds it in its scrub.
    await asyncio.sleep(60)
    assert count_holders([emptied], later_file) == 1


@pytest.mark.parametrize("start_state", SHARD_STATES)
def test_model_recovery_reports_no_loss_while_the_last_copy_is_unknown(start_state) -> None:
    @simulate_deployment
    async def run_scenario(deployment, _clients) -> None:
        operator, (holder, *others) = await start_with_large_version(deployment), deployment.shard_hosts
        await asyncio.sleep(10)
        name = operator.hosts[0].program.log.store.files.leaves[0].files[1].name
        restore_hosts(operator.hosts)
        delete_copies(others, name)
        end_state = start_state(holder, name)
        with contextlib.suppress(UnavailableError):  # A reported loss is a `RefusedError`.
            await operator.recover_log(30)
        end_state()
        await operator.recover_log(120)
        await require_intact_pull(deployment)

    run_scenario()


@pytest.mark.parametrize("is_leader_copy_unreadable", [False, True])
def test_version_is_witnessed_only_with_its_files_on_the_shard(is_leader_copy_unreadable: bool) -> None:
    """The shard loses the staged model file before its leaf arrives."""

    @simulate_deployment
    async def run_scenario(deployment, _clients) -> None:
        send_leaves, collect_cosignatures = MirrorLink.send_model_leaves, WitnessClient.collect_cosignatures
        hosts, files, holder_counts = Operator(deployment).hosts, [], []

        async def lose_file_and_send_leaves(link: MirrorLink, *arguments) -> shard.MirrorHead:
            if not files and (leaves := link._replica.store.files.leaves):
                files.append(file := leaves[0].files[1])
                for host in deployment.shard_hosts:
                    for path in list_paths(host, file.name):
                        del host.drive.files[path]
                for host in hosts if is_leader_copy_unreadable else ():
                    for path in list_paths(host, file.name):
                        (offsets := host.drive.files[path].unreadable_offsets).add(0)
                        asyncio.get_running_loop().call_later(30, offsets.clear, context=context)
            return await send_leaves(link, *arguments)

        async def count_holders_and_collect(client: WitnessClient, state, *arguments):
            if files and state.chain.enrolment.is_model_log:
                holder_counts.append(count_holders(deployment.shard_hosts, files[0]))
            return await collect_cosignatures(client, state, *arguments)

        context = deployment.world.network.context
        await wait_until_ready(deployment)
        with (
            patch.object(MirrorLink, "send_model_leaves", lose_file_and_send_leaves),
            patch.object(WitnessClient, "collect_cosignatures", count_holders_and_collect),
        ):
            await add_large_version(deployment, 120)
        assert min(holder_counts) >= 2

    run_scenario()


@simulate_deployment
async def test_unwitnessed_version_whose_file_is_lost_everywhere_blocks_no_later_one(
    deployment, _clients
) -> None:
    await wait_until_ready(deployment)
    operator, collect_cosignatures = Operator(deployment), WitnessClient.collect_cosignatures

    async def refuse_version(client: WitnessClient, state, *arguments):
        if getattr(state, "versions", None):
            raise UnavailableError("no witness quorum cosigned")
        return await collect_cosignatures(client, state, *arguments)

    with patch.object(WitnessClient, "collect_cosignatures", refuse_version):
        with pytest.raises(UnavailableError):
            await add_large_version(deployment, 20)
        name = operator.hosts[0].program.log.store.files.leaves[0].files[1].name
        delete_copies([*operator.hosts, *deployment.shard_hosts], name)
    await wait_until(lambda: operator.hosts[0].program.log.is_loaded)
    await wait_until(lambda: operator.hosts[0].program.log.store.head.witnessed_size == 2)


@pytest.mark.parametrize("first_seed", range(0, 20, 5))
def test_promises_hold_while_last_copies_are_unknown_under_random_faults(first_seed: int) -> None:
    summaries = [run_unknown_state_seed(seed) for seed in range(first_seed, first_seed + 5)]
    assert sum(summary.counts["unknown copies"] for summary in summaries) > 0


@simulate_wide_site
async def test_confirmed_copy_has_a_file_that_follows_a_lost_one(site: SimulatedSite) -> None:
    lost_file, shard = await deliver_file(site), site.shards[0]
    later_file = await commit_release(site, 1)
    await wait_until(lambda: count_holders(site.shards, later_file) == 3)
    await asyncio.sleep(5)
    for host in (*site.gates, *site.shards):
        host.kill_process()
    delete_copies(site.shards, lost_file.name)
    delete_copies([shard], later_file.name)
    for host in site.shards:
        host.start_process()
    await wait_until(lambda: all(host.program.is_ready() for host in site.shards))
    assert count_holders([shard], later_file) == 1  # The restart may have interrupted a refill.
    del shard.drive.files[list_paths(shard, later_file.name)[0]]

    assert (await shard.program.replica.confirm_copy()).undelivered_ranges
    assert count_holders([shard], later_file) == 1

    # A copy that is damaged unnoticed is never taken for undelivered.
    key = site.keys.ledger.chain.enrolment.origin
    (lost_row,) = shard.program.replica.store.files.list_missing_rows(key, 0)
    expected_ranges = {key: {0: [(lost_row.leaf_index, lost_row.leaf_index)]}}
    assert (await shard.program.replica.confirm_copy()).undelivered_ranges == expected_ranges


@simulate_wide_site
async def test_emptied_replica_copies_a_file_that_returned_after_its_logged_loss(site: SimulatedSite) -> None:
    file, holder = await deliver_file(site), site.shards[0]
    (path,) = list_paths(holder, file.name)
    stored_file = holder.drive.files[path]
    delete_copies([*site.gates, *site.shards], file.name)
    await wait_until(lambda: is_loss_logged(site))
    await asyncio.sleep(60)
    holder.drive.files[path] = stored_file
    for host in reversed(site.shards):
        restore_hosts([host], [EMPTY_BACKUP])
        await wait_until(lambda host=host: host.program.is_ready())
        assert count_holders([host], file) == 1


@simulate_wide_site
async def test_no_replica_may_stop_while_an_emptied_one_copies_its_files(site: SimulatedSite) -> None:
    file, (emptied, other, _) = await deliver_file(site), site.shards
    site.world.network.faults.bytes_per_second = 1e5
    restore_hosts([emptied], [EMPTY_BACKUP])
    await asyncio.sleep(10)
    assert emptied.program.replica.verification.is_caught_up() and count_holders([emptied], file) == 0
    assert not (await other.program.replica.check_stop()).is_safe
    await wait_until(lambda: emptied.program.is_ready())
    assert (await other.program.replica.check_stop()).is_safe


def test_former_shard_expects_no_file_that_the_move_preceded(tmp_path) -> None:
    @simulate_wide_site
    async def move_site(site: SimulatedSite) -> None:
        with patch.object(SiteQuota, "reserve_upload", side_effect=UnavailableError("over quota")):
            await commit_release(site)
            replica = site.shards[0].program.replica
            await wait_until(lambda: replica.collect_metrics()["shard_missing_files"] == 1)
            await move_to_new_shard(site, open_session(site, tmp_path))
            await asyncio.sleep(60)
        assert replica.collect_metrics()["shard_missing_files"] == 0
        site.shards[2].kill_process()
        assert (await replica.confirm_copy()).undelivered_ranges

    move_site()


@simulate_wide_site
async def test_shard_replica_that_restarts_during_its_refill_is_not_ready(site: SimulatedSite) -> None:
    file, (emptied, holder, _) = await deliver_file(site), site.shards
    site.world.network.faults.bytes_per_second = 1e5
    restore_hosts([emptied], [EMPTY_BACKUP])
    await asyncio.sleep(10)
    assert emptied.program.replica.verification.is_caught_up()
    for host in (*site.gates, holder):
        host.kill_process()
    delete_copies(site.shards[2:], file.name)
    emptied.start_process()
    await asyncio.sleep(60)
    assert count_holders([emptied], file) == 0 and not emptied.program.is_ready()
    holder.start_process()
    await wait_until(emptied.program.is_ready)
    assert count_holders([emptied], file) == 1
    holder.kill_process()  # After the refill, a restart needs only a majority again.
    await wait_until(emptied.start_process().is_ready)


@pytest.mark.parametrize("is_loss_expected", [False, True])
def test_only_holder_of_a_file_in_a_shard_may_not_stop(is_loss_expected: bool) -> None:
    @simulate_wide_site
    async def run_scenario(site: SimulatedSite) -> None:
        file, (holder, *others) = await deliver_file(site), site.shards
        stored_file = holder.drive.files[path := list_paths(holder, file.name)[0]]
        if is_loss_expected:
            delete_copies([*site.gates, *site.shards], file.name)
            await wait_until(lambda: is_loss_logged(site))
            await asyncio.sleep(60)
        for host in (*site.gates, holder):
            host.kill_process()
        delete_copies(others, file.name)
        await wait_until(lambda: all(host.program.is_ready() for host in others))
        site.world.network.faults.bytes_per_second = 1e5
        holder.drive.link_file(path, stored_file)
        await wait_until(holder.start_process().is_ready)
        verdict = await holder.program.replica.check_stop()
        assert count_holders(others, file) == 0 and not verdict.is_safe
        assert "lacks a payload file of entry" in verdict.peers[0].unavailable_reason
        await wait_until(lambda: count_holders(others, file) == 2, 600)
        assert (await holder.program.replica.check_stop()).is_safe

    run_scenario()


@simulate_wide_site
async def test_file_that_every_replica_lacks_prevents_no_stop(site: SimulatedSite) -> None:
    file = await deliver_file(site)
    for host in site.gates:
        host.kill_process()
    delete_copies(site.shards, file.name)
    await wait_until(lambda: all(host.program.is_ready() for host in site.shards))
    assert (await site.shards[0].program.replica.check_stop()).is_safe


@simulate_deployment
async def test_model_recovery_does_not_succeed_on_a_deposed_leader(deployment, _clients) -> None:
    operator, network = await start_with_large_version(deployment), deployment.world.network
    file = operator.hosts[0].program.log.store.files.leaves[0].files[1]
    restore_hosts(operator.hosts)
    names = [host.name for host in operator.hosts]

    async def recover_and_count_holders() -> int:
        await operator.recover_log(600)
        return count_holders(operator.hosts, file)

    recovery = asyncio.create_task(recover_and_count_holders())
    with limit_bulk_rate(lambda source, destination: source in names and destination in names):
        await wait_until(lambda: count_holders(operator.hosts, file) == 1)
        (leader,) = [host for host in operator.hosts if count_holders([host], file)]
        await asyncio.sleep(0.5)
        network.block_links([leader.name], names)
        await asyncio.sleep(10)
    network.heal_links()
    assert await recovery >= 2
