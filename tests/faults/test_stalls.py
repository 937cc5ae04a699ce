"""While one member has a fault, no call with payload files stalls. `make test` runs these tests apart."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator

import pytest

from tests.faults.scenario import GROUPS, MODEL_LOG, Scenario
from tests.load.site_load import CALL_TIMEOUT_SECONDS
from tests.load.workload import FILE_PLAN
from tests.support.cluster import wait_until

MAX_STALL_SECONDS = 5
SLOW_BYTES_PER_SECOND = 32_000
# Each of these leaves a healthy majority. A partition states whether the member can send, and receive.
PARTITIONS = {"cut-off": (False, False), "cannot-send": (False, True), "cannot-receive": (True, False)}
PROCESS_FAULTS = ("killed", "paused", "stalled-disk")
LINK_FAULTS = (*PARTITIONS, "closed-port", "slow-link")


@contextlib.contextmanager
def hold_fault(scenario: Scenario, fault: str, group: str) -> Iterator[None]:
    """Inject `fault` at the leader of `group`, or at the shard replica that gets the most deliveries."""
    cluster, network = scenario.cluster, scenario.network
    name = cluster.get_leader(group)
    peers = [each for each in cluster.list_members(group) if each != name]
    if fault == "killed":
        cluster.kill_nodes(name)
    elif fault == "paused":
        cluster.signal_node(name, signal.SIGSTOP)
    elif fault == "stalled-disk":
        cluster.set_faults(name, sync_delay_seconds=3600)
    elif fault == "closed-port":
        network.refuse_connections(peers, [name])
        network.refuse_connections([name], peers)
    elif fault == "slow-link":
        network.limit_rate(name, SLOW_BYTES_PER_SECOND)
    else:
        can_send, can_receive = PARTITIONS[fault]
        network.block_links([name] * (not can_send), peers)
        network.block_links(peers, [name] * (not can_receive))
    yield
    network.heal_links()
    cluster.set_faults(name)
    cluster.signal_node(name, signal.SIGKILL if fault == "stalled-disk" else signal.SIGCONT)
    cluster.restore_service()


def release_and_time_merge(scenario: Scenario) -> float:
    scenario.release(scenario.take_batch(8))
    start_time = time.monotonic()
    scenario.merge()
    return time.monotonic() - start_time


@pytest.mark.parametrize("faults", [PROCESS_FAULTS, LINK_FAULTS], ids=["process", "link"])
@pytest.mark.parametrize("group", GROUPS)
def test_no_call_stalls_while_one_member_has_a_fault(
    create_scenario: Callable[..., Scenario], group: str, faults: tuple[str, ...]
) -> None:
    """The checker times releases and audits. For the model log, the delay of a merge has the same limit."""
    scenario = create_scenario(has_forwarders=True, site_count=1, plan=FILE_PLAN)
    scenario.start_load(has_merges=False, timeout_seconds=CALL_TIMEOUT_SECONDS)
    delays_seconds = {}
    for fault in faults:
        usual_seconds = release_and_time_merge(scenario)
        with hold_fault(scenario, fault, group):
            print(f"{fault} at {time.time():.3f}")
            delays_seconds[fault] = release_and_time_merge(scenario) - usual_seconds
    for name in scenario.cluster.list_members(group):
        wait_until(lambda name=name: any(scenario.cluster.get_data_directory(name).glob("payloads*/*")))
    print(delays_seconds, max(scenario.verify_history(MAX_STALL_SECONDS).healthy_waits_seconds))
    assert group != MODEL_LOG or max(delays_seconds.values()) <= MAX_STALL_SECONDS, delays_seconds
