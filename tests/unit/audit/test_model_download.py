"""A site's download of a large model, from a model log in memory and in virtual time."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from unittest import mock

import msgspec
import pytest

from egressgate.api.model_log import (
    READ_MODEL_CHUNKS,
    ModelAdvice,
    ModelChunksRequest,
    ModelHead,
)
from egressgate.api.payloads import Chunks
from egressgate.audit.sources.model_reader import ModelReader
from egressgate.audit.sources.peers import Peers
from egressgate.errors import AuthorizationError, InputError, UnavailableError
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.transport.call_history import Candidate
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.loop import run_simulation

MODEL = random.Random(0).randbytes(256 * CHUNK_SIZE_BYTES)
FILE = describe_payload(MODEL)
LATENCY_SECONDS = 1.2
TIMEOUT_SECONDS = 10


def download_model(before_reply: Callable[[range], Awaitable[None]]) -> bytes:
    async def read_chunks(_endpoint: object, request: ModelChunksRequest, _timeout_seconds: float) -> Chunks:
        await asyncio.sleep(LATENCY_SECONDS)
        await before_reply(chunks := range(request.start, request.end))
        return Chunks(data=MODEL[FILE.locate_chunks(chunks)])

    reader = mock.Mock(_urls=["model-log"], _call_signed=read_chunks, _select_replica=lambda: 0)
    reader._probe_replica, reader._read_round_trip_seconds = mock.AsyncMock(), lambda: 0.0
    manifest = mock.Mock(version=1, model_sha256=FILE.sha256)
    return run_simulation(ModelReader.read_model(reader, manifest, ModelAdvice(file=FILE), TIMEOUT_SECONDS))


def test_one_slow_connection_does_not_fail_the_pull() -> None:
    stalled_ranges = []

    async def stall_one_reply(chunks: range) -> None:
        if len(chunks) >= MAX_RANGE_CHUNK_COUNT and not stalled_ranges:
            stalled_ranges.append(chunks)
            await asyncio.sleep(100 * TIMEOUT_SECONDS)  # Its own timeout is extended while bytes arrive.

    assert download_model(stall_one_reply) == MODEL and stalled_ranges


def test_pull_completes_if_a_model_log_of_the_previous_release_refuses_long_ranges() -> None:
    refused_ranges = []

    async def refuse_long_range(chunks: range) -> None:
        if len(chunks) > MAX_RANGE_CHUNK_COUNT:
            refused_ranges.append(chunks)
            raise InputError(f"a request has at most {MAX_RANGE_CHUNK_COUNT} chunks, not {len(chunks)}")

    assert download_model(refuse_long_range) == MODEL and 0 < len(refused_ranges) <= 8


@pytest.mark.parametrize("is_distant", [False, True])
def test_pull_returns_to_its_replica_after_another_one_has_won_a_hedge(is_distant: bool) -> None:
    urls, chunk_urls = ["https://first", "https://second", "https://third"], []

    async def send_request(url: str, request: Request, _timeout_seconds: float) -> Response:
        is_stalled = url == urls[0] and asyncio.get_running_loop().time() < stall_end_time
        await asyncio.sleep(100 * TIMEOUT_SECONDS if is_stalled else 0.15)
        if request.path == READ_MODEL_CHUNKS.path:
            chunk_urls.append(url)
            message = msgspec.msgpack.decode(request.body, type=ModelChunksRequest)
            await asyncio.sleep(LATENCY_SECONDS)
            reply = Chunks(data=MODEL[FILE.locate_chunks(range(message.start, message.end))])
        else:
            reply = ModelHead(checkpoint="", roster_notes=())
        return Response(200, msgspec.msgpack.encode(reply), {})

    async def pull_model() -> bytes:
        nonlocal stall_end_time
        stall_end_time = asyncio.get_running_loop().time() + (0 if is_distant else 0.1)
        return await reader.read_model(
            mock.Mock(version=1, model_sha256=FILE.sha256), ModelAdvice(file=FILE), TIMEOUT_SECONDS
        )

    stall_end_time, http = 0.0, mock.Mock(send_request=send_request)
    reader = ModelReader.__new__(ModelReader)
    reader._urls, reader._peers = urls, Peers(http, http, mock.Mock(), random.Random(0))
    reader._site = mock.Mock(**{"chain.enrolment.slot": 0, "chain.notes": ()})
    reader.history = mock.Mock(**{"anchor.origin": "vendor", "get_size.return_value": 1})
    client = GroupClient(http, urls, history=reader._peers.history)
    if is_distant:  # The hedge was lost before the download.
        reader._peers.history.record_silence(Candidate(urls[0]))
        reader._read_round_trip_seconds = lambda: 0.15
    with mock.patch.multiple(reader, _get_signed_client=lambda: client, _call_signed=client.call):
        assert run_simulation(pull_model()) == MODEL
    assert (chunk_urls[0] == urls[0]) == is_distant and set(chunk_urls[len(chunk_urls) // 2 :]) == {urls[0]}


def test_pull_outlasts_an_overload_of_several_request_timeouts() -> None:
    first_times = []

    async def time_out_at_first(_chunks: range) -> None:
        first_times.append(now := asyncio.get_running_loop().time())
        if now < first_times[0] + 3 * TIMEOUT_SECONDS:
            await asyncio.sleep(TIMEOUT_SECONDS - LATENCY_SECONDS)
            raise UnavailableError("no reply")

    assert download_model(time_out_at_first) == MODEL


def test_revocation_ends_a_pull_at_its_first_refusal() -> None:
    refusal_times = []

    async def refuse_second_half(chunks: range) -> None:
        if chunks.stop > FILE.chunk_count // 2:
            refusal_times.append(asyncio.get_running_loop().time())
            raise AuthorizationError("site/auditor is not a current key of site")

    with pytest.raises(UnavailableError, match="is not a current key"):
        download_model(refuse_second_half)
    assert refusal_times[-1] == refusal_times[0]
