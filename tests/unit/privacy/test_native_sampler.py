"""The native sampler's exact distribution, by enumerating its executions. `test_noise.py` has the statistics.

An enumeration proves that each result's probability lies between its enumerated mass and that mass plus the
unresolved mass.
"""

import math
import random
import shlex
import subprocess
import sys
import sysconfig
from dataclasses import dataclass
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

from egressgate.privacy._sampler import fill_gaussian

SOURCE_DIRECTORY = Path(__file__).parents[3] / "src/egressgate/privacy/native"
ENUMERATOR_SOURCE = Path(__file__).with_name("enumerate_choices.c")
ROUNDING_ERROR = 1e-14


@dataclass(frozen=True)
class Enumeration:
    masses: dict[int, Fraction]
    unresolved_mass: Fraction


def compile_program(output: Path, *arguments: str | Path) -> Path:
    compiler = shlex.split(sysconfig.get_config_var("CC"))
    subprocess.run([*compiler, "-O3", "-I", SOURCE_DIRECTORY, "-o", output, *arguments, "-lm"], check=True)
    return output


@pytest.fixture(scope="module")
def bit_enumerator(tmp_path_factory: pytest.TempPathFactory) -> Path:
    sources = (ENUMERATOR_SOURCE, SOURCE_DIRECTORY / "gaussian.c", SOURCE_DIRECTORY / "rational.c")
    return compile_program(tmp_path_factory.mktemp("sampler") / "bits", *sources)


@pytest.fixture(scope="module")
def call_enumerator(tmp_path_factory: pytest.TempPathFactory) -> Path:
    sources = (ENUMERATOR_SOURCE, SOURCE_DIRECTORY / "gaussian.c")
    return compile_program(tmp_path_factory.mktemp("sampler") / "calls", "-DREPLACE_RATIONAL", *sources)


def enumerate_executions(program: Path, function: str, exponent: int, *arguments: int) -> Enumeration:
    command = [str(each) for each in (program, function, exponent, *arguments)]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    masses = {result: Fraction(mass) for result, mass in map(str.split, lines)}
    assert abs(sum(masses.values()) - 1) < ROUNDING_ERROR
    unresolved_mass, _ = masses.pop("unresolved"), masses.pop("rejected")
    return Enumeration({int(result): mass for result, mass in masses.items()}, unresolved_mass)


def check_gaussian_masses(enumeration: Enumeration, sigma: int) -> None:
    """Compare one iteration with the paper's analysis: x has c exp(-x^2 / (2 sigma^2)), for a constant c."""
    constant = (1 - math.exp(-1)) * math.exp(-1 / 2) / (2 * sigma)
    support = {*range(-10 * sigma, 10 * sigma + 1), *enumeration.masses}
    deficits = [constant * math.exp(-(x**2) / (2 * sigma**2)) - enumeration.masses.get(x, 0) for x in support]
    assert min(deficits) >= -ROUNDING_ERROR
    assert sum(deficits) <= enumeration.unresolved_mass + ROUNDING_ERROR


def test_bernoulli_has_its_exact_probability_over_all_bit_strings(bit_enumerator: Path) -> None:
    generator = random.Random(1)
    fractions = [
        (numerator, denominator) for denominator in range(1, 9) for numerator in range(denominator + 1)
    ]
    for denominator in (2**127 - 1, *(generator.getrandbits(size) + 1 for size in range(7, 127, 2))):
        fractions += [(each, denominator) for each in (1, generator.randrange(denominator), denominator - 1)]
    for numerator, denominator in fractions:
        enumeration = enumerate_executions(bit_enumerator, "bernoulli", 60, numerator, denominator)
        deficit = Fraction(numerator, denominator) - enumeration.masses.get(1, 0)
        assert 0 <= deficit <= enumeration.unresolved_mass <= 2**-60


@pytest.mark.parametrize("limit", [1, 2, 3, 4, 5, 7, 8, 9, 255, 256, 257, 1000])
def test_uniform_gives_each_value_equally_many_bit_strings(bit_enumerator: Path, limit: int) -> None:
    enumeration = enumerate_executions(bit_enumerator, "uniform", 12, limit)
    assert list(enumeration.masses) == list(range(limit))
    assert len(set(enumeration.masses.values())) == 1


@pytest.mark.parametrize("sigma", [1, 2, 3])
def test_gaussian_has_its_exact_probabilities_over_all_bit_strings(bit_enumerator: Path, sigma: int) -> None:
    enumeration = enumerate_executions(bit_enumerator, "gaussian", 24, sigma)
    assert enumeration.unresolved_mass < 0.05
    check_gaussian_masses(enumeration, sigma)


@pytest.mark.parametrize("sigma", [1, 2, 3, 5, 12])
def test_gaussian_has_its_exact_probabilities_over_all_rational_draws(
    call_enumerator: Path, sigma: int
) -> None:
    enumeration = enumerate_executions(call_enumerator, "gaussian", 32, sigma)
    assert enumeration.unresolved_mass < 1e-4
    check_gaussian_masses(enumeration, sigma)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("errno = EIO; return -1;", "Input/output error"),
        ("memset(buffer, 0xff, size); return 0;", "is not uniform"),
        ("memset(buffer, 0, size); return 0;", "is not uniform"),
    ],
)
def test_failing_or_stuck_random_source_raises(tmp_path: Path, body: str, message: str) -> None:
    source = tmp_path / "source.c"
    source.write_text(
        f"#include <errno.h>\n#include <string.h>\nint getentropy(void *buffer, size_t size) {{ {body} }}\n"
    )
    options = ("-shared", "-fPIC", "-Wl,-Bsymbolic", "-I", sysconfig.get_path("include"))
    compile_program(tmp_path / "_sampler.so", *options, source, *SOURCE_DIRECTORY.glob("*.c"))
    script = "import _sampler; _sampler.fill_gaussian(bytearray(8), 1000)"
    process = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)
    assert "OSError" in process.stderr and message in process.stderr


@pytest.mark.parametrize(("size_bytes", "sigma"), [(8, 0), (8, -1), (8, 2**50 + 1), (7, 1)])
def test_invalid_sigma_or_output_is_rejected(size_bytes: int, sigma: int) -> None:
    with pytest.raises(ValueError, match=r"sigma must be|not an int64 array"):
        fill_gaussian(np.zeros(size_bytes, np.uint8), sigma)
