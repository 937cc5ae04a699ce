"""A proposal brings back no witness key that has left a site's roster."""

import shutil
from pathlib import Path

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.ledger.service_proposal import ServiceProposal
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import REQUEST_FILE_NAME, initialize_site
from egressgate.provision.vendor import VENDOR_FILE_NAME, load_vendor_key, load_vendor_record
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_config
from tests.integration.test_leak_responses import cluster, rotate_vendor_key, store_proposal  # noqa: F401
from tests.integration.test_proposals import (
    accept_proposal,
    add_shard,
    add_witness_group,
    format_addresses,
    list_acceptances,
    list_proposals,
    propose_services,
    read_chain,
    start_vendor_nodes,
)
from tests.support.cluster import SITE, TODAY, run_cli, wait_until
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.machines import MachineCluster, allocate_addresses


def test_proposal_does_not_undo_the_owners_change_of_witnesses(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    add_shard(cluster)
    sha256 = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
    accept_proposal(cluster)
    add_witness_group(cluster)
    text = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    for old, new in zip(*load_vendor_record(tmp_path / "vendor").witness_groups, strict=True):
        text = text.replace(old.key, new.key).replace(old.url, new.url)
    (witness_file := tmp_path / "witnesses.toml").write_text(text)
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)
    witnesses = read_chain(cluster).roster.witnesses

    assert cluster.run_as("owner", "roster", "accept-proposal", sha256)["changes"] == []
    assert (list_proposals(cluster), list_acceptances(cluster)) == ({}, ["accepted"])
    propose_services(cluster, "--site", SITE, "--shard", "shard-0")
    accept_proposal(cluster)
    assert read_chain(cluster).roster.witnesses == witnesses
    arguments = ("operator", "vendor", "propose", "--site", SITE, "--witness-group", 0)
    assert "roster set-witnesses" in str(cluster.run_as(*arguments, expected_exit_code=3))


def test_restored_directory_does_not_use_a_replaced_witness_key(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    backup = shutil.copy(record_file := tmp_path / "vendor" / VENDOR_FILE_NAME, tmp_path / "backup")
    cluster.erase_disks("witness-1")
    cluster.run_as("operator", "vendor", "replace-witness", "witness-1", format_addresses(19))
    start_vendor_nodes(cluster, "witness-1")
    cluster.run_as("operator", "node", "update-roster")
    propose_services(cluster)
    accept_proposal(cluster)

    shutil.copy(backup, record_file)
    initialize_site(tmp_path / "late", SiteLayout(name="late", replicas=allocate_addresses(21, 22, 23)))
    enrolment = ("enrol", tmp_path / "late" / REQUEST_FILE_NAME, "--output", tmp_path / "response")
    for arguments in (("propose",), enrolment):
        result = cluster.run_as("operator", "vendor", *arguments, expected_exit_code=2)
        assert "a replaced key of vendor.example/witness-1" in result["error"]["message"]


def test_move_is_cancelled_after_the_owner_has_removed_a_witness(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    add_witness_group(cluster)
    text = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    parts = text.split("[[witness]]")
    (witness_file := tmp_path / "witnesses.toml").write_text(
        "[[witness]]".join(part for part in parts if "vendor.example/witness-1+" not in part)
    )
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)
    assert SITE in propose_services(cluster, "--site", SITE, "--witness-group", 1)
    assert propose_services(cluster, "--site", SITE, "--witness-group", 0) == {}
    assert propose_services(cluster) == list_proposals(cluster) == {}


def test_restored_registry_keeps_a_move_that_a_former_key_signed(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    add_shard(cluster)
    rotate_vendor_key(cluster)
    pending_sites = propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    shutil.rmtree(tmp_path / "vendor/registry/proposals")
    assert propose_services(cluster) == pending_sites
    assert cluster.run_as("owner", "roster", "accept-proposal", pending_sites[SITE])["changes"]


@mark_known_issue("without the registry's copy, a former key's proposal cannot be told from a thief's")
def test_restored_registry_keeps_a_move_that_preceded_a_key_rotation(
    cluster: MachineCluster,  # noqa: F811
    tmp_path: Path,
) -> None:
    add_shard(cluster)
    assert list(propose_services(cluster, "--site", SITE, "--shard", "shard-1")) == [SITE]
    rotate_vendor_key(cluster)
    shutil.rmtree(tmp_path / "vendor/registry/proposals")
    require_promise(SITE in propose_services(cluster), "the move is cancelled")


def add_unknown_witness(cluster: MachineCluster) -> None:  # noqa: F811
    """Log a fifth witness under the vendor's name."""
    text = run_cli("roster", "show", "--witnesses", "--config", cluster.get_config("owner")).stdout
    key = generate_signing_key("vendor.example/witness-9", KeyType.COSIGNATURE).verifier.encode()
    table = f'[[witness]]\nkey = "{key}"\nurl = "https://{format_addresses(19)}"\noperator = "other"\n'
    (witness_file := cluster.directory / "witnesses.toml").write_text(
        text[text.index("[[witness]]") :] + table
    )
    cluster.run_as("owner", "roster", "set-witnesses", witness_file)


def test_added_witness_hides_no_proposal_and_fails_no_fleet_proposal(cluster: MachineCluster) -> None:  # noqa: F811
    propose_services(cluster)
    rotate_vendor_key(cluster)
    add_unknown_witness(cluster)
    assert list(list_proposals(cluster)) == ["vendor-key"]
    assert [each["kind"] for each in cluster.run_as("auditor", "audit")["proposals"]] == ["vendor-key"]
    wait_until(lambda: list_acceptances(cluster) == ["not-proposed"])
    assert list(cluster.run_as("operator", "vendor", "propose")["refused_sites"]) == [SITE]
    cluster.run_as("operator", "vendor", "propose", "--site", SITE, expected_exit_code=1)


def test_invalid_service_proposal_hides_no_vendor_key(cluster: MachineCluster) -> None:  # noqa: F811
    config, chain = load_config(cluster.operator_config, OperatorConfig), read_chain(cluster)
    key = load_vendor_key(config)
    enrolment = replace(chain.enrolment, owner_key=chain.roster.log_key).sign_note(key)
    proposal = ServiceProposal(enrolment=enrolment, witnesses=(), model_log_urls=config.model_log_urls)
    store_proposal(cluster, proposal.sign_note(key))
    rotate_vendor_key(cluster)
    assert list(list_proposals(cluster)) == ["vendor-key"]


def test_removed_site_erases_after_two_witness_replacements(cluster: MachineCluster) -> None:  # noqa: F811
    cluster.run_as("operator", "vendor", "remove-site", SITE, "--yes")
    for name, machine_number in (("witness-1", 18), ("witness-2", 19)):
        cluster.erase_disks(name)
        cluster.run_as("operator", "vendor", "replace-witness", name, format_addresses(machine_number))
        start_vendor_nodes(cluster, name)
        cluster.run_as("operator", "node", "update-roster")
        assert list(propose_services(cluster)) == [SITE]
        accept_proposal(cluster)
    assert propose_services(cluster) == {}
    assert cluster.run_as("owner", "policy", "erase", "--to", TODAY, "--yes")["matched_count"] == 2
