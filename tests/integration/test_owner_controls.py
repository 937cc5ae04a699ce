"""The owner's commands, against a running gate."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

import pytest
from typer.testing import CliRunner

from egressgate.cli.policy import app as policy_app
from egressgate.errors import ConflictError
from egressgate.ledger.chain import Trust, TrustAnchor
from egressgate.owner.client import Owner
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.sending.pause_record import get_pause_file, read_pause
from egressgate.transport.config import load_config
from tests.support.cluster import run_cli

NEW_PLAN = """
privacy_unit = "contract_id"

[[query]]
name = "rejected"
kind = "count"
where = { verdict = ["rejected"] }
clip_norm = 2.0
"""


@pytest.fixture
def plan_file(tmp_path):
    (tmp_path / "plan.toml").write_text(NEW_PLAN)
    return tmp_path / "plan.toml"


def list_statuses(result):
    return [release["status"] for release in result["releases"]]


def test_pause_refuses_new_releases_but_not_retries(cluster):
    cluster.run_release()
    cluster.run_as("owner", "policy", "pause")
    assert cluster.run_as("owner", "policy", "show")["is_paused"]
    assert list_statuses(cluster.run_release(1, expected_exit_code=3)) == ["refused", "refused"]
    assert list_statuses(cluster.run_release()) == ["delivered", "delivered"]
    cluster.run_as("owner", "policy", "resume")
    assert list_statuses(cluster.run_release(1)) == ["delivered", "delivered"]


def test_budget_change_keeps_spend_and_other_settings(create_cluster):
    cluster = create_cluster(epsilon="8", runs_per_period=2)
    cluster.run_release()
    before = cluster.run_as("owner", "policy", "show")
    error = cluster.run_as("owner", "policy", "set-budget", "--epsilon", 1, expected_exit_code=3)["error"]
    assert "below spend" in error["message"]

    cluster.run_as("owner", "policy", "set-budget", "--epsilon", 9, "--yes")
    after = cluster.run_as("owner", "policy", "show")
    assert after["budget"] == before["budget"] | {"epsilon": "9"}
    assert after["period"]["rho_spent"] == before["period"]["rho_spent"] > 0
    assert after["period"]["rho_cap"] > before["period"]["rho_cap"]


def test_deferred_budget_is_reported_as_deferred(cluster):
    result = run_cli("policy", "set-budget", "--delta", "1e-7", "--config", cluster.get_config("owner"))
    assert "when the next period opens" in result.stdout
    assert cluster.run_as("owner", "policy", "show")["next_budget"]["delta"] == "1e-7"


def test_explained_noise_is_the_released_noise(create_cluster):
    cluster = create_cluster(epsilon="8")
    explained = cluster.run_as("owner", "plan", "explain")["queries"]
    released = cluster.run_release()["releases"]
    assert [(row["rho"], row["sigma"]) for row in explained] == [
        (row["rho"], row["sigma"]) for row in released
    ]


def test_plan_file_may_be_an_option_but_only_one_is_accepted(cluster, plan_file):
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--plan", plan_file, expected_exit_code=2)
    cluster.run_as("owner", "policy", "approve-plan", "--plan", plan_file)
    assert cluster.run_as("owner", "plan", "diff", plan_file)["changes"] == []


def test_wait_for_another_owner_command_counts_toward_the_timeout(cluster, monkeypatch):
    @contextlib.contextmanager
    def hold_lock_after_delay(*_):
        time.sleep(0.5)
        yield

    async def get_remaining_seconds(session):
        return session.deadline - asyncio.get_running_loop().time()

    monkeypatch.setattr("egressgate.owner.client.hold_lock", hold_lock_after_delay)
    owner = Owner(cluster.get_config("owner"), 10)
    assert owner.run_operation(get_remaining_seconds) < 9.51
    owner.share_timeout().run_operation(get_remaining_seconds)
    assert owner.run_operation(get_remaining_seconds) < 9.01


def test_configuration_of_another_role_names_the_expected_role(cluster):
    for role, command, expected_role in (
        ("auditor", ("policy", "show"), "owner"),
        ("owner", ("model", "list"), "operator"),
        ("operator", ("audit",), "auditor"),
    ):
        message = cluster.run_as(role, *command, expected_exit_code=2)["error"]["message"]
        assert f"expected {expected_role} settings" in message


def test_approved_plan_replaces_the_queries(cluster, plan_file):
    assert "tasks is removed." in cluster.run_as("owner", "plan", "diff", plan_file)["changes"]
    cluster.run_as("owner", "policy", "approve-plan", plan_file)
    assert cluster.run_as("owner", "plan", "diff", plan_file)["changes"] == []
    assert [release["query"] for release in cluster.run_release()["releases"]] == ["rejected"]


def test_proposal_has_no_effect_until_the_reviewed_one_is_approved(cluster, plan_file):
    cluster.run_as("owner", "policy", "review-proposal", expected_exit_code=2)
    cluster.run_as("operator", "plan", "propose", plan_file)
    reviewed = cluster.run_as("owner", "policy", "review-proposal")["proposal"]["plan_sha256"]
    assert len(cluster.run_release()["releases"]) == 2

    plan_file.write_text(NEW_PLAN.replace("2.0", "200.0"))
    cluster.run_as("operator", "plan", "propose", plan_file)
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", reviewed, expected_exit_code=2)
    newest = cluster.run_as("owner", "policy", "review-proposal")["proposal"]["plan_sha256"]
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", newest)
    assert cluster.run_as("owner", "policy", "show")["plan_sha256"] == newest != reviewed


def test_withdrawal_excludes_only_unmerged_releases(cluster):
    cluster.run_release(2)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    cluster.run_release(1)
    cluster.run_release(0)
    result = cluster.run_as("owner", "policy", "withdraw", "--to", "2030-02-14")
    assert (result["matched_count"], result["unknown_reason"]) == (4, None)
    assert [(row["window"], row["model_version"]) for row in result["merged_releases"]] == [
        ("2030-02-13", 1)
    ] * 2
    assert list_statuses(cluster.run_release(3, expected_exit_code=3)) == ["refused", "refused"]
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
    releases = cluster.run_as("auditor", "audit", "--query", "tasks")["releases"]
    outcomes = [(row["model_version"], row["exclusion_reason"]) for row in releases]
    assert outcomes == [(1, None), (None, "withdrawn"), (2, None)]


def test_planned_query_without_a_release_can_be_withdrawn(cluster):
    result = cluster.run_as("owner", "policy", "withdraw", "--query", "tasks")
    assert (result["first_window"], result["last_window"]) == (None, "2030-02-15")
    assert list_statuses(cluster.run_release(expected_exit_code=3)) == ["refused", "delivered"]


def test_stale_or_refused_budget_change_logs_nothing(cluster, monkeypatch):
    cluster.run_release()
    cluster.run_as("owner", "policy", "set-budget", "--lifetime-epsilon", 100_000)
    stale_policy = Owner(cluster.get_config("owner")).get_policy()
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", 40_000)
    options = ("--epsilon", 0.001, "--lifetime-epsilon", 500_000, "--yes")
    cluster.run_as("owner", "policy", "set-budget", *options, expected_exit_code=3)

    monkeypatch.setattr(Owner, "get_policy", lambda _: stale_policy)
    arguments = ["set-budget", "--epsilon", "70000", "--config", str(cluster.get_config("owner"))]
    assert isinstance(CliRunner().invoke(policy_app, arguments).exception, ConflictError)
    policy = cluster.run_as("owner", "policy", "show")
    assert (policy["budget"]["epsilon"], policy["lifetime_cap"]["epsilon"]) == ("40000", "100000")


def test_plan_that_was_compared_with_a_stale_policy_is_not_logged(cluster, plan_file, monkeypatch):
    stale_policy = Owner(cluster.get_config("owner")).get_policy()
    (other_file := plan_file.with_stem("other")).write_text(NEW_PLAN.replace("contract_id", "customer_id"))
    cluster.run_as("owner", "policy", "approve-plan", other_file, "--yes")
    expected = cluster.run_as("owner", "policy", "show")

    monkeypatch.setattr(Owner, "get_policy", lambda _: stale_policy)
    arguments = ["approve-plan", str(plan_file), "--config", str(cluster.get_config("owner"))]
    error = CliRunner().invoke(policy_app, arguments).exception
    assert isinstance(error, ConflictError) and "protected unit changes" in str(error)
    assert cluster.run_as("owner", "policy", "show") == expected


def test_repeated_release_returns_the_original_of_a_query_that_the_plan_dropped(cluster, plan_file):
    (original,) = cluster.run_release(0, "--query", "tasks")["releases"]
    cluster.run_as("owner", "policy", "approve-plan", plan_file)
    for options in ((), ("--query", "rejected")):
        repeated = cluster.run_release(0, "--query", "tasks", *options)["releases"][-1]
        assert repeated == original | {"duplicate": True}
    cluster.run_release(1, "--query", "tasks", expected_exit_code=2)


def test_releaser_stores_a_pause_until_it_sees_the_resume(cluster):
    cluster.run_as("owner", "policy", "pause")
    cluster.run_release(expected_exit_code=3)
    config = load_config(cluster.get_config("releaser"), ReleaserConfig)
    anchor = load_config(config.trust_file, Trust).site
    assert read_pause(path := get_pause_file(config.tls, anchor)).is_paused
    assert read_pause(get_pause_file(config.tls, TrustAnchor("other-site", anchor.owner_key))) is None
    cluster.run_as("owner", "policy", "resume")
    cluster.run_release()
    assert not path.exists()


def test_withdrawal_is_unfinished_until_the_model_log_holds_it(cluster, tmp_path):
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    hidden_file = cluster.get_config("auditor").rename(tmp_path / "auditor.toml")
    error = cluster.run_as("owner", "policy", "withdraw", "--all", expected_exit_code=75)["error"]
    assert "auditor.toml" in error["message"]
    assert list_statuses(cluster.run_release(1, expected_exit_code=3)) == ["refused", "refused"]
    hidden_file.rename(cluster.get_config("auditor"))

    cluster.kill_nodes(*cluster.list_members("model-log"))
    error = cluster.run_as("owner", "policy", "withdraw", "--all", "--timeout", 10, expected_exit_code=75)[
        "error"
    ]
    assert "the model log has not confirmed it" in error["message"] and "--to 2030-02-15" in error["message"]
    cluster.start_nodes(cluster.list_members("model-log"))
    result = cluster.run_as("owner", "policy", "withdraw", "--to", "2030-02-15")
    assert (result["matched_count"], len(result["merged_releases"])) == (2, 2)

    (cluster.get_config("auditor").parent / "auditor" / "auditor.key").unlink()  # The audit now fails.
    text = run_cli("policy", "withdraw", "--all", "--config", cluster.get_config("owner")).stdout
    assert "already merged is unknown" in text and "None of them" not in text


def test_close_is_unfinished_and_writes_no_bundle_while_a_receipt_is_outstanding(cluster, tmp_path):
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    cluster.run_release(0, "--timeout", 2, expected_exit_code=75)
    arguments = ("site", "close", "--export", tmp_path / "final", "--confirm", "site-0000")
    cluster.run_as("owner", *arguments, "--timeout", 3, expected_exit_code=75)
    assert not (tmp_path / "final").exists()


def test_closed_site_has_a_final_bundle_and_never_releases_again(cluster, tmp_path):
    cluster.run_release(1)
    arguments = ("site", "close", "--export", tmp_path / "final", "--confirm")
    cluster.run_as("owner", *arguments, "another-site", expected_exit_code=2)
    cluster.run_release()
    for _ in range(2):
        cluster.run_as("owner", *arguments, "site-0000")

    report = run_cli("verify", tmp_path / "final", "--trust", cluster.get_config("trust"), "--json").json
    assert report["budget"]["is_closed"] and len(report["releases"]) == 4
    cluster.run_as("owner", "policy", "resume", expected_exit_code=3)
    cluster.run_release(2, expected_exit_code=3)
    cluster.run_as("owner", "policy", "withdraw", "--all")


def test_offline_key_signs_commands_and_rosters(cluster, tmp_path):
    owner_directory = cluster.get_config("owner").parent / "owner"
    key = run_cli("policy", "create-key", tmp_path / "offline.key").stdout.strip()
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key)
    assert list((owner_directory / "keys").iterdir()) == []

    def sign_offline(arguments, key_file):
        error = cluster.run_as("owner", *arguments, expected_exit_code=2)["error"]
        assert error["code"] == "signature-needed"
        (statement_file,) = [Path(word.rstrip(";")) for word in error["message"].split() if ".txt" in word]
        run_cli("policy", "sign", shutil.copy(statement_file, tmp_path), "--key", key_file)
        return Path(shutil.copy(tmp_path / f"{statement_file.stem}.sig", statement_file.parent))

    run_cli("policy", "create-key", tmp_path / "wrong.key")
    signature_file = sign_offline(("policy", "pause"), tmp_path / "wrong.key")
    error = cluster.run_as("owner", "policy", "pause", expected_exit_code=2)["error"]
    assert "not the owner's signature" in error["message"]
    signature_file.unlink()
    for arguments in (("policy", "pause"), ("roster", "rotate-key", "log")):
        sign_offline(arguments, tmp_path / "offline.key")
        cluster.run_as("owner", *arguments)
    report = cluster.run_as("auditor", "audit")
    assert report["budget"]["is_paused"]
    assert [change["signer"] for change in report["policy_changes"][-2:]] == [key, key]


def test_doctor_passes_a_healthy_site_and_names_each_fault(cluster):
    diagnosis = cluster.run_as("owner", "site", "doctor")
    assert {check["status"] for check in diagnosis["checks"]} == {"ok"}
    assert len(diagnosis["allow_list"]) == 10
    replica, witness = cluster.get_node("site-0000-gate-1"), cluster.get_node("witness-3")
    run_cli("site", "doctor", "--config", replica.config_file)

    cluster.kill_nodes(replica.name, witness.name)
    cluster.wait_for_leader("site-0000-gate")
    (replica.config_file.parent / "tls" / "key.pem").chmod(0o644)
    diagnosis = cluster.run_as("owner", "site", "doctor", expected_exit_code=1)
    assert {check["subject"] for check in diagnosis["checks"] if check["status"] == "failed"} == {
        replica.url,
        witness.url,
        str(replica.config_file.parent / "tls" / "certificate.pem"),
    }
