"""A site on the last release revokes, moves and erases, after the vendor has upgraded."""

from tests.support.cluster import wait_until
from tests.upgrade.fleet import VERSIONS, Fleet, Version

SITE = "site-0000"


def check_site_rosters(fleet: Fleet) -> None:
    fleet.run_steps(1, change_rosters, erase_on_former_shard, shard_count=2)


def change_rosters(fleet: Fleet) -> None:
    def run_owner(*arguments: object) -> None:
        fleet.run_as("old", "owner", 0, *arguments)

    fleet.release("old", 0, 9)
    for node in fleet.cluster.nodes:
        if not node.name.startswith(SITE):
            fleet.upgrade_nodes(node.name)
            if node.name.endswith("-1"):  # Its group has both versions.
                run_owner("roster", "rotate-key", "auditor")
    run_owner("roster", "revoke-certificate", "releaser")
    run_owner("roster", "rotate-key", "owner")
    fleet.release("old", 0, 8)
    proposal = fleet.run_operator("new", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
    run_owner("roster", "accept-proposal", proposal["pending_sites"][SITE])
    fleet.release("old", 0, 7)
    run_owner("roster", "rotate-key", "auditor")
    fleet.run_operator("new", "model", "merge", "--label", "moved")
    fleet.run_as("old", "auditor", 0, "model", "pull", "--output", "model.safetensors")
    fleet.run_as("old", "auditor", 0, "audit")


def erase_on_former_shard(fleet: Fleet) -> None:
    def list_unconfirmed_shards(version: Version) -> list[str]:
        (erasure,) = fleet.run_as(version, "auditor", 0, "audit", exit_code=None)["erasures"]
        return erasure["unconfirmed_shards"]

    fleet.run_as("old", "owner", 0, "policy", "erase", "--all", "--yes")
    wait_until(lambda: not list_unconfirmed_shards("old"))
    fleet.upgrade_nodes(*fleet.cluster.list_members(f"{SITE}-gate"))
    for version in VERSIONS:
        fleet.check(not list_unconfirmed_shards(version), f"the {version} audit has an unconfirmed erasure")
        fleet.run_as(version, "auditor", 0, "audit")
