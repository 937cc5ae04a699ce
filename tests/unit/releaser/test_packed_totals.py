"""Totals that stay packed from a summed part to their upload."""

import asyncio
import datetime
import hashlib
import io
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from egressgate.api.gate import RELEASE, ReleaseRequest
from egressgate.errors import FormatError, InputError, NotFoundError
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy._payload import unpack_values
from egressgate.releaser.packed_totals import PackedTotals
from egressgate.releaser.parts.summed_format import (
    BLOCK_SIZE_BYTES,
    open_packed_section,
    read_packed_section,
    write_sections,
)
from egressgate.releaser.sending.totals_sender import MIN_PACKED_VALUE_BYTES, TotalsSender
from egressgate.releaser.summed_tables import unpack_totals


def create_totals(bit_counts):
    """Return a block of values for each of `bit_counts`. The last one is short."""
    generator = np.random.default_rng(1)
    blocks = [generator.integers(-(2**count), 2**count, BLOCK_SIZE_BYTES // 8) for count in bit_counts]
    return np.concatenate(blocks)[:-12_345].tobytes()


def pack_totals(totals, damaged_offset=None, *, is_streamed=False):
    with ThreadPoolExecutor(2) as executor:
        _, section = write_sections(
            file := io.BytesIO(), [memoryview(bytes(8)), memoryview(totals)], executor
        )
        data = file.getbuffer()
        if damaged_offset is not None:
            data[damaged_offset] ^= 1
        if is_streamed:
            read_block = open_packed_section(lambda start, end: data[start:end], section)
            return PackedTotals(read_block, BLOCK_SIZE_BYTES, len(totals), is_streamed=True)
        blocks = read_packed_section(lambda start, end: data[start:end], section, executor)
    data[:] = bytes(len(data))  # A change after the reading must have no effect.
    return PackedTotals(blocks.__getitem__, BLOCK_SIZE_BYTES, len(totals))


def test_blocks_of_different_value_sizes_unpack_to_the_totals():
    totals = create_totals([3, 20, 62, 45])
    assert unpack_totals(pack_totals(totals)) == totals


@pytest.mark.parametrize("offset", [1, -1])
def test_damaged_block_is_refused_when_it_is_read(offset):
    with pytest.raises(InputError, match="signed digest"):
        pack_totals(create_totals([20, 20]), offset)


def upload_totals(totals, *, needs_digest=False):
    """Return the bytes that a gate receives, the value size of each request, and the upload's digests."""
    received, value_sizes, digests = bytearray(sum(map(len, totals.values()))), [], []
    missing = set(range(count_chunks(len(received))))

    async def call_gate(endpoint, message, _timeout_seconds):
        if endpoint is RELEASE:
            if needs_digest and not message.upload.sha256:
                raise FormatError("sha256 is missing")
            if missing:
                raise NotFoundError("the totals are missing")
            return digests.append(message.upload.sha256)
        await asyncio.sleep(0)  # Other ranges are read meanwhile.
        value_sizes.append(message.value_size_bytes or 8)
        start, size_bytes = message.start * CHUNK_SIZE_BYTES, len(message.data) * 8
        size_bytes //= message.value_size_bytes or 8
        unpack_values(message.data, memoryview(received)[start : start + size_bytes])
        missing.difference_update(range(message.start, message.start + count_chunks(size_bytes)))
        return SimpleNamespace(indexes=sorted(missing))

    async def release_totals():
        request = ReleaseRequest(window=datetime.date(2026, 1, 1), plan_sha256="", totals={}, attempt_id=b"")
        sender = TotalsSender(SimpleNamespace(call=call_gate), totals, random.Random(1))
        await sender.release_in_chunks(request, asyncio.get_running_loop().time() + 60)

    asyncio.run(release_totals())
    return received, value_sizes, digests


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("needs_digest", [False, True])
def test_upload_of_packed_and_plain_queries_has_their_concatenation(needs_digest, is_streamed):
    first, second, small = create_totals([3, 20, 45]), create_totals([12, 7]), bytes(range(24))
    packed = [pack_totals(totals, is_streamed=is_streamed) for totals in (first, second)]
    expected = small + first + second + small
    received, value_sizes, digests = upload_totals(
        dict(zip("abcd", [small, *packed, small], strict=True)), needs_digest=needs_digest
    )
    assert received == expected
    assert min(value_sizes) >= MIN_PACKED_VALUE_BYTES
    assert not needs_digest or digests == [hashlib.sha256(expected).hexdigest()]


@pytest.mark.parametrize("bit_count", [3, 20, 28])
def test_upload_of_streamed_totals_has_one_size_for_all_magnitudes_of_a_few_units(bit_count):
    """The witnesses see the roster proof just before the upload, and the entry just after it."""
    wide, small = create_totals([bit_count] * 3), bytes(24)
    received, value_sizes, _ = upload_totals({"a": small, "b": pack_totals(wide, is_streamed=True)})
    assert received == small + wide
    assert set(value_sizes) == {MIN_PACKED_VALUE_BYTES}


@pytest.mark.parametrize("offset", [1, -1])
def test_damaged_streamed_block_ends_the_upload(offset):
    totals = pack_totals(create_totals([20, 20]), offset, is_streamed=True)
    with pytest.raises(InputError, match="signed digest"):
        upload_totals({"a": totals})
