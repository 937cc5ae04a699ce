"""Faults, recoveries and joins while the vendor and the sites run different versions."""

import datetime
import shutil
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import msgspec

from egressgate.api.gate import SendRecord
from egressgate.cluster.ports import allocate_ports
from tests.support.cluster import TODAY, wait_until
from tests.upgrade.fleet import Fleet, Version

IDLE_SECONDS = 7  # Several rechecks, whose requests then share a journal record.
HEDGED_AGE_DAYS = 20  # No other step releases this window.


def format_window(age_days: int) -> str:
    return str(TODAY - datetime.timedelta(days=age_days))


def check_audits(fleet: Fleet, site: int, expected_warnings: frozenset[str] = frozenset()) -> None:
    """Check that both versions accept the site's history, and report the same."""
    old, new = (fleet.run_as(version, "auditor", site, "audit") for version in ("old", "new"))
    for report in (old, new):
        warnings = {warning["check"] for warning in report.get("warnings", [])}
        fleet.check(warnings <= expected_warnings, f"site {site} has the warnings {report.get('warnings')}")
    for name in ("periods", "releases", "versions"):
        for old_row, new_row in zip(old[name], new[name], strict=True):
            fleet.check(old_row.items() <= new_row.items(), f"site {site}: {old_row} became {new_row}")


def read_send_records(fleet: Fleet, site: int) -> list[SendRecord]:
    paths = fleet.get_config("owner", site).parent.glob("gate-*/data/send-journal")
    # The first line is a header, and a running gate may not have finished the last one.
    lines = (line for path in paths for line in path.read_text().split("\n")[1:-1])
    return [msgspec.json.decode(line.partition(" ")[2], type=SendRecord) for line in lines]


def store_successor(fleet: Fleet, site: int) -> None:
    """With 0.6.0, lose an entry that the mirror lacks, and start a successor log."""
    cluster = fleet.cluster
    shards, gates = cluster.list_members("shard-0"), cluster.list_members(f"site-{site:04}-gate")
    cluster.kill_nodes(*shards)
    arguments = ("outcomes.jsonl", "--window", format_window(2), "--timeout", 3)
    fleet.run_as("old", "releaser", site, "release", *arguments, exit_code=75)
    cluster.erase_disks(*gates)
    fleet.run("old", "cluster", "start", *shards, *gates, "--dir", ".")
    result = fleet.run_as("old", "owner", site, "gate", "recover")
    fleet.check("successor" in str(result), f"gate recover returned {result}")


def release_and_withdraw(fleet: Fleet, site: int, age_days: int) -> None:
    """Withdraw a window between two of its releases. The gate must refuse the second."""
    window = format_window(age_days)
    fleet.release("old", site, age_days)
    fleet.run_as("old", "owner", site, "policy", "withdraw", "--from", window, "--to", window)
    arguments = ("outcomes.jsonl", "--window", window, "--query", "q0")
    fleet.run_as("old", "releaser", site, "release", *arguments, exit_code=3)


def release_with_hedge(fleet: Fleet, site: int, age_days: int) -> None:
    """Pause the whole shard until a delivery is hedged. An idle probe could find one paused replica."""

    def has_hedged_delivery() -> bool:
        records = [record for record in read_send_records(fleet, site) if record.url.endswith("/deliver")]
        deliveries = {
            (record.sha256, record.url) for record in records if record.sha256 not in earlier_digests
        }
        return len(deliveries) > len(dict(deliveries))

    shards = fleet.cluster.list_members("shard-0")
    earlier_digests = {record.sha256 for record in read_send_records(fleet, site)}
    with ThreadPoolExecutor(1) as executor:
        try:
            for name in shards:
                fleet.cluster.signal_node(name, signal.SIGSTOP)
            release = executor.submit(fleet.release, "new", site, age_days)
            wait_until(has_hedged_delivery)
        finally:
            for name in shards:
                fleet.cluster.signal_node(name, signal.SIGCONT)
        release.result()
    for name in shards:
        fleet.wait_until_ready(name)


def release_past_silent_nodes(fleet: Fleet, site: int, first_age_days: int) -> None:
    """Make an upgraded gate hedge its requests and probe, by pausing each shard replica with a witness."""
    for index, shard in enumerate(fleet.cluster.list_members("shard-0")):
        names = (shard, f"witness-{index}")
        for name in names:
            fleet.cluster.signal_node(name, signal.SIGSTOP)
        fleet.release("new", site, first_age_days + index)
        for name in names:
            fleet.cluster.signal_node(name, signal.SIGCONT)
        fleet.wait_until_ready(shard)
    release_with_hedge(fleet, site, HEDGED_AGE_DAYS)
    time.sleep(IDLE_SECONDS)
    records = read_send_records(fleet, site)
    fleet.check(any(record.max_send_count > 1 for record in records), "no journal record is shared")
    check_audits(fleet, site)


def reboot_node(fleet: Fleet, version: Version, name: str) -> None:
    fleet.cluster.signal_node(name, signal.SIGTERM)
    shutil.rmtree(fleet.cluster.get_node(name).runtime_dir)
    fleet.run(version, "cluster", "start", name, "--dir", ".")


def refill_gate(fleet: Fleet, version: Version, site: int, age_days: int) -> None:
    gates = fleet.cluster.list_members(f"site-{site:04}-gate")
    fleet.cluster.erase_disks(*gates)
    fleet.run(version, "cluster", "start", *gates, "--dir", ".")
    result = fleet.run_as(version, "owner", site, "gate", "recover")
    fleet.check("refill" in str(result), f"gate recover returned {result}")
    fleet.release(version, site, age_days)


def join_site(fleet: Fleet, site_version: Version, vendor_version: Version, vendor_key: str) -> None:
    """Join, without starting the site: its nodes would not have the cluster's simulated clock."""
    name = f"{site_version}-site-{fleet.command_count}"
    replicas = ",".join(f"127.0.0.1:{port}" for port in allocate_ports(3))
    fleet.run(site_version, "site", "init", "--dir", name, "--name", name, "--replicas", replicas)
    fleet.run_operator(
        vendor_version, "vendor", "enrol", f"{name}/enrolment-request.json", "--output", "reply"
    )
    fleet.run(
        site_version,
        "site",
        "join",
        "reply",
        "--dir",
        name,
        "--vendor-key",
        vendor_key,
        "--plan",
        "plan.toml",
    )


def check_unsigned_stop(fleet: Fleet, site: int) -> None:
    """The released clients meet a stop that the owner has not signed."""
    key_file = fleet.get_config("owner", site).with_name("owner") / "keys" / "owner-0.key"
    offline_file = key_file.rename(fleet.directory / "offline.key")
    fleet.run_as("new", "owner", site, "policy", "pause", exit_code=2)
    offline_file.rename(key_file)
    fleet.release("old", site, 30, exit_code=3)
    fleet.check(fleet.run_as("old", "owner", site, "policy", "show")["is_paused"], "0.6.0 shows no pause")
    fleet.run_as("old", "auditor", site, "audit")
    fleet.run_as("old", "owner", site, "policy", "resume")
    fleet.release("old", site, 30)
    fleet.check(not fleet.run_as("new", "owner", site, "policy", "show")["is_paused"], "the stop remains")


def check_upgraded_site(fleet: Fleet, vendor_key: str) -> None:
    first, *others = fleet.cluster.list_members("site-0000-gate")
    # Until the last replica is upgraded, one can return to 0.6.0.
    fleet.upgrade_nodes(first)
    fleet.elect_leader("site-0000-gate", {first: "new"} | dict.fromkeys(others, "old"), "new")
    fleet.release("old", 0, 3)
    fleet.run_as("new", "owner", 0, "roster", "revoke-certificate", "auditor")
    fleet.restart_node("old", first)
    fleet.wait_until_ready(first)
    fleet.elect_leader("site-0000-gate", dict.fromkeys([first, *others], "old"), "old")
    release_and_withdraw(fleet, 0, 4)
    for name in (first, *others, *fleet.cluster.list_members("site-0002-gate")):
        reboot_node(fleet, "new", name)
        fleet.wait_until_ready(name)
    release_past_silent_nodes(fleet, 0, 5)
    refill_gate(fleet, "new", 0, 8)
    check_unsigned_stop(fleet, 0)
    join_site(fleet, "new", "new", vendor_key)
    fleet.cluster.erase_disks("site-0001-gate-1")
    fleet.run_as("old", "owner", 1, "roster", "replace-replica", 1)
    fleet.run("old", "cluster", "start", "site-0001-gate-1", "--dir", ".")
    fleet.wait_until_ready("site-0001-gate-1")
    # The joined sites have delivered nothing.
    fleet.run_operator("old", "model", "merge", "--label", "second")
    fleet.run_operator("new", "model", "revert", 3, "--label", "reverted")


def check_released_site_with_new_vendor(fleet: Fleet, vendor_key: str) -> None:
    cluster = fleet.cluster
    first, *others = cluster.list_members("model-log")
    fleet.upgrade_nodes(first)
    fleet.elect_leader("model-log", {first: "new"} | dict.fromkeys(others, "old"), "new")
    join_site(fleet, "old", "new", vendor_key)
    for name in others:
        fleet.wait_until_ready(name)
    fleet.upgrade_nodes(*others)
    fleet.run_operator("new", "model", "merge", "--label", "third")
    fleet.run_operator("new", "vendor", "propose", "--timeout", 20)  # Its shard still runs 0.6.0.
    for name in cluster.list_members("shard-0"):
        reboot_node(fleet, "new", name)
    fleet.run_operator("new", "model", "merge", "--label", "fourth")
    fleet.upgrade_nodes("witness-0", "witness-1")
    for version, name in (("old", "witness-2"), ("new", "witness-0")):
        cluster.erase_disks(name)
        fleet.run(version, "cluster", "start", name, "--dir", ".")
        fleet.release("old", 1, 3 if version == "old" else 4)
    fleet.upgrade_nodes("witness-2", "witness-3")
    release_and_withdraw(fleet, 1, 5)
    refill_gate(fleet, "old", 1, 6)
    cluster.erase_disks(*cluster.list_members("shard-0"))
    fleet.run("new", "cluster", "start", *cluster.list_members("shard-0"), "--dir", ".")
    fleet.release("old", 1, 7)
    join_site(fleet, "old", "new", vendor_key)
    join_site(fleet, "old", "old", vendor_key)
    fleet.run_operator("new", "plan", "propose", "plan.toml")
    fleet.run_as("old", "owner", 1, "policy", "review-proposal")


def check_mixed_faults(fleet: Fleet) -> None:
    """Sites 0, 2 and 3 are upgraded after the vendor. Site 1 stays on 0.6.0."""
    fleet.create_cluster(4)
    try:
        for site in range(3):
            release_and_withdraw(fleet, site, 1)
        fleet.run_operator("old", "model", "merge", "--label", "first")
        store_successor(fleet, 2)
        vendor_key = tomllib.loads(fleet.get_config("operator", 0).read_text())["vendor_key"]
        check_released_site_with_new_vendor(fleet, vendor_key)
        check_upgraded_site(fleet, vendor_key)
        fleet.upgrade_nodes(*fleet.cluster.list_members("site-0003-gate"))
        release_past_silent_nodes(fleet, 3, 5)
        for site in range(3):
            check_audits(fleet, site, frozenset({"journal-gap", "successor-log", "budget-exhausted"}))
        fleet.run_as("new", "owner", 3, "policy", "set-budget", "--lifetime-epsilon", 50)
        fleet.release("old", 3, 9)
        fleet.release("old", 1, 9)
        result = fleet.run_operator("old", "model", "merge", "--label", "old")
        fleet.check(not result["deferred_sites"], f"0.6.0 deferred a site: {result}")
        fleet.run_operator("new", "model", "merge", "--label", "fifth")
        for version in range(1, 8):
            fleet.run_operator("new", "model", "verify", version)
        fleet.run_as("new", "auditor", 1, "audit", "--export", "bundle")
        fleet.run("old", "verify", "bundle", "--trust", fleet.get_config("trust", 1))
        fleet.run_as("old", "owner", 1, "site", "close", "--confirm", "site-0001", "--export", "bundle")
        fleet.run("new", "verify", "bundle", "--trust", fleet.get_config("trust", 1))
    finally:
        fleet.cluster.stop_nodes()
