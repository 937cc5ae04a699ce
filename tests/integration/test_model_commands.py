"""The vendor's commands, through the CLI on a running cluster."""

import csv
import hashlib
import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy

from egressgate.privacy.plan import parse_plan_toml
from tests.support.cluster import TODAY, RunningCluster, run_cli, wait_until

PLAN_TOML = """
privacy_unit = "contract_id"

[[query]]
name = "tasks"
kind = "count"
clip_norm = 1.0

[[query]]
name = "by-clause"
kind = "histogram"
column = "clause"
categories = ["=1+1", "termination"]
clip_norm = 1.0

[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = 2
denominator = "tasks"
clip_norm = 1.0
"""
PLAN = parse_plan_toml(PLAN_TOML.encode())
SITES = ("site-0000", "site-0001")


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """Two sites on two shards, which have released 100 and 300 contracts."""
    cluster = create_cluster(site_count=2, shard_count=2, plan=PLAN)
    for site, contract_count, update in zip(SITES, (100, 300), ([0.8, 0], [0, 0.4]), strict=True):
        rows = ({"contract_id": index, "clause": "=1+1", "update": update} for index in range(contract_count))
        (path := tmp_path / f"{site}.jsonl").write_text("\n".join(map(json.dumps, rows)))
        cluster.run_as("releaser", "release", path, "--window", TODAY, site=site)
    return cluster


@pytest.fixture
def plan_file(tmp_path):
    (path := tmp_path / "plan.toml").write_text(PLAN_TOML)
    return path


def test_merge_is_listed_recomputed_audited_and_pulled(cluster, tmp_path):
    cluster.kill_nodes(cluster.wait_for_leader("model-log").name, "shard-0-0")
    merged = cluster.run_as("operator", "model", "merge", "--label", "week-1")
    assert (merged["version"], merged["label"], merged["release_count"]) == (1, "week-1", 6)
    assert cluster.run_as("operator", "model", "merge", "--label", "week-1") == merged | {"duplicate": True}
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == merged["model_sha256"]
    assert [item["label"] for item in cluster.run_as("operator", "model", "list")["versions"]] == ["week-1"]

    audited = [
        (site, release["index"], release["payload_sha256"])
        for site in SITES
        for release in cluster.run_as("auditor", "audit", site=site)["releases"]
        if release["model_version"] == 1
    ]
    listed = cluster.run_as("operator", "model", "show", "1", "--releases")["releases"]
    assert [(item["site"], item["index"], item["payload_sha256"]) for item in listed] == audited
    assert audited[0][2] in run_cli("model", "show", "--releases", "--config", cluster.operator_config).stdout

    cluster.run_as("auditor", "model", "pull", "--output", model_file := tmp_path / "model.safetensors")
    assert hashlib.sha256(model_file.read_bytes()).hexdigest() == merged["model_sha256"]
    weights = safetensors.numpy.load_file(model_file)[PLAN.definition_digests["update"]]
    assert weights == pytest.approx([0.2, 0.3], abs=0.002)


def test_init_recipe_exclusion_and_revert_are_logged(cluster, plan_file, tmp_path):
    safetensors.numpy.save_file({"update": np.array([1, 2], np.float32)}, model_file := tmp_path / "model")
    (recipe_file := tmp_path / "recipe.toml").write_text("learning_rate = 0.5\n")
    initial = cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", model_file)
    cluster.run_as(
        "operator", "model", "merge", "--label", "a", "--recipe", recipe_file, "--exclude-site", SITES[1]
    )
    cluster.run_as("auditor", "model", "pull", "--output", model_file)
    weights = safetensors.numpy.load_file(model_file)[PLAN.definition_digests["update"]]
    assert weights == pytest.approx([1.4, 2], abs=0.002)
    reverted = cluster.run_as("operator", "model", "revert", "1", "--label", "undo")
    assert (reverted["version"], reverted["model_sha256"]) == (3, initial["model_sha256"])
    report = cluster.run_as("auditor", "audit", site=SITES[1])
    assert {(item["model_version"], item["exclusion_reason"]) for item in report["releases"]} == {
        (None, "excluded-site")
    }
    assert [item["inherited_by"] for item in report["versions"]] == [[2, 3], [], []]

    recipe_file.write_text("learning_rat = 0.5\n")
    for arguments in (
        ["merge", "--label", "b", "--recipe", recipe_file],
        ["merge", "--label", "a"],
        ["show", "4"],
    ):
        assert not cluster.run_as("operator", "model", *arguments, expected_exit_code=2)["ok"]


def test_statistics_have_the_predicted_error_and_labels_stay_text(cluster, plan_file, tmp_path):
    cluster.run_as("operator", "model", "merge", "--label", "week-1")
    statistics = cluster.run_as("operator", "stats", "export", "--csv", csv_file := tmp_path / "stats.csv")[
        "statistics"
    ]
    assert [item["totals"] for item in statistics] == [
        pytest.approx(totals, abs=0.5) for totals in ([400], [400, 0], [80, 120])
    ]
    with csv_file.open(newline="") as file:
        row = list(csv.DictReader(file))[1]
    assert (row["label"], row["site_count"], row["enrolled_site_count"]) == ("'=1+1", "2", "2")
    export = ("stats", "export", "--from", 1, "--ratio", "by-clause/tasks", "--csv", csv_file)
    assert len(cluster.run_as("operator", *export)["statistics"]) == 2
    with csv_file.open(newline="") as file:
        row = list(csv.DictReader(file))[3]
    assert (row["query"], row["label"]) == ("by-clause/tasks", "'=1+1")
    assert 0.99 < float(row["interval_low"]) < float(row["ratio"]) < float(row["interval_high"]) < 1.01
    cluster.run_as("operator", *export, "--by-base-version")
    with csv_file.open(newline="") as file:
        assert list(csv.DictReader(file))[3] == row | {"base_versions": "none"}
    options = ("--sites", 2, "--epsilon", "1e6", "--runs-per-period", 90, "--runs-per-version", 1, "--json")
    forecasts = run_cli("plan", "simulate", plan_file, *options).json["queries"]
    assert [item["total_standard_error"] for item in forecasts] == pytest.approx(
        [item["total_standard_error"] for item in statistics]
    )


def test_proposal_waits_for_the_owner_and_fleet_status_shows_the_result(cluster, plan_file):
    plan_file.write_text(PLAN_TOML + '[[query]]\nname = "extra"\nkind = "count"\nclip_norm = 2.0\n')
    digest = cluster.run_as("operator", "plan", "propose", plan_file)["plan_sha256"]
    assert cluster.run_as("operator", "fleet", "status", "--window", TODAY)["counts"] == {"delivered": 2}
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", digest)
    wait_until(lambda: cluster.run_as("operator", "fleet", "proposals")["sites"][0]["plan"] == "accepted")
    assert cluster.run_as("operator", "fleet", "status", "--window", TODAY)["counts"] == {"delivered": 2}
    cluster.kill_nodes(*cluster.list_members("shard-1"))
    status = cluster.run_as("operator", "fleet", "status", "--timeout", 3, expected_exit_code=75)
    assert status["sites"][1]["state"] == "unknown"


def test_explained_sigma_is_that_of_the_next_release(cluster: RunningCluster, tmp_path: Path) -> None:
    for window in ("2030-04-02", "2031-01-02"):  # Quarters of 91 and 90 days, which no release has opened.
        run_cli("cluster", "clock", f"{window}T12:00:00Z", "--dir", cluster.directory)
        explained = cluster.run_as("owner", "plan", "explain")["queries"]
        cluster.run_as("releaser", "release", tmp_path / f"{SITES[0]}.jsonl", "--window", window)
        index = cluster.run_as("auditor", "audit")["releases"][-1]["index"]
        assert explained[-1]["sigma"] == pytest.approx(
            cluster.run_as("auditor", "audit", "show", index)["sigma"]
        )


def test_dry_run_pinned_merge_and_publish(cluster: RunningCluster, tmp_path: Path) -> None:
    def run_model(*arguments: object, expected_exit_code: int = 0) -> dict[str, Any]:
        return cluster.run_as("operator", "model", *arguments, expected_exit_code=expected_exit_code)

    candidate_file, tuned_file = tmp_path / "candidate", tmp_path / "tuned"
    preview = run_model("merge", "--label", "week", "--dry-run", "--output", candidate_file)
    shares = [site["step_share"] for site in preview["updates"][0]["sites"]]
    assert shares == pytest.approx([0.25, 0.75], abs=0.002)
    assert run_model("list")["versions"] == []
    assert (
        run_model("merge", "--label", "week", "--pin", candidate_file)["model_sha256"]
        == preview["model_sha256"]
    )
    run_model("publish", candidate_file, "--parent", 1, "--label", "tuned", expected_exit_code=2)
    run_model("merge", "--label", "next", "--output", tuned_file, expected_exit_code=2)

    tensors = {name: 2 * tensor for name, tensor in safetensors.numpy.load_file(candidate_file).items()}
    safetensors.numpy.save_file(tensors, tuned_file, {"format": "pt"})
    options = ("--parent", 1, "--label", "tuned", "--config", cluster.operator_config, "--json")
    result = run_cli("model", "publish", tuned_file, *options)
    assert "not its safetensors metadata ['format']" in result.stderr
    published = result.json
    assert [row["kind"] for row in cluster.run_as("auditor", "audit")["versions"]] == ["merge", "publish"]
    assert run_model("verify")["is_recomputed"] is False
    pulled = cluster.run_as("auditor", "model", "pull", "--output", tuned_file)
    assert (pulled["model_sha256"], pulled["reverted_by"]) == (published["model_sha256"], None)
    run_model("revert", 1, "--label", "undo")
    assert (
        cluster.run_as("auditor", "model", "pull", "--version", 2, "--output", tuned_file)["reverted_by"] == 3
    )


def test_merge_after_a_shard_was_emptied_defers_its_site(cluster: RunningCluster) -> None:
    gate_members, shard_members = cluster.list_members(SITES[1] + "-gate"), cluster.list_members("shard-1")
    cluster.kill_nodes(*gate_members)  # It would refill the mirror.
    cluster.erase_disks(*shard_members)
    cluster.start_nodes(shard_members)
    merged = cluster.run_as("operator", "model", "merge", "--label", "first")
    assert (merged["release_count"], list(merged["deferred_sites"])) == (3, [SITES[1]])
    cluster.run_as("operator", "model", "merge", "--label", "second", expected_exit_code=75)
    status = cluster.run_as("operator", "fleet", "status", "--window", TODAY, expected_exit_code=75)
    assert status["counts"] == {"delivered": 1, "behind": 1}
    cluster.start_nodes(gate_members)
    wait_until(
        lambda: (
            run_cli("fleet", "status", "--config", cluster.operator_config, expected_exit_code=None).exit_code
            == 0
        )
    )
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 3
