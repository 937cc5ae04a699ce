"""Changes of the vendor's key and authority that are resumed, signed offline, or absent from a backup."""

import shutil
from unittest import mock

import pytest

from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.vendor_authority import AuthorityEditor
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.owner.signer import create_key_file
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import REQUEST_FILE_NAME, initialize_site
from tests.integration.test_proposals import PLAN_TEXT
from tests.integration.test_vendor_authority import NEW_AUTHORITY, install_files
from tests.integration.test_vendor_key import ROTATION
from tests.support.cluster import run_cli
from tests.support.machines import allocate_addresses, provision_machines

each_change = pytest.mark.parametrize("change", [ROTATION, NEW_AUTHORITY], ids=["key", "authority"])


@each_change
def test_resume_finishes_a_change_only_once(create_cluster, tmp_path, change):
    cluster, key_file = create_cluster(), tmp_path / "offline.key"
    cluster.run_as(
        "operator", "roster", "rotate-key", "owner", "--new-key", create_key_file(key_file, "owner")
    )

    error = cluster.run_as(*change, expected_exit_code=2)["error"]
    assert error["code"] == "signature-needed" and error["message"].endswith("again with --resume")
    statements = (cluster.directory / "vendor/owner/archive/unsigned").iterdir()
    run_cli("policy", "sign", *statements, "--key", key_file)
    cluster.run_as(*change, "--resume")

    # If a later call failed before it wrote, a success would present the leaked secret as new.
    assert "is unfinished" in str(cluster.run_as(*change, "--resume", expected_exit_code=2))


def test_new_authority_replaces_one_whose_announcement_was_killed(create_cluster):
    cluster = create_cluster()
    with (
        mock.patch.object(RosterEditor, "_commit_roster", side_effect=InterruptedError),
        mock.patch.object(RosterEditor, "cancel_change"),  # SIGKILL runs no `finally` block.
        pytest.raises(InterruptedError),
    ):
        AuthorityEditor(cluster.operator_config, 60).replace_authority(is_resume=False)
    sha256 = cluster.run_as(*NEW_AUTHORITY)["authority_sha256"]
    assert [each["sha256"] for each in cluster.run_as("auditor", "audit")["proposals"]] == [sha256]


@each_change
def test_directory_from_before_a_change_signs_nothing(tmp_path, change):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes if node.site is None])
        backup = shutil.copytree(tmp_path / "vendor", tmp_path / "backup")
        if change == ROTATION:
            cluster.run_as(*change, "--timeout", 8, expected_exit_code=75)
            install_files(cluster)
            cluster.run_as(*change, "--resume")
        else:
            cluster.run_as(*change)
            install_files(cluster)
        initialize_site(tmp_path / "late", SiteLayout(name="late", replicas=allocate_addresses(21, 22, 23)))
        (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
        authority_pem = (backup / "authority/ca.pem").read_bytes()

        def assert_refused(*arguments: object) -> None:
            result = run_cli(*arguments, "--config", backup / "operator.toml", expected_exit_code=2)
            assert "restore a newer copy" in result.stderr
            assert (backup / "authority/ca.pem").read_bytes() == authority_pem

        assert_refused("vendor", "enrol", tmp_path / "late" / REQUEST_FILE_NAME, "--output", tmp_path / "out")
        assert_refused("vendor", "propose")
        assert_refused("plan", "propose", plan_file)
        assert_refused(*ROTATION[1:])
        assert_refused(*NEW_AUTHORITY[1:])
        if change == NEW_AUTHORITY:  # The model log now refuses the backup's certificate.
            cluster.run_as("operator", "vendor", "distrust-authority")
            install_files(cluster)
            assert_refused(*NEW_AUTHORITY[1:])
