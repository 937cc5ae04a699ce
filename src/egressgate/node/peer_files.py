"""Copies payload files between the members of a replica group, for replication and repair."""

import asyncio
import functools
import weakref
from collections.abc import Callable, Sequence

import msgspec

from egressgate.errors import FormatError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.payload_store import PayloadStore
from egressgate.transport.call_history import ChunkLatency
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import MAX_CALL_SECONDS
from egressgate.transport.transfer_window import TransferWindow

# Four followers, with two chunks in flight each, share a leader's link of 0.5 Mbit/s.
REQUEST_TIMEOUT_SECONDS = 20.0


class PeerChunksRequest(msgspec.Struct, frozen=True, array_like=True, tag="chunks/1"):
    directory_name: str
    file: PayloadFile
    start: int
    end: int


class PeerFiles:
    """`find_store` returns the store that has a `directory_name`, if this member has one."""

    def __init__(self, peers: PeerNetwork, find_store: Callable[[str], PayloadStore | None]) -> None:
        self.served_range_count = 0
        self._peers = peers
        self._find_store = find_store
        self._latency = ChunkLatency()
        # By directory name and file, so that concurrent callers cause one transfer.
        self._locks: weakref.WeakValueDictionary[tuple[str, PayloadFile], asyncio.Lock] = (
            weakref.WeakValueDictionary()
        )
        peers.set_bulk_handler(self._handle_call)

    async def fetch_file(self, store: PayloadStore, file: PayloadFile, member_ids: Sequence[int]) -> bool:
        """Copy the chunks that `store` lacks, from `member_ids` in that order of preference.

        Return True once `file` is durable, and False if every member has answered that it lacks some chunk.
        Raise `UnavailableError` if a member that may have that chunk has not answered.
        """
        async with self._locks.setdefault((store.directory_name, file), asyncio.Lock()):
            return await self._fetch_missing_chunks(store, file, member_ids)

    async def _fetch_missing_chunks(
        self, store: PayloadStore, file: PayloadFile, member_ids: Sequence[int]
    ) -> bool:
        if missing := await store.list_missing_chunks(file):
            copy_range = functools.partial(self._copy_range, store, file, list(member_ids))
            try:
                await download_chunks(
                    file, copy_range, MAX_CALL_SECONDS, missing, fails_fast=True, window=TransferWindow()
                )
            except NotFoundError:
                return store.has_file(file)
            except VerificationError as error:
                raise UnavailableError(
                    f"a member's copy of payload {file.sha256} is invalid: {error}"
                ) from error
            if not store.has_file(file):
                raise UnavailableError(f"payload {file.sha256} was damaged while it was copied")
        return True

    async def _handle_call(self, sender_id: int, data: bytes) -> bytes:
        try:
            request = msgspec.msgpack.decode(data, type=PeerChunksRequest)
        except msgspec.DecodeError:
            raise FormatError("the call is not a request for chunks") from None
        return await self.serve_chunks(sender_id, request)

    async def serve_chunks(self, _sender_id: int, request: PeerChunksRequest) -> bytes:
        """Return the requested chunks, or nothing if this member lacks one of them."""
        store = self._find_store(request.directory_name)
        try:
            data = await store.read_chunks(request.file, range(request.start, request.end)) if store else b""
        except NotFoundError:
            return b""
        self.served_range_count += 1
        return data

    async def _copy_range(
        self, store: PayloadStore, file: PayloadFile, member_ids: list[int], chunks: range
    ) -> None:
        request = msgspec.msgpack.encode(
            PeerChunksRequest(store.directory_name, file, chunks.start, chunks.stop)
        )
        if data := await self._fetch_first_copy(request, member_ids):
            await store.write_chunks(file, chunks.start, require_chunk_count(chunks, data))
        elif len(chunks) == 1:
            raise NotFoundError(f"no member has chunk {chunks.start} of payload {file.sha256}")
        else:  # Each member may lack a different chunk of the range.
            for index in chunks:
                await self._copy_range(store, file, member_ids, range(index, index + 1))

    async def _fetch_first_copy(self, request: bytes, member_ids: list[int]) -> bytes:
        """Ask the next member when one lacks the chunks, fails or is overdue. The supplier becomes first."""
        loop = asyncio.get_running_loop()
        unasked_ids, failure = member_ids.copy(), None
        calls: dict[asyncio.Task[bytes | UnavailableError], tuple[int, float]] = {}
        try:
            while unasked_ids or calls:
                if unasked_ids:
                    member_id = unasked_ids.pop(0)
                    calls[loop.create_task(self._call_member(member_id, request))] = member_id, loop.time()
                hedge_seconds = self._latency.get_overdue_seconds(loop.time()) if unasked_ids else None
                await asyncio.wait(calls, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED)
                for call in [call for call in calls if call.done()]:
                    member_id, start_time = calls.pop(call)
                    if isinstance(outcome := call.result(), UnavailableError):
                        failure = outcome
                    elif outcome:
                        self._latency.record_reply(loop.time() - start_time, loop.time())
                        member_ids.insert(0, member_ids.pop(member_ids.index(member_id)))
                        return outcome
        finally:
            for call in calls:
                call.cancel()
        if failure is not None:
            raise failure
        return b""

    async def _call_member(self, member_id: int, request: bytes) -> bytes | UnavailableError:
        try:
            return await self._peers.call_bulk(member_id, request, REQUEST_TIMEOUT_SECONDS)
        except UnavailableError as error:
            return error
