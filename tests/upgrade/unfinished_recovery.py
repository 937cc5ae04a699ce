"""This version finishes a recovery that the released one began, and the released one lowers no log format."""

import json
import shutil

from tests.upgrade.fleet import TODAY, Fleet, Version

UNSIGNED, UNREPORTED, UPGRADED = SITES = range(3)


def check_unfinished_recovery(fleet: Fleet) -> None:
    fleet.run_steps(len(SITES), _finish_recoveries)


def _lose_last_release(fleet: Fleet, version: Version, *sites: int) -> None:
    cluster, shards = fleet.cluster, fleet.cluster.list_members("shard-0")
    gates = [name for site in sites for name in cluster.list_members(f"site-{site:04}-gate")]
    for site in sites:
        fleet.release(version, site, 2)
    cluster.kill_nodes(*shards)
    for site in sites:
        arguments = ("outcomes.jsonl", "--query", "tasks", "--window", TODAY, "--timeout", 5)
        fleet.run_as(version, "releaser", site, "release", *arguments, exit_code=75)
    cluster.erase_disks(*gates)
    fleet.run(version, "cluster", "start", *shards, *gates, "--dir", ".")


def _finish_recoveries(fleet: Fleet) -> None:
    _lose_last_release(fleet, "old", UNSIGNED, UNREPORTED)

    # 1. The released command has refilled the log, and asks for the signatures of its successor.
    owner_directory = fleet.get_config("owner", UNSIGNED).with_name("owner")
    offline_keys = shutil.move(owner_directory / "keys", fleet.directory / "offline-keys")
    fleet.run_as("old", "owner", UNSIGNED, "gate", "recover", exit_code=2)
    shutil.move(offline_keys, owner_directory / "keys")

    # 2. The archive is that of a released command which was killed just after the successor's start.
    archive = fleet.get_config("owner", UNREPORTED).with_name("owner") / "archive"
    rosters = (archive / "rosters.json").read_bytes()
    fleet.run_as("old", "owner", UNREPORTED, "gate", "recover")
    (archive / "rosters.json").write_bytes(rosters)
    start_file = archive / "commands/1/00000001.json"
    start_file.write_text(json.dumps(json.loads(start_file.read_text()) | {"acknowledgement": None}))

    for node in sorted(fleet.cluster.nodes, key=lambda node: bool(node.site)):
        fleet.restart_node("new", node.name)
        if not node.site:
            fleet.wait_until_ready(node.name)
    for site, is_bounded in ((UNSIGNED, True), (UNREPORTED, False)):
        _check_successor(fleet, site, is_bounded)

    # 3. A successor of the released command would have format 3.
    fleet.run_as("new", "owner", UPGRADED, "policy", "activate-format")
    _lose_last_release(fleet, "new", UPGRADED)
    fleet.check_upgrade_needed("owner", UPGRADED, "gate", "recover")
    _check_successor(fleet, UPGRADED, is_bounded=True)


def _check_successor(fleet: Fleet, site: int, is_bounded: bool) -> None:
    successor = fleet.run_as("new", "owner", site, "gate", "recover").get("successor") or {}
    is_expected = (
        successor.get("origin", "").endswith("/1") and (not successor["forfeited_until"]) == is_bounded
    )
    fleet.check(is_expected, f"site {site} has the successor {successor}")
    fleet.run_as("new", "owner", site, "policy", "resume")
    fleet.run_as("new", "auditor", site, "audit")
