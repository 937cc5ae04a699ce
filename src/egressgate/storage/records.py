"""Decoding of the application records in a stored log."""

from collections.abc import Callable
from typing import Any

import msgspec

from egressgate.errors import UpgradeNeededError


def create_record_decoder(record_type: Any) -> Callable[[bytes], Any]:
    """Return a decoder of records whose checksum has passed, so that only a newer format can fail in it."""
    decoder = msgspec.msgpack.Decoder(record_type)

    def decode_record(data: bytes) -> Any:
        try:
            return decoder.decode(data)
        except msgspec.DecodeError as error:
            raise UpgradeNeededError(f"upgrade needed: unknown replicated record ({error})") from error

    return decode_record
