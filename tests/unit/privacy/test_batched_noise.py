"""Narrow payloads with equal sigma share one call of OpenDP, and no value of it."""

import itertools

import numpy as np
import pytest

from egressgate.privacy import noise
from egressgate.privacy.noise import MAX_NARROW_VALUE_COUNT, SAMPLERS, add_noise, batch_opendp_calls

SHAPES = [(1, 1000), (3, 2000), (2, 1000), (MAX_NARROW_VALUE_COUNT + 1, 1000), (1, 1000)]


def draw_values(sampler, value_count: int, grid_sigma: int) -> list[int]:
    return np.frombuffer(add_noise(sampler, bytes(8 * value_count), grid_sigma), "<i8").tolist()


def test_each_value_of_a_call_reaches_one_payload_of_its_sigma(monkeypatch: pytest.MonkeyPatch) -> None:
    def build_measurement(sigma: int):
        sigmas.append(sigma)
        return lambda zeros: list(itertools.islice(itertools.count(sigma), len(zeros)))

    sigmas: list[int] = []
    monkeypatch.setattr(noise, "_build_measurement", build_measurement)
    sampler = batch_opendp_calls(SAMPLERS["auto"], SHAPES)
    payloads = [draw_values(sampler, *shape) for shape in SHAPES]
    assert [*payloads[:3], payloads[4]] == [[1000], [2000, 2001, 2002], [1001, 1002], [1003]]
    assert sigmas == [1000, 2000] and min(payloads[3]) < 0


@pytest.mark.parametrize("shape", [(2, 1000), (1, 3000)])
def test_payload_beyond_the_shapes_gets_no_noise(shape: tuple[int, int]) -> None:
    sampler = batch_opendp_calls(SAMPLERS["opendp"], [(2, 1000)])
    draw_values(sampler, 1, 1000)
    with pytest.raises(ValueError, match="no further"):
        draw_values(sampler, *shape)


def test_other_samplers_are_unchanged() -> None:
    assert batch_opendp_calls(SAMPLERS["native"], SHAPES) is SAMPLERS["native"]
