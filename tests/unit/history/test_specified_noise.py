"""The product's payloads equal those that an independent reading of docs/protocol.md computes."""

import functools
import hashlib
import itertools
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from egressgate.privacy import gaussian, noise
from tests.history import noise as specified

SEED = hashlib.sha256(b"specified noise").digest()
# The width doubles after 5 * 2^n // 6.
SIGMAS = [1, 2, 3, 4, 7, 853, 854, 5 * 2**32 // 6, 5 * 2**32 // 6 + 1, 44_898_513_397, 2**50]
BLOCK_VALUE_COUNT = specified.NOISE_BLOCK_VALUE_COUNT
# For sigma 1000, by block and proposal index: 24 zero bits, and 20 digits that decide nothing (each result).
FURTHER_WORD_PROPOSALS = [(7592, 370), (551, 45), (2603, 526)]

compute_block_samples = functools.cache(specified.compute_block_samples)


@pytest.fixture(params=[False, True], ids=["library", "vaes"], autouse=True)
def select_kernel(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param and not gaussian.HAS_VAES_KERNEL:
        pytest.skip("this processor lacks AVX-512 or VAES")
    monkeypatch.setattr(gaussian, "HAS_VAES_KERNEL", request.param)


def draw_samples(block_index: int, sigma: int, value_count: int) -> list[int]:
    gaussian.fill_noise_block(SEED, sigma, block_index, output := np.empty(value_count, np.int64))
    return output.tolist()


@pytest.mark.parametrize("sigma", SIGMAS)
def test_samples_are_the_specified_ones(sigma: int) -> None:
    for block_index in (0, 1, 255, 256, 2047):
        assert draw_samples(block_index, sigma, 300) == compute_block_samples(SEED, block_index, sigma, 300)


@pytest.mark.parametrize(("block_index", "proposal_index"), FURTHER_WORD_PROPOSALS)
def test_samples_after_a_proposal_with_further_words_are_the_specified_ones(
    block_index: int, proposal_index: int
) -> None:
    stream = specified.read_stream(SEED, block_index, 0, 12 * (proposal_index + 1))
    with pytest.raises(StopIteration):
        specified.decide_proposal(int.from_bytes(next(stream)[-12:], "little"), iter([]), 1000)
    value_count = proposal_index + 100
    assert draw_samples(block_index, 1000, value_count) == compute_block_samples(
        SEED, block_index, 1000, value_count
    )


def test_payload_is_the_specified_one_for_any_thread_count(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(noise, "generate_seed", lambda: SEED)
    sigma, value_count, generator = 44_898_513_397, BLOCK_VALUE_COUNT + 300, random.Random(1)
    totals = [generator.randrange(-(2**50), 2**50) >> index // 256 % 50 for index in range(value_count)]
    samples = compute_block_samples(SEED, 0, sigma, BLOCK_VALUE_COUNT)
    samples = samples + compute_block_samples(SEED, 1, sigma, 300)
    values = [sum(pair) for pair in zip(totals, samples, strict=True)]
    data = struct.pack(f"<{value_count}q", *totals)
    blocks = [data[8 * BLOCK_VALUE_COUNT :], data[: 8 * BLOCK_VALUE_COUNT]]
    for encoding, thread_count in itertools.product(("int8", "int16", "int64"), (1, 2)):
        payload = noise.NoisedPayload(noise.create_seeded_source, value_count, sigma, encoding)
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(payload.add_block, [1, 0], blocks))
        assert payload.get_content() == specified.encode_payload(values, encoding)


def test_concurrent_threads_draw_the_blocks_of_one_thread() -> None:
    draw_block = functools.partial(draw_samples, sigma=1000, value_count=BLOCK_VALUE_COUNT)
    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(draw_block, range(32))) == list(map(draw_block, range(32)))
