"""Payload files in one subdirectory of a node's data directory.

A file is written under its name plus `PARTIAL_SUFFIX`. It gets its final name once it is complete, synced and
checked against its digest. Damage makes it partial again, so that its intact chunks remain. So does a read
error, but an unreadable chunk may be intact: it is read again, and is never reported as absent.
"""

import asyncio
import collections
import contextlib
import errno
import functools
import hashlib
import logging
import re
import weakref
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any

from egressgate.errors import (
    CorruptStateError,
    InputError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.payload_file import PayloadFile, compute_chunk_digests, count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_CHUNK_REQUEST_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.node.environment import Environment
from egressgate.node.sent_files import SentFiles
from egressgate.storage.interfaces import Directory
from egressgate.transport.interfaces import Result

DEFAULT_DIRECTORY_NAME = "payloads"
PARTIAL_SUFFIX = ".partial"
# A transfer names a file for this long after its last request. That outlasts the requests' own timeouts.
TRANSFER_IDLE_SECONDS = 600.0
_BLOCK_CHUNK_COUNT = 16  # Bounds the memory that hashing one file takes.
_BLOCK_SIZE_BYTES = _BLOCK_CHUNK_COUNT * CHUNK_SIZE_BYTES
_MIN_MARGIN_BYTES = 2**19  # Files leave this much, or an eighth of their size, for the log.
_NAME_PATTERN = re.compile(r"[0-9a-f]{64}")
_MAX_PARTIAL_COUNT = 1024  # The missing chunks of further partial files are found by reading them again.

logger = logging.getLogger(__name__)


class UnreadableFileError(UnavailableError):
    """A disk cannot read a chunk, which may be intact."""

    # A call between members carries only an error's message, so its receiver looks for this text.
    TEXT = "its disk cannot read the payload file"


class NoSpaceError(UnavailableError):
    """A payload file, or a second copy of a log, does not fit the disk. Nothing was written."""


def fits_free_space(size_bytes: int, free_bytes: int) -> bool:
    return size_bytes + max(size_bytes // 8, _MIN_MARGIN_BYTES) <= free_bytes


class WriteFailure:
    """The first disk error of a node's stores. Linux reports a lost write once, so no later sync counts."""

    def __init__(self) -> None:
        self._error: OSError | None = None
        self._has_failed = asyncio.Event()

    def record_error(self, error: OSError) -> None:
        self._error = self._error or error
        self._has_failed.set()

    def require_no_error(self) -> None:
        if self._error is not None:
            raise self._error

    async def wait_for_failure(self) -> None:
        """Raise the error. A node awaits this in a task whose failure stops it."""
        await self._has_failed.wait()
        self.require_no_error()


class PayloadStore:
    """Every method that reads or writes checks sizes and digests.

    A failed write or sync raises `OSError`, and reaches `write_failure` even if its caller was cancelled.
    A write raises `NoSpaceError` first, unless the rest of its file fits.
    """

    def __init__(
        self,
        environment: Environment,
        directory_name: str = DEFAULT_DIRECTORY_NAME,
        write_failure: WriteFailure | None = None,
        directory: Directory | None = None,
    ) -> None:
        self.directory_name = directory_name
        self.write_failure = write_failure or WriteFailure()
        self.written_range_count = 0
        self.sent_files = SentFiles()
        self.on_damage: Callable[[PayloadFile], None] = lambda _: None
        self.erased_names: set[str] = (
            set()
        )  # A write to one of these files is dropped, as if it were complete.
        self._directory = directory or environment.disk.open_directory(directory_name)
        self._get_free_bytes = environment.disk.get_free_bytes
        self._run_in_worker = environment.run_in_worker
        # The keys of all five are file names.
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._missing_chunks: dict[str, set[int]] = {}
        self._unreadable_files: dict[str, PayloadFile] = {}  # The last read of each failed.
        self._hold_counts: collections.Counter[str] = collections.Counter()
        self._transfer_times: dict[str, float] = {}  # In loop time, the oldest first.
        self._unsynced_names: set[str] = set()  # Final names that a power loss could still undo.

    def has_space(self, size_bytes: int) -> bool:
        return fits_free_space(size_bytes, self._get_free_bytes())

    def has_file(self, file: PayloadFile) -> bool:
        """Return whether `file` is complete and durable. It reads no content."""
        name = file.name
        if name in self._unsynced_names:
            return False
        try:
            return self._directory.get_size_bytes(name) == file.size_bytes
        except OSError as error:  # The first call syncs the directory.
            self.write_failure.record_error(error)
            raise

    async def check_file(self, file: PayloadFile) -> bool:
        """Like `has_file`, but also check the content. A damaged or unreadable file becomes partial."""
        name = file.name
        async with self._get_lock(name):
            if not self.has_file(file):
                return False
            if is_intact := await self._check_chunk_digests(file):
                return True
            self._record_readability(file, is_readable=is_intact is not None)
            self._directory.rename_file(name, name + PARTIAL_SUFFIX)
        self.on_damage(file)
        return False

    async def recheck_partial_file(self, file: PayloadFile) -> bool:
        """Complete a partial file if all of its chunks are intact. Return whether it did."""
        if self._directory.get_size_bytes(file.name + PARTIAL_SUFFIX) is None:
            self._unreadable_files.pop(file.name, None)
            return False
        await (lock := self._get_lock(file.name)).acquire()
        await self._run_write(self._write_locked_file(file, 0, b""), lock)
        return self.has_file(file)

    def list_unreadable_files(self) -> list[PayloadFile]:
        return list(self._unreadable_files.values())

    def require_readable(self, file: PayloadFile) -> None:
        """Raise if the last result of `list_missing_chunks` included an unreadable chunk."""
        if file.name in self._unreadable_files:
            raise self._build_read_error(file)

    async def list_missing_chunks(self, file: PayloadFile) -> list[int]:
        """Return the indexes of the chunks that the store lacks. If there is none, the file is durable."""
        return await self.write_chunks(file, 0, b"")

    async def write_chunks(self, file: PayloadFile, start: int, data: bytes) -> list[int]:
        """Store `data`, the chunks from index `start`, and return the result of `list_missing_chunks`."""
        if data:
            await self._verify_chunks(file, start, data)
        return await self.write_verified_chunks(file, start, data)

    async def write_verified_chunks(self, file: PayloadFile, start: int, data: bytes) -> list[int]:
        """Like `write_chunks`, after `file.verify_chunks`. The digest of the whole file is still checked."""
        self._record_transfer(name := file.name)
        await (lock := self._get_lock(name)).acquire()
        return await self._run_write(self._write_locked_file(file, start, data), lock)

    async def write_file(self, file: PayloadFile, data: bytes) -> None:
        """Durably store the whole payload."""
        if missing := await self.write_chunks(file, 0, data):
            raise CorruptStateError(f"chunk {missing[0]} of a payload was damaged during its write")

    async def read_chunks(
        self, file: PayloadFile, chunks: range, max_length: int = MAX_RANGE_CHUNK_COUNT
    ) -> bytes:
        """Return the verified `chunks` for one reply, also of a partial file.

        Raise `NotFoundError` if one is absent or damaged, and `UnreadableFileError` if that is unknown.
        """
        if len(chunks) > max_length:
            raise InputError(f"a request has at most {max_length} chunks, not {len(chunks)}")
        return await self._read_verified_chunks(file, chunks)

    async def read_file(self, file: PayloadFile) -> bytes:
        return await self._read_verified_chunks(file, range(file.chunk_count))

    @contextlib.contextmanager
    def hold_files(self, files: Iterable[PayloadFile]) -> Iterator[None]:
        """Keep `delete_files` from deleting `files` during the block."""
        counts = collections.Counter(file.name for file in files)
        self._hold_counts += counts
        try:
            yield
        finally:
            self._hold_counts -= counts

    def list_names(self) -> list[str]:
        """Return the `PayloadFile.name` of each complete or partial file, and no name such as lost+found."""
        names = {name.removesuffix(PARTIAL_SUFFIX) for name in self._directory.list_names()}
        return sorted(filter(_NAME_PATTERN.fullmatch, names))

    def select_unused_names(self, names: Iterable[str]) -> list[str]:
        """Return those of `names` that no holder and no transfer names."""
        self._expire_transfers()
        in_use = {*self._hold_counts, *self._transfer_times, *self._locks}
        return [name for name in names if name not in in_use]

    async def delete_files(self, names: Iterable[str]) -> list[str]:
        """Delete the files that no holder and no transfer names, and return their names.

        They are unlinked before the first suspension, so the caller's reason to delete them still holds.
        """
        deleted_names = self.select_unused_names(names)
        for name in deleted_names:
            self._delete_file(name)
        if deleted_names:
            await self._run_write(self._directory.sync_names())
        return deleted_names

    async def delete_erased_files(self) -> None:
        """Delete the files of `erased_names`, each after any write in progress, whatever names them."""
        names = sorted(self.erased_names.intersection([*self.list_names(), *self._locks]))
        for name in names:
            async with self._get_lock(name):
                if name in self.erased_names:
                    self._delete_file(name)
            await asyncio.sleep(0)
        if self.erased_names:  # An earlier process may have died between a deletion and its sync.
            await self._run_write(self._directory.sync_names())

    def _delete_file(self, name: str) -> None:
        self._missing_chunks.pop(name, None)
        self._unreadable_files.pop(name, None)
        self._directory.delete_file(name)
        self._directory.delete_file(name + PARTIAL_SUFFIX)

    async def _run_write(
        self, write: Coroutine[Any, Any, Result], lock: asyncio.Lock | None = None
    ) -> Result:
        """Run `write` to its end, and then release `lock`. A cancellation would not stop its disk thread."""

        def finish_write(task: asyncio.Task[Result]) -> None:
            if not task.cancelled() and isinstance(error := task.exception(), OSError):
                self.write_failure.record_error(error)
            if lock is not None:
                lock.release()

        task = asyncio.create_task(write)
        task.add_done_callback(finish_write)
        result = await asyncio.shield(task)
        self.write_failure.require_no_error()
        return result

    async def _write_locked_file(self, file: PayloadFile, start: int, data: bytes) -> list[int]:
        self.write_failure.require_no_error()
        name, chunks = file.name, range(start, start + count_chunks(len(data)))
        if name in self.erased_names or (name not in self._missing_chunks and self.has_file(file)):
            return []
        # After an error below, the next call reads the partial file again.
        missing = self._missing_chunks.pop(name, None)
        if missing is None or (name in self._unreadable_files and not data):
            missing = await self._scan_partial_file(file, missing)
        if not missing.isdisjoint(chunks):
            self._require_space(file, len(missing))
            await self._directory.write_range(name + PARTIAL_SUFFIX, start * CHUNK_SIZE_BYTES, data)
            missing.difference_update(chunks)
            self.written_range_count += 1
        if missing := missing or await self._complete_file(file):
            self._missing_chunks[name] = missing
            if len(self._missing_chunks) > _MAX_PARTIAL_COUNT:
                del self._missing_chunks[next(iter(self._missing_chunks))]
        return sorted(missing)

    def _require_space(self, file: PayloadFile, chunk_count: int) -> None:
        if not self.has_space(min(file.size_bytes, chunk_count * CHUNK_SIZE_BYTES)):
            raise NoSpaceError(f"the disk has too little free space for a file of {file.size_bytes:,} bytes")

    def _get_lock(self, name: str) -> asyncio.Lock:
        return self._locks.setdefault(name, asyncio.Lock())

    def end_transfer(self, name: str) -> None:
        """Let `delete_files` delete the file before `TRANSFER_IDLE_SECONDS` have passed."""
        self._transfer_times.pop(name, None)

    def _record_transfer(self, name: str) -> None:
        self._transfer_times.pop(name, None)
        self._transfer_times[name] = asyncio.get_running_loop().time()
        self._expire_transfers()

    def _expire_transfers(self) -> None:
        times, expiry_time = self._transfer_times, asyncio.get_running_loop().time() - TRANSFER_IDLE_SECONDS
        while times and times[oldest_name := next(iter(times))] <= expiry_time:
            del times[oldest_name]

    async def _verify_chunks(self, file: PayloadFile, start: int, data: bytes) -> None:
        # One request's chunks take under 1 ms, and a worker would contend for the GIL after each of them.
        if len(data) <= MAX_CHUNK_REQUEST_BYTES:
            file.verify_chunks(start, data)
        else:
            await self._run_in_worker(functools.partial(file.verify_chunks, start, data))

    async def _read_verified_chunks(self, file: PayloadFile, chunks: range) -> bytes:
        name, offsets = file.name, file.locate_chunks(chunks)
        size_bytes, is_readable = offsets.stop - offsets.start, True
        # The file may get its final name between the first two reads.
        for stored_name in (name, name + PARTIAL_SUFFIX, name):
            if (data := await self._read_range(stored_name, offsets.start, size_bytes)) is None:
                is_readable = False
            elif len(data) == size_bytes:
                with contextlib.suppress(VerificationError):
                    await self._verify_chunks(file, chunks.start, data)
                    return data
        if await self.check_file(file) or not is_readable:
            raise self._build_read_error(file)
        raise self._build_absence_error(file, chunks)

    async def _scan_partial_file(self, file: PayloadFile, indexes: set[int] | None = None) -> set[int]:
        """Return the missing and unreadable chunks of a file that is not durable, among any `indexes`."""
        directory, partial_name = self._directory, file.name + PARTIAL_SUFFIX
        if directory.get_size_bytes(file.name) is not None:  # Its size is wrong, or its name is not synced.
            directory.rename_file(file.name, partial_name)
        missing, is_readable = set(indexes or range(file.chunk_count)), True
        stored_count = count_chunks(directory.get_size_bytes(partial_name) or 0)
        for index in sorted(missing.intersection(range(stored_count))):
            offsets = file.locate_chunks(chunks := range(index, index + 1))
            if (
                data := await self._read_range(partial_name, offsets.start, offsets.stop - offsets.start)
            ) is None:
                is_readable = False
            elif await self._run_in_worker(
                functools.partial(compute_chunk_digests, data)
            ) == file.get_chunk_digests(chunks):
                missing.remove(index)
        self._record_readability(file, is_readable=is_readable)
        return missing

    async def _complete_file(self, file: PayloadFile) -> set[int]:
        """Give the file its final name, or return the chunks that were damaged since their write."""
        await self._directory.sync_file(file.name + PARTIAL_SUFFIX, file.size_bytes)
        if not (missing := await self._verify_partial_file(file)):
            await self._rename_partial_file(file.name)
        return missing

    async def _verify_partial_file(self, file: PayloadFile) -> set[int]:
        digest = await self._compute_digest(file.name + PARTIAL_SUFFIX, file.size_bytes)
        if digest != file.sha256 and (missing := await self._scan_partial_file(file)):
            return missing
        self._record_readability(file, is_readable=digest is not None)
        if digest is None:
            raise self._build_read_error(file)
        file.verify_digest(digest)
        return set()

    async def _rename_partial_file(self, name: str) -> None:
        self._unsynced_names.add(name)
        self._directory.rename_file(name + PARTIAL_SUFFIX, name)
        await self._directory.sync_names()
        self._unsynced_names.remove(name)

    async def _check_chunk_digests(self, file: PayloadFile) -> bool | None:
        """Return whether the complete file is intact, or None after a read error."""
        name = file.name
        for start in range(0, file.chunk_count, _BLOCK_CHUNK_COUNT):
            offsets = file.locate_chunks(chunks := range(start, file.chunk_count)[:_BLOCK_CHUNK_COUNT])
            if (block := await self._read_range(name, offsets.start, offsets.stop - offsets.start)) is None:
                return None
            digests = await self._run_in_worker(functools.partial(compute_chunk_digests, block))
            if digests != file.get_chunk_digests(chunks):
                return False
        return True

    async def _compute_digest(self, stored_name: str, size_bytes: int) -> str | None:
        """Return None after a read error."""
        digest = hashlib.sha256()
        for offset in range(0, size_bytes, _BLOCK_SIZE_BYTES):
            block_size_bytes = min(_BLOCK_SIZE_BYTES, size_bytes - offset)
            if (block := await self._read_range(stored_name, offset, block_size_bytes)) is None:
                return None
            await self._run_in_worker(functools.partial(digest.update, block))
        return digest.hexdigest()

    async def _read_range(self, stored_name: str, offset: int, size_bytes: int) -> bytes | None:
        """Return None if a page is unreadable."""
        try:
            return await self._directory.read_range(stored_name, offset, size_bytes)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return None

    def _record_readability(self, file: PayloadFile, *, is_readable: bool) -> None:
        if is_readable:
            self._unreadable_files.pop(file.name, None)
        elif file.name not in self._unreadable_files:
            self._unreadable_files[file.name] = file
            logger.warning("this replica needs another copy, because %s", self._build_read_error(file))

    def _build_absence_error(self, file: PayloadFile, chunks: range) -> NotFoundError:
        return NotFoundError(
            f"this replica lacks chunks {chunks.start} to {chunks.stop} of payload {file.sha256}"
        )

    def _build_read_error(self, file: PayloadFile) -> UnreadableFileError:
        return UnreadableFileError(
            f"{UnreadableFileError.TEXT} {self.directory_name}/{file.name}{PARTIAL_SUFFIX}; if that lasts "
            "and no other copy exists, delete the file, which gives up its payload"
        )
