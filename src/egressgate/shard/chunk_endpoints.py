"""The endpoints at which a log downloads payload files, and the model log stages its own."""

from egressgate.api import shard
from egressgate.api.payloads import Chunks, MissingChunks
from egressgate.authorization.signed_reads import add_signed_read_route
from egressgate.errors import (
    AuthorizationError,
)
from egressgate.shard.payload_stores import ReadGrant
from egressgate.shard.replica import ShardReplica
from egressgate.shard.segments import LoggedFile
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.worker_calls import AUTHORIZE_SITE_READ
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.router import Router


class ChunkEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess) -> None:
        self._replica = replica
        self._store = replica.store
        self._access = access

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        options = (settings.shard, settings.key, self._access.admission)
        router.add_signed(shard.STAGE_MODEL_CHUNKS, self._stage_model_chunks, *options)
        router.add_signed(shard.READ_MIRROR_CHUNKS, self._read_chunks, *options)
        add_signed_read_route(
            router, AUTHORIZE_SITE_READ, shard.READ_MIRROR_CHUNKS, self._grant_read, *options
        )

    async def _stage_model_chunks(
        self, delivery: shard.ModelChunkDelivery, signer: VerifierKey
    ) -> MissingChunks:
        read = await self._access.authorize_read(delivery, signer)
        if not (read.is_replica and read.request_chain.enrolment.is_model_log):
            raise AuthorizationError("only a replica of the model log may send a file before its entry")
        logged = LoggedFile(read.snapshot.key, delivery.generation, delivery.index, delivery.file)
        stager = self._replica.model_file_stager
        return MissingChunks(indexes=await stager.write_chunks(logged, delivery.start, delivery.data))

    async def _find_file(self, request: shard.MirrorChunksRequest, signer: VerifierKey) -> LoggedFile | None:
        read = await self._access.authorize_read(
            request, signer, accepts_former_site=True, reads_payloads=True
        )
        logged = self._store.segments.find_file(read.mirror, request.index, request.file_index)
        # The mirror may hold another branch.
        return logged if logged is not None and request.end <= logged.file.chunk_count else None

    async def _grant_read(self, request: shard.MirrorChunksRequest, signer: VerifierKey) -> ReadGrant | None:
        if (logged := await self._find_file(request, signer)) is None or logged.is_erased:
            return None
        return await self._store.files.grant_read(logged.key, logged.file)

    async def _read_chunks(self, request: shard.MirrorChunksRequest, signer: VerifierKey) -> Chunks:
        """For a worker that cannot read the chunks. This repairs the file from the peers."""
        if (logged := await self._find_file(request, signer)) is None:
            return Chunks(data=b"")
        return Chunks(
            data=await self._replica.file_repairer.read_chunks(logged, range(request.start, request.end))
        )
