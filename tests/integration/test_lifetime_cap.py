"""The lifetime cap, the activation of its format, and the confirmation of a weaker policy."""

import datetime
import os
import pty
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from egressgate.owner.client import Owner
from egressgate.privacy.accounting import compute_rho_cap
from tests.integration.test_recovery import lose_undelivered_entries
from tests.support.cluster import SITE, START_TIME, RunningCluster, run_cli, wait_until
from tests.support.forks import pass_mirror_check

CreateCluster = Callable[..., RunningCluster]
PLAN = """
privacy_unit = "{}"
query = [
  {{ name = "tasks", kind = "count", clip_norm = 1.0 }},
  {{ name = "u", kind = "vector_sum", column = "u", dimension = {}, denominator = "tasks", clip_norm = 1 }},
]
"""


def run_policy(cluster: RunningCluster, *arguments: object, expected_exit_code: int = 0) -> Any:
    return cluster.run_as("owner", "policy", *arguments, expected_exit_code=expected_exit_code)


def release_after(cluster: RunningCluster, day_count: int, expected_exit_code: int = 0) -> Any:
    cluster.set_clock(START_TIME + datetime.timedelta(days=day_count))
    return cluster.run_release(-day_count, expected_exit_code=expected_exit_code)["releases"]


def test_cap_holds_across_periods_and_audits_show_it(create_cluster: CreateCluster) -> None:
    cluster = create_cluster(epsilon="8", runs_per_period=1)
    cluster.run_release()
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 7, expected_exit_code=3)
    assert run_policy(cluster, "show")["lifetime_cap"] is None
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 11, "--lookback-days", 30)
    assert run_policy(cluster, "show")["log_format"] == 4
    assert run_policy(cluster, "activate-format")["index"] is None

    releases = release_after(cluster, 90, expected_exit_code=3)
    assert [each["status"] for each in releases] == ["delivered", "refused"]
    assert "lifetime cap" in releases[1]["reason"]
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 3
    report = cluster.run_as("auditor", "audit")
    assert report["lifetime"]["epsilon"] <= report["lifetime"]["cap_epsilon"] == 11
    assert report["budget"]["rho_remaining"] == report["lifetime"]["rho_remaining"] < releases[0]["rho"]
    shown, explained = (
        run_cli(*command, "--config", cluster.get_config("owner")).stdout
        for command in (("policy", "show"), ("plan", "explain"))
    )
    assert "Lifetime     epsilon 11" in shown and "releasing" not in shown
    assert "State        exhausted: the lifetime cap has no room for a full run, and never renews" in shown
    assert "periods add up to epsilon 11." in explained and "leaves 0 full runs" in explained
    assert cluster.read_metrics(cluster.wait_for_leader(f"{SITE}-gate").name)["is_lifetime_cap_spent"] == 1

    run_policy(cluster, "set-budget", "--lifetime-epsilon", 13, expected_exit_code=2)
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 13, "--yes")
    release_after(cluster, 90)
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 100, "--yes")
    assert run_policy(cluster, "show")["exhausted_cap"] == "period"
    cluster.set_clock(START_TIME + datetime.timedelta(days=180))
    assert run_policy(cluster, "show")["exhausted_cap"] is None


@pytest.mark.parametrize("is_cap_first", [True, False], ids=["cap-then-recovery", "recovery-then-cap"])
def test_successor_counts_the_forfeited_period(create_cluster: CreateCluster, is_cap_first: bool) -> None:
    cluster = create_cluster(epsilon="8", runs_per_period=1)
    if is_cap_first:
        run_policy(cluster, "set-budget", "--lifetime-epsilon", 11)
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    cluster.run_release(0, "--timeout", 2, expected_exit_code=75)
    lose_undelivered_entries(cluster)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    if not is_cap_first:
        run_policy(cluster, "set-budget", "--lifetime-epsilon", 11)
    run_policy(cluster, "resume")

    assert [each["status"] for each in release_after(cluster, 90, 3)] == ["delivered", "refused"]
    report, policy = cluster.run_as("auditor", "audit"), run_policy(cluster, "show")
    assert policy["lifetime_cap"]["earlier_rho"] == report["periods"][0]["rho_cap"]
    assert "lifetime-understated" not in [finding["check"] for finding in report["warnings"]]


def test_first_cap_is_refused_while_nothing_bounds_the_lost_spend(cluster: RunningCluster) -> None:
    cluster.run_release()
    names = [*cluster.list_members(f"{SITE}-gate"), *cluster.list_members("shard-0")]
    cluster.erase_disks(*names)
    cluster.start_nodes(names)
    origin = cluster.run_as("owner", "gate", "recover")["successor"]["origin"]
    assert f"log {origin}+" in cluster.get_config("owner").with_name("tlog-policy.txt").read_text()
    refusal = run_policy(cluster, "set-budget", "--lifetime-epsilon", 16, expected_exit_code=3)
    assert "nothing bounds its spend" in refusal["error"]["message"]


def test_first_cap_counts_a_budget_that_was_lost_with_its_entries(create_cluster: CreateCluster) -> None:
    cluster = create_cluster(epsilon="1")
    cluster.run_release(1)
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    run_policy(cluster, "set-budget", "--epsilon", 8, "--yes")
    run_policy(cluster, "set-budget", "--epsilon", 1)
    lose_undelivered_entries(cluster)
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 16)
    assert run_policy(cluster, "show")["lifetime_cap"]["earlier_rho"] == compute_rho_cap("8", "1e-6")


def test_successor_of_a_log_that_diverged_across_periods_counts_each_of_them(
    create_cluster: CreateCluster, tmp_path: Path
) -> None:
    cluster = create_cluster(epsilon="8", runs_per_period=1)
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 100)
    gates, shards = cluster.list_members(f"{SITE}-gate"), cluster.list_members("shard-0")
    witnesses = [node.name for node in cluster.nodes if node.role == "witness"]
    directories = {
        node.name: cluster.directory / node.data_directory for node in cluster.topology.select_by_name(gates)
    }
    cluster.kill_nodes(*gates)
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    cluster.start_nodes(gates)
    cluster.run_release()

    cluster.kill_nodes(*shards)
    cluster.erase_disks(*gates, *witnesses)
    for name, directory in directories.items():
        shutil.copytree(tmp_path / name, directory)
    cluster.start_nodes([*witnesses, *gates])
    # An emptied witness learns the log only while the shard answers.
    pass_mirror_check(
        cluster, shards, lambda: Owner(cluster.get_config("owner")).pause_releases().acknowledgement
    )
    cluster.set_clock(START_TIME + datetime.timedelta(days=90))
    for command in ("pause", "resume"):
        run_policy(cluster, command)
    assert run_policy(cluster, "show")["period"]["start"].startswith("2030-04-01")
    cluster.start_nodes(shards)
    wait_until(lambda: run_policy(cluster, "show")["halt_reason"])
    assert cluster.run_as("owner", "gate", "recover")["successor"] is not None

    report, policy = cluster.run_as("auditor", "audit", expected_exit_code=1), run_policy(cluster, "show")
    assert "fork" in [finding["check"] for finding in report["violations"]]
    # Each of the two branches counts both periods.
    assert policy["lifetime_cap"]["earlier_rho"] == 4 * report["periods"][0]["rho_cap"]
    assert (
        report["lifetime"]["rho"] == 2 * report["periods"][0]["rho_cap"]
        and report["lifetime"]["is_lower_bound"]
    )
    run_policy(cluster, "set-budget", "--lifetime-epsilon", 90)
    assert run_policy(cluster, "show")["lifetime_cap"] == policy["lifetime_cap"] | {"epsilon": "90"}
    assert "lifetime-understated" not in [finding["check"] for finding in report["warnings"]]

    # The auditor holds only one branch, so no count of releases is exact.
    assert run_policy(cluster, "withdraw", "--all")["matched_count"] is None
    options = ("--confirm", SITE, "--export", tmp_path / "final", "--config", cluster.get_config("owner"))
    assert "closed after at least" in run_cli("site", "close", *options, expected_exit_code=1).stdout


def test_weaker_policy_needs_confirmation(create_cluster: CreateCluster, tmp_path: Path) -> None:
    cluster = create_cluster(epsilon="8")
    (tmp_path / "large.toml").write_text(PLAN.format("contract_id", 100))
    (tmp_path / "unit.toml").write_text(PLAN.format("task_id", 1))
    before = run_policy(cluster, "show")
    for arguments, expected_text in (
        (("set-budget", "--epsilon", 9), "to epsilon 9 at"),
        (("set-budget", "--period", "week"), "each week (epsilon 111 a year)"),
        (("set-budget", "--runs-per-period", 1000), "byte cap rises"),
        (("approve-plan", tmp_path / "large.toml"), "byte cap rises"),
        (("approve-plan", tmp_path / "unit.toml"), "to 'task_id'"),
    ):
        message = run_policy(cluster, *arguments, expected_exit_code=2)["error"]["message"]
        assert expected_text in message and "--yes" in message
    assert run_policy(cluster, "show") == before

    run_policy(cluster, "set-budget", "--payload-cap-bytes", 10**9, "--yes")
    cluster.run_as("operator", "plan", "propose", tmp_path / "large.toml")
    review = run_policy(cluster, "review-proposal")
    assert review["proposal"]["signal_size_bytes"] == 90 * 808
    assert [text.split(" from ")[0] for text in review["weakenings"]] == ["The planned runs grow"]
    run_policy(cluster, "approve-plan", "--proposal", review["proposal"]["plan_sha256"], "--yes")

    command = [sys.executable, "-m", "egressgate", "policy", "set-budget", "--epsilon", "9"]
    for answer, expected_epsilon in ((b"no\n", "8"), (b"yes\n", "9")):
        primary_fd, terminal_fd = pty.openpty()
        os.write(primary_fd, answer)
        subprocess.run([*command, "--config", cluster.get_config("owner")], stdin=terminal_fd, timeout=60)
        os.close(primary_fd)
        os.close(terminal_fd)
        assert run_policy(cluster, "show")["budget"]["epsilon"] == expected_epsilon
