"""A candidate's life on the command line, with real processes."""

from collections.abc import Callable

import pytest

from tests.support.cluster import RunningCluster, run_cli


def test_only_the_chosen_site_gets_a_candidate_until_its_promotion(
    create_cluster: Callable[..., RunningCluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = create_cluster(site_count=2)
    output = ("--output", cluster.directory / "model.safetensors")

    def pull_versions(*options: str) -> list[int]:
        sites = ("site-0000", "site-0001")
        return [
            cluster.run_as("auditor", "model", "pull", *output, *options, site=site)["version"]
            for site in sites
        ]

    def list_states() -> list[str]:
        return [version["state"] for version in cluster.run_as("operator", "model", "list")["versions"]]

    cluster.run_as("operator", "model", "merge", "--label", "first", "--candidate", expected_exit_code=2)
    cluster.run_as("operator", "model", "merge", "--label", "first", "--min-sites", 1, expected_exit_code=75)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    cluster.run_as("auditor", "model", "pull", *output, "--candidate", expected_exit_code=2)
    cluster.run_release(1)
    pending = cluster.run_as("operator", "stats", "export", "--pending")
    result = cluster.run_as("operator", "model", "merge", "--label", "second", "--candidate")
    assert (result["state"], result["older_sites"]) == ("candidate", [])
    assert pending["statistics"] == cluster.run_as("operator", "stats", "export")["statistics"] != []
    assert (pull_versions(), pull_versions("--candidate")) == ([1, 1], [2, 2])
    assert (
        cluster.read_metrics(cluster.wait_for_leader("model-log").name)["model_candidate_timestamp_seconds"]
        > 0
    )

    cluster.run_as("operator", "model", "rollout", 2, "--site", "site-0001")
    cluster.kill_nodes(cluster.wait_for_leader("model-log").name)
    assert pull_versions() == [1, 2]
    assert "the default of site-0001" in run_cli("model", "list", "--config", cluster.operator_config).stdout
    cluster.run_as("operator", "model", "merge", "--label", "third", expected_exit_code=75)
    cluster.run_as("operator", "model", "promote", 2)
    assert pull_versions() == [2, 2]

    monkeypatch.setenv("EGRESSGATE_CANDIDATE", "1")
    cluster.run_as("operator", "model", "merge", "--label", "third")
    assert cluster.run_as("operator", "model", "pull", *output)["version"] == 2
    cluster.run_as("operator", "model", "reject", 3)
    assert (pull_versions(), list_states()) == ([4, 4], ["stable", "stable", "rejected", "stable"])
