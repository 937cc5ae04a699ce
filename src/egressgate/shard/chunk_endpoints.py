"""The endpoints at which a log uploads and downloads payload files."""

import asyncio
import contextlib

from egressgate.api import shard
from egressgate.api.payloads import Chunks, MissingChunks
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    NotFoundError,
)
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.replica import ShardReplica
from egressgate.shard.segments import LoggedFile
from egressgate.shard.site_access import SiteAccess
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.router import Router
from egressgate.transport.timing import MIN_CHUNK_OVERDUE_SECONDS


class ChunkEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess, heads: MirrorHeads) -> None:
        self._replica = replica
        self._store = replica.store
        self._access = access
        self._heads = heads

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        options = (settings.shard, settings.key, self._access.admission)
        router.add_signed(shard.DELIVER_CHUNKS, self._accept_chunks, *options)
        router.add_signed(shard.STAGE_MODEL_CHUNKS, self._stage_model_chunks, *options)
        router.add_signed(shard.READ_MIRROR_CHUNKS, self._read_chunks, *options)

    async def _accept_chunks(
        self, delivery: shard.ChunkDelivery, signer: VerifierKey
    ) -> shard.ChunkDeliveryReply:
        """A file without a stored entry could be a second draw of noise, so the leaf comes first."""
        read = await self._access.authorize_read(
            delivery, signer, confirms_signer=False
        )  # The leaf has their digests.
        if not read.is_replica:
            raise AuthorizationError("only a replica of the log may deliver chunks")
        if (
            logged := self._store.segments.find_file(read.mirror, delivery.index, delivery.file_index)
        ) is None:
            raise NotFoundError(f"the mirror has no entry {delivery.index} with a file {delivery.file_index}")
        if logged.is_erased or not read.snapshot.is_file_needed(delivery.generation, delivery.index):
            return shard.ChunkDeliveryReply(indexes=[])
        if self._store.files.open_store(logged.key).has_file(logged.file):
            await self._replica.file_quorum.require_copies(
                read.snapshot, logged.generation, logged.leaf_index
            )
        self._replica.quota.reserve_upload(logged.key, (logged.generation, logged.leaf_index))
        missing = await self._replica.file_repairer.accept_upload(logged, delivery.start, delivery.data)
        head = None if missing else await self._read_completed_head(logged.key, delivery, signer)
        return shard.ChunkDeliveryReply(indexes=missing, head=head)

    async def _read_completed_head(
        self, key: str, request: shard.MirrorRequest, signer: VerifierKey
    ) -> shard.MirrorHead | None:
        """Return None if further files must follow, or if a longer wait would make the gate repeat chunks."""
        with contextlib.suppress(EgressGateError, TimeoutError):
            self._replica.log.require_loaded()
            if not self._store.files.list_missing_rows(key, request.generation):
                async with asyncio.timeout(MIN_CHUNK_OVERDUE_SECONDS / 2):
                    return await self._heads.read_head(request, signer)
        return None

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
