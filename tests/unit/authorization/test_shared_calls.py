"""Concurrent requests of a pull share the calls that authorise them."""

import asyncio
import random
from unittest import mock

import msgspec

from egressgate.api.model_log import READ_MODEL_CHUNKS, ModelDescription
from egressgate.authorization.read_calls import AUTHORIZE_PULL, SignedRead, SignedReadDecision
from egressgate.authorization.worker_reads import SignedReadHandler
from egressgate.ledger.payload_file import describe_payload
from egressgate.modellog.mirrored_chains import MirroredChains
from egressgate.transport.interfaces import Request, Response

MODEL = b"model"
REQUEST_COUNT = 16


def test_first_requests_share_one_grant_but_each_reply_is_authorised() -> None:
    offers = []

    async def call_state(_endpoint: object, read: SignedRead, _send_heartbeat: object) -> object:
        offers.append(read.offer)
        await asyncio.sleep(0)
        if read.offer is None:
            return SignedReadDecision(b"", grant=ModelDescription(file=describe_payload(MODEL)))
        return SignedReadDecision(b"", Response(200, b"", {}))

    async def serve_requests() -> list[Response]:
        environment = mock.Mock(call_state=call_state)
        handler = SignedReadHandler(environment, AUTHORIZE_PULL, mock.AsyncMock(return_value=MODEL))
        request = Request("POST", READ_MODEL_CHUNKS.path, msgspec.msgpack.encode({"start": 0, "end": 1}), {})
        return await asyncio.gather(*(handler.serve_read(request) for _ in range(REQUEST_COUNT)))

    assert all(MODEL in response.body for response in asyncio.run(serve_requests()))
    assert (offers.count(None), len(offers)) == (1, 1 + REQUEST_COUNT)


def test_readers_share_only_a_shard_query_that_started_after_them() -> None:
    chains, presented = MirroredChains(mock.Mock(random=random.Random(0))), mock.Mock()
    started_count = finished_count = 0

    async def follow_moves(_presented: object) -> None:
        nonlocal started_count, finished_count
        started_count += 1
        await asyncio.sleep(0)
        finished_count += 1

    async def check_chain() -> None:
        earlier_count = started_count
        await chains.check_chain(presented)
        assert finished_count > earlier_count

    async def check_concurrently() -> None:
        await asyncio.gather(*(check_chain() for _ in range(REQUEST_COUNT)))

    with mock.patch.object(chains, "_follow_moves", follow_moves):
        asyncio.run(check_concurrently())
    assert started_count == 2
