"""A node that is moved as destroyed, although its old machine returns."""

import asyncio
import contextlib
import dataclasses
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from egressgate.admin.issued_serials import fetch_highest_serial
from egressgate.admin.moves import move_node
from egressgate.admin.retirement import NodeFilesConfig
from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.api.witness import (
    EXCHANGE_FENCING_TOKENS,
    READ_KNOWN_CHECKPOINTS,
    REPORT_LOG,
    FencingTokens,
    LogQuery,
)
from egressgate.cli import node as node_commands
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.errors import UnavailableError
from egressgate.node.environment import Environment
from egressgate.node.highest_serial import read_clock_serial
from egressgate.provision import organisation
from egressgate.provision.layout import Address
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.retirement_code import compute_retirement_code
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.witness.config import WitnessConfig
from egressgate.witness.fencing import FencedWitnessService
from tests.support.cluster import run_cli, wait_until
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.machines import MachineCluster, allocate_addresses, provision_machines


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[MachineCluster]:
    with provision_machines(tmp_path, []) as machines:
        yield machines


def move_as_destroyed(cluster: MachineCluster, name: str) -> Path:
    """Move and install the stopped node, and copy the changed files. Return the old copy's `node.toml`."""
    (old,), (address,) = cluster.topology.select_by_name([name]), allocate_addresses(15)
    for path in move_node(cluster.operator_config, name, address, None).changed_files:
        node_name, *parts = path.relative_to(cluster.operator_config.parent).parts
        if parts:
            shutil.copy(path, Path(cluster.get_node(node_name).config_file).parent.joinpath(*parts))
    metrics_address = address.format_socket(2, "127.0.0.1")
    cluster.install_node(replace(old, host=address.host, url=address.url, metrics_address=metrics_address))
    old_file, runtime_directory = cluster.directory / old.config_file, str(old.runtime_directory)
    old_file.write_text(old_file.read_text().replace(runtime_directory, f"{runtime_directory}-old"))
    return old_file


def test_old_copy_of_a_witness_stops_and_stays_stopped(cluster: MachineCluster) -> None:
    command = ("witness", "serve", "--config", old_file := move_as_destroyed(cluster, "witness-0"))
    cluster.start_nodes(["witness-1"])
    cluster.start_nodes(["witness-0"])
    assert "--disk-destroyed" in run_cli(*command, expected_exit_code=2).stderr
    assert cluster.read_metrics("witness-0")
    cluster.kill_nodes("witness-0", "witness-1")
    assert "--disk-destroyed" in run_cli(*command, expected_exit_code=2).stderr
    shutil.copytree(old_file.parent / "data", cluster.get_node("witness-0").data_dir, dirs_exist_ok=True)
    cluster.start_nodes(["witness-0"])
    assert cluster.read_metrics("witness-0")


@contextlib.contextmanager
def run_old_copy(command: str, config_file: Path, setup_code: str = "") -> Iterator[Path]:
    """Yield its log file."""
    program = f"{setup_code}\nimport egressgate.__main__"
    arguments = [sys.executable, "-c", program, command, "serve", "--config", config_file]
    log_file = config_file.with_name("log")
    with log_file.open("w") as log, subprocess.Popen(arguments, stderr=log) as process:
        try:
            yield log_file
        finally:
            process.kill()


def test_old_copy_of_a_witness_runs_only_until_it_reaches_a_peer(cluster: MachineCluster) -> None:
    old_file = move_as_destroyed(cluster, "witness-0")
    cluster.start_nodes(["witness-0"])
    setup_code = "from egressgate.witness import fencing\nfencing.MAX_DELAY_SECONDS = 1.0"
    with run_old_copy("witness", old_file, setup_code) as log_file:
        wait_until(lambda: "listening on" in log_file.read_text())
        cluster.kill_nodes("witness-0")
        cluster.start_nodes(["witness-1"])
        cluster.start_nodes(["witness-0"])  # It gives the peer its token at once.
        wait_until(lambda: "--disk-destroyed" in log_file.read_text())


def test_old_copy_of_a_witness_stops_at_its_catch_up(cluster: MachineCluster) -> None:
    names = ["witness-0", "witness-1", "witness-2"]
    old_url, *peer_urls = (cluster.get_node(name).url for name in names)
    old_file = move_as_destroyed(cluster, "witness-0")
    key = load_signing_key(old_file.parent / "keys/witness.key")
    credentials = Credentials(key, key.verifier.name, key.verifier, random.Random(0))

    async def request_report() -> None:
        outbound, message = (
            load_config(cluster.operator_config, OperatorConfig).outbound,
            FencingTokens(tokens=[]),
        )
        async with create_outbound_client(outbound) as http, asyncio.timeout(120):
            for url in peer_urls:
                while not (await call_endpoint(http, url, EXCHANGE_FENCING_TOKENS, message, 30)).tokens:  # noqa: ASYNC110
                    await asyncio.sleep(0.05)
            with pytest.raises(UnavailableError):
                await call_endpoint(http, old_url, REPORT_LOG, LogQuery(origin="log"), 30, credentials)

    # The peers are down during its only periodic exchange.
    setup_code = "from egressgate.witness import fencing; fencing.MIN_DELAY_SECONDS = 3600"
    with run_old_copy("witness", old_file, setup_code) as log_file:
        wait_until(lambda: "listening on" in log_file.read_text())
        cluster.start_nodes(names)
        asyncio.run(request_report())
        wait_until(lambda: "--disk-destroyed" in log_file.read_text())


def test_catch_up_passes_a_proxy_that_resets_token_exchanges(cluster: MachineCluster) -> None:
    config = load_config(cluster.operator_config.parent / "witness-0/node.toml", WitnessConfig)

    async def send_request(_url: str, request: Request, _timeout_seconds: float) -> Response:
        if request.path == EXCHANGE_FENCING_TOKENS.path:
            raise UnavailableError("connection reset")
        return Response(200)

    fields = {field.name: Mock() for field in dataclasses.fields(Environment)}
    environment = Environment(**fields | {"http": Mock(send_request=send_request)})
    service = FencedWitnessService(config, load_signing_key(config.key_file), environment)
    request = Request("POST", READ_KNOWN_CHECKPOINTS.path)
    assert asyncio.run(service.send_request(config.peer_urls[0], request, 5)).status == 200


def test_peer_links_only_with_the_new_copy_of_a_replica(cluster: MachineCluster) -> None:
    old_file = move_as_destroyed(cluster, "shard-0-0")
    cluster.start_nodes(["shard-0-1"])
    peer_log = Path(cluster.get_node("shard-0-1").log_file)

    def count_links() -> float:
        return cluster.read_metrics("shard-0-1")["peers_connected"]

    with run_old_copy("aggregator", old_file):
        wait_until(lambda: count_links() or "the minimum is" in peer_log.read_text())
        assert count_links() == 0
        cluster.start_nodes(["shard-0-0"])
        wait_until(count_links)


def test_peer_links_with_a_replica_whose_move_a_restore_has_undone(cluster: MachineCluster) -> None:
    directory = cluster.operator_config.parent
    backup_directory = shutil.copytree(directory, cluster.directory / "backup")
    move_node(cluster.operator_config, "shard-0-0", allocate_addresses(15)[0], None)
    shutil.copytree(backup_directory, directory, dirs_exist_ok=True)  # Like tar, it deletes no file.
    peer = cluster.get_node("shard-0-1")
    shutil.copytree(directory / peer.name, Path(peer.config_file).parent, dirs_exist_ok=True)
    cluster.start_nodes(["shard-0-0", peer.name])

    def count_links() -> float:
        return cluster.read_metrics(peer.name)["peers_connected"]

    wait_until(lambda: count_links() or "the minimum is" in Path(peer.log_file).read_text())
    assert count_links() == 1


def test_fenced_witness_runs_again_after_a_move_back_to_its_machine(cluster: MachineCluster) -> None:
    address = Address.parse_text(cluster.get_node("witness-0").url.removeprefix("https://"))
    old_file = move_as_destroyed(cluster, "witness-0")
    cluster.start_nodes(["witness-1"])
    cluster.start_nodes(["witness-0"])
    result = run_cli("witness", "serve", "--config", old_file, expected_exit_code=2)
    assert "move the witness back" in result.stderr
    cluster.kill_nodes("witness-0")
    directory = move_node(cluster.operator_config, "witness-0", address, None).directory
    shutil.copytree(directory, old_file.parent, dirs_exist_ok=True)
    with run_old_copy("witness", old_file) as log_file:
        wait_until(lambda: any(text in log_file.read_text() for text in ("listening on", "--disk-destroyed")))
        assert "--disk-destroyed" not in log_file.read_text()


@contextlib.contextmanager
def undo_changes(directory: Path) -> Iterator[None]:
    """Restore `directory` after the block, as a disk snapshot does."""
    backup_directory = shutil.copytree(directory, directory.with_name("backup"))
    yield
    shutil.rmtree(directory)
    backup_directory.rename(directory)


def test_move_fences_a_copy_that_a_restored_directory_never_held(cluster: MachineCluster) -> None:
    directory = cluster.operator_config.parent
    code = compute_retirement_code(load_config(directory / "witness-0/node.toml", NodeFilesConfig).tls)
    with undo_changes(directory):
        move_node(cluster.operator_config, "witness-0", allocate_addresses(16)[0], code)
        second_file = shutil.copytree(directory / "witness-0", cluster.directory / "second") / "node.toml"
    runtime_directory = str(cluster.get_node("witness-0").runtime_dir)
    second_file.write_text(second_file.read_text().replace(runtime_directory, f"{runtime_directory}-second"))
    move_as_destroyed(cluster, "witness-0")
    cluster.start_nodes(["witness-1"])
    cluster.start_nodes(["witness-0"])
    result = run_cli("witness", "serve", "--config", second_file, expected_exit_code=2)
    assert "--disk-destroyed" in result.stderr
    assert cluster.read_metrics("witness-0")


def create_witness_service(directory: Path) -> FencedWitnessService:
    environment = Environment(**{field.name: Mock() for field in dataclasses.fields(Environment)})
    config = load_config(directory / "witness-0/node.toml", WitnessConfig)
    return FencedWitnessService(config, load_signing_key(config.key_file), environment)


def move_with_clock_offset(
    cluster: MachineCluster,
    name: str,
    machine_number: int,
    offset_hours: int,
    monkeypatch: pytest.MonkeyPatch,
) -> int:
    """Run `node move --disk-destroyed` with a wrong clock, and return the serial of the new copy."""
    clock_serial = read_clock_serial() + offset_hours * 3_600_000
    monkeypatch.setattr(organisation, "read_clock_serial", lambda: clock_serial)
    address = allocate_addresses(machine_number)[0].format_socket(0)
    node_commands.move_node(
        name, address, cluster.operator_config, is_disk_destroyed=True, allows_direct_sites=True
    )
    return read_identity(cluster.operator_config.parent / name / "tls/certificate.pem").serial


@pytest.mark.parametrize(("name", "peer_name"), [("witness-0", "witness-1"), ("shard-0-0", "shard-0-1")])
def test_move_with_a_slow_clock_exceeds_the_serial_of_an_undone_move(
    cluster: MachineCluster, monkeypatch: pytest.MonkeyPatch, name: str, peer_name: str
) -> None:
    with undo_changes(cluster.operator_config.parent):
        undone_serial = move_with_clock_offset(cluster, name, 15, 0, monkeypatch)
    cluster.start_nodes([peer_name])
    assert move_with_clock_offset(cluster, name, 16, -1, monkeypatch) > undone_serial


@pytest.mark.parametrize(("name", "peer_name"), [("witness-0", "witness-1"), ("shard-0-0", "shard-0-1")])
def test_move_exceeds_the_serial_of_an_undone_move_with_a_fast_clock(
    cluster: MachineCluster, monkeypatch: pytest.MonkeyPatch, name: str, peer_name: str
) -> None:
    cluster.start_nodes([peer_name])
    monkeypatch.setattr(organisation, "read_clock_serial", lambda: read_clock_serial() + 3_600_000)
    with undo_changes(directory := cluster.operator_config.parent):
        move_as_destroyed(cluster, name)
        undone_serial = read_identity(directory / name / "tls/certificate.pem").serial
    cluster.start_nodes([name])
    vendor = RosterEditor(cluster.operator_config).organisation
    (layout,) = (each for each in vendor.layout.list_nodes() if each.name == name)
    wait_until(lambda: fetch_highest_serial(vendor, layout) == undone_serial)
    assert move_with_clock_offset(cluster, name, 16, 0, monkeypatch) > undone_serial


@mark_known_issue("journal/bugs/slow_clock_fences_new_copy.md")
def test_undone_move_does_not_fence_the_copy_of_a_move_with_a_slow_clock(
    cluster: MachineCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = cluster.operator_config.parent
    with undo_changes(directory):
        move_node(cluster.operator_config, "witness-0", allocate_addresses(15)[0], None)
        tokens = create_witness_service(directory)._destroyed_tokens
    slow_serial = organisation.read_clock_serial() - 3_600_000
    monkeypatch.setattr(organisation, "read_clock_serial", lambda: slow_serial)
    move_node(cluster.operator_config, "witness-0", allocate_addresses(16)[0], None)
    is_fenced = any(map(create_witness_service(directory)._is_fenced_by, tokens))
    require_promise(not is_fenced, "the newest copy is fenced")


def test_undone_move_does_not_fence_the_copy_of_a_later_move(cluster: MachineCluster) -> None:
    directory = cluster.operator_config.parent
    code = compute_retirement_code(load_config(directory / "witness-0/node.toml", NodeFilesConfig).tls)
    with undo_changes(directory):
        move_node(cluster.operator_config, "witness-0", allocate_addresses(15)[0], None)
        tokens = create_witness_service(directory)._destroyed_tokens
    assert list(map(create_witness_service(directory)._is_fenced_by, tokens)) == [True, True]
    move_node(cluster.operator_config, "witness-0", allocate_addresses(16)[0], code)
    assert not any(map(create_witness_service(directory)._is_fenced_by, tokens))


def test_running_shard_replica_refuses_an_old_copy_once_it_has_met_the_new_one(
    cluster: MachineCluster,
) -> None:
    cluster.start_nodes(["shard-0-1"])
    old_file = move_as_destroyed(cluster, "shard-0-0")
    cluster.start_nodes(["shard-0-0"])
    wait_until(lambda: cluster.read_metrics("shard-0-1")["peers_connected"])
    with run_old_copy("aggregator", old_file):
        wait_until(
            lambda: "member 0 has serial 0" in Path(cluster.get_node("shard-0-1").log_file).read_text()
        )


@pytest.mark.parametrize("has_quorum", [True, False])
@pytest.mark.parametrize(
    ("group", "role", "command"),
    [("site-0000-gate", "owner", "gate"), ("model-log", "operator", "aggregator")],
)
def test_roster_revokes_the_destroyed_copy_of_a_replica(
    tmp_path: Path, group: str, role: str, command: str, has_quorum: bool
) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        (old,), (address,) = cluster.topology.select_by_name([f"{group}-0"]), allocate_addresses(25)
        stopped_names = [old.name] if has_quorum else [old.name, f"{group}-2"]
        cluster.kill_nodes(*stopped_names)
        options = ("--disk-destroyed", "--allow-direct-sites", "--timeout", 120 if has_quorum else 1)
        result = cluster.run_as(role, "node", "move", old.name, address.format_socket(0), *options)
        assert result["needs_serial_update"] != has_quorum
        old_file, runtime_directory = cluster.directory / old.config_file, str(old.runtime_directory)
        old_file.write_text(old_file.read_text().replace(runtime_directory, f"{runtime_directory}-old"))
        shutil.move(runtime_directory, f"{runtime_directory}-old")
        metrics_address = address.format_socket(2, "127.0.0.1")
        cluster.install_node(
            replace(old, host=address.host, url=address.url, metrics_address=metrics_address)
        )
        cluster.start_nodes(stopped_names)
        roster = cluster.run_as(role, *(("roster", "show") if has_quorum else ("node", "update-roster")))
        serial = read_identity(Path(result["directory"]) / "tls/certificate.pem").serial
        assert (roster["epoch"], [each["serial"] for each in roster["replicas"]]) == (1, [serial, 0, 0])

        peer_log = Path(cluster.get_node(f"{group}-1").log_file)  # It has not received a changed file.
        with run_old_copy(command, old_file):
            wait_until(lambda: "member 0 has serial 0" in peer_log.read_text())
            cluster.run_release()
            assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 2


def test_move_with_an_offline_key_advises_no_repeat(cluster: MachineCluster, tmp_path: Path) -> None:
    cluster.start_nodes([node.name for node in cluster.nodes])
    (key_file,) = cluster.operator_config.parent.glob("owner/keys/*.key")
    shutil.move(key_file, tmp_path / "offline.key")
    cluster.kill_nodes(name := cluster.list_members("model-log")[2])
    (address,) = allocate_addresses(15)
    arguments = ("node", "move", name, address.format_socket(0), "--disk-destroyed")
    warning = run_cli(*arguments, "--config", cluster.operator_config).stderr
    assert "policy sign" in warning and "then run `egressgate node update-roster`" in warning
    refusal = run_cli(*arguments, "--config", cluster.operator_config, expected_exit_code=3).stderr
    assert "`egressgate node update-roster`" in refusal
