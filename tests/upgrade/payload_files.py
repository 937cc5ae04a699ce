"""Payload files beside programs of the last release: each gets a clear error, and nothing is lost."""

import hashlib
import json
from typing import Any

from tests.support.cluster import wait_until
from tests.upgrade.fleet import PLAN, Fleet, Version
from tests.upgrade.mixed_faults import format_window

DIMENSION = 2**16  # The limit of the last release.
GATE = "site-0000-gate"


def release_update(
    fleet: Fleet, version: Version, age_days: int, exit_code: int | None = 0
) -> dict[str, Any]:
    """Return the outcome of the query `update`, or the command's error."""
    options = ("--window", format_window(age_days), "--timeout", 8 if exit_code == 75 else 60)
    arguments = ("release", "outcomes.jsonl", "--query", "tasks", "--query", "update", *options)
    report = fleet.run_as(version, "releaser", 0, *arguments, exit_code=exit_code)
    return report.get("error") or report["releases"][-1] | {"values": None}


def check_upgrade_advice(fleet: Fleet, subject: str, result: object) -> None:
    fleet.check("upgrade" in str(result), f"{subject} got no advice to upgrade: {str(result)[:600]}")
    print(f"{subject}: {str(result)[:600]}")


def wait_for_peers(fleet: Fleet, name: str) -> None:
    """A shard replica counts a peer as reachable only after it has that peer's features."""
    wait_until(lambda: fleet.cluster.read_metrics(name)["shard_reachable_peers"] == 2)


def upgrade_between_deliveries(fleet: Fleet, name: str) -> None:
    """Stop the gate until the upgraded shard replica has the features of both peers."""
    fleet.cluster.kill_nodes(*(gate_names := fleet.cluster.list_members(GATE)))
    fleet.upgrade_nodes(name)
    wait_for_peers(fleet, name)
    fleet.run("new", "cluster", "start", *gate_names, "--dir", ".")


def list_file_holders(fleet: Fleet, sha256: str) -> list[str]:
    return [
        name
        for name in fleet.cluster.list_members("shard-0")
        for path in fleet.cluster.get_node(name).data_dir.glob("payloads-*/*")
        if not path.suffix and hashlib.sha256(path.read_bytes()).hexdigest() == sha256
    ]


def check_payload_files(fleet: Fleet) -> None:
    fleet.create_cluster(site_count=1)
    try:
        upgrade_with_files(fleet)
    finally:
        fleet.run("new", "cluster", "down", "--dir", ".")


def upgrade_with_files(fleet: Fleet) -> None:
    cluster = fleet.cluster
    (fleet.directory / "wide.toml").write_text(PLAN.replace("dimension = 2", f"dimension = {DIMENSION}"))
    row = {"contract_id": "c0", "update": [1] * DIMENSION}
    (fleet.directory / "outcomes.jsonl").write_text(f"{json.dumps(row)}\n")
    fleet.run_as("old", "owner", 0, "policy", "approve-plan", "wide.toml", "--yes")
    updates = [release_update(fleet, "old", 1)]

    # 1. Payloads stay inline during a gate's rolling upgrade. The vendor leaves out the shard.
    fleet.upgrade_nodes(*(node.name for node in cluster.nodes if node.group not in (GATE, "shard-0")))
    for name in cluster.list_members(GATE):
        fleet.run_as("new", "owner", 0, "policy", "activate-format", exit_code=2)
        fleet.upgrade_nodes(name)
        updates.append(release_update(fleet, "old", len(updates) + 1))
    updates.append(release_update(fleet, "new", len(updates) + 1))

    # 2. A file stays logged while an old replica of the shard answers its peers.
    file_age_days, shard_names = len(updates) + 1, cluster.list_members("shard-0")
    fleet.run_as("new", "owner", 0, "policy", "activate-format", exit_code=2)
    cluster.kill_nodes(*shard_names)  # Only a replica that answers can prevent the activation.
    fleet.run_as("new", "owner", 0, "policy", "activate-format")
    fleet.run("old", "cluster", "start", *shard_names, "--dir", ".")
    for name in shard_names:
        updates.append(update := release_update(fleet, "new", file_age_days, 75))
        fleet.check(update.get("status") == "logged", f"before the upgrade of {name}: {update}")
        check_upgrade_advice(fleet, f"the releaser, before the upgrade of {name}", update.get("reason"))
        if name != shard_names[-1]:
            upgrade_between_deliveries(fleet, name)

    # 3. A restarted replica cannot tell the version of a stopped peer, so an upgraded majority takes the
    #    file. The old replica runs beside them, and copies the file after its upgrade.
    cluster.kill_nodes(shard_names[-1])
    for name in shard_names[:-1]:
        fleet.restart_node("new", name)
    updates.append(release_update(fleet, "new", file_age_days))
    holders = list_file_holders(fleet, updates[-1]["payload_sha256"])
    fleet.check(holders == shard_names[:-1], f"the file has a receipt, and its holders are {holders}")
    fleet.run("old", "cluster", "start", shard_names[-1], "--dir", ".")
    wait_for_peers(fleet, shard_names[0])
    updates.append(release_update(fleet, "new", file_age_days))
    fleet.check(cluster.get_node(shard_names[-1]).pid is not None, "the old replica has stopped")
    fleet.upgrade_nodes(shard_names[-1])
    wait_until(lambda: list_file_holders(fleet, updates[-1]["payload_sha256"]) == shard_names)

    # 4. The released clients are told to upgrade, and are charged nothing.
    rho_spent = cluster.read_metrics(cluster.wait_for_leader(GATE).name)["rho_spent"]
    for age_days in (file_age_days, file_age_days + 1):
        check_upgrade_advice(fleet, "the old releaser", release_update(fleet, "old", age_days, 2))
    is_free = cluster.read_metrics(cluster.wait_for_leader(GATE).name)["rho_spent"] == rho_spent
    fleet.check(is_free, "a refused release was charged")
    fleet.run_as(
        "old", "releaser", 0, "release", "outcomes.jsonl", "--window", format_window(1), "--query", "q0"
    )
    check_upgrade_advice(fleet, "the old auditor", fleet.run_as("old", "auditor", 0, "audit", exit_code=2))
    merge = fleet.run_operator("old", "model", "merge", "--label", "old", exit_code=None)
    fleet.check(not merge.get("release_count"), f"the old operator merged a log with a file: {merge}")

    # 5. Once they are upgraded, every release is delivered and merged.
    updates.append(release_update(fleet, "new", file_age_days + 1))
    merge = fleet.run_operator("new", "model", "merge", "--label", "new")
    fleet.check(merge.get("deferred_sites") == {}, f"the merge deferred a site: {merge}")
    fleet.run_operator("new", "model", "verify")
    report = fleet.run_as("new", "auditor", 0, "audit", "--check-payloads", "--query", "update")
    delivered = {
        row["payload_sha256"] for row in report.get("releases", ()) if row["delivery"] == "delivered"
    }
    fleet.check(delivered == {each.get("payload_sha256") for each in updates}, "the audit has other payloads")
    fleet.check(
        report.get("checked_file_count") == 2, f"{report.get('checked_file_count')} files were checked"
    )
