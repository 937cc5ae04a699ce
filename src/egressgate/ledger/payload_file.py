"""The description of a payload that is stored and transferred in chunks, and the checks of its bytes."""

import functools
from hashlib import sha256
from typing import Annotated

import msgspec

from egressgate.errors import InputError, VerificationError
from egressgate.ledger.canonical import Digest
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_FILE_BYTES
from egressgate.tlog.encoding import HASH_SIZE_BYTES

FileSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_FILE_BYTES)]


def count_chunks(size_bytes: int) -> int:
    return -(-size_bytes // CHUNK_SIZE_BYTES)


def compute_chunk_digests(data: bytes | memoryview) -> bytes:
    """Return the concatenated SHA-256 digests of the chunks of `data`."""
    view = memoryview(data)
    offsets = range(0, len(view), CHUNK_SIZE_BYTES)
    return b"".join([sha256(view[offset : offset + CHUNK_SIZE_BYTES]).digest() for offset in offsets])


@functools.lru_cache(256)  # A replica needs a file's name about ten times during its upload.
def _compute_name(size_bytes: int, chunk_digests: bytes, payload_sha256: str) -> str:
    return sha256(b"%d/%b/%b" % (size_bytes, chunk_digests, payload_sha256.encode())).hexdigest()


class ChunkList(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    """A payload's size, and the digest of each of its chunks. Only the last chunk may be short."""

    size_bytes: FileSize
    chunk_digests: bytes

    def __post_init__(self) -> None:
        if len(self.chunk_digests) != self.chunk_count * HASH_SIZE_BYTES:
            raise ValueError(
                f"size_bytes {self.size_bytes} needs {self.chunk_count} digests in chunk_digests"
            )

    @property
    def chunk_count(self) -> int:
        return count_chunks(self.size_bytes)


class PayloadFile(ChunkList, frozen=True, kw_only=True):
    sha256: Digest  # Of the whole payload.

    @property
    def name(self) -> str:
        """The file's name in a store. It covers every field, so a false description names another file."""
        return _compute_name(self.size_bytes, self.chunk_digests, self.sha256)

    def locate_chunks(self, chunks: range) -> slice:
        """Return the byte offsets of `chunks`, or raise `InputError` if the file has no such range."""
        if not 0 <= chunks.start <= chunks.stop <= self.chunk_count:
            raise InputError(
                f"chunks {chunks.start} to {chunks.stop} are outside a file of {self.chunk_count} chunks"
            )
        start, end = (min(index * CHUNK_SIZE_BYTES, self.size_bytes) for index in (chunks.start, chunks.stop))
        return slice(start, end)

    def get_chunk_digests(self, chunks: range) -> bytes:
        return self.chunk_digests[chunks.start * HASH_SIZE_BYTES : chunks.stop * HASH_SIZE_BYTES]

    def find_chunks(self, start: int, size_bytes: int) -> range:
        """Return the range of `size_bytes` from chunk `start`, or raise unless those are whole chunks."""
        chunks = range(start, start + count_chunks(size_bytes))
        offsets = self.locate_chunks(chunks) if start >= 0 and chunks.stop <= self.chunk_count else None
        if offsets is None or size_bytes != offsets.stop - offsets.start:
            raise _build_mismatch_error(start, size_bytes)
        return chunks

    def verify_chunks(self, start: int, data: bytes | memoryview) -> range:
        """Check that `data` consists of whole chunks from index `start`, and return their range."""
        self.find_chunks(start, len(data))  # A wrong size costs no hashing.
        return self.verify_chunk_digests(start, len(data), compute_chunk_digests(data))

    def verify_chunk_digests(self, start: int, size_bytes: int, actual_digests: bytes) -> range:
        """Like `verify_chunks`, for `size_bytes` whose chunks the caller has hashed."""
        chunks = self.find_chunks(start, size_bytes)
        if actual_digests != self.get_chunk_digests(chunks):
            raise _build_mismatch_error(start, size_bytes)
        return chunks

    def verify_digest(self, actual_sha256: str) -> None:
        if actual_sha256 != self.sha256:
            raise VerificationError(
                "payload-digest", "the chunks do not match the digest of the whole payload"
            )


def _build_mismatch_error(start: int, size_bytes: int) -> VerificationError:
    detail = f"{size_bytes} bytes from chunk {start} do not match the payload's size and chunk digests"
    return VerificationError("payload-digest", detail)


def describe_payload(data: bytes | memoryview) -> PayloadFile:
    if not 0 < len(data) <= MAX_FILE_BYTES:
        raise InputError(f"a payload file has 1 to {MAX_FILE_BYTES} bytes, not {len(data)}")
    return PayloadFile(
        size_bytes=len(data), chunk_digests=compute_chunk_digests(data), sha256=sha256(data).hexdigest()
    )


class ChunkBuffer:
    """Assembles a payload in memory. It holds only the chunks that have arrived."""

    def __init__(self, file: PayloadFile) -> None:
        self.file = file
        self._chunks: dict[int, bytes] = {}

    def list_missing_chunks(self) -> list[int]:
        return [index for index in range(self.file.chunk_count) if index not in self._chunks]

    def write_chunks(self, start: int, data: bytes) -> None:
        for index in self.file.verify_chunks(start, data):
            offset = (index - start) * CHUNK_SIZE_BYTES
            self._chunks[index] = data[offset : offset + CHUNK_SIZE_BYTES]

    def build_payload(self) -> bytes:
        """Return the whole payload, checked against its digest. A node calls it in a worker."""
        if missing := self.list_missing_chunks():
            raise VerificationError("payload-digest", f"chunk {missing[0]} of the payload is missing")
        data = b"".join([self._chunks[index] for index in range(self.file.chunk_count)])
        self.file.verify_digest(sha256(data).hexdigest())
        return data
