"""Hashes a file from the ranges that its reader fetches, so that verifying it needs no second download."""

import hashlib
import threading
from typing import Any

from egressgate.errors import InputError
from egressgate.releaser.sources.download_log import DownloadLog


class RunningDigest:
    """Any thread may add any range of one version of the file. Only the bytes at `offset` are used."""

    __slots__ = ("_algorithm", "_downloads", "_hash", "_lock", "_size_bytes", "offset", "result")

    def __init__(self, algorithm: str, size_bytes: int, downloads: DownloadLog | None = None) -> None:
        """`downloads` is compared with the bytes that are hashed."""
        self._downloads = downloads
        self._algorithm, self._size_bytes = algorithm, size_bytes
        self._lock = threading.Lock()
        self._hash: Any = None  # It exists only while the file is read, to save memory.
        self.offset = 0
        self.result: str | None = None
        if size_bytes == 0:
            self.result = hashlib.new(algorithm, usedforsecurity=False).hexdigest()

    def add_range(self, start: int, data: bytes | memoryview) -> None:
        with self._lock:
            if not start <= self.offset < start + len(data):
                return
            if self._hash is None:
                self._hash = hashlib.new(self._algorithm, usedforsecurity=False)
            self._hash.update(new_bytes := memoryview(data)[self.offset - start :])
            if self._downloads is not None:
                self._downloads.compare_bytes(new_bytes)
            self.offset = start + len(data)
            if self.offset == self._size_bytes:
                self.result, self._hash = self._hash.hexdigest(), None

    def get_result(self) -> str:
        if self.result is None:
            raise InputError("the store returned another number of bytes than it listed")
        return self.result
