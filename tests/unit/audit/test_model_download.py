"""A site's download of a large model, from a model log in memory and in virtual time."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from unittest import mock

from egressgate.api.model_log import ModelChunksRequest, ModelDescription
from egressgate.api.payloads import Chunks
from egressgate.audit.sources.model_reader import ModelReader
from egressgate.errors import InputError
from egressgate.ledger.payload_file import describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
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

    describe_model = mock.AsyncMock(return_value=ModelDescription(file=FILE))
    reader = mock.Mock(_urls=["model-log"], _call_signed=read_chunks, _describe_model=describe_model)
    reader._site.chain.enrolment.slot = 0
    manifest = mock.Mock(version=1, model_sha256=FILE.sha256)
    return run_simulation(ModelReader.read_model(reader, manifest, TIMEOUT_SECONDS))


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

    assert download_model(refuse_long_range) == MODEL and refused_ranges
