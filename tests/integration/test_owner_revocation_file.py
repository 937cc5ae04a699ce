"""A site whose owner's certificate was revoked by 0.5.0, which wrote no `revocations.json`."""

import shutil
from pathlib import Path

from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.node.revocations import REVOCATIONS_FILE_NAME, load_revocations
from egressgate.transport.certificates import read_identity
from tests.support.cluster import wait_until
from tests.support.machines import provision_machines


def test_doctor_fails_until_every_replica_has_the_owners_revocation(tmp_path: Path) -> None:
    def list_failures() -> list[str]:
        checks = cluster.run_as("owner", "site", "doctor", expected_exit_code=None)["checks"]
        return [each["subject"] for each in checks if REVOCATIONS_FILE_NAME in each["detail"]]

    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        cluster.run_as("owner", "roster", "revoke-certificate", "owner")
        directory = cluster.get_config("owner").parent
        for path in directory.rglob(REVOCATIONS_FILE_NAME):
            path.unlink()
        gates = [node for node in cluster.nodes if "-gate-" in node.name]
        assert list_failures() == [node.url for node in gates]

        assert cluster.run_as("owner", "roster", "write-serials")["has_revocations"]
        expected_serial = read_identity(directory / "owner/tls/certificate.pem").serial
        for member_id, node in enumerate(gates):
            path = directory / f"gate-{member_id}/tls" / REVOCATIONS_FILE_NAME
            assert load_revocations(path).minimum_operator_serial == expected_serial
            shutil.copy(path, (cluster.directory / node.config_file).with_name("tls"))
        wait_until(lambda: not list_failures())
