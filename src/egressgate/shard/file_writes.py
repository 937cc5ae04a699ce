"""The state process's two decisions on a worker's write: whether it may start, and whether it counts."""

import asyncio
import contextlib
import errno
import math
from collections.abc import Callable, Iterator

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.payload_stores import Position, UploadRegistry, WriteGrant
from egressgate.shard.record_log import RecordLog
from egressgate.shard.store import ShardStore
from egressgate.shard.timing import RANGE_TIMEOUT_SECONDS
from egressgate.shard.worker_calls import WrittenRange

# These show a failed disk. Any other error, such as a full one, only leaves chunks unaccepted.
_FATAL_ERROR_NUMBERS = (errno.EIO, errno.EROFS)


class FileWrites:
    """`record_arrival` gets the key and the position of each file that may have become complete."""

    def __init__(
        self, store: ShardStore, log: RecordLog, record_arrival: Callable[[str, Position], None]
    ) -> None:
        self._files = store.files
        self._log = log
        self._record_arrival = record_arrival
        self._write_times: dict[str, float] = {}  # By key: of its last grant or acceptance.

    def has_recent_write(self, key: str) -> bool:
        return (
            asyncio.get_running_loop().time() < self._write_times.get(key, -math.inf) + RANGE_TIMEOUT_SECONDS
        )

    def record_write(self, key: str) -> None:
        self._write_times[key] = asyncio.get_running_loop().time()

    def is_file_awaited(self, key: str, position: Position, file: PayloadFile) -> bool:
        """Return whether the leaf at `position` names `file`, is not erased or lost, and lacks a file."""
        self._log.require_loaded()
        row = self._files.find_missing_row(key, position)
        return row is not None and file in row.files

    async def grant_write(self, key: str, position: Position, file: PayloadFile) -> WriteGrant | None:
        """Return None if the file is complete or erased. The caller has reserved its space."""
        with convert_disk_error():
            upload_id = await self._open_registry(key).open_upload(file)
        if upload_id is None:
            self._record_arrival(key, position)
            return None
        self.record_write(key)
        return WriteGrant(key, position, file, upload_id)

    async def list_missing_chunks(self, key: str, position: Position, file: PayloadFile) -> list[int]:
        with convert_disk_error():
            missing = await self._open_registry(key).list_missing_chunks(file)
        if not missing:
            self._record_arrival(key, position)
        return missing

    async def accept_range(self, written: WrittenRange, *, is_staged: bool = False) -> list[int] | None:
        """Return the chunks that this replica still lacks, or None if the grant has ended.

        A staged file is one of the model log. It precedes its leaf, and is never erased.
        """
        grant = written.grant
        if not (is_staged or self.is_file_awaited(grant.key, grant.position, grant.file)):
            return None
        if written.error is not None:
            if (error := OSError(*written.error)).errno == errno.ENOENT:
                return None
            if error.errno in _FATAL_ERROR_NUMBERS:
                self._files.write_failure.record_error(error)
            raise UnavailableError(f"a payload file cannot be written: {error.strerror}")
        with convert_disk_error():
            missing = await self._open_registry(grant.key).accept_chunks(
                grant.file, grant.upload_id, range(written.start, written.end)
            )
        self.record_write(grant.key)
        if missing == []:
            self._record_arrival(grant.key, grant.position)
        return missing

    def _open_registry(self, key: str) -> UploadRegistry:
        return self._files.open_store(key)


@contextlib.contextmanager
def convert_disk_error() -> Iterator[None]:
    """The store has recorded the error, which stops the replica."""
    try:
        yield
    except OSError as error:
        raise UnavailableError("a payload file cannot be written, so this replica stops") from error
