"""`vendor remove-site`, and the audit of a site whose gates are retired, on a running cluster."""

import base64
import json
import re
import shutil
from pathlib import Path
from typing import Any

from tests.support.cluster import SITE, RunningCluster, run_cli, wait_until

OTHER_SITE = "site-0001"


def list_checks(report: dict[str, Any]) -> list[str]:
    return [finding["check"] for finding in report["warnings"]]


def merge_releases(cluster: RunningCluster, label: str, *options: object, **expected: int) -> Any:
    return cluster.run_as("operator", "model", "merge", "--label", label, *options, **expected)


def test_removed_site_is_not_merged_and_pulls_no_later_version(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(site_count=2)
    pull = ("auditor", "model", "pull", "--output", tmp_path / "model")
    cluster.run_release(3)
    merge_releases(cluster, "first")
    for site in (SITE, OTHER_SITE):
        cluster.run_release(2, site=site)
    merge_releases(cluster, "second", "--dry-run", "--output", pin_file := tmp_path / "candidate")
    cluster.run_as("operator", "vendor", "remove-site", "absent", expected_exit_code=2)
    cluster.kill_nodes(*(names := [cluster.list_members(group)[0] for group in ("shard-0", "model-log")]))
    removal = cluster.run_as("operator", "vendor", "remove-site", SITE)
    assert (removal["last_version"], removal["is_erased"]) == (1, False)
    cluster.start_nodes(names)

    assert "has removed this site" in cluster.run_release(1)["warnings"][0]
    assert cluster.run_release(1, site=OTHER_SITE)["warnings"] == []
    assert "was removed" in str(merge_releases(cluster, "second", "--pin", pin_file, expected_exit_code=3))
    second = merge_releases(cluster, "second")
    assert (second["release_count"], second["exclusion_counts"]) == (4, {"excluded-site": 4})
    assert merge_releases(cluster, "second")["duplicate"]
    for version in (1, 2):
        cluster.run_as("operator", "model", "verify", version)
    assert cluster.run_as("operator", "vendor", "remove-site", SITE) == removal
    assert cluster.run_as("operator", "fleet", "status")["counts"] == {"removed": 1, "delivered": 1}
    assert SITE not in str(cluster.run_as("operator", "vendor", "propose"))
    refusal = cluster.run_as("operator", "vendor", "propose", "--site", SITE, expected_exit_code=3)
    assert f"has removed {SITE}" in str(refusal)
    assert [each["site"] for each in cluster.run_as("operator", "fleet", "proposals")["sites"]] == [
        OTHER_SITE
    ]

    assert "no model version after 1" in str(cluster.run_as(*pull, expected_exit_code=3))
    cluster.run_as(*pull, "--version", 1)
    assert cluster.run_as(*pull, site=OTHER_SITE)["version"] == 2
    cluster.run_as("owner", "roster", "rotate-key", "auditor")
    report = cluster.run_as("auditor", "audit")
    assert list_checks(report) == ["site-removed"]
    assert [row["vendor_copy"] for row in report["releases"][::2]] == ["stored", "stored", "erased"]
    assert list_checks(cluster.run_as("auditor", "audit", site=OTHER_SITE)) == []
    cluster.run_as("owner", "policy", "erase", "--all", "--yes")


def test_erasure_survives_a_restore_of_every_shard_replica(cluster: RunningCluster, tmp_path: Path) -> None:
    names = cluster.list_members("shard-0")
    directories = [cluster.get_node(name).config_file.with_name("data") for name in names]
    cluster.run_release()
    cluster.run_as("auditor", "audit", "--export", bundle_file := tmp_path / "bundle.jsonl")
    records = map(json.loads, bundle_file.read_text().splitlines())
    payload = base64.b64decode([each["payload"] for each in records if each.get("payload")][-1])

    def count_holders() -> int:
        return sum(payload in (directory / "mirrors.log").read_bytes() for directory in directories)

    wait_until(lambda: count_holders() == 3)
    cluster.kill_nodes(*names)
    for name, directory in zip(names, directories, strict=True):
        shutil.copytree(directory, tmp_path / name)
    cluster.start_nodes(names[1:])
    assert cluster.run_as("operator", "vendor", "remove-site", SITE, "--erase")["shards"] == ["shard-0"]
    assert count_holders() == 1
    cluster.start_nodes(names[:1])
    wait_until(lambda: count_holders() == 0)

    cluster.kill_nodes(*cluster.list_members(f"{SITE}-gate"))
    for has_file in (True, False):
        cluster.erase_disks(*names)
        for name, directory in zip(names, directories, strict=True):
            shutil.copytree(tmp_path / name, directory)
            if not has_file:
                (directory.with_name("tls") / "revocations.json").unlink()
        cluster.start_nodes(names)
        if not has_file:
            assert count_holders() == 3
            assert merge_releases(cluster, "first")["release_count"] == 0
        wait_until(lambda: count_holders() == 0)


def test_closed_site_is_proven_without_its_gates(cluster: RunningCluster, tmp_path: Path) -> None:
    gates = cluster.list_members(f"{SITE}-gate")
    cluster.run_release()
    cluster.run_as("owner", "site", "close", "--confirm", SITE, "--export", tmp_path / "final.jsonl")
    before = cluster.run_as("auditor", "audit")
    cluster.run_as("owner", "policy", "erase", "--all", "--yes")
    cluster.erase_disks(*gates)
    merge_releases(cluster, "first")

    after = cluster.run_as("auditor", "audit", "--export", bundle_file := tmp_path / "later.jsonl")
    assert (after["verdict"], list_checks(after)) == ("proven", ["gates-retired"])
    assert after["tree_size"] == before["tree_size"] + 1
    assert {row["vendor_copy"] for row in after["releases"]} == {"erased"}
    run_cli("verify", bundle_file, "--trust", cluster.get_config("trust"))


def test_offline_key_finishes_a_removal_while_the_site_releases(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster()
    (key_file,) = cluster.operator_config.parent.glob("owner/keys/*.key")
    offline_key_file = shutil.move(key_file, tmp_path / "offline.key")
    removal = ("operator", "vendor", "remove-site", SITE)
    cluster.run_release(4)
    for age_days in (3, 2):
        message = cluster.run_as(*removal, expected_exit_code=2)["error"]["message"]
        assert ("the removal is logged" in message) == (age_days == 2)
        cluster.run_release(age_days)
        if age_days == 3:
            merge_releases(cluster, "first")
        cluster.run_as(*removal, expected_exit_code=2)  # It writes another statement, which stays unsigned.
        run_cli("policy", "sign", *re.findall(r"/\S+\.txt", message), "--key", offline_key_file)
    assert cluster.run_as(*removal)["last_version"] == 0
    assert "has removed this site" in cluster.run_release(1)["warnings"][0]
    report = cluster.run_as("auditor", "audit")
    assert list_checks(report) == ["site-removed"]
    assert [row["vendor_copy"] for row in report["releases"][::2]] == ["stored"] * 3 + ["erased"]
