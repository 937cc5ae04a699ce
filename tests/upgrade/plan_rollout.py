"""The vendor proposes a plan to single sites, beside replicas, sites and auditors of the last release."""

from tests.upgrade.fleet import PLAN, VERSIONS, Fleet, Version


def check_plan_rollout(fleet: Fleet) -> None:
    fleet.create_cluster(site_count=2)
    try:
        roll_out_plan(fleet)
    finally:
        fleet.run("new", "cluster", "down", "--dir", ".")


def roll_out_plan(fleet: Fleet) -> None:
    def check_sites(age_days: int, *expected_digests: str) -> None:
        for site, expected in enumerate(expected_digests):
            review = fleet.run_as("old", "owner", site, "policy", "review-proposal")
            fleet.check(review["proposal"]["plan_sha256"] == expected, f"site {site} sees another proposal")
            fleet.release("old", site, age_days)
            report = fleet.run_as("old", "auditor", site, "audit")
            fleet.check(report["proposals"] is not None, f"the auditor of site {site} reads no proposal")

    def list_states(version: Version) -> list[str]:
        return [site["plan"] for site in fleet.run_operator(version, "fleet", "proposals")["sites"]]

    (fleet.directory / "next.toml").write_text(PLAN.replace('"q0"', '"added"'))
    fleet_sha256 = fleet.run_operator("old", "plan", "propose", "plan.toml")["plan_sha256"]
    propose = ("plan", "propose", "next.toml", "--site", "site-0000")
    check_sites(10, fleet_sha256, fleet_sha256)
    sha256 = fleet.run_operator("old", *propose)["plan_sha256"]
    for index, name in enumerate(fleet.cluster.list_members("shard-0")):
        check_sites(9 - index, sha256, fleet_sha256)
        result = fleet.run_operator("new", *propose)
        fleet.check(
            result.get("plan_sha256") == sha256, f"a proposal before the upgrade of {name} gave {result}"
        )
        fleet.upgrade_nodes(name)
    fleet.upgrade_nodes("model-log-0", "witness-0")
    check_sites(3, sha256, fleet_sha256)

    # The gate and the auditor stay on the last release.
    fleet.run_as("new", "owner", 0, "policy", "approve-plan", "--proposal", sha256, "--except", "q1")
    check_sites(2, sha256, fleet_sha256)
    states = list_states("new")
    fleet.check(states == ["accepted-with-exceptions", "accepted"], f"the plan states are {states}")
    list_states("old")
    fleet.run_operator("new", "plan", "propose", "next.toml")
    fleet.run_as("old", "owner", 1, "policy", "approve-plan", "--proposal", sha256)
    check_sites(1, sha256, sha256)
    fleet.upgrade_nodes("model-log-1", "model-log-2")
    fleet.run_operator("new", "model", "merge", "--label", "new")
    for version in VERSIONS:
        fleet.run_as(version, "auditor", 0, "audit")
