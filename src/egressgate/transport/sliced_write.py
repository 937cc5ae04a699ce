"""Writes a large message to a TLS transport in slices."""

import asyncio

# A transport encrypts a whole write into a growing buffer before it sends any of it. Slices of this size stay
# in the cache, and the peer decrypts one while the next is encrypted.
SLICE_SIZE_BYTES = 128 * 1024


def write_message(transport: asyncio.WriteTransport, head: bytes, body: bytes) -> None:
    """Write `head` and `body` without yielding, so that no other message can come between the slices."""
    view = memoryview(body)
    transport.write(head + view[:SLICE_SIZE_BYTES])
    for start in range(SLICE_SIZE_BYTES, len(body), SLICE_SIZE_BYTES):
        if transport.is_closing():
            return
        transport.write(view[start : start + SLICE_SIZE_BYTES])
