"""The model log refuses a version that has not read a withdrawal which the site has registered."""

import asyncio
import copy
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import list_versions
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.api.log import Acknowledgement
from egressgate.api.merge_state import REGISTER_WITHDRAWAL, STORE_MERGE_REPORT
from egressgate.api.rosters import ADD_ROSTER, ChainRequest
from egressgate.errors import (
    AuthorizationError,
    InputError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.commands import Pause, Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.modellog import withdrawals
from egressgate.tlog.merkle import build_inclusion_proof
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import Request
from tests.support.site_log import START_DATE, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import (
    TIMEOUT_SECONDS,
    SimulatedVendor,
    change_enrolment,
    intercept_requests,
    run_scenario,
    simulate_vendor,
    start_successor,
)


def prove_last_entry(site: SiteLogBuilder) -> Acknowledgement:
    return Acknowledgement(
        index=site.tree.size - 1,
        entry=site.leaves[-1].entry,
        proof=build_inclusion_proof(site.tree.size - 1, site.tree.size, site.tree.read_subtree),
        checkpoint=site.sign_checkpoint(),
        roster_notes=site.ledger.roster_notes,
    )


async def register_proof(vendor: SimulatedVendor, proof: Acknowledgement) -> None:
    client = GroupClient(vendor.world.create_client("owner"), vendor.session.model_log_urls)
    await client.call(REGISTER_WITHDRAWAL, proof, TIMEOUT_SECONDS)


async def withdraw_releases(vendor: SimulatedVendor, selection: Withdraw) -> None:
    site = vendor.sites[0]
    site.append_command(selection)
    await vendor.deliver_log(site)
    await register_proof(vendor, prove_last_entry(site))


def withdraw_before_submissions(vendor: SimulatedVendor, selections: list[Withdraw]) -> None:
    client = vendor.session.model_log_client
    submit_version = client.submit_version

    async def withdraw_and_submit(payload, evidence) -> None:
        if selections:
            await withdraw_releases(vendor, selections.pop())
        await submit_version(payload, evidence)

    client.submit_version = withdraw_and_submit


@simulate_vendor()
async def test_version_that_was_built_before_a_withdrawal_is_built_again(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    withdraw_before_submissions(vendor, [Withdraw()])
    result = await merge_releases(vendor.session, "week")
    assert (result.version, result.release_count, result.exclusion_counts) == (1, 2, {"withdrawn": 2})


@simulate_vendor()
async def test_site_that_withdraws_during_every_attempt_is_deferred(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    withdraw_before_submissions(vendor, [Withdraw(queries=("update",))] * 100)
    result = await merge_releases(vendor.session, "week")
    assert (result.release_count, list(result.deferred_sites)) == (2, ["site-0000"])


@simulate_vendor()
async def test_withdrawal_binds_if_neither_the_mirror_nor_a_vendor_witness_has_it(
    vendor: SimulatedVendor,
) -> None:
    site = vendor.sites[0]
    site.append_command(Withdraw(queries=("other",)))
    earlier_proof = prove_last_entry(site)
    await vendor.deliver_updates()
    site.append_command(Withdraw())
    for proof in (prove_last_entry(site), earlier_proof):
        await register_proof(vendor, proof)
    vendor.find_leader(vendor.model_log).kill_process()
    assert "a withdrawal shows" in (await merge_releases(vendor.session, "first")).deferred_sites["site-0000"]
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}


async def register_lost_withdrawal(vendor: SimulatedVendor, selection: Withdraw) -> None:
    """Register a withdrawal that a restore then removes from the gate, the witnesses and the shard."""
    lost_branch = copy.copy(site := vendor.sites[0])
    lost_branch.start_log(site.ledger.roster_notes)
    for leaf in site.leaves[1:]:
        lost_branch.append_leaf(leaf)
    lost_branch.append_command(selection)
    await register_proof(vendor, prove_last_entry(lost_branch))


@pytest.mark.parametrize("has_successor", [False, True])
def test_withdrawal_that_only_the_model_log_holds_defers_the_site_until_it_is_repeated(
    has_successor: bool,
) -> None:
    @simulate_vendor()
    async def run_test(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        _, preview = await preview_merge(vendor.session, "first")
        await register_lost_withdrawal(vendor, Withdraw())
        if has_successor:
            start_successor(vendor.sites[0])
        for _ in range(2):  # The log passes the lost position, with narrower withdrawals.
            await withdraw_releases(vendor, Withdraw(queries=("other",)))
        expected_text = f"egressgate policy withdraw --to {START_DATE}`"
        with pytest.raises(UnavailableError, match=expected_text):
            await merge_preview(vendor.session, "first", preview)
        assert expected_text in (await merge_releases(vendor.session, "first")).deferred_sites["site-0000"]

        await withdraw_releases(vendor, Withdraw(last_window=START_DATE))
        assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}
        assert (await merge_releases(vendor.session, "third")).deferred_sites == {}

    run_test()


@simulate_vendor()
async def test_successor_that_repeats_a_lost_withdrawal_is_merged(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await register_lost_withdrawal(vendor, Withdraw())
    start_successor(site := vendor.sites[0])
    site.append_leaf(
        CommandEntry(time=0, command=site.sign_command(Withdraw(last_window=START_DATE))).build_leaf()
    )
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "week")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor()
async def test_earlier_open_range_does_not_replace_a_lost_withdrawal(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    await vendor.deliver_updates()
    await withdraw_releases(vendor, Withdraw())
    site.time_seconds += SECONDS_PER_DAY
    await register_lost_withdrawal(vendor, Withdraw())
    site.append_command(Pause())
    await vendor.deliver_log(site)
    assert (
        "has lost a withdrawal" in (await merge_releases(vendor.session, "week")).deferred_sites["site-0000"]
    )


@simulate_vendor()
async def test_withdrawal_on_another_roster_branch_defers_the_site_until_it_is_repeated(
    vendor: SimulatedVendor,
) -> None:
    site = vendor.sites[0]
    fork = copy.copy(site)
    start_successor(fork)
    fork.append_command(Withdraw())
    await register_proof(vendor, prove_last_entry(fork))
    site.append_roster()
    site.append_handover()
    await vendor.deliver_updates()
    expected_text = f"egressgate policy withdraw --to {START_DATE}`"
    assert expected_text in (await merge_releases(vendor.session, "first")).deferred_sites["site-0000"]
    await withdraw_releases(vendor, Withdraw(queries=("other",)))
    with pytest.raises(UnavailableError, match=expected_text):  # No other site has a new release.
        await merge_releases(vendor.session, "second")

    await withdraw_releases(vendor, Withdraw())
    assert (await merge_releases(vendor.session, "third")).exclusion_counts == {"withdrawn": 2}
    assert (await merge_releases(vendor.session, "fourth")).deferred_sites == {}


@simulate_vendor()
async def test_rotated_owner_key_neither_defers_the_site_nor_hides_a_later_withdrawal(
    vendor: SimulatedVendor,
) -> None:
    site = vendor.sites[0]
    fork = copy.copy(site)
    start_successor(fork)
    fork.append_command(Withdraw())
    site.append_roster()
    site.append_handover()
    client = GroupClient(vendor.world.create_client("owner"), vendor.session.model_log_urls)
    await vendor.replace_witness_chains(site.ledger.roster_notes)
    await client.call(ADD_ROSTER, ChainRequest(roster_notes=site.ledger.roster_notes), TIMEOUT_SECONDS)
    with pytest.raises(AuthorizationError, match="another roster 1"):
        await register_proof(vendor, prove_last_entry(fork))
    await vendor.deliver_updates(1)
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, result.deferred_sites) == (4, {})
    await vendor.deliver_updates()
    withdraw_before_submissions(vendor, [Withdraw()])
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor()
async def test_unconfirmed_roster_branch_cannot_withdraw_future_windows(vendor: SimulatedVendor) -> None:
    start_successor(fork := copy.copy(vendor.sites[0]))
    fork.time_seconds += 3 * SECONDS_PER_DAY
    fork.append_command(Withdraw())
    with pytest.raises(UnavailableError, match="over a day ahead"):
        await register_proof(vendor, prove_last_entry(fork))
    assert await vendor.session.model_log_client.fetch_withdrawal_ranges() == {}


@simulate_vendor()
async def test_pinned_merge_is_logged_after_a_withdrawal_that_matches_nothing(
    vendor: SimulatedVendor,
) -> None:
    await vendor.deliver_updates(1)
    _, file = await preview_merge(vendor.session, "week")
    await withdraw_releases(vendor, Withdraw(first_window=START_DATE))
    assert (await merge_preview(vendor.session, "week", file)).release_count == 4


@simulate_vendor()
async def test_merge_that_fails_for_lack_of_witnesses_commits_nothing(vendor: SimulatedVendor) -> None:
    async def kill_witnesses(request: Request) -> None:
        if request.path == STORE_MERGE_REPORT.path and vendor.witnesses[0].is_running:
            for host in vendor.witnesses:
                host.kill_process()

    await vendor.deliver_updates()
    with pytest.raises(UnavailableError):
        await merge_releases(intercept_requests(vendor.session, kill_witnesses), "week")
    await asyncio.sleep(TIMEOUT_SECONDS)
    await vendor.start_hosts(vendor.witnesses)
    assert await list_versions(vendor.session) == []


@simulate_vendor()
async def test_only_a_witnessed_withdrawal_of_an_enrolled_site_is_registered(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    site = vendor.sites[0]
    foreign_site = change_enrolment(SiteLogBuilder(), derive_key("other-vendor"))
    site.append_command(Pause())
    pause_proof = prove_last_entry(site)
    for each in (site, foreign_site):
        each.append_command(Withdraw())
    proof = prove_last_entry(site)
    for invalid_proof, error_type in [
        (pause_proof, InputError),
        (prove_last_entry(foreign_site), AuthorizationError),
        (replace(proof, index=proof.index - 1), VerificationError),
        (replace(proof, checkpoint=site.sign_checkpoint(witness_times=())), VerificationError),
    ]:
        with pytest.raises(error_type):
            await register_proof(vendor, invalid_proof)
    assert (await merge_releases(vendor.session, "week")).release_count == 4


@pytest.mark.parametrize(
    ("is_shard_up", "error_type"), [(True, AuthorizationError), (False, UnavailableError)]
)
def test_former_owner_key_cannot_replace_a_registered_withdrawal(
    is_shard_up: bool, error_type: type[Exception]
) -> None:
    async def register_fork(vendor: SimulatedVendor) -> None:
        site = vendor.sites[0]
        fork = copy.copy(site)
        start_successor(fork)
        fork.append_command(Withdraw())
        site.append_roster()
        site.append_handover()
        await vendor.deliver_updates()
        site.append_command(Withdraw())  # Neither the mirror nor a witness of the vendor has it.
        for host in (stopped_hosts := [] if is_shard_up else vendor.shards[0]):
            host.kill_process()
        await register_proof(vendor, prove_last_entry(site))
        with pytest.raises(error_type, match="roster chain"):
            await register_proof(vendor, prove_last_entry(fork))
        await vendor.start_hosts(stopped_hosts)
        assert "site-0000" in (await merge_releases(vendor.session, "first")).deferred_sites

    run_scenario(register_fork)


@simulate_vendor()
async def test_registrations_of_one_site_take_bounded_storage(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    with mock.patch.object(withdrawals, "MAX_SITE_REGISTRATION_BYTES", 1500):
        for _ in range(2):
            await withdraw_releases(vendor, Withdraw(queries=("other",)))
        with pytest.raises(RefusedError, match="1,500 bytes"):
            await withdraw_releases(vendor, Withdraw())
    assert (await merge_releases(vendor.session, "week")).exclusion_counts == {"withdrawn": 2}
