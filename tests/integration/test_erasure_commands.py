"""`policy erase` and `policy set-retention` on a running cluster."""

import datetime
import shutil
from pathlib import Path

from egressgate.ledger.erasure import ERASED_REASON
from tests.support.cluster import SITE, START_TIME, TODAY, RunningCluster, run_cli, wait_until


def list_vendor_copies(cluster: RunningCluster) -> list[str | None]:
    return [row["vendor_copy"] for row in cluster.run_as("auditor", "audit")["releases"][::2]]


def test_closed_site_erases_with_an_offline_key(cluster: RunningCluster, tmp_path: Path) -> None:
    def run_with_signature(*arguments: object) -> dict:
        error = cluster.run_as("owner", *arguments, "--yes", expected_exit_code=2)["error"]
        (statement_file,) = [Path(word.rstrip(";")) for word in error["message"].split() if ".txt" in word]
        run_cli("policy", "sign", shutil.copy(statement_file, tmp_path), "--key", tmp_path / "offline.key")
        shutil.copy(tmp_path / f"{statement_file.stem}.sig", statement_file.parent)
        return cluster.run_as("owner", *arguments, "--yes")

    for age_days in (2, 1):
        cluster.run_release(age_days)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    for arguments, expected_text in (
        (("erase", "--all"), "--yes"),
        (("erase", "--yes"), "either --all"),
        (("erase", "--to", TODAY + datetime.timedelta(1), "--yes"), "in the future"),
        (("set-retention", "--days", 30), "--yes"),
        (("set-retention", "--days", 0, "--yes"), "1 to 36,500 days"),
    ):
        error = cluster.run_as("owner", "policy", *arguments, expected_exit_code=2)["error"]
        assert expected_text in error["message"]
    cluster.run_as("owner", "site", "close", "--confirm", SITE, "--export", tmp_path / "final.jsonl")
    key = run_cli("policy", "create-key", tmp_path / "offline.key").stdout.strip()
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key)
    before = cluster.run_as("auditor", "audit")

    result = run_with_signature("policy", "erase", "--to", window := TODAY - datetime.timedelta(2))
    assert len(result["merged_releases"]) == 2
    run_with_signature("policy", "set-retention", "--days", 30)
    policy = cluster.run_as("owner", "policy", "show")
    assert (policy["retention_days"], policy["erasures"][0]["last_window"]) == (30, str(window))
    cluster.run_as("auditor", "audit", "--export", bundle_file := tmp_path / "bundle.jsonl")
    after = run_cli("verify", bundle_file, "--trust", cluster.get_config("trust"), "--json").json
    assert [row.pop("vendor_copy") for row in after["releases"]] == ["erased"] * 2 + ["stored"] * 2
    unerased_fields = {"vendor_copy": "stored", "is_erasure_due": False}
    assert [row | unerased_fields for row in after["releases"]] == before["releases"]
    assert after["periods"] == before["periods"]

    for arguments in (("model", "verify", 1), ("stats", "export")):
        error = cluster.run_as("operator", *arguments, expected_exit_code=2)["error"]
        assert f"{SITE}, windows {window} to {window}" in error["message"]
    csv_file = tmp_path / "partial.csv"
    partial = cluster.run_as("operator", "stats", "export", "--allow-partial", "--csv", csv_file)
    assert (partial["release_count"], partial["erased_inputs"][0]["release_count"]) == (2, 2)
    assert {line.split(",")[-1] for line in csv_file.read_text().splitlines()} == {
        "erased_release_count",
        "2",
    }

    cluster.set_clock(START_TIME + datetime.timedelta(30))
    wait_until(lambda: list_vendor_copies(cluster) == ["erased"] * 2, 120)


def erase_undelivered_release(cluster: RunningCluster) -> None:
    """Its window is yesterday."""
    cluster.kill_nodes(*(shards := cluster.list_members("shard-0")))
    cluster.run_release(1, "--timeout", 3, expected_exit_code=75)
    arguments = ("policy", "erase", "--from", TODAY - datetime.timedelta(1), "--yes")
    cluster.run_as("owner", *arguments, "--timeout", 3, expected_exit_code=75)
    cluster.start_nodes(shards)
    cluster.run_as("owner", *arguments)


def test_release_that_is_erased_before_its_delivery_is_not_reported_as_sent(cluster: RunningCluster) -> None:
    assert cluster.run_release(2)["warnings"] == []
    erase_undelivered_release(cluster)
    assert [cluster.run_release(age_days)["warnings"] for age_days in (2, 1)] == [[], [ERASED_REASON]]
    deliveries = [row["delivery"] for row in cluster.run_as("auditor", "audit")["releases"]]
    assert deliveries == ["delivered"] * 2 + ["unconfirmed"] * 2


def read_window_states(cluster: RunningCluster, age_days: int) -> tuple[set[str], str, int]:
    """Return the statuses of `release`, and the state and `delivered_count` of `fleet status`."""
    statuses = {row["status"] for row in cluster.run_release(age_days)["releases"]}
    fleet = cluster.run_as("operator", "fleet", "status", "--window", TODAY - datetime.timedelta(age_days))
    (site,) = (row for row in fleet["sites"] if row["site"] == SITE)
    return statuses, site["state"], site["delivered_count"]


def test_no_command_says_delivered_for_a_payload_that_never_left(cluster: RunningCluster) -> None:
    erase_undelivered_release(cluster)
    assert read_window_states(cluster, 1) == ({"unconfirmed"}, "erased", 0)


def test_end_of_retention_takes_no_delivery_back(cluster: RunningCluster) -> None:
    cluster.run_as("owner", "policy", "set-retention", "--days", 3, "--yes")
    assert read_window_states(cluster, 1) == ({"delivered"}, "delivered", 2)
    cluster.kill_nodes(*(shards := cluster.list_members("shard-0")))
    cluster.run_release(2, "--timeout", 3, expected_exit_code=75)
    cluster.set_clock(START_TIME + datetime.timedelta(3))
    cluster.start_nodes(shards)
    assert read_window_states(cluster, 2) == ({"unconfirmed"}, "erased", 0)
    assert read_window_states(cluster, 1) == ({"delivered"}, "delivered", 2)
    assert [cluster.run_release(age_days)["warnings"] for age_days in (1, 2)] == [[], [ERASED_REASON]]
    cluster.run_as("owner", "policy", "set-retention", "--days", 30, "--yes")
    text = run_cli("policy", "show", "--config", cluster.get_config("owner")).stdout
    assert f"30 days after its window; 3 for windows up to {TODAY + datetime.timedelta(3)}" in text


def test_emptied_gate_is_refilled_without_its_erased_payloads(cluster: RunningCluster) -> None:
    for age_days in (9, 1):
        cluster.run_release(age_days)
    cluster.set_clock(START_TIME + datetime.timedelta(hours=1))  # After a refill, only times order them.
    cluster.run_as("owner", "policy", "set-retention", "--days", 5, "--yes")
    wait_until(lambda: list_vendor_copies(cluster) == ["erased", "stored"])
    period = cluster.run_as("owner", "policy", "show")["period"]
    cluster.erase_disks(*(gates := cluster.list_members(f"{SITE}-gate")))
    cluster.start_nodes(gates)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is None
    assert read_window_states(cluster, 9) == ({"delivered"}, "delivered", 2)
    assert [row["values"] for row in cluster.run_release(9)["releases"]] == [None, None]
    assert cluster.run_as("owner", "policy", "show")["period"] == period
    cluster.run_release(0)
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["exclusion_counts"] == {
        "erased": 2
    }
    cluster.run_as("operator", "model", "verify", 1)
    assert list_vendor_copies(cluster) == ["erased", "stored", "stored"]
