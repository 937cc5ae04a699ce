"""Broken paths between clients, leaders and the vendor are routed around, with no election."""

import contextlib
import socket
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

import pytest

from egressgate.cluster.ports import LOOPBACK_HOST
from egressgate.releaser.client import ReleaseClient
from tests.faults.scenario import GATE, MODEL_LOG, SUCCESS_TIMEOUT_SECONDS, Scenario, get_statuses
from tests.support.cluster import SITE


@contextlib.contextmanager
def block_member(scenario: Scenario, name: str, fault: str, *config_files: Path) -> Iterator[None]:
    """Point the clients of `config_files` at a socket that refuses connections, or never answers them."""
    url = scenario.cluster.get_node(name).url
    with socket.socket() as listener, contextlib.ExitStack() as cleanup:
        listener.bind((LOOPBACK_HOST, 0))
        if fault == "drop":
            listener.listen()
        for path in config_files:
            text = path.read_text()
            assert url in text
            path.write_text(text.replace(url, f"https://{LOOPBACK_HOST}:{listener.getsockname()[1]}"))
            cleanup.callback(path.write_text, text)
        yield


@contextlib.contextmanager
def forbid_elections(scenario: Scenario, group: str) -> Iterator[str]:
    """Yield the leader of `group`, and require that its term outlasts the block."""
    leader = scenario.cluster.get_leader(group)
    term = scenario.cluster.get_metric(leader, "raft_term")
    yield leader
    assert scenario.cluster.get_metric(leader, "raft_term") == term


def release_with_new_client(scenario: Scenario) -> set[str]:
    """Return the statuses of a release by a client that has read the current `releaser.toml`."""
    clients, batch = scenario.clients[SITE], scenario.take_batch()

    async def release_batch() -> set[str]:
        async with ReleaseClient.from_config_file(scenario.cluster.get_config("releaser")) as releaser:
            with mock.patch.object(clients, "releaser", releaser):
                return get_statuses(await clients.release_batch(batch, SUCCESS_TIMEOUT_SECONDS))

    return scenario.loop.run_task(release_batch())


@pytest.mark.parametrize("fault", ["refuse", "drop"])
def test_every_client_works_without_a_path_to_any_leader(
    create_scenario: Callable[..., Scenario], fault: str
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    releaser, owner, auditor = map(cluster.get_config, ("releaser", "owner", "auditor"))
    with (
        forbid_elections(scenario, GATE) as gate_leader,
        forbid_elections(scenario, MODEL_LOG) as model_log_leader,
        block_member(scenario, gate_leader, fault, releaser, owner, auditor),
        block_member(scenario, model_log_leader, fault, auditor, cluster.operator_config),
    ):
        assert release_with_new_client(scenario) == {"delivered"}
        scenario.merge()
        assert len(cluster.run_as("auditor", "audit")["versions"]) == 1
        cluster.run_as("owner", "policy", "pause")
        assert release_with_new_client(scenario) == {"refused"}
        cluster.run_as("owner", "policy", "resume")
    for group in (GATE, MODEL_LOG):
        assert sum(
            cluster.get_metric(name, "forwarded_requests_total") for name in cluster.list_members(group)
        )
    scenario.verify_history()


@pytest.mark.parametrize(
    "isolated_indexes", [[0], [0, 1], [1, 2]], ids=["leader", "all-but-one", "followers"]
)
def test_releaser_misses_the_leader_while_replicas_miss_the_vendor(
    create_scenario: Callable[..., Scenario], isolated_indexes: list[int]
) -> None:
    scenario = create_scenario(site_count=1)
    cluster = scenario.cluster
    with (
        forbid_elections(scenario, GATE) as leader,
        block_member(scenario, leader, "drop", cluster.get_config("releaser")),
    ):
        names = [leader, *cluster.list_followers(GATE)]
        for index in isolated_indexes:
            cluster.set_faults(names[index], is_outside_blocked=True)
        for _ in range(3):
            assert release_with_new_client(scenario) == {"delivered"}
    report = scenario.audit()  # The followers' journals account for what they relayed.
    assert (report.exit_code, [each for each in report.warnings if "journal" in each.check]) == (0, [])
    scenario.verify_history()
