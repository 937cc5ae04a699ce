"""Merges under the witness quorum of a site's own roster, and after the model log has lost its quorum."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import run_operation
from egressgate.errors import RefusedError, UnavailableError
from egressgate.transport.config import load_config, write_config
from tests.integration import test_deployment_changes as deployment
from tests.support.cluster import wait_until

cluster, directory = deployment.cluster, deployment.directory


def test_withdrawal_under_four_of_six_witnesses_binds_after_the_shard_is_restored(cluster, tmp_path):
    # The operator no longer knows the spare witnesses, so two of them stand for the site's own.
    config = load_config(cluster.operator_config, OperatorConfig)
    write_config(cluster.operator_config, replace(config, other_witness_urls=None))
    editor = RosterEditor(cluster.get_config("owner"))
    witnesses = [witness for witness in editor.get_chain().roster.witnesses if not witness.is_mandatory]
    editor.set_witnesses((*witnesses, *deployment.get_spare_witnesses(cluster)[:2]), 4)
    cluster.run_release(0, "--query", "count-0")
    shard, gate = cluster.list_members("shard-0"), cluster.list_members("site-0000-gate")
    cluster.kill_nodes(*shard, "witness-2", "witness-3")
    for name in shard:
        shutil.copytree(cluster.get_node(name).data_dir, tmp_path / name)
    cluster.start_nodes(shard)
    cluster.run_as("owner", "policy", "withdraw", "--query", "count-0")
    assert run_operation(
        cluster.operator_config, lambda session: session.model_log_client.fetch_withdrawal_positions()
    )

    cluster.kill_nodes(*gate, "witness-0")  # The gate would refill the mirror.
    cluster.erase_disks(*shard)
    for name in shard:
        shutil.copytree(tmp_path / name, cluster.get_node(name).data_dir)
    cluster.start_nodes([*shard, "witness-2", "witness-3"])
    failure = cluster.run_as("operator", "model", "merge", "--label", "first", expected_exit_code=75)
    assert "the mirror of site-0000 is behind" in failure["error"]["message"]
    assert "the witnesses show" in failure["error"]["message"]  # Independently of the registered position.
    cluster.start_nodes(gate)
    cluster.run_release(1, "--query", "count-1")
    # With the site's two, the silent witness and one that has lost its disk would be a quorum.
    failure = cluster.run_as("operator", "model", "merge", "--label", "first", expected_exit_code=75)
    assert "too few of its witnesses have replied" in failure["error"]["message"]
    cluster.start_nodes(["witness-0"])
    merge = cluster.run_as("operator", "model", "merge", "--label", "first")
    assert (merge["release_count"], merge["exclusion_counts"]) == (1, {"withdrawn": 1})


def test_override_follows_an_unwitnessed_roster_of_the_model_log(cluster):
    cluster.run_as("operator", "model", "merge", "--label", "first")
    witnesses = deployment.get_spare_witnesses(cluster)
    cluster.kill_nodes("witness-0", "witness-1")
    editor = RosterEditor(cluster.operator_config)
    former_witnesses = editor.get_chain().roster.witnesses
    with pytest.raises(UnavailableError):
        RosterEditor(cluster.operator_config, 3).set_witnesses(witnesses)
    cluster.kill_nodes("witness-4", "witness-5")
    cluster.start_nodes(["witness-0", "witness-1"])
    editor.set_witnesses(former_witnesses, is_override=True)
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["version"] == 2
    history = run_operation(cluster.operator_config, lambda session: session.model_log_client.fetch_history())
    assert {witness.url for witness in witnesses} <= set(history.former_witness_urls)


def test_model_log_recovers_without_a_roster_that_was_never_mirrored(cluster):
    cluster.run_as("operator", "model", "merge", "--label", "first")
    editor, members = RosterEditor(cluster.operator_config), cluster.list_members("model-log")
    key_pattern, vendor_directory = "model-log-*/keys/*.key", cluster.operator_config.parent
    former_files = set(vendor_directory.glob(key_pattern))
    rotation = ("operator", "roster", "rotate-key", "replica", "--member", 1)
    epoch = cluster.run_as(*rotation, "--prepare")["roster"]["epoch"]
    key_files = set(vendor_directory.glob(key_pattern)) - former_files
    for path in key_files:
        path.rename(path.with_suffix(".absent"))
    cluster.kill_nodes("model-log-2")  # The others can commit the roster, but not sign it for the mirror.

    def commit_rotation() -> bool:
        cluster.run_as(*rotation, "--timeout", 2, expected_exit_code=75)
        return editor.get_chain().roster.epoch == epoch

    wait_until(commit_rotation)
    cluster.erase_disks(*members)
    for path in key_files:
        path.with_suffix(".absent").rename(path)
    cluster.start_nodes(members)
    cluster.run_as("operator", "model", "recover")
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["version"] == 2
    assert cluster.run_as(*rotation)["roster"]["epoch"] == epoch


@pytest.mark.parametrize("rotates_key", [False, True])
def test_model_log_is_refilled_without_witnesses_from_a_restarted_shard(cluster, rotates_key):
    cluster.run_as("operator", "model", "merge", "--label", "first")
    if rotates_key:
        cluster.run_as("operator", "roster", "rotate-key", "replica", "--member", 1)
    witnesses, members = deployment.get_spare_witnesses(cluster), cluster.list_members("model-log")
    cluster.kill_nodes("witness-0", "witness-1", "witness-2", *(shard := cluster.list_members("shard-0")))
    cluster.erase_disks(*members)
    cluster.start_nodes([*shard, *members])

    def override_after_refill() -> bool:
        cluster.run_as("operator", "model", "recover", "--timeout", 5, expected_exit_code=None)
        with contextlib.suppress(RefusedError):
            return bool(RosterEditor(cluster.operator_config).set_witnesses(witnesses, is_override=True))
        return False

    wait_until(override_after_refill)
    assert cluster.run_as("operator", "model", "recover")["version_count"] == 1
