"""The vendor proposes a plan to some sites first, and owners approve it with exceptions."""

import asyncio
import math
import shutil
from pathlib import Path

import pytest

from egressgate.aggregator import propose_plan, run_operation
from egressgate.aggregator.config import OperatorConfig
from egressgate.errors import InputError
from egressgate.privacy.plan import parse_plan_toml
from egressgate.provision.vendor import load_vendor_key
from egressgate.transport.config import load_config
from tests.support.cluster import SITE, TODAY, run_cli, wait_until

SECOND_SITE = "site-0001"
COUNT_QUERY = '[[query]]\nname = "{}"\nkind = "count"\nclip_norm = {}\n'
PLAN_TEXT = f"""privacy_unit = "contract_id"
{COUNT_QUERY.format("tasks", 1)}
[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = 2
clip_norm = 1
denominator = "tasks"
"""


def propose_queries(cluster, names, *sites, expected_exit_code=0):
    """Propose `PLAN_TEXT` with another count for each of `names`. Return the digest or the error message."""
    plan_file = cluster.directory / "proposal.toml"
    plan_file.write_text(PLAN_TEXT + "".join(COUNT_QUERY.format(name, 1 + len(name)) for name in names))
    arguments = ("plan", "propose", plan_file, *(f"--site={site}" for site in sites))
    result = cluster.run_as("operator", *arguments, expected_exit_code=expected_exit_code)
    return result["error"]["message"] if expected_exit_code else result["plan_sha256"]


def list_pending_digests(cluster, site=SITE):
    return [each["sha256"] for each in cluster.run_as("owner", "policy", "show", site=site)["proposals"]]


def list_acceptances(cluster):
    sites = cluster.run_as("operator", "fleet", "proposals")["sites"]
    return [(site["plan"], site["proposed_plan_sha256"], site["excepted_queries"]) for site in sites]


def test_each_site_sees_its_own_newest_proposal(create_cluster):
    cluster = create_cluster(site_count=2)
    config = load_config(cluster.operator_config, OperatorConfig)

    def list_digests():
        return [list_pending_digests(cluster, site) for site in (SITE, SECOND_SITE)]

    def propose_from_python(session, name, sites):
        plan = parse_plan_toml((PLAN_TEXT + COUNT_QUERY.format(name, 1)).encode())
        return propose_plan(session, config.shards, plan, load_vendor_key(config), 0, sites=sites)

    fleet, targeted = propose_queries(cluster, []), propose_queries(cluster, ["a"], SITE)
    assert "no site 'acme'" in propose_queries(cluster, ["b"], SITE, "acme", expected_exit_code=2)
    for sites in ([], SITE):
        with pytest.raises(InputError, match="sites must list"):
            run_operation(
                cluster.operator_config, lambda each, sites=sites: propose_from_python(each, "b", sites)
            )
    assert list_digests() == [[targeted], [fleet]]

    proposals = run_operation(
        cluster.operator_config,
        lambda session: asyncio.gather(
            propose_from_python(session, "b", [SITE]), propose_from_python(session, "c", [SECOND_SITE])
        ),
    )
    shutil.rmtree(config.registry_directory / "proposals")
    cluster.kill_nodes(*(names := cluster.list_members("shard-0")))
    cluster.start_nodes(names)
    wait_until(lambda: list_acceptances(cluster) == [("pending", each.plan_sha256, []) for each in proposals])
    assert list_digests() == [[each.plan_sha256] for each in proposals]

    propose_queries(cluster, [])
    assert list_digests() == [[fleet], [fleet]]
    cluster.run_as("operator", "vendor", "remove-site", SECOND_SITE)
    error = propose_queries(cluster, ["a"], SITE, SECOND_SITE, expected_exit_code=2)
    assert f"has removed {SECOND_SITE}" in error and list_pending_digests(cluster) == [fleet]


def test_plan_with_exceptions_is_accepted_and_merges_with_the_whole_plan(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, plan=parse_plan_toml(PLAN_TEXT.encode()))
    sha256 = propose_queries(cluster, ["a", "bb"], SITE, SECOND_SITE)
    approve = ("owner", "policy", "approve-plan", "--proposal", sha256)
    for names, message in (
        (["c"], "no query named 'c'"),
        (["tasks"], "tasks is the denominator of update"),
        (["tasks", "update", "a", "bb"], "every query"),
    ):
        error = cluster.run_as(*approve, *(f"--except={name}" for name in names), expected_exit_code=2)
        assert message in error["error"]["message"]
    # The approved plan already equals the proposal without those queries, but no owner has decided that.
    assert list_pending_digests(cluster) == [sha256]
    wait_until(lambda: list_acceptances(cluster) == [("pending", sha256, [])] * 2)

    options = ("--except", "bb", "--except", "a")
    whole, partial = (cluster.run_as("owner", "policy", "review-proposal", *each) for each in ((), options))
    sigmas = [each["proposal"]["queries"][1]["sigma"] for each in (whole, partial)]
    assert sigmas[0] / sigmas[1] == pytest.approx(math.sqrt(2), rel=1e-2)
    effects = cluster.run_as(*approve, *options)["exception_effects"]
    assert effects == partial["exception_effects"]
    assert "update gets 50.0% of the budget instead of the proposed 25.0%" in effects[-1]
    cluster.run_as(*approve, site=SECOND_SITE)
    assert propose_queries(cluster, ["a", "bb"]) == sha256

    outcomes = tmp_path / "outcomes.jsonl"
    outcomes.write_text("".join(f'{{"contract_id": "c{i}", "update": [0.5, 0.25]}}\n' for i in range(100)))
    for site in (SITE, SECOND_SITE):
        cluster.run_as("releaser", "release", outcomes, "--window", TODAY, site=site)
    expected = [("accepted-with-exceptions", sha256, ["a", "bb"]), ("accepted", sha256, [])]
    assert list_acceptances(cluster) == expected
    assert (
        "accepted except a, bb" in run_cli("fleet", "proposals", "--config", cluster.operator_config).stdout
    )
    assert cluster.run_as("operator", "fleet", "status", "--window", TODAY)["counts"] == {"delivered": 2}
    cluster.run_as("operator", "model", "merge", "--label", "first")
    statistics = cluster.run_as("operator", "stats", "export")["statistics"]
    totals = sorted(
        (each["release_count"], [round(total) for total in each["totals"]]) for each in statistics
    )
    assert totals == [(1, [100]), (1, [100]), (2, [100, 50]), (2, [200])]
    report = cluster.run_as("auditor", "audit", "--html", page := tmp_path / "report.html")
    assert report["proposals"] == report["warnings"] == list_pending_digests(cluster) == []
    assert [row["usage"] for row in report["releases"]] == ["merged"] * 2
    assert "Recorded exceptions" in page.read_text() and "Proposed by the vendor" not in page.read_text()
    assert {check["status"] for check in cluster.run_as("owner", "site", "doctor")["checks"]} == {"ok"}

    other_sha256 = propose_queries(cluster, ["a"], SITE)
    assert list_pending_digests(cluster) == [other_sha256]


def test_offline_key_approves_a_plan_with_exceptions(cluster, tmp_path):
    key = run_cli("policy", "create-key", key_file := tmp_path / "offline.key").stdout.strip()
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key)
    sha256 = propose_queries(cluster, ["a"])
    approve = ("owner", "policy", "approve-plan", "--proposal", sha256, "--except", "update")
    for _ in range(2):  # The roster, and then the approval.
        message = cluster.run_as(*approve, expected_exit_code=2)["error"]["message"]
        assert list_pending_digests(cluster) == [sha256]
        (statement_file,) = [Path(word.rstrip(";")) for word in message.split() if ".txt" in word]
        run_cli("policy", "sign", statement_file, "--key", key_file)
    assert cluster.run_as(*approve)["excepted_queries"] == ["update"]
    assert list_pending_digests(cluster) == []
