"""Large model versions and an optimizer, before, during and after a rolling upgrade of the vendor."""

import hashlib
import itertools
from pathlib import Path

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
    names = fleet.cluster.list_members("model-log")
    ages = itertools.count()

    def merge_with_adam(version: Version) -> None:
        """Check that the merge uses a new release, and that a majority stores the version's files."""
        previous_files = {name: _list_files(fleet, name) for name in names}
        fleet.release("old", 0, age_days := next(ages))
        result = fleet.run_operator(version, "model", "merge", "--recipe", "adam.toml", "--label", age_days)
        fleet.check(result.get("release_count"), f"the {version} merge with Adam gave {result}")
        file_counts = [len(_list_files(fleet, name) - previous_files[name]) for name in names]
        fleet.check(file_counts.count(3) >= 2, f"the replicas have {file_counts} new files")

    merge_with_adam("old")
    first, *others = names
    fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if node.role == "witness"))
    fleet.upgrade_nodes(*fleet.cluster.list_members("shard-0"), first)
    versions: dict[str, Version] = {first: "new"} | dict.fromkeys(others, "old")
    for leader in VERSIONS:
        fleet.elect_leader("model-log", versions, leader)
        for version in VERSIONS:
            merge_with_adam(version)
    fleet.upgrade_nodes(*others)
    merge_with_adam("new")


def _list_files(fleet: Fleet, name: str) -> set[Path]:
    return {path for path in fleet.directory.glob("**/payloads/*") if name in path.parts and not path.suffix}
