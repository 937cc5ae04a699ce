"""`egressgate fleet status`, and the operator's download of a model."""

import datetime
import hashlib

from tests.support.cluster import TODAY, run_cli
from tests.support.site_log import PLAN_TOML


def test_status_shows_arrivals_and_explains_each_site_without_the_window(create_cluster, tmp_path):
    cluster = create_cluster(site_count=3)
    cluster.run_release(1, site="site-0002")
    night = datetime.datetime(2030, 2, 16, 2, tzinfo=datetime.UTC)
    run_cli("cluster", "clock", night.isoformat(), "--dir", cluster.directory)
    cluster.run_release()
    cluster.run_as("owner", "policy", "withdraw", "--from", TODAY, "--to", TODAY, site="site-0001")
    (tmp_path / "plan.toml").write_bytes(PLAN_TOML)
    cluster.run_as("owner", "policy", "approve-plan", tmp_path / "plan.toml", "--yes")
    cluster.run_as("owner", "policy", "withdraw", "--to", "2030-01-01")  # It waits for the mirror.

    status = cluster.run_as("operator", "fleet", "status")
    assert [site["state"] for site in status["sites"]] == ["delivered", "withdrawn", "missing"]
    arrival_time = status["sites"][0]["arrival_time"]
    assert night.timestamp() <= arrival_time <= status["sites"][0]["last_delivery_time"]
    assert status["arrivals"]["latest_sites"] == {"site-0000": arrival_time}
    assert cluster.run_as("operator", "fleet", "status", "--window", "2030-02-10")["counts"] == {
        "not-joined": 3
    }
    error = cluster.run_as("operator", "fleet", "status", "--window", "9999-12-31", expected_exit_code=2)
    assert "within 366 days of today" in error["error"]["message"]

    site = status["sites"][0]
    audited_budget = cluster.run_as("auditor", "audit")["budget"]
    assert {name: site["budget"][name] for name in audited_budget} == audited_budget
    page_file = cluster.directory / "fleet.html"
    status = cluster.run_as("operator", "fleet", "status", "--since-merge", "--html", page_file)
    assert status["sites"][2]["window_states"] == {"2030-02-14": "delivered", "2030-02-15": "missing"}
    assert status["window_counts"]["2030-02-15"] == status["counts"]
    assert "site-0002 is missing" in page_file.read_text()

    (cluster.directory / "vendor/registry/site-0001.enrolment").unlink()
    result = run_cli("fleet", "status", "--config", cluster.operator_config)
    assert "Arrivals (UTC): p50 2030-02-16 02:" in result.stdout
    assert "site-0002 is missing: its newest delivered window is 2030-02-14; the witnesses" in result.stdout
    assert "the registry lacks site-0001" in result.stderr


def test_operator_downloads_the_bytes_that_a_site_pulls(cluster, tmp_path):
    (tmp_path / "plan.toml").write_bytes(PLAN_TOML)
    cluster.run_as("operator", "model", "merge", "--label", "empty")
    version = cluster.run_as("operator", "model", "init", "--plan", tmp_path / "plan.toml")
    cluster.run_as("operator", "model", "revert", 1, "--label", "undo")
    for role in ("operator", "auditor"):
        result = cluster.run_as(role, "model", "pull", "--version", 2, "--output", tmp_path / role)
        assert (result["model_sha256"], result["reverted_by"]) == (version["model_sha256"], 3)
        assert hashlib.sha256((tmp_path / role).read_bytes()).hexdigest() == version["model_sha256"]
