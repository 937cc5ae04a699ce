"""Hashes local tensor parts from the buffers that are clipped, which saves a copy from the page cache."""

import struct
import threading
from collections.abc import Mapping, Sequence
from dataclasses import replace

from egressgate.releaser._kernel import has_sha_extensions, update_sha256
from egressgate.releaser.sources.checksums import Checksum, count_hashing_threads
from egressgate.releaser.sources.files import FileListing
from egressgate.releaser.sources.running_digest import RunningDigest

_STATE_FORMAT = struct.Struct("=Q8I64x")  # Sha256 in native/sha256.h.
_INITIAL_WORDS = struct.unpack(
    ">8I", bytes.fromhex("6a09e667 bb67ae85 3c6ef372 a54ff53a 510e527f 9b05688c 1f83d9ab 5be0cd19")
)


class PartDigest(RunningDigest):
    """A SHA-256 digest whose `state` the holder of `state_lock` may pass to `add_clipped_units`."""

    __slots__ = ("state", "state_lock")

    def __init__(self, size_bytes: int) -> None:
        super().__init__("sha256", size_bytes)
        self.state, self.state_lock = bytearray(_STATE_FORMAT.pack(0, *_INITIAL_WORDS)), threading.Lock()

    def add_range(self, start: int, data: bytes | memoryview) -> None:
        with self.state_lock:
            if start <= self.offset < start + len(data):
                update_sha256(self.state, memoryview(data)[self.offset - start :])
                self.update_progress()

    def update_progress(self) -> None:
        """Set `offset` and `result` from `state`."""
        self.offset = _STATE_FORMAT.unpack(self.state)[0]
        if self.offset == self._size_bytes:
            padding = b"\x80" + bytes((55 - self.offset) % 64) + (8 * self.offset).to_bytes(8)
            update_sha256(final_state := self.state.copy(), padding)
            self.result = struct.pack(">8I", *_STATE_FORMAT.unpack(final_state)[1:]).hex()


PartDigests = Mapping[str, PartDigest]  # By path.


def create_part_digests(files: FileListing) -> PartDigests:
    """Return no digests if separate threads should hash `files`.

    One thread hashes and clips a whole part, so no part may exceed a thread's share of the table.
    """
    max_size_bytes = sum(file.size_bytes for file in files) // count_hashing_threads()
    if not has_sha_extensions() or not all(
        file.is_local
        and file.prefetched is None
        and file.table is not None
        and file.format in ("egrows", "egtable")
        and file.size_bytes <= max_size_bytes
        for file in files
    ):
        return {}
    return {
        each.entry.path: PartDigest(each.entry.size_bytes)
        for each in files.checksums
        if each.algorithm == "sha256" and each.progress is None
    }


def attach_part_digests(checksums: Sequence[Checksum], digests: PartDigests) -> list[Checksum]:
    """Return checksums whose verification reads only the bytes that `digests` then lack."""
    return [
        replace(each, progress=digests[each.entry.path])
        if each.algorithm == "sha256" and each.entry.path in digests
        else each
        for each in checksums
    ]
