"""Slices keep a message's bytes and order, and a small message stays one write."""

import asyncio
import random

import pytest

from egressgate.transport.sliced_write import SLICE_SIZE_BYTES, write_message


class RecordingTransport(asyncio.WriteTransport):
    def __init__(self, max_write_count: int) -> None:
        super().__init__()
        self.writes: list[bytes] = []
        self._max_write_count = max_write_count

    def write(self, data: bytes) -> None:
        self.writes.append(data)

    def is_closing(self) -> bool:
        return len(self.writes) >= self._max_write_count


@pytest.mark.parametrize(
    ("size_bytes", "write_count"),
    [(0, 1), (SLICE_SIZE_BYTES, 1), (SLICE_SIZE_BYTES + 1, 2), (3 * SLICE_SIZE_BYTES, 3)],
)
def test_slices_concatenate_to_the_message(size_bytes: int, write_count: int) -> None:
    transport, body = RecordingTransport(10), random.Random(1).randbytes(size_bytes)
    write_message(transport, b"head", body)
    assert (b"".join(transport.writes), len(transport.writes)) == (b"head" + body, write_count)


def test_no_slice_follows_the_loss_of_the_connection() -> None:
    transport = RecordingTransport(2)
    write_message(transport, b"head", bytes(5 * SLICE_SIZE_BYTES))
    assert len(transport.writes) == 2
