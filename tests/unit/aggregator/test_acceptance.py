"""The state of a service proposal that has no record in the registry, like any that 0.3.0 published."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.admin.moves import move_node
from egressgate.admin.public_url import find_unchanged_model_log_urls
from egressgate.aggregator.proposal_archive import ArchivedServiceProposal
from egressgate.aggregator.proposals import judge_services
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.service_proposal import ServiceProposal
from egressgate.provision.layout import Address
from egressgate.provision.organisation import Organisation
from egressgate.provision.site import initialize_site
from egressgate.provision.vendor import (
    enrol_sites,
    initialize_vendor,
    load_vendor_record,
    write_vendor_record,
)
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder
from tests.unit.provision.test_enrolment import SITE, VENDOR


@pytest.mark.parametrize(
    ("shard_url", "model_log_url", "expected_state"),
    [
        ("https://public.example/shard-1-0", "https://public.example/model-log-0", "accepted"),
        ("https://public.example/shard-1-0", "https://other.example/model-log-0", "unknown"),
        ("https://shard.example:1", "https://model.example:1", "unknown"),
    ],
)
def test_accepted_move_without_a_record(shard_url: str, model_log_url: str, expected_state: str) -> None:
    site = SiteLogBuilder()
    chain = site.ledger.chain
    mirror = replace(chain.enrolment.mirror, shard="shard-1", urls=(shard_url,))
    proposal = ServiceProposal(
        enrolment=replace(chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY),
        witnesses=chain.roster.witnesses,
        model_log_urls=(model_log_url,),
    )
    record = ArchivedServiceProposal(note=proposal.sign_note(VENDOR_KEY))
    moved_chain = verify_chain((*chain.notes, site.sign_roster(enrolment=proposal.enrolment)))
    assert [judge_services(record, each) for each in (chain, moved_chain)] == ["pending", expected_state]
    assert judge_services(record, moved_chain, proposal.model_log_urls) == "accepted"


@pytest.mark.parametrize("change", ["move", "replacement", "other-authority", "removal"])
def test_only_original_certificates_show_that_the_model_log_never_moved(tmp_path: Path, change: str) -> None:
    config = initialize_vendor(directory := tmp_path / "vendor", VENDOR)
    enrol_sites(config_file := directory / "operator.toml", [initialize_site(tmp_path / "site", SITE)])
    assert find_unchanged_model_log_urls(directory) == config.model_log_urls
    node = VENDOR.list_replicas()[2]
    if change == "move":
        move_node(config_file, node.name, Address(node.address.host, 7500), None, allows_direct_sites=True)
    elif change == "replacement":
        Organisation(directory, VENDOR).issue_node_certificate(node, serial=1)
    elif change == "other-authority":
        initialize_vendor(tmp_path / "other", VENDOR)
        shutil.copytree(
            tmp_path / "other" / node.directory_name, directory / node.directory_name, dirs_exist_ok=True
        )
    else:
        shutil.rmtree(directory / node.directory_name)
    assert find_unchanged_model_log_urls(directory) is None


@pytest.mark.parametrize("has_other_authority", [False, True])
def test_move_that_adds_no_host_name_is_detected(tmp_path: Path, has_other_authority: bool) -> None:
    initialize_vendor(directory := tmp_path / "vendor", VENDOR)  # Its registry lists no site.
    node = VENDOR.list_replicas()[2]
    if has_other_authority:  # The built-in certificate stays in `tls/`, and 0.3.0 recorded no URLs.
        initialize_vendor(tmp_path / "other", VENDOR)
        path = Organisation(directory, VENDOR).get_config_file(node)
        path.write_text(path.read_text().replace('"tls/', f'"../../other/{node.directory_name}/tls/'))
        write_vendor_record(directory, replace(load_vendor_record(directory), first_model_log_urls=None))
    move_node(directory / "operator.toml", node.name, Address(node.address.host, 7500), None)
    assert find_unchanged_model_log_urls(directory) is None


@pytest.mark.parametrize("is_moved_by_0_3_0", [False, True])
def test_move_of_a_vendor_of_0_3_0_is_detected_if_its_registry_lacked_the_site(
    tmp_path: Path, is_moved_by_0_3_0: bool
) -> None:
    initialize_vendor(directory := tmp_path / "vendor", VENDOR)  # Like a backup from before the enrolment.
    write_vendor_record(directory, replace(load_vendor_record(directory), first_model_log_urls=None))
    node = VENDOR.list_replicas()[2]
    move_node(directory / "operator.toml", node.name, Address(node.address.host, 7500), None)
    if is_moved_by_0_3_0:
        write_vendor_record(directory, replace(load_vendor_record(directory), first_model_log_urls=None))
    assert find_unchanged_model_log_urls(directory) is None
