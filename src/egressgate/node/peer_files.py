"""Copies payload files between the members of a replica group, for replication and repair."""

import asyncio
import collections
import contextlib
import functools
import math
import weakref
from collections.abc import Awaitable, Callable, Iterator, Sequence

import msgspec

from egressgate.errors import FormatError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import MAX_RANGE_CHUNK_COUNT, MAX_VERSION_RANGE_CHUNK_COUNT
from egressgate.node.payload_store import PayloadStore, UnreadableFileError
from egressgate.node.waiting import ChangeSignal
from egressgate.transport.call_history import ChunkLatency
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import MAX_CALL_SECONDS, MIN_CHUNK_OVERDUE_SECONDS, PEER_TIMEOUT_SECONDS
from egressgate.transport.transfer_window import (
    INITIAL_REQUEST_COUNT,
    MAX_REQUEST_COUNT,
    WINDOW_SECONDS,
    TransferWindow,
)

# Four followers, with two chunks in flight each, share a leader's link of 0.5 Mbit/s.
REQUEST_TIMEOUT_SECONDS = 20.0
# After this many consecutive failures of bulk calls to a member, `PeerFiles.call_on_link` is tried too.
MAX_BULK_FAILURE_COUNT = 3


class PeerChunksRequest(msgspec.Struct, frozen=True, array_like=True, tag="chunks/1"):
    directory_name: str
    file: PayloadFile
    start: int
    end: int


async def download_missing_chunks(
    store: PayloadStore,
    file: PayloadFile,
    copy_range: Callable[[range], Awaitable[None]],
    window: TransferWindow | None = None,
) -> None:
    """Raise `NotFoundError` only if `copy_range` raises it for the first chunk that `store` still lacks.

    Several sources that fail without progress therefore all lack the same chunk.
    """
    while missing := await store.list_missing_chunks(file):
        with contextlib.suppress(NotFoundError, UnreadableFileError):
            await download_chunks(file, copy_range, MAX_CALL_SECONDS, missing, fails_fast=True, window=window)
            return
        for index in (await store.list_missing_chunks(file))[:1]:
            await copy_range(range(index, index + 1))
        if await store.list_missing_chunks(file) == missing:
            raise UnavailableError(f"payload {file.sha256} was damaged while it was copied")


@contextlib.contextmanager
def _convert_invalid_copy(file: PayloadFile) -> Iterator[None]:
    try:
        yield
    except VerificationError as error:
        raise UnavailableError(f"a member's copy of payload {file.sha256} is invalid: {error}") from error


class _RequestLimit:
    """Bounds the requests of all files to one member. A file's own window sees only its share."""

    def __init__(self) -> None:
        self.failure_count = 0  # Since the last reply.
        self._changes = ChangeSignal()
        self._count, self._max_count = 0, INITIAL_REQUEST_COUNT
        self._end_time = -math.inf  # Of the last request.
        self._timeout_count = 0  # The failures that were not prompt refusals.

    async def call_member(self, peers: PeerNetwork, member_id: int, request: bytes) -> bytes:
        loop = asyncio.get_running_loop()
        if not self._count and loop.time() > self._end_time + WINDOW_SECONDS:  # The link may have changed.
            self._max_count = INITIAL_REQUEST_COUNT
        timeout_count = self._timeout_count
        await self._changes.wait_until(
            lambda: self._count < self._max_count or self._timeout_count > timeout_count
        )
        if self._timeout_count > timeout_count:  # Each waiting request would take as long again.
            raise UnavailableError(f"member {member_id} has not answered an earlier request")
        self._count, start_time = self._count + 1, loop.time()
        try:
            reply = await peers.call_bulk(member_id, request, REQUEST_TIMEOUT_SECONDS)
            self.failure_count = 0
            if (seconds := loop.time() - start_time) > WINDOW_SECONDS:
                self._max_count = max(self._max_count // 2, INITIAL_REQUEST_COUNT)
            elif reply and seconds < WINDOW_SECONDS / 2:
                self._max_count = min(self._max_count + 1, MAX_REQUEST_COUNT)
            return reply
        except UnavailableError:
            self.failure_count, self._max_count = self.failure_count + 1, INITIAL_REQUEST_COUNT
            self._timeout_count += loop.time() - start_time >= PEER_TIMEOUT_SECONDS
            raise
        finally:
            self._count, self._end_time = self._count - 1, loop.time()
            self._changes.notify_waiters()


class PeerFiles:
    """`find_store` returns the store of a `directory_name`, or None if no member can have that directory."""

    def __init__(self, peers: PeerNetwork, find_store: Callable[[str], PayloadStore | None]) -> None:
        self.served_range_count = 0
        # Calls a member on its established link, or returns None. A firewall may refuse only new connections.
        self.call_on_link: Callable[[int, bytes, float], Awaitable[bytes] | None] = lambda *_: None
        # A member of release 0.6.0 refuses a longer range than this default.
        self.get_max_range_length: Callable[[], int] = lambda: MAX_RANGE_CHUNK_COUNT
        self._peers = peers
        self._limits: dict[int, _RequestLimit] = collections.defaultdict(_RequestLimit)
        self._find_store = find_store
        self._latency = ChunkLatency()
        self._overtaken_ids: set[int] = set()  # Another member replied first. They are asked last.
        # By directory name, file and sources, so that concurrent callers cause one transfer.
        self._locks: weakref.WeakValueDictionary[tuple[str, PayloadFile, frozenset[int]], asyncio.Lock] = (
            weakref.WeakValueDictionary()
        )
        peers.set_bulk_handler(self._handle_call)

    async def fetch_file(self, store: PayloadStore, file: PayloadFile, member_ids: Sequence[int]) -> bool:
        """Copy the chunks that `store` lacks, from `member_ids` in that order of preference.

        Return True once `file` is durable, and False if every member has answered that it lacks some chunk.
        Raise `UnavailableError` if a member that may have that chunk has not answered, or else
        `UnreadableFileError` if a disk, which may be that of `store`, cannot read its copy.
        """
        copy_range = functools.partial(self._copy_range, store, file, list(member_ids))
        async with self._locks.setdefault(
            (store.directory_name, file, frozenset(member_ids)), asyncio.Lock()
        ):
            window = TransferWindow(max_range_length=self.get_max_range_length())
            try:
                await download_missing_chunks(store, file, copy_range, window)
            except NotFoundError:
                store.require_readable(file)
                return store.has_file(file)
            if not store.has_file(file) and file.name not in store.erased_names:
                store.require_readable(file)
                raise UnavailableError(f"payload {file.sha256} was damaged while it was copied")
        return True

    async def fetch_chunks(
        self, store: PayloadStore, file: PayloadFile, member_ids: Sequence[int], chunks: range
    ) -> None:
        """Copy those of `chunks` that `store` lacks, or raise `NotFoundError` if every member lacks one."""
        for index in await store.list_missing_chunks(file):
            if index in chunks:
                await self._copy_range(store, file, list(member_ids), range(index, index + 1))

    async def read_chunk(
        self, store: PayloadStore, file: PayloadFile, member_ids: Sequence[int], index: int
    ) -> bytes:
        """Return a member's chunk `index` without storing it, or nothing if every member lacks it."""
        request = msgspec.msgpack.encode(PeerChunksRequest(store.directory_name, file, index, index + 1))
        if data := await self._fetch_first_copy(request, list(member_ids)):
            with _convert_invalid_copy(file):
                file.verify_chunks(index, require_chunk_count(range(index, index + 1), data))
        return data

    def is_member_silent(self, member_id: int) -> bool:
        """Return whether no bytes of chunks are arriving from the member."""
        return self._peers.read_link_state(member_id).bulk_silence_seconds >= MIN_CHUNK_OVERDUE_SECONDS

    async def _handle_call(self, sender_id: int, data: bytes) -> bytes:
        try:
            request = msgspec.msgpack.decode(data, type=PeerChunksRequest)
        except msgspec.DecodeError:
            raise FormatError("the call is not a request for chunks") from None
        return await self.serve_chunks(sender_id, request)

    async def serve_chunks(self, _sender_id: int, request: PeerChunksRequest) -> bytes:
        """Return the requested chunks, or nothing if this member has looked for them and lacks one."""
        store, chunks = self._find_store(request.directory_name), range(request.start, request.end)
        try:
            data = (
                await store.read_chunks(request.file, chunks, MAX_VERSION_RANGE_CHUNK_COUNT) if store else b""
            )
        except NotFoundError:
            return b""
        self.served_range_count += 1
        if store and data:
            store.sent_files.record_advance(request.file, len(chunks), request.end)
        return data

    async def _copy_range(
        self, store: PayloadStore, file: PayloadFile, member_ids: list[int], chunks: range
    ) -> None:
        request = msgspec.msgpack.encode(
            PeerChunksRequest(store.directory_name, file, chunks.start, chunks.stop)
        )
        try:
            data = await self._fetch_first_copy(request, member_ids)
        except UnreadableFileError:
            if len(chunks) == 1:
                raise
            data = b""
        if data:
            with _convert_invalid_copy(file):
                await store.write_chunks(file, chunks.start, require_chunk_count(chunks, data))
        elif len(chunks) == 1:
            raise NotFoundError(f"no member has chunk {chunks.start} of payload {file.sha256}")
        else:  # Each member may lack a different chunk of the range.
            for index in chunks:
                await self._copy_range(store, file, member_ids, range(index, index + 1))

    async def _fetch_first_copy(self, request: bytes, member_ids: list[int]) -> bytes:
        """Ask the next member when one lacks the chunks, fails or is overdue. The supplier becomes first."""
        loop = asyncio.get_running_loop()
        unasked_ids, failures = sorted(member_ids, key=self._overtaken_ids.__contains__), []
        calls: dict[asyncio.Task[bytes | UnavailableError], tuple[int, float]] = {}
        try:
            while unasked_ids or calls:
                if unasked_ids:
                    member_id = unasked_ids.pop(0)
                    calls[loop.create_task(self._call_member(member_id, request))] = member_id, loop.time()
                hedge_time = loop.time() + self._latency.get_overdue_seconds(loop.time())
                timeout_seconds = MIN_CHUNK_OVERDUE_SECONDS if unasked_ids else None
                while not (
                    await asyncio.wait(calls, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
                )[0]:
                    if loop.time() >= hedge_time or all(
                        self.is_member_silent(each) for each, _ in calls.values()
                    ):
                        break
                for call in [call for call in calls if call.done()]:
                    member_id, start_time = calls.pop(call)
                    if isinstance(outcome := call.result(), UnavailableError):
                        failures.append(outcome)
                    elif outcome:
                        self._latency.record_reply(loop.time() - start_time, loop.time())
                        self._overtaken_ids.discard(member_id)
                        self._overtaken_ids.update(each for each, time in calls.values() if time < start_time)
                        member_ids.insert(0, member_ids.pop(member_ids.index(member_id)))
                        return outcome
        finally:
            for call in calls:
                call.cancel()
        if failures:  # A member that has not answered may have a readable copy.
            raise min(failures, key=lambda error: isinstance(error, UnreadableFileError))
        return b""

    async def _call_member(self, member_id: int, request: bytes) -> bytes | UnavailableError:
        limit = self._limits[member_id]
        try:
            try:
                return await limit.call_member(self._peers, member_id, request)
            except UnavailableError:
                if limit.failure_count < MAX_BULK_FAILURE_COUNT or not (
                    call := self.call_on_link(member_id, request, REQUEST_TIMEOUT_SECONDS)
                ):
                    raise
                return await call
        except UnavailableError as error:
            return UnreadableFileError(str(error)) if UnreadableFileError.TEXT in str(error) else error
