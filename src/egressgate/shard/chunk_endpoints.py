"""The endpoints at which a log downloads payload files, and the model log stages its own."""

from egressgate.api import shard
from egressgate.api.payloads import Chunks, MissingChunks
from egressgate.errors import (
    AuthorizationError,
)
from egressgate.shard.replica import ShardReplica
from egressgate.shard.segments import LoggedFile
from egressgate.shard.site_access import SiteAccess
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

    async def _stage_model_chunks(
        self, delivery: shard.ModelChunkDelivery, signer: VerifierKey
    ) -> MissingChunks:
        read = await self._access.authorize_read(delivery, signer)
        if not (read.is_replica and read.request_chain.enrolment.is_model_log):
            raise AuthorizationError("only a replica of the model log may send a file before its entry")
        logged = LoggedFile(read.snapshot.key, delivery.generation, delivery.index, delivery.file)
        stager = self._replica.model_file_stager
        return MissingChunks(indexes=await stager.write_chunks(logged, delivery.start, delivery.data))

    async def _read_chunks(self, request: shard.MirrorChunksRequest, signer: VerifierKey) -> Chunks:
        read = await self._access.authorize_read(
            request, signer, accepts_former_site=True, reads_payloads=True
        )
        logged = self._store.segments.find_file(read.mirror, request.index, request.file_index)
        if logged is None or request.end > logged.file.chunk_count:  # The mirror may hold another branch.
            return Chunks(data=b"")
        return Chunks(
            data=await self._replica.file_repairer.read_chunks(logged, range(request.start, request.end))
        )
