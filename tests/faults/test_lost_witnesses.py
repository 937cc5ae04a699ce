"""A gate that is restored together with every witness. Only its mirror shows what has already left."""

from collections.abc import Callable

import msgspec

from tests.faults.scenario import GATE, SHARD, WITNESSES, Scenario
from tests.faults.test_restores import NEXT_QUARTER
from tests.history.events import decode_body, inflate_body
from tests.history.recorder import read_lines_by_site
from tests.load.clients import Batch
from tests.support.cluster import SITE, wait_until
from tests.support.forks import pass_mirror_check


def deliver_then_restore(scenario: Scenario) -> Batch:
    """Deliver a batch, and return it once the gate and the witnesses have lost it, with the shard down."""
    cluster, members = scenario.cluster, scenario.cluster.list_members(GATE)
    scenario.release()
    cluster.back_up_disks(*members, *WITNESSES)
    batch = scenario.take_batch(10)
    scenario.release(batch)
    cluster.kill_nodes(*cluster.list_members(SHARD))
    cluster.replace_disks("old", *members, *WITNESSES)
    cluster.start_nodes([*WITNESSES, *members])
    cluster.run_as("owner", "policy", "show")
    wait_until(lambda: cluster.get_metric(cluster.get_leader(GATE), "is_delayed") == 0)
    return batch


def start_shard_until_halted(scenario: Scenario) -> None:
    cluster = scenario.cluster
    cluster.start_nodes(cluster.list_members(SHARD))
    wait_until(lambda: any(cluster.get_metric(name, "is_halted") for name in cluster.list_members(GATE)))
    scenario.release(status="pending")


def test_mirror_halts_the_gate_and_refills_it(create_scenario: Callable[..., Scenario]) -> None:
    scenario = create_scenario(site_count=1)
    batch = deliver_then_restore(scenario)
    start_shard_until_halted(scenario)
    assert scenario.cluster.run_as("owner", "gate", "recover") == {"refilled_count": 10, "successor": None}
    assert all(release.duplicate for release in scenario.release(batch, input_index=1).releases)
    scenario.verify_history()


def test_gate_that_has_diverged_sends_no_second_copy(create_scenario: Callable[..., Scenario]) -> None:
    """The gate has forked its log, so the history checker does not apply. What left must still be unique."""
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    batch = deliver_then_restore(scenario)
    scenario.release(batch, status="pending", input_index=1)
    pass_mirror_check(cluster, cluster.list_members(SHARD))
    for command in ("pause", "resume"):
        cluster.run_as("owner", "policy", command)
    start_shard_until_halted(scenario)
    assert cluster.run_as("owner", "gate", "recover")["successor"]["origin"].endswith("/1")
    cluster.run_as("owner", "policy", "resume")
    scenario.release(batch, status="refused", input_index=1)
    cluster.set_clock(NEXT_QUARTER)
    for clients in scenario.clients.values():
        clients.reset_windows(1)
    scenario.release()
    assert scenario.merge().release_count == 2  # The successor has withdrawn the others.
    violations = cluster.run_as("auditor", "audit", expected_exit_code=1)["violations"]
    assert "fork" in [violation["check"] for violation in violations]

    sent_releases = set()
    for event in map(msgspec.json.decode, read_lines_by_site([scenario.recorder.path])[SITE]):
        if event.get("path") == "/v1/deliver":
            body = inflate_body(event["headers"], decode_body(event["body"]))
            for entry, payload in msgspec.msgpack.decode(body)["leaves"]:
                if (fields := msgspec.json.decode(entry))["type"] == "release":
                    sent_releases.add((fields["window"], fields["query"], payload))
    assert len(sent_releases) == 2 + 10 + 2
