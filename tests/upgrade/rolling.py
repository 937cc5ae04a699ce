"""Upgrades a cluster of 0.6.0 under load, node by node, as docs/upgrading.md says.

Site 0 is upgraded whole, site 1 stays on 0.6.0, and site 2 keeps one replica of 0.6.0. The released
releaser, `releaser serve` and `audit --watch` run against every site.
Site 0 upgrades the last two at the end, and then activates log format 4.
"""

import collections
import datetime
import itertools
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from egressgate.cluster.ports import allocate_ports
from tests.support.cluster import TODAY, wait_until
from tests.upgrade.fleet import LOAD_QUERY_COUNT, VERSIONS, Fleet, Version

SITES = range(3)
RELEASED_MERGE_ALGORITHM = 5
# The first word is the role whose configuration is passed.
SERVICE_COMMANDS = {
    "serve": ("releaser", "releaser", "serve"),
    "watch": ("auditor", "audit", "--watch", "--json"),
}
SCHEDULE = '\n[schedule]\ndirectory = "%s"\nretry_interval_seconds = 2\n'
SCHEDULE += 'equal_rows = "count"\nambiguous_rows = "skip"\n'  # The writers of `write_day.py` have no plan.


class RollingUpgrade:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.stored_audits: dict[int, Any] = {}
        self.model_digests: dict[int, str] = {}
        self.scheduled_day_count = 0
        self.ages_by_site = {site: iter([0, *range(5, 15)]) for site in SITES}

    def run(self) -> None:
        self.fleet.create_cluster(len(SITES))
        try:
            self.store_history()
            self.start_load()
            for step in (self.upgrade_vendor, self.upgrade_sites):
                step()
                self.check_released_clients(1)
            self.check_released_clients(0)
            self.use_new_features()
            self.upgrade_services(0)
            self.stop_load()
            self.check_history()
            self.check_agent_parts()
            self.activate_format(0)
        finally:
            for process in self.processes.values():
                process.kill()
                process.wait()
            self.fleet.cluster.stop_nodes()

    def release(self, version: Version, site: int) -> None:
        self.fleet.release(version, site, next(self.ages_by_site[site]))

    def merge(self, version: Version) -> None:
        result = self.fleet.run_operator(version, "model", "merge", "--label", f"v{len(self.model_digests)}")
        self.fleet.check(not result["deferred_sites"], f"{version} merge: {result}")
        self.model_digests[result["version"]] = result["model_sha256"]

    def store_history(self) -> None:
        fleet = self.fleet
        for site in SITES:
            self.release("old", site)
        self.merge("old")
        for site in SITES:
            fleet.run_as("old", "owner", site, "roster", "rotate-key", "log")
            fleet.release("old", site, 35)
            window = TODAY - datetime.timedelta(days=35)
            fleet.run_as("old", "owner", site, "policy", "withdraw", "--from", window, "--to", window)
        self.merge("old")
        for site in SITES:
            self.stored_audits[site] = fleet.run_as(
                "old", "auditor", site, "audit", "--export", f"bundle-{site}"
            )

    def start_load(self) -> None:
        fleet = self.fleet
        (fleet.directory / "days").mkdir()
        for site in SITES:
            releaser, auditor = fleet.get_config("releaser", site), fleet.get_config("auditor", site)
            releaser.write_text(releaser.read_text() + SCHEDULE % (fleet.directory / "days"))
            auditor.write_text(auditor.read_text().replace("interval_seconds = 60.0", "interval_seconds = 3"))
            window = TODAY - datetime.timedelta(days=15)
            loop_file = Path(__file__).with_name("release_loop.py")
            arguments = (loop_file, releaser, "outcomes.jsonl", window, LOAD_QUERY_COUNT)
            self.processes[f"load-{site}"] = fleet.start_process("old", f"load-{site}", *arguments)
            for name in SERVICE_COMMANDS:
                self.start_service("old", name, site)

    def start_service(self, version: Version, name: str, site: int) -> None:
        role, *command = SERVICE_COMMANDS[name]
        arguments = ("-m", "egressgate", *command, "--config", self.fleet.get_config(role, site))
        self.processes[f"{name}-{site}"] = self.fleet.start_process(version, f"{name}-{site}", *arguments)

    def publish_day(self) -> None:
        self.scheduled_day_count += 1
        self.write_day(VERSIONS[self.scheduled_day_count % 2], "days", self.scheduled_day_count)

    def write_day(self, version: Version, directory_name: str, age_days: int) -> None:
        script, window = Path(__file__).with_name("write_day.py"), TODAY - datetime.timedelta(days=age_days)
        exit_code = self.fleet.start_process(version, "writer", script, directory_name, window).wait()
        self.fleet.check(exit_code == 0, f"{version}: OutcomeWriter exited with {exit_code}")

    def check_agent_parts(self) -> None:
        """Check that each version computes the totals of the JSON Lines file from each version's parts."""
        fleet, window = self.fleet, TODAY - datetime.timedelta(days=1)
        paths = ["outcomes.jsonl", *(f"{version}-parts/{window}" for version in VERSIONS)]
        for version in VERSIONS:
            self.write_day(version, f"{version}-parts", 1)
        totals = []
        for version in VERSIONS:
            script = Path(__file__).with_name("print_totals.py")
            fleet.start_process(version, "totals", script, fleet.get_config("releaser", 0), *paths).wait()
            totals += (fleet.directory / "totals.out").read_text().splitlines()
        fleet.check(len(totals) == 2 * len(paths) and len(set(totals)) == 1, f"the totals are {totals}")

    def upgrade_vendor(self) -> None:
        fleet = self.fleet
        self.publish_day()
        fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if node.role == "witness"))
        for name in fleet.cluster.list_members("shard-0"):
            fleet.upgrade_nodes(name)
            self.merge("old")
        first, *others = fleet.cluster.list_members("model-log")
        fleet.upgrade_nodes(first)
        versions: dict[str, Version] = {first: "new"} | dict.fromkeys(others, "old")
        for version in VERSIONS:
            fleet.elect_leader("model-log", versions, version)
            self.merge("old")
        fleet.upgrade_nodes(*others)
        for command in ("model recover", "model verify 1", "fleet status"):
            fleet.run_operator("new", *command.split())
        self.merge("new")
        self.merge("old")
        for command in ("model list", "model show", "model verify", "stats export", "fleet status"):
            fleet.run_operator("old", *command.split())
        fleet.run_operator("old", "plan", "propose", "plan.toml")

    def upgrade_sites(self) -> None:
        fleet = self.fleet
        self.publish_day()
        first, second, third = fleet.cluster.list_members("site-0002-gate")
        versions: dict[str, Version] = {first: "new", second: "old", third: "old"}
        fleet.upgrade_nodes(first)
        for version in VERSIONS:
            fleet.elect_leader("site-0002-gate", versions, version)
            self.release("old", 2)
        fleet.upgrade_nodes(second)
        versions[second] = "new"
        for version in VERSIONS:
            fleet.elect_leader("site-0002-gate", versions, version)
            self.release("new", 2)
            self.pause_and_resume("new", "old", 2)
            fleet.run_as("new", "auditor", 2, "audit")
            error = fleet.run_as("new", "owner", 2, "policy", "activate-format", exit_code=2).get("error", {})
            fleet.check(
                error.get("code") == "upgrade-needed", f"beside an old replica, format 4 gave {error}"
            )
        fleet.upgrade_nodes(*fleet.cluster.list_members("site-0000-gate"))
        self.release("new", 0)
        self.pause_and_resume("new", "old", 0)
        fleet.run_as("new", "owner", 0, "roster", "revoke-certificate", "owner")
        for site in (0, 1):
            fleet.run_as("new", "owner", site, "site", "doctor")
            fleet.run_as("new", "auditor", site, "audit")
            fleet.run_as("new", "auditor", site, "model", "pull", "--output", "model")

    def pause_and_resume(self, pause_version: Version, resume_version: Version, site: int) -> None:
        self.fleet.run_as(pause_version, "owner", site, "policy", "pause")
        self.fleet.release("old", site, 14, exit_code=3)
        self.fleet.run_as(resume_version, "owner", site, "policy", "resume")

    def check_released_clients(self, site: int) -> None:
        fleet = self.fleet
        self.release("old", site)
        self.pause_and_resume("old", "old", site)
        for command in ("policy show", "roster rotate-key replica --member 1", "site doctor"):
            fleet.run_as("old", "owner", site, *command.split())
        report = fleet.run_as("old", "auditor", site, "audit")
        fleet.check((report.get("state"), report.get("warnings")) == ("ok", []), f"{report.get('warnings')}")
        result = fleet.run_as("old", "auditor", site, "model", "pull", "--output", "model")
        fleet.check(result.get("version") == max(self.model_digests), f"site {site} pulled {result}")

    def use_new_features(self) -> None:
        fleet = self.fleet
        self.publish_day()
        fleet.run_operator(
            "new", "model", "publish", "model", "--parent", max(self.model_digests), "--label", "own"
        )
        fleet.run_as("old", "auditor", 1, "model", "pull", "--output", "model")
        # A pending proposal must not disturb any site.
        addresses = ",".join(f"127.0.0.1:{port}" for port in allocate_ports(4))
        fleet.run_operator("new", "vendor", "add-witness-group", addresses)
        for site in SITES:
            fleet.run_operator("new", "vendor", "propose", "--site", f"site-{site:04}", "--witness-group", 1)
            for version in VERSIONS:
                fleet.run_as(version, "owner", site, "policy", "show")
        fleet.run_as("new", "owner", 0, "policy", "set-budget", "--lifetime-epsilon", 50)
        fleet.run_as("old", "auditor", 0, "audit")
        self.release("old", 0)
        self.merge("new")

    def activate_format(self, site: int) -> None:
        """The released programs then ask for an upgrade, and leave nothing that disturbs their successors."""
        fleet = self.fleet
        self.start_service("old", "watch", site)
        fleet.run_as("new", "owner", site, "policy", "activate-format")
        self.release("new", site)
        wait_until(lambda: "upgrade-needed" in (fleet.directory / f"watch-{site}.err").read_text())
        watch = self.processes[f"watch-{site}"]
        fleet.check(watch.poll() is None, "the old watch exited at format 4")
        watch.terminate()
        watch.wait()
        rows = fleet.run_as("new", "auditor", site, "audit", "--export", "format-4-bundle")["releases"]
        window = TODAY - datetime.timedelta(days=14)
        fleet.check_upgrade_needed("releaser", site, "release", "outcomes.jsonl", "--window", window)
        fleet.check_upgrade_needed("auditor", site, "audit")
        fleet.run_as("old", "owner", site, "policy", "pause")  # The released owner can still stop releases.
        fleet.release("new", site, 14, exit_code=3)
        fleet.run_as("old", "owner", site, "policy", "resume")
        trust_file = fleet.get_config("trust", site)
        fleet.run("old", "verify", "format-4-bundle", "--trust", trust_file, exit_code=2)
        fleet.run("new", "verify", "format-4-bundle", "--trust", trust_file)
        report = fleet.run_as("new", "auditor", site, "audit")
        fleet.check(len(report["releases"]) == len(rows), "the old releaser was charged in format 4")
        self.release("old", 1)
        self.merge("new")
        fleet.run_as("old", "auditor", 1, "audit")

    def stop_process(self, name: str) -> None:
        process = self.processes[name]
        self.fleet.check(process.poll() is None or name.startswith("load"), f"{name} exited early")
        process.terminate()
        process.wait()
        errors = (self.fleet.directory / f"{name}.err").read_text()
        for word in ("Traceback", "violation", "withheld", "upgrade-needed"):
            self.fleet.check(word not in errors, f"{name}.err has the word {word}")

    def wait_for_scheduled_days(self, site: int) -> None:
        def has_scheduled_days() -> bool:
            report = self.fleet.run_as("new", "auditor", site, "audit", "--query", "q0", exit_code=None)
            windows = {row["window"] for row in report["releases"] if row["delivery"] == "delivered"}
            return windows >= {day.name for day in (self.fleet.directory / "days").iterdir()}

        wait_until(has_scheduled_days)

    def upgrade_services(self, site: int) -> None:
        """Restart `audit --watch` and `releaser serve` with this version, on the released one's state."""
        self.wait_for_scheduled_days(site)
        for name in ("watch", "serve"):
            self.stop_process(f"{name}-{site}")
            self.start_service("new", name, site)
        self.publish_day()

    def stop_load(self) -> None:
        for site in SITES:
            self.wait_for_scheduled_days(site)
        for name in self.processes:
            self.stop_process(name)

    def check_history(self) -> None:
        fleet = self.fleet
        for version, (number, digest) in itertools.product(VERSIONS, self.model_digests.items()):
            recipe = fleet.run_operator(version, "model", "show", number).get("recipe") or {}
            # The old release can show a version of a newer algorithm, and cannot recompute it.
            is_newer = version == "old" and recipe.get("algorithm", 0) > RELEASED_MERGE_ALGORITHM
            if is_newer:
                error = fleet.run_operator(version, "model", "verify", number, exit_code=2).get("error", {})
                fleet.check(error.get("code") == "upgrade-needed", f"old verify of version {number}: {error}")
            result = fleet.run_operator(version, "model", "show" if is_newer else "verify", number)
            fleet.check(result.get("model_sha256") == digest, f"version {number} has another digest")
        for site in SITES:
            bundle = fleet.run("new", "verify", f"bundle-{site}", "--trust", fleet.get_config("trust", site))
            fleet.check(
                bundle["root_hash"] == self.stored_audits[site]["root_hash"], f"bundle-{site} differs"
            )
            for version in VERSIONS:
                self.check_releases(site, fleet.run_as(version, "auditor", site, "audit")["releases"])
        # A first audit reads every journal record, also those of the released replicas.
        for version, site in (("old", 2), ("new", 0)):
            shutil.rmtree(fleet.get_config("auditor", site).with_name("auditor") / "state")
            fleet.run_as(version, "auditor", site, "audit")

    def check_releases(self, site: int, rows: list[Any]) -> None:
        """Check that `rows` holds each stored and each acknowledged release once, at its index."""
        lines = (self.fleet.directory / f"load-{site}.out").read_text().splitlines()
        results = [json.loads(line) for line in lines]
        statuses = collections.Counter(result["status"] for result in results)
        print(f"site {site}: {dict(statuses)}, slowest {max(result['seconds'] for result in results):.1f} s")
        self.fleet.check(set(statuses) <= {"delivered", "refused"}, f"site {site} had {statuses}")
        indexes = {(row["window"], row["query"]): row["index"] for row in rows}
        self.fleet.check(len(indexes) == len(rows), f"site {site} logged a release twice")
        delivered = [result for result in results if result["status"] == "delivered"]
        for row in delivered + self.stored_audits[site]["releases"]:
            self.fleet.check(indexes.get((row["window"], row["query"])) == row["index"], f"{row} is lost")
