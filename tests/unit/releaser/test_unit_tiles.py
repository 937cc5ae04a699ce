"""`add_clipped_units` gives the totals of the plain loops, bit for bit."""

import hashlib
import os
import tempfile
from typing import Any

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.releaser._kernel import add_clipped_units, add_clipped_vector, add_vector, has_sha_extensions
from egressgate.releaser.sums.part_hashing import PartDigest

NOT_ADDED = 2
# Tiles have 1,024 elements and reads 32,768. The remainder selects AVX-512, AVX2 or the portable loop.
LENGTHS = st.builds(int.__add__, st.sampled_from([0, 1016, 32_760, 70_000]), st.integers(1, 33))
ROWS = st.tuples(
    st.sampled_from("eEfdiq"),
    st.sampled_from(["memory", "file", "blocks"]),
    st.sampled_from([0, 1e-7, 1e-3, 1, 999]),
    st.sampled_from([*[None] * 9, np.nan, -np.inf, 1e300]),
)


def encode_row(values: Any, element_type: str) -> bytes:
    with np.errstate(all="ignore"):
        if element_type == "E":
            return bytes((values.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16).data)
        return bytes(values.astype(element_type).data)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    length=LENGTHS,
    units=st.lists(st.lists(ROWS, min_size=1, max_size=3), min_size=1, max_size=11),
    clip_norm=st.sampled_from([1e-3, 1, 1e4]),
    workspace_bytes_per_value=st.sampled_from([8, 9, 17, 100]),
    is_hashed=st.sampled_from([False, has_sha_extensions()]),
)
def test_totals_equal_those_of_the_plain_loops(
    length: int,
    units: list[list[tuple[str, str, float, float | None]]],
    clip_norm: float,
    workspace_bytes_per_value: int,
    is_hashed: bool,
) -> None:
    generator, rows = np.random.default_rng(length), list[tuple[str, bytes | tuple[int, int, int]]]()
    expected_totals, expected_results = bytearray(8 * length), bytearray()
    with tempfile.TemporaryFile(buffering=0) as file:
        for unit in units:
            sums, is_finite = bytearray(8 * length), True
            for element_type, source, scale, outlier in unit:
                values = generator.standard_normal(length) * scale
                if outlier is not None:
                    values[generator.integers(length)] = outlier
                is_finite &= add_vector(sums, data := encode_row(values, element_type), element_type)
                block_offset = int(generator.integers(2**16)) if source == "blocks" else -1
                rows.append(
                    (element_type, data if source == "memory" else (file.fileno(), file.tell(), block_offset))
                )
                blocks = (
                    data[max(0, start) : start + 2**16] for start in range(-block_offset, len(data), 2**16)
                )
                file.write((b"head".join(blocks) if source == "blocks" else data) + b"\xff")
            result = add_clipped_vector(expected_totals, sums, "d", clip_norm, False) if is_finite else None
            expected_results.append(NOT_ADDED if result is None else result)
        totals, workspace = bytearray(8 * length), bytearray(workspace_bytes_per_value * length)
        content = os.pread(file.fileno(), file.tell(), 0)
        digest, arguments = (
            PartDigest(len(content)),
            (totals, tuple(rows), bytes(map(len, units)), workspace, clip_norm),
        )
        if is_hashed:
            results = add_clipped_units(*arguments, file.fileno(), digest.state)
            digest.update_progress()
            assert (digest.offset > 0) == any(row[1] == "file" for unit in units for row in unit)
            digest.add_range(0, content)
            assert digest.get_result() == hashlib.sha256(content).hexdigest()
        else:
            results = add_clipped_units(*arguments)
    assert results == expected_results
    assert totals == expected_totals


@pytest.mark.parametrize("length", [7, 8, 16, 4099])
def test_integer_check_shrinks_only_the_unit_that_is_outside_the_bound(length: int) -> None:
    vectors, totals = np.zeros((2, length), np.float32), bytearray(8 * length)
    vectors[0, :2], vectors[1, -2:] = (0.5, 0.25), (-1, 2**-29)  # The second norm is rounded to exactly 1.
    rows = tuple(("f", vector.data) for vector in vectors)
    assert add_clipped_units(totals, rows, b"\1\1", bytearray(64 * length), 1) == b"\0\0"
    assert memoryview(totals).cast("q").tolist() == [2**29, 2**28, *[0] * (length - 4), 1 - 2**30, 1]


@pytest.mark.skipif(not has_sha_extensions(), reason="the processor has no SHA extensions")
def test_integer_check_applies_to_units_that_are_added_during_hashing() -> None:
    length, unit_count = 70_003, 7
    vectors = np.zeros((unit_count, length), np.float32)
    for index, vector in enumerate(vectors):
        vector[2 * index : 2 * index + 2] = -1, 2**-29
    totals, workspace, state = bytearray(8 * length), bytearray(17 * length), PartDigest(vectors.nbytes).state
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(vectors.tobytes())
        rows = tuple(("f", (file.fileno(), 4 * length * index, -1)) for index in range(unit_count))
        add_clipped_units(totals, rows, b"\1" * unit_count, workspace, 1, file.fileno(), state)
    assert memoryview(totals).cast("q").tolist() == [1 - 2**30, 1] * unit_count + [0] * (
        length - 2 * unit_count
    )


@pytest.mark.parametrize("offset", [4, -8, 2**63 - 1])
def test_unit_with_a_short_read_is_not_added(offset: int) -> None:
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(data := np.ones(8, np.float32).tobytes())
        row, totals = ("f", (file.fileno(), offset, -1)), bytearray(64)
        results = add_clipped_units(totals, (row, ("f", data), row), b"\1\2", bytearray(64), 1)
    assert (list(results), totals) == ([NOT_ADDED] * 2, bytearray(64))


@pytest.mark.parametrize(
    ("row", "row_counts", "workspace_size_bytes", "message"),
    [
        (("f", bytes(4)), b"\1", 16, "differ in length"),
        (("x", bytes(8)), b"\1", 16, "does not fit"),
        (("f", bytes(8)), b"\2", 16, "row_counts does not match"),
        (("f", bytes(8)), b"\1\0", 16, "row_counts does not match"),
        (("f", bytes(8)), b"\1", 8, "workspace is smaller"),
    ],
)
def test_inconsistent_arguments_are_rejected(
    row: tuple[str, bytes], row_counts: bytes, workspace_size_bytes: int, message: str
) -> None:
    with pytest.raises(ValueError, match=message):
        add_clipped_units(bytearray(16), (row,), row_counts, bytearray(workspace_size_bytes), 1)
