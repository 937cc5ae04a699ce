"""Commands and reports while a budget or a plan is pending for the next period."""

import datetime
import re
from pathlib import Path
from unittest.mock import Mock

import pytest

from egressgate.owner import session
from egressgate.owner.budget_steps import LimitChange
from egressgate.owner.client import Owner
from tests.support.cluster import SITE, TODAY, run_cli

PLAN = 'privacy_unit = "{}"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1\n'
NEXT_PERIOD_TIME = datetime.datetime(2030, 4, 2, tzinfo=datetime.UTC)


def propose_plan(cluster, text, *options):
    (plan_file := cluster.directory / "proposal.toml").write_text(text)
    return cluster.run_as("operator", "plan", "propose", plan_file, *options)["plan_sha256"]


def read_guarantees(cluster):
    policy = cluster.run_as("owner", "policy", "show")
    budgets = (policy["budget"], policy["next_budget"])
    return [budget and (budget["epsilon"], budget["period_length"]) for budget in budgets]


def test_proposal_is_compared_with_the_last_approved_plan(cluster):
    def read_states():
        cluster.run_release(next(ages))  # Its receipt shows that the shard has each earlier command.
        (site,) = cluster.run_as("operator", "fleet", "proposals")["sites"]
        review = run_cli("policy", "review-proposal", "--config", cluster.get_config("owner")).stdout
        shown = cluster.run_as("owner", "policy", "show")["proposals"]
        audited = cluster.run_as("auditor", "audit")["proposals"]
        is_open = {"already approved" not in review, bool(shown), bool(audited)}
        return site["plan"], site["is_plan_deferred"], is_open

    ages, approval = iter(range(5)), ("policy", "approve-plan", "--proposal")
    fleet_sha256 = propose_plan(cluster, PLAN.format("contract_id"))
    cluster.run_as("owner", *approval, fleet_sha256)
    assert read_states() == ("accepted", False, {False})

    cluster.run_as("owner", *approval, propose_plan(cluster, PLAN.format("verdict"), "--site", SITE), "--yes")
    assert read_states() == ("accepted", True, {False})

    propose_plan(cluster, PLAN.format("contract_id"))
    assert read_states() == ("pending", False, {True})
    error = cluster.run_as("owner", *approval, fleet_sha256, expected_exit_code=2)["error"]
    assert "next period's protected unit changes from 'verdict'" in error["message"]
    cluster.run_as("owner", *approval, fleet_sha256, "--yes")
    assert read_states() == ("accepted", False, {False})


def test_change_is_judged_at_the_gates_time(create_cluster, tmp_path):
    cluster = create_cluster(epsilon="2")
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", 8, "--period", "month", "--yes")
    config_file, clock_file = cluster.get_config("owner"), tmp_path / "clock"
    config_text = config_file.read_text()
    (old_name,) = re.findall(r'clock_file = "(.*)"', config_text)
    offset_seconds = float((config_file.parent / old_name).read_text())
    clock_file.write_text(str(offset_seconds + 60 * 86_400))
    config_file.write_text(config_text.replace(old_name, str(clock_file)))
    cluster.run_as("owner", "policy", "set-budget", "--period", "quarter", expected_exit_code=2)
    assert cluster.run_as("owner", "plan", "explain")["budget"]["epsilon"] == "2"

    clock_file.write_text(str(offset_seconds))
    cluster.set_clock(NEXT_PERIOD_TIME)
    assert cluster.run_as("owner", "plan", "explain")["budget"]["epsilon"] == "8"
    assert read_guarantees(cluster) == [("8", "month"), None]


def test_dry_run_is_judged_at_the_gates_time(cluster, tmp_path):
    config_file, clock_file = cluster.get_config("releaser"), tmp_path / "clock"
    config_text = config_file.read_text()
    (old_name,) = re.findall(r'clock_file = "(.*)"', config_text)
    clock_file.write_text(str(float((config_file.parent / old_name).read_text()) + 60 * 86_400))
    config_file.write_text(config_text.replace(old_name, str(clock_file)))
    cluster.run_release(2, "--dry-run")
    assert "after today" in str(cluster.run_release(-40, "--dry-run", expected_exit_code=2))


def test_offline_key_lowers_the_present_and_the_pending_epsilon(create_cluster, tmp_path):
    cluster = create_cluster(epsilon="8")
    cluster.run_as("owner", "policy", "set-budget", "--period", "month", "--yes")
    key = run_cli("policy", "create-key", key_file := tmp_path / "offline.key").stdout.strip()
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key)
    arguments = ("policy", "set-budget", "--epsilon", 2, "--lifetime-epsilon", 30)
    for unsigned_count in (3, 2, 1):
        message = cluster.run_as("owner", *arguments, expected_exit_code=2)["error"]["message"]
        statement_files = [Path(word.rstrip(";")) for word in message.split() if ".txt" in word]
        assert len(statement_files) == unsigned_count
        assert read_guarantees(cluster) == [("8", "quarter"), ("8", "month")]
        run_cli("policy", "sign", statement_files[0], "--key", key_file)
    cluster.run_as("owner", *arguments)
    assert read_guarantees(cluster) == [("2", "quarter"), ("2", "month")]
    changes = cluster.run_as("auditor", "audit")["policy_changes"][-3:]
    assert [(each["type"], each["weakenings"]) for each in changes] == [
        ("set-lifetime-cap", []),
        ("set-budget", []),
        ("set-budget", []),
    ]


def test_interrupted_change_keeps_the_pending_budget(create_cluster, monkeypatch):
    cluster = create_cluster(epsilon="8")
    cluster.run_as("owner", "policy", "set-budget", "--period", "month", "--yes")

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(session, "verify_acknowledgement", Mock(side_effect=KeyboardInterrupt))
        Owner(cluster.get_config("owner")).change_limits(LimitChange({"epsilon": "2"}))
    assert read_guarantees(cluster) == [("2", "quarter"), ("2", "month")]
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", 2)
    cluster.set_clock(NEXT_PERIOD_TIME)
    assert read_guarantees(cluster) == [("2", "month"), None]


def test_smaller_plan_releases_after_the_bytes_of_a_larger_one(cluster, tmp_path):
    vector = '[[query]]\nname = "update"\nkind = "vector_sum"\ncolumn = "update"\ndimension = 1000\n'
    digest = propose_plan(
        cluster, PLAN.format("contract_id") + vector + 'clip_norm = 1\ndenominator = "tasks"'
    )
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", digest, "--yes")
    (outcomes := tmp_path / "rows.jsonl").write_text(f'{{"contract_id": "a", "update": {[0.001] * 1000}}}\n')
    cluster.run_as("releaser", "release", outcomes, "--window", TODAY)
    cluster.run_as("owner", "policy", "approve-plan", "--proposal", digest, "--except", "update")
    assert [each["status"] for each in cluster.run_release(1)["releases"]] == ["delivered"]


def test_review_states_the_byte_cap_that_the_approval_gives(cluster, tmp_path):
    small_plan = PLAN.format("contract_id")
    vector = '[[query]]\nname = "update"\nkind = "vector_sum"\ncolumn = "update"\nclip_norm = 1\ndimension = '
    propose_plan(cluster, f"{small_plan}{vector}1000")
    cluster.run_as(
        "owner", "policy", "approve-plan", plan_file := cluster.directory / "proposal.toml", "--yes"
    )
    (outcomes := tmp_path / "rows.jsonl").write_text(f'{{"contract_id": "a", "update": {[0.001] * 1000}}}\n')
    cluster.run_as("releaser", "release", outcomes, "--window", TODAY)
    for plan_text, run_size_bytes in ((small_plan, 8008), (f"{small_plan}{vector}5000", 40_008)):
        propose_plan(cluster, plan_text)
        review = cluster.run_as("owner", "policy", "review-proposal")["proposal"]
        assert review == cluster.run_as("owner", "plan", "explain", plan_file)
        cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
        cap_bytes = cluster.run_as("auditor", "audit")["budget"]["payload_cap_bytes"]
        assert review["payload_cap_bytes"] == cap_bytes == 2 * 90 * run_size_bytes
