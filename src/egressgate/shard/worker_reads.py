"""A worker's side of the reads of a shard's payload files: the operator's, and those of sites."""

from msgspec.structs import replace

from egressgate.api.ingest import OPERATOR_SERIAL_HEADER
from egressgate.api.shard import READ_MIRROR_CHUNKS
from egressgate.api.vendor import READ_SITE_CHUNKS, SiteChunks, SiteChunksRequest
from egressgate.authorization.worker_reads import SignedReadHandler
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard import worker_calls as calls
from egressgate.shard.payload_stores import RangeStore
from egressgate.shard.worker_ranges import read_verified_range
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.rpc import Call, Endpoint, Reply


class ReadHandler:
    """`fallback` takes the operator's reads that `store` cannot answer."""

    def __init__(
        self,
        environment: WorkerEnvironment,
        store: RangeStore,
        fallback: Endpoint[SiteChunksRequest, SiteChunks],
    ) -> None:
        self._environment = environment
        self._store = store
        self._fallback = fallback
        self._operator_bytes = 0
        self._site_reads = SignedReadHandler(
            environment,
            calls.AUTHORIZE_SITE_READ,
            lambda grant, chunks, _: read_verified_range(store, grant, chunks),
        )

    def count_served_bytes(self) -> int:
        return self._operator_bytes + self._site_reads.served_bytes

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(READ_SITE_CHUNKS, self._serve_operator, calls.READER_ROLES)
        router.add_signed_relay(READ_MIRROR_CHUNKS, self._site_reads.serve_read)

    async def _serve_operator(self, message: SiteChunksRequest, request: Request) -> SiteChunks:
        async def call_as_client(endpoint: Endpoint[SiteChunksRequest, Reply]) -> Reply:
            call = Call(endpoint, message, None)
            headers = dict(call.request.headers)
            if OPERATOR_SERIAL_HEADER in request.headers:
                headers[OPERATOR_SERIAL_HEADER] = request.headers[OPERATOR_SERIAL_HEADER]
            relayed = replace(
                call.request, headers=headers, peer=request.peer, send_heartbeat=request.send_heartbeat
            )
            return call.decode_reply(await self._environment.send_to_state(relayed))

        if (grant := (await call_as_client(calls.AUTHORIZE_READ)).grant) is None:
            return SiteChunks(data=b"")
        # The operator asks the other nodes itself, and must get the cause before its timeout.
        chunks = range(message.start, message.end)
        if data := await read_verified_range(
            self._store, grant, chunks, raises_silence=True, skips_digests=message.skips_digests
        ):
            self._operator_bytes += len(data)
            return SiteChunks(data=data)
        return await call_as_client(self._fallback)
