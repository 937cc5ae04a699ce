"""The canonical JSON encoding of everything that is hashed or signed, and the field types it allows."""

import functools
import hashlib
from collections.abc import Callable
from typing import Annotated, Any

import msgspec

from egressgate.errors import FormatError

Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Name = Annotated[str, msgspec.Meta(pattern=r"\A[a-z0-9-]{1,64}\Z")]
MAX_COUNT = 2**63 - 1
Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)]
# It is in the year 9000, which leaves room for the end of a period within `datetime`'s range.
MAX_TIMESTAMP = 221_845_392_000
Timestamp = Annotated[int, msgspec.Meta(ge=0, le=MAX_TIMESTAMP)]

encode_canonical = msgspec.json.Encoder().encode


def compute_digest(data: bytes) -> str:
    """Return the lowercase hexadecimal SHA-256 of `data`."""
    return hashlib.sha256(data).hexdigest()


@functools.cache
def create_canonical_decoder(value_type: Any) -> Callable[[bytes], Any]:
    """Return a function that decodes its argument, and rejects any but the only encoding of its value."""
    decoder = msgspec.json.Decoder(value_type)

    def decode(data: bytes) -> Any:
        try:
            value = decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise FormatError(f"invalid JSON record: {error}") from error
        if encode_canonical(value) != data:
            raise FormatError("the JSON record is not in canonical form")
        return value

    return decode


def decode_canonical(data: bytes, value_type: Any) -> Any:
    return create_canonical_decoder(value_type)(data)
