"""Checksums for stored values, so that a flipped bit is detected before the value is used."""

import zlib

from egressgate.errors import CorruptStateError

CHECKSUM_SIZE_BYTES = 4
# A nonzero initial value keeps a run of zero bytes from being a valid sealed value.
_CHECKSUM_SEED = 0x45474731


def seal(data: bytes) -> bytes:
    """Return `data` followed by its CRC-32."""
    return data + zlib.crc32(data, _CHECKSUM_SEED).to_bytes(CHECKSUM_SIZE_BYTES, "little")


def unseal(blob: bytes) -> bytes:
    """Return the data that `seal` was given, or raise `CorruptStateError`."""
    # A flipped bit in a SQLite record header can change the type of a column.
    if not isinstance(blob, bytes):
        raise CorruptStateError(f"a sealed value has type {type(blob).__name__}, expected bytes")
    data = blob[:-CHECKSUM_SIZE_BYTES]
    if zlib.crc32(data, _CHECKSUM_SEED).to_bytes(CHECKSUM_SIZE_BYTES, "little") != blob[len(data) :]:
        raise CorruptStateError(f"a sealed value of {len(blob)} bytes does not match its checksum")
    return data
