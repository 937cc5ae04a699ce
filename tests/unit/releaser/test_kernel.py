"""The native kernel refuses any argument that would take it outside a buffer."""

import struct

import numpy as np
import pytest
from nacl.hash import siphashx24

from egressgate.privacy.accounting import GRID_BOUND
from egressgate.releaser._kernel import DuplicateFilter, Kernel, hash_rows, parse_numbers, read_units
from egressgate.releaser.results import RowStatus
from egressgate.releaser.sums.rows import Labels, Rows

UNITS = Rows(2, b"ab", np.array([0, 1, 2]), None)
NUMBERS = Rows(2, np.array([5.0, np.nan]), np.array([0, 1, 2]), bytes(2))
LABELS = Labels(np.array([1, 1], np.int32), np.array([0, 2], np.int32))
BATCH = {
    "units": UNITS,
    "hashes": read_units(UNITS, False, False, b"", str)[2],
    "spellings": bytes(16),
    "labels": (LABELS,),
    "numbers": ((NUMBERS,),),
}
SUM = ("sum", 0, 1, 1.0, ())
INVALID_TEXTS = [
    UNITS._replace(row_count=3),
    UNITS._replace(row_count=-1),
    UNITS._replace(offsets=np.array([0, 1, 3])),
    UNITS._replace(offsets=np.array([-1, 1, 2])),
    UNITS._replace(offsets=np.array([-1, 1, 2], np.int32)),
    UNITS._replace(offsets=np.array([0, 9, 2])),
    UNITS._replace(offsets=np.array([0, 1, 2], np.int16)),
    UNITS._replace(offsets=2),
    UNITS._replace(offsets=2**63),
    UNITS._replace(statuses=bytes(1)),
]


def create_kernel(conditions: tuple = ((0, (2,)),), query: tuple = SUM) -> Kernel:
    return Kernel((3,), 1, ((conditions, (query,)),), (0, 2**32), 2**20)


@pytest.mark.parametrize(
    "chunks",
    [
        (NUMBERS,),
        (NUMBERS._replace(offsets=1, statuses=None),),
        (NUMBERS._replace(offsets=np.array([0, 1, 2], np.int32)),),
        (NUMBERS._replace(elements=memoryview(b"\0" + NUMBERS.elements.tobytes())[1:].cast("d")),),
        (
            Rows(1, np.array([5], np.int32), 1, None),
            Rows(0, np.zeros(0), 1, None),
            Rows(1, np.array([0, np.inf], np.float32), np.array([1, 2]), None),
        ),
    ],
)
def test_results_use_the_grid_bound_and_row_statuses_that_python_uses(chunks: tuple[Rows, ...]) -> None:
    kernel = create_kernel()
    kernel.add_batch(*(BATCH | {"numbers": (chunks,)}).values())
    row_counts = [int(status in (RowStatus.USED, RowStatus.NON_FINITE)) for status in RowStatus]
    assert np.frombuffer(kernel.clip_and_sum(), np.int64).tolist() == [GRID_BOUND, *row_counts, 2, 1]


def test_units_with_equal_hashes_stay_distinct() -> None:
    kernel = create_kernel(query=("count", 0, 1, 1.0, ()))
    kernel.add_batch(*(BATCH | {"hashes": bytes(16)}).values())
    assert np.frombuffer(kernel.clip_and_sum(), np.int64)[0] == 2 * GRID_BOUND


@pytest.mark.parametrize(
    ("conditions", "query"),
    [
        (((1, (2,)),), SUM),
        (((0, (3,)),), SUM),
        (((0, (-1,)),), SUM),
        ((), ("sum", 1, 1, 1.0, ())),
        ((), ("sum", -1, 1, 1.0, ())),
        ((), ("sum", 0, 0, 1.0, ())),
        ((), ("sum", 0, 1, float("nan"), ())),
        ((), ("histogram", 0, 2, 1.0, (2,))),
        ((), ("histogram", 0, 1, 1.0, (3,))),
    ],
)
def test_invalid_definition_is_rejected(conditions: tuple, query: tuple) -> None:
    with pytest.raises((ValueError, OverflowError)):
        create_kernel(conditions, query)


@pytest.mark.parametrize(
    "change",
    [
        *({"units": units} for units in INVALID_TEXTS),
        {"hashes": bytes(15)},
        {"spellings": bytes(15)},
        {"labels": (LABELS._replace(indexes=np.array([1, 2], np.int32)),)},
        {"labels": (LABELS._replace(indexes=np.array([1, -1], np.int32)),)},
        {"labels": (LABELS._replace(indexes=np.array([1], np.int32)),)},
        {"labels": (LABELS._replace(codes=np.array([2, 3], np.int32)),)},
        {"labels": (LABELS._replace(codes=np.array([2, -1], np.int32)),)},
        {"numbers": ((),)},
        {"numbers": ((NUMBERS, NUMBERS),)},
        {"numbers": ((Rows(1, np.zeros(1), 1, None), Rows(1, np.zeros(1), 2, None)),)},
        {"numbers": ((NUMBERS._replace(statuses=bytes([0, 6])),),)},
        {"numbers": ((NUMBERS._replace(elements=np.zeros(2, np.float16)),),)},
        {"numbers": ((NUMBERS._replace(elements=np.zeros(4)[::2]),),)},
    ],
)
def test_invalid_batch_is_rejected_and_adds_nothing(change: dict[str, object]) -> None:
    kernel = create_kernel()
    with pytest.raises(ValueError, match=r"range|length|type|contiguous"):
        kernel.add_batch(*(BATCH | change).values())
    assert not any(kernel.clip_and_sum())


@pytest.mark.parametrize("texts", INVALID_TEXTS)
def test_invalid_texts_are_not_read(texts: Rows) -> None:
    with pytest.raises(ValueError, match=r"range|length|type"):
        read_units(texts, False, False, b"", str)
    with pytest.raises(ValueError, match=r"range|length|type"):
        parse_numbers(texts, 0, ".")


@pytest.mark.parametrize(("start", "length"), [(1, 2), (-1, 2), (0, 3), (0, -1), (2**63 - 1, 2)])
def test_packed_vector_outside_its_values_is_rejected(start: int, length: int) -> None:
    with pytest.raises(ValueError, match="out of range"):
        parse_numbers(UNITS, 8, ".", bytes(16), np.array([0, start]), np.array([0, length]))


def compute_siphash(key: bytes, words: list[int], word_round_count: int, final_round_count: int) -> bytes:
    def run_rounds(round_count: int) -> int:
        for first, second, rotation in ((0, 1, 13), (2, 3, 16), (0, 3, 21), (2, 1, 17)) * round_count:
            state[first] = (state[first] + state[second]) % 2**64
            state[second] = ((state[second] << rotation) % 2**64 | state[second] >> 64 - rotation) ^ state[
                first
            ]
            if second == 1:
                state[first] = (state[first] << 32) % 2**64 | state[first] >> 32
        return state[0] ^ state[1] ^ state[2] ^ state[3]

    constants = struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes")
    state = [constant ^ word for constant, word in zip(constants, struct.unpack("<4Q", key * 2), strict=True)]
    state[1] ^= 0xEE
    for word in (*words, (8 * len(words) % 256) << 56):
        state[3] ^= word
        run_rounds(word_round_count)
        state[0] ^= word
    state[2] ^= 0xEE
    first_word = run_rounds(final_round_count)
    state[1] ^= 0xDD
    return struct.pack("<2Q", first_word, run_rounds(final_round_count))


def test_row_keys_are_siphash_1_3_with_128_bits() -> None:
    """libsodium has only SipHash-2-4, so it checks the model, and the model checks the kernel."""
    key, identity = bytes(range(16)), [1, ord("a"), 0, 1, ord("a")]
    content = [*identity, 0, 2, 1, *struct.unpack("<Q", struct.pack("<d", 5))]
    assert compute_siphash(key, content, 2, 4).hex().encode() == siphashx24(struct.pack("<9Q", *content), key)
    expected = bytearray(compute_siphash(key, identity, 1, 3) + compute_siphash(key, content, 1, 3))
    expected[8] |= 1
    expected[24] |= 1
    assert hash_rows(key, UNITS, tuple(BATCH.values()), 1, (1,))[0][:32] == expected


@pytest.mark.parametrize("row_ids", [*INVALID_TEXTS, Rows(1, b"a", 1, None)])
def test_invalid_row_ids_are_not_hashed(row_ids: Rows) -> None:
    with pytest.raises(ValueError, match=r"range|length|type"):
        hash_rows(bytes(16), row_ids, tuple(BATCH.values()), 1, (1,))


def test_row_keys_of_another_length_are_rejected() -> None:
    with pytest.raises(ValueError, match="length"):
        DuplicateFilter(2**20).mark_duplicates(bytes(63), bytes(2), 1)
