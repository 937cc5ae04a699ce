"""Concurrent requests of a pull share the calls that authorise them."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from egressgate.api.model_log import READ_MODEL_CHUNKS, ModelDescription
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, KnownCheckpoints, KnownCheckpointsBatch
from egressgate.authorization.read_calls import AUTHORIZE_PULL, SignedRead, SignedReadDecision
from egressgate.authorization.worker_reads import SignedReadHandler
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.payload_file import describe_payload
from egressgate.ledger.roster import Mirror
from egressgate.modellog.mirrored_chains import MirroredChains
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.signed import SIGNER_HEADER
from tests.simulation.runtime.loop import run_simulation
from tests.support.site_log import SHARD_KEY, VENDOR_KEY, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import change_enrolment

MODEL = b"model"
REQUEST_COUNT = 16
LATENCY_SECONDS = 0.1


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


def test_short_range_of_a_model_needs_no_grant_of_its_own_but_a_stranger_gets_no_chunk() -> None:
    calls, refusal = [], Response(403, b"refused", {})

    async def call_state(_endpoint: object, read: SignedRead, _send_heartbeat: object) -> object:
        calls.append((signer := read.headers[SIGNER_HEADER], "offer" if read.offer else "grant"))
        if signer == "stranger":
            return SignedReadDecision(b"", refusal)
        if read.offer is None:
            return SignedReadDecision(b"", grant=ModelDescription(file=describe_payload(bytes(2**20))))
        return SignedReadDecision(b"", Response(200, b"", {}))

    async def read_chunks(signer: str, chunk_count: int) -> Response:
        body = msgspec.msgpack.encode({"start": 0, "end": chunk_count})
        return await handler.serve_read(
            Request("POST", READ_MODEL_CHUNKS.path, body, {SIGNER_HEADER: signer})
        )

    environment, read_model = mock.Mock(call_state=call_state), mock.AsyncMock(return_value=MODEL)
    handler = SignedReadHandler(environment, AUTHORIZE_PULL, read_model, is_model=True)
    for signer, chunk_count in (("first", 1), ("second", 1), ("second", 8)):
        assert MODEL in asyncio.run(read_chunks(signer, chunk_count)).body
    assert [asyncio.run(read_chunks("stranger", count)) for count in (1, 8)] == [refusal, refusal]
    assert calls == [
        ("first", "grant"),
        ("first", "offer"),
        ("second", "offer"),
        ("second", "offer"),
        ("stranger", "offer"),
        ("stranger", "grant"),
    ]


class Shard:
    """Its one replica reads its rosters when a query arrives, and its reply takes `LATENCY_SECONDS`."""

    def __init__(self, site_count: int) -> None:
        self.logs = [SiteLogBuilder(site=f"site-{index}") for index in range(site_count)]
        self.paths: list[str] = []
        self.omits_batched_replies = False
        self.mirrored = MirroredChains(mock.Mock(http=self, random=random.Random(0)))

    async def send_request(self, _url: str, request: Request, _timeout_seconds: float) -> Response:
        self.paths.append(request.path)
        replies = {
            log.ledger.chain.enrolment.origin: KnownCheckpoints(
                roster_notes=log.ledger.chain.notes, checkpoints=[]
            )
            for log in self.logs
        }
        await asyncio.sleep(LATENCY_SECONDS)
        message = msgspec.msgpack.decode(request.body)
        if request.path == READ_KNOWN_CHECKPOINTS.path:
            return Response(200, msgspec.msgpack.encode(replies[message["origin"]]), {})
        batch = [
            None if self.omits_batched_replies else replies[query["origin"]] for query in message["queries"]
        ]
        return Response(200, msgspec.msgpack.encode(KnownCheckpointsBatch(replies=batch)), {})


@pytest.mark.parametrize("omits_batched_replies", [False, True])
def test_concurrent_readers_share_a_query_and_each_gets_its_own_chain(omits_batched_replies: bool) -> None:
    shard = Shard(site_count=3)
    shard.omits_batched_replies = omits_batched_replies
    chains = [log.ledger.chain for log in shard.logs] * 2

    async def check_chains() -> list[RosterChain | None]:
        return await asyncio.gather(*map(shard.mirrored.check_chain, chains))

    assert [chain.notes for chain in run_simulation(check_chains())] == [chain.notes for chain in chains]
    assert len(shard.paths) == 1 + omits_batched_replies * len(chains)


def test_reader_after_a_revocation_does_not_share_a_query_from_before_it() -> None:
    shard = Shard(site_count=1)
    presented = (log := shard.logs[0]).ledger.chain

    async def revoke_during_query() -> RosterChain | None:
        earlier_check = asyncio.create_task(shard.mirrored.check_chain(presented))
        await asyncio.sleep(LATENCY_SECONDS / 2)
        log.append_roster(auditor_keys=(derive_key("successor").verifier.encode(),))
        chain = await shard.mirrored.check_chain(presented)
        await earlier_check
        return chain

    assert run_simulation(revoke_during_query()).notes == log.ledger.chain.notes != presented.notes


@pytest.mark.parametrize("is_answering_batch", [False, True])
def test_one_lagging_replica_cannot_hide_a_revocation(is_answering_batch: bool) -> None:
    """The other replicas answer later, and without `is_answering_batch` only a query for one log."""
    urls = tuple(f"https://shard-0-{index}.example" for index in range(3))
    mirror = Mirror("shard-0", SHARD_KEY.verifier.encode(), urls)
    presented = (log := change_enrolment(SiteLogBuilder(), VENDOR_KEY, mirror=mirror)).ledger.chain
    log.append_roster(auditor_keys=(derive_key("successor").verifier.encode(),))

    async def send_request(url: str, request: Request, _timeout_seconds: float) -> Response:
        is_lagging = url == urls[0]
        await asyncio.sleep(0 if is_lagging else LATENCY_SECONDS)
        notes = (presented if is_lagging else log.ledger.chain).notes
        reply = KnownCheckpoints(roster_notes=notes, checkpoints=[])
        if request.path != READ_KNOWN_CHECKPOINTS.path:
            reply = KnownCheckpointsBatch(replies=[reply if is_lagging or is_answering_batch else None])
        return Response(200, msgspec.msgpack.encode(reply), {})

    mirrored = MirroredChains(mock.Mock(http=mock.Mock(send_request=send_request), random=random.Random(0)))
    assert run_simulation(mirrored.check_chain(presented)).notes == log.ledger.chain.notes
