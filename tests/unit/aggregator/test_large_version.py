"""The model log answers while it validates a version or builds a usage tree, which can take seconds."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from egressgate.aggregator import merge_releases
from egressgate.api import model_log
from egressgate.lineage.model_ledger import UsageTree
from egressgate.transport.group_client import GroupClient
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario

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
        # On an event loop, only the operator and the two followers have built a tree.
        await wait_until(lambda: all(host.program.log.store.state.versions for host in vendor.model_log))
        assert (builds.worker_build_count, builds.loop_build_count) == (1, 3)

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
