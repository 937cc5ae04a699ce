"""An exact discrete Gaussian sampler in plain Python, measured against OpenDP's and not adopted.

    python -m benchmarks.alternatives.python_sampler

It is the rejection sampler of Canonne, Kamath and Steinke (2020) for an integer sigma. It gains by reading
random bytes in blocks and by never reducing a fraction. `journal/fleet-night.md` has the decision.
"""

import math
import os
import statistics
import time
from collections.abc import Callable, Iterator

from egressgate.privacy import noise
from egressgate.privacy.payload import decode_grid_values

DrawWord = Callable[[], int]
WORD_BIT_COUNT = 64
VALUE_COUNT = 712  # One site's night.
SIGMA = 45_000_000


def generate_words() -> Iterator[int]:
    while True:
        yield from memoryview(os.urandom(16384)).cast("Q")


def draw_bernoulli(draw_word: DrawWord, numerator: int, denominator: int) -> bool:
    """Compare a uniform real, one word at a time, with the expansion of `numerator / denominator`."""
    while True:
        digit, numerator = divmod(numerator << WORD_BIT_COUNT, denominator)
        if (word := draw_word()) != digit:
            return word < digit


def draw_bernoulli_exp(draw_word: DrawWord, numerator: int, denominator: int) -> bool:
    """Return True with probability exp(-numerator / denominator)."""
    while numerator > denominator:
        if not draw_bernoulli_exp(draw_word, 1, 1):
            return False
        numerator -= denominator
    trial_count = 1
    while draw_bernoulli(draw_word, numerator, denominator * trial_count):
        trial_count += 1
    return trial_count % 2 == 1


def draw_gaussian(draw_word: DrawWord, sigma: int) -> int:
    word_limit = 2**WORD_BIT_COUNT - 2**WORD_BIT_COUNT % (2 * sigma)
    while True:
        if (word := draw_word()) >= word_limit:
            continue
        magnitude, is_negative = divmod(word % (2 * sigma), 2)
        if not draw_bernoulli_exp(draw_word, magnitude, sigma):
            continue
        while draw_bernoulli_exp(draw_word, 1, 1):
            magnitude += sigma
        if is_negative and magnitude == 0:
            continue
        if draw_bernoulli_exp(draw_word, (magnitude - sigma) ** 2, 2 * sigma * sigma):
            return -magnitude if is_negative else magnitude


def draw_with_python() -> list[int]:
    draw_word = generate_words().__next__
    return [draw_gaussian(draw_word, SIGMA) for _ in range(VALUE_COUNT)]


def draw_with_opendp() -> list[int]:
    return list(decode_grid_values(noise.add_noise([(bytes(8 * VALUE_COUNT), SIGMA)])[0]))


def main() -> None:
    for draw_values in (draw_with_opendp, draw_with_python) * 3:
        start_seconds = time.process_time()
        values = [value for _ in range(100) for value in draw_values()]
        milliseconds = 10 * (time.process_time() - start_seconds)
        deviation = statistics.pstdev(values, 0) / SIGMA
        if abs(deviation - 1) > 6 / math.sqrt(2 * len(values)):
            raise ValueError(f"{draw_values.__name__} has a standard deviation of {deviation} sigma")
        print(f"{draw_values.__name__}: {milliseconds:.1f} ms for {VALUE_COUNT} values")


if __name__ == "__main__":
    main()
