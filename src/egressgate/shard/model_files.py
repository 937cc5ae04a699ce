"""Puts a file of the model log on a majority before its leaf arrives, and deletes it if none does.

A mirrored leaf is permanent. Without its usage records, no site could audit it and no merge could follow it.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from egressgate.errors import ActionNeededError, EgressGateError, UnavailableError
from egressgate.node.payload_store import TRANSFER_IDLE_SECONDS, fits_free_space
from egressgate.node.waiting import Spawn, open_task_scope
from egressgate.shard.file_repair import ShardFileRepairer
from egressgate.shard.peer_messages import CopyRequest, DiskUsage, Done, Refusal
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.segments import LoggedFile
from egressgate.shard.snapshot import Snapshot


class _Observation(NamedTuple):
    mirror_size: int
    time_seconds: int


class ModelFileStager:
    def __init__(
        self, quorum: Quorum, repairer: ShardFileRepairer, spawn: Spawn, get_time_seconds: Callable[[], int]
    ) -> None:
        self._get_time_seconds = get_time_seconds
        self._quorum = quorum
        self._group = quorum.group
        self._files = quorum.store.files
        self._repairer = repairer
        self._spawn = spawn
        # By key and file name: the files that no leaf has named, and no request has staged, since a sweep.
        self._orphans: defaultdict[str, dict[str, _Observation | None]] = defaultdict(dict)

    async def write_chunks(self, logged: LoggedFile, start: int, data: bytes) -> list[int]:
        """Return the chunks that this replica lacks. If there is none, a majority has synced the file."""
        self._start_staging(logged)
        if not (missing := await self._repairer.write_chunks(logged, start, data)):
            await self._copy_to_majority(
                CopyRequest(logged.key, logged.generation, logged.leaf_index, logged.file)
            )
        return missing

    def start_copy(self, peer: Peer, call_id: int, request: CopyRequest) -> None:
        logged = LoggedFile(request.key, request.generation, request.leaf_index, request.file)
        self._start_staging(logged)
        self._spawn(self._answer_after_copy(peer, call_id, logged))

    async def delete_orphans_forever(self, confirm_state: Callable[[str], Awaitable[Snapshot]]) -> None:
        """`confirm_state` returns a majority's state, and raises unless this replica is verified."""
        while True:
            await asyncio.sleep(TRANSFER_IDLE_SECONDS)
            for key in dict.fromkeys(self._orphans) | self._files.keys:
                chain = self._quorum.store.get_snapshot(key).mirrored_chain
                if chain is not None and chain.enrolment.is_model_log:
                    with contextlib.suppress(EgressGateError):
                        await self._delete_orphans(key, confirm_state)
                await asyncio.sleep(0)

    async def _delete_orphans(self, key: str, confirm_state: Callable[[str], Awaitable[Snapshot]]) -> None:
        """A delivery stages its files at the mirror's size, and is refused at any other size.

        So a file that was present at a smaller size is staged again before a leaf can name it. A refill may
        still depend on the file, unless the mirror has a leaf that was logged after the observation.
        """
        # 1. The listing precedes the size, so that a file is never attributed to an earlier size.
        orphans = self._orphans[key]
        orphans = self._orphans[key] = {name: orphans.get(name) for name in self._list_orphans(key)}
        if not orphans or not (mirrors := (await confirm_state(key)).mirrors):
            return
        # 2. This replica has the majority's leaves, and nothing suspends before the deletion.
        ledger, expired_names = mirrors[-1].ledger, []
        if self._quorum.store.get_snapshot(key).mirrors != mirrors:
            return
        for name in filter(orphans.__contains__, self._list_orphans(key)):
            if (observation := orphans[name]) is None:
                orphans[name] = _Observation(ledger.size, self._get_time_seconds())
            elif ledger.size > observation.mirror_size and ledger.time > observation.time_seconds:
                expired_names.append(name)
        await self._files.open_store(key).delete_files(expired_names)

    def _list_orphans(self, key: str) -> list[str]:
        self._quorum.log.require_loaded()
        return self._files.list_orphan_names(key)

    def _start_staging(self, logged: LoggedFile) -> None:
        self._orphans[logged.key].pop(logged.file.name, None)
        file = logged.file
        if self._files.has_space(file) or self._files.open_store(logged.key).has_file(file):
            return
        usages = [peer.disk_usage for peer in self._group.peers.values()]
        peer_count = sum(
            not isinstance(each, DiskUsage) or fits_free_space(file.size_bytes, each.free_bytes)
            for each in usages
        )
        raise (ActionNeededError if peer_count < self._group.majority else UnavailableError)(
            f"the shard's disks have too little free space for {file.size_bytes:,} bytes; enlarge them"
        )

    async def _answer_after_copy(self, peer: Peer, call_id: int, logged: LoggedFile) -> None:
        is_stored = False
        with contextlib.suppress(EgressGateError):
            is_stored = not await self._repairer.write_chunks(logged, 0, b"", holder=peer)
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
            peers = self._group.peers.values()
            for peer in peers:
                spawn(request_copy(peer))
            async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
                for _ in peers:
                    if (copy_count := copy_count + await outcomes.get()) >= self._group.majority:
                        break
        if copy_count < self._group.majority:
            raise UnavailableError(f"no majority of the shard has copied payload {request.file.sha256} yet")
