"""Payloads of 4 MiB on a shard of real processes, with lost disks and a full quota."""

import datetime
import hashlib
from collections.abc import Callable
from pathlib import Path

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.provision.vendor import load_vendor_record
from tests.faults.cluster import FaultyCluster
from tests.faults.scenario import GATE, SHARD, Scenario
from tests.support.cluster import SITE, TODAY, run_cli, wait_until

PAYLOAD_SIZE_BYTES = 4 * 2**20
DIMENSION = PAYLOAD_SIZE_BYTES // 8
PLAN_TOML = f"""privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
encoding = "int64"
clip_norm = 1
tensors = {{ weights = [{DIMENSION}] }}
"""


@pytest.fixture
def cluster(create_scenario: Callable[..., Scenario], tmp_path: Path) -> FaultyCluster:
    cluster = create_scenario(site_count=1).cluster
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    (tmp_path / "rows.jsonl").write_text(f'{{"contract_id": "c", "gradient": {[1] * DIMENSION}}}\n')
    return cluster


def release_adapter(cluster: FaultyCluster, age_days: int, *options: str, exit_code: int = 0) -> dict:
    window = TODAY - datetime.timedelta(days=age_days)
    arguments = ("release", cluster.directory / "rows.jsonl", "--window", window, *options)
    return cluster.run_as("releaser", *arguments, expected_exit_code=exit_code)["releases"][0]


def list_files(cluster: FaultyCluster, name: str) -> list[Path]:
    return sorted(cluster.get_data_directory(name).glob("payloads*/*"))


def wait_for_files(cluster: FaultyCluster, group: str, releases: list[dict]) -> None:
    """Wait until every member of `group` stores exactly the payloads of `releases`."""
    expected = sorted(("", release["payload_sha256"]) for release in releases)

    def has_files(name: str) -> bool:
        try:
            paths = list_files(cluster, name)
            return expected == sorted(
                (each.suffix, hashlib.sha256(each.read_bytes()).hexdigest()) for each in paths
            )
        except FileNotFoundError:  # It was renamed.
            return False

    wait_until(lambda: all(map(has_files, cluster.list_members(group))))


def test_empty_old_and_damaged_disks_get_their_files_back(cluster: FaultyCluster, tmp_path: Path) -> None:
    shards = cluster.list_members(SHARD)
    releases = [release_adapter(cluster, 1)]
    cluster.back_up_disks(*shards)
    releases.append(release_adapter(cluster, 2))

    def require_repair() -> None:
        cluster.restore_service()
        # An idle gate reads the shard's head only hourly, and any new entry makes it do so at once.
        cluster.run_as("owner", "policy", "withdraw", "--to", TODAY - datetime.timedelta(days=9))
        wait_for_files(cluster, SHARD, releases)

    require_repair()
    for names in (shards[:1], shards):
        for disk in ("empty", "old"):
            cluster.replace_disks(disk, *names)
            require_repair()
    cluster.kill_nodes(*shards)
    for name in shards:  # No peer has the chunk, so it must come from the gate.
        path = list_files(cluster, name)[0]
        cluster.flip_bits(name, f"payloads*/{path.name}", path.read_bytes()[-32:])
    list_files(cluster, shards[0])[1].write_bytes(b"truncated")
    cluster.restore_service()
    error = cluster.run_as("operator", "model", "merge", "--label", "first", expected_exit_code=75)["error"]
    assert "lacks the payload" in error["message"]
    require_repair()

    wait_for_files(cluster, GATE, releases)
    for name in shards + cluster.list_members(GATE):
        size_bytes = sum(path.stat().st_size for path in cluster.get_data_directory(name).rglob("*"))
        assert size_bytes <= 1.1 * len(releases) * PAYLOAD_SIZE_BYTES, name
    wait_for_state(cluster, 2, "delivered")
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 2
    cluster.run_as("auditor", "audit", "--export", bundle := tmp_path / "bundle", "--include-payloads")
    rows = run_cli("verify", bundle, "--trust", cluster.get_config("trust"), "--json").json["releases"]
    assert [(row["vendor_copy"], row["is_payload_verified"]) for row in rows] == [("stored", True)] * 2


def read_fleet_site(cluster: FaultyCluster, age_days: int) -> dict:
    arguments = ("fleet", "status", "--window", TODAY - datetime.timedelta(days=age_days))
    return cluster.run_as("operator", *arguments, expected_exit_code=None)["sites"][0]


def wait_for_state(cluster: FaultyCluster, age_days: int, state: str) -> None:
    wait_until(lambda: read_fleet_site(cluster, age_days)["state"] == state)


def set_quota(cluster: FaultyCluster, quota_mib: int) -> None:
    for name in (shards := cluster.list_members(SHARD)):
        path = cluster.get_data_directory(name).with_name("node.toml")
        lines = [line for line in path.read_text().splitlines() if not line.startswith("site_quota_mib")]
        path.write_text("\n".join([f"site_quota_mib = {quota_mib}", *lines]))
    cluster.kill_nodes(*shards)
    cluster.restore_service()


def test_full_quota_delays_a_file_but_no_withdrawal(cluster: FaultyCluster) -> None:
    set_quota(cluster, 6)
    releases = [release_adapter(cluster, 1)]
    wait_until(
        lambda: (
            "site_quota_mib" in (release_adapter(cluster, 2, "--timeout", "3", exit_code=75)["reason"] or "")
        )
    )
    window = TODAY - datetime.timedelta(days=1)
    cluster.run_as("owner", "policy", "withdraw", "--from", window, "--to", window)
    status = read_fleet_site(cluster, 2)
    assert (status["state"], status["outstanding_queries"]) == ("partial", ["adapter"])
    assert "site_quota_mib" in status["unavailable_reason"]
    error = cluster.run_as("operator", "model", "merge", "--label", "first", expected_exit_code=75)["error"]
    assert "withdrawal" in error["message"]
    assert [row["vendor_copy"] for row in cluster.run_as("auditor", "audit")["releases"]] == ["stored", None]
    wait_for_files(cluster, SHARD, releases)

    set_quota(cluster, 9)
    assert release_adapter(cluster, 2)["status"] == "delivered"
    result = cluster.run_as("operator", "model", "merge", "--label", "first")
    assert (result["release_count"], result["exclusion_counts"]) == (1, {"withdrawn": 1})


def test_full_quota_delays_only_the_final_bundle_and_names_itself(
    cluster: FaultyCluster, tmp_path: Path
) -> None:
    set_quota(cluster, 3)
    wait_until(lambda: release_adapter(cluster, 1, "--timeout", "3", exit_code=75)["reason"])
    witnesses = load_vendor_record(cluster.directory / "vendor").witness_groups[0][:3]
    assert RosterEditor(cluster.get_config("owner")).set_witnesses(witnesses).roster.epoch == 1
    close = ("site", "close", "--confirm", SITE, "--export", tmp_path / "final.jsonl")

    def fetch_close_error() -> str:
        return cluster.run_as("owner", *close, "--timeout", 3, expected_exit_code=75)["error"]["message"]

    wait_until(lambda: "is closed" in (message := fetch_close_error()) and "site_quota_mib" in message)
    cluster.run_as("owner", "policy", "erase", "--all", "--yes")
    cluster.run_as("owner", *close)
