"""A slow upload leaves its buffer to a waiting one, and still gives its own row."""

import errno
import io
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from egressgate.errors import UnavailableError
from egressgate.releaser.accumulator import buffers

SIZE_BYTES = 3 * 2**20
SPANS = [range(1000), range(1024, 1024), range(1024, SIZE_BYTES - 7)]


class Upload:
    """It stalls after `stall_offset` bytes, until `is_resumed` is set."""

    def __init__(self, stall_offset: int = SIZE_BYTES) -> None:
        self.body, self._stall_offset = io.BytesIO(os.urandom(sum(map(len, SPANS)))), stall_offset
        self.is_stalled, self.is_resumed = threading.Event(), threading.Event()

    def read_data(self, output: memoryview) -> int:
        if self.body.tell() == self._stall_offset:
            self.is_stalled.set()
            if not self.is_resumed.wait(0.01):
                return 0
        is_limited = self.body.tell() < self._stall_offset
        return self.body.readinto(output[: self._stall_offset - self.body.tell()] if is_limited else output)

    def receive_row(self, pool: buffers.BufferPool) -> bool:
        """Return whether the buffer has the body."""
        buffer, release_buffer = pool.receive_row(SPANS, SIZE_BYTES, 0, self.read_data)
        data = b"".join(buffer[span.start : span.stop] for span in SPANS)
        release_buffer()
        return data == self.body.getvalue()


@pytest.mark.parametrize("stall_offset", [0, 999, 1000, 2**20 + 1])
@pytest.mark.parametrize("is_disk_full", [False, True])
def test_stalled_uploads_block_no_other(stall_offset: int, is_disk_full: bool) -> None:
    pool, uploads = buffers.BufferPool(), [Upload(stall_offset), Upload(stall_offset)]
    error = OSError(errno.ENOSPC, "No space left on device") if is_disk_full else None
    with (
        mock.patch.object(buffers, "SLOW_UPLOAD_SECONDS", 0),
        mock.patch(
            "tempfile.TemporaryFile", wraps=buffers.tempfile.TemporaryFile, side_effect=error
        ) as spool,
        ThreadPoolExecutor(2) as executor,
    ):
        futures = [executor.submit(upload.receive_row, pool) for upload in uploads]
        assert all(upload.is_stalled.wait(60) for upload in uploads) and not spool.called
        assert Upload().receive_row(pool) and spool.called
        for upload in uploads:
            upload.is_resumed.set()
    errors = [future.exception() for future in futures if future.exception() or not future.result()]
    assert bool(errors) == is_disk_full and all(isinstance(error, UnavailableError) for error in errors)
