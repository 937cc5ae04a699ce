"""A stolen copy of the files on the machine that merges, before and after its certificate is revoked."""

import shutil
from pathlib import Path

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.session import run_operation
from egressgate.api import proposals, vendor
from egressgate.api.log import Empty
from egressgate.api.rosters import ADD_VENDOR_ROSTER, ChainRequest
from egressgate.errors import AuthorizationError
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.transport.group_client import GroupClient
from tests.integration.test_proposals import PLAN_TEXT
from tests.support.cluster import RunningCluster, run_cli

REVOCATION = ("operator", "roster", "revoke-certificate", "operator")


def copy_operator_files(cluster: RunningCluster) -> Path:
    directory = cluster.directory / "stolen"
    for name in ("operator", "registry"):
        shutil.copytree(cluster.operator_config.parent / name, directory / name)
    return Path(shutil.copy(cluster.operator_config, directory))


def call_nodes(cluster: RunningCluster, config_file: Path, names, endpoint, message):
    urls = [node.url for node in cluster.topology.select_by_name(names)]
    return run_operation(
        config_file, lambda session: GroupClient(session.http, urls).call(endpoint, message, 60)
    )


def assert_refused(cluster: RunningCluster, config_file: Path, names) -> None:
    for name in names:
        is_shard = name.startswith("shard")
        endpoint = vendor.READ_INVENTORY if is_shard else vendor.DESCRIBE_VERSION
        message = Empty() if is_shard else vendor.VersionRequest(version=1)
        with pytest.raises(AuthorizationError, match="revoked this operator certificate"):
            call_nodes(cluster, config_file, [name], endpoint, message)


def delete_revocation_files(cluster: RunningCluster, names) -> None:
    """Leave the nodes as they are until the administrator has copied the file."""
    for name in names:
        (cluster.operator_config.parent / name / "tls/revocations.json").unlink()


def test_stolen_files_can_do_nothing_after_the_revocation(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.run_release(1)
    stolen_config, model_log = copy_operator_files(cluster), cluster.list_members("model-log")
    files = filter(Path.is_file, stolen_config.parent.rglob("*"))
    assert [path.name for path in files if b"PRIVATE" in path.read_bytes()] == ["key.pem"]
    run_cli("model", "merge", "--label", "first", "--config", stolen_config)
    run_cli(*REVOCATION[1:], "--config", stolen_config, expected_exit_code=2)
    site_chain = ChainRequest(roster_notes=RosterEditor(cluster.get_config("owner")).get_chain().notes)
    with pytest.raises(AuthorizationError, match="is not the model log"):
        call_nodes(cluster, stolen_config, ["shard-0-0"], ADD_VENDOR_ROSTER, site_chain)
    for endpoint, message in (
        (vendor.RECORD_SLOTS, vendor.AssignedSlots(next_slot=MAX_SLOT_COUNT)),
        (proposals.RAISE_PROPOSAL_SERIALS, proposals.ProposalSerials(index=0, serials={0: 2**53 - 1})),
    ):
        call_nodes(cluster, stolen_config, model_log, endpoint, message)

    cluster.run_as(*REVOCATION)

    assert_refused(cluster, stolen_config, [*model_log, *cluster.list_members("shard-0")])
    cluster.run_release()
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
    for arguments in (
        ("model", "merge", "--label", "stolen"),
        ("model", "revert", 1, "--label", "stolen"),
        ("model", "list"),
        ("plan", "propose", plan_file),
        ("fleet", "status"),
    ):
        result = run_cli(*arguments, "--config", stolen_config, expected_exit_code=2)
        assert ("vendor.key" if "propose" in arguments else "revoked this operator") in result.stderr
    cluster.run_as("operator", "model", "merge", "--label", "second")
    cluster.run_as("operator", "vendor", "propose")
    reservation = vendor.SlotReservation(origin="next", slot=0)
    assert call_nodes(cluster, cluster.operator_config, model_log, vendor.RESERVE_SLOT, reservation).slot == 1
    assert cluster.run_as("auditor", "audit")["verdict"] == "proven"


def test_revocation_binds_at_replicas_that_were_down_emptied_or_restored(create_cluster, tmp_path):
    cluster = create_cluster(shard_count=2)
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    stolen_config, model_log = copy_operator_files(cluster), cluster.list_members("model-log")
    cluster.kill_nodes(*model_log)
    backup = shutil.copytree(
        cluster.operator_config.parent, tmp_path / "backup", ignore=shutil.ignore_patterns("shard*", "witn*")
    )
    cluster.start_nodes(model_log)

    cluster.kill_nodes(*(down_names := ["shard-1-2", "model-log-2"]))
    error = str(cluster.run_as(*REVOCATION, "--timeout", 10, expected_exit_code=75))
    assert all(f"{name} has not confirmed" in error for name in down_names) and "shard-0" not in error
    delete_revocation_files(cluster, down_names)
    cluster.start_nodes(down_names)
    assert_refused(cluster, stolen_config, down_names)
    assert cluster.run_as(*REVOCATION, "--resume")["roster"]["epoch"] == 1

    # Nothing refills this shard, so only its files hold the revocation.
    cluster.erase_disks(*(shard := cluster.list_members("shard-1")))
    cluster.start_nodes(shard)
    assert_refused(cluster, stolen_config, shard)

    cluster.erase_disks(*(names := [*model_log, "shard-0-0"]))
    delete_revocation_files(cluster, names)
    for name in model_log:
        shutil.copytree(backup / name / "data", cluster.operator_config.parent / name / "data")
    cluster.start_nodes(names)
    assert_refused(cluster, stolen_config, names)
    cluster.run_as("operator", "model", "recover")

    # A restored administrator's directory holds the revoked certificate.
    run_cli(*REVOCATION[1:], "--config", backup / "operator.toml")
    assert_refused(cluster, cluster.operator_config, [*model_log, *shard])
    run_cli("model", "list", "--config", backup / "operator.toml")
