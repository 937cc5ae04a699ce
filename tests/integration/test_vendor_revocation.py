"""A revocation at the shard and the model log, and new witnesses that do not admit the site."""

import tomllib

import tomli_w

from tests.support.cluster import run_cli
from tests.support.site_log import derive_key


def test_revocation_is_unfinished_until_the_shard_and_the_model_log_store_it(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    key_file = cluster.get_config("owner").parent / "auditor/auditor.key"
    old_key, rotation = key_file.read_bytes(), ("owner", "roster", "rotate-key", "auditor")
    pull = ("auditor", "model", "pull", "--output", tmp_path / "model")

    cluster.kill_nodes(*(shard_names := cluster.list_members("shard-0")))
    result = cluster.run_as(*rotation, "--timeout", 8, expected_exit_code=75)
    assert "shard-0 has not stored it" in str(result) and "the model log has not" not in str(result)
    cluster.run_as(*pull)
    new_key = key_file.read_bytes()
    key_file.write_bytes(old_key)
    assert "not a current key" in str(cluster.run_as(*pull, expected_exit_code=75))
    key_file.write_bytes(new_key)

    cluster.start_nodes(shard_names)
    cluster.kill_nodes(*(model_log_names := cluster.list_members("model-log")))
    result = cluster.run_as(*rotation, "--resume", "--timeout", 4, expected_exit_code=75)
    assert "the model log has not stored it" in str(result)
    cluster.start_nodes(model_log_names)
    assert cluster.run_as(*rotation, "--resume")["roster"]["epoch"] == 1
    assert cluster.run_as("auditor", "audit")["ok"]


def test_witness_that_does_not_admit_the_site_changes_nothing(create_cluster, tmp_path):
    cluster = create_cluster()
    text = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    witnesses = tomllib.loads(text)["witness"]
    witness_file, config_file = tmp_path / "witnesses.toml", cluster.get_node("witness-3").config_file

    def set_witnesses(count: int, *options, **expected):
        witness_file.write_text(tomli_w.dumps({"witness": witnesses[:count]}))
        return cluster.run_as("owner", "roster", "set-witnesses", witness_file, *options, **expected)

    def restart_witness(config_text: str) -> None:
        cluster.kill_nodes("witness-3")
        config_file.write_text(config_text)
        cluster.start_nodes(["witness-3"])

    set_witnesses(3)
    other_key = derive_key("other-vendor").verifier.encode()
    config_text = config_file.read_text()
    cluster.erase_disks("witness-3")
    restart_witness(tomli_w.dumps(tomllib.loads(config_text) | {"vendor_keys": [other_key]}))
    assert "does not admit the log" in str(set_witnesses(4, "--timeout", 5, expected_exit_code=75))
    cluster.run_release()
    assert cluster.run_as("auditor", "audit")["ok"]

    restart_witness(config_text)
    assert set_witnesses(4)["roster"]["epoch"] == 2
    assert cluster.run_as("auditor", "audit")["ok"]
