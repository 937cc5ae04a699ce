"""Another copy of the vendor's directory has proposed a vendor key or an authority."""

import shutil
from pathlib import Path

import pytest

from egressgate.ledger.canonical import compute_digest
from tests.integration.test_leak_responses import cluster, rotate_vendor_key  # noqa: F401
from tests.integration.test_proposals import list_proposals, propose_services
from tests.support.cluster import run_cli
from tests.support.machines import MachineCluster

_NEW_AUTHORITY = ("vendor", "renew-certificates", "--new-authority")


def copy_directory(machines: MachineCluster) -> Path:
    return shutil.copytree(machines.operator_config.parent, machines.directory / "copy") / "operator.toml"


@pytest.mark.parametrize("kind", ["vendor-key", "authority"])
def test_vendor_replaces_a_thiefs_proposal(cluster: MachineCluster, kind: str) -> None:  # noqa: F811
    command = _NEW_AUTHORITY if kind == "authority" else ("vendor", "rotate-key", "--timeout", 8)
    run_cli(
        *command, "--config", copy_directory(cluster), expected_exit_code=0 if kind == "authority" else 75
    )
    assert "roster rotate-key owner" in str(cluster.run_as("operator", *command, expected_exit_code=2))
    cluster.run_as("operator", "roster", "rotate-key", "owner")
    if kind == "authority":
        expected_sha256 = cluster.run_as("operator", *command)["authority_sha256"]
    else:
        expected_sha256 = compute_digest(rotate_vendor_key(cluster).encode())
        cluster.run_as("operator", "roster", "revoke-certificate", "operator")
    assert propose_services(cluster) == {}
    assert list_proposals(cluster)[kind]["sha256"] == expected_sha256


def test_outdated_copy_replaces_no_key_that_nodes_use(cluster: MachineCluster) -> None:  # noqa: F811
    outdated_file = copy_directory(cluster)
    rotate_vendor_key(cluster)
    run_cli("roster", "rotate-key", "owner", "--config", outdated_file)
    result = run_cli("vendor", "rotate-key", "--config", outdated_file, expected_exit_code=2)
    assert "lacks the newest vendor key" in result.stderr
