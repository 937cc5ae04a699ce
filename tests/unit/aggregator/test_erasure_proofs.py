"""A shard erases only for a command under a witnessed checkpoint, and no such command affects other sites."""

import asyncio
import datetime
import functools

import pytest
from msgspec.structs import replace

from egressgate.admin.erasure import wait_for_statement
from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.api.erasure import ADD_ERASURE_PROOF, IncludedEntry
from egressgate.api.rosters import ADD_FIRST_LINK, ADD_ROSTER, ChainRequest, call_with_chain
from egressgate.errors import VerificationError
from egressgate.ledger.commands import ActivateFormat, Erase, Pause, SetRetention, Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.erasure import MAX_ERASURE_RULE_COUNT, ErasurePolicy
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.shard.records import StoreErasure
from egressgate.tlog.merkle import build_inclusion_proof
from egressgate.transport.group_client import ShardClient
from egressgate.transport.signed import Credentials
from tests.support.site_log import SHARD_KEY, START_DATE, SiteLogBuilder
from tests.unit.aggregator.test_stolen_keys import append_override, copy_log, replace_witnesses
from tests.unit.aggregator.vendor import (
    TIMEOUT_SECONDS,
    SimulatedVendor,
    build_delivery,
    change_enrolment,
    simulate_vendor,
)

LATE_DATE = START_DATE + datetime.timedelta(999)


def include_entry(log: SiteLogBuilder, index: int) -> IncludedEntry:
    proof = build_inclusion_proof(index, log.tree.size, log.tree.read_subtree)
    return IncludedEntry(index, log.leaves[index].entry, proof)


def test_proof_needs_a_witnessed_command_of_the_site() -> None:
    log, other = (SiteLogBuilder(name).enable_releases().activate_format() for name in ("site-0000", "other"))
    log.append_command(SetRetention(days=5))
    proof = log.prove_erasure()
    assert proof.verify_policy(log.ledger.chain).find_last_ended_window(LATE_DATE) == START_DATE
    (included,) = proof.entries
    undated_entry = included.entry.replace(b'"time":%d' % log.time_seconds, b'"time":0')
    log.append_command(Withdraw())
    other.append_command(Erase())
    for invalid in (
        replace(proof, generation=1),
        replace(proof, checkpoint=proof.checkpoint.partition("— witness-2".encode())[0]),
        replace(proof, entries=[replace(included, entry=undated_entry)]),
        log.prove_erasure(),
        other.prove_erasure(),
    ):
        with pytest.raises(VerificationError):
            invalid.verify_policy(log.ledger.chain)


def test_repeated_retention_ends_at_the_start_of_its_successor() -> None:
    log = SiteLogBuilder().enable_releases()
    log.start_successor()
    for action in (ActivateFormat(format=3), SetRetention(days=5), Pause()):
        log.append_leaf(CommandEntry(time=0, command=log.sign_command(action)).build_leaf())
    for _ in range(2):
        log.append_command(Pause())
        log.time_seconds += 100 * SECONDS_PER_DAY
    proof = log.prove_erasure(2)
    assert proof.verify_policy(log.ledger.chain).find_last_ended_window(LATE_DATE) == START_DATE
    for indexes in ((2,), (2, 5), (2, 3, 5), (2, 4, 5), (2, 2, 3)):
        with pytest.raises(VerificationError, match="first entry with a time"):
            replace(proof, entries=[include_entry(log, each) for each in indexes]).verify_policy(
                log.ledger.chain
            )


@simulate_vendor()
async def test_witnesses_of_an_unlogged_override_prove_no_erasure(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0].activate_format()
    await vendor.deliver_updates()
    append_override(forged := copy_log(site), **replace_witnesses(forged, "thief"))
    forged.append_command(Erase())
    with pytest.raises(VerificationError, match="no confirmed roster"):
        await vendor.call_shard(site, ADD_ERASURE_PROOF, forged.prove_erasure())
    site.append_command(Erase())
    await vendor.call_shard(site, ADD_ERASURE_PROOF, site.prove_erasure())
    assert (await merge_releases(vendor.session, "week")).release_count == 2


@simulate_vendor()
async def test_site_above_the_rule_limit_stops_no_retention_and_no_merge(vendor: SimulatedVendor) -> None:
    for site in vendor.sites:
        site.activate_format().append_command(SetRetention(days=3))
    await vendor.deliver_updates(1)
    site, replicas = vendor.sites[0], [host.program.replica for host in vendor.shards[0]]
    days = [START_DATE - datetime.timedelta(2 * count) for count in range(MAX_ERASURE_RULE_COUNT + 9, 9, -1)]
    ranges = tuple(Erase(first_window=day, last_window=day) for day in days)
    facts = ErasureFacts(ErasurePolicy(ranges=ranges[1:]))
    for replica in replicas:  # As after 4,095 proofs.
        replica.store_record(StoreErasure(site.ledger.chain.enrolment.origin, facts))

    async def send_range(member_id: int, first_age_days: int, last_age_days: int) -> None:
        first_window, last_window = (
            days[0] - datetime.timedelta(each) for each in (first_age_days, last_age_days)
        )
        site.append_command(Erase(first_window=first_window, last_window=last_window))
        mirror = replace(vendor.mirrors[0], urls=vendor.mirrors[0].urls[member_id : member_id + 1])
        await vendor.call_shard(site, ADD_ERASURE_PROOF, site.prove_erasure(), mirror=mirror)

    def count_rules() -> int:
        return replicas[0].store.erasures.get_facts(site.ledger.chain.enrolment.origin).policy.count_rules()

    for member_id, replica in enumerate(replicas):  # As after concurrent proofs, each within the limit.
        day = days[0] - datetime.timedelta(2 * member_id)
        site.append_command(erasure := Erase(first_window=day, last_window=day))
        facts = ErasureFacts(ErasurePolicy(ranges=(erasure,)))
        replica.store_record(StoreErasure(site.ledger.chain.enrolment.origin, facts))
    await asyncio.sleep(10)
    assert count_rules() == MAX_ERASURE_RULE_COUNT + 2
    with pytest.raises(VerificationError, match="erasure-count"):
        await send_range(0, 8, 8)
    await send_range(0, 2, 0)  # It joins two ranges.
    assert count_rules() == MAX_ERASURE_RULE_COUNT + 1

    await asyncio.sleep(1)
    for host in (*vendor.shards[0], *vendor.model_log, *vendor.witnesses):
        host.clock_skew_seconds += 3 * SECONDS_PER_DAY
    await asyncio.sleep(60)
    for each in vendor.sites:
        assert replicas[0].store.erasures.get_facts(each.ledger.chain.enrolment.origin).ended_through
        each.time_seconds += 3 * SECONDS_PER_DAY
    await vendor.deliver_updates(-3)
    result = await merge_releases(vendor.session, "week")
    assert (result.release_count, result.exclusion_counts) == (4, {"erased": 4})


@simulate_vendor()
async def test_log_with_the_most_erased_ranges_is_merged_and_gets_its_statement(
    vendor: SimulatedVendor,
) -> None:
    site = vendor.sites[0].activate_format()
    for count in range(MAX_ERASURE_RULE_COUNT):
        day = START_DATE - datetime.timedelta(2 * count)
        site.append_command(selection := Erase(first_window=day, last_window=day))
    await vendor.deliver_updates(1)
    assert (await merge_releases(vendor.session, "week")).release_count == 4
    credentials = Credentials(site.auditor_key, "shard-0", SHARD_KEY.verifier, vendor.world.random)
    client = ShardClient(vendor.world.create_client("auditor"), vendor.mirrors[0].urls, credentials)
    assert await wait_for_statement(client, site.ledger.chain, selection, TIMEOUT_SECONDS)


@simulate_vendor(shard_count=2)
async def test_proposed_shard_refuses_another_first_link(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0])
    client = ShardClient(vendor.session.http, vendor.mirrors[1].urls)
    await client.call(ADD_FIRST_LINK, ChainRequest(roster_notes=site.ledger.roster_notes), TIMEOUT_SECONDS)
    forged = change_enrolment(copy_log(site), mirror=vendor.mirrors[1])
    with pytest.raises(VerificationError, match="roster-fork"):
        await vendor.call_shard(forged, ADD_ROSTER, ChainRequest(roster_notes=forged.ledger.roster_notes))
    with pytest.raises(VerificationError, match="roster-fork"):
        await vendor.deliver_log(forged)
    for changes in [{}] * 40 + [{"enrolment": forged.ledger.chain.roster.enrolment}]:  # Two pages of links.
        site.append_roster(**changes)
        site.append_handover()
    await vendor.replace_witness_chains(notes := site.ledger.roster_notes)
    call = functools.partial(vendor.call_shard, site)
    head = await call_with_chain(call, shard.DELIVER, build_delivery(site), len(notes), stores_links=True)
    assert head.size == site.tree.size
