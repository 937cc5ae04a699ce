"""A vendor's directory that is older than its services."""

import contextlib
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from egressgate.admin.vendor_witnesses import add_witness_group
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry import load_enrolments
from egressgate.cluster.clock import get_shared_clock_file
from egressgate.owner.files import write_json_file
from egressgate.provision.enrolment import EnrolmentRequest, verify_response
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import initialize_site, join_site
from egressgate.provision.vendor import (
    add_shard,
    enrol_site,
    enrol_sites,
    load_vendor_record,
)
from egressgate.transport.config import load_config
from tests.integration.test_deployment_changes import BUDGET, SERVE_PROGRAM, allocate_addresses
from tests.support.cluster import run_cli
from tests.support.release_load import LOAD_PLAN
from tests.support.site_log import PLAN_TOML, derive_key

REQUEST = EnrolmentRequest(site="late", owner_key=derive_key("late/owner").verifier.encode())


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(site_count=2)


@pytest.fixture
def registry_directory(cluster):
    return cluster.directory / "vendor" / "registry"


def run_enrolment(cluster, request, *arguments, **options):
    request_file, response_file = cluster.directory / "request.json", cluster.directory / "response.txt"
    write_json_file(request_file, request)
    cluster.run_as(
        "operator", "vendor", "enrol", request_file, "--output", response_file, *arguments, **options
    )
    return response_file


def read_slots(cluster):
    config = load_config(cluster.operator_config, OperatorConfig)
    return {
        item.site: slot
        for slot, item in load_enrolments(config.registry_directory, config.vendor_key).items()
    }


def test_restored_directory_assigns_no_slot_twice(cluster, registry_directory):
    cluster.run_release(site="site-0001")
    (registry_directory / "site-0001.enrolment").unlink()
    cluster.kill_nodes("shard-0-0")
    run_enrolment(cluster, REQUEST)
    assert read_slots(cluster) == {"site-0000": 0, "site-0001": 1, "late": 2}

    # This site has not joined, so only the model log's reservation shows its slot.
    (registry_directory / "late.enrolment").unlink()
    cluster.kill_nodes(cluster.wait_for_leader("model-log").name)
    run_enrolment(cluster, replace(REQUEST, site="later"))
    assert read_slots(cluster)["later"] == 3
    merge = cluster.run_as("operator", "model", "merge", "--label", "first")
    assert (merge["release_count"], merge["deferred_sites"]) == (2, {})

    cluster.kill_nodes("shard-0-1")
    run_enrolment(cluster, REQUEST, "--timeout", 2, expected_exit_code=75)
    assert "late" not in read_slots(cluster)


def test_enrolment_needs_a_majority_of_the_model_log(cluster):
    cluster.kill_nodes("model-log-0", "model-log-1")
    run_enrolment(cluster, REQUEST, "--timeout", 3, expected_exit_code=75)
    assert "late" not in read_slots(cluster)


@pytest.mark.parametrize("command", [("vendor", "rebuild-registry"), ("model", "recover")])
def test_model_log_records_a_slot_that_only_the_registry_holds(cluster, registry_directory, command):
    enrol_sites(cluster.operator_config, [REQUEST])
    cluster.run_as("operator", *command)
    (registry_directory / "late.enrolment").unlink()
    run_enrolment(cluster, replace(REQUEST, site="later"))
    assert read_slots(cluster)["later"] == 3


def test_rebuild_restores_a_lost_registry_and_resolves_a_slot_that_was_assigned_twice(
    cluster, registry_directory
):
    cluster.run_release(site="site-0001")
    originals = {path: path.read_bytes() for path in registry_directory.iterdir()}
    shutil.rmtree(registry_directory)
    assert cluster.run_as("operator", "vendor", "rebuild-registry")["restored_sites"] == [
        "site-0000",
        "site-0001",
    ]
    assert {path: path.read_bytes() for path in registry_directory.iterdir()} == originals

    cluster.run_as("operator", "model", "merge", "--label", "first")
    cluster.run_release(1, site="site-0001")
    (registry_directory / "site-0001.enrolment").unlink()
    enrol_sites(cluster.operator_config, [REQUEST])  # Without the services, as release 0.2.0 did.
    failure = cluster.run_as("operator", "model", "merge", "--label", "second", expected_exit_code=2)
    assert "vendor rebuild-registry" in failure["error"]["message"]
    repair = cluster.run_as("operator", "vendor", "rebuild-registry")
    assert (repair["restored_sites"], repair["rejected_sites"]) == (["site-0001"], ["late"])
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
    run_enrolment(cluster, REQUEST, expected_exit_code=2)
    run_enrolment(cluster, EnrolmentRequest(site="late", owner_key=derive_key("new/owner").verifier.encode()))
    assert read_slots(cluster) == {"site-0000": 0, "site-0001": 1, "late": 2}


def test_plan_proposal_does_not_make_an_enrolment_wait_for_an_unstarted_shard(cluster, tmp_path):
    (tmp_path / "plan.toml").write_bytes(PLAN_TOML)
    cluster.run_as("operator", "plan", "propose", tmp_path / "plan.toml")
    add_shard(cluster.operator_config, allocate_addresses(3))
    _, repair = enrol_site(cluster.operator_config, REQUEST, "shard-0", timeout_seconds=30)
    assert (repair.shards_without_proposal, read_slots(cluster)["late"]) == (["shard-1"], 2)


def test_site_on_a_new_shard_sees_the_earlier_proposal(cluster, tmp_path):
    (tmp_path / "plan.toml").write_bytes(PLAN_TOML)
    digest = cluster.run_as("operator", "plan", "propose", tmp_path / "plan.toml")["plan_sha256"]
    clock_file, site_directory = (
        get_shared_clock_file(cluster.directory),
        cluster.directory / "sites" / "late",
    )
    with contextlib.ExitStack() as stack:

        def serve_nodes(role, config_files):
            for config_file in config_files:
                command = [sys.executable, "-c", SERVE_PROGRAM, role, config_file, clock_file]
                stack.callback(stack.enter_context(subprocess.Popen(command)).kill)

        cluster.run_as(
            "operator", "vendor", "add-shard", *(each.format_socket(0) for each in allocate_addresses(3))
        )
        serve_nodes("shard", cluster.directory.glob("vendor/shard-1-*/node.toml"))
        settings = load_vendor_record(cluster.directory / "vendor").layout.settings
        layout = SiteLayout(name="late", replicas=allocate_addresses(3), settings=settings)
        response = run_enrolment(
            cluster, initialize_site(site_directory, layout), "--shard", "shard-1"
        ).read_text()
        vendor_key = load_config(cluster.operator_config, OperatorConfig).vendor_key
        join_site(site_directory, response, vendor_key, BUDGET, LOAD_PLAN, clock_file)
        serve_nodes("gate", site_directory.glob("gate-*/node.toml"))
        assert digest in str(cluster.run_as("owner", "policy", "review-proposal", site="late"))


def test_enrolment_avoids_an_unused_shard_that_does_not_reply(cluster):
    add_shard(cluster.operator_config, allocate_addresses(3))
    response, _ = enrol_site(cluster.operator_config, REQUEST, None, timeout_seconds=30)
    vendor_key = load_config(cluster.operator_config, OperatorConfig).vendor_key
    assert verify_response(response, vendor_key)[1].mirror.shard == "shard-0"


def test_enrolment_avoids_a_witness_group_without_a_quorum(cluster):
    for _ in range(2):  # The next slot is 2.
        add_witness_group(cluster.operator_config, allocate_addresses(4))
    cluster.kill_nodes("witness-0")
    response, _ = enrol_site(cluster.operator_config, REQUEST, None, timeout_seconds=60)
    vendor_key = load_config(cluster.operator_config, OperatorConfig).vendor_key
    expected_witnesses = load_vendor_record(cluster.directory / "vendor").witness_groups[0]
    assert verify_response(response, vendor_key)[0].witnesses == expected_witnesses


def test_new_vendor_assigns_no_slot_before_its_services_start(tmp_path):
    directory, addresses = tmp_path / "vendor", [each.format_socket(0) for each in allocate_addresses(10)]
    groups = {"--witnesses": addresses[:4], "--shard": addresses[4:7], "--model-log": addresses[7:]}
    options = (f"{option}={','.join(group)}" for option, group in groups.items())
    run_cli("vendor", "init", "--dir", directory, "--name", "vendor.example", *options)
    write_json_file(request_file := tmp_path / "request.json", REQUEST)
    arguments = ("--output", tmp_path / "response", "--config", directory / "operator.toml", "--timeout", 1)
    run_cli("vendor", "enrol", request_file, *arguments, expected_exit_code=75)
    assert not list(directory.glob("registry/*.enrolment"))


def test_first_disk_snapshot_assigns_no_slot_twice_while_all_services_are_down(cluster, registry_directory):
    cluster.stop_nodes()
    (registry_directory / "site-0001.enrolment").unlink()
    run_enrolment(cluster, REQUEST, "--timeout", 1, expected_exit_code=75)
    assert "late" not in read_slots(cluster)
