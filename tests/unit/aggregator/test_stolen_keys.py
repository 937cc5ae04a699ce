"""The vendor acts only on what witnesses cosigned: an owner key alone reads, stores and erases nothing.

Each forgery is tried at each endpoint that acts on a roster chain. The thief has its own witnesses' keys.
"""

import asyncio
import contextlib
import copy
import functools
from collections.abc import Awaitable, Callable

import pytest
from msgspec.structs import replace

from egressgate.admin.revocation import send_to_vendor
from egressgate.admin.roster_confirmation import store_chain
from egressgate.aggregator.versions import merge_releases
from egressgate.api import shard
from egressgate.api.erasure import READ_ERASURE
from egressgate.api.rosters import ADD_ROSTER, ChainRequest, call_with_chain
from egressgate.errors import AuthorizationError, EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.commands import Erase
from egressgate.ledger.roster import Replica, Roster, Supersession, TreeHead, Witness
from egressgate.owner.recovery import build_next_roster
from egressgate.shard.retention import RetentionClock
from egressgate.tlog.keys import KeyType
from egressgate.transport.group_client import GroupClient
from egressgate.transport.rpc import call_endpoint
from egressgate.witness.registry import LogRegistry
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.aggregator.test_withdrawal_positions import prove_last_entry, register_proof
from tests.unit.aggregator.vendor import (
    TIMEOUT_SECONDS,
    SimulatedVendor,
    append_update,
    change_enrolment,
    create_witness,
    run_scenario,
    simulate_vendor,
)

REFUSAL_PATTERN = "is not (logged|confirmed)|upgrade needed"


def copy_log(site: SiteLogBuilder) -> SiteLogBuilder:
    other = copy.copy(site)
    other.ledger, other.leaves, other.tree = (
        site.ledger.copy_state(),
        [*site.leaves],
        copy.deepcopy(site.tree),
    )
    other.replica_keys = [*site.replica_keys]
    return other


def replace_witnesses(log: SiteLogBuilder, name: str) -> dict[str, object]:
    """Give `log` other witnesses' keys, and return the fields of the roster that lists them."""
    log.witness_keys = [derive_key(f"{name}-{index}", KeyType.COSIGNATURE) for index in range(4)]
    witnesses = (
        Witness(key.verifier.encode(), f"https://{key.verifier.name}.example", name)
        for key in log.witness_keys
    )
    return {"witnesses": tuple(witnesses)}


def replace_keys(log: SiteLogBuilder, *, keeps_log_key: bool = False) -> dict[str, object]:
    """Like `replace_witnesses`, for the replicas' keys, the auditor's key and the log key."""
    if not keeps_log_key:
        log.log_key = derive_key("other/log").rename_key(log.log_key.verifier.name)
    log.replica_keys = [derive_key(f"other/replica-{index}", KeyType.COSIGNATURE) for index in range(3)]
    log.auditor_key = derive_key("other/auditor")
    replicas = tuple(Replica(key.verifier.encode()) for key in log.replica_keys)
    return {
        "replicas": replicas,
        "auditor_keys": (log.auditor_key.verifier.encode(),),
        "log_key": log.log_key.verifier.encode(),
    }


def append_override(log: SiteLogBuilder, **changes: object) -> None:
    log.append_roster(last_witnessed=TreeHead(log.tree.size, log.tree.compute_root().hex()), **changes)


def forge_override(log: SiteLogBuilder) -> None:
    append_override(log, **replace_witnesses(log, "thief"), **replace_keys(log))


def forge_link_after_override(log: SiteLogBuilder) -> None:
    append_override(log, **replace_witnesses(log, "thief"))
    append_override(log, **replace_keys(log))


def forge_override_after_link(log: SiteLogBuilder) -> None:
    log.append_roster(**replace_keys(log))
    append_override(log, **replace_witnesses(log, "thief"))


def forge_successor(log: SiteLogBuilder, *, keeps_log_key: bool = False) -> None:
    changes = replace_witnesses(log, "thief") | replace_keys(log, keeps_log_key=keeps_log_key)
    log.log_key = log.log_key.rename_key(log.ledger.chain.enrolment.format_origin(1))
    head = TreeHead(log.tree.size, log.tree.compute_root().hex())
    changes["log_key"] = log.log_key.verifier.encode()
    note = log.sign_roster(generation=1, last_witnessed=head, **changes)
    log.start_log((*log.ledger.roster_notes, note))
    log.activate_format()


async def start_own_witnesses(vendor: SimulatedVendor, log: SiteLogBuilder) -> None:
    hosts = [
        Host(vendor.world, f"{key.verifier.name}.example", functools.partial(create_witness, key))
        for key in log.witness_keys
    ]
    await vendor.start_hosts(hosts)
    for host in hosts:  # They follow no rule.
        host.program._logs.add_chain(log.ledger.roster_notes)


async def add_to_model_log(vendor: SimulatedVendor, log: SiteLogBuilder) -> None:
    client = GroupClient(vendor.world.create_client("site"), vendor.session.model_log_urls)
    await client.call(ADD_ROSTER, ChainRequest(roster_notes=log.ledger.roster_notes), TIMEOUT_SECONDS)


async def send_revocation(vendor: SimulatedVendor, site: SiteLogBuilder) -> list[str]:
    http, deadline = vendor.world.create_client("owner"), asyncio.get_running_loop().time() + TIMEOUT_SECONDS
    return await send_to_vendor(http, vendor.session.model_log_urls, site.ledger.chain, deadline)


def list_attempts(
    vendor: SimulatedVendor, log: SiteLogBuilder, start: int
) -> dict[str, Callable[[], Awaitable[object]]]:
    """`log` ends with an `erase`, and the shard has its first `start` leaves."""
    notes, generation = log.ledger.roster_notes, log.ledger.chain.roster.generation
    request, call = {"roster_notes": notes, "generation": 0}, functools.partial(vendor.call_shard, log)
    attempts: dict[str, Callable[[], Awaitable[object]]] = {
        "deliver": lambda: vendor.deliver_log(log, 0 if generation else start),
        "add-roster at the model log": lambda: add_to_model_log(vendor, log),
        "register-withdrawal": lambda: register_proof(vendor, prove_last_entry(log)),
    }
    for key in (log.replica_keys[0], log.auditor_key):
        attempts[f"lineage as {key.verifier.name}"] = functools.partial(vendor.read_lineage, log, key)
        for endpoint, message in (
            (ADD_ROSTER, ChainRequest(roster_notes=notes)),
            (shard.READ_MIRROR, shard.MirrorReadRequest(**request, start=0)),
            (
                shard.READ_MIRROR_CHUNKS,
                shard.MirrorChunksRequest(**request, index=5, file_index=0, start=0, end=1),
            ),
            (shard.READ_PROPOSAL, shard.MirrorRequest(**request)),
            (READ_ERASURE, shard.MirrorRequest(**request)),
        ):
            attempts[f"{endpoint.path} as {key.verifier.name}"] = functools.partial(
                call, endpoint, message, key
            )
    return attempts


@pytest.mark.parametrize("are_witnesses_up", [True, False])
@pytest.mark.parametrize(
    "forge_links", [forge_override, forge_link_after_override, forge_override_after_link, forge_successor]
)
def test_owner_key_alone_has_no_effect(
    forge_links: Callable[[SiteLogBuilder], None], are_witnesses_up: bool
) -> None:
    async def try_each_endpoint(vendor: SimulatedVendor) -> None:
        append_update(site := vendor.sites[0].activate_format())
        await vendor.witness_log(site, 4)
        size = (await vendor.deliver_log(site)).size
        forge_links(forged := copy_log(site))
        forged.append_command(Erase())
        await start_own_witnesses(vendor, forged)  # They pass a shard's TLS check.
        for host in vendor.witnesses:
            with pytest.raises(AuthorizationError, match="not endorsed"):
                message = ChainRequest(roster_notes=forged.ledger.roster_notes)
                await call_endpoint(
                    vendor.world.create_client("thief"), host.url, ADD_ROSTER, message, TIMEOUT_SECONDS
                )
        for host in (stopped_hosts := [] if are_witnesses_up else vendor.witnesses):
            host.kill_process()
        for name, send_request in list_attempts(vendor, forged, size).items():
            with pytest.raises(EgressGateError, match=REFUSAL_PATTERN):
                await send_request()
                pytest.fail(f"{name} succeeded")
        await vendor.start_hosts(stopped_hosts)

        site.append_roster(auditor_keys=())
        site.append_handover()
        await vendor.witness_log(site)
        assert await send_revocation(vendor, site) == []
        await vendor.deliver_log(site, size)
        result = await merge_releases(vendor.session, "week")
        assert (result.release_count, result.deferred_sites) == (2, {})

    run_scenario(try_each_endpoint)


@pytest.mark.parametrize("link_count", [0, 40])
def test_owner_key_alone_claims_no_empty_shard_while_the_witnesses_are_silent(link_count: int) -> None:
    async def claim_shard(vendor: SimulatedVendor) -> None:
        forged = copy_log(site := vendor.sites[0].activate_format())
        forge_override(forged)
        for _ in range(link_count):
            append_override(forged)
        forge_successor(forged)
        await start_own_witnesses(vendor, forged)
        for host in vendor.witnesses:
            host.kill_process()
        with pytest.raises(EgressGateError, match=REFUSAL_PATTERN):
            await vendor.call_shard(forged, ADD_ROSTER, ChainRequest(roster_notes=forged.ledger.roster_notes))
        with pytest.raises(EgressGateError, match=REFUSAL_PATTERN):
            await vendor.deliver_log(forged)
        assert (await vendor.deliver_log(site)).size == site.tree.size

    run_scenario(claim_shard)


@simulate_vendor()
async def test_model_logs_owner_key_alone_claims_no_empty_shard(vendor: SimulatedVendor) -> None:
    forge_override(log := change_enrolment(SiteLogBuilder("other"), slot=None, mirror=vendor.mirrors[0]))
    for host in vendor.witnesses:
        host.kill_process()
    with pytest.raises(EgressGateError, match="is not confirmed"):
        await vendor.call_shard(log, ADD_ROSTER, ChainRequest(roster_notes=log.ledger.roster_notes))


@simulate_vendor()
async def test_model_logs_owner_key_alone_claims_no_witness_that_lacks_the_log(
    vendor: SimulatedVendor,
) -> None:
    await vendor.deliver_log(
        log := change_enrolment(SiteLogBuilder("other"), slot=None, mirror=vendor.mirrors[0])
    )
    link = replace(log.ledger.chain.roster, auditor_keys=()).sign_note(log.owner_key)
    http, url = vendor.world.create_client("thief"), vendor.witnesses[0].url
    with pytest.raises(AuthorizationError, match="not endorsed"):
        await call_endpoint(http, url, ADD_ROSTER, ChainRequest(roster_notes=(link,)), TIMEOUT_SECONDS)


@mark_known_issue("the first request of a new site is the same, and an empty shard knows no witness")
@simulate_vendor()
async def test_first_owner_key_claims_no_emptied_shard(vendor: SimulatedVendor) -> None:
    await vendor.witness_log(site := vendor.sites[0], 4)
    await vendor.deliver_log(site)
    for host in vendor.shards[0]:
        host.restore_backup(EMPTY_BACKUP)
    await vendor.start_hosts(vendor.shards[0])
    roster = replace(site.ledger.chain.roster, **replace_witnesses(forged := copy_log(site), "thief"))
    request = ChainRequest(roster_notes=(roster.sign_note(site.owner_key),))
    with contextlib.suppress(EgressGateError):
        await vendor.call_shard(forged, ADD_ROSTER, request, site.owner_key)
    try:
        await vendor.deliver_log(site)
    except VerificationError as error:
        raise BrokenPromiseError(error) from error


@simulate_vendor()
async def test_rotated_owner_key_replaces_no_link_that_precedes_its_entry(vendor: SimulatedVendor) -> None:
    """A shard stores only such links while it refuses the site's entries for its quota."""
    await vendor.deliver_log(site := vendor.sites[0].activate_format())
    forged = copy_log(site)
    site.append_roster(owner_key=derive_key("next/owner").verifier.encode())
    await vendor.witness_log(site, 4)
    assert await send_revocation(vendor, site) == []
    forged.append_roster(auditor_keys=(derive_key("thief").verifier.encode(),))
    notes = forged.ledger.roster_notes
    for endpoint, request in (
        (ADD_ROSTER, ChainRequest(roster_notes=notes)),
        (shard.READ_MIRROR, shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)),
    ):
        with pytest.raises(VerificationError, match="roster-fork"):
            await vendor.call_shard(forged, endpoint, request, derive_key("thief"))


@simulate_vendor()
async def test_revocation_after_an_undelivered_override_names_its_remedy(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0].activate_format())
    for host in vendor.witnesses:
        host.kill_process()
    append_override(site, **replace_witnesses(site, "next"))
    site.append_roster(auditor_keys=())
    assert "vendor confirm-rosters" in (await send_revocation(vendor, site))[0]
    await store_chain(vendor.session, site.ledger.chain)
    assert await send_revocation(vendor, site) == []


@pytest.mark.parametrize("credential", ["log key", "operator"])
def test_successor_with_lost_witnesses_and_replica_keys_needs_a_second_credential(credential: str) -> None:
    async def start_successor(vendor: SimulatedVendor) -> None:
        await vendor.deliver_log(site := vendor.sites[0].activate_format())
        forge_successor(site, keeps_log_key=credential == "log key")
        await start_own_witnesses(vendor, site)
        for host in vendor.witnesses:
            host.kill_process()
        if credential == "operator":
            with pytest.raises(UnavailableError, match="vendor confirm-rosters"):
                await vendor.deliver_log(site)
            await store_chain(vendor.session, site.ledger.chain)
        assert (await vendor.deliver_log(site)).size == site.tree.size
        request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
        assert (await vendor.call_shard(site, shard.READ_MIRROR, request)).leaves

    run_scenario(start_successor)


@pytest.mark.parametrize("are_former_witnesses_up", [True, False])
def test_branch_from_a_roster_with_former_witnesses_reads_nothing(are_former_witnesses_up: bool) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        forged = copy_log(site := vendor.sites[0].activate_format())
        append_override(site, **replace_witnesses(site, "next"))
        await start_own_witnesses(vendor, site)
        await vendor.deliver_log(site)
        roster = build_next_roster(forged.ledger.chain, **replace_keys(forged))
        grant = Supersession(
            superseded_sha256=site.ledger.chain.head_sha256,
            successor_sha256=roster.compute_successor_digest(),
        )
        link = replace(roster, supersessions=(grant.sign_note(site.owner_key),)).sign_note(site.owner_key)
        await vendor.replace_witness_chains(notes := (*forged.ledger.roster_notes, link))
        for host in () if are_former_witnesses_up else vendor.witnesses:
            host.kill_process()
        request = shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)
        with pytest.raises(
            AuthorizationError, match="is not logged" if are_former_witnesses_up else "not confirmed"
        ):
            await vendor.call_shard(forged, shard.READ_MIRROR, request)

    run_scenario(read_mirror)


@pytest.mark.parametrize("are_witnesses_up", [True, False])
def test_revoked_keys_read_and_replace_no_branch_until_the_operator_confirms_it(
    are_witnesses_up: bool,
) -> None:
    async def use_revoked_keys(vendor: SimulatedVendor) -> None:
        forged = copy_log(site := vendor.sites[0].activate_format())
        await vendor.witness_log(site, 4)
        await vendor.deliver_log(site)
        site.append_roster(**replace_keys(copy_log(site)))
        for host in vendor.witnesses:
            await send_endorsed_chain(vendor.world.create_client("site"), host.url, site.ledger.roster_notes)
        assert await send_revocation(vendor, site) == []
        roster = build_next_roster(first := forged.ledger.chain)

        def add_supersession(roster: Roster) -> RosterNotes:
            statement = Supersession(
                superseded_sha256=site.ledger.chain.head_sha256,
                successor_sha256=roster.compute_successor_digest(),
            )
            roster = replace(roster, supersessions=(statement.sign_note(site.owner_key),))
            return (*first.notes, roster.sign_note(site.owner_key))

        for host in () if are_witnesses_up else vendor.witnesses:
            host.kill_process()
        grant_notes = add_supersession(roster)
        forged.log_key = forged.log_key.rename_key(first.enrolment.format_origin(1))
        head = TreeHead(forged.tree.size, forged.tree.compute_root().hex())
        roster = replace(roster, generation=1, last_witnessed=head, log_key=forged.log_key.verifier.encode())
        forged.start_log(add_supersession(roster))
        for notes, key in (
            (grant_notes, forged.replica_keys[0]),
            (forged.ledger.roster_notes, forged.replica_keys[0]),
            (forged.ledger.roster_notes, forged.auditor_key),
        ):
            request = shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)
            with pytest.raises(EgressGateError, match=f"has revoked|{REFUSAL_PATTERN}"):
                await vendor.call_shard(forged, shard.READ_MIRROR, request, key)
        with pytest.raises(AuthorizationError, match="vendor confirm-rosters"):
            await vendor.deliver_log(forged.activate_format())

        await store_chain(vendor.session, forged.ledger.chain)
        if are_witnesses_up:
            await vendor.witness_log(forged, 4)
        assert (await vendor.deliver_log(forged)).size == forged.tree.size

    run_scenario(use_revoked_keys)


@pytest.mark.parametrize("fault", ["restart", "empty disk"])
def test_replica_key_reads_an_old_mirror_without_witnesses_only_after_a_confirmation(fault: str) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        site = vendor.sites[0].activate_format()
        append_override(site, **replace_witnesses(site, "egressgate/witness"))  # The vendor's, and silent.
        await vendor.deliver_log(site)
        await asyncio.sleep(5)
        for host in vendor.shards[0]:
            host.kill_process()
        for host in vendor.shards[0][1:] if fault == "empty disk" else ():
            host.restore_backup(EMPTY_BACKUP)
        await vendor.start_hosts(vendor.shards[0])
        request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
        with pytest.raises(UnavailableError, match=r"may have missed a revocation.*vendor confirm-rosters"):
            await vendor.call_shard(site, shard.READ_MIRROR, request)
        await store_chain(vendor.session, site.ledger.chain)
        assert (await vendor.call_shard(site, shard.READ_MIRROR, request)).leaves

    run_scenario(read_mirror)


@simulate_vendor()
async def test_unconfirmed_witnesses_prove_no_conflict(vendor: SimulatedVendor) -> None:
    forged = copy_log(site := vendor.sites[0].activate_format())
    append_update(site)
    await vendor.witness_log(site, 4)
    await vendor.deliver_log(site)
    forge_override(forged)
    with pytest.raises(VerificationError, match="does not match the mirror"):
        await vendor.deliver_log(forged, forged.tree.size)
    assert not any(host.program.collect_metrics()["shard_conflicts_total"] for host in vendor.shards[0])


@simulate_vendor()
async def test_shard_that_missed_a_change_of_witnesses_asks_the_new_ones(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0].activate_format())
    stale, revoked_key = copy_log(site), site.auditor_key
    append_override(site, **replace_witnesses(site, "next"))
    await vendor.replace_witness_chains(site.ledger.roster_notes)
    site.append_roster(auditor_keys=(derive_key("next/auditor").verifier.encode(),))
    await start_own_witnesses(vendor, site)
    request = shard.MirrorReadRequest(roster_notes=stale.ledger.roster_notes, generation=0, start=0)
    assert (await vendor.call_shard(stale, shard.READ_MIRROR, request)).leaves
    with pytest.raises(AuthorizationError, match="as its witnesses show"):
        await vendor.call_shard(stale, shard.READ_MIRROR, request, revoked_key)


@simulate_vendor()
async def test_one_witness_confirms_no_link(vendor: SimulatedVendor) -> None:
    await vendor.witness_log(site := vendor.sites[0], 4)
    await vendor.deliver_log(site)
    site.append_roster(auditor_keys=())
    await vendor.witness_log(site, 1)
    assert len(await send_revocation(vendor, site)) == 2
    await vendor.witness_log(site, 2)  # No other link can have a quorum now.
    assert await send_revocation(vendor, site) == []


@pytest.mark.parametrize("has_pending_rotation", [False, True])
def test_override_reaches_every_service_without_the_former_witnesses(has_pending_rotation: bool) -> None:
    async def override_after_move(vendor: SimulatedVendor) -> None:
        await vendor.deliver_log(site := vendor.sites[0])
        enrolment = replace(site.ledger.chain.enrolment, mirror=vendor.mirrors[1])
        site.append_roster(enrolment=enrolment.sign_note(VENDOR_KEY))
        site.append_handover()
        await vendor.witness_log(site)
        call_former = functools.partial(vendor.call_shard, site, mirror=vendor.mirrors[0])
        await call_former(ADD_ROSTER, ChainRequest(roster_notes=site.ledger.roster_notes))
        size, former_key = (await vendor.deliver_log(site)).size, site.replica_keys[0]
        for host in vendor.witnesses:
            host.kill_process()
        if has_pending_rotation:
            site.replica_keys[0] = derive_key("next-replica", KeyType.COSIGNATURE)
            replica = Replica(site.replica_keys[0].verifier.encode())
            site.append_roster(replicas=(replica, *site.ledger.chain.roster.replicas[1:]))
        append_override(site, **replace_witnesses(site, "next"), auditor_keys=())
        if has_pending_rotation:  # Only one former replica key signs.
            await start_own_witnesses(vendor, site)
        checkpoint = site.sign_checkpoint(replica_times=[site.time_seconds] * 2)
        assert (await vendor.deliver_log(site, size, checkpoint=checkpoint)).size == site.tree.size
        assert await send_revocation(vendor, site) == []
        await call_former(ADD_ROSTER, ChainRequest(roster_notes=site.ledger.roster_notes))
        if has_pending_rotation:
            request = shard.MirrorReadRequest(
                roster_notes=site.ledger.roster_notes[:1], generation=0, start=0
            )
            with pytest.raises(AuthorizationError, match="not enrolled on shard-0"):
                await call_former(shard.READ_MIRROR, request, key=former_key)

    run_scenario(override_after_move, shard_count=2)


@simulate_vendor()
async def test_empty_shard_is_refilled_after_its_first_witnesses_were_retired(
    vendor: SimulatedVendor,
) -> None:
    append_override(site := vendor.sites[0], **replace_witnesses(site, "next"))
    for _ in range(40):  # More than one request can carry.
        site.append_roster()
        site.append_handover()
    await start_own_witnesses(vendor, site)
    for host in vendor.witnesses:
        host.kill_process()
    delivery = shard.Delivery(
        roster_notes=site.ledger.roster_notes,
        generation=0,
        start=0,
        leaves=site.leaves,
        checkpoint=site.sign_checkpoint(),
    )
    call, link_count = functools.partial(vendor.call_shard, site), len(delivery.roster_notes)
    head = await call_with_chain(call, shard.DELIVER, delivery, link_count, stores_links=True)
    assert head.size == site.tree.size


@pytest.mark.parametrize("source", ["merge", "revocation"])
def test_other_enrolment_of_an_origin_revokes_none_of_its_keys(source: str) -> None:
    async def enrol_again(vendor: SimulatedVendor) -> None:
        await vendor.deliver_updates()
        site = vendor.sites[0]
        await (
            merge_releases(vendor.session, "week") if source == "merge" else add_to_model_log(vendor, site)
        )
        other = SiteLogBuilder()
        chain, other.owner_key = other.ledger.chain, derive_key("other/owner")
        owner_key = other.owner_key.verifier.encode()
        enrolment = replace(chain.enrolment, owner_key=owner_key, mirror=vendor.mirrors[1])
        roster = replace(chain.roster, owner_key=owner_key, enrolment=enrolment.sign_note(VENDOR_KEY))
        other.start_log((roster.sign_note(other.owner_key),))
        other.append_roster(auditor_keys=())
        other.append_handover()
        await vendor.deliver_log(other)
        with pytest.raises(AuthorizationError):
            await add_to_model_log(vendor, other)
        assert len(await vendor.read_lineage(site)) == (source == "merge")

    run_scenario(enrol_again, shard_count=2)


@pytest.mark.parametrize(
    ("owner", "name", "group"),
    [(RetentionClock, "advance_forever", "shard"), (LogRegistry, "catch_up_idle_logs", "witness")],
)
def test_failed_background_task_stops_its_node(
    monkeypatch: pytest.MonkeyPatch, owner: type, name: str, group: str
) -> None:
    async def raise_error(_self: object) -> None:
        raise ZeroDivisionError

    async def restart_host(vendor: SimulatedVendor) -> None:
        host = vendor.witnesses[0] if group == "witness" else vendor.shards[0][0]
        host.kill_process()
        monkeypatch.setattr(owner, name, raise_error)
        host.start_process()
        await asyncio.sleep(5)

    with pytest.raises(ZeroDivisionError):
        run_scenario(restart_host)


@simulate_vendor()
async def test_new_witness_takes_only_the_links_of_the_present_ones_while_the_shard_is_down(
    vendor: SimulatedVendor,
) -> None:
    (site := vendor.sites[0]).append_roster(auditor_keys=())
    site.append_handover()
    await vendor.witness_log(site, 4)
    for host in vendor.shards[0]:
        host.kill_process()
    key = derive_key("next-witness", KeyType.COSIGNATURE)
    await vendor.start_hosts(
        [host := Host(vendor.world, "next.example", functools.partial(create_witness, key))]
    )

    async def post_unsigned(log: SiteLogBuilder) -> None:
        message = ChainRequest(roster_notes=log.ledger.roster_notes)
        await call_endpoint(
            vendor.world.create_client("site"), host.url, ADD_ROSTER, message, TIMEOUT_SECONDS
        )

    await post_unsigned(site)
    forge_override(forged := copy_log(site))
    with pytest.raises(AuthorizationError, match="roster 2 of site-0000 is not endorsed"):
        await post_unsigned(forged)
