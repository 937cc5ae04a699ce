"""The seeded sampler: an exact discrete Gaussian, by rejection from a geometric staircase.

A noise block is a function of a secret seed, sigma and its index, which docs/protocol.md specifies.

A proposal has a sign, a block index k with probability 2^-(k + 1), and a uniform offset in that block. Its
value x is accepted with probability 2^k exp(-x^2 / (2 sigma^2) - log_bound), so 2^k cancels.
`decide_proposal` defines that exactly. `_sampler.c` reaches the same decisions faster, and leaves three in a
million undecided. journal/native-sampler.md has the proof.
"""

import os
import struct
from collections.abc import Callable
from dataclasses import dataclass
from decimal import ROUND_CEILING, ROUND_FLOOR, Context
from fractions import Fraction
from functools import lru_cache
from math import ceil, isqrt

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext
from cryptography.hazmat.primitives.ciphers.algorithms import AES256
from cryptography.hazmat.primitives.ciphers.modes import CTR
from numpy.typing import NDArray

from egressgate.privacy._sampler import HAS_VAES_KERNEL, select_keystream_samples, select_samples

SEED_SIZE_BYTES = 32
NOISE_BLOCK_VALUE_COUNT = 65_536
MAX_SIGMA = 2**50
MAX_SIGMA_MULTIPLE = 4096  # The mass beyond it is below exp(-8,000,000), and a sample stays below 2^62.
PROPOSAL_SIZE_BYTES = 12
# The fields of a proposal, as a little-endian integer. Its offset starts at bit 0.
SIGN_SHIFT = 51
UNIFORM_SHIFT, UNIFORM_BIT_COUNT = 52, 20
GEOMETRIC_SHIFT, GEOMETRIC_BIT_COUNT = 72, 24

_MAX_BATCH_PROPOSAL_COUNT = 16_384
_COUNTER_BLOCK = struct.Struct(">IIQ")  # The noise block's index, the stream's index, and the counter.
_LN_2_UPPER_BOUND = Fraction(694, 1000)
_LOG2_E = 1 / Fraction(Context(prec=30).ln(2))  # Only for the fast path's estimate.

DrawWord = Callable[[], int]  # Returns 64 uniform bits.


@dataclass(frozen=True, slots=True)
class ProposalDistribution:
    sigma: int
    offset_bit_count: int  # A block has 2^offset_bit_count values: over 0.6 sigma, and at most 1.2 sigma.
    log_bound: Fraction  # Keeps every acceptance probability at or below 1.
    scale: int  # 2^31 sqrt(log2(e) / 2) times the block's size in sigmas.
    bias: int  # 2^22 (1 + log2(e) log_bound).


@lru_cache(maxsize=1024)
def build_distribution(sigma: int) -> ProposalDistribution:
    if not 1 <= sigma <= MAX_SIGMA:
        raise ValueError(f"sigma must be between 1 and 2^50, not {sigma}")
    offset_bit_count = (6 * sigma // 5).bit_length() - 1
    curvature = Fraction(4**offset_bit_count, 2 * sigma**2)
    # `curvature` exceeds 0.18, so this parabola decreases from index 2.
    log_bound = max(index * _LN_2_UPPER_BOUND - index**2 * curvature for index in range(3))
    scale, bias = isqrt(int(2**62 * _LOG2_E * curvature)), ceil(2**22 * (1 + _LOG2_E * log_bound))
    return ProposalDistribution(sigma, offset_bit_count, log_bound, scale, bias)


def generate_seed() -> bytes:
    """Raises OSError if the system's random source fails. Threads and forked processes share no state."""
    seed = os.urandom(SEED_SIZE_BYTES)
    if seed[:16] == seed[16:]:
        raise OSError("the system's random source is not uniform: it repeated 16 bytes")
    return seed


def fill_noise_block(seed: bytes, sigma: int, noise_block_index: int, output: NDArray[np.int64]) -> None:
    """Overwrite `output` with the first samples of a noise block."""
    if output.dtype != np.int64:
        raise ValueError(f"an output of type {output.dtype} is not an int64 array")
    distribution, index = build_distribution(sigma), 0
    parameters = distribution.offset_bit_count, distribution.scale, distribution.bias
    select = select_keystream_samples if HAS_VAES_KERNEL else _select_with_library_cipher
    while len(output):
        index, sample_count = select(seed, noise_block_index, index, output, *parameters)
        if len(output := output[sample_count:]):
            if (sample := _decide_exactly(distribution, seed, noise_block_index, index)) is not None:
                output[0], output = sample, output[1:]
            index += 1


def _open_stream(seed: bytes, noise_block_index: int, stream_index: int, offset: int = 0) -> CipherContext:
    counter, skipped_size_bytes = divmod(offset, _COUNTER_BLOCK.size)
    stream = Cipher(
        AES256(seed), CTR(_COUNTER_BLOCK.pack(noise_block_index, stream_index, counter))
    ).encryptor()
    stream.update(bytes(skipped_size_bytes))
    return stream


def _select_with_library_cipher(
    seed: bytes, noise_block_index: int, start: int, output: NDArray[np.int64], *parameters: int
) -> tuple[int, int]:
    """`select_keystream_samples` for any processor."""
    stream = _open_stream(seed, noise_block_index, 0, start * PROPOSAL_SIZE_BYTES)
    batch_count = min(2 * len(output), _MAX_BATCH_PROPOSAL_COUNT)
    zeros = bytes(batch_count * PROPOSAL_SIZE_BYTES)
    proposals, decided_count, sample_count = memoryview(bytearray(zeros)), batch_count, 0
    while decided_count == batch_count and sample_count < len(output):
        stream.update_into(zeros, proposals)
        decided_count, accepted_count = select_samples(proposals, output[sample_count:], *parameters)
        start, sample_count = start + decided_count, sample_count + accepted_count
    proposals[:] = zeros
    return start, sample_count


def _decide_exactly(
    distribution: ProposalDistribution, seed: bytes, noise_block_index: int, index: int
) -> int | None:
    """Each proposal has its own stream of further bits, so no result depends on which are undecided."""
    proposals = _open_stream(seed, noise_block_index, 0, index * PROPOSAL_SIZE_BYTES)
    proposal = int.from_bytes(proposals.update(bytes(PROPOSAL_SIZE_BYTES)), "little")
    extension = _open_stream(seed, noise_block_index, index + 1)
    return decide_proposal(distribution, proposal, lambda: int.from_bytes(extension.update(bytes(8))))


def decide_proposal(distribution: ProposalDistribution, proposal: int, draw_word: DrawWord) -> int | None:
    """Return the proposal's value, or None if it is rejected. `draw_word` extends its unbounded fields."""
    sigma, block_size = distribution.sigma, 1 << distribution.offset_bit_count
    magnitude_limit = MAX_SIGMA_MULTIPLE * sigma
    block_index, bits, bit_count = 0, proposal >> GEOMETRIC_SHIFT, GEOMETRIC_BIT_COUNT
    while bits == 0:
        block_index, bits, bit_count = block_index + bit_count, draw_word(), 64
        if block_index * block_size >= magnitude_limit:
            return None
    block_index += (bits & -bits).bit_length() - 1
    position = block_index * block_size + proposal % block_size
    value = -position - 1 if proposal >> SIGN_SHIFT & 1 else position  # So 0 has only one proposal.
    if abs(value) >= magnitude_limit:
        return None
    exponent = -Fraction(value**2, 2 * sigma**2) - distribution.log_bound
    uniform = (proposal >> UNIFORM_SHIFT) % (1 << UNIFORM_BIT_COUNT)
    return value if _is_below_exp(uniform, UNIFORM_BIT_COUNT + block_index, exponent, draw_word) else None


def _is_below_exp(prefix: int, bit_count: int, exponent: Fraction, draw_word: DrawWord) -> bool:
    """Compare a uniform real in [prefix, prefix + 1) / 2^bit_count with exp(exponent).

    A further iteration has a probability below 2^-62.
    """
    while True:
        lower, upper = _bound_exp(exponent, digit_count=prefix.bit_length() + 20)
        if Fraction(prefix + 1, 1 << bit_count) <= lower:
            return True
        if Fraction(prefix, 1 << bit_count) >= upper:
            return False
        prefix, bit_count = prefix << 64 | draw_word(), bit_count + 64


def _bound_exp(exponent: Fraction, digit_count: int) -> tuple[Fraction, Fraction]:
    """`Context.exp` is correctly rounded, so the adjacent values enclose the exact one."""
    down, up = (Context(digit_count, rounding, Emin=-(10**8)) for rounding in (ROUND_FLOOR, ROUND_CEILING))
    lower = down.next_minus(down.exp(down.divide(exponent.numerator, exponent.denominator)))
    upper = up.next_plus(up.exp(up.divide(exponent.numerator, exponent.denominator)))
    return Fraction(lower), Fraction(upper)
