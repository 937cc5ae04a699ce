"""A payload of 4 MiB through release, receipt, audit, merge, recovery and loss, on real processes."""

import datetime
import hashlib
import json
import shutil
from collections.abc import Callable
from pathlib import Path

from tests.faults.scenario import Scenario
from tests.support.cluster import SITE, TODAY, RunningCluster, run_cli, wait_until

DIMENSION = 2**19
PLAN_TOML = f"""privacy_unit = "contract_id"
[[query]]
name = "contracts"
kind = "count"
clip_norm = 1
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
denominator = "contracts"
encoding = "int64"
clip_norm = 1
tensors = {{ weights = [{DIMENSION}] }}
"""


def release_adapter(cluster: RunningCluster, age_days: int, expected_status: str = "delivered") -> dict:
    window = TODAY - datetime.timedelta(days=age_days)
    _, adapter = cluster.run_as(
        "releaser",
        "release",
        cluster.directory / "rows.jsonl",
        "--window",
        window,
        expected_exit_code=3 if expected_status == "lost" else 0,
    )["releases"]
    assert adapter["status"] == expected_status
    return adapter


def list_payload_directories(cluster: RunningCluster, names: list[str]) -> list[Path]:
    nodes = cluster.topology.select_by_name(names)
    return [path for node in nodes for path in (cluster.directory / node.data_directory).glob("payloads*")]


def count_complete_files(cluster: RunningCluster, names: list[str]) -> int:
    return sum(
        not path.suffix for each in list_payload_directories(cluster, names) for path in each.iterdir()
    )


def test_payload_file_is_released_audited_merged_recovered_and_lost(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    cluster = create_scenario(site_count=1).cluster
    gates, shards = cluster.list_members(f"{SITE}-gate"), cluster.list_members("shard-0")
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "1e6", "--yes")
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    rows = (json.dumps({"contract_id": f"c{index}", "gradient": [1] * DIMENSION}) for index in range(4))
    (cluster.directory / "rows.jsonl").write_text("\n".join(rows) + "\n")

    adapter = release_adapter(cluster, 1)
    assert release_adapter(cluster, 1) == adapter | {"duplicate": True}
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 2
    cluster.run_as("operator", "model", "verify", 1)

    report = cluster.run_as(
        "auditor", "audit", "--export", bundle := tmp_path / "bundle", "--html", tmp_path / "page"
    )
    assert (report["payload_file_count"], report["checked_file_count"]) == (1, 0)
    assert [row["size_bytes"] for row in report["releases"]] == [8, 8 * DIMENSION]
    assert bundle.stat().st_size < 2**16
    assert "1 not read" in run_cli("verify", bundle, "--trust", cluster.get_config("trust")).stdout
    assert cluster.run_as("auditor", "audit", "--check-payloads")["checked_file_count"] == 1

    cluster.erase_disks(*gates)
    cluster.start_nodes(gates)
    cluster.run_as("owner", "gate", "recover")
    wait_until(lambda: count_complete_files(cluster, gates) == 3)
    assert release_adapter(cluster, 1)["payload_sha256"] == adapter["payload_sha256"]
    cluster.run_as(
        "auditor",
        "audit",
        "show",
        adapter["index"],
        "--payload",
        tmp_path / "payload",
        expected_exit_code=None,
    )
    assert hashlib.sha256((tmp_path / "payload").read_bytes()).hexdigest() == adapter["payload_sha256"]

    release_adapter(cluster, 2)
    cluster.kill_nodes(*gates, *shards)
    for directory in list_payload_directories(cluster, gates + shards):
        shutil.rmtree(directory)
    cluster.start_nodes(gates + shards)

    def has_logged_both_losses() -> bool:
        warnings = cluster.run_as("auditor", "audit", expected_exit_code=None)["warnings"]
        return any("the loss of 2 payloads" in warning["detail"] for warning in warnings)

    wait_until(has_logged_both_losses)
    assert release_adapter(cluster, 2, "lost")["duplicate"]
    release_adapter(cluster, 3)
    cluster.run_as("operator", "model", "merge", "--label", "second")
    report = cluster.run_as("auditor", "audit", "--check-payloads", expected_exit_code=None)
    assert (report["violations"], report["checked_file_count"]) == ([], 1)
    assert [row["usage"] for row in report["releases"][1::2]] == ["merged", "excluded", "merged"]
    assert [row["vendor_copy"] for row in report["releases"][1::2]] == ["lost", "lost", "stored"]
