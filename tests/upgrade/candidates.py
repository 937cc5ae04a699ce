"""A candidate meets a model log replica, a shard, a site and an operator of the last release."""

from tests.upgrade.fleet import VERSIONS, Fleet, Version

CANDIDATE_MERGE = ("model", "merge", "--candidate", "--timeout", 20, "--label")


def check_candidates(fleet: Fleet) -> None:
    fleet.run_steps(1, log_candidate_during_upgrade, decide_candidates)


def log_candidate_during_upgrade(fleet: Fleet) -> None:
    """It waits for the last replica of the model log. The mirror's shard still runs the last release."""
    fleet.run_operator("old", "model", "merge", "--label", "stable")
    fleet.release("old", 0, 1)
    versions: dict[str, Version] = {"model-log-0": "new", "model-log-1": "new", "model-log-2": "old"}
    fleet.upgrade_nodes("model-log-0", "model-log-1")
    for version in VERSIONS:
        fleet.elect_leader("model-log", versions, version)
        fleet.run_operator("new", *CANDIDATE_MERGE, "good", exit_code=2)
        for site_version in VERSIONS:
            check_pull(fleet, site_version, 1)
    fleet.upgrade_nodes("model-log-2")
    result = fleet.run_operator("new", *CANDIDATE_MERGE, "good")
    fleet.check(result.get("older_sites") == ["site-0000"], f"the candidate's result is {result}")


def decide_candidates(fleet: Fleet) -> None:
    check_refused_pull(fleet, stable_version=1)
    check_pull(fleet, "new", 1)
    fleet.run_operator("new", "model", "rollout", 2, "--site", "site-0000")
    check_refused_pull(fleet, stable_version=1)
    check_pull(fleet, "new", 2)
    check_audits(fleet, [2, 2])
    for command in ("model merge --label skipped", "model revert 1 --label skipped"):
        output = fleet.run_operator("old", *command.split(), "--timeout", 5, exit_code=None)
        fleet.check("error" in output, f"the old {command} did not wait for the decision: {output}")
    fleet.run_operator("new", "model", "promote", 2)
    check_pull(fleet, "old", 2)

    fleet.release("old", 0, 2)
    fleet.run_operator("new", *CANDIDATE_MERGE, "bad")
    fleet.run_operator("new", "model", "reject", 3)
    check_refused_pull(fleet, "--version", 3, stable_version=2)
    check_pull(fleet, "old", 4)
    check_audits(fleet, [2, 2, 3, 3])


def check_pull(fleet: Fleet, version: Version, expected_version: int, *options: object) -> None:
    output = fleet.run_as(version, "auditor", 0, "model", "pull", "--output", "model", *options)
    fleet.check(output.get("version") == expected_version, f"the {version} pull gave {output}")


def check_refused_pull(fleet: Fleet, *options: object, stable_version: int) -> None:
    output = fleet.run_as("old", "auditor", 0, "model", "pull", "--output", "refused", *options, exit_code=75)
    fleet.check(f"--version {stable_version}," in str(output), f"the old pull gave {output}")
    fleet.check(not (fleet.directory / "refused").exists(), "the refused pull wrote a file")
    check_pull(fleet, "old", stable_version, "--version", stable_version)


def check_audits(fleet: Fleet, expected_versions: list[int]) -> None:
    for version in VERSIONS:
        report = fleet.run_as(version, "auditor", 0, "audit")
        findings = report["warnings"], sorted(row["model_version"] for row in report["releases"])
        fleet.check(findings == ([], expected_versions), f"the {version} audit has {findings}")
