"""A window that a site releases again under a query's new name counts once."""

import pytest

from tests.support.cluster import TODAY

PLAN_TEMPLATE = 'privacy_unit = "contract_id"\n[[query]]\nname = "{name}"\nkind = "count"\nclip_norm = 1\n'


def test_export_counts_a_window_once_within_a_version_and_across_versions(cluster, tmp_path):
    plan_file = tmp_path / "plan.toml"
    for label, names in (("first", ("tasks", "contracts")), ("second", ("agreements",))):
        for name in names:
            plan_file.write_text(PLAN_TEMPLATE.format(name=name))
            cluster.run_as("owner", "policy", "approve-plan", plan_file)
            cluster.run_release()
        cluster.run_as("operator", "model", "merge", "--label", label)
    for arguments in (("--version", 1), ("--version", 2), ("--from", 1)):
        (statistic,) = cluster.run_as("operator", "stats", "export", *arguments)["statistics"]
        assert statistic["totals"] == pytest.approx([10], abs=0.5)
        assert (statistic["release_count"], statistic["last_window"]) == (1, str(TODAY))
