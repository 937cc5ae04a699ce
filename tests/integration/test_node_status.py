"""`node check-stop` follows the restart rule, and each process and site states its version or log format."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate import __version__
from egressgate.api.node_status import build_replica_verdict
from egressgate.gate.config import GateConfig
from egressgate.transport.config import load_config, write_config
from egressgate.witness.config import WitnessConfig
from tests.support.cluster import SITE, CommandResult, RunningCluster, run_cli, wait_until


@pytest.fixture(scope="module")
def cluster(create_module_cluster: Callable[..., RunningCluster]) -> RunningCluster:
    return create_module_cluster()


def check_stop(cluster: RunningCluster, name: str) -> CommandResult:
    config_file = cluster.get_node(name).config_file
    return run_cli("node", "check-stop", "--json", "--config", config_file, expected_exit_code=None)


def wait_until_safe(cluster: RunningCluster, name: str) -> None:
    wait_until(lambda: check_stop(cluster, name).exit_code == 0)


def list_unavailable_reasons(cluster: RunningCluster, name: str) -> list[str | None]:
    result = check_stop(cluster, name)
    assert (result.exit_code, result.json["is_safe"]) == (3, False)
    return [peer["unavailable_reason"] for peer in result.json["peers"]]


def test_each_node_states_its_version_and_the_fleet_each_log_format(cluster: RunningCluster) -> None:
    for node in cluster.get_status():
        assert cluster.read_metrics(node.name)[f'build_info{{version="{__version__}"}}'] == 1
        assert f'"version": "{__version__}"' in node.log_file.read_text().splitlines()[0]
    header, row, *_ = run_cli("fleet", "status", "--config", cluster.operator_config).stdout.splitlines()
    assert header.endswith("LOG FORMAT") and row.split()[-1] == "4"


@pytest.mark.parametrize("group", [f"{SITE}-gate", "model-log", "shard-0"])
def test_replica_can_reboot_only_while_both_peers_are_verified(cluster: RunningCluster, group: str) -> None:
    checked, rebooted, stopped = cluster.list_members(group)
    wait_until_safe(cluster, checked)
    cluster.kill_nodes(rebooted, stopped)
    try:
        assert check_stop(cluster, stopped).exit_code == 75
        shutil.rmtree(cluster.topology.select_by_name([rebooted])[0].runtime_directory)
        cluster.start_nodes([rebooted])
        wait_until(lambda: list_unavailable_reasons(cluster, checked)[0] == "unverified")
    finally:
        cluster.start_nodes([rebooted, stopped])
        cluster.wait_until_ready()
    wait_until_safe(cluster, checked)


def test_witness_identifies_its_peers_under_other_urls_and_needs_a_quorum(cluster: RunningCluster) -> None:
    checked, stopped, *_ = (each for each in cluster.get_status() if each.role == "witness" and not each.site)
    config = load_config(checked.config_file, WitnessConfig)
    peer_urls = tuple(f"{url}/" for url in reversed(config.peer_urls))
    write_config(checked.config_file, replace(config, peer_urls=peer_urls))
    cluster.kill_nodes(checked.name, stopped.name)
    try:
        cluster.start_nodes([checked.name])
        wait_until(lambda: list_unavailable_reasons(cluster, checked.name)[1:] == [None, None])
    finally:
        cluster.start_nodes([stopped.name])
    wait_until_safe(cluster, checked.name)


def test_wildcard_address_accepts_only_the_configured_node(cluster: RunningCluster, tmp_path: Path) -> None:
    own, other = (cluster.get_node(f"{SITE}-gate-{member_id}") for member_id in (0, 1))
    config, config_file = load_config(own.config_file, GateConfig), tmp_path / "node.toml"
    arguments = ("node", "check-stop", "--config", config_file)
    write_config(config_file, replace(config, listen=f"0.0.0.0:{own.url.rpartition(':')[2]}"))
    wait_until(lambda: run_cli(*arguments, expected_exit_code=None).exit_code == 0)
    write_config(config_file, replace(config, listen=f"0.0.0.0:{other.url.rpartition(':')[2]}"))
    assert f"is not {config.name}" in run_cli(*arguments, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("member_count", "unavailable_count", "expected"),
    [(3, 0, True), (3, 1, False), (5, 1, True), (5, 2, False)],
)
def test_checked_replica_does_not_count_in_the_majority(
    member_count: int, unavailable_count: int, expected: bool
) -> None:
    reasons = {
        index: "unverified" if index < unavailable_count else None for index in range(member_count - 1)
    }
    assert build_replica_verdict(reasons).is_safe == expected


def test_witness_ignores_a_closed_site(create_cluster: Callable[..., RunningCluster], tmp_path: Path) -> None:
    cluster = create_cluster()
    witnesses = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    (witness_file := tmp_path / "witnesses.toml").write_text(
        witnesses.replace("threshold = 3", "threshold = 4")
    )
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)
    wait_until(lambda: check_stop(cluster, "witness-0").exit_code == 3)
    cluster.run_as("owner", "site", "close", "--confirm", SITE, "--export", tmp_path / "final.jsonl")
    wait_until_safe(cluster, "witness-0")
