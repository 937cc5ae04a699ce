"""Deployments that are not the default layout: more witnesses, shards and hosts."""

import contextlib
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import tomli_w
from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.cluster.clock import compute_clock_offset, get_shared_clock_file
from egressgate.cluster.control import Cluster
from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.errors import InputError
from egressgate.ledger.service_proposal import get_key_name
from egressgate.owner.policy import build_budget
from egressgate.provision.layout import Address, NodeSettings, SiteLayout, VendorLayout
from egressgate.provision.site import initialize_site, join_site
from egressgate.provision.vendor import enrol_sites, load_vendor_record
from egressgate.tlog.keys import KeyType
from egressgate.transport.config import load_config
from tests.support.cluster import START_TIME, RunningCluster, run_cli, wait_until
from tests.support.release_load import LOAD_PLAN, run_release_load
from tests.support.site_log import derive_key

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
# Runs a node that the topology file does not list, on the cluster's simulated clock.
SERVE_PROGRAM = """
import importlib, pathlib, sys
from egressgate.transport.site_config import read_time_seconds
role, config_file, clock_file = sys.argv[1], *map(pathlib.Path, sys.argv[2:])
serve = getattr(importlib.import_module(f"egressgate.{role}.server"), f"serve_{role}")
serve(config_file, lambda: read_time_seconds(clock_file))
"""
BUDGET = build_budget(epsilon="1e6")


def allocate_addresses(count):
    return tuple(Address(HOSTS[index % 3], port) for index, port in enumerate(allocate_ports(count)))


@pytest.fixture
def directory(tmp_path):
    """Provision one site with its own witness and a vendor with a spare group of witnesses, over 3 hosts."""
    settings = NodeSettings(runtime_root=str(generate_runtime_root()))
    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=(allocate_addresses(4), allocate_addresses(4)),
        shards=(allocate_addresses(3),),
        model_log=allocate_addresses(3),
        settings=settings,
    )
    site = SiteLayout(
        name="site-0000", replicas=allocate_addresses(3), witness=allocate_addresses(1)[0], settings=settings
    )
    directory = tmp_path / "run"
    offset_seconds = compute_clock_offset(START_TIME)
    provision_cluster(
        directory, vendor, [SiteDefinition(site, BUDGET, LOAD_PLAN)], clock_offset_seconds=offset_seconds
    )
    yield directory
    Cluster(directory).stop_nodes()


@pytest.fixture
def cluster(directory):
    cluster = RunningCluster(directory)
    cluster.restart_nodes()
    return cluster


def get_spare_witnesses(cluster):
    return load_vendor_record(cluster.directory / "vendor").witness_groups[1]


def test_each_host_starts_only_its_own_nodes(directory, tmp_path):
    copies = [shutil.copytree(directory, tmp_path / host) for host in HOSTS]
    try:
        with ThreadPoolExecutor() as executor:
            results = executor.map(
                lambda copy: run_cli("cluster", "up", "--dir", copy, "--host", copy.name, "--json").json,
                copies,
            )
        for host, result in zip(HOSTS, results, strict=True):
            assert all(node["url"].startswith(f"https://{host}:") and node["pid"] for node in result["nodes"])
        assert sum(node.pid is not None for copy in copies for node in Cluster(copy).get_status()) == 18
        RunningCluster(directory).run_release(0, "--query", "count-0")
    finally:
        for copy in copies:
            Cluster(copy).stop_nodes()


def test_nothing_is_acknowledged_without_the_sites_own_witness(cluster):
    cluster.kill_nodes("site-0000-witness")
    result = cluster.run_release(0, "--query", "count-0", "--timeout", 3, expected_exit_code=75)
    assert result["releases"][0]["status"] == "pending"
    cluster.start_nodes(["site-0000-witness"])
    cluster.run_release(0, "--query", "count-0")


def test_all_witnesses_change_under_load(cluster):
    with run_release_load(cluster) as load:
        RosterEditor(cluster.get_config("owner")).set_witnesses(get_spare_witnesses(cluster))
        RosterEditor(cluster.operator_config).set_witnesses(get_spare_witnesses(cluster))
        cluster.kill_nodes("site-0000-witness", *(f"witness-{index}" for index in range(4)))
        load.wait_for_progress()
        assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] > 0
    assert cluster.run_as("auditor", "audit")["warnings"] == []


def test_wrong_witness_key_or_url_changes_nothing(cluster):
    first, second, *others = get_spare_witnesses(cluster)
    other_key = derive_key(get_key_name(first), KeyType.COSIGNATURE).verifier.encode()
    for config_file in (cluster.get_config("owner"), cluster.operator_config):
        editor = RosterEditor(config_file)
        for witnesses in (
            (replace(first, key=other_key), second),
            (replace(first, key=second.key), replace(second, key=first.key)),
            (replace(first, url=cluster.get_node("shard-0-0").url), second),
        ):
            with pytest.raises(InputError, match=f"no witness was changed.*{witnesses[0].url}"):
                editor.set_witnesses((*witnesses, *others))
        assert (editor.get_chain().roster.epoch, editor.cancel_change()) == (0, None)
    cluster.run_release(0, "--query", "count-0")
    cluster.get_config("auditor").unlink()  # The change must not depend on the auditor's files.
    assert RosterEditor(cluster.get_config("owner")).set_witnesses((first, second, *others)).roster.epoch == 1


def test_witness_that_only_a_stale_archive_lists_is_checked(cluster):
    first, *others = get_spare_witnesses(cluster)
    wrong_witness = replace(first, key=derive_key(get_key_name(first), KeyType.COSIGNATURE).verifier.encode())
    editor = RosterEditor(cluster.get_config("owner"))
    rosters_file = cluster.get_config("owner").parent / "owner/archive/rosters.json"
    cluster.kill_nodes(name := next(node.name for node in cluster.get_status() if node.url == first.url))
    editor.set_witnesses((wrong_witness, *others))
    backup = rosters_file.read_bytes()
    cluster.start_nodes([name])
    wait_until(lambda: cluster.read_metrics(name)["ready"])
    editor.set_witnesses((first, *others))
    rosters_file.write_bytes(backup)
    with pytest.raises(InputError, match=f"no witness was changed.*{first.url}"):
        editor.set_witnesses((wrong_witness, *others))


def test_witnesses_change_without_archived_rosters(cluster):
    (cluster.get_config("owner").parent / "owner/archive/rosters.json").unlink()
    assert (
        RosterEditor(cluster.get_config("owner")).set_witnesses(get_spare_witnesses(cluster)).roster.epoch
        == 1
    )


def test_override_replaces_a_lost_quorum_and_audits_flag_it(cluster, tmp_path):
    cluster.run_release(0, "--query", "count-0")
    cluster.kill_nodes("site-0000-witness")
    witness_file = tmp_path / "witnesses.toml"
    witness_file.write_bytes(msgspec.toml.encode({"witness": get_spare_witnesses(cluster)}))
    cluster.run_as("owner", "roster", "set-witnesses", witness_file, "--timeout", 3, expected_exit_code=75)

    cluster.run_as("owner", "roster", "set-witnesses", witness_file, "--override")
    cluster.run_release(1, "--query", "count-0")
    report = cluster.run_as("auditor", "audit")
    assert [warning["check"] for warning in report["warnings"]] == ["roster-override"]
    assert len(report["releases"]) == 2


def test_shard_is_added_under_load_and_serves_the_next_site(cluster):
    with run_release_load(cluster), contextlib.ExitStack() as stack:

        def serve_nodes(role, directories):
            for node_directory in directories:
                arguments = [role, node_directory / "node.toml", get_shared_clock_file(cluster.directory)]
                process = subprocess.Popen([sys.executable, "-c", SERVE_PROGRAM, *arguments])
                stack.callback(process.wait)
                stack.callback(process.kill)

        addresses = ",".join(address.format_socket(0) for address in allocate_addresses(3))
        assert cluster.run_as("operator", "vendor", "add-shard", addresses)["shard"] == "shard-1"
        serve_nodes("shard", (cluster.directory / "vendor").glob("shard-1-*"))

        site_directory = cluster.directory / "sites" / "late"
        settings = load_vendor_record(cluster.directory / "vendor").layout.settings
        layout = SiteLayout(name="late", replicas=allocate_addresses(3), settings=settings)
        (response,) = enrol_sites(cluster.operator_config, [initialize_site(site_directory, layout)])
        vendor_key = load_config(cluster.operator_config, OperatorConfig).vendor_key
        clock_file = get_shared_clock_file(cluster.directory)
        chain = join_site(site_directory, response, vendor_key, BUDGET, LOAD_PLAN, clock_file)
        assert chain.enrolment.mirror.shard == "shard-1"
        serve_nodes("gate", site_directory.glob("gate-*"))

        cluster.run_release(0, "--query", "count-0", site="late")
        cluster.run_as("operator", "model", "merge", "--label", "first")
        assert cluster.run_as("auditor", "audit", site="late")["releases"][0]["model_version"] == 1


def test_successor_without_a_witness_quorum_takes_an_override(cluster, tmp_path):
    cluster.kill_nodes(*(shards := cluster.list_members("shard-0")), "witness-0")
    cluster.run_as("owner", "policy", "set-budget", "--lookback-days", 40)
    cluster.kill_nodes("witness-1")
    cluster.erase_disks(*(gates := cluster.list_members("site-0000-gate")))
    cluster.start_nodes([*shards, *gates])

    def start_successor():
        cluster.run_as(
            "owner", "gate", "recover", "--skip-lost-witnesses", "--timeout", 5, expected_exit_code=75
        )
        return cluster.run_as("owner", "roster", "show")["generation"]

    wait_until(start_successor)
    witness_file = tmp_path / "witnesses.toml"
    witness_file.write_text(tomli_w.dumps({"witness": msgspec.to_builtins(get_spare_witnesses(cluster))}))
    cluster.run_as("owner", "roster", "set-witnesses", witness_file, "--override")
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    assert cluster.run_as("auditor", "audit", expected_exit_code=None)["violations"] == []


def test_own_witness_gets_the_new_witnesses_as_peers(cluster, tmp_path):
    witness_file, witnesses = tmp_path / "witnesses.toml", get_spare_witnesses(cluster)
    witness_file.write_text(tomli_w.dumps({"witness": msgspec.to_builtins(witnesses)}))
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)
    config = tomllib.loads((cluster.get_config("owner").parent / "witness" / "node.toml").read_text())
    assert config["peer_urls"] == [witness.url for witness in witnesses]


def test_override_gives_new_peers_to_an_own_witness_that_awaits_the_lost_ones(cluster, tmp_path):
    own_witness = cluster.run_as("owner", "roster", "show")["witnesses"][-1]
    witnesses = [*msgspec.to_builtins(get_spare_witnesses(cluster)), own_witness]
    (witness_file := tmp_path / "witnesses.toml").write_text(tomli_w.dumps({"witness": witnesses}))
    cluster.kill_nodes(*(f"witness-{index}" for index in range(4)))
    cluster.erase_disks(name := "site-0000-witness")
    cluster.start_nodes([name])
    arguments = "roster", "set-witnesses", witness_file, "--override", "--config", cluster.get_config("owner")
    wait_until(
        lambda: "witness/node.toml" in run_cli(*arguments, "--timeout", 4, expected_exit_code=75).stderr
    )
    assert "witness/node.toml" in run_cli(*arguments, "--timeout", 2, expected_exit_code=75).stderr
    cluster.kill_nodes(name)
    cluster.start_nodes([name])
    assert "is in force" in run_cli(*arguments).stdout


def test_allow_list_has_the_witnesses_of_the_model_log(cluster):
    RosterEditor(cluster.get_config("owner")).set_witnesses(get_spare_witnesses(cluster))
    destination = cluster.get_node("witness-0").url.removeprefix("https://")
    for role in ("owner", "auditor"):
        rules = cluster.run_as(role, "site", "doctor", expected_exit_code=None)["allow_list"]
        assert destination in {rule["destination"] for rule in rules if "auditor" in rule["source"]}
