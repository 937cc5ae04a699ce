"""The vendor replaces its certificate authority. Only the files that a test copies reach a node."""

import shutil
import signal
from pathlib import Path

import pytest

from egressgate.admin.trust_files import probe_edit
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.ports import allocate_ports
from egressgate.transport.certificates import load_certificates
from egressgate.transport.config import OutboundConfig
from tests.integration.test_operator_revocation import copy_operator_files
from tests.integration.test_proposals import SECOND_SITE, list_acceptances, list_proposals
from tests.support.cluster import SITE, run_cli, wait_until
from tests.support.machines import (
    HAPROXY,
    NGINX,
    Balancer,
    HaproxyBalancer,
    MachineCluster,
    provision_machines,
)
from tests.support.release_load import LOAD_PLAN, run_audit_load, run_release_load

NEW_AUTHORITY = ("operator", "vendor", "renew-certificates", "--new-authority")


def install_files(cluster: MachineCluster, site: str | None = None, skipped_role: str = "") -> None:
    """Copy the TLS files to each node of `site`, or of the vendor, and wait until it has loaded them."""
    for node in (node for node in cluster.topology.nodes if node.site == site and node.role != skipped_role):
        target, status = (cluster.directory / node.config_file).parent, cluster.get_node(node.name)
        source = cluster.directory / (f"sites/{site}" if site else "vendor") / target.name
        shutil.copytree(source / "tls", target / "tls", dirs_exist_ok=True)
        shutil.copy(source / "outbound-ca.pem", target)
        if status.pid is not None:
            reload_node(cluster, node.name, Path(status.log_file))


def reload_node(cluster: MachineCluster, name: str, log_file: Path) -> None:
    reload_count = log_file.read_text().count("reloaded certificates")
    cluster.signal_node(name, signal.SIGHUP)
    wait_until(lambda: log_file.read_text().count("reloaded certificates") > reload_count)


def accept_authority(cluster: MachineCluster) -> None:
    arguments = ("owner", *list_proposals(cluster)["authority"]["command"].split()[1:])
    assert "still trusts the former" in str(cluster.run_as(*arguments, expected_exit_code=75))
    assert list_acceptances(cluster, "authority")[0] == "pending"
    install_files(cluster, SITE)
    assert cluster.run_as(*arguments)["roster"] == cluster.run_as(*arguments)["roster"]


def test_sites_release_and_audit_throughout_the_overlap(tmp_path):
    with provision_machines(tmp_path, [LOAD_PLAN, DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        cluster.run_release(3, site=SECOND_SITE)
        stolen_config, ca_file = copy_operator_files(cluster), tmp_path / "vendor/authority/ca.pem"
        (old_authority,) = load_certificates(ca_file)
        cluster.run_as("operator", "vendor", "end-overlap", expected_exit_code=2)

        with run_release_load(cluster), run_audit_load(cluster, SECOND_SITE):
            sha256 = cluster.run_as(*NEW_AUTHORITY)["authority_sha256"]
            for arguments in (
                ("operator", "vendor", "distrust-authority"),
                ("owner", "roster", "accept-proposal", sha256),
            ):
                assert "nothing was changed" in str(cluster.run_as(*arguments, expected_exit_code=75))
            install_files(cluster)
            run_cli("model", "list", "--config", stolen_config)
            cluster.run_as("operator", "vendor", "distrust-authority")
            install_files(cluster)
            result = run_cli(
                "model", "list", "--config", stolen_config, "--timeout", 3, expected_exit_code=None
            )
            assert result.exit_code in (2, 75)  # The alert may be lost when the server closes.
            assert (
                "certificate"
                in cluster.get_node("model-log-0").log_file.read_text().rpartition("reloaded certificates")[2]
            )
            accept_authority(cluster)

        assert list_acceptances(cluster, "authority") == ["accepted", "pending"]
        assert [
            each["kind"] for each in cluster.run_as("auditor", "audit", site=SECOND_SITE)["proposals"]
        ] == ["authority"]
        for path in (tmp_path / "sites" / SITE).glob("*/outbound-ca.pem"):
            assert old_authority not in load_certificates(path)
        message = cluster.run_as("operator", "vendor", "end-overlap", expected_exit_code=3)["error"][
            "message"
        ]
        assert SECOND_SITE in message and SITE not in message
        result = cluster.run_as("operator", "vendor", "end-overlap", "--cut-off-sites")
        assert result["cut_off_sites"] == [SECOND_SITE]
        install_files(cluster)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        assert cluster.run_as("auditor", "audit")["proposals"] == []
        assert not cluster.run_as(
            "auditor", "audit", "--timeout", 3, site=SECOND_SITE, expected_exit_code=None
        ).get("ok")

        for path in (tmp_path / "sites" / SECOND_SITE).glob("*/outbound-ca.pem"):
            path.write_bytes(path.read_bytes() + b"\n" + ca_file.read_bytes())
        install_files(cluster, SECOND_SITE)
        cluster.run_release(site=SECOND_SITE)
        cluster.run_as("auditor", "audit", site=SECOND_SITE)


def test_interrupted_and_repeated_replacements_keep_the_first_authority_valid(create_cluster):
    cluster = create_cluster()
    cluster.run_release(1)
    cluster.run_as("operator", "roster", "revoke-certificate", "operator")
    cluster.run_as(*NEW_AUTHORITY, "--resume", expected_exit_code=2)
    cluster.kill_nodes(*(names := [node.name for node in cluster.nodes]))
    assert "--resume" in str(cluster.run_as(*NEW_AUTHORITY, "--timeout", 1, expected_exit_code=75))
    second_pem = (ca_file := cluster.directory / "vendor/authority/ca.pem").read_bytes()
    cluster.start_nodes(names)
    assert "not proposed" in str(cluster.run_as("operator", "vendor", "end-overlap", expected_exit_code=2))
    cluster.run_as(*NEW_AUTHORITY, "--resume")
    assert ca_file.read_bytes() == second_pem

    sha256 = cluster.run_as(*NEW_AUTHORITY)["authority_sha256"]
    cluster.run_as("operator", "vendor", "renew-certificates")
    cluster.run_as("operator", "roster", "rotate-key", "owner")
    cluster.kill_nodes(*names)
    cluster.start_nodes(names)
    cluster.run_release()
    assert [each["sha256"] for each in cluster.run_as("auditor", "audit")["proposals"]] == [sha256]
    urls = [node.url for node in cluster.nodes if node.site is None]
    assert probe_edit(OutboundConfig(ca_file=ca_file), lambda _: second_pem, urls) == {}


@pytest.mark.parametrize(
    "balancer_type",
    [
        pytest.param(Balancer, marks=pytest.mark.skipif(not NGINX, reason="nginx is not installed")),
        pytest.param(
            HaproxyBalancer, marks=pytest.mark.skipif(not HAPROXY, reason="HAProxy is not installed")
        ),
    ],
)
def test_load_balancer_serves_both_authorities(tmp_path, balancer_type):
    public_url = f"https://127.0.0.1:{allocate_ports(1)[0]}"
    with (
        provision_machines(tmp_path, [DEFAULT_PLAN], public_url) as cluster,
        balancer_type(cluster, public_url) as balancer,
    ):
        cluster.start_nodes([node.name for node in cluster.nodes])
        cluster.run_release(2)
        cluster.run_as(*NEW_AUTHORITY)
        install_files(cluster)
        result = cluster.run_as("operator", "vendor", "distrust-authority", expected_exit_code=75)
        assert f"certificate: {public_url}." in str(result)

        shutil.copytree(tmp_path / "vendor/balancer/tls", tmp_path / "balancer/tls", dirs_exist_ok=True)
        balancer.stop_process()
        with balancer:
            cluster.run_release(1)
            cluster.run_as("auditor", "audit")
            accept_authority(cluster)
            assert cluster.run_as("operator", "vendor", "end-overlap")["cut_off_sites"] == []
        install_files(cluster)
        shutil.copytree(tmp_path / "vendor/balancer/tls", tmp_path / "balancer/tls", dirs_exist_ok=True)
        with balancer:
            cluster.run_release()
            cluster.run_as("auditor", "audit")


def test_end_of_the_overlap_cuts_off_neither_an_auditor_nor_an_own_witness(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        cluster.run_release()
        cluster.run_as("operator", "model", "merge", "--label", "first")
        old_pem = (ca_file := tmp_path / "sites" / SITE / "auditor/outbound-ca.pem").read_bytes()
        acceptance = (
            "owner",
            "roster",
            "accept-proposal",
            cluster.run_as(*NEW_AUTHORITY)["authority_sha256"],
        )
        install_files(cluster)
        cluster.run_as(*acceptance, expected_exit_code=75)
        install_files(cluster, SITE, skipped_role="witness")
        (witness,) = [node for node in cluster.nodes if (node.site, node.role) == (SITE, "witness")]
        message = cluster.run_as(*acceptance, expected_exit_code=75)["error"]["message"]
        assert message.endswith(f"again: {witness.url} still trusts the former authority")
        assert SITE in str(cluster.run_as("operator", "vendor", "end-overlap", expected_exit_code=3))

        install_files(cluster, SITE)
        cluster.run_as(*acceptance)
        ca_file.write_bytes(old_pem)  # The auditor runs on another machine.
        assert cluster.run_as("operator", "vendor", "end-overlap")["cut_off_sites"] == []
        install_files(cluster)
        cluster.run_as("auditor", "model", "pull", "--output", tmp_path / "model")
        assert cluster.run_as("auditor", "audit")["verdict"] == "proven"


def test_overlap_does_not_end_unnoticed_for_a_removed_site(cluster):
    cluster.run_release(1)
    cluster.run_as("operator", "vendor", "remove-site", SITE)
    sha256 = cluster.run_as(*NEW_AUTHORITY)["authority_sha256"]
    assert SITE in str(cluster.run_as("operator", "vendor", "end-overlap", expected_exit_code=3))
    assert list_proposals(cluster)["authority"]["sha256"] == sha256
