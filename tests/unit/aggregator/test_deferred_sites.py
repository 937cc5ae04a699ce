"""Which sites a merge defers, and what a repeat of its label reports."""

import asyncio
import dataclasses
import os
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.inspection import list_versions
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.aggregator.proposal_archive import ArchivedServiceProposal
from egressgate.aggregator.proposals import publish_service_proposals
from egressgate.aggregator.session import Session
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.aggregator.witness_reader import WitnessReader
from egressgate.api.proposals import READ_PROPOSAL_PAGE, ProposalPage
from egressgate.api.vendor import READ_INVENTORY, READ_RANGES
from egressgate.errors import ConflictError, NotFoundError, UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.roster import Mirror, TreeHead, Witness
from egressgate.ledger.service_proposal import ServiceProposal
from egressgate.lineage.recipe import Recipe
from egressgate.tlog.keys import KeyType
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from tests.support.site_log import START_DATE, VENDOR_KEY, derive_key
from tests.unit.aggregator.test_withdrawal_positions import (
    prove_last_entry,
    register_proof,
    withdraw_releases,
)
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, intercept_requests, simulate_vendor


def fail_requests(session: Session, path: str, error_type: type[NotFoundError | UnavailableError]) -> Session:
    async def reply_with_error(request: Request) -> Response | None:
        return encode_error(error_type("injected")) if request.path == path else None

    return intercept_requests(session, reply_with_error)


def configure_shards(session: Session, *shards: Mirror) -> Session:
    config = SimpleNamespace(shards=shards, registry_directory=Path(os.devnull))  # No archived proposal.
    return dataclasses.replace(session, config=config)


@simulate_vendor(shard_count=2)
async def test_pin_and_repeated_label_report_the_deferred_sites(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.shards[1]:
        host.kill_process()
    preview, file = await preview_merge(vendor.session, "week")
    assert list(preview.deferred_sites) == ["site-0001"]
    assert (await merge_preview(vendor.session, "week", file)).deferred_sites == preview.deferred_sites
    assert (await merge_releases(vendor.session, "week")).deferred_sites == preview.deferred_sites


@simulate_vendor(site_count=1, shard_count=2)
async def test_export_waits_only_once_for_an_unreachable_shard(vendor: SimulatedVendor) -> None:
    for age_days in range(3):
        await vendor.deliver_updates(age_days)
        await merge_releases(vendor.session, f"week-{age_days}")
    for host in vendor.shards[1]:
        host.kill_process()
    session, start = configure_shards(vendor.session, *vendor.mirrors), asyncio.get_running_loop().time()
    assert (await export_statistics(session, 1)).release_count == 6
    assert asyncio.get_running_loop().time() - start < 2 * session.shard_timeout_seconds


async def propose_shard(vendor: SimulatedVendor, shard_index: int) -> str:
    """Propose a shard to the first site, and return the proposed enrolment."""
    proposal = ServiceProposal(
        enrolment=replace(vendor.enrolments[0], mirror=vendor.mirrors[shard_index]).sign_note(VENDOR_KEY),
        witnesses=vendor.sites[0].ledger.chain.roster.witnesses,
        model_log_urls=vendor.session.model_log_urls,
    )
    record = ArchivedServiceProposal(note=proposal.sign_note(VENDOR_KEY))
    await publish_service_proposals(vendor.session, {0: record})
    return proposal.enrolment


async def move_site(vendor: SimulatedVendor, shard_index: int) -> None:
    """Move the first site. Its former shard does not receive the roster."""
    vendor.sites[0].append_roster(enrolment=await propose_shard(vendor, shard_index))
    vendor.sites[0].append_handover()
    await vendor.deliver_log(vendor.sites[0])


def stop_second_shard(vendor: SimulatedVendor) -> Session:
    for host in vendor.shards[1]:
        host.kill_process()
    # A session selects URLs by key, and the simulated shards share theirs.
    return configure_shards(vendor.session, *(replace(each, key=each.shard) for each in vendor.mirrors))


def omit_vendor_witnesses() -> AbstractContextManager[object]:
    """Leave every site unchecked, as if it had only its own witnesses."""
    return mock.patch.object(
        Session, "create_witness_reader", lambda session, _: WitnessReader(session.http, (), 1)
    )


@simulate_vendor(site_count=3, shard_count=2)
async def test_site_is_deferred_while_its_proposed_shard_is_unreachable(vendor: SimulatedVendor) -> None:
    """The former shard lacks the move, and only the new one knows of the withdrawal."""
    await vendor.deliver_updates()
    _, file = await preview_merge(stop_second_shard(vendor), "first")
    await vendor.start_hosts(vendor.shards[1])
    await move_site(vendor, 1)
    vendor.sites[0].append_command(Withdraw())
    await vendor.deliver_log(vendor.sites[0])
    session = stop_second_shard(vendor)
    with omit_vendor_witnesses():
        with pytest.raises(UnavailableError, match="may have moved"):
            await merge_preview(session, "first", file)
        result = await merge_releases(session, "first")
    assert result.release_count == 2
    assert "may have moved" in result.deferred_sites["site-0000"]
    await vendor.start_hosts(vendor.shards[1])
    assert (await merge_releases(session, "second")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor(site_count=1, shard_count=2)
async def test_replaced_model_log_replica_cannot_hide_a_proposal(vendor: SimulatedVendor) -> None:
    class ReplacedReplicaClient:
        async def send_request(self, url: str, request: Request, timeout_seconds: float) -> Response:
            if (url, request.path) != (vendor.model_log[0].url, READ_PROPOSAL_PAGE.path):
                return await vendor.session.http.send_request(url, request, timeout_seconds)
            if request.check_server is not None:
                request.check_server(PeerIdentity("model-log", "model-log-0", serial=0))
            return Response(200, msgpack.encode(ProposalPage(index=0, proposals={})))

    await vendor.deliver_updates()
    await move_site(vendor, 1)
    vendor.model_log[0].kill_process()
    roster = vendor.model_keys.ledger.chain.roster
    replicas = (replace(roster.replicas[0], serial=1), *roster.replicas[1:])
    vendor.session.model_log_serials.add_roster(replace(roster, replicas=replicas))
    session = dataclasses.replace(stop_second_shard(vendor), http=ReplacedReplicaClient())
    with omit_vendor_witnesses(), pytest.raises(UnavailableError, match="may have moved"):
        await merge_releases(session, "week")


@simulate_vendor(site_count=1, shard_count=2)
async def test_witnesses_show_whether_a_site_moved_to_an_unreachable_shard(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await propose_shard(vendor, 1)
    session = fail_requests(stop_second_shard(vendor), READ_PROPOSAL_PAGE.path, UnavailableError)
    assert (await merge_releases(session, "first")).release_count == 2
    await vendor.start_hosts(vendor.shards[1])
    await vendor.deliver_updates(age_days=1)
    await move_site(vendor, 1)
    await vendor.witness_log(vendor.sites[0])
    with pytest.raises(UnavailableError, match="is behind"):
        await merge_releases(stop_second_shard(vendor), "second")


@simulate_vendor(site_count=1, shard_count=2)
async def test_withdrawal_binds_after_an_override_and_a_move(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await vendor.witness_log(site := vendor.sites[0])
    site.witness_keys = [derive_key(f"own-{index}", KeyType.COSIGNATURE) for index in range(4)]
    witnesses = tuple(
        Witness(key.verifier.encode(), f"https://{key.verifier.name}.example", "customer")
        for key in site.witness_keys
    )
    site.append_roster(
        witnesses=witnesses, last_witnessed=TreeHead(site.tree.size, site.tree.compute_root().hex())
    )
    await move_site(vendor, 1)
    await withdraw_releases(vendor, Withdraw())
    with suppress(UnavailableError):
        assert (await merge_releases(stop_second_shard(vendor), "week")).release_count == 0


@simulate_vendor(site_count=1, shard_count=3)
async def test_site_with_a_replaced_proposal_waits_for_every_shard(vendor: SimulatedVendor) -> None:
    vendor.sites[0].append_roster()  # A shard's enrolment replaces the registry's only after epoch 0.
    vendor.sites[0].append_handover()
    await vendor.deliver_updates()
    await move_site(vendor, 1)
    vendor.enrolments[0] = vendor.sites[0].ledger.chain.enrolment
    await propose_shard(vendor, 0)
    with omit_vendor_witnesses():
        with pytest.raises(UnavailableError, match="may have moved"):
            await merge_releases(stop_second_shard(vendor), "week")
        await move_site(vendor, 2)
        with pytest.raises(UnavailableError, match="may have moved"):
            await merge_releases(session := stop_second_shard(vendor), "week")
        session = configure_shards(session, *session.config.shards[::2])
        assert (await merge_releases(session, "week")).release_count == 2


@simulate_vendor(site_count=1, shard_count=2)
async def test_deferral_for_a_retired_shard_names_its_remedy(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await propose_shard(vendor, 1)
    session = configure_shards(vendor.session, vendor.mirrors[0])
    with omit_vendor_witnesses():
        with pytest.raises(UnavailableError, match="`vendor propose --site site-0000 --shard shard-0`"):
            await merge_releases(session, "week")
        await propose_shard(vendor, 0)
        assert (await merge_releases(session, "week")).release_count == 2


@pytest.mark.parametrize("outdated_file", ["registry", "operator.toml", "both"])
def test_withdrawal_binds_after_a_move_that_the_operators_files_lack(outdated_file: str) -> None:
    @simulate_vendor(site_count=3, shard_count=2)
    async def run_scenario(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        await move_site(vendor, 1)
        vendor.sites[0].append_command(Withdraw())
        await vendor.deliver_log(vendor.sites[0])
        if outdated_file == "both":  # In the other cases, it binds even if the model log has lost it.
            await register_proof(vendor, prove_last_entry(vendor.sites[0]))
        session = stop_second_shard(vendor)
        if outdated_file != "operator.toml":
            await propose_shard(vendor, 0)
        if outdated_file != "registry":
            session = configure_shards(session, vendor.mirrors[0])
            del vendor.enrolments[1]  # The only other site of the second shard.
        with omit_vendor_witnesses():
            assert (await merge_releases(session, "week")).release_count == 2  # Those of the third site.

    run_scenario()


@simulate_vendor(site_count=1, shard_count=2)
async def test_withdrawal_binds_after_a_return_to_an_earlier_shard(vendor: SimulatedVendor) -> None:
    await move_site(vendor, 1)
    await move_site(vendor, 0)
    await vendor.deliver_updates()
    await move_site(vendor, 1)
    vendor.sites[0].append_command(Withdraw())
    await vendor.deliver_log(vendor.sites[0])
    vendor.enrolments[0] = vendor.sites[0].ledger.chain.enrolment
    await propose_shard(vendor, 0)
    with omit_vendor_witnesses(), suppress(UnavailableError):
        assert (await merge_releases(stop_second_shard(vendor), "week")).release_count == 0


@simulate_vendor()
async def test_label_from_before_an_upgrade_repeats_with_unknown_deferred_sites(
    vendor: SimulatedVendor,
) -> None:
    await vendor.deliver_updates()
    with mock.patch.object(ModelLogClient, "store_merge_report"):  # A merge by 0.3.0 stored no report.
        assert (await merge_releases(vendor.session, "week", Recipe(algorithm=2))).deferred_sites == {}
    repeat = await merge_releases(vendor.session, "week", Recipe())
    assert (repeat.duplicate, repeat.deferred_sites, repeat.unchecked_sites) == (True, None, None)


@simulate_vendor()
async def test_label_conflicts_with_another_algorithm_or_another_dry_run(vendor: SimulatedVendor) -> None:
    async def deliver_count(site) -> None:
        site.append_leaf(site.build_release("tasks"))
        await vendor.deliver_log(site)

    recipe = Recipe(algorithm=1)
    await deliver_count(vendor.sites[0])
    _, shorter_file = await preview_merge(vendor.session, "week", recipe)
    await deliver_count(vendor.sites[1])
    _, excluding_file = await preview_merge(vendor.session, "week", recipe, ["site-0001"])
    await merge_releases(vendor.session, "week", recipe)
    for file in (shorter_file, excluding_file):
        with pytest.raises(ConflictError, match="other parameters"):
            await merge_preview(vendor.session, "week", file)
    with pytest.raises(ConflictError, match="other parameters"):
        await merge_releases(vendor.session, "week", Recipe())


@simulate_vendor(shard_count=2)
async def test_merge_fails_while_it_cannot_read_an_excluded_site(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.shards[1]:
        host.kill_process()
    with pytest.raises(UnavailableError, match="cannot exclude site-0001"):
        await merge_releases(vendor.session, "week", excluded_sites=["site-0001"])
    assert await list_versions(vendor.session) == []
    await vendor.start_hosts(vendor.shards[1])
    site_size_bytes = sum(len(leaf.entry) + len(leaf.payload) for leaf in vendor.sites[0].leaves)
    result = await merge_releases(vendor.session, "week", None, ["site-0001"], site_size_bytes)
    assert (result.release_count, result.exclusion_counts) == (2, {"excluded-site": 2})


@simulate_vendor(site_count=3)
async def test_input_limit_defers_no_update_until_it_is_stale(vendor: SimulatedVendor) -> None:
    for site, base_version in zip(vendor.sites, (None, 0, 0), strict=True):
        append_update(site, base_version=base_version)
        await vendor.deliver_log(site)
    site_size_bytes = sum(len(leaf.entry) + len(leaf.payload) for leaf in vendor.sites[0].leaves)
    recipe = Recipe(max_staleness=0)
    for index in range(3):
        result = await merge_releases(vendor.session, f"part-{index}", recipe, (), site_size_bytes)
        assert (result.release_count, result.exclusion_counts) == (2, {})
        if index == 0:  # The sites that have waited longer precede it.
            append_update(vendor.sites[0], 1)
            await vendor.deliver_log(vendor.sites[0])
    assert list(result.deferred_sites) == ["site-0000"]


@simulate_vendor()
async def test_page_may_take_longer_than_the_timeout_of_a_silent_shard(vendor: SimulatedVendor) -> None:
    async def delay_page(request: Request) -> None:
        await asyncio.sleep(100 if request.path == READ_RANGES.path else 0)

    await vendor.deliver_updates()
    session = dataclasses.replace(intercept_requests(vendor.session, delay_page), timeout_seconds=600)
    assert (await merge_releases(session, "week")).release_count == 4


@simulate_vendor(site_count=1)
async def test_site_is_unknown_unless_its_shard_says_whether_it_has_moved(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(vendor.sites[0])
    session = fail_requests(vendor.session, READ_INVENTORY.path, UnavailableError)
    session = configure_shards(session, *vendor.mirrors)
    assert [site.state for site in await fetch_fleet_status(session, START_DATE)] == ["unknown"]
    with pytest.raises(UnavailableError, match="shard-0 is unreachable"):
        await merge_releases(session, "week")


@simulate_vendor(site_count=1, shard_count=2)
async def test_moved_site_is_found_on_the_only_listed_shard(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    enrolment = replace(site.ledger.chain.enrolment, mirror=vendor.mirrors[1])
    site.append_roster(enrolment=enrolment.sign_note(VENDOR_KEY))
    site.append_handover()
    await vendor.deliver_log(site)
    assert await locate_sites(configure_shards(vendor.session, vendor.mirrors[1])) == (
        {0: enrolment},
        {},
        [],
        {},
    )


@simulate_vendor()
async def test_site_that_delivers_under_an_earlier_enrolment_is_deferred(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    vendor.enrolments[2] = replace(vendor.enrolments.pop(1), slot=2, origin="vendor.example/site-0001/repeat")
    result = await merge_releases(configure_shards(vendor.session, *vendor.mirrors), "week")
    assert list(result.deferred_sites) == ["site-0001"]
    assert "rebuild-registry" in result.deferred_sites["site-0001"]


@simulate_vendor(shard_count=2)
async def test_unlisted_shard_under_a_public_url_defers_only_its_sites(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    urls = tuple(f"https://gate.vendor.example/shard-1-{index}" for index in range(3))
    mirror = Mirror("shard-1", derive_key("vendor.example/shard-1").verifier.encode(), urls)
    vendor.enrolments[1] = replace(vendor.enrolments[1], mirror=mirror)
    session = configure_shards(vendor.session, vendor.mirrors[0])
    result = await merge_releases(session, "week")
    assert (result.release_count, list(result.deferred_sites)) == (2, ["site-0001"])
    assert "operator.toml does not list shard-1" in result.deferred_sites["site-0001"]
    assert (await fetch_fleet_status(session, START_DATE))[1].state == "unknown"
