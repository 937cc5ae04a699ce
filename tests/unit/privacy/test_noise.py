"""The distribution and independence of noise. It has no seed, so each bound fails by chance below 1e-9."""

import math
import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest
from numpy.typing import NDArray

from egressgate.errors import InputError
from egressgate.privacy import noise as noise_module
from egressgate.privacy.accounting import MAX_GRID_TOTAL
from egressgate.privacy.block_encoding import encode_blocks
from egressgate.privacy.gaussian import NOISE_BLOCK_VALUE_COUNT
from egressgate.privacy.noise import (
    MAX_GRID_SIGMA,
    MAX_NARROW_VALUE_COUNT,
    SAMPLERS,
    Noise,
    NoisedPayload,
    add_noise,
)
from egressgate.privacy.payload import decode_grid_values, encode_grid_values

SIGMAS = [1, 2, 3, 40, 1000, 2**16, 45_000_000, 2**31 - 1, 2**32 + 1, 45 * 10**9, 2**43, MAX_GRID_SIGMA]

for_each_sampler = pytest.mark.parametrize("sampler_name", SAMPLERS)


def draw_values(sampler_name: str, value_count: int, sigma: int) -> Noise:
    return np.frombuffer(add_noise(SAMPLERS[sampler_name], bytes(8 * value_count), sigma), np.int64)


def draw_payload(sampler_name: str) -> bytes:
    return add_noise(SAMPLERS[sampler_name], bytes(64), 10**9)


def list_bin_edges(sigma: int, sigma_count: int) -> list[int]:
    """Return the least value of each bin but the first. A bin is an eighth of sigma wide, or one value."""
    indexes = range(-8 * sigma_count + 1, 8 * sigma_count + 1)
    return sorted({max(index * sigma // 8, 1 - sigma_count * sigma) for index in indexes})


def count_by_bin(values: Noise, edges: list[int]) -> NDArray[np.int64]:
    return np.bincount(np.searchsorted(edges, values, side="right"), minlength=len(edges) + 1)


def compute_bin_probabilities(sigma: int, edges: list[int]) -> NDArray[np.float64]:
    if sigma <= 2**16:
        support = np.arange(-10 * sigma, 10 * sigma + 1)
        weights = np.exp(-(support**2) / (2 * sigma**2))
        return np.bincount(np.searchsorted(edges, support, side="right"), weights) / weights.sum()
    # The midpoint rule's error is below 1 / sigma^2, which float64 cannot resolve here.
    bounds = [-math.inf, *((edge - 0.5) / (sigma * math.sqrt(2)) for edge in edges), math.inf]
    return np.array([(math.erf(high) - math.erf(low)) / 2 for low, high in pairwise(bounds)])


def check_chi_square(terms: NDArray[np.float64]) -> None:
    degrees = len(terms) - 1
    # The Laurent-Massart tail bound, at probability exp(-22).
    assert terms.sum() < degrees + 2 * math.sqrt(22 * degrees) + 44


@for_each_sampler
@pytest.mark.parametrize("sigma", [1, 3, 40])
def test_each_payload_value_has_its_exact_probability(sampler_name: str, sigma: int) -> None:
    payload = add_noise(SAMPLERS[sampler_name], bytes(8 * 30_000), sigma)
    edges = list(range(1 - 3 * sigma, 3 * sigma + 1))
    expected = 30_000 * compute_bin_probabilities(sigma, edges)
    check_chi_square((count_by_bin(np.array(decode_grid_values(payload)), edges) - expected) ** 2 / expected)


@pytest.mark.parametrize("sigma", SIGMAS)
def test_samplers_match_the_exact_probabilities_and_each_other(sigma: int) -> None:
    edges = list_bin_edges(sigma, 3)
    probabilities = compute_bin_probabilities(sigma, edges)
    opendp = count_by_bin(draw_values("opendp", 30_000, sigma), edges)
    native = count_by_bin(draw_values("native", 30_000, sigma), edges)
    for observed in (opendp, native):
        check_chi_square((observed - 30_000 * probabilities) ** 2 / (30_000 * probabilities))
    check_chi_square((opendp - native) ** 2 / (opendp + native))


@pytest.mark.parametrize("sigma", SIGMAS)
def test_native_sampler_matches_the_exact_tails_and_has_uniform_residues(sigma: int) -> None:
    values, edges = draw_values("native", 2_000_000, sigma), list_bin_edges(sigma, 4)
    expected = len(values) * compute_bin_probabilities(sigma, edges)
    check_chi_square((count_by_bin(values, edges) - expected) ** 2 / expected)
    assert abs(np.corrcoef(values[1:], values[:-1])[0, 1]) < 6.5 / math.sqrt(len(values))
    # A defect in any byte of a wide uniform draw would leave gaps that the bins are too wide to show.
    for shift in range(0, sigma.bit_length() - 8, 8):
        observed = np.bincount(values >> shift & 255, minlength=256)
        check_chi_square((observed - len(values) / 256) ** 2 / (len(values) / 256))


@for_each_sampler
def test_every_coordinate_of_every_payload_gets_its_own_total_and_sigma(sampler_name: str) -> None:
    cases = [([10**12, -(10**12)], 1000), ([5 * 10**15], 10**9), ([0, 7 * 10**9, 0], 1000)]
    for values, sigma in cases:
        payloads = [add_noise(SAMPLERS[sampler_name], encode_grid_values(values), sigma) for _ in range(1000)]
        noise = np.array([decode_grid_values(payload) for payload in payloads]) - values
        assert np.abs(noise.mean(axis=0)).max() < 0.25 * sigma
        assert np.abs(noise.std(axis=0) / sigma - 1).max() < 0.17


@for_each_sampler
def test_long_vector_keeps_its_order_and_gets_independent_noise_in_every_chunk(sampler_name: str) -> None:
    totals, sigma = [index * 10**12 for index in range(70_003)], 10**9
    payload = add_noise(SAMPLERS[sampler_name], encode_grid_values(totals), sigma)
    noise = np.array(decode_grid_values(payload)) - totals
    assert np.abs(noise).max() < 9 * sigma
    assert all(abs(chunk.std() / sigma - 1) < 0.17 for chunk in np.array_split(noise, 40))
    assert len(set(noise.tolist())) > len(totals) - 20  # About 0.7 collisions are expected.


@pytest.mark.parametrize("encoding", ["int8", "int16", "int64"])
def test_payload_does_not_depend_on_the_order_or_the_threads_of_its_blocks(encoding: str) -> None:
    value_count, source = 5 * NOISE_BLOCK_VALUE_COUNT + 257, SAMPLERS["native"](0, 10**9)
    totals, noise = np.arange(value_count) * 10**5, np.empty(value_count, np.int64)
    slices = [
        slice(start, start + NOISE_BLOCK_VALUE_COUNT)
        for start in range(0, value_count, NOISE_BLOCK_VALUE_COUNT)
    ]
    for index, values in enumerate(slices):
        source(index, noise[values])
    payload = NoisedPayload(lambda *_: source, value_count, 10**9, encoding)
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                lambda index: payload.add_block(index, totals[slices[index]].tobytes()), [5, 2, 0, 4, 1, 3]
            )
        )
    sums = totals + noise
    assert payload.get_content() == (sums.tobytes() if encoding == "int64" else encode_blocks(sums, encoding))


def test_automatic_sampler_chooses_by_each_payloads_size(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("create_opendp_source", "create_seeded_source"):
        monkeypatch.setattr(noise_module, name, lambda *_, name=name: name)
    assert SAMPLERS["auto"](MAX_NARROW_VALUE_COUNT, 5) == "create_opendp_source"
    assert SAMPLERS["auto"](MAX_NARROW_VALUE_COUNT + 1, 5) == "create_seeded_source"


@for_each_sampler
def test_forked_processes_draw_different_noise(sampler_name: str) -> None:
    draw_payload(sampler_name)  # The children inherit a generator that is already in use.
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        payloads = [*pool.map(draw_payload, [sampler_name] * 4, chunksize=1), draw_payload(sampler_name)]
    assert len(set(payloads)) == 5


@for_each_sampler
def test_threads_draw_different_noise(sampler_name: str) -> None:
    with ThreadPoolExecutor(4) as executor:
        assert len(set(executor.map(draw_payload, [sampler_name] * 200))) == 200


def test_native_sampler_releases_the_gil() -> None:
    def observe_partial_output() -> bool:
        output = np.zeros(1_000_000, np.int64)
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(SAMPLERS["native"](len(output), MAX_GRID_SIGMA), 0, output)
            while output[0] == 0 and not future.done():
                pass
            return bool(output[0] != 0 and output[-1] == 0)

    assert any(observe_partial_output() for _ in range(50))


@for_each_sampler
def test_largest_totals_do_not_wrap_under_the_largest_sigma(sampler_name: str) -> None:
    totals = [MAX_GRID_TOTAL, -MAX_GRID_TOTAL]
    payload = add_noise(SAMPLERS[sampler_name], encode_grid_values(totals), MAX_GRID_SIGMA)
    noised = decode_grid_values(payload)
    assert all(abs(value - total) < 10 * MAX_GRID_SIGMA for value, total in zip(noised, totals, strict=True))


def test_draw_is_overwritten_and_cannot_be_added_twice() -> None:
    draws: list[Noise] = []

    def fill_block(_index: int, output: Noise) -> None:
        output[:] = 7
        draws.append(output)

    payload = NoisedPayload(lambda *_: fill_block, 2, 1000, "int64")
    payload.add_block(0, encode_grid_values([10**9, 10**10]))
    assert tuple(draws[0]) == decode_grid_values(payload.get_content()) == (10**9 + 7, 10**10 + 7)
    with pytest.raises(ValueError, match="no unused noise block 0"):
        payload.add_block(0, bytes(16))


def test_payload_with_a_missing_or_rejected_block_has_no_content() -> None:
    payload = NoisedPayload(SAMPLERS["native"], NOISE_BLOCK_VALUE_COUNT + 1, 1000, "int8")
    payload.add_block(0, bytes(8 * NOISE_BLOCK_VALUE_COUNT))
    with pytest.raises(InputError, match="a total exceeds"):
        payload.add_block(1, encode_grid_values([MAX_GRID_TOTAL + 1]))
    with pytest.raises(ValueError, match="no unused noise block 1"):
        payload.add_block(1, bytes(8))
    with pytest.raises(ValueError, match="only 1 of 2 blocks"):
        payload.get_content()


@for_each_sampler
@pytest.mark.parametrize(
    ("totals", "sigma"),
    [
        (encode_grid_values([MAX_GRID_TOTAL + 1]), 5),
        (encode_grid_values([-MAX_GRID_TOTAL - 1]), 5),
        (encode_grid_values([-(2**63)]), 5),
        (b"", 5),
        (bytes(9), 5),
        (bytes(8), 0),
        (bytes(8), MAX_GRID_SIGMA + 1),
    ],
)
def test_invalid_totals_or_sigma_are_rejected(sampler_name: str, totals: bytes, sigma: int) -> None:
    with pytest.raises(InputError):
        add_noise(SAMPLERS[sampler_name], totals, sigma)
