"""The stamp of a part that has a name and was checked against a plan, which needs no declaration of the site.

A stamp is one digest for each query that could use every row. It is inside the part, so the two are replaced
together. A row part has it at the start of its first frame's body, and a table part in its schema's metadata.
"""

import hashlib
import struct
from collections.abc import Iterable

import msgspec

from egressgate.privacy.plan import Query, normalize_label

STAMP_METADATA_KEY = b"egressgate_stamp"
# The magic, and the number of digests. As a float64 the magic is a NaN, which no vector in a body has.
STAMP_HEADER = struct.Struct("<8sQ")
_MAGIC = b"EGSTMP\xff\xff"
_DIGEST_SIZE_BYTES = 8


def encode_stamp(privacy_unit: str, queries: Iterable[Query]) -> bytes:
    digests = sorted({compute_query_digest(privacy_unit, query) for query in queries})
    return STAMP_HEADER.pack(_MAGIC, len(digests)) + b"".join(digests)


def get_stamp_size(header: bytes) -> int:
    """Return the size in bytes of the stamp that starts with `header`, or 0 if that is no stamp's."""
    if len(header) != STAMP_HEADER.size or not header.startswith(_MAGIC):
        return 0
    return int(STAMP_HEADER.size + _DIGEST_SIZE_BYTES * STAMP_HEADER.unpack(header)[1])


def decode_stamp(stamp: bytes) -> set[bytes]:
    offsets = range(STAMP_HEADER.size, len(stamp), _DIGEST_SIZE_BYTES)
    return {stamp[offset : offset + _DIGEST_SIZE_BYTES] for offset in offsets}


def compute_query_digest(privacy_unit: str, query: Query) -> bytes:
    """Hash the fields that decide which rows `query` can use. Its name, clip norm and weight do not."""
    column = query.column and normalize_label(query.column)
    fields = [normalize_label(privacy_unit), query.table, query.kind, column, query.size]
    data = msgspec.json.encode([*fields, query.categories, query.tensors, query.where], order="sorted")
    return hashlib.sha256(data).digest()[:_DIGEST_SIZE_BYTES]
