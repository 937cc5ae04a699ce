"""A crash, a power loss or a full disk at every step of a release, a delivery and a merge."""

import asyncio
import dataclasses
import datetime
import functools
import itertools
import threading
from collections.abc import Callable

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import fetch_model, list_versions
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.versions import initialize_model, merge_releases
from egressgate.lineage.model_file import build_initial_files, encode_model
from egressgate.transport.interfaces import HttpClient, Request, Response
from tests.faults.scenario import (
    GATE,
    MODEL_LOG,
    OTHER_SITE,
    SHARD,
    SUCCESS_TIMEOUT_SECONDS,
    WITNESSES,
    Scenario,
)
from tests.history.events import inflate_body
from tests.history.proxy import ProxiedRequest
from tests.load.clients import WINDOW_COUNT, Batch
from tests.load.workload import LOAD_PLAN
from tests.support.cluster import SITE, TODAY

CreateScenario = Callable[..., Scenario]

# A quorum can finish an operation before the target does, so one miss does not end a sweep.
MAX_MISS_COUNT = 5

TARGETS: dict[str, Callable[[Scenario], str]] = {
    "gate-leader": lambda scenario: scenario.cluster.get_leader(GATE),
    "gate-follower": lambda scenario: scenario.cluster.list_followers(GATE)[0],
    "witness": lambda scenario: WITNESSES[0],
    "shard-replica": lambda scenario: scenario.cluster.get_leader(SHARD),
    "model-log-leader": lambda scenario: scenario.cluster.get_leader(MODEL_LOG),
}
VERSION_TARGETS: dict[str, Callable[[Scenario], str]] = {
    "leader": TARGETS["model-log-leader"],
    "follower": lambda scenario: scenario.cluster.list_followers(MODEL_LOG)[0],
    "mirror": TARGETS["shard-replica"],
}


@pytest.mark.parametrize("fault", ["crash", "power-loss", "full-disk"])
@pytest.mark.parametrize("target", TARGETS)
def test_fault_at_every_step_loses_and_repeats_nothing(
    create_scenario: CreateScenario, target: str, fault: str
) -> None:
    """Inject the fault after 0, 1, 2, ... steps, until the operation ends before the countdown does."""
    scenario = create_scenario()
    cluster = scenario.cluster
    if target.startswith("gate"):
        # Only another site is loaded, because other requests would advance the target's countdown.
        scenario.start_load([OTHER_SITE])
    if target == "witness":

        async def keep_target_in_quorum(request: ProxiedRequest) -> bool:
            return request.upstream.name != WITNESSES[1] or not cluster.is_running(WITNESSES[0])

        scenario.proxy.interceptors.append(keep_target_in_quorum)
    assert any("sync" in step for step in sweep_steps(scenario, target, fault, scenario.take_batch))
    scenario.proxy.interceptors.clear()
    scenario.verify_history()


@pytest.mark.parametrize("fault", ["crash", "power-loss", "full-disk"])
@pytest.mark.parametrize("target", ["gate-leader", "gate-follower", "shard-replica"])
def test_fault_at_every_step_of_a_payload_file_loses_and_repeats_nothing(
    create_scenario: CreateScenario, target: str, fault: str
) -> None:
    """Each histogram has a payload of two chunks. Each step uses one of their windows."""
    names = [query.name for query in LOAD_PLAN.queries if query.kind == "histogram"][:6]  # The plan's limit.
    labels = tuple(f"c{index:x}" for index in range(16_384))
    queries = (
        replace(each, categories=each.categories + labels) if each.name in names else each
        for each in LOAD_PLAN.queries
    )
    scenario = create_scenario(site_count=1, plan=replace(LOAD_PLAN, queries=tuple(queries)))
    batches = (
        Batch(TODAY - datetime.timedelta(days=age), [name]) for name in names for age in range(WINDOW_COUNT)
    )
    steps = sweep_steps(scenario, target, fault, functools.partial(next, batches))
    assert any("payload" in step for step in steps)
    assert "payload-lost" not in [warning.check for warning in scenario.audit().warnings]
    scenario.verify_history()


@pytest.mark.parametrize("fault", ["crash", "power-loss", "full-disk"])
@pytest.mark.parametrize("target", VERSION_TARGETS)
def test_fault_at_every_step_of_a_versions_files_loses_and_repeats_nothing(
    create_scenario: CreateScenario, target: str, fault: str
) -> None:
    """Each version has a new usage file, and a new model file of two chunks."""
    scenario, models = create_scenario(site_count=1), []
    cluster = scenario.cluster
    query = next(each for each in LOAD_PLAN.queries if each.kind == "vector_sum")

    def add_version() -> Callable[[], bool]:
        version = len(models) + 1
        model = encode_model({query.name: np.zeros(query.size), "frozen": np.full(20_000, version)})
        operation = functools.partial(initialize_model, label=str(version), plan=LOAD_PLAN, model=model)
        result = run_operation(cluster.operator_config, operation)
        assert (result.version, result.duplicate) == (version, False)
        models.append(build_initial_files(LOAD_PLAN, model).model)
        return lambda: run_operation(cluster.operator_config, operation) == replace(result, duplicate=True)

    async def fetch_models(session: Session) -> list[bytes]:
        return [await fetch_model(session, each.version) for each in await list_versions(session)]

    steps = sweep_operation(scenario, VERSION_TARGETS[target], fault, add_version)
    assert any("payload" in step for step in steps)
    assert run_operation(cluster.operator_config, fetch_models) == models
    cluster.replace_disks("empty", *cluster.list_members(MODEL_LOG))  # The mirror alone has every file.
    cluster.start_nodes(cluster.list_members(MODEL_LOG))
    cluster.run_as("operator", "model", "recover")
    assert run_operation(cluster.operator_config, fetch_models) == models
    assert scenario.audit().exit_code == 0


def sweep_steps(scenario: Scenario, target: str, fault: str, take_batch: Callable[[], Batch]) -> list[str]:
    def release_batch() -> Callable[[], bool]:
        scenario.release(batch := take_batch())
        if target == "model-log-leader":
            scenario.merge()
        return lambda: all(each.duplicate for each in scenario.release(batch, input_index=1).releases)

    return sweep_operation(scenario, TARGETS[target], fault, release_batch)


def sweep_operation(
    scenario: Scenario,
    select_target: Callable[[Scenario], str],
    fault: str,
    run_once: Callable[[], Callable[[], bool]],
) -> list[str]:
    """`run_once` returns a function that repeats the operation, and tells whether that was a duplicate."""
    cluster, steps, miss_count = scenario.cluster, [], 0
    while miss_count < MAX_MISS_COUNT:
        name = select_target(scenario)
        cluster.set_faults(name, step_count=len(steps), action="fail" if fault == "full-disk" else "kill")
        repeat_operation = run_once()
        if (step := cluster.take_triggered_step(name)) is None:
            miss_count += 1
            continue
        miss_count = 0
        steps.append(step)
        (cluster.cut_power if fault == "power-loss" else cluster.kill_nodes)(name)
        cluster.restore_service()
        assert repeat_operation()
    print(f"{len(steps)} steps:", *steps, sep="\n")
    return steps


@pytest.mark.parametrize("is_forwarded", [False, True], ids=["before", "after"])
@pytest.mark.parametrize("path", ["/add-checkpoint", "/v1/deliver"])
def test_charged_release_is_delivered_after_its_client_and_leader_die(
    create_scenario: CreateScenario, path: str, is_forwarded: bool
) -> None:
    scenario = create_scenario()
    scenario.start_load([OTHER_SITE])
    scenario.release()
    leader, batch = scenario.cluster.get_leader(GATE), scenario.take_batch()
    size = scenario.cluster.get_metric(leader, "log_size") + len(batch.query_names)
    has_crashed, is_killed = threading.Event(), threading.Event()

    async def block_leader(request: ProxiedRequest) -> bool:
        # A follower may relay the leader's request.
        is_from_leader = request.sender == leader or (request.site == SITE and not is_killed.is_set())
        if not is_from_leader or request.path != path or is_forwarded != (request.response is not None):
            return True
        body = inflate_body(request.message.parse_headers(), request.message.body)
        if f"\n{size:.0f}\n".encode() in body:
            has_crashed.set()
        return not has_crashed.is_set()

    scenario.proxy.interceptors.append(block_leader)
    client = scenario.loop.start_task(scenario.clients[SITE].release_batch(batch, SUCCESS_TIMEOUT_SECONDS))
    assert has_crashed.wait(SUCCESS_TIMEOUT_SECONDS)
    assert client.cancel()
    scenario.cluster.kill_nodes(leader)
    is_killed.set()
    scenario.wait_for_delivery(size)
    scenario.proxy.interceptors.clear()
    assert all(release.duplicate for release in scenario.release(batch, input_index=1).releases)
    scenario.verify_history()


class CrashingHttpClient:
    """Cancels `task` before or after a request, once `step_count` such steps have passed."""

    task: asyncio.Task[object]

    def __init__(self, http: HttpClient, step_count: int) -> None:
        self._http = http
        self._remaining_count = step_count

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        await self._take_step()
        response = await self._http.send_request(base_url, request, timeout_seconds)
        await self._take_step()
        return response

    async def _take_step(self) -> None:
        self._remaining_count -= 1
        if self._remaining_count == -1:
            self.task.cancel()
        if self._remaining_count < 0:
            await asyncio.Event().wait()


def test_merger_that_dies_at_every_request_is_retried_without_a_second_version(
    create_scenario: CreateScenario,
) -> None:
    scenario = create_scenario()
    scenario.start_load(has_merges=False)

    async def merge_until_crash(session: Session, step_count: int) -> object:
        http = CrashingHttpClient(session.http, step_count)
        crashing_session = dataclasses.replace(session, http=http)
        http.task = asyncio.create_task(merge_releases(crashing_session, f"step-{step_count}"))
        await asyncio.wait([http.task])
        await crashing_session.model_log_client.cancel_polls()
        return None if http.task.cancelled() else http.task.result()

    for step_count in itertools.count():
        scenario.release()
        operation = functools.partial(merge_until_crash, step_count=step_count)
        first_result = run_operation(scenario.cluster.operator_config, operation)
        retry = scenario.merger.merge_or_raise(f"step-{step_count}", SUCCESS_TIMEOUT_SECONDS)
        result = scenario.loop.run_task(retry)
        assert result.version == step_count + 1
        if first_result is not None:
            break
    assert step_count >= 6
    scenario.verify_history()
