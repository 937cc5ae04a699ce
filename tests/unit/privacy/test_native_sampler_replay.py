"""The whole native module against the paper's algorithm in unbounded fractions, at every size of sigma.

The reference chooses the outcome of each draw, and writes random bits that lead to it. The module reads those
bits instead of the kernel's, and must return the same samples. Outcomes are not chosen with their true
probabilities, so they reach executions that statistics and enumeration cannot: up to 100 sigma from zero, and
comparisons that the 150th binary digit decides. A bit that is skipped or read twice changes later samples.
"""

import random
import subprocess
import sys
import sysconfig
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

from egressgate.privacy.noise import MAX_GRID_SIGMA
from tests.unit.privacy.test_native_sampler import SOURCE_DIRECTORY, compile_program

WORD_SIZE_BITS = 64
BUFFER_WORD_COUNT = 32
RANDOM_SOURCE = """
#include <stdio.h>
int getentropy(void *buffer, size_t size) { return fread(buffer, 1, size, stdin) == size ? 0 : -1; }
"""
SCRIPT = """
import _sampler, array, sys
samples = array.array("q", [0] * int(sys.argv[2]))
_sampler.fill_gaussian(samples, int(sys.argv[1]))
print(*samples)
"""


class Reference:
    def __init__(self, seed: int) -> None:
        self._generator = random.Random(seed)
        self._words: list[int] = []
        self._used_bit_count = WORD_SIZE_BITS

    def encode_stream(self) -> bytes:
        """The module reads each buffer from its last word to its first."""
        words = self._words + [0] * (-len(self._words) % BUFFER_WORD_COUNT)
        return np.array(words, np.uint64).reshape(-1, BUFFER_WORD_COUNT)[:, ::-1].tobytes()

    def write_sample(self, sigma: int, max_multiple: int) -> int:
        """Algorithms 2 and 3, with the scale t = sigma."""
        choose = self._generator.random
        while True:
            remainder = self._write_uniform(sigma)
            if not self._write_exp(Fraction(remainder, sigma), choose() < 0.8):
                continue
            multiple = self._generator.randint(0, max_multiple)
            for index in range(multiple + 1):
                self._write_exp(Fraction(1), index < multiple)
            magnitude, is_negative = remainder + sigma * multiple, self._write_uniform(2)
            if is_negative and magnitude == 0:
                continue
            if self._write_exp((magnitude - Fraction(sigma**2, sigma)) ** 2 / (2 * sigma**2), choose() < 0.7):
                return -magnitude if is_negative else magnitude

    def _write_exp(self, gamma: Fraction, outcome: bool) -> bool:
        """Algorithm 1. Return `outcome`, unless gamma = 0 makes it impossible."""
        while gamma > 1:
            gamma -= 1
            if not self._write_exp(Fraction(1), outcome or self._generator.random() < 0.7):
                return False
        if gamma == 0:
            return True
        # The result is whether the first trial that fails has an odd index. For gamma = 1 the first cannot.
        failing_index = (1 if gamma < 1 else 3) if outcome else 2
        failing_index += 2 * (self._generator.random() < 0.1)
        for index in range(1, failing_index + 1):
            self._write_bernoulli(gamma / index, index < failing_index, is_deep=gamma < 1)
        return outcome

    def _write_bernoulli(self, probability: Fraction, outcome: bool, is_deep: bool) -> None:
        """Write digits of a real that is below `probability` if `outcome`, up to the deciding digit."""
        if probability == 1:
            return
        numerator, denominator = probability.as_integer_ratio()
        is_finite = denominator.bit_count() == 1
        length = self._generator.randint(1, 150) if is_deep and not is_finite else 1
        while (prefix := (numerator << length) // denominator) % 2 != outcome:
            if prefix * denominator == numerator << length:
                break  # The expansion ends here, and a real that starts with all of it is not smaller.
            length += 1
        else:
            prefix ^= 1
        for digit in f"{prefix:0{length}b}":
            self._write_bits(int(digit), 1)

    def _write_uniform(self, limit: int) -> int:
        bit_count = (limit - 1).bit_length()
        while bit_count:
            boundaries = (0, limit - 1, min(limit, 2**bit_count - 1))
            value = self._generator.choice((*boundaries, *[self._generator.getrandbits(bit_count)] * 5))
            self._write_bits(value, bit_count)
            if value < limit:
                return value
        return 0

    def _write_bits(self, value: int, bit_count: int) -> None:
        if self._used_bit_count + bit_count > WORD_SIZE_BITS:  # The rest of the word is discarded.
            self._words.append(self._generator.getrandbits(WORD_SIZE_BITS))
            self._used_bit_count = 0
        self._words[-1] &= ~((2**bit_count - 1) << self._used_bit_count)
        self._words[-1] |= value << self._used_bit_count
        self._used_bit_count += bit_count


@pytest.fixture(scope="module")
def module_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("replay")
    (directory / "source.c").write_text(RANDOM_SOURCE)
    options = ("-shared", "-fPIC", "-Wl,-Bsymbolic", "-I", sysconfig.get_path("include"))
    sanitizer = ("-fsanitize=undefined", "-fsanitize-undefined-trap-on-error")
    sources = (directory / "source.c", *SOURCE_DIRECTORY.glob("*.c"))
    compile_program(directory / "_sampler.so", *options, *sanitizer, *sources)
    return directory


@pytest.mark.parametrize(
    "sigma",
    [1, 2, 3, 1000, 2**31 + 1, 2**32, 2**32 + 1, 44_898_513_397, 2**49 + 1, MAX_GRID_SIGMA, 2**50 - 1, 2**50],
)
def test_module_returns_the_reference_samples_for_the_same_bits(module_directory: Path, sigma: int) -> None:
    reference = Reference(seed=sigma)
    expected = [reference.write_sample(sigma, max_multiple) for max_multiple in [0, 2, 6] * 50 + [100] * 2]
    command = [sys.executable, "-c", SCRIPT, str(sigma), str(len(expected))]
    process = subprocess.run(
        command, cwd=module_directory, input=reference.encode_stream(), capture_output=True, timeout=60
    )
    assert process.returncode == 0, process.stderr
    assert list(map(int, process.stdout.split())) == expected
