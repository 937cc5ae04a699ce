"""The second signature of a delivery of chunks: what it saves, and what an intermediary can do with it."""

import hashlib
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import UnreachableError, VerificationError
from egressgate.ledger import payload_file
from egressgate.ledger.payload_file import compute_chunk_digests
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.shard.service import ShardService
from egressgate.transport import signed
from egressgate.transport.rpc import Call, EncodedMessage, encode_message
from egressgate.transport.signed import (
    CHUNK_SIGNATURE_HEADER,
    NONCE_HEADER,
    SIGNATURE_HEADER,
    Credentials,
    TrailingChunks,
)
from tests.support.site_log import SHARD_KEY
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_ingest_workers import CHUNK_COUNT, build_message, deliver_entry, send_range

SENT_CHUNKS = range(1, 3)
SENT_BYTES = len(SENT_CHUNKS) * CHUNK_SIZE_BYTES
OTHER_INDEXES = [0, *range(3, CHUNK_COUNT)]


def describe_chunks(data):
    return TrailingChunks(len(data), compute_chunk_digests(data))


def create_call(vendor, site, encoded):
    credentials = Credentials(site.replica_keys[0], "shard-0", SHARD_KEY.verifier, vendor.world.random)
    return Call(shard.DELIVER_CHUNKS, encoded, credentials)


async def prepare_call(vendor):
    site, index = await deliver_entry(vendor)
    message = build_message(site, index, SENT_CHUNKS)
    return create_call(vendor, site, encode_message(message, describe_chunks(message.data)))


async def send_request(vendor, request):
    return await vendor.world.create_client("site").send_request(vendor.shards[0][0].url, request, 60)


def replace_headers(request, headers):
    return replace(request, headers={**request.headers, **headers})


def flip_bit(request, offset):
    body = bytearray(request.body)
    body[offset] ^= 1
    return replace(request, body=bytes(body))


def swap_chunks(request):
    body = request.body
    return replace(
        request, body=body[:-SENT_BYTES] + body[-CHUNK_SIZE_BYTES:] + body[-SENT_BYTES:-CHUNK_SIZE_BYTES]
    )


def replace_fields(request, **fields):
    return replace(request, body=msgspec.msgpack.encode(msgspec.msgpack.decode(request.body) | fields))


def present_prefix_as_body(request):
    """Try the chunk signature as the ordinary signature of the bytes that it covers directly."""
    body = request.body[:-SENT_BYTES] + compute_chunk_digests(request.body[-SENT_BYTES:])
    headers = {SIGNATURE_HEADER: request.headers[CHUNK_SIGNATURE_HEADER]}
    return replace_headers(replace(request, body=body), headers)


ALTERATIONS = {
    "first data byte": lambda request: flip_bit(request, -SENT_BYTES),
    "last data byte": lambda request: flip_bit(request, -1),
    "map header": lambda request: flip_bit(request, 0),
    "chunk order": swap_chunks,
    "start": lambda request: replace_fields(request, start=2),
    "fewer chunks": lambda request: replace_fields(request, data=request.body[-SENT_BYTES:-CHUNK_SIZE_BYTES]),
    "no chunks": lambda request: replace_fields(request, data=b""),
    "appended byte": lambda request: replace(request, body=request.body + b"\0"),
    "nonce": lambda request: replace_headers(request, {NONCE_HEADER: "0" * 32}),
    "content type": lambda request: replace_headers(request, {"content-type": "application/json"}),
    "content encoding": lambda request: replace_headers(request, {"content-encoding": "deflate"}),
    "moved signature": present_prefix_as_body,
}


@simulate_vendor(site_count=1)
async def test_shard_hashes_each_uploaded_byte_once(vendor):
    call, sha256 = await prepare_call(vendor), mock.Mock(wraps=hashlib.sha256)
    with mock.patch.object(payload_file, "sha256", sha256), mock.patch.object(signed, "hashlib") as module:
        module.sha256 = sha256
        reply = call.decode_reply(await send_request(vendor, call.request))
    assert reply.indexes == OTHER_INDEXES
    assert SENT_BYTES <= sum(len(hash_call.args[0]) for hash_call in sha256.call_args_list) < 1.2 * SENT_BYTES


@pytest.mark.parametrize("alteration", ALTERATIONS)
def test_altered_request_gets_an_unsigned_refusal_and_never_reaches_the_state_process(alteration):
    @simulate_vendor(site_count=1)
    async def send_altered_request(vendor):
        call, paths, handle_request = await prepare_call(vendor), [], ShardService.handle_request

        async def record_request(service, request):
            paths.append(request.path)
            return await handle_request(service, request)

        with mock.patch.object(ShardService, "handle_request", record_request):
            response = await send_request(vendor, ALTERATIONS[alteration](call.request))
        assert response.status == 403 and SIGNATURE_HEADER not in response.headers
        assert not [path for path in paths if path.endswith("-upload")]
        with pytest.raises(UnreachableError):
            call.decode_reply(response)

    send_altered_request()


@pytest.mark.parametrize("value", [None, "v1 AAAA", "v2 AAAA"])
def test_first_signature_serves_if_a_proxy_drops_or_damages_the_chunk_signature(value):
    @simulate_vendor(site_count=1)
    async def send_without_chunk_signature(vendor):
        call = await prepare_call(vendor)
        headers = {**call.request.headers, CHUNK_SIGNATURE_HEADER: value}
        request = replace(call.request, headers={name: text for name, text in headers.items() if text})
        assert call.decode_reply(await send_request(vendor, request)).indexes == OTHER_INDEXES

    send_without_chunk_signature()


@simulate_vendor(site_count=1)
async def test_signed_chunks_that_differ_from_the_entry_get_a_signed_refusal(vendor):
    site, index = await deliver_entry(vendor)
    honest_message = build_message(site, index, SENT_CHUNKS)
    message = replace(honest_message, data=bytes(SENT_BYTES))
    for claimed_data in (message.data, honest_message.data):
        call = create_call(vendor, site, encode_message(message, describe_chunks(claimed_data)))
        with pytest.raises(VerificationError):
            call.decode_reply(await send_request(vendor, call.request))
    assert (await send_range(vendor, site, index, range(0))).indexes == list(range(CHUNK_COUNT))


@simulate_vendor(site_count=1)
async def test_data_that_is_not_the_last_field_is_not_stored_under_a_chunk_signature(vendor):
    site, index = await deliver_entry(vendor)
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(build_message(site, index, SENT_CHUNKS)))
    body = msgspec.msgpack.encode({"data": fields.pop("data"), **fields})
    call = create_call(vendor, site, EncodedMessage(body, b"", describe_chunks(body[-SENT_BYTES:])))
    with pytest.raises(VerificationError):
        call.decode_reply(await send_request(vendor, call.request))
