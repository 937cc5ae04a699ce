"""The owner's revocation in `revocations.json`, which 0.5.0 did not write."""

import asyncio
import shutil
from pathlib import Path

from egressgate.admin.node_status import call_node
from egressgate.api.log import Empty
from egressgate.api.node_status import READ_BUILD_INFO
from egressgate.api.proposals import LIST_OUTBOUND_AUTHORITIES
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.errors import AuthorizationError
from egressgate.node.revocations import REVOCATIONS_FILE_NAME, load_revocations
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import TlsConfig
from egressgate.transport.rpc import Call, Endpoint
from tests.support.cluster import SITE, wait_until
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


def test_witness_refuses_a_revoked_owner_certificate(tmp_path: Path) -> None:
    def list_refusals(tls_directory: Path) -> list[bool]:
        tls = TlsConfig(
            ca_file=tls_directory / "ca.pem",
            certificate_file=tls_directory / "certificate.pem",
            key_file=tls_directory / "key.pem",
        )

        def is_refused(endpoint: Endpoint) -> bool:
            try:
                asyncio.run(call_node(tls, witness.url, Call(endpoint, Empty(), None), 60))
            except AuthorizationError as error:
                return "revoked this owner certificate" in str(error)
            return False

        return list(map(is_refused, (READ_BUILD_INFO, LIST_OUTBOUND_AUTHORITIES)))

    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        directory, witness = cluster.get_config("owner").parent, cluster.get_node(f"{SITE}-witness")
        revoked_directory = shutil.copytree(directory / "owner/tls", tmp_path / "revoked")
        cluster.run_as("owner", "roster", "revoke-certificate", "owner")
        path = directory / "witness/tls" / REVOCATIONS_FILE_NAME
        shutil.copy(path, (cluster.directory / witness.config_file).with_name("tls"))
        wait_until(lambda: all(list_refusals(revoked_directory)))
        assert not any(list_refusals(directory / "owner/tls"))
