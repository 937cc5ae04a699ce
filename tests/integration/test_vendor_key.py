"""The vendor rotates its key after a thief has enrolled a site with it. Only one owner accepts."""

import shutil
from pathlib import Path

from egressgate.aggregator.config import OperatorConfig
from egressgate.cluster.clock import get_shared_clock_file
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.provisioning import list_topology_nodes
from egressgate.owner.policy import build_budget
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import REQUEST_FILE_NAME, initialize_site, join_site
from egressgate.provision.vendor import enrol_sites, load_vendor_record
from egressgate.transport.config import load_config
from tests.integration.test_proposals import (
    PLAN_TEXT,
    SECOND_SITE,
    accept_proposal,
    add_shard,
    list_acceptances,
    list_proposals,
    propose_services,
)
from tests.integration.test_vendor_authority import install_files
from tests.support.cluster import SITE, run_cli
from tests.support.machines import MachineCluster, allocate_addresses, provision_machines
from tests.support.soft_hsm import SoftToken

ROTATION = ("operator", "vendor", "rotate-key")


def start_site(cluster: MachineCluster, name: str, config_file: Path) -> None:
    """Enrol a site with the vendor key of `config_file`. A copy's holder calls no service for that."""
    directory, settings = (
        cluster.directory / "sites" / name,
        load_vendor_record(config_file.parent).layout.settings,
    )
    layout = SiteLayout(name=name, replicas=allocate_addresses(21, 22, 23), settings=settings)
    request = initialize_site(directory, layout)
    if config_file == cluster.operator_config:
        path = cluster.directory / "response.txt"
        cluster.run_as("operator", "vendor", "enrol", directory / REQUEST_FILE_NAME, "--output", path)
        response = path.read_text()
    else:
        (response,) = enrol_sites(config_file, [request])
    key = load_config(config_file, OperatorConfig).vendor_key
    join_site(
        directory, response, key, build_budget(), DEFAULT_PLAN, get_shared_clock_file(cluster.directory)
    )
    for node in (nodes := list_topology_nodes(layout)):
        cluster.install_node(node)
    cluster.start_nodes([node.name for node in nodes])


def test_former_key_admits_only_the_sites_of_the_registry(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        cluster.run_release(1)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        stolen_config = shutil.copytree(tmp_path / "vendor", tmp_path / "stolen") / "operator.toml"
        start_site(cluster, "forged", stolen_config)
        cluster.run_release(1, site="forged")
        pull = ("auditor", "model", "pull", "--output", tmp_path / "model")
        cluster.run_as(*pull, site="forged")

        cluster.run_as(*ROTATION, "--resume", expected_exit_code=2)
        assert "registry lacks: forged." in str(cluster.run_as(*ROTATION, expected_exit_code=3))
        result = cluster.run_as(*ROTATION, "--drop-unregistered", "--timeout", 10, expected_exit_code=75)
        assert str(result).count("copy its tls/revocations.json") == 10  # With the four witnesses.
        key = load_config(cluster.operator_config, OperatorConfig).vendor_key
        install_files(cluster)
        assert cluster.run_as(*ROTATION, "--resume")["vendor_key"] == key

        assert "did not enrol forged" in str(
            cluster.run_as(*pull, "--timeout", 10, site="forged", expected_exit_code=None)
        )
        cluster.run_release(0, "--timeout", 3, site="forged", expected_exit_code=75)
        assert cluster.run_as("operator", "vendor", "rebuild-registry")["restored_sites"] == []
        result = run_cli(*ROTATION[1:], "--config", stolen_config, expected_exit_code=2)
        assert "lacks the newest vendor key" in result.stderr

        cluster.run_as("operator", "vendor", "renew-certificates", "--new-authority")
        install_files(cluster)
        add_shard(cluster)
        start_site(cluster, "late", cluster.operator_config)
        for site in (SITE, "late"):
            cluster.run_release(site=site)
        cluster.kill_nodes(*(names := cluster.list_members("shard-1")))  # Its first log has the new key.
        cluster.start_nodes(names)
        cluster.run_as("operator", "model", "merge", "--label", "second")
        assert cluster.run_as("auditor", "audit", site="late")["proposals"] == []
        for kind in ("vendor_key", "authority"):
            assert list_acceptances(cluster, kind) == ["accepted", "pending"]  # By name.
        shutil.rmtree(tmp_path / "vendor/registry")
        assert cluster.run_as("operator", "vendor", "rebuild-registry")["restored_sites"] == ["late", SITE]


def test_removal_ends_the_deferral_of_a_dropped_site_that_a_merge_has_used(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        start_site(cluster, "forged", cluster.operator_config)
        cluster.run_release(1, site="forged")
        cluster.run_as("operator", "model", "merge", "--label", "first")
        (tmp_path / "vendor/registry/forged.enrolment").unlink()
        removal = ("operator", "vendor", "remove-site", "forged", "--yes")
        # A shard still lists the site.
        assert "rebuild-registry" in str(cluster.run_as(*removal, "--erase", expected_exit_code=2))

        cluster.run_as(*ROTATION, "--drop-unregistered", "--timeout", 8, expected_exit_code=75)
        install_files(cluster)
        cluster.run_as(*ROTATION, "--resume")
        merge = ("operator", "model", "merge", "--label", "second")
        assert "vendor remove-site forged --erase" in str(cluster.run_as(*merge, expected_exit_code=75))
        assert "pass --erase" in str(cluster.run_as(*removal, expected_exit_code=2))
        assert cluster.run_as(*removal, "--erase")["shards"] == ["shard-0"]
        assert cluster.run_as(*merge)["deferred_sites"] == {}
        assert cluster.run_as("operator", "vendor", "rebuild-registry")["unrecovered_sites"] == []


def test_version_that_used_a_dropped_site_lists_the_other_releases(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        start_site(cluster, "forged", cluster.operator_config)
        for site in (SITE, "forged"):
            cluster.run_release(1, site=site)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        (tmp_path / "vendor/registry/forged.enrolment").unlink()
        cluster.run_as(*ROTATION, "--drop-unregistered", "--timeout", 8, expected_exit_code=75)
        install_files(cluster)
        cluster.run_as(*ROTATION, "--resume")
        cluster.run_as("operator", "vendor", "remove-site", "forged", "--yes", "--erase")

        result = cluster.run_as("operator", "model", "show", 1, "--releases")
        assert ({each["site"] for each in result["releases"]}, result["dropped_sites"]) == (
            {SITE},
            ["forged"],
        )
        refusal = cluster.run_as("operator", "model", "verify", 1, expected_exit_code=2)
        assert "forged, which was removed" in refusal["error"]["message"]
        export = cluster.run_as("operator", "stats", "export", "--allow-partial")
        assert (export["release_count"], export["dropped_sites"]) == (len(result["releases"]), ["forged"])


def test_new_key_can_be_in_a_token(create_cluster, tmp_path, monkeypatch):
    key_file = SoftToken(tmp_path / "token", monkeypatch).create_linked_key("vendor", "vendor-2030")
    cluster, directory = create_cluster(), tmp_path / "late"
    initialize_site(directory, SiteLayout(name="late", replicas=allocate_addresses(21, 22, 23)))
    enrolment = (
        "operator",
        "vendor",
        "enrol",
        directory / REQUEST_FILE_NAME,
        "--output",
        tmp_path / "response",
    )
    cluster.run_as(*enrolment)

    key = cluster.run_as(*ROTATION, "--new-key", key_file)["vendor_key"]
    for options in ((), ("--new-key", key_file)):
        assert "--new-key" in str(cluster.run_as(*ROTATION, *options, expected_exit_code=2))
    cluster.run_as(*enrolment)
    chain = join_site(directory, (tmp_path / "response").read_text(), key, build_budget(), DEFAULT_PLAN)
    assert key.startswith("vendor-2030+") and chain.enrolment.vendor_key != key


def test_each_site_gets_proposals_under_the_key_that_it_trusts(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN, DEFAULT_PLAN]) as cluster:
        cluster.start_nodes([node.name for node in cluster.nodes])
        for site in (sites := (SITE, SECOND_SITE)):
            cluster.run_release(1, site=site)
        cluster.run_as("auditor", "audit", "--export", tmp_path / "earlier.jsonl")
        add_shard(cluster)
        propose_services(cluster, "--site", SITE, "--site", SECOND_SITE, "--shard", "shard-1")
        keys = []
        for _ in range(2):
            cluster.run_as(*ROTATION, "--timeout", 8, expected_exit_code=75)
            install_files(cluster)
            keys.append(cluster.run_as(*ROTATION, "--resume")["vendor_key"])

        acceptance = ("owner", "roster", "accept-proposal", list_proposals(cluster)["vendor-key"]["sha256"])
        for options in ((), ("--vendor-key", keys[0])):
            assert "--vendor-key" in str(cluster.run_as(*acceptance, *options, expected_exit_code=2))
        for _ in range(2):
            assert cluster.run_as(*acceptance, "--vendor-key", keys[1])["roster"]["epoch"] == 1
        cluster.run_as("owner", "roster", "rotate-key", "auditor")
        assert list_acceptances(cluster, "vendor_key") == ["accepted", "pending"]
        assert list_proposals(cluster) == {}  # The former key signed the move.
        assert list_acceptances(cluster) == ["not-proposed", "pending"]

        propose_services(cluster)
        (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
        cluster.run_as("operator", "plan", "propose", plan_file)
        for site, expected_kinds in zip(sites, (["plan"], ["plan", "vendor-key"]), strict=True):
            accept_proposal(cluster, site)
            cluster.run_as("owner", "policy", "review-proposal", site=site)
            cluster.run_release(site=site)
            report = cluster.run_as("auditor", "audit", "--export", tmp_path / f"{site}.jsonl", site=site)
            assert [each["kind"] for each in report["proposals"]] == expected_kinds
            assert ("Accepted the vendor key" in str(report)) == (site == SITE)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        for name in ("earlier", SITE):
            run_cli("verify", tmp_path / f"{name}.jsonl", "--trust", cluster.get_config("trust"))
