"""A large version is files beside the model log, which move in chunks and survive losses."""

import asyncio
import contextlib
import dataclasses
import errno
from collections import Counter
from collections.abc import Callable, Sequence
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import fetch_model, recompute_version
from egressgate.aggregator.results import VersionResult
from egressgate.aggregator.versions import initialize_model, merge_releases, revert_model
from egressgate.api import model_log, shard, vendor
from egressgate.api.merge_state import MergeReport
from egressgate.errors import RefusedError, UnavailableError
from egressgate.limits import MAX_CHUNK_REQUEST_BYTES, MAX_DELIVERY_REQUEST_BYTES
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.plan import decode_plan
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.orphan_files import SWEEP_INTERVAL_SECONDS
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation, wait_until
from tests.simulation.runtime.network import FakeHttpClient
from tests.simulation.system.clients import SiteClients, create_auditor
from tests.simulation.system.deployment import PLAN, Deployment
from tests.simulation.test_model_recovery import Operator, restore_hosts
from tests.simulation.test_system import START_TIME_SECONDS, simulate_deployment, wait_until_ready
from tests.unit.gate.test_file_failover import limit_bulk_rate

MODEL_SIZE_BYTES = 4 * 2**20
FROZEN_TENSOR = np.random.default_rng(0).random(MODEL_SIZE_BYTES // 8)


class Traffic:
    """Counts the bytes of requests and replies by path, and bounds each body."""

    def __init__(self, deployment: Deployment) -> None:
        self.byte_counts = Counter[str]()
        deployment.world.network.response_observers.append(self._record_exchange)

    def count_copies(self, path: str) -> float:
        return self.byte_counts[path] / MODEL_SIZE_BYTES

    def _record_exchange(self, _client: str, _server: str, request: Request, response: Response) -> None:
        assert max(len(request.body), len(response.body)) <= MAX_CHUNK_REQUEST_BYTES
        self.byte_counts[request.path] += len(request.body) + len(response.body)


async def add_large_version(deployment: Deployment, timeout_seconds: float = 60) -> VersionResult:
    model = encode_model({"update": np.ones(4), "frozen": FROZEN_TENSOR})
    session = dataclasses.replace(Operator(deployment).open_session(timeout_seconds), has_deadline=False)
    return await initialize_model(session, "initial", decode_plan(PLAN), model)


async def start_with_large_version(deployment: Deployment) -> Operator:
    await wait_until_ready(deployment)
    await add_large_version(deployment)
    return Operator(deployment)


async def require_intact_pull(deployment: Deployment) -> None:
    with contextlib.ExitStack() as cleanup:
        _, model = await create_auditor(deployment, deployment.sites[0], cleanup).pull_model()
    assert np.array_equal(decode_model(model)["frozen"], FROZEN_TENSOR)


def list_file_paths(host: Host) -> list[str]:
    return [path for path in host.drive.files if path.startswith("payloads")]


def delete_model_files(hosts: Sequence[Host]) -> None:
    for host in hosts:
        for path in list_file_paths(host):
            if len(host.drive.files[path].content) >= MODEL_SIZE_BYTES:
                del host.drive.files[path]
        host.start_process()


def interrupt_transfer(deployment: Deployment, path: str, inject_fault: Callable[[str], None]) -> None:
    """Call `inject_fault` with the server's name, once half of the model has reached `path`."""
    traffic, is_injected = Traffic(deployment), asyncio.Event()

    def check_progress(_client: str, server: str, *_: object) -> None:
        if traffic.count_copies(path) > 0.5 and not is_injected.is_set():
            is_injected.set()
            inject_fault(server)

    deployment.world.network.response_observers.append(check_progress)


def test_sites_pull_from_different_replicas() -> None:
    async def pull_at_each_site() -> None:
        deployment, servers = Deployment(World(0, START_TIME_SECONDS), site_count=3, replica_count=3), set()

        def record_server(_client: str, server: str, request: Request, _: Response) -> None:
            if request.path == model_log.READ_MODEL_CHUNKS.path:
                servers.add(server)

        for host in deployment.hosts:
            host.start_process()
        await start_with_large_version(deployment)
        await asyncio.sleep(10)
        deployment.world.network.response_observers.append(record_server)
        with contextlib.ExitStack() as cleanup:
            for site in deployment.sites:
                await create_auditor(deployment, site, cleanup).pull_model()
        assert len(servers) == 3

    run_simulation(pull_at_each_site())


@simulate_deployment
async def test_each_reader_and_each_replica_gets_one_copy(deployment: Deployment, _: SiteClients) -> None:
    traffic = Traffic(deployment)
    operator = await start_with_large_version(deployment)
    await revert_model(operator.open_session(60), "revert", 1)
    await require_intact_pull(deployment)
    await asyncio.sleep(10)
    for endpoint in (
        vendor.UPLOAD_VERSION_CHUNKS,
        vendor.READ_VERSION_CHUNKS,
        shard.STAGE_MODEL_CHUNKS,
        model_log.READ_MODEL_CHUNKS,
    ):
        assert 1 <= traffic.count_copies(endpoint.path) < 1.05
    for host in (*operator.hosts, *deployment.shard_hosts):
        assert 1 <= sum(len(file.content) for file in host.drive.files.values()) / MODEL_SIZE_BYTES < 1.1


@simulate_deployment
async def test_workers_copy_a_model_between_the_shards_replicas(
    deployment: Deployment, _: SiteClients
) -> None:
    await start_with_large_version(deployment)
    await asyncio.sleep(5)
    hosts = deployment.shard_hosts
    copied_bytes = sum(host.workers.collect_metric("shard_copied_bytes_total") for host in hosts)
    assert 2 <= copied_bytes / MODEL_SIZE_BYTES < 2.1
    assert not any(host.program.replica.peer_files.served_range_count for host in hosts)


@simulate_deployment
async def test_pull_over_a_long_link_transfers_one_copy(deployment: Deployment, _: SiteClients) -> None:
    await start_with_large_version(deployment)
    traffic = Traffic(deployment)
    deployment.world.network.faults.base_latency_seconds = 0.125
    await require_intact_pull(deployment)
    assert 1 <= traffic.count_copies(model_log.READ_MODEL_CHUNKS.path) < 1.05


@simulate_deployment
async def test_concurrent_pulls_of_one_site_all_finish(deployment: Deployment, _: SiteClients) -> None:
    await start_with_large_version(deployment)
    await asyncio.gather(*(require_intact_pull(deployment) for _ in range(32)))


@simulate_deployment
async def test_optimizer_state_is_a_file_that_survives_a_recovery(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_large_version(deployment)
    await clients.release_window(clients.get_today(), ["tasks", "update"], 30)
    await asyncio.sleep(5)
    await merge_releases(operator.open_session(60), "first", Recipe(optimizer="adam"))
    restore_hosts(operator.hosts)
    assert await operator.recover_log() == (2, 2)
    session = operator.open_session(60)
    await merge_releases(session, "second")
    client = session.model_log_client
    first, second = [await client.fetch_files(each) for each in (await client.fetch_history()).versions[1:]]
    assert first.optimizer_state == second.optimizer_state != b""
    for version in (1, 2, 3):
        await recompute_version(session, version)


@simulate_deployment
async def test_upload_continues_after_the_leader_crashes(deployment: Deployment, _: SiteClients) -> None:
    hosts = {host.name: host for host in deployment.model_log.hosts}
    interrupt_transfer(deployment, vendor.UPLOAD_VERSION_CHUNKS.path, lambda name: hosts[name].cut_power())
    await start_with_large_version(deployment)
    assert not all(host.is_running for host in hosts.values())
    await require_intact_pull(deployment)


@pytest.mark.parametrize("shard_member_id", range(3))
def test_acknowledged_version_survives_the_model_log_and_one_shard_replica(shard_member_id: int) -> None:
    @simulate_deployment
    async def lose_disks(deployment: Deployment, _: SiteClients) -> None:
        operator = await start_with_large_version(deployment)
        for host in deployment.shard_hosts:
            host.cut_power()
            host.start_process()
        restore_hosts(operator.hosts)
        restore_hosts([deployment.shard_hosts[shard_member_id]] * 3)
        assert await operator.recover_log() == (1, 1)
        restore_hosts(deployment.shard_hosts)  # The recovery has returned, so it needs the mirror no longer.
        await require_intact_pull(deployment)

    lose_disks()


@simulate_deployment
async def test_loss_of_the_model_log_during_the_upload_to_its_mirror_leaves_no_partial_version(
    deployment: Deployment, _: SiteClients
) -> None:
    await wait_until_ready(deployment)
    operator = Operator(deployment)

    def stop_model_log(_: str) -> None:
        for host in operator.hosts:
            host.cut_power()

    interrupt_transfer(deployment, shard.STAGE_MODEL_CHUNKS.path, stop_model_log)
    with pytest.raises(UnavailableError):
        await add_large_version(deployment, 10)
    restore_hosts(operator.hosts)
    assert await operator.recover_log() == (0, 0)
    assert not (await add_large_version(deployment)).duplicate
    await require_intact_pull(deployment)


@simulate_deployment
async def test_log_and_mirror_restore_each_others_files(deployment: Deployment, _: SiteClients) -> None:
    operator = await start_with_large_version(deployment)
    for lose_files in (delete_model_files, restore_hosts):
        await asyncio.sleep(10)
        lose_files(deployment.shard_hosts)
        await wait_until(lambda: all(len(list_file_paths(host)) == 2 for host in deployment.shard_hosts), 300)
        await asyncio.sleep(10)
        delete_model_files(operator.hosts)
        await asyncio.sleep(10)
        await require_intact_pull(deployment)


@simulate_deployment
async def test_model_that_is_lost_everywhere_is_reported_and_blocks_no_new_model(
    deployment: Deployment, _: SiteClients
) -> None:
    operator = await start_with_large_version(deployment)
    await asyncio.sleep(10)
    restore_hosts(operator.hosts)
    delete_model_files(deployment.shard_hosts)
    with pytest.raises(RefusedError, match="no mirror has a file of its entry 1"):
        await operator.recover_log()
    with pytest.raises(UnavailableError, match="lacks chunks"):
        await require_intact_pull(deployment)
    session = operator.open_session(60)
    await initialize_model(session, "again", decode_plan(PLAN))
    assert len(decode_model(await fetch_model(session))) == 1


@simulate_deployment
async def test_files_of_an_aborted_upload_are_deleted(deployment: Deployment, _: SiteClients) -> None:
    await wait_until_ready(deployment)
    upload = asyncio.create_task(add_large_version(deployment))
    interrupt_transfer(deployment, vendor.UPLOAD_VERSION_CHUNKS.path, upload.cancel)
    await asyncio.wait([upload])
    assert any(map(list_file_paths, deployment.model_log.hosts))
    await asyncio.sleep(2 * SWEEP_INTERVAL_SECONDS + 10)
    assert not any(map(list_file_paths, deployment.model_log.hosts))


@simulate_deployment
async def test_large_inline_version_of_an_earlier_release_is_pulled_in_chunks(
    deployment: Deployment, _: SiteClients
) -> None:
    with patch("egressgate.aggregator.model_log_client.MAX_INLINE_PAYLOAD_BYTES", 2**25):
        operator = await start_with_large_version(deployment)
    assert not any(host.program.log.store.files.leaves for host in operator.hosts)
    await merge_releases(operator.open_session(60), "next")
    traffic = Traffic(deployment)
    with contextlib.ExitStack() as cleanup:
        await create_auditor(deployment, deployment.sites[0], cleanup).pull_model(1)
    assert 1 <= traffic.count_copies(model_log.READ_MODEL_CHUNKS.path) < 1.05
    await recompute_version(operator.open_session(60), 1)
    assert 1 <= traffic.count_copies(vendor.READ_VERSION_CHUNKS.path) < 1.05


@pytest.mark.parametrize("slow_path", ["followers", "mirror"])
def test_timeout_of_a_submission_follows_the_leaders_copies(slow_path: str) -> None:
    bytes_per_second, timeout_seconds = 125_000, 15

    @simulate_deployment
    async def submit_slowly(deployment: Deployment, _: SiteClients) -> None:
        await wait_until_ready(deployment)
        network, start_seconds = deployment.world.network, get_loop_seconds()
        if slow_path == "followers":
            network.faults.bytes_per_second = bytes_per_second
        else:
            for source in deployment.model_log.hosts:
                network.slow_links |= {
                    (source.name, host.name): bytes_per_second for host in deployment.shard_hosts
                }
        assert (await add_large_version(deployment, timeout_seconds)).version == 1
        assert get_loop_seconds() - start_seconds > timeout_seconds

    submit_slowly()


@simulate_deployment
async def test_files_reach_the_mirror_through_a_follower(deployment: Deployment, _: SiteClients) -> None:
    await wait_until_ready(deployment)
    leader = next(host for host in deployment.model_log.hosts if host.program.log.is_checked)
    deployment.world.network.block_links([leader.name], [host.name for host in deployment.shard_hosts])
    assert (await add_large_version(deployment)).version == 1


@simulate_deployment
async def test_large_merge_report_moves_in_chunks(deployment: Deployment, _: SiteClients) -> None:
    client = (await start_with_large_version(deployment)).open_session(60).model_log_client
    version, traffic = (await client.fetch_history()).get_version(1), Traffic(deployment)
    version = replace(version, entry=replace(version.entry, manifest_sha256="0" * 64))  # It is not logged.
    report = MergeReport(
        manifest_sha256=version.entry.manifest_sha256,
        requested_recipe=Recipe().manifest_recipe,
        deferred_sites={
            f"site-{index}": deployment.world.random.randbytes(99).hex() for index in range(2**14)
        },
        unchecked_sites=[],
        checked_withdrawals={},
    )
    assert await client.fetch_merge_report(version) is None
    await client.store_merge_report(report)
    await asyncio.sleep(2 * SWEEP_INTERVAL_SECONDS + 10)
    assert await client.fetch_merge_report(version) == report
    assert traffic.byte_counts[vendor.UPLOAD_VERSION_CHUNKS.path] > MAX_CHUNK_REQUEST_BYTES
    assert [len(list_file_paths(host)) for host in deployment.model_log.hosts] == [2] * 3


@simulate_deployment
async def test_timeout_of_a_recovery_follows_its_copies(deployment: Deployment, _: SiteClients) -> None:
    operator, timeout_seconds = await start_with_large_version(deployment), 15
    restore_hosts(operator.hosts)
    deployment.world.network.faults.bytes_per_second, start_seconds = 125_000, get_loop_seconds()
    assert await operator.recover_log(timeout_seconds) == (1, 1)
    assert get_loop_seconds() - start_seconds > timeout_seconds


@simulate_deployment
async def test_shard_deletes_the_files_of_a_lost_version_once_another_has_its_index(
    deployment: Deployment, _: SiteClients
) -> None:
    def count_files() -> list[int]:
        return [len(list_file_paths(host)) for host in deployment.shard_hosts]

    await wait_until_ready(deployment)
    operator = Operator(deployment)
    with patch.object(MirrorLink, "send_model_leaves", side_effect=UnavailableError("injected")):
        with pytest.raises(UnavailableError):
            await add_large_version(deployment, 10)
        restore_hosts(operator.hosts)
    assert await operator.recover_log() == (0, 0)
    await asyncio.sleep(3 * SWEEP_INTERVAL_SECONDS)
    assert count_files() == [2] * 3  # A restored backup could still deliver their leaf.

    model = encode_model({"update": np.zeros(4), "frozen": FROZEN_TENSOR})
    await initialize_model(operator.open_session(60), "other", decode_plan(PLAN), model)
    await asyncio.sleep(10)
    assert count_files() == [4] * 3
    await asyncio.sleep(2 * SWEEP_INTERVAL_SECONDS)
    assert count_files() == [2] * 3
    restore_hosts(operator.hosts)
    assert await operator.recover_log() == (1, 1)
    await require_intact_pull(deployment)


@simulate_deployment
async def test_recovery_copies_every_other_file_before_it_reports_a_lost_one(
    deployment: Deployment, _: SiteClients
) -> None:
    operator = await start_with_large_version(deployment)
    await asyncio.sleep(10)
    usage_file, _model_file = operator.hosts[0].program.log.store.files.leaves[0].files
    model = encode_model({"update": np.zeros(4), "frozen": FROZEN_TENSOR})
    await initialize_model(operator.open_session(60), "second", decode_plan(PLAN), model)
    restore_hosts(operator.hosts)
    for host in deployment.shard_hosts:
        del host.drive.files[next(path for path in list_file_paths(host) if path.endswith(usage_file.name))]
        host.start_process()
    with pytest.raises(RefusedError, match="no mirror has a file of its entry 1"):
        await operator.recover_log()
    restore_hosts(deployment.shard_hosts)  # The error advises a restore.
    for version in (1, 2):
        assert "frozen" in decode_model(await fetch_model(operator.open_session(60), version))


@simulate_deployment
async def test_leader_with_a_slow_uplink_is_replaced_while_it_stages_a_version(
    deployment: Deployment, _: SiteClients
) -> None:
    await wait_until_ready(deployment)
    leader = next(host for host in deployment.model_log.hosts if host.program.log.is_checked)
    links = [(leader.name, host.name) for host in deployment.shard_hosts]
    deployment.world.network.slow_links |= dict.fromkeys(links, 125_000)
    start_seconds = get_loop_seconds()
    with limit_bulk_rate(lambda source, _: source == leader.name):
        assert (await add_large_version(deployment)).version == 1
    assert get_loop_seconds() - start_seconds < 10


@simulate_deployment
async def test_leader_that_cannot_store_a_file_is_replaced(deployment: Deployment, _: SiteClients) -> None:
    await wait_until_ready(deployment)
    leader = next(host for host in deployment.model_log.hosts if host.program.log.is_checked)
    error = OSError(errno.ENOSPC, "simulated full disk")
    with patch.object(leader.program.log.payloads._directory, "write_range", side_effect=error):
        assert (await add_large_version(deployment, 15)).version == 1


@pytest.mark.parametrize("max_body_bytes", [MAX_CHUNK_REQUEST_BYTES, MAX_DELIVERY_REQUEST_BYTES])
def test_mirror_gets_the_longest_ranges_that_its_proxy_accepts(max_body_bytes: int) -> None:
    async def add_version() -> None:
        deployment, sizes_bytes = Deployment(World(0, START_TIME_SECONDS), site_count=1, replica_count=3), []

        send_request = FakeHttpClient.send_request

        async def limit_body(client: FakeHttpClient, url: str, request: Request, seconds: float) -> Response:
            if request.path == shard.STAGE_MODEL_CHUNKS.path:
                if len(request.body) > max_body_bytes:
                    return Response(413)
                sizes_bytes.append(len(request.body))
            return await send_request(client, url, request, seconds)

        for host in deployment.hosts:
            host.start_process()
        await wait_until_ready(deployment)
        session = Operator(deployment).open_session(60)
        model = encode_model({"update": np.ones(4), "frozen": np.tile(FROZEN_TENSOR, 6)})
        with patch.object(FakeHttpClient, "send_request", limit_body):
            await initialize_model(session, "initial", decode_plan(PLAN), model)
        assert 1 <= sum(sizes_bytes) / len(model) < 1.05
        assert max_body_bytes / 3 < max(sizes_bytes)

    run_simulation(add_version())
