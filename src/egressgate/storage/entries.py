"""Log entries, in the one encoding that both the log file and the peer link use.

    digest (32) | previous digest (32) | version (1) | kind (1) | index (8) | term (8) | size (4) | data

The digest is the SHA-256 of everything after it. It is the entry's checksum and, because it covers the
previous digest, also identifies the whole log up to the entry. All replicas store identical bytes.

A shard's compaction writes entries of version 129. Their data starts with the digest of the entry that they
replace, which remains their identity. They never leave their replica.
"""

import hashlib
import struct
from enum import IntEnum

import msgspec

from egressgate.errors import CorruptStateError, FormatError, UpgradeNeededError

ENTRY_VERSION = 1
REWRITTEN_ENTRY_VERSION = 129  # Version 1 with the highest bit set.
MAX_DATA_SIZE_BYTES = 64 << 20
DIGEST_SIZE_BYTES = 32
_FIELDS = struct.Struct(">32sBBQQI")
HEADER_SIZE_BYTES = DIGEST_SIZE_BYTES + _FIELDS.size
_VERSION_OFFSET = 2 * DIGEST_SIZE_BYTES
# One batch, whether it is sent, applied or scrubbed. A batch always admits one entry, however large.
MAX_BATCH_SIZE_BYTES = 1 << 20
MAX_BATCH_ENTRY_COUNT = 1024


class EntryKind(IntEnum):
    APPLICATION = 0
    # Names the unverified incarnations that the leader knows of, possibly none. Every term starts with one.
    INCARNATIONS = 1
    MEMBERSHIP = 2  # Names the members that count in a quorum. See `raft.membership`.


_MAX_KIND = max(EntryKind).value


class EntryPosition(msgspec.Struct, frozen=True, gc=False):
    """The identity of the log prefix that ends at `log_index`."""

    log_index: int
    term: int
    digest: bytes


EMPTY_LOG_POSITION = EntryPosition(0, 0, bytes(DIGEST_SIZE_BYTES))


class RaftEntry(msgspec.Struct, frozen=True, gc=False):
    position: EntryPosition
    previous_digest: bytes
    kind: int
    encoded: bytes

    def get_data(self) -> bytes:
        if self.encoded[_VERSION_OFFSET] == REWRITTEN_ENTRY_VERSION:
            return self.encoded[HEADER_SIZE_BYTES + DIGEST_SIZE_BYTES :]
        return self.encoded[HEADER_SIZE_BYTES:]

    def is_successor_of(self, previous: EntryPosition) -> bool:
        return self.previous_digest == previous.digest and self.position.log_index == previous.log_index + 1


class DamagedEntryError(CorruptStateError):
    """The stored copy of the entry at `index` does not match its digest."""

    def __init__(self, index: int) -> None:
        super().__init__(f"the stored log entry at index {index} is damaged")
        self.index = index


def create_entry(previous: EntryPosition, term: int, kind: EntryKind, data: bytes) -> RaftEntry:
    index = previous.log_index + 1
    fields = _FIELDS.pack(previous.digest, ENTRY_VERSION, kind, index, term, len(data))
    hasher = hashlib.sha256(fields)
    hasher.update(data)
    digest = hasher.digest()
    return RaftEntry(
        EntryPosition(index, term, digest), previous.digest, kind, b"".join((digest, fields, data))
    )


def rewrite_entry(position: EntryPosition, previous_digest: bytes, kind: int, data: bytes) -> RaftEntry:
    """Return an entry with other `data` for `position`, so that the later entries need no change."""
    data = position.digest + data
    fields = (previous_digest, REWRITTEN_ENTRY_VERSION, kind, position.log_index, position.term, len(data))
    content = _FIELDS.pack(*fields) + data
    return RaftEntry(position, previous_digest, kind, hashlib.sha256(content).digest() + content)


def parse_encoded_size_bytes(header: bytes) -> int:
    """Return the size of the whole entry, as its not yet verified `header` states it."""
    if len(header) < HEADER_SIZE_BYTES:
        raise FormatError(f"an entry has {len(header)} bytes, fewer than its {HEADER_SIZE_BYTES}-byte header")
    data_size_bytes: int = _FIELDS.unpack_from(header, DIGEST_SIZE_BYTES)[-1]
    if data_size_bytes > MAX_DATA_SIZE_BYTES:
        raise FormatError(f"an entry states {data_size_bytes} data bytes; the limit is {MAX_DATA_SIZE_BYTES}")
    return HEADER_SIZE_BYTES + data_size_bytes


def decode_entry(encoded: bytes) -> RaftEntry:
    """Verify and parse exactly one entry."""
    size_bytes = parse_encoded_size_bytes(encoded)
    if size_bytes != len(encoded):
        raise FormatError(f"an entry has {len(encoded)} bytes, but its header states {size_bytes}")
    digest = encoded[:DIGEST_SIZE_BYTES]
    if hashlib.sha256(memoryview(encoded)[DIGEST_SIZE_BYTES:]).digest() != digest:
        raise FormatError("an entry does not match its digest")
    previous_digest, version, kind, index, term, _ = _FIELDS.unpack_from(encoded, DIGEST_SIZE_BYTES)
    if version not in (ENTRY_VERSION, REWRITTEN_ENTRY_VERSION) or kind > _MAX_KIND:
        raise UpgradeNeededError(f"log entry {index} has the unknown version {version} or kind {kind}")
    if version == REWRITTEN_ENTRY_VERSION:
        digest = encoded[HEADER_SIZE_BYTES : HEADER_SIZE_BYTES + DIGEST_SIZE_BYTES]
    return RaftEntry(EntryPosition(index, term, digest), previous_digest, kind, encoded)
