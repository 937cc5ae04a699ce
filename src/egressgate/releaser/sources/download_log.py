"""Compares the ranges of an object that readers downloaded with the bytes that its checksum verified."""

import heapq
import threading
import zlib


class DownloadLog:
    """Readers call `add_download` in any order. The verifier calls `compare_bytes` from offset 0 upwards."""

    __slots__ = ("_checksums", "_lock", "_offset", "_pending", "has_late_download", "has_mismatch")

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._checksums: dict[tuple[int, int], int] = {}  # The CRC-32 of each download, by start and end.
        # A heap of the downloads that are not fully compared: the next offset, the span, the CRC-32 so far.
        self._pending: list[tuple[int, tuple[int, int], int]] = []
        self._offset = 0
        self.has_late_download = False  # The verifier had passed its start, and must start again.
        self.has_mismatch = False

    def add_download(self, start: int, data: bytes | memoryview) -> None:
        span, checksum = (start, start + len(data)), zlib.crc32(data)
        with self._lock:
            if span in self._checksums:
                self.has_mismatch |= checksum != self._checksums[span]
                return
            self._checksums[span] = checksum
            if start < self._offset:
                self.has_late_download = True
            else:
                heapq.heappush(self._pending, (start, span, 0))

    def restart_comparison(self) -> None:
        with self._lock:
            self._pending = sorted((span[0], span, 0) for span in self._checksums)
            self._offset, self.has_late_download = 0, False

    def compare_bytes(self, data: bytes | memoryview) -> None:
        """`data` follows the bytes of the previous call."""
        with self._lock:
            start, end = self._offset, self._offset + len(data)
            while self._pending and self._pending[0][0] < end:
                offset, span, checksum = heapq.heappop(self._pending)
                checksum = zlib.crc32(memoryview(data)[offset - start : span[1] - start], checksum)
                if span[1] > end:
                    heapq.heappush(self._pending, (end, span, checksum))
                else:
                    self.has_mismatch |= checksum != self._checksums[span]
            self._offset = end
