"""The native loops over payloads give exactly the results of Python's own arithmetic."""

import random

import numpy as np
import pytest

from egressgate.privacy._payload import add_payloads, pack_values, unpack_values
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.payload import decode_grid_values, decode_values, encode_grid_values
from egressgate.privacy.plan import Query


def generate_values(seed: int, max_bit_count: int) -> list[int]:
    generator = random.Random(seed)
    return [generator.randrange(-(2**size), 2**size) for size in range(max_bit_count + 1) for _ in range(20)]


@pytest.mark.parametrize("clip_norm", [1e-30, 0.3, 1.0, 1e30])
def test_decoded_values_equal_the_product_in_python(clip_norm: float) -> None:
    values = [-(2**63), 2**63 - 1, 2**53 + 1, *generate_values(1, 63)]
    query = Query(
        name="update", kind="vector_sum", column="update", dimension=len(values), clip_norm=clip_norm
    )
    assert decode_values(query, encode_grid_values(values)) == [
        each * get_grid_step(query) for each in values
    ]


def test_payloads_add_value_by_value() -> None:
    first, second = generate_values(1, 62), generate_values(2, 62)
    sums = add_payloads(encode_grid_values(first), encode_grid_values(second))
    assert list(decode_grid_values(sums)) == list(map(sum, zip(first, second, strict=True)))


@pytest.mark.parametrize(
    ("first", "second"), [(bytes(8), bytes(16)), (bytes(16), bytes(8)), (bytes(9), bytes(9))]
)
def test_payloads_of_unequal_or_partial_size_are_rejected(first: bytes, second: bytes) -> None:
    with pytest.raises(ValueError, match="cannot be added"):
        add_payloads(first, second)


@pytest.mark.parametrize("value_count", [1, 7, 8, 9, 17])
def test_packed_values_of_any_size_are_unpacked_or_refused(value_count: int) -> None:
    """NumPy's arrays have no trailing byte, so the sanitizers see any access past their end."""
    for size_bytes in range(9 * value_count + 2):
        data, values = random.Random(size_bytes).randbytes(size_bytes), np.empty(value_count, np.int64)
        packed, (value_size_bytes, remainder) = (
            np.array(list(data), np.uint8),
            divmod(size_bytes, value_count),
        )
        if remainder or not 1 <= value_size_bytes <= 8:
            with pytest.raises(ValueError, match="not the packed integers"):
                unpack_values(packed.data, values.data)
            continue
        unpack_values(packed.data, values.data)
        output = np.empty(values.nbytes, np.uint8)
        assert pack_values(values.data, output.data, value_size_bytes) == value_size_bytes
        assert output.tobytes().startswith(data)
        with pytest.raises(ValueError, match="cannot be packed"):
            pack_values(values.data, output[1:].data, 1)
