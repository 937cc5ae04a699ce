"""The native sampler's decisions against exact probabilities. `test_noise.py` has the statistics.

The tests choose the proposals, so they reach executions that statistics cannot: up to 100 sigma from zero,
and comparisons that the 212th binary digit decides.
"""

import ctypes
import decimal
import hashlib
import itertools
import math
import os
import random
import shlex
import subprocess
import sysconfig
from collections.abc import Iterable, Iterator
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.algorithms import AES256
from cryptography.hazmat.primitives.ciphers.modes import ECB

from egressgate.privacy import gaussian
from egressgate.privacy._sampler import HAS_VAES_KERNEL, select_samples
from egressgate.privacy.gaussian import (
    DrawWord,
    ProposalDistribution,
    build_distribution,
    decide_proposal,
    fill_noise_block,
    generate_seed,
)
from egressgate.privacy.noise import MAX_GRID_SIGMA

SOURCE_FILE = Path(__file__).parents[3] / "src/egressgate/privacy/_sampler.c"
ESTIMATES_SOURCE = f"""
#include "{SOURCE_FILE}"
void estimate_powers(uint32_t *values, int count) {{
    for (int index = 0; index < count; index++) values[index] = estimate_power(values[index]);
}}
void estimate_probabilities(uint32_t *values, int count, int block_index, unsigned scale, unsigned bias) {{
    for (int index = 0; index < count; index++)
        values[index] = estimate_probability((Parameters){{0, scale, bias}}, block_index, values[index]);
}}
void decide_scalar(Parameters *parameters, char *data, int count, uint64_t *values, uint32_t *decisions) {{
    decide_group(*parameters, data, count, values, decisions);
}}
#ifdef VAES_TARGET
VAES_TARGET
void decide_vaes(Parameters *parameters, char *data, int count, uint64_t *values, uint32_t *decisions) {{
    for (int start = 0; start < count; start += LANE_COUNT) {{
        Vector words[3];
        memcpy(words, data + start * PROPOSAL_SIZE_BYTES, sizeof words);
        GroupDecisions group = decide_lanes(*parameters, words);
        memcpy(values + start, group.values, sizeof group.values);
        for (int lane = 0; lane < LANE_COUNT; lane++)
            decisions[start + lane] = (group.undecided_mask >> lane & 1) * UNDECIDED |
                                      (group.accepted_mask >> lane & 1) * ACCEPTED;
    }}
}}
#endif
"""
SEED = bytes(range(32))
# The block size doubles between the last two, so they have the extreme ratios of block size to sigma.
SIGMAS = [1, 2, 3, 5, 12, 1000, 2**31 + 1, 2**32, 2**32 + 1, 44_898_513_397, 2**49 + 1, MAX_GRID_SIGMA]
SIGMAS += [2**50 - 1, 2**50, 5 * 2**40 // 6, 5 * 2**40 // 6 + 1]


def get_block_size(sigma: int) -> int:
    return 1 << build_distribution(sigma).offset_bit_count


def locate_value(sigma: int, value: int) -> tuple[int, int]:
    """Return the block index and the offset of the only proposal of `value`."""
    return divmod(value if value >= 0 else -value - 1, get_block_size(sigma))


def compute_threshold(sigma: int, value: int, bit_count: int) -> int:
    """Return the greatest integer below 2^bit_count times the acceptance probability, by Taylor's series."""
    exponent = Fraction(value**2, 2 * sigma**2) + build_distribution(sigma).log_bound
    total, term, index = 0, 1 << 400, 0
    while term:
        total, index = total + term, index + 1
        term = term * exponent.numerator // (exponent.denominator * index)
    return ((1 << 400 + bit_count + locate_value(sigma, value)[0]) - 1) // total


def encode_proposal(sigma: int, value: int, uniform: int, generator: random.Random) -> tuple[int, list[int]]:
    """Return a proposal with random unused bits, and the further words that its block index needs."""
    block_index, offset = locate_value(sigma, value)
    offset += generator.getrandbits(51) & -get_block_size(sigma)
    geometric = (2 * generator.getrandbits(64) + 1) << block_index
    proposal = offset | (value < 0) << 51 | uniform << 52 | geometric % 2**24 << 72
    return proposal, [(geometric >> shift) % 2**64 for shift in range(24, block_index + 1, 64)]


def write_samples(
    distribution: ProposalDistribution, proposals: memoryview, output: np.ndarray, draw_word: DrawWord
) -> int:
    """Like `fill_noise_block`, for chosen proposals and further words. Return the number of samples."""
    parameters, sample_count = (distribution.offset_bit_count, distribution.scale, distribution.bias), 0
    while True:
        decided_count, accepted_count = select_samples(proposals, output[sample_count:], *parameters)
        proposals, sample_count = proposals[12 * decided_count :], sample_count + accepted_count
        if not proposals or sample_count == len(output):
            return sample_count
        sample = decide_proposal(distribution, int.from_bytes(proposals[:12], "little"), draw_word)
        proposals = proposals[12:]
        if sample is not None:
            output[sample_count] = sample
            sample_count += 1


def run_proposals(sigma: int, proposals: list[int], words: Iterable[int], max_sample_count: int) -> list[int]:
    data = memoryview(b"".join(each.to_bytes(12, "little") for each in proposals))
    output = np.zeros(max_sample_count, np.int64)
    return list(output[: write_samples(build_distribution(sigma), data, output, iter(words).__next__)])


@pytest.fixture(scope="module")
def estimates(tmp_path_factory: pytest.TempPathFactory) -> ctypes.CDLL:
    library = tmp_path_factory.mktemp("sampler") / "estimates.so"
    options = ["-O1", "-shared", "-fPIC", "-fsanitize=undefined", "-fsanitize-undefined-trap-on-error"]
    command = [*shlex.split(sysconfig.get_config_var("CC")), *options, "-I", sysconfig.get_path("include")]
    subprocess.run([*command, "-o", library, "-xc", "-"], input=ESTIMATES_SOURCE, text=True, check=True)
    return ctypes.CDLL(library)


def test_power_estimate_is_within_its_bound_for_every_input(estimates: ctypes.CDLL) -> None:
    values = np.arange(2**22, dtype=np.uint32) << 10
    expected = np.exp2(30 - values / 2**32)
    estimates.estimate_powers(values.ctypes, len(values))
    assert np.abs(values - expected).max() < 2**7


def test_probability_is_at_most_1_and_its_estimate_is_within_its_bound(estimates: ctypes.CDLL) -> None:
    generator = np.random.default_rng(1)
    for sigma in [*SIGMAS, *range(1, 50), *generator.integers(2**39, 2**40, 100).tolist()]:
        distribution = build_distribution(sigma)
        offsets = np.append(generator.integers(0, 2**27, 1000), [0, 2**27])
        for block_index in range(24):
            blocks_q27 = block_index * 2**27 + offsets
            values = blocks_q27.astype(np.uint32)
            estimates.estimate_probabilities(
                values.ctypes, len(values), block_index, distribution.scale, distribution.bias
            )
            for truncation in (0, 1):  # The ends of the interval of magnitudes that `blocks_q27` represents.
                sigmas = (blocks_q27 + truncation) / 2**27 * get_block_size(sigma) / sigma
                expected = 2**block_index * np.exp(-(sigmas**2) / 2 - float(distribution.log_bound))
                assert expected.max() <= 1
                assert np.abs(values - 2**29 * expected).max() < 2**8


@pytest.mark.parametrize("sigma", [1, 2, 3, 5, 12])
def test_each_value_has_its_exact_probability_over_all_proposals(sigma: int) -> None:
    distribution, generator = build_distribution(sigma), random.Random(1)
    uniforms, output = np.arange(2**20, dtype=np.uint32), np.empty(2**20, np.int64)
    proposals = np.empty((2**20, 3), np.uint32)
    for value in range(-6 * sigma, 6 * sigma + 1):
        low, middle, high = np.frombuffer(
            encode_proposal(sigma, value, 0, generator)[0].to_bytes(12, "little"), np.uint32
        )
        proposals[:, 0], proposals[:, 1], proposals[:, 2] = (
            low,
            middle | uniforms << 20,
            high | uniforms >> 12,
        )
        # Further digits of 0 accept the one proposal that the threshold's interval contains.
        accepted_count = write_samples(distribution, proposals.data.cast("B"), output, lambda: 0)
        assert accepted_count == compute_threshold(sigma, value, 20) + 1
        assert (output[:accepted_count] == value).all()
        unit_weight = math.exp(distribution.log_bound) / 2 ** (20 + locate_value(sigma, value)[0])
        assert 0 <= accepted_count * unit_weight - math.exp(-(value**2) / (2 * sigma**2)) < unit_weight


@pytest.mark.parametrize("sigma", SIGMAS)
def test_proposals_at_both_sides_of_the_exact_threshold_are_decided_in_order(sigma: int) -> None:
    generator, block_size = random.Random(sigma), get_block_size(sigma)
    proposals, all_words, expected = [], [], []
    for block_index in [*range(6)] * 100 + [*range(27)] * 10 + [87, 88, 89, 160] * 2:
        position = block_index * block_size + generator.choice(
            [0, block_size - 1, generator.randrange(block_size)]
        )
        value, word_count = generator.choice([position, -position - 1]), generator.choice([0, 0, 0, 1, 2, 3])
        threshold = compute_threshold(sigma, value, bit_count := 20 + 64 * word_count)
        distance = generator.choice([1, 1, 2, 3, generator.randrange(1, 2**20)])
        uniform = (threshold + generator.choice([-1, 1]) * distance) % 2**bit_count
        proposal, words = encode_proposal(sigma, value, uniform >> 64 * word_count, generator)
        # A word is read only if all the digits before it equal the threshold's.
        shifts = range(64 * word_count, 0, -64)
        words += [
            (uniform >> shift - 64) % 2**64 for shift in shifts if uniform >> shift == threshold >> shift
        ]
        decision = decide_proposal(build_distribution(sigma), proposal, iter(words).__next__)
        assert decision == (value if uniform < threshold else None)
        proposals.append(proposal)
        all_words += words
        expected += [value] * (uniform < threshold)
    assert run_proposals(sigma, proposals, all_words, len(proposals)) == expected
    for max_sample_count in range(12):
        assert run_proposals(sigma, proposals, all_words, max_sample_count) == expected[:max_sample_count]


@pytest.mark.parametrize("multiple", [4096, -4096, 5000])
def test_value_beyond_the_largest_multiple_of_sigma_is_rejected(multiple: int) -> None:
    proposal, words = encode_proposal(2**50, multiple * 2**50, 0, random.Random(1))
    assert run_proposals(2**50, [proposal], words, 1) == []


@pytest.fixture(params=[False, True], ids=["library", "vaes"])
def each_kernel(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param and not HAS_VAES_KERNEL:
        pytest.skip("this processor lacks AVX-512 or VAES")
    monkeypatch.setattr(gaussian, "HAS_VAES_KERNEL", request.param)


def draw_block(sigma: int, noise_block_index: int, value_count: int = 65_536) -> np.ndarray:
    fill_noise_block(SEED, sigma, noise_block_index, output := np.empty(value_count, np.int64))
    return output


def read_stream(noise_block_index: int, stream_index: int, size_bytes: int) -> bytes:
    prefix = noise_block_index.to_bytes(4) + stream_index.to_bytes(4)
    counters = b"".join(prefix + counter.to_bytes(8) for counter in range(size_bytes // 16))
    return Cipher(AES256(SEED), ECB()).encryptor().update(counters)


def iterate_specified_samples(sigma: int, noise_block_index: int) -> Iterator[tuple[int, bool]]:
    """Follow docs/protocol.md without any code of the product. The flag marks a use of the further words."""
    width = 2 ** ((6 * sigma // 5).bit_length() - 1)
    bound = max(Fraction(694, 1000) * step - Fraction((step * width) ** 2, 2 * sigma**2) for step in range(3))
    proposals = read_stream(noise_block_index, 0, 12 * 140_000)
    for index in range(140_000):
        proposal = int.from_bytes(proposals[12 * index : 12 * index + 12], "little")
        step = ((proposal >> 72) & -(proposal >> 72)).bit_length() - 1
        position, uniform = step * width + proposal % width, (proposal >> 52) % 2**20
        value = -position - 1 if proposal >> 51 & 1 else position
        exponent = -Fraction(value**2, 2 * sigma**2) - bound
        threshold = 2 ** (20 + step) * math.exp(exponent)
        if is_close := -0.001 < threshold - uniform < 1.001:
            with decimal.localcontext(prec=60):
                threshold = (
                    2 ** (20 + step) * (decimal.Decimal(exponent.numerator) / exponent.denominator).exp()
                )
            uniform += Fraction(int.from_bytes(read_stream(noise_block_index, index + 1, 16)), 2**128)
        if uniform < threshold:
            yield value, is_close


@pytest.mark.usefixtures("each_kernel")
@pytest.mark.parametrize(("sigma", "noise_block_index"), [(1, 19), (44_898_513_397, 3), (2**50, 20)])
def test_noise_block_is_the_specified_function_of_its_seed(sigma: int, noise_block_index: int) -> None:
    samples = itertools.islice(iterate_specified_samples(sigma, noise_block_index), 65_536)
    expected, close_flags = zip(*samples, strict=True)
    assert draw_block(sigma, noise_block_index).tolist() == list(expected)
    close_index = close_flags.index(True)
    for value_count in (*range(1, 40), close_index, close_index + 1, close_index + 2):
        assert draw_block(sigma, noise_block_index, value_count).tolist() == list(expected[:value_count])


@pytest.mark.usefixtures("each_kernel")
def test_noise_never_changes_between_versions() -> None:
    """A customer replays old releases. docs/protocol.md has the first assertion's values."""
    assert draw_block(1000, 1, 4).tolist() == [669, 1400, 524, -271]
    digest = hashlib.sha256()
    for sigma, noise_block_index in itertools.product(SIGMAS, (*range(8), 2047)):
        digest.update(draw_block(sigma, noise_block_index))
    assert digest.hexdigest() == "1042fed9eb23dd1dc2b4ce20e350f966f1610ba8a2d17b21f7869ce583b7a609"


def decide_rare_proposals(decide, sigma: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return proposals that depend only on `sigma`, with the values and decisions of `decide`."""
    distribution, generator = build_distribution(sigma), np.random.default_rng(sigma)
    parameters = np.array([distribution.offset_bit_count, distribution.scale, distribution.bias], np.uint32)
    proposals = generator.integers(0, 2**32, (2**18, 3), np.uint32)
    # Each block index is equally frequent, and so is each magnitude of the uniform value.
    geometric = (proposals[:, 2] >> 8 | 1) << generator.integers(0, 25, len(proposals), np.uint32)
    uniform = proposals[:, 0] >> 12 >> generator.integers(0, 21, len(proposals), np.uint32)
    proposals[:, 1], proposals[:, 2] = proposals[:, 1] % 2**20 | uniform << 20, geometric << 8 | uniform >> 12
    values, decisions = np.empty(len(proposals), np.int64), np.empty(len(proposals), np.uint32)
    decide(parameters.ctypes, proposals.ctypes, len(proposals), values.ctypes, decisions.ctypes)
    return proposals, values, decisions


@pytest.mark.skipif(not HAS_VAES_KERNEL, reason="this processor lacks AVX-512 or VAES")
@pytest.mark.parametrize("sigma", SIGMAS)
def test_both_kernels_decide_rare_proposals_alike(estimates: ctypes.CDLL, sigma: int) -> None:
    results = [
        np.stack(decide_rare_proposals(decide, sigma)[1:])
        for decide in (estimates.decide_scalar, estimates.decide_vaes)
    ]
    assert np.array_equal(*results) and set(results[0][1]) == {0, 1, 2, 3}


@pytest.mark.parametrize("sigma", SIGMAS)
def test_selection_follows_the_scalar_decisions_of_rare_proposals(estimates: ctypes.CDLL, sigma: int) -> None:
    """With AVX2, another kernel selects from each group of eight decided proposals."""
    distribution = build_distribution(sigma)
    parameters = distribution.offset_bit_count, distribution.scale, distribution.bias
    proposals, values, decisions = decide_rare_proposals(estimates.decide_scalar, sigma)
    decided, expected, output = proposals[decisions < 2], values[decisions == 1], np.empty_like(values)
    assert select_samples(decided.data.cast("B"), output, *parameters) == (len(decided), len(expected))
    assert np.array_equal(output[: len(expected)], expected)
    for index, undecided in enumerate(proposals[decisions >= 2][:2000]):
        group = decided[:16].copy()
        group[index % 16] = undecided
        assert select_samples(group.data.cast("B"), output, *parameters)[0] == index % 16


@pytest.mark.parametrize(
    ("byte", "message"),
    [(None, "Input/output error"), (b"\xff", "is not uniform"), (b"\0", "is not uniform")],
)
def test_failing_or_stuck_random_source_raises(
    monkeypatch: pytest.MonkeyPatch, byte: bytes | None, message: str
) -> None:
    def read_random_bytes(size_bytes: int) -> bytes:
        if byte is None:
            raise OSError(message)
        return byte * size_bytes

    monkeypatch.setattr(os, "urandom", read_random_bytes)
    with pytest.raises(OSError, match=message):
        generate_seed()


@pytest.mark.parametrize("sigma", [0, -1, 2**50 + 1])
def test_invalid_sigma_is_rejected(sigma: int) -> None:
    with pytest.raises(ValueError, match="sigma must be"):
        draw_block(sigma, 0)


def test_invalid_output_or_offset_bit_count_is_rejected() -> None:
    with pytest.raises(ValueError, match="not an int64 array"):
        fill_noise_block(SEED, 1, 0, np.zeros(7, np.uint8))
    with pytest.raises(ValueError, match="offset_bit_count must be"):
        select_samples(memoryview(bytes(12)), np.zeros(1, np.int64), 51, 0, 0)
