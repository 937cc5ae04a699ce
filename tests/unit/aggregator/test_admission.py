"""The vendor's services decode no large body for an unauthorised signer, and limit each site to its share."""

import asyncio
import contextlib
import dataclasses
import itertools
import tracemalloc
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import model_log, shard, witness
from egressgate.authorization.admission import SiteAdmission
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    FormatError,
    InputError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Pause
from egressgate.ledger.roster import Replica
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.tlog.keys import KeyType, SigningKey
from egressgate.transport import fair_share
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import Credentials, sign_request
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import SHARD_KEY, VENDOR_KEY, WITNESS_KEYS, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import (
    SimulatedVendor,
    build_delivery,
    change_enrolment,
    run_scenario,
    simulate_vendor,
)

UNKNOWN_KEY = derive_key("unknown", KeyType.COSIGNATURE)
FLOOD_SECONDS = 2.0
MAX_FLOOD_REPLY_COUNT = (FLOOD_SECONDS + fair_share.MAX_CREDIT_SECONDS) / fair_share.REQUEST_COST_SECONDS + 1

SendRequest = Callable[[], Awaitable[Response]]


def prepare_request(
    vendor: SimulatedVendor,
    host: Host[Any],
    audience: str,
    endpoint: Endpoint[Any, Any],
    body: bytes,
    key: SigningKey,
    content_type: str = "application/msgpack",
) -> SendRequest:
    request = Request("POST", endpoint.path, body, {"content-type": content_type})
    request, _ = sign_request(request, Credentials(key, audience, SHARD_KEY.verifier, vendor.world.random))
    client = vendor.world.create_client("client")
    return lambda: client.send_request(host.url, request, 30)


def prepare_delivery(vendor: SimulatedVendor, body: bytes, key: SigningKey, **options: str) -> SendRequest:
    return prepare_request(vendor, vendor.shards[0][0], "shard-0", shard.DELIVER, body, key, **options)


def encode_delivery(site: SiteLogBuilder, **changes: object) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.asdict(build_delivery(site)) | changes)


async def measure_refusal(send_request: SendRequest) -> tuple[EgressGateError, int]:
    """Return the server's error, and the peak of the memory that it allocated."""
    tracemalloc.start()
    try:
        return decode_error(await send_request()), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@simulate_vendor()
async def test_oversized_arrays_are_refused_without_being_built(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    empty_leaves = [(b"", b"")] * 1_000_000
    for changes, key, expected_type in [
        ({"leaves": empty_leaves}, UNKNOWN_KEY, AuthorizationError),
        ({"roster_notes": [""] * 1_000_000}, UNKNOWN_KEY, FormatError),
        ({"leaves": empty_leaves}, site.replica_keys[0], FormatError),
    ]:
        body = encode_delivery(site, **changes)
        error, peak_bytes = await measure_refusal(prepare_delivery(vendor, body, key))
        assert type(error) is expected_type
        assert peak_bytes < 4 * len(body)  # Decoded, the leaves take eleven times their size.
        await asyncio.sleep(5)
    assert (await vendor.deliver_log(site)).size == len(site.leaves)


@simulate_vendor()
async def test_other_encodings_of_too_many_leaves_are_refused(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    key, fields = site.replica_keys[0], msgspec.structs.asdict(build_delivery(site))
    short_leaves = encode_delivery(site, leaves=[(b"", b"")] * 1000)
    assert type(decode_error(await prepare_delivery(vendor, short_leaves, key)())) is FormatError

    json_body = msgspec.json.encode(fields | {"leaves": [("", "")] * 1_000_000})
    response = await prepare_delivery(vendor, json_body, key, content_type="application/json")()
    assert type(decode_error(response)) is InputError

    repeated_field = msgspec.msgpack.encode({"leaves": [(b"", b"")] * 100_000})[1:]
    body = b"\x86" + repeated_field + encode_delivery(site)[1:]
    _, peak_bytes = await measure_refusal(prepare_delivery(vendor, body, key))
    assert peak_bytes < 4 * len(body)

    json_body = msgspec.json.encode(fields)
    response = await prepare_delivery(vendor, json_body, key, content_type="application/json")()
    assert msgspec.json.decode(response.body, type=shard.MirrorHead).size == len(site.leaves)


@simulate_vendor()
async def test_new_keys_share_one_account_for_large_bodies(vendor: SimulatedVendor) -> None:
    site, other_site = vendor.sites
    await vendor.deliver_log(site)
    body = encode_delivery(site, checkpoint=bytes(20 << 20))
    keys = [derive_key("first"), derive_key("second"), site.replica_keys[0]]
    errors = [decode_error(await prepare_delivery(vendor, body, key)()) for key in keys]
    assert list(map(type, errors)) == [AuthorizationError, UnavailableError, FormatError]
    send_first_delivery = prepare_delivery(vendor, encode_delivery(other_site), other_site.replica_keys[0])
    assert (await send_first_delivery()).status == 200


@simulate_vendor()
async def test_chain_of_another_vendor_is_refused_unverified(vendor: SimulatedVendor) -> None:
    site = change_enrolment(SiteLogBuilder("foreign", 7), derive_key("other"), mirror=vendor.mirrors[0])
    add_roster = msgspec.msgpack.encode(witness.AddRoster(roster_notes=site.ledger.roster_notes))
    for send_request in [
        prepare_delivery(vendor, encode_delivery(site), site.replica_keys[0]),
        prepare_request(vendor, vendor.witnesses[0], "", witness.ADD_ROSTER, add_roster, UNKNOWN_KEY),
    ]:
        verify_chain.results.clear()
        assert type(decode_error(await send_request())) is AuthorizationError
        assert not verify_chain.results


async def check_flood_is_limited(send_flood_request: SendRequest, send_other_request: SendRequest) -> None:
    """Times are virtual: a round trip takes at most a few milliseconds, and the server's work takes none."""
    loop, reply_count = asyncio.get_running_loop(), 0

    async def flood_server() -> None:
        nonlocal reply_count
        while await send_flood_request():
            reply_count += 1

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(FLOOD_SECONDS), asyncio.TaskGroup() as tasks:
            for _ in range(40):
                tasks.create_task(flood_server())
            while True:
                await asyncio.sleep(0.2)
                start_time = loop.time()
                assert (await send_other_request()).status == 200
                assert loop.time() - start_time < 0.03
    assert MAX_FLOOD_REPLY_COUNT / 2 < reply_count <= MAX_FLOOD_REPLY_COUNT


@simulate_vendor()
async def test_shard_limits_a_site_and_an_unauthorised_key(vendor: SimulatedVendor) -> None:
    site, other_site = vendor.sites
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites))
    for key in (site.replica_keys[0], UNKNOWN_KEY):
        await check_flood_is_limited(
            prepare_delivery(vendor, encode_delivery(site, leaves=[]), key),
            prepare_delivery(vendor, encode_delivery(other_site), other_site.replica_keys[0]),
        )


@simulate_vendor()
async def test_witness_limits_other_readers_but_not_the_sites_replicas(vendor: SimulatedVendor) -> None:
    site, host = vendor.sites[0], vendor.witnesses[0]
    add_roster = msgspec.msgpack.encode(witness.AddRoster(roster_notes=site.ledger.roster_notes))
    await prepare_request(vendor, host, "witness-0", witness.ADD_ROSTER, add_roster, UNKNOWN_KEY)()
    query = msgspec.msgpack.encode(witness.LogQuery(origin=site.ledger.chain.roster.origin))
    send_flood_request, send_replica_request = (
        prepare_request(vendor, host, WITNESS_KEYS[0].verifier.name, witness.REPORT_LOG, query, key)
        for key in (UNKNOWN_KEY, site.replica_keys[0])
    )
    assert (await send_replica_request()).status == 200
    await check_flood_is_limited(send_flood_request, send_replica_request)


@simulate_vendor()
async def test_model_log_limits_a_site(vendor: SimulatedVendor) -> None:
    request = model_log.LineageRequest(roster_notes=(), start=0, end=1)
    send_flood_request, send_other_request = (
        prepare_request(
            vendor,
            vendor.model_log[0],
            vendor.session.model_log.origin,
            model_log.READ_LINEAGE,
            msgspec.msgpack.encode(replace(request, roster_notes=site.ledger.roster_notes)),
            site.auditor_key,
        )
        for site in vendor.sites
    )
    await check_flood_is_limited(send_flood_request, send_other_request)


@simulate_vendor()
async def test_revoked_key_does_not_use_its_former_sites_share(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    old_key, new_key = site.replica_keys[0], derive_key("replacement", KeyType.COSIGNATURE)
    start = (await vendor.deliver_log(site)).size
    site.append_roster(replicas=(Replica(new_key.verifier.encode()), *site.ledger.chain.roster.replicas[1:]))
    site.replica_keys[0] = new_key
    site.append_handover()
    await vendor.deliver_log(site, start)
    body = encode_delivery(site, leaves=[])
    await check_flood_is_limited(*(prepare_delivery(vendor, body, key) for key in (old_key, new_key)))


@simulate_vendor()
async def test_many_commands_are_replayed_in_steps_and_only_if_witnessed(vendor: SimulatedVendor) -> None:
    site, loop = vendor.sites[0], asyncio.get_running_loop()
    for _ in range(100):
        site.append_command(Pause())
    apply_command, step_counts = SiteLedger._apply_command, [0]

    def count_command(*arguments: Any) -> None:
        step_counts[-1] += 1
        loop.call_soon(step_counts.append, 0)
        apply_command(*arguments)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(SiteLedger, "_apply_command", count_command)
        with pytest.raises(VerificationError):
            await vendor.deliver_log(site, checkpoint=site.sign_checkpoint(witness_times=[]))
        assert sum(step_counts) == 0
        assert (await vendor.deliver_log(site)).size == len(site.leaves)
        stores = [host.program.replica.store for host in vendor.shards[0]]
        await wait_until(lambda: all(store.totals.leaf_count == len(site.leaves) for store in stores))
    assert max(step_counts) <= len(stores)


@simulate_vendor()
async def test_forks_from_an_unauthorised_signer_are_charged_to_their_site(vendor: SimulatedVendor) -> None:
    site, other_site = vendor.sites
    admission = SiteAdmission(
        site.ledger.chain.enrolment.vendor_key,
        lambda: asyncio.sleep(0),
        lambda roster_notes, signer: verify_chain(roster_notes).authorize_reader(signer),
        lambda origin: None,
        dataclasses.replace(
            vendor.shards[0][0].program.replica.environment, get_cpu_seconds=itertools.count().__next__
        ),
    )
    verify_chain.results.clear()
    for index, (sender, error_type) in enumerate(
        [(site, AuthorizationError), (site, UnavailableError), (other_site, AuthorizationError)]
    ):
        link = sender.sign_roster(auditor_keys=(derive_key(f"auditor-{index}").verifier.encode(),))
        body = encode_delivery(sender, roster_notes=(*sender.ledger.roster_notes, link))
        with pytest.raises(error_type):
            await admission.serve_request(
                shard.DELIVER, Request("POST", "", body), UNKNOWN_KEY.verifier, None
            )


@simulate_vendor()
async def test_shard_limits_unsigned_queries_by_their_site(vendor: SimulatedVendor) -> None:
    await asyncio.gather(*map(vendor.deliver_log, vendor.sites))
    await asyncio.sleep(10)

    async def query_status(site: SiteLogBuilder) -> int:
        body = msgspec.msgpack.encode(witness.LogQuery(origin=site.ledger.chain.roster.origin))
        request = Request("POST", witness.READ_KNOWN_CHECKPOINTS.path, body)
        return (await vendor.shards[0][0].program.handle_request(request)).status

    statuses = [await query_status(vendor.sites[0]) for _ in range(300)]
    assert (statuses[0], statuses[-1], await query_status(vendor.sites[1])) == (200, 503, 200)


def test_valid_log_of_one_site_leaves_disk_space_for_another() -> None:
    run_scenario(deliver_after_oversized_log)


async def deliver_after_oversized_log(vendor: SimulatedVendor) -> None:
    (site, other_site), capacity_bytes, start = vendor.sites, 2**17, 0
    for host in vendor.shards[0]:
        host.drive.capacity_bytes = capacity_bytes
    with contextlib.suppress(EgressGateError):
        while sum(len(leaf.entry) for leaf in site.leaves) < capacity_bytes:
            for _ in range(20):
                site.append_command(Pause())
            start = (await vendor.deliver_log(site, start)).size
    for host in vendor.shards[0]:
        host.drive.is_full = sum(len(file.content) for file in host.drive.files.values()) > capacity_bytes
    assert (await vendor.deliver_log(other_site)).size == len(other_site.leaves)


@simulate_vendor()
async def test_model_log_refuses_a_rotated_key_before_the_next_merge(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    old_notes = site.ledger.roster_notes
    site.append_roster(auditor_keys=(derive_key("replacement").verifier.encode(),))
    site.append_handover()
    await vendor.deliver_log(site)
    with pytest.raises(AuthorizationError):
        await vendor.read_lineage(site, site.auditor_key, old_notes)
    assert await vendor.read_lineage(site, site.replica_keys[0], old_notes) == []  # That key is still valid.


@simulate_vendor()
async def test_model_log_keeps_a_rotation_that_a_restored_shard_lacks(vendor: SimulatedVendor) -> None:
    site, hosts = vendor.sites[0], vendor.shards[0]
    await vendor.deliver_log(site)
    old_notes, backups = site.ledger.roster_notes, [host.drive.take_backup() for host in hosts]
    site.append_roster(auditor_keys=(derive_key("replacement").verifier.encode(),))
    site.append_handover()
    await vendor.deliver_log(site)
    with pytest.raises(AuthorizationError):
        await vendor.read_lineage(site, site.auditor_key, old_notes)
    for host, backup in zip(hosts, backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(hosts)
    with pytest.raises(AuthorizationError):
        await vendor.read_lineage(site, site.auditor_key, old_notes)


@simulate_vendor(shard_count=2)
async def test_model_log_finds_a_rotation_on_the_shard_that_a_site_moved_to(vendor: SimulatedVendor) -> None:
    site = vendor.sites[0]
    old_notes, enrolment = site.ledger.roster_notes, replace(vendor.enrolments[0], mirror=vendor.mirrors[1])
    await vendor.deliver_log(site)
    start = len(site.leaves)
    site.append_roster(enrolment=enrolment.sign_note(VENDOR_KEY))
    site.append_handover()
    with pytest.raises(AuthorizationError, match="not enrolled"):  # The former shard has stored the move.
        await vendor.call_shard(site, shard.DELIVER, build_delivery(site, start), mirror=vendor.mirrors[0])
    site.append_roster(auditor_keys=(derive_key("replacement").verifier.encode(),))
    site.append_handover()
    await vendor.deliver_log(site)
    with pytest.raises(AuthorizationError):
        await vendor.read_lineage(site, site.auditor_key, old_notes)
    for host in vendor.shards[1]:
        host.kill_process()
    with pytest.raises(AuthorizationError):  # The former shard answers with a chain that lacks the rotation.
        await vendor.read_lineage(site, site.auditor_key, old_notes)
