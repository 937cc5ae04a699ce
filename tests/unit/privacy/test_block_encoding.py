"""The encodings int8 and int16, against exact arithmetic and the noise's distribution."""

import itertools
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.privacy.accounting import MAX_GRID_TOTAL
from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from egressgate.privacy.encodings import compute_payload_size
from egressgate.privacy.noise import SAMPLERS, add_noise

for_each_encoding = pytest.mark.parametrize("encoding", ["int8", "int16"])
# Integers at and beside the ties, including the tie above the largest integer of each encoding.
TIES = st.builds(
    lambda odd, shift, offset, sign: sign * ((odd << shift) // 2 + offset),
    st.sampled_from([1, 3, 253, 255, 65_533, 65_535]),
    st.integers(0, 47),
    st.integers(-1, 1),
    st.sampled_from([-1, 1]),
)


def round_block(values: list[int], max_integer: int) -> list[int]:
    roundings = (
        (exponent, [round(Fraction(value, 2**exponent)) for value in values])
        for exponent in itertools.count()
    )
    exponent, integers = next(each for each in roundings if max(map(abs, each[1])) <= max_integer)
    return [integer << exponent for integer in integers]


@for_each_encoding
@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(TIES | st.integers(-MAX_GRID_TOTAL - 2**58, MAX_GRID_TOTAL + 2**58), min_size=1, max_size=5))
def test_each_block_is_rounded_to_nearest_at_its_own_least_exponent(encoding, values):
    first_block = [*list(range(-127, 128, 1)), 5]
    payload = encode_blocks(np.array(first_block + values), encoding)
    assert len(payload) == compute_payload_size(256 + len(values), encoding)
    expected = first_block + round_block(values, np.iinfo(encoding).max)
    assert decode_blocks(payload, len(expected), encoding).tolist() == expected


def test_bytes_are_the_exponent_and_then_the_integers():
    assert encode_blocks(np.array([1000, -20, 4]), "int8") == bytes([3, 125, 256 - 2, 0])
    assert encode_blocks(np.array([-65_536, 1030]), "int16") == bytes([2, 0, 0xC0, 2, 1])
    assert decode_blocks(bytes([255, 128, 127]), 2, "int8").tolist() == [-(2**63), 127 << 56]


@for_each_encoding
def test_decoded_payload_has_the_totals_mean_and_the_noises_variance(encoding):
    count, sigma = 400_000, 3 * 2**30
    totals = np.random.default_rng(0).integers(-2 * sigma, 2 * sigma, count)
    payload = add_noise(SAMPLERS["auto"], totals.tobytes(), sigma, encoding)
    errors = (decode_blocks(payload, count, encoding) - totals) / sigma
    # Each bound is over seven standard errors, so a run fails by chance with a probability below 1e-10.
    assert abs(errors.mean()) < 0.012 and abs(np.corrcoef(errors, totals)[0, 1]) < 0.012
    assert (errors**2).mean() == pytest.approx(1, abs=0.017)
    assert (errors**4).mean() == pytest.approx(3, abs=0.12)
    assert (abs(errors) < 1).mean() == pytest.approx(0.6827, abs=0.006)


@pytest.mark.parametrize("encoding", ["int8", "int16", "int64"])
@pytest.mark.parametrize("count", [1, 256, 257, 5000])
def test_size_does_not_depend_on_the_totals(encoding, count):
    for total in (0, 2**30, MAX_GRID_TOTAL - 2**30, -MAX_GRID_TOTAL):
        payload = add_noise(SAMPLERS["native"], np.full(count, total).tobytes(), 2**30, encoding)
        assert len(payload) == compute_payload_size(count, encoding)
