"""The action that docs/keys.md names for a leaked key ends that key's effect."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inventory import publish_proposal
from egressgate.aggregator.registry import load_enrolments
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.used_shards import record_used_shards
from egressgate.api.proposals import (
    READ_PROPOSAL_PAGE,
    UPDATE_PROPOSAL_PAGE,
    ProposalPage,
    ProposalPageRequest,
)
from egressgate.api.rosters import ADD_FIRST_LINK, ChainRequest
from egressgate.api.used_shards import MAX_USED_SHARD_COUNT
from egressgate.api.vendor import ProposalRequest
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.service_proposal import ServiceProposal
from egressgate.owner.files import hold_lock
from egressgate.privacy.plan import encode_plan
from egressgate.provision import vendor
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import initialize_site
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.tlog.note import Note, parse_note
from egressgate.transport.config import load_config
from egressgate.transport.group_client import ShardClient
from tests.integration.test_proposals import (
    PLAN_TEXT,
    accept_proposal,
    add_shard,
    list_proposals,
    propose_services,
    read_chain,
)
from tests.integration.test_vendor_authority import install_files
from tests.support.cluster import SITE
from tests.support.machines import MachineCluster, allocate_addresses, provision_machines


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[MachineCluster]:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as machines:
        machines.start_nodes([node.name for node in machines.nodes])
        machines.run_release(1)
        yield machines


def enrol_site(cluster: MachineCluster, name: str) -> Enrolment:
    layout = SiteLayout(name=name, replicas=allocate_addresses(21, 22, 23))
    vendor.enrol_site(cluster.operator_config, initialize_site(cluster.directory / name, layout), None, 60)
    config = load_config(cluster.operator_config, OperatorConfig)
    enrolments = load_enrolments(config.registry_directory, *config.vendor_keys)
    return next(each for each in enrolments.values() if each.site == name)


def rotate_vendor_key(cluster: MachineCluster) -> str:
    cluster.run_as("operator", "vendor", "rotate-key", "--timeout", 8, expected_exit_code=75)
    install_files(cluster)
    return str(cluster.run_as("operator", "vendor", "rotate-key", "--resume")["vendor_key"])


def test_new_site_avoids_the_shard_that_every_site_leaves(cluster: MachineCluster) -> None:
    add_shard(cluster)
    propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    shards = [enrol_site(cluster, name).mirror.shard for name in ("first", "second")]
    accept_proposal(cluster)
    assert [*shards, enrol_site(cluster, "third").mirror.shard] == ["shard-1"] * 3


def test_enrolment_that_waits_for_a_rotation_has_the_new_key(cluster: MachineCluster, monkeypatch) -> None:
    keys = []

    def rotate_before_lock(path: Path) -> contextlib.AbstractContextManager[int]:
        keys.append(rotate_vendor_key(cluster))
        return hold_lock(path)

    layout = SiteLayout(name="late", replicas=allocate_addresses(21, 22, 23))
    monkeypatch.setattr(vendor, "hold_lock", rotate_before_lock)
    vendor.enrol_sites(cluster.operator_config, [initialize_site(cluster.directory / "late", layout)])
    config = load_config(cluster.operator_config, OperatorConfig)
    assert [load_enrolments(config.registry_directory, *config.vendor_keys)[1].vendor_key] == keys


def test_former_vendor_key_proposes_no_plan(cluster: MachineCluster, tmp_path: Path) -> None:
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
    cluster.run_as("operator", "plan", "propose", plan_file)
    config = load_config(cluster.operator_config, OperatorConfig)
    former_key, plan = vendor.load_vendor_key(config), encode_plan(DEFAULT_PLAN)
    rotate_vendor_key(cluster)
    proposal = PlanProposal(plan_sha256=compute_digest(plan), time=2**36)
    request = ProposalRequest(proposal=proposal.sign_note(former_key), plan=plan)
    with pytest.raises(VerificationError, match="signature"):
        run_operation(
            cluster.operator_config, lambda session: publish_proposal(session, config.shards, request)
        )
    add_shard(cluster)  # It refuses the earlier proposal, which must not fail the enrolment.
    assert enrol_site(cluster, "late").mirror.shard == "shard-1"


def revoke_operator(cluster: MachineCluster) -> None:
    cluster.run_as("operator", "roster", "revoke-certificate", "operator")


def store_proposal(cluster: MachineCluster, note: str) -> None:
    page = ProposalPage(index=0, proposals={0: note})
    run_operation(
        cluster.operator_config,
        lambda session: session.model_log_client.call_leader(UPDATE_PROPOSAL_PAGE, page),
    )


def test_former_vendor_key_does_not_fill_the_list_of_shards(cluster: MachineCluster) -> None:
    """The vendor's own commands record the shards that the thief's sites name."""
    key = vendor.load_vendor_key(load_config(cluster.operator_config, OperatorConfig))
    enrolment = replace(read_chain(cluster).enrolment, slot=1)
    notes = [
        replace(enrolment, mirror=replace(enrolment.mirror, key=f"forged-{index}")).sign_note(key)
        for index in range(MAX_USED_SHARD_COUNT)
    ]
    run_operation(cluster.operator_config, lambda session: record_used_shards(session, notes), 600)
    rotate_vendor_key(cluster)
    add_shard(cluster)
    propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    assert accept_proposal(cluster)["changes"]


def test_former_vendor_keys_service_proposal_blocks_nothing(cluster: MachineCluster) -> None:
    config = load_config(cluster.operator_config, OperatorConfig)
    key, chain = vendor.load_vendor_key(config), read_chain(cluster)
    enrolment = replace(chain.enrolment, mirror=replace(chain.enrolment.mirror, shard="forged"))
    note = replace(enrolment, owner_key=chain.roster.log_key).sign_note(key)
    store_proposal(
        cluster,
        ServiceProposal(enrolment=note, witnesses=(), model_log_urls=config.model_log_urls).sign_note(key),
    )
    rotate_vendor_key(cluster)
    cluster.run_as("owner", "gate", "recover")
    assert propose_services(cluster) == {}
    assert list(list_proposals(cluster)) == ["vendor-key"]


async def read_note(session: Session) -> str:
    page = await session.model_log_client.call_leader(READ_PROPOSAL_PAGE, ProposalPageRequest(index=0))
    return page.proposals[0]


def test_changed_signatures_of_a_replaced_proposal_restore_no_move(cluster: MachineCluster) -> None:
    add_shard(cluster)
    rotate_vendor_key(cluster)
    propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    move = parse_note(run_operation(cluster.operator_config, read_note).encode())
    propose_services(cluster, "--site", SITE, "--shard", "shard-0")
    cancellation = parse_note(run_operation(cluster.operator_config, read_note).encode())
    for lines in ((move.signatures[0], cancellation.signatures[1]), move.signatures * 2):
        with pytest.raises(VerificationError, match="signature"):
            store_proposal(cluster, Note(move.text, lines).encode().decode())
    for lines in (move.signatures[1:], move.signatures[::-1]):
        store_proposal(cluster, Note(move.text, lines).encode().decode())
        assert propose_services(cluster) == {}


def test_repeated_propose_cancels_a_move_that_a_revoked_operator_replayed(cluster: MachineCluster) -> None:
    add_shard(cluster)
    propose_services(cluster, "--site", SITE, "--shard", "shard-1")
    note = run_operation(cluster.operator_config, read_note)
    propose_services(cluster, "--site", SITE, "--shard", "shard-0")
    store_proposal(cluster, note)
    revoke_operator(cluster)
    assert propose_services(cluster) == list_proposals(cluster) == {}


def test_merge_is_no_repeat_of_a_revoked_operators_reverted_version(cluster: MachineCluster) -> None:
    for label in ("good", "next-week"):
        cluster.run_as("operator", "model", "merge", "--label", label)
    revoke_operator(cluster)
    cluster.run_as("operator", "model", "revert", 1, "--label", "revert")
    assert cluster.run_as("operator", "model", "merge", "--label", "good")["duplicate"]
    result = cluster.run_as("operator", "model", "merge", "--label", "next-week", expected_exit_code=2)
    assert "another label" in result["error"]["message"]


def test_former_vendor_keys_claim_of_an_origin_blocks_no_move(cluster: MachineCluster) -> None:
    add_shard(cluster)
    config, chain = load_config(cluster.operator_config, OperatorConfig), read_chain(cluster)
    owner_key = generate_signing_key("other", KeyType.ED25519)
    enrolment = replace(chain.enrolment, owner_key=owner_key.verifier.encode(), mirror=config.shards[1])
    roster = replace(
        chain.roster,
        owner_key=enrolment.owner_key,
        enrolment=enrolment.sign_note(vendor.load_vendor_key(config)),
    )
    request = ChainRequest(roster_notes=(roster.sign_note(owner_key),))
    run_operation(
        cluster.operator_config,
        lambda session: ShardClient(session.http, config.shards[1].urls).call(ADD_FIRST_LINK, request, 60),
    )
    cluster.run_as(
        "operator", "vendor", "rotate-key", "--drop-unregistered", "--timeout", 8, expected_exit_code=75
    )
    install_files(cluster)
    cluster.run_as("operator", "vendor", "rotate-key", "--resume")
    sha256 = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
    assert cluster.run_as("owner", "roster", "accept-proposal", sha256)["changes"]
    assert cluster.run_as("auditor", "audit")["verdict"] == "proven"
