"""The model log answers while it validates a version or builds a usage tree, which can take seconds."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any
from unittest.mock import Mock

import msgspec
import pytest

from egressgate.aggregator import list_versions, merge_releases, model_log_client
from egressgate.api import model_log, shard
from egressgate.errors import AuthorizationError, RefusedError
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.lineage import usage_file
from egressgate.lineage.model_file import EMPTY_MODEL_FILES
from egressgate.lineage.model_ledger import USAGE_PAGE_SLOT_COUNT, UsageTree
from egressgate.lineage.usage import UsageRange
from egressgate.lineage.usage_file import decode_usage, split_version
from egressgate.lineage.version_builder import MergeInput, VersionHeader, build_payload
from egressgate.lineage.version_payload import SiteUsage
from egressgate.modellog.version_reader import VersionReader
from egressgate.transport.group_client import GroupClient
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.simulation.system.clients import SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_model_recovery import restore_hosts, start_with_one_version
from tests.simulation.test_system import simulate_deployment
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario, simulate_vendor

BUILD_SECONDS = 5  # Several election timeouts.


class SlowBuilds:
    """Counts the builds of usage trees. One in a worker takes `BUILD_SECONDS` of virtual time."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.worker_build_count = self.loop_build_count = 0
        self._is_in_worker = False
        build_tree = UsageTree.__init__

        def record_build(tree: UsageTree, *arguments: Any) -> None:
            self.worker_build_count += self._is_in_worker
            self.loop_build_count += not self._is_in_worker
            build_tree(tree, *arguments)

        async def run_in_worker(_: Host, function: Callable[[], Any]) -> Any:
            earlier_count = self.worker_build_count
            with self._enter_worker():
                result = function()
            await asyncio.sleep(0.001 + BUILD_SECONDS * (self.worker_build_count - earlier_count))
            return result

        monkeypatch.setattr(UsageTree, "__init__", record_build)
        monkeypatch.setattr(Host, "_run_in_worker", run_in_worker)

    @contextlib.contextmanager
    def _enter_worker(self) -> Iterator[None]:
        self._is_in_worker = True
        try:
            yield
        finally:
            self._is_in_worker = False


async def read_confirmed_head(vendor: SimulatedVendor) -> None:
    request = model_log.ModelHeadRequest(origin=vendor.session.model_log.origin, is_linearizable=True)
    group = GroupClient(vendor.world.create_client("auditor"), vendor.session.model_log_urls)
    await group.call(model_log.READ_MODEL_HEAD, request, BUILD_SECONDS / 2)


def test_leader_answers_and_keeps_its_role_while_it_validates(monkeypatch: pytest.MonkeyPatch) -> None:
    builds = SlowBuilds(monkeypatch)

    async def read_during_merge(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        leader = vendor.find_leader(vendor.model_log)
        merge = asyncio.create_task(merge_releases(vendor.session, "week"))
        await wait_until(lambda: builds.worker_build_count > 0 or merge.done())
        await read_confirmed_head(vendor)
        assert not merge.done()
        assert (await merge).release_count == 4
        assert vendor.find_leader(vendor.model_log) is leader
        # On an event loop, only the operator has built a tree.
        await wait_until(lambda: all(host.program.log.store.state.versions for host in vendor.model_log))
        assert (builds.worker_build_count, builds.loop_build_count) == (1, 1)

    run_scenario(read_during_merge)


def test_concurrent_readers_share_one_build_outside_the_event_loop(monkeypatch: pytest.MonkeyPatch) -> None:
    builds = SlowBuilds(monkeypatch)

    async def read_during_build(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        await merge_releases(vendor.session, "week")
        await asyncio.sleep(BUILD_SECONDS)
        builds.worker_build_count = builds.loop_build_count = 0
        readers = asyncio.gather(*map(vendor.read_lineage, vendor.sites))
        await wait_until(lambda: builds.worker_build_count > 0 or readers.done())
        await read_confirmed_head(vendor)
        assert not readers.done()
        assert [usage.ranges[0].end for (usage,) in await readers] == [6] * len(vendor.sites)
        assert builds.loop_build_count == 0
        assert builds.worker_build_count <= len(vendor.model_log)

    run_scenario(read_during_build, site_count=8)


def test_record_of_a_version_in_files_needs_only_the_subtree_of_its_page(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    tree_sizes, build_tree = set(), UsageTree.__init__

    def record_size(tree: UsageTree, *arguments: Any) -> None:
        build_tree(tree, *arguments)
        tree_sizes.add(tree.size)

    async def read_records(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        await merge_releases(vendor.session, "week")
        monkeypatch.setattr(UsageTree, "__init__", record_size)
        (usage,) = await vendor.read_lineage(vendor.sites[1])
        (vacant_usage,) = await vendor.read_lineage(vendor.enrol_site(200))
        assert (usage.ranges[0].end, vacant_usage.ranges, tree_sizes) == (6, (), {USAGE_PAGE_SLOT_COUNT})

    monkeypatch.setattr(model_log_client, "MAX_INLINE_PAYLOAD_BYTES", 0)
    run_scenario(read_records)


@pytest.mark.parametrize("slot", [0, 1, 63, 64, 300, 999, 1023])
def test_proof_from_one_page_equals_that_of_the_whole_tree(slot: int) -> None:
    """The pages cross chunk boundaries, and that of slot 300 is longer than one request's range of chunks."""
    sites = [SiteUsage(slot=each, site="site", origin="o" * 999) for each in range(0, 1000, 3)]
    sites[100] = SiteUsage(slot=300, site="site", origin="o" * 2**20)
    payload = build_payload(
        VersionHeader(7, "first", "init", 0, bytes(32)), MergeInput(sites, {}, {}), EMPTY_MODEL_FILES
    )
    stored, contents = split_version(payload)
    log, version = Mock(), Mock()
    log.store.read_leaf.return_value = [Leaf(b"", msgspec.msgpack.encode(stored))]
    log.environment.run_in_worker = asyncio.to_thread
    log.read_chunks = lambda file, chunks: asyncio.sleep(0, contents[file][file.locate_chunks(chunks)])
    version.entry.version = 7
    expected = UsageTree(7, payload.salt_seed, sites).prove_record(slot)
    assert asyncio.run(VersionReader(log).read_record(version, slot)) == expected


def test_usage_file_with_wrong_page_roots_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    async def submit_version(vendor: SimulatedVendor) -> None:
        with pytest.raises(RefusedError, match="not the encoding of its records"):
            await merge_releases(vendor.session, "week")
        assert await list_versions(vendor.session) == []

    monkeypatch.setattr(model_log_client, "MAX_INLINE_PAYLOAD_BYTES", 0)
    monkeypatch.setattr(usage_file, "UsageTree", lambda version, seed, _: UsageTree(version, seed, ()))
    run_scenario(submit_version)


def test_refill_builds_no_usage_tree(monkeypatch: pytest.MonkeyPatch) -> None:
    @simulate_deployment
    async def refill_empty_log(deployment: Deployment, clients: SiteClients) -> None:
        operator = await start_with_one_version(deployment, clients)
        builds = SlowBuilds(monkeypatch)
        restore_hosts(operator.hosts)
        assert await operator.recover_log() == (1, 1)
        assert builds.worker_build_count == builds.loop_build_count == 0

    refill_empty_log()


def test_largest_fleet_has_a_small_record_and_is_decoded_in_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each call of the decoder holds the interpreter's lock, and so blocks heartbeats."""
    ranges = (UsageRange(start=0, end=1, root="00" * 32, exclusions=()),)
    sites = tuple(SiteUsage(slot=slot, site="site", origin="origin", ranges=ranges) for slot in range(2**16))
    payload = build_payload(
        VersionHeader(1, "first", "init", 0, bytes(32)), MergeInput([], {}, {}), EMPTY_MODEL_FILES
    )
    version, contents = split_version(msgspec.structs.replace(payload, sites=sites))
    assert len(msgspec.msgpack.encode(version)) < MAX_INLINE_PAYLOAD_BYTES
    decode_value, values = usage_file.decode_version_part, []

    def record_value(*arguments: Any) -> Any:
        values.append(decode_value(*arguments))
        return values[-1]

    monkeypatch.setattr(usage_file, "decode_version_part", record_value)
    assert decode_usage(contents[version.usage_file]).sites == sites
    assert max(len(value) for value in values if isinstance(value, list)) < len(sites) / 100


@simulate_vendor()
async def test_site_cannot_send_its_shard_a_file_before_the_entry(vendor: SimulatedVendor) -> None:
    site, data = vendor.sites[0], b"noise"
    request = shard.ModelChunkDelivery(
        roster_notes=site.ledger.roster_notes,
        generation=0,
        index=9,
        file=describe_payload(data),
        start=0,
        data=data,
    )
    with pytest.raises(AuthorizationError, match="only a replica of the model log"):
        await vendor.call_shard(site, shard.STAGE_MODEL_CHUNKS, request)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"sites": ()}, "wrong usage root"),
        ({"optimizer_state": b"state"}, "optimizer state is not"),
        ({"model": (2).to_bytes(8, "little") + b"{}"}, "the model is not"),
    ],
)
def test_version_whose_files_contradict_its_manifest_is_refused(
    changes: dict[str, Any], message: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def submit_version(vendor: SimulatedVendor) -> None:
        with pytest.raises(RefusedError, match=message):
            await merge_releases(vendor.session, "week")
        assert await list_versions(vendor.session) == []

    monkeypatch.setattr(model_log_client, "MAX_INLINE_PAYLOAD_BYTES", 0)
    monkeypatch.setattr(
        model_log_client,
        "split_version",
        lambda payload: split_version(msgspec.structs.replace(payload, **changes)),
    )
    run_scenario(submit_version)
