"""An upgraded vendor enrols a site of each version. Their nodes need a cluster with the real clock."""

import contextlib
import datetime
import tempfile
import tomllib

from egressgate.cluster.ports import allocate_ports
from tests.upgrade.fleet import OUTCOMES, PLAN, VERSIONS, Fleet, Version

LOG_FORMATS: dict[Version, int] = {"old": 3, "new": 4}


def check_new_site(fleet: Fleet) -> None:
    fleet.directory.mkdir(parents=True)
    (fleet.directory / "plan.toml").write_text(PLAN)
    (fleet.directory / "outcomes.jsonl").write_text(OUTCOMES)
    with contextlib.ExitStack() as stack:
        fleet.run("old", "cluster", "up", "--dir", ".", "--sites", 1, "--plan", "plan.toml")
        stack.callback(fleet.cluster.stop_nodes)
        fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if not node.site))
        for version in VERSIONS:
            _start_site(fleet, version, stack)
        # The released command line also reads the releases of a log of format 4.
        for age_days, operator_version in enumerate(("new", "old"), 1):
            _merge_window(fleet, operator_version, age_days)


def _merge_window(fleet: Fleet, operator_version: Version, age_days: int) -> None:
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=age_days)
    arguments = ("outcomes.jsonl", "--window", window, "--query", "tasks", "--query", "update")
    for version in VERSIONS:
        fleet.run(version, "release", *arguments, "--config", f"{version}/releaser.toml")
    fleet.run_operator(operator_version, "fleet", "status")
    merge = fleet.run_operator(operator_version, "model", "merge", "--label", operator_version)
    fleet.check(merge.get("release_count") == 2 * len(VERSIONS), f"the {operator_version} merge gave {merge}")
    for version in VERSIONS:
        fleet.run_operator(version, "model", "verify")
        config = ("--config", f"{version}/auditor.toml")
        fleet.run(version, "model", "pull", "--output", "model", *config)
        report = fleet.run(version, "audit", *config)
        findings = report["warnings"], {row["usage"] for row in report["releases"]}
        fleet.check(findings == ([], {"merged"}), f"the audit of the {version} site has {findings}")


def _start_site(fleet: Fleet, version: Version, stack: contextlib.ExitStack) -> None:
    """Join with the name and the directory `version`, and start the replicas."""
    vendor_key = tomllib.loads(fleet.get_config("operator", 0).read_text())["vendor_key"]
    replicas = ",".join(f"127.0.0.1:{port}" for port in allocate_ports(3))
    runtime_root = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    addresses = ("--replicas", replicas, "--runtime-root", runtime_root)
    fleet.run(version, "site", "init", "--dir", version, "--name", version, *addresses)
    fleet.run_operator("new", "vendor", "enrol", f"{version}/enrolment-request.json", "--output", "reply")
    options = ("--dir", version, "--vendor-key", vendor_key, "--plan", "plan.toml")
    fleet.run(version, "site", "join", "reply", *options)
    for index in range(3):
        arguments = ("-m", "egressgate", "gate", "serve", "--config", f"{version}/gate-{index}/node.toml")
        process = stack.enter_context(fleet.start_process(version, f"{version}-gate-{index}", *arguments))
        stack.callback(process.terminate)
    log_format = fleet.run(version, "policy", "show", "--config", f"{version}/owner.toml").get("log_format")
    fleet.check(log_format == LOG_FORMATS[version], f"the {version} site has log format {log_format}")
