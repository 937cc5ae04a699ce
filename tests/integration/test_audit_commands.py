"""`audit`, `budget`, `verify` and `model pull`, through the command line, on a running cluster."""

import asyncio
import csv
import datetime
import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.audit.sources.journal_reader import JournalReader
from egressgate.audit.sources.model_reader import ModelReader
from egressgate.cli.main import run_command
from egressgate.ledger.chain import Trust
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import parse_note
from egressgate.tlog.policy import parse_policy
from egressgate.tlog.proof import parse_tlog_proof
from egressgate.transport.config import load_config
from tests.support.cluster import START_TIME, TODAY, run_cli, wait_until


@pytest.fixture(scope="module")
def audited(create_module_cluster):
    """A cluster whose first site has one merged and one unmerged night, and the releases' own replies."""
    cluster = create_module_cluster(site_count=2)
    releases = cluster.run_release(1)["releases"]
    cluster.run_release(1, site="site-0001")
    version = cluster.run_as("operator", "model", "merge", "--label", "=first")
    return cluster, releases + cluster.run_release(0)["releases"], version


def test_audit_and_budget_agree_with_what_was_released(audited):
    cluster, releases, _ = audited
    report, budget = cluster.run_as("auditor", "audit"), cluster.run_as("auditor", "budget")
    fields = ("index", "query", "payload_sha256", "rho")

    assert (report["ok"], report["state"], report["violations"], report["warnings"]) == (True, "ok", [], [])
    assert [[row[name] for name in fields] for row in report["releases"]] == [
        [row[name] for name in fields] for row in releases
    ]
    assert [row["model_version"] for row in report["releases"]] == [1, 1, None, None]
    assert all(row["delivered_at"] for row in report["releases"])
    assert report["periods"] == budget["periods"]
    assert budget["rho_cap"] - budget["rho_remaining"] == sum(row["rho"] for row in releases)
    assert report["journalled_request_count"] > 0


def test_text_report_fits_one_screen_and_filters_apply(audited):
    cluster, releases, _ = audited
    text = run_cli("audit", "--config", cluster.get_config("auditor")).stdout
    assert text.startswith("VERIFIED") and len(text.splitlines()) <= 24
    rows = cluster.run_as("auditor", "audit", "--since", TODAY, "--query", "tasks")["releases"]
    assert [row["index"] for row in rows] == [releases[2]["index"]]


def test_show_exports_the_bytes_and_a_standard_proof(audited, tmp_path):
    cluster, releases, _ = audited
    paths = {name: tmp_path / name for name in ("proof", "policy", "payload")}
    options = [text for name, path in paths.items() for text in (f"--{name}", path)]
    detail = cluster.run_as("auditor", "audit", "show", releases[1]["index"], *options)

    assert (detail["values"], detail["sigma"]) == (releases[1]["values"], releases[1]["sigma"])
    assert hashlib.sha256(paths["payload"].read_bytes()).hexdigest() == releases[1]["payload_sha256"]
    proof = parse_tlog_proof(paths["proof"].read_bytes())
    checkpoint = parse_policy(paths["policy"].read_bytes()).verify_checkpoint(
        parse_note(proof.checkpoint_note)
    )
    verify_inclusion(proof.index, checkpoint.size, hash_leaf(proof.extra), proof.hashes, checkpoint.root)
    assert (
        cluster.run_as("auditor", "audit", "show", 999, expected_exit_code=2)["error"]["code"] == "not-found"
    )


def test_exported_bundle_verifies_offline_and_names_no_other_site(audited, tmp_path):
    cluster, _, _ = audited
    bundle, table = tmp_path / "bundle.jsonl", tmp_path / "releases.csv"
    report = cluster.run_as("auditor", "audit", "--export", bundle, "--csv", table)
    verify = ("verify", bundle, "--json", "--trust")
    verified = run_cli(*verify, cluster.get_config("trust")).json

    assert all(verified[name] == report[name] for name in ("ok", "root_hash", "periods", "releases"))
    other = load_config(cluster.get_config("trust", "site-0001"), Trust).site
    assert not any(
        text in bundle.read_text() for text in ("site-0001", other.origin[-32:], other.owner_key[-40:])
    )
    with table.open(newline="") as file:
        assert [row["model_label"] for row in csv.DictReader(file)] == ["'=first", "'=first", "", ""]
    failure = run_cli(*verify, cluster.get_config("trust", "site-0001"), expected_exit_code=1).json
    assert failure["violations"][0]["check"] == "trust-anchor"


def test_model_pull_writes_the_merged_model(audited, tmp_path):
    cluster, _, version = audited
    cluster.run_as("auditor", "model", "pull", "--output", tmp_path / "model")
    assert hashlib.sha256((tmp_path / "model").read_bytes()).hexdigest() == version["model_sha256"]


def test_auditor_commands_import_neither_numpy_nor_pyarrow(audited, tmp_path):
    cluster, _, _ = audited
    config = ("--config", cluster.get_config("auditor"))
    for arguments in (
        ("audit", "--export", tmp_path / "bundle", "--html", tmp_path / "page", *config),
        ("verify", tmp_path / "bundle", "--trust", cluster.get_config("trust")),
        ("model", "pull", "--output", tmp_path / "model", *config),
    ):
        imports = run_cli(*arguments, env=os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}).stderr
        assert "msgspec" in imports and not re.search(r"\| +(numpy|pyarrow)\b", imports)


@pytest.mark.parametrize(
    "arguments",
    [
        ("--since", "today"),
        ("--inherited",),
        ("--metrics-listen", "127.0.0.1:0"),
        ("--csv", "absent/table.csv"),
    ],
)
def test_bad_option_is_exit_2(audited, arguments):
    assert not audited[0].run_as("auditor", "audit", *arguments, expected_exit_code=2)["ok"]


def test_concurrent_audits_during_releases_and_merges_all_pass_and_never_roll_back(cluster):
    def release_and_merge():
        for age_days in range(5):
            cluster.run_release(age_days)
            cluster.run_as("operator", "model", "merge", "--label", f"night-{age_days}")

    def audit_until_done():
        reports = [cluster.run_as("auditor", "audit")]
        while not writer.done():
            reports.append(cluster.run_as("auditor", "audit"))
        return [*reports, cluster.run_as("auditor", "audit")]

    with ThreadPoolExecutor(3) as pool:
        writer = pool.submit(release_and_merge)
        auditors = [pool.submit(audit_until_done) for _ in range(2)]
    writer.result()
    for reports in (auditor.result() for auditor in auditors):
        sizes = [report["tree_size"] for report in reports]
        assert sizes == sorted(sizes)
        assert [row["model_version"] for row in reports[-1]["releases"]] == [1, 1, 2, 2, 3, 3, 4, 4, 5, 5]


def test_audit_is_incomplete_without_a_quorum_and_keeps_its_copy_without_a_replica(cluster):
    cluster.run_release()
    leader = cluster.wait_for_leader("site-0000-gate").name
    cluster.kill_nodes(*(name for name in cluster.list_members("site-0000-gate") if name != leader))
    report = cluster.run_as("auditor", "audit", "--timeout", 10, expected_exit_code=75)
    assert (report["ok"], report["state"], len(report["releases"])) == (False, "lagging", 2)
    cluster.kill_nodes(leader)
    later = cluster.run_as("auditor", "audit", "--timeout", 10, expected_exit_code=75)
    assert (later["violations"], later["releases"]) == ([], report["releases"])


def test_audit_and_its_bundle_are_incomplete_while_the_model_log_is_down(cluster, tmp_path):
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    cluster.kill_nodes(*cluster.list_members("model-log"))
    bundle = tmp_path / "bundle"
    report = cluster.run_as("auditor", "audit", "--timeout", 10, "--export", bundle, expected_exit_code=75)
    verified = run_cli(
        "verify", bundle, "--trust", cluster.get_config("trust"), "--json", expected_exit_code=75
    )
    for result in (report, verified.json):
        assert (result["verdict"], [row["usage"] for row in result["releases"]]) == (
            "incomplete",
            ["unknown"] * 2,
        )


def test_timeout_interrupts_an_audit_whose_requests_each_finish_in_time(
    audited, monkeypatch, capsys, tmp_path
):
    async def read_forever(*_, **__):
        await asyncio.Event().wait()

    monkeypatch.setattr(JournalReader, "reconcile_journals", read_forever)
    # Both `cross_check` and a pull call it. The pull's concurrent download is not blocked.
    monkeypatch.setattr(ModelReader, "check_witnesses", read_forever)
    pull_command = ["model", "pull", "--output", str(tmp_path / "model.safetensors")]
    config = ["--config", str(audited[0].get_config("auditor")), "--timeout", "1", "--json"]
    for command in (["audit"], ["budget"], ["audit", "show", "3"], pull_command):
        assert run_command(command + config) == 75
        assert json.loads(capsys.readouterr().out)["ok"] is False
    assert not list(tmp_path.iterdir())


def test_paused_witness_and_replica_leave_time_to_finish_within_the_timeout(cluster):
    cluster.run_release()
    witness = next(node.name for node in cluster.nodes if node.role == "witness")
    follower = next(node.name for node in cluster.get_status() if node.role == "gate" and not node.is_leader)
    for name in (witness, follower):
        cluster.signal_node(name, signal.SIGSTOP)
    # Three requests go unanswered in sequence, and each would take 3 s without `--timeout`.
    report = cluster.run_as("auditor", "audit", "--timeout", 8)
    assert len(report["releases"]) == 2
    assert {"witness-report", "journal-unavailable"} <= {finding["check"] for finding in report["warnings"]}


def test_release_has_no_receipt_until_the_shard_returns(cluster):
    shard_nodes = cluster.list_members("shard-0")
    cluster.kill_nodes(*shard_nodes)
    wait_until(
        lambda: (
            cluster.run_release(0, "--timeout", 2, expected_exit_code=75)["releases"][-1]["status"]
            == "logged"
        )
    )
    report = cluster.run_as("auditor", "audit", "--timeout", 10, expected_exit_code=75)
    assert report["state"] == "lagging"
    assert {row["delivery"] for row in report["releases"]} <= {"no-receipt", "sent"}
    cluster.start_nodes(shard_nodes)
    cluster.run_release()
    assert {row["delivery"] for row in cluster.run_as("auditor", "audit")["releases"]} == {"delivered"}


def test_watch_serves_metrics_reloads_on_sighup_and_prints_one_report_when_stopped(cluster):
    command = [sys.executable, "-m", "egressgate", "audit", "--watch", "--json", "--interval", "0.1"]
    command += ["--metrics-listen", "127.0.0.1:0", "--config", cluster.get_config("auditor")]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            url = f"http://127.0.0.1:{process.stderr.readline().split()[-1]}/metrics"

            def has_metrics(*samples):
                with opener.open(url, timeout=30) as response:
                    lines = response.read().decode().splitlines()
                return all(f"egressgate_audit_{sample}" in lines for sample in samples)

            wait_until(lambda: has_metrics("state_ok 1.0", "releases_total 0.0"))
            process.send_signal(signal.SIGHUP)
            assert "reloaded certificates\n" in process.stderr
            cluster.run_release()
            wait_until(lambda: has_metrics("state_ok 1.0", "releases_total 2.0", "undelivered_releases 0.0"))
        finally:
            process.send_signal(signal.SIGTERM)
        stdout, _ = process.communicate(timeout=60)
    assert (process.returncode, len(json.loads(stdout)["releases"])) == (0, 2)


def test_report_of_a_quiet_site_is_dated_by_the_witnesses_current_time(cluster):
    cluster.set_clock(START_TIME + datetime.timedelta(days=3))
    assert cluster.run_as("auditor", "audit")["witnessed_at"].startswith("2030-02-18")


def test_budget_of_an_ended_period_is_not_offered_for_more_runs(cluster):
    cluster.run_release()
    command = ("budget", "--config", cluster.get_config("auditor"))
    assert "more runs" in run_cli(*command).stdout
    cluster.set_clock(START_TIME + datetime.timedelta(days=60))
    assert "more runs" not in (text := run_cli(*command).stdout) and "has ended" in text


def test_pull_before_the_first_merge_says_that_there_is_no_model(cluster, tmp_path):
    result = cluster.run_as("auditor", "model", "pull", "--output", tmp_path / "model", expected_exit_code=2)
    assert "has not merged one yet" in result["error"]["message"]


def test_override_is_flagged_and_its_traffic_is_justified(cluster):
    cluster.run_release()
    editor = RosterEditor(cluster.get_config("owner"))
    editor.set_witnesses(editor.get_chain().roster.witnesses, 4, is_override=True)
    report = cluster.run_as("auditor", "audit")
    assert [finding["check"] for finding in report["warnings"]] == ["roster-override"]
