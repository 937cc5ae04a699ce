"""Payload files pass between the programs of both versions during a rolling upgrade, and none is lost."""

import hashlib
import itertools

from tests.support.cluster import wait_until
from tests.upgrade.fleet import VERSIONS, Fleet, Version

DIMENSION = 2**16  # The payload of `update` is then a file.
GATE = "site-0000-gate"


def release_update(fleet: Fleet, version: Version, age_days: int, site: int = 0) -> str:
    """Return the payload's SHA-256 for the query `update`, whose file a majority of the shard must hold."""
    update = fleet.release(version, site, age_days)["releases"][-1]
    holders = list_file_holders(fleet, update["payload_sha256"])
    fleet.check(len(holders) >= 2, f"the file of {age_days=} has a receipt, and its holders are {holders}")
    return update["payload_sha256"]


def list_file_holders(fleet: Fleet, sha256: str) -> list[str]:
    return [
        name
        for name in fleet.cluster.list_members("shard-0")
        for path in fleet.cluster.get_node(name).data_dir.glob("payloads-*/*")
        if not path.suffix and hashlib.sha256(path.read_bytes()).hexdigest() == sha256
    ]


def check_payload_files(fleet: Fleet) -> None:
    fleet.run_steps(1, upgrade_with_files)


def upgrade_with_files(fleet: Fleet) -> None:
    cluster = fleet.cluster
    fleet.write_wide_inputs(DIMENSION)
    fleet.run_as("old", "owner", 0, "policy", "approve-plan", "wide.toml", "--yes")
    digests: list[str] = []

    def release_next_window(version: Version) -> None:
        digests.append(release_update(fleet, version, len(digests)))

    def wait_for_all_copies() -> None:
        wait_until(lambda: all(list_file_holders(fleet, digest) == shard_names for digest in digests))

    shard_names = cluster.list_members("shard-0")
    release_next_window("old")

    # 1. Before its upgrade, each shard replica misses a file. It copies it from peers of either version.
    fleet.upgrade_nodes(*(node.name for node in cluster.nodes if node.role == "witness"))
    for name in shard_names:
        cluster.kill_nodes(name)
        release_next_window("old")
        fleet.run("old", "cluster", "start", name, "--dir", ".")
        wait_for_all_copies()
        cluster.kill_nodes(name)
        release_next_window("old")
        fleet.upgrade_nodes(name)
        wait_for_all_copies()
    fleet.upgrade_nodes(*cluster.list_members("model-log"))

    # 2. A gate with replicas of both versions takes files from both releasers, under either leader.
    versions: dict[str, Version] = dict.fromkeys(cluster.list_members(GATE), "old")
    for name in versions:
        fleet.upgrade_nodes(name)
        versions[name] = "new"
        for leader in sorted(set(versions.values())):
            fleet.elect_leader(GATE, versions, leader)
            for version in VERSIONS:
                release_next_window(version)
    wait_for_all_copies()

    # 3. A repeat by either releaser returns the logged payload, and is charged nothing.
    rho_spent = cluster.read_metrics(cluster.wait_for_leader(GATE).name)["rho_spent"]
    for version, age_days in itertools.product(VERSIONS, (0, len(digests) - 1)):
        digest = release_update(fleet, version, age_days)
        fleet.check(digest == digests[age_days], f"the {version} repeat of {age_days=} has another payload")
    is_free = cluster.read_metrics(cluster.wait_for_leader(GATE).name)["rho_spent"] == rho_spent
    fleet.check(is_free, "a repeated release was charged")

    # 4. Both versions merge and audit every file.
    for version in VERSIONS:
        release_next_window(version)
        merge = fleet.run_operator(version, "model", "merge", "--label", version)
        fleet.check(
            merge.get("release_count") and merge.get("deferred_sites") == {}, f"the merge gave {merge}"
        )
        fleet.run_operator("new", "model", "verify")
        report = fleet.run_as(version, "auditor", 0, "audit", "--check-payloads", "--query", "update")
        rows = [(row["payload_sha256"], row["delivery"], row["usage"]) for row in report.get("releases", ())]
        expected_rows = [(digest, "delivered", "merged") for digest in digests]
        fleet.check(sorted(rows) == sorted(expected_rows), f"the {version} audit has the releases {rows}")
        file_count = report.get("checked_file_count")
        fleet.check(file_count == len(digests), f"the {version} audit checked {file_count} files")
