"""Large model versions and an optimizer, before, during and after a rolling upgrade of the vendor."""

import hashlib

import numpy as np
import safetensors.numpy

from tests.upgrade.fleet import VERSIONS, Fleet, Version

FROZEN_SIZE_BYTES = 8 * 2**20


def check_model_files(fleet: Fleet) -> None:
    fleet.create_cluster(1)
    try:
        _upgrade_vendor(fleet)
        for listed in fleet.run_operator("new", "model", "list")["versions"]:
            fleet.run_operator("new", "model", "verify", listed["version"])
            for version in VERSIONS:
                fleet.run_as(
                    version,
                    "auditor",
                    0,
                    "model",
                    "pull",
                    "--version",
                    listed["version"],
                    "--output",
                    "model",
                )
                digest = hashlib.sha256((fleet.directory / "model").read_bytes()).hexdigest()
                fleet.check(digest == listed["model_sha256"], f"the {version} pull of {listed} gave {digest}")
        fleet.run_as("old", "auditor", 0, "audit")
    finally:
        fleet.run("new", "cluster", "down", "--dir", ".")


def _upgrade_vendor(fleet: Fleet) -> None:
    frozen = np.random.default_rng(0).random(FROZEN_SIZE_BYTES // 8)
    safetensors.numpy.save_file({"update": np.ones(2), "frozen": frozen}, fleet.directory / "model")
    (fleet.directory / "adam.toml").write_text('optimizer = "adam"')
    fleet.run_operator("old", "model", "init", "--plan", "plan.toml", "--model", "model")
    merge_with_adam = ("model", "merge", "--recipe", "adam.toml", "--label", "adam")

    first, *others = names = fleet.cluster.list_members("model-log")
    fleet.upgrade_nodes(*fleet.cluster.list_members("shard-0"), first)
    versions: dict[str, Version] = {first: "new"} | dict.fromkeys(others, "old")
    for age_days, leader in enumerate(VERSIONS):
        fleet.release("old", 0, age_days)
        fleet.elect_leader("model-log", versions, leader)
        fleet.run_operator("new", *merge_with_adam, exit_code=2)
        fleet.run_operator(leader, "model", "merge", "--label", leader)
    fleet.check(not _count_files(fleet, first), "a version has files, although a replica cannot store them")
    fleet.upgrade_nodes(*others)

    fleet.release("old", 0, len(VERSIONS))
    result = fleet.run_operator("new", *merge_with_adam)
    fleet.check(result.get("release_count"), f"Adam after the upgrade: {result}")
    file_counts = [_count_files(fleet, name) for name in names]
    fleet.check(file_counts.count(3) >= 2, f"the replicas have {file_counts} files")


def _count_files(fleet: Fleet, name: str) -> int:
    return sum(name in path.parts for path in fleet.directory.glob("**/payloads/*"))
