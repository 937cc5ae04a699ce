"""This release opens the data that each earlier format left on disk."""

import datetime
import functools
import json
import shutil
import tarfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from egressgate.admin.renewal import replace_authority
from egressgate.cluster.runtime import generate_runtime_root, get_shared_directory
from egressgate.owner.files import hold_lock
from egressgate.privacy.plan import parse_plan_toml
from egressgate.provision.organisation import OUTBOUND_CA_FILE_NAME, Organisation
from egressgate.provision.site import add_missing_serials_file, load_site_record
from egressgate.provision.vendor import load_vendor_record
from egressgate.releaser import compute_totals
from tests.fixtures.create_stored_cluster import ADAPTER_PLAN_TOML, BACKUP_NODE_NAMES, NEXT_PERIOD_TIME
from tests.support.cluster import SITE, START_TIME, TODAY, RunningCluster, run_cli
from tests.support.site_log import WEEKLY_PLAN_TOML

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"
RELEASE_NAMES = ["release-0.3.0", "release-0.4.0", "release-0.5.0", "release-0.6.0"]
RECOVERED_NAMES = [f"{name}-recovered" for name in RELEASE_NAMES[1:]]
ADAPTER_NAMES = [f"{name}-adapter" for name in RELEASE_NAMES[2:]]


def adapt_to_this_machine(directory: Path, old_runtime_root: str) -> None:
    """Replace the runtime directories, and the certificates, whose validity depends on real time."""
    runtime_root = str(generate_runtime_root())
    for path in (directory / "topology.json", *directory.rglob("node.toml")):
        path.write_text(path.read_text().replace(old_runtime_root, runtime_root))
    vendor, site = directory / "vendor", directory / "sites" / SITE
    replace_authority(Organisation(vendor, load_vendor_record(vendor).layout))
    replace_authority(Organisation(site, load_site_record(site).layout))
    add_missing_serials_file(site / "owner.toml")  # The upgrade step of `cluster up`.
    for ca_file in site.rglob(OUTBOUND_CA_FILE_NAME):
        ca_file.write_bytes((vendor / "authority" / "ca.pem").read_bytes())


@pytest.fixture(params=["format-1", "format-2", *RELEASE_NAMES])
def stored_cluster(request, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    expected["predates_file_times"] = request.param < "release-0.6.0"
    adapt_to_this_machine(tmp_path, expected["runtime_root"])
    cluster = RunningCluster(tmp_path)
    cluster.set_clock(START_TIME + datetime.timedelta(hours=1))
    with hold_lock(get_shared_directory() / "stored-cluster-ports"):
        try:
            yield cluster, expected
        finally:
            cluster.stop_nodes()


def select_keys(actual, expected):
    """Return `actual` without the JSON fields that were added after `expected` was recorded."""
    if isinstance(expected, dict):
        return {key: select_keys(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_keys(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def verify_stored_bundle(cluster: RunningCluster, expected: dict[str, Any]) -> dict[str, Any]:
    """Check the bundle, and return the fields that an audit must report too."""
    fields = {key: expected["audit"][key] for key in ("ok", "tree_size", "root_hash", "periods", "releases")}
    bundle_report = run_cli(
        "verify", cluster.directory / "bundle", "--trust", cluster.get_config("trust"), "--json"
    )
    assert select_keys(bundle_report.json, fields) == clear_file_times(fields, expected)
    return fields


def clear_file_times(
    fields: dict[str, Any], expected: dict[str, Any], generation: int | None = None
) -> dict[str, Any]:
    """Only a send journal dates a file, and no bundle before 0.6.0 has one. `generation` defaults to all."""
    if not expected["predates_file_times"]:
        return fields
    rows = [
        row | {"delivered_at": None}
        if row.get("is_payload_verified") is False and generation in (None, row["generation"])
        else row
        for row in fields["releases"]
    ]
    return fields | {"releases": rows}


def check_format_2_state(cluster: RunningCluster, expected: dict[str, Any]) -> None:
    """Check the revocation, the lifetime cap, the stop and the auditor's files, and end the stop."""
    for name in ("roster", "policy"):
        assert select_keys(cluster.run_as("owner", name, "show"), expected[name]) == expected[name]
    fields = {key: expected["audit"][key] for key in ("acknowledged", "lifetime")}
    assert select_keys(cluster.run_as("auditor", "audit"), fields) == fields
    statuses = [release["status"] for release in cluster.run_release(expected_exit_code=3)["releases"]]
    assert statuses == ["refused", "refused"]
    cluster.run_as("owner", "policy", "resume")
    assert cluster.read_new_events("policy-change")[0]["index"] == expected["audit"]["tree_size"]


def test_stored_cluster_keeps_its_history_and_continues(stored_cluster):
    cluster, expected = stored_cluster
    fields = verify_stored_bundle(cluster, expected)

    # Each kind of node starts before any that could refill it, so what it reports came from its own disk.
    witnesses = [node.name for node in cluster.nodes if node.role == "witness"]
    for name in witnesses:
        cluster.start_nodes([name])
    assert sum(cluster.read_metrics(name)["witness_logs"] == 2 for name in witnesses) >= 3
    cluster.start_nodes([*cluster.list_members("shard-0"), *cluster.list_members("model-log")])
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == expected["model"]["model_sha256"]
    cluster.start_nodes(cluster.list_members(f"{SITE}-gate"))
    cluster.wait_until_ready()
    for node in cluster.nodes:
        damage_metrics = {"witness": "witness_damaged_records", "aggregator": "shard_damaged_records"}
        damage_metric = damage_metrics.get(node.role, "raft_damage_detections_total")
        assert cluster.read_metrics(node.name)[damage_metric] == 0

    assert select_keys(cluster.run_as("auditor", "audit"), fields) == fields
    releases = [release | {"duplicate": True} for release in expected["release"]["releases"]]
    assert select_keys(cluster.run_release(2)["releases"], releases) == releases
    if "policy" in expected:
        check_format_2_state(cluster, expected)
    cluster.run_as("owner", "roster", "rotate-key", "owner")
    # The stored log withdrew the query `tasks` on this date, which covers today's window and no later one.
    statuses = [release["status"] for release in cluster.run_release(expected_exit_code=3)["releases"]]
    assert statuses == ["refused", "delivered"]
    cluster.set_clock(START_TIME + datetime.timedelta(days=1))
    cluster.run_release(-1)
    assert cluster.run_as("operator", "model", "merge", "--label", "third")["release_count"] == 3

    # In format 1, that merge gave the model log its mirror, with the versions from before the upgrade.
    members = cluster.list_members("model-log")
    cluster.erase_disks(*members)
    cluster.start_nodes(members)
    assert cluster.run_as("operator", "model", "recover")["version_count"] == 3
    assert (
        cluster.run_as("operator", "model", "verify", 2)["model_sha256"] == expected["model"]["model_sha256"]
    )
    assert cluster.run_as("auditor", "audit")["ok"]


@pytest.mark.parametrize("stored_cluster", ["format-1", "release-0.4.0"], indirect=True)
def test_stored_log_moves_to_the_newest_format_without_one_shard_member(stored_cluster):
    cluster, _ = stored_cluster
    cluster.restart_nodes()
    cluster.kill_nodes(cluster.list_members("shard-0")[-1])
    run_policy = functools.partial(cluster.run_as, "owner", "policy")
    stored_policy = run_policy("show")
    run_policy("set-budget", "--lifetime-epsilon", "0.001", "--yes", expected_exit_code=3)
    assert run_policy("show")["log_format"] == stored_policy["log_format"]
    run_policy("set-budget", "--lifetime-epsilon", "1e6", "--yes")
    assert run_policy("show")["log_format"] == 2

    (plan_file := cluster.directory / "weekly.toml").write_bytes(WEEKLY_PLAN_TOML)
    error = run_policy("approve-plan", plan_file, "--yes", expected_exit_code=3)["error"]
    assert "has format 2" in error["message"] and "policy activate-format" in error["message"]
    assert run_policy("activate-format")["index"] is not None
    if stored_policy["stop"] is None:
        run_policy("pause")
    cluster.set_clock(START_TIME + datetime.timedelta(days=1))
    cluster.run_release(-1, expected_exit_code=3)
    run_policy("resume")
    cluster.run_release(-1)
    changes = [change["type"] for change in cluster.run_as("auditor", "audit")["policy_changes"]]
    assert "stop" in changes and changes[-1] == "resume"


@pytest.mark.parametrize("stored_cluster", RECOVERED_NAMES, indirect=True)
def test_stored_successor_with_wide_releases_continues_on_its_new_shard(stored_cluster):
    cluster, expected = stored_cluster
    cluster.set_clock(NEXT_PERIOD_TIME + datetime.timedelta(hours=1))
    fields = verify_stored_bundle(cluster, expected)
    cluster.restart_nodes()
    # The restore that ended generation 0 has removed its journals.
    audit = cluster.run_as("auditor", "audit")
    assert select_keys(audit, fields) == clear_file_times(fields, expected, generation=0)
    for name in ("roster", "policy"):
        assert select_keys(cluster.run_as("owner", name, "show"), expected[name]) == expected[name]

    def release_day(age_days: int, expected_exit_code: int = 0) -> Any:
        window = str(NEXT_PERIOD_TIME.date() - datetime.timedelta(days=age_days))
        arguments = ("release", cluster.directory / "days" / window, "--window", window)
        return cluster.run_as("releaser", *arguments, expected_exit_code=expected_exit_code)["releases"]

    releases = [release | {"duplicate": True} for release in expected["release"]["releases"]]
    assert {release["status"] for release in release_day(0, expected_exit_code=3)} == {"refused"}
    cluster.run_as("owner", "policy", "resume")
    assert select_keys(release_day(1), releases) == releases
    assert {release["status"] for release in release_day(0)} == {"delivered"}
    assert cluster.run_as("operator", "model", "merge", "--label", "third")["release_count"] == 6
    digests = [
        cluster.run_as("operator", "model", "verify", version)["model_sha256"] for version in (1, 2, 3)
    ]
    assert digests[1] == expected["model"]["model_sha256"]
    assert cluster.run_as("auditor", "audit")["ok"]


def restore_stored_backups(cluster: RunningCluster, expected: dict[str, Any]) -> None:
    """Leave each group with only its one backup."""
    for node in cluster.nodes:
        if node.role != "witness" or node.name in BACKUP_NODE_NAMES:
            shutil.rmtree(cluster.directory / node.data_directory)
    for name in BACKUP_NODE_NAMES:
        file, config_file = cluster.directory / f"{name}.tar", cluster.get_node(name).config_file
        summary = run_cli("node", "verify-backup", file, "--config", config_file, "--json").json
        fields = expected["backups"][name] | {"file": str(file)}
        assert select_keys(summary, fields) == fields
        with tarfile.open(file) as archive:
            archive.extractall(config_file.parent, filter="data")


@pytest.mark.parametrize("uses_backups", [False, True])
@pytest.mark.parametrize("stored_cluster", ADAPTER_NAMES, indirect=True)
def test_stored_payload_files_erasure_and_optimizer_state_continue(stored_cluster, uses_backups):
    cluster, expected = stored_cluster
    fields = verify_stored_bundle(cluster, expected)
    if uses_backups:
        restore_stored_backups(cluster, expected)
    cluster.restart_nodes()
    if uses_backups:
        cluster.run_as("operator", "model", "recover")
        cluster.run_as("owner", "gate", "recover")
    assert select_keys(cluster.run_as("auditor", "audit"), fields) == fields

    def release_day(age_days: int) -> Any:
        window = str(TODAY - datetime.timedelta(days=age_days))
        return cluster.run_as("releaser", "release", cluster.directory / "days" / window, "--window", window)

    releases = [release | {"duplicate": True} for release in expected["release"]["releases"]]
    assert select_keys(release_day(1)["releases"], releases) == releases
    assert cluster.run_as("owner", "policy", "activate-format")["log_format"] == 4
    assert select_keys(release_day(1)["releases"], releases) == releases
    release_day(0)
    assert cluster.run_as("auditor", "audit")["ok"]
    options = "--label", "third", "--recipe", cluster.directory / "recipe.toml"
    assert cluster.run_as("operator", "model", "merge", *options)["release_count"] == 2
    digests = [
        cluster.run_as("operator", "model", "verify", version)["model_sha256"] for version in (1, 2, 3)
    ]
    assert digests[1] == expected["model"]["model_sha256"]


@pytest.mark.parametrize("stored_cluster", ADAPTER_NAMES, indirect=True)
def test_stored_tensor_part_has_the_totals_of_its_rows(stored_cluster):
    cluster, _ = stored_cluster
    plan = parse_plan_toml(ADAPTER_PLAN_TOML.encode())
    (payload,) = compute_totals(plan, cluster.directory / "days" / str(TODAY)).payloads.values()
    gradient_on_grid = np.tile(np.arange(2400), 2) * 2 ** (30 - 17)
    assert np.array_equal(np.frombuffer(payload, "<i8"), 3 * gradient_on_grid)
