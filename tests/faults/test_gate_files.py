"""A gate's payload files of 4 MiB under faults, on real processes and under the history checker."""

import datetime
import hashlib
import json
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from egressgate.api.gate_files import UPLOAD_TOTALS
from egressgate.api.policy_version import PolicyVersionClient
from egressgate.api.shard import DELIVER_CHUNKS
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser.reports import Release
from tests.faults.scenario import GATE, SHARD, SUCCESS_TIMEOUT_SECONDS, Scenario
from tests.faults.test_payload_files import DIMENSION, PLAN_TOML, list_payload_directories
from tests.history.checker import check_history
from tests.history.events import FileDeletion
from tests.history.proxy import ProxiedRequest
from tests.load.clients import Batch
from tests.load.workload import LOAD_PLAN
from tests.support.cluster import SITE, TODAY, wait_until

PAYLOAD_SIZE_BYTES = 8 * DIMENSION
NEXT_SHARD = "shard-1"


def start_scenario(create_scenario: Callable[..., Scenario], **options: object) -> Scenario:
    """The site's last input has the adapter's gradient."""
    plan = replace(LOAD_PLAN, queries=LOAD_PLAN.queries + parse_plan_toml(PLAN_TOML.encode()).queries)
    scenario = create_scenario(site_count=1, plan=plan, **options)
    input_file = scenario.cluster.directory / "gradients.parquet"
    pq.write_table(
        pa.table({"contract_id": ["c0"], "gradient": [np.ones(DIMENSION, np.float32)]}), input_file
    )
    scenario.clients[SITE].inputs.append(input_file)
    return scenario


def build_batch(age_days: int) -> Batch:
    return Batch(TODAY - datetime.timedelta(days=age_days), ["contracts", "adapter"])


def release_adapter(scenario: Scenario, age_days: int, status: str = "delivered") -> Release:
    return scenario.release(build_batch(age_days), status, input_index=-1).releases[-1]


def list_files(scenario: Scenario, node_name: str) -> dict[str, Path]:
    """Return the node's complete payload files, by the digest of their content."""
    paths = scenario.cluster.get_data_directory(node_name).glob("payloads*/*")
    files = {}
    for path in (each for each in paths if not each.suffix):
        try:
            files[hashlib.sha256(path.read_bytes()).hexdigest()] = path
        except FileNotFoundError:  # The node renames a damaged file.
            continue
    return files


def wait_for_files(scenario: Scenario, group: str, *releases: Release) -> None:
    digests, names = {each.payload_sha256 for each in releases}, scenario.cluster.list_members(group)
    wait_until(lambda: all(digests <= list_files(scenario, name).keys() for name in names))


def delete_files(scenario: Scenario, *groups: str) -> None:
    cluster = scenario.cluster
    names = [name for group in groups for name in cluster.list_members(group)]
    cluster.kill_nodes(*names)
    for directory in list_payload_directories(cluster, names):
        shutil.rmtree(directory)
    scenario.proxy.interceptors.clear()
    cluster.start_nodes(names)


def move_without_files(scenario: Scenario) -> None:
    """Move the site to `NEXT_SHARD`, which gets no chunk until `delete_files` runs."""

    async def drop_chunks(request: ProxiedRequest) -> bool:
        return request.path != DELIVER_CHUNKS.path

    scenario.proxy.interceptors.append(drop_chunks)
    move_site(scenario, NEXT_SHARD)


def move_site(scenario: Scenario, shard: str) -> None:
    proposal = scenario.cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", shard)
    scenario.cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE])


def list_warnings(scenario: Scenario) -> list[str]:
    return [warning.check for warning in scenario.audit().warnings]


def test_release_survives_a_change_of_leader_in_each_upload(
    create_scenario: Callable[..., Scenario], monkeypatch: pytest.MonkeyPatch
) -> None:
    scenario = start_scenario(create_scenario)
    cluster, send_request = scenario.cluster, PolicyVersionClient.send_request
    for age_days, path in enumerate((UPLOAD_TOTALS.path, DELIVER_CHUNKS.path), 1):
        killer = LeaderKiller(scenario, path)

        async def observe_releaser(client, url, request, timeout_seconds, killer=killer):
            response = await send_request(client, url, request, timeout_seconds)
            killer.record_request(request.path, len(request.body) * (response.status == 200))
            return response

        async def observe_gate(request: ProxiedRequest, killer: LeaderKiller = killer) -> bool:
            killer.record_request(request.path, len(request.message.body) * (request.response is not None))
            return True

        monkeypatch.setattr(PolicyVersionClient, "send_request", observe_releaser)
        scenario.proxy.interceptors[:] = [observe_gate]
        adapter = release_adapter(scenario, age_days)
        assert killer.has_killed.is_set() and not adapter.duplicate
        cluster.restore_service()
        assert release_adapter(scenario, age_days) == replace(adapter, duplicate=True)
        wait_for_files(scenario, GATE, adapter)
    scenario.verify_history()


class LeaderKiller:
    """Kills the gate's leader once requests to `path` have carried a quarter of a payload."""

    def __init__(self, scenario: Scenario, path: str) -> None:
        self.has_killed = threading.Event()
        self._cluster = scenario.cluster
        self._leader = scenario.cluster.get_leader(GATE)
        self._path = path
        self._size_bytes = 0

    def record_request(self, path: str, size_bytes: int) -> None:
        if path == self._path and not self.has_killed.is_set():
            self._size_bytes += size_bytes
            if self._size_bytes > PAYLOAD_SIZE_BYTES // 4:
                self._cluster.kill_nodes(self._leader)
                self.has_killed.set()


def test_files_return_to_old_empty_and_damaged_disks_and_after_a_recovery(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = start_scenario(create_scenario)
    cluster, adapters = scenario.cluster, [release_adapter(scenario, 1)]
    gates, shards = cluster.list_members(GATE), cluster.list_members(SHARD)
    cluster.back_up_disks(*gates)
    adapters.append(release_adapter(scenario, 2))
    wait_for_files(scenario, GATE, *adapters)

    cluster.kill_nodes(*shards)  # Only peers can repair a file.
    for disk in ("old", "empty"):
        cluster.replace_disks(disk, leader := cluster.get_leader(GATE))
        cluster.start_nodes([leader])
        wait_until(lambda name=leader: cluster.get_metric(name, "ready"))
        assert list_files(scenario, leader).keys() == {each.payload_sha256 for each in adapters}
    cluster.kill_nodes(*gates)
    for chunk_index, name in enumerate(gates):  # No replica keeps a whole copy.
        path = list_files(scenario, name)[adapters[0].payload_sha256]
        content = bytearray(path.read_bytes())
        content[chunk_index * CHUNK_SIZE_BYTES] ^= 1
        path.write_bytes(content)
    list_files(scenario, gates[0])[adapters[1].payload_sha256].write_bytes(b"truncated")
    cluster.restore_service()
    wait_for_files(scenario, GATE, adapters[1])
    assert cluster.run_as("auditor", "audit", "--check-payloads")["checked_file_count"] == 2

    for disk in ("old", "empty"):
        cluster.replace_disks(disk, *gates)
        cluster.start_nodes(gates)
        cluster.run_as("owner", "gate", "recover")
        wait_for_files(scenario, GATE, *adapters)
        assert release_adapter(scenario, 2) == replace(adapters[1], duplicate=True)
    assert "payload-lost" not in list_warnings(scenario)
    scenario.verify_history()


def test_move_copies_files_also_if_only_the_former_shard_has_them(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = start_scenario(create_scenario, shard_count=2)
    first = release_adapter(scenario, 1)
    move_without_files(scenario)
    delete_files(scenario, GATE)
    second = release_adapter(scenario, 2)
    wait_for_files(scenario, GATE, first, second)
    wait_for_files(scenario, NEXT_SHARD, first, second)
    move_site(scenario, SHARD)
    wait_for_files(scenario, SHARD, first, second)
    assert "payload-lost" not in list_warnings(scenario)
    scenario.verify_history()


def test_loss_is_logged_only_once_the_owner_skips_the_former_shard(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = start_scenario(create_scenario, shard_count=2)
    cluster, lost = scenario.cluster, release_adapter(scenario, 1)
    move_without_files(scenario)
    cluster.kill_nodes(*cluster.list_members(SHARD))
    delete_files(scenario, GATE)
    scenario.recorder.write_event(FileDeletion(SITE))

    release_adapter(scenario, 2, "logged")
    wait_until(lambda: "--skip-former-shard" in (release_adapter(scenario, 2, "logged").reason or ""))
    rho_spent = cluster.get_metric(cluster.get_leader(GATE), "rho_spent")
    assert "payload-lost" not in list_warnings(scenario)
    cluster.run_as("owner", "gate", "recover", "--skip-former-shard")
    assert release_adapter(scenario, 2).duplicate
    assert "payload-lost" in list_warnings(scenario)

    call = scenario.clients[SITE].release_batch(build_batch(1), SUCCESS_TIMEOUT_SECONDS, input_index=-1)
    retry = scenario.loop.run_task(call).releases[-1]
    assert (retry.status, retry.payload_sha256) == ("lost", lost.payload_sha256)
    assert cluster.get_metric(cluster.get_leader(GATE), "rho_spent") == rho_spent
    cluster.restore_service()  # The former shard has the model log's mirror.
    assert scenario.merge().exclusion_counts["payload-lost"] == 1
    scenario.verify_history()

    summary = check_doctored_history(scenario)
    for detail in ("logged as lost", "a chunk left before a shard had stored", "before all its chunks left"):
        assert detail in summary


def test_skip_of_a_former_shard_ends_when_the_site_returns_to_it(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = start_scenario(create_scenario, shard_count=2)
    cluster, former_members = scenario.cluster, scenario.cluster.list_members(SHARD)
    move_site(scenario, NEXT_SHARD)
    cluster.kill_nodes(*former_members)
    cluster.run_as("owner", "gate", "recover", "--skip-former-shard")
    cluster.restore_service()
    move_site(scenario, SHARD)
    adapter = release_adapter(scenario, 1)
    move_without_files(scenario)
    cluster.kill_nodes(*former_members)
    delete_files(scenario, GATE)

    def has_searched() -> bool:
        assert "payload-lost" not in list_warnings(scenario)
        return "--skip-former-shard" in (release_adapter(scenario, 2, "logged").reason or "")

    wait_until(has_searched)
    cluster.restore_service()
    wait_for_files(scenario, NEXT_SHARD, adapter, release_adapter(scenario, 2))
    scenario.verify_history()


def check_doctored_history(scenario: Scenario) -> str:
    """Hide the deletion, send the last range of chunks before its entry, and drop the other ranges."""
    events = [json.loads(line) for line in scenario.recorder.path.read_bytes().split(b"\n")[:-1]]
    *_, upload = (
        each for each in events if each.get("path") == DELIVER_CHUNKS.path and len(each["body"]) > 2**16
    )
    events = [
        each
        for each in events
        if each.get("path") != DELIVER_CHUNKS.path and each.get("type") != "FileDeletion"
    ]
    path = scenario.recorder.path.with_name("doctored.jsonl")
    path.write_text("".join(f"{json.dumps(each)}\n" for each in (*events, upload | {"invoked_at": 0})))
    return check_history([path], process_count=1).format_summary()
