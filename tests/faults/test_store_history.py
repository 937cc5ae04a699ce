"""Overlapping faults under load, for a vendor with MinIO, two ingest nodes and a balancer."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from pyarrow.fs import FileSelector

from egressgate.cluster.ports import allocate_ports
from tests.faults.scenario import SHARD, Scenario
from tests.history.bucket_checks import list_bucket_errors
from tests.history.checker import EVENT_DECODER
from tests.history.events import Withdrawal
from tests.history.proxy import ProxiedRequest
from tests.history.recorder import read_lines_by_site
from tests.history.site_history import SiteHistory
from tests.history.violations import ViolationList
from tests.integration.test_public_url import balancer_type as balancer_type
from tests.support.cluster import SITE, wait_until
from tests.support.machines import Balancer
from tests.support.object_store import SECRET_KEY
from tests.support.store_servers import run_minio
from tests.support.worker_processes import list_worker_pids, send_signal, throttle_processes

SEED = 0
ROUND_COUNT = 12
MAX_FAULT_SECONDS = 1.5
RESET_FRACTION = 0.1
INGEST_NODES = ["ingest-0", "ingest-1"]


class RestartableMinio(contextlib.ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self._arguments = (directory, allocate_ports(1)[0])
        self.start_server()

    def start_server(self) -> None:
        self.server = self.enter_context(run_minio(*self._arguments))

    def read_objects(self) -> Iterator[bytes]:
        filesystem = self.server.filesystem
        for item in filesystem.get_file_info(FileSelector("bucket", recursive=True)):
            if item.is_file:
                with contextlib.suppress(FileNotFoundError), filesystem.open_input_stream(item.path) as file:
                    yield file.read()


@pytest.fixture
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RestartableMinio]:
    with RestartableMinio(tmp_path_factory.mktemp("minio")) as minio:
        minio.server.filesystem.create_dir("bucket")
        yield minio


@pytest.fixture
def has_files() -> bool:
    return True


class FaultSchedule:
    def __init__(self, scenario: Scenario, minio: RestartableMinio) -> None:
        self._scenario, self._cluster, self._minio = scenario, scenario.cluster, minio
        self._random, self._reset_random = random.Random(SEED), random.Random(SEED)

    async def reset_upload(self, request: ProxiedRequest) -> bool:
        return request.path != "/v1/deliver-chunks" or self._reset_random.random() >= RESET_FRACTION / 2

    @contextlib.contextmanager
    def hold_faults(self) -> Iterator[None]:
        """Each of a gate's leader, a replica, an ingest node, workers and the store may have a fault."""
        cluster, generator = self._cluster, self._random
        pids = {node.name: node.pid for node in cluster.get_status()}
        leader = cluster.get_leader(f"{generator.choice(self._scenario.sites)}-gate")
        names = [leader, generator.choice(cluster.list_members(SHARD)), generator.choice(INGEST_NODES)]
        targets = [[pids[name], *list_worker_pids(pids[name])] for name in names]
        targets.append(list_worker_pids(pids[generator.choice(cluster.list_members(SHARD) + INGEST_NODES)]))
        with contextlib.ExitStack() as stack:
            stack.callback(cluster.restore_service)
            for target in (*targets, store := [self._minio.server.pid]):
                kind = generator.choice(["kill", "pause", "slow", None, None])
                if kind == "kill" and target is store:
                    self._minio.close()
                    stack.callback(self._minio.start_server)
                elif kind == "kill":
                    send_signal(target, signal.SIGKILL)
                elif kind == "pause":
                    send_signal(target, signal.SIGSTOP)
                    stack.callback(send_signal, target, signal.SIGCONT)
                elif kind == "slow":
                    stack.enter_context(throttle_processes(target))
                time.sleep(generator.uniform(0, MAX_FAULT_SECONDS / 5))
            yield
            time.sleep(generator.uniform(0, MAX_FAULT_SECONDS))


def erase_present_window(scenario: Scenario) -> None:
    """The command meets that window's files on their way. A fault may delay its confirmation."""
    window = scenario.clients[SITE].get_next_window()
    arguments = ("policy", "erase", "--from", window, "--to", window, "--yes", "--timeout", 3)
    if "error" not in scenario.cluster.run_as("owner", *arguments, expected_exit_code=None):
        scenario.recorder.write_event(Withdrawal(SITE, window, window, time.time(), is_erasure=True))
    while scenario.clients[SITE].get_next_window() == window:  # The gate would refuse these keys.
        scenario.take_batch()


def test_faults_erasures_and_a_restored_shard_leave_exactly_the_retained_files(
    minio: RestartableMinio, create_scenario: Callable[..., Scenario], balancer_type: type[Balancer]
) -> None:
    uri = minio.server.url_template.format("bucket/vendor")
    scenario = create_scenario(balancer_type=balancer_type, payload_uri=uri, recheck_interval_seconds=2)
    cluster, schedule = scenario.cluster, FaultSchedule(scenario, minio)
    scenario.proxy.interceptors.append(schedule.reset_upload)
    scenario.start_load()
    scenario.require_progress()
    while not any(cluster.get_metric(name, "ingest_uploaded_bytes_total") for name in INGEST_NODES):
        scenario.release()  # The balancer soon finds that they have started. The keys bound this loop.
    cluster.back_up_disks(*cluster.list_members(SHARD))
    for index in range(1, ROUND_COUNT + 1):
        with schedule.hold_faults():
            if index % 4 == 0:
                erase_present_window(scenario)
        if index == ROUND_COUNT * 3 // 4:
            cluster.replace_disks("old", *cluster.list_members(SHARD))
            cluster.restore_service()
    print(scenario.verify_history(may_lack_inputs=True).format_summary())

    lines_by_site = read_lines_by_site([scenario.recorder.path])
    histories = [
        SiteHistory(list(map(EVENT_DECODER.decode, lines_by_site[site])), 0, ViolationList(site, []))
        for site in scenario.sites
    ]
    assert any(log.erasures for log in histories[0].logs)
    with contextlib.suppress(AssertionError):  # A repeated removal finds the writes that followed an erasure.
        wait_until(lambda: not list_bucket_errors(histories, minio.read_objects()), 150)
    assert list_bucket_errors(histories, minio.read_objects()) == []
    assert not any(SECRET_KEY in path.read_text() for path in (cluster.directory / "logs").iterdir())
    assert SECRET_KEY not in scenario.recorder.path.read_text()
