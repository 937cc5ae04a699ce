"""The seeded sampler and the payload encodings, as docs/protocol.md defines them."""

import decimal
import functools
import itertools
import struct
from collections.abc import Iterator, Sequence
from fractions import Fraction

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from tests.history.plans import BLOCK_VALUE_COUNT, INTEGER_FORMATS

NOISE_BLOCK_VALUE_COUNT = 65_536
DECIMAL_CONTEXT = decimal.Context(prec=60, Emin=decimal.MIN_EMIN)


def read_stream(seed: bytes, block_index: int, stream_index: int, item_size_bytes: int) -> Iterator[bytes]:
    counter = struct.pack(">IIQ", block_index, stream_index, 0)
    encryptor = Cipher(algorithms.AES256(seed), modes.CTR(counter)).encryptor()
    while True:
        yield encryptor.update(bytes(item_size_bytes))


def count_trailing_zeros(number: int) -> int:
    return (number & -number).bit_length() - 1


@functools.cache
def compute_width_and_bias(sigma: int) -> tuple[int, Fraction]:
    width = 1 << ((6 * sigma // 5).bit_length() - 1)
    return width, max(Fraction(694 * h, 1000) - Fraction((h * width) ** 2, 2 * sigma**2) for h in range(3))


def decide_proposal(proposal: int, further_words: Iterator[int], sigma: int) -> int | None:
    """Return the value of `proposal`, or None if it is rejected."""
    width, bias = compute_width_and_bias(sigma)
    if proposal >> 72:
        level = count_trailing_zeros(proposal >> 72)
    else:
        level = 24
        while (word := next(further_words)) == 0:
            level += 64
        level += count_trailing_zeros(word)
    magnitude = level * width + proposal % width
    value = -magnitude - 1 if proposal >> 51 & 1 else magnitude
    if abs(value) >= 4096 * sigma:
        return None
    exponent = -Fraction(value**2, 2 * sigma**2) - bias
    power = DECIMAL_CONTEXT.exp(DECIMAL_CONTEXT.divide(exponent.numerator, exponent.denominator))
    # U is at least `digits / 2^bit_count`, and less than the next such number.
    digits, bit_count = (proposal >> 52) % 2**20, 20
    while digits < (threshold := DECIMAL_CONTEXT.multiply(power, 2 ** (level + bit_count))) < digits + 1:
        digits, bit_count = digits << 64 | next(further_words), bit_count + 64
    return value if digits < threshold else None


def generate_block_samples(seed: bytes, block_index: int, sigma: int) -> Iterator[int]:
    for index, data in enumerate(read_stream(seed, block_index, 0, 12)):
        further_words = map(int.from_bytes, read_stream(seed, block_index, index + 1, 8))
        if (value := decide_proposal(int.from_bytes(data, "little"), further_words, sigma)) is not None:
            yield value


def compute_block_samples(seed: bytes, block_index: int, sigma: int, value_count: int) -> list[int]:
    return list(itertools.islice(generate_block_samples(seed, block_index, sigma), value_count))


def encode_payload(values: Sequence[int], encoding: str) -> bytes:
    code = INTEGER_FORMATS[encoding]
    if encoding == "int64":
        return struct.pack(f"<{len(values)}q", *values)
    max_magnitude, blocks = 2 ** (8 * struct.calcsize(code) - 1) - 1, []
    for start in range(0, len(values), BLOCK_VALUE_COUNT):
        block = values[start : start + BLOCK_VALUE_COUNT]
        largest = max(map(abs, block))
        exponent = next(e for e in itertools.count() if round(Fraction(largest, 2**e)) <= max_magnitude)
        integers = [round(Fraction(value, 2**exponent)) for value in block]
        blocks.append(struct.pack(f"<B{len(block)}{code}", exponent, *integers))
    return b"".join(blocks)
