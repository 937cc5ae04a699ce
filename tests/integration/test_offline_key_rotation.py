"""A rotation never moves an offline owner key into a file."""

from tests.support.cluster import run_cli


def test_offline_key_needs_a_named_successor(cluster, tmp_path):
    key = run_cli("policy", "create-key", tmp_path / "offline.key").stdout.strip()
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key)
    error = cluster.run_as("owner", "roster", "rotate-key", "owner", expected_exit_code=2)["error"]
    assert "offline, so name its successor with --new-key" in error["message"]
    assert list((cluster.get_config("owner").parent / "owner" / "keys").iterdir()) == []
