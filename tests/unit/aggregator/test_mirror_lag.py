"""A merge and the fleet's status say when the witnesses show that a mirror is behind."""

import asyncio
import dataclasses
import random

import pytest
from msgspec.structs import replace

from egressgate.aggregator.fleet import fetch_fleet_status
from egressgate.aggregator.inspection import list_versions
from egressgate.aggregator.model_log_client import History
from egressgate.aggregator.session import Session
from egressgate.aggregator.versions import merge_releases, preview_merge
from egressgate.aggregator.witness_reader import (
    LogPosition,
    MirroredSite,
    WitnessReader,
    WitnessVerdict,
    judge_replies,
)
from egressgate.api import witness
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from egressgate.transport.error_body import OverloadedError, encode_error
from egressgate.transport.interfaces import Request, Response
from tests.simulation.path_faults import Fault, inject_faults
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import START_DATE, SiteLogBuilder, derive_key
from tests.unit.aggregator.test_withdrawal_positions import (
    prove_last_entry,
    register_proof,
)
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, simulate_vendor, start_successor


@simulate_vendor()
async def test_merge_of_an_empty_shard_leaves_the_label_unused(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]  # The other site has not joined.
    append_update(site)
    await vendor.witness_log(site)
    with pytest.raises(UnavailableError, match="it has 0 entries of generation 0, and the witnesses show 6"):
        await merge_releases(vendor.session, "week")
    assert await list_versions(vendor.session) == []
    states = [item.state for item in await fetch_fleet_status(vendor.session, START_DATE)]
    assert states == ["behind", "not-joined"]
    await vendor.deliver_log(site)
    result = await merge_releases(vendor.session, "week")
    assert (result.release_count, result.deferred_sites, result.unchecked_sites) == (2, {}, [])


@simulate_vendor()
async def test_site_is_deferred_whole_because_its_mirror_may_lack_a_withdrawal(
    vendor: SimulatedVendor,
) -> None:
    await vendor.deliver_updates()
    site = vendor.sites[0]
    site.append_command(Withdraw())
    await vendor.witness_log(site)
    result = await merge_releases(vendor.session, "first")
    assert (result.release_count, list(result.deferred_sites)) == (2, ["site-0000"])
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor()
async def test_withdrawal_binds_while_two_members_of_its_quorum_are_down(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first")
    await vendor.deliver_updates(1)
    vendor.sites[0].append_command(Withdraw())
    await vendor.witness_log(vendor.sites[0])
    for host in vendor.witnesses[:2]:
        host.kill_process()
    with pytest.raises(UnavailableError, match="site-0000 is behind"):
        await preview_merge(vendor.session, "second")
    await vendor.start_hosts(vendor.witnesses[:1])
    preview, _ = await preview_merge(vendor.session, "second")
    assert (preview.release_count, list(preview.deferred_sites)) == (2, ["site-0000"])


@simulate_vendor(site_count=1)
async def test_two_replies_prove_nothing_because_one_witness_may_have_lost_its_disk(
    vendor: SimulatedVendor,
) -> None:
    await merge_releases(vendor.session, "first")
    await vendor.deliver_updates()
    vendor.sites[0].append_command(Withdraw())
    await vendor.witness_log(vendor.sites[0], witness_count=2)  # The quorum's third member has lost it.
    for host in vendor.witnesses[:2]:
        host.kill_process()
    with pytest.raises(UnavailableError, match="may be behind"):
        await preview_merge(vendor.session, "second")


@simulate_vendor(site_count=1)
async def test_mirror_without_the_successor_log_is_behind(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_updates()
    start_successor(site)
    await vendor.witness_log(site)
    with pytest.raises(UnavailableError, match="0 entries of generation 1"):
        await merge_releases(vendor.session, "week")


@simulate_vendor(site_count=1)
async def test_delivery_in_flight_and_a_single_witness_defer_nothing(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    append_update(site)
    await vendor.witness_log(site)
    merge = asyncio.create_task(merge_releases(vendor.session, "first"))
    await asyncio.sleep(1)
    await vendor.deliver_log(site)
    assert (await merge).release_count == 2
    append_update(site, 1)
    await vendor.witness_log(site, witness_count=1)
    assert (await merge_releases(vendor.session, "second")).deferred_sites == {}


@simulate_vendor(site_count=1)
async def test_merge_waits_while_no_witness_can_show_a_lost_withdrawal(vendor: SimulatedVendor) -> None:
    class BlockedClient:
        async def send_request(self, *_: object) -> None:
            raise UnavailableError(f"{witness.READ_KNOWN_CHECKPOINTS.path} is blocked")

    await vendor.deliver_updates()
    vendor.sites[0].append_command(Withdraw())
    await vendor.witness_log(vendor.sites[0])
    session = dataclasses.replace(vendor.session, outbound_http=BlockedClient())
    with pytest.raises(UnavailableError, match="too few of its witnesses have replied"):
        await merge_releases(session, "week")
    assert [item.is_checked for item in await fetch_fleet_status(session, START_DATE)] == [False]
    await vendor.deliver_log(vendor.sites[0])
    assert (await merge_releases(vendor.session, "week")).exclusion_counts == {"withdrawn": 2}


@simulate_vendor(site_count=1)
async def test_site_whose_witnesses_the_operator_does_not_know_is_merged_and_reported(
    vendor: SimulatedVendor,
) -> None:
    class SessionWithoutWitnesses(Session):
        def create_witness_reader(self, history: History) -> WitnessReader:
            return super().create_witness_reader(dataclasses.replace(history, witness_urls=()))

    await vendor.deliver_updates()
    fields = {
        field.name: getattr(vendor.session, field.name) for field in dataclasses.fields(Session) if field.init
    }
    result = await merge_releases(SessionWithoutWitnesses(**fields | {"other_witness_urls": ()}), "week")
    assert (result.release_count, result.unchecked_sites) == (2, ["site-0000"])


@simulate_vendor(site_count=1)
async def test_former_witnesses_of_the_model_log_are_asked_but_not_awaited(vendor: SimulatedVendor) -> None:
    history = await vendor.session.model_log_client.fetch_history()
    reader = vendor.session.create_witness_reader(History([], (), history.witness_urls))
    chain = vendor.sites[0].ledger.chain
    sites = [MirroredSite(chain.enrolment, LogPosition(), chain.roster)]
    assert await reader.fetch_verdicts(sites) == [WitnessVerdict(is_conclusive=True)]
    for host in vendor.witnesses:
        host.kill_process()
    assert await reader.fetch_verdicts(sites) == [WitnessVerdict(is_conclusive=False, is_pending=False)]


@simulate_vendor()
async def test_fleet_status_shows_a_base_version_that_does_not_exist(vendor: SimulatedVendor) -> None:
    await merge_releases(vendor.session, "first")
    for base_version, site in enumerate(vendor.sites, 1):
        append_update(site, base_version=base_version)
        await vendor.deliver_log(site)
    sites = await fetch_fleet_status(vendor.session, START_DATE)
    assert [item.unknown_base_versions for item in sites] == [[], [2]]
    for host in vendor.model_log:
        host.kill_process()
    sites = await fetch_fleet_status(vendor.session, START_DATE)
    assert [(item.state, item.is_checked) for item in sites] == [("delivered", False)] * 2


def add_own_witnesses(site: SiteLogBuilder, witness_count: int, threshold: int) -> None:
    """Restart the log of `site` with `witness_count` more witnesses, which the operator cannot ask."""
    keys = [derive_key(f"own-{index}", KeyType.COSIGNATURE) for index in range(witness_count)]
    site.witness_keys += keys
    roster = site.ledger.chain.roster
    own = tuple(
        Witness(key.verifier.encode(), f"https://{key.verifier.name}.example", "site") for key in keys
    )
    roster = replace(roster, witnesses=roster.witnesses + own, witness_threshold=threshold)
    site.start_log((roster.sign_note(site.owner_key),))
    site.enable_releases(epsilon="1e6")


@simulate_vendor(site_count=1)
async def test_withdrawal_binds_under_a_roster_of_four_in_six(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    add_own_witnesses(site, 2, threshold=4)
    await merge_releases(vendor.session, "first")
    await vendor.deliver_updates()
    site.append_command(Withdraw())
    await vendor.witness_log(site, witness_count=2)  # The site's own two complete the quorum.
    for host, cause in zip(vendor.witnesses, ("is behind", "may be behind"), strict=False):
        host.kill_process()
        with pytest.raises(UnavailableError, match=cause):
            await preview_merge(vendor.session, "second")
    await vendor.start_hosts(vendor.witnesses[:2])
    await vendor.deliver_log(site)
    assert (await merge_releases(vendor.session, "second")).exclusion_counts == {"withdrawn": 2}


def test_conclusive_verdict_never_misses_what_a_quorum_cosigned() -> None:
    generator, log = random.Random(1), SiteLogBuilder()
    add_own_witnesses(log, 4, threshold=5)
    chain, mirrored, witnessed = log.ledger.chain, LogPosition(0, 5), LogPosition(0, 6)
    conclusive_count = 0
    for _ in range(2000):
        witnesses = tuple(
            replace(each, is_mandatory=generator.random() < 0.15)
            for each in chain.roster.witnesses[: generator.randint(2, 8)]
        )
        optional_urls = [each.url for each in witnesses if not each.is_mandatory]
        threshold = generator.randint((len(optional_urls) + 1) // 2, len(optional_urls))
        quorum_urls = [each.url for each in witnesses if each.is_mandatory]
        quorum_urls += generator.sample(optional_urls, threshold)
        positions = {
            each.url: witnessed if each.url in quorum_urls else mirrored
            for each in witnesses
            if generator.random() < 0.75
        }
        holder_urls = [url for url in positions if url in quorum_urls]
        if holder_urls:
            positions[holder_urls.pop(generator.randrange(len(holder_urls)))] = (
                mirrored  # It has lost its disk.
            )
        roster = replace(chain.roster, witnesses=witnesses, witness_threshold=threshold)
        verdict = judge_replies(MirroredSite(chain.enrolment, mirrored, roster), positions)
        assert verdict.position == (witnessed if holder_urls else mirrored)
        assert holder_urls or not verdict.is_conclusive
        conclusive_count += verdict.is_conclusive
    assert conclusive_count > 1000


@simulate_vendor()
async def test_withdrawal_binds_after_a_shard_restore_with_only_own_witnesses(
    vendor: SimulatedVendor,
) -> None:
    site = vendor.sites[0]
    add_own_witnesses(site, 4, threshold=5)
    site.append_roster(witnesses=site.ledger.chain.roster.witnesses[4:], witness_threshold=3)
    site.append_handover()
    await vendor.deliver_updates()
    site.append_command(Withdraw())  # The mirror is restored to before this entry.
    await register_proof(vendor, prove_last_entry(site))
    assert (await merge_releases(vendor.session, "week")).release_count == 2  # Those of the other site.


@simulate_vendor(site_count=1)
async def test_merge_asks_a_busy_witness_again(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    inject_faults(vendor.world, vendor.witnesses, [Fault("busy", host.name) for host in vendor.witnesses[:2]])
    preview, _ = await preview_merge(vendor.session, "first")
    assert (preview.release_count, preview.deferred_sites) == (2, {})


def test_witness_that_stays_busy_costs_one_timeout_for_all_batches() -> None:
    class BusyClient:
        async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
            return encode_error(OverloadedError("the queue is full", 1))

    async def run() -> None:
        reader = WitnessReader(BusyClient(), ["https://witness-0", "https://witness-1"], 5)
        site = MirroredSite(SiteLogBuilder().ledger.chain.enrolment, LogPosition(), None)
        for _ in range(3):
            assert await reader.fetch_verdicts([site]) == [WitnessVerdict(is_pending=True, silent_count=2)]
        assert 4 <= asyncio.get_running_loop().time() <= 5.5

    run_simulation(run())


@simulate_vendor()
async def test_merged_site_is_behind_although_no_shard_or_witness_knows_it(vendor: SimulatedVendor) -> None:
    append_update(vendor.sites[0])  # The other site has not joined.
    await vendor.deliver_log(vendor.sites[0])
    await merge_releases(vendor.session, "week")
    for host in vendor.shards[0]:
        host.restore_backup(EMPTY_BACKUP)
    await vendor.start_hosts(vendor.shards[0])
    sites = await fetch_fleet_status(vendor.session, START_DATE)
    assert [(site.state, site.undelivered_count) for site in sites] == [("behind", 6), ("not-joined", 0)]
