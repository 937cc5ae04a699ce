"""Puts a file of the model log on a majority before its leaf arrives.

A mirrored leaf is permanent. Without its usage records, no site could audit it and no merge could follow it.
"""

import asyncio
import contextlib

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.waiting import Spawn, open_task_scope
from egressgate.shard.file_repair import ShardFileRepairer
from egressgate.shard.peer_messages import FILES_FEATURE, CopyRequest, Done, Refusal
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.segments import LoggedFile


class ModelFileStager:
    def __init__(self, quorum: Quorum, repairer: ShardFileRepairer, spawn: Spawn) -> None:
        self._group = quorum.group
        self._files = quorum.store.files
        self._repairer = repairer
        self._spawn = spawn

    async def write_chunks(self, logged: LoggedFile, start: int, data: bytes) -> list[int]:
        """Return the chunks that this replica lacks. If there is none, a majority has synced the file."""
        self._group.require_feature(FILES_FEATURE)
        self._require_space(logged)
        if not (missing := await self._repairer.write_chunks(logged, start, data)):
            await self._copy_to_majority(
                CopyRequest(logged.key, logged.generation, logged.leaf_index, logged.file)
            )
        return missing

    def start_copy(self, peer: Peer, call_id: int, request: CopyRequest) -> None:
        logged = LoggedFile(request.key, request.generation, request.leaf_index, request.file)
        self._require_space(logged)
        self._spawn(self._answer_after_copy(peer, call_id, logged))

    def _require_space(self, logged: LoggedFile) -> None:
        if not (
            self._files.has_space(logged.file) or self._files.open_store(logged.key).has_file(logged.file)
        ):
            raise UnavailableError(f"the disk has no space for a file of {logged.file.size_bytes:,} bytes")

    async def _answer_after_copy(self, peer: Peer, call_id: int, logged: LoggedFile) -> None:
        is_stored = False
        with contextlib.suppress(EgressGateError):
            is_stored = not await self._repairer.write_chunks(logged, 0, b"")  # A probe asks the peers.
        peer.send_message(call_id, Done() if is_stored else Refusal("the copy has not finished"))

    async def _copy_to_majority(self, request: CopyRequest) -> None:
        """The copies outlast the call, so the sender's next probe finds them further."""
        outcomes, copy_count = asyncio.Queue[bool](), 1

        async def request_copy(peer: Peer) -> None:
            try:
                outcomes.put_nowait(await peer.call(request) == Done())
            except UnavailableError:
                outcomes.put_nowait(False)

        with open_task_scope() as spawn, contextlib.suppress(TimeoutError):
            peers = [peer for peer in self._group.peers.values() if peer.feature_names is not None]
            for peer in peers:
                spawn(request_copy(peer))
            async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
                for _ in peers:
                    if (copy_count := copy_count + await outcomes.get()) >= self._group.majority:
                        break
        if copy_count < self._group.majority:
            raise UnavailableError(f"no majority of the shard has copied payload {request.file.sha256} yet")
