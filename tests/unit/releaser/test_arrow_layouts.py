"""The kernel reads Arrow's buffers in place, so slice offsets and the bytes under nulls must not matter."""

import math
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.sums.accumulator import Accumulator
from egressgate.releaser.sums.batches import encode_batch
from egressgate.releaser.sums.layout import compile_layout
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, build_vector_plan, compute_values, write_table

PLAN = build_plan(
    Query(name="h", kind="histogram", column="label", categories=("a", "bb"), clip_norm=2),
    Query(name="s", kind="sum", column="value", clip_norm=9, where={"label": ("a", "c")}),
    Query(name="v", kind="vector_sum", column="x", dimension=2, clip_norm=9),
)
LAYOUT = compile_layout(encode_plan(PLAN), frozenset())
KEYS = st.sampled_from(["a", "bb", "c", "", None])
NUMBERS = st.integers(0, 9) | st.sampled_from([1, 2, 3, None])
VECTORS = st.lists(NUMBERS, min_size=2, max_size=2) | st.none() | st.lists(NUMBERS, max_size=3)
TEXT_TYPES = st.sampled_from([pa.string(), pa.large_string(), pa.string_view(), pa.binary()])
NUMBER_TYPES = st.sampled_from(
    [pa.uint8(), pa.int32(), pa.int64(), pa.float32(), pa.float64(), pa.decimal128(25, 2), pa.string()]
)
LIST_TYPES = st.sampled_from([pa.list_, pa.large_list, pa.list_view, pa.large_list_view])


def hide_values(array: pa.Array, cells: list[Any]) -> pa.Array:
    """Return `array` with a null wherever `cells` has None. The values stay in the buffers."""
    validity = pa.array([cell is not None for cell in cells]).buffers()[1]
    buffers = [validity, *array.buffers()[1 : array.type.num_buffers + array.type.has_variadic_buffers]]
    children = [array.values] if pa.types.is_nested(array.type) else None
    return pa.Array.from_buffers(array.type, len(array), buffers, children=children)


def draw_scalars(data: st.DataObject, cells: list[Any], types: st.SearchStrategy, filler: object) -> pa.Array:
    values = pa.array([filler if cell is None else cell for cell in cells]).cast(data.draw(types))
    array = hide_values(values, cells)
    if array.type != pa.string_view() and data.draw(st.booleans()):
        return array.dictionary_encode(data.draw(st.sampled_from(["mask", "encode"])))
    return array


def draw_vectors(data: st.DataObject, cells: list[Any]) -> pa.Array:
    vectors = [[7, 7] if cell is None else cell for cell in cells]
    list_type = data.draw(LIST_TYPES)(pa.int64())
    if all(len(vector) == 2 for vector in vectors) and data.draw(st.booleans()):
        list_type = pa.list_(pa.int64(), 2)
    lists = hide_values(pa.array(vectors, list_type), cells)
    elements = draw_scalars(data, [7, *lists.values.to_pylist()], NUMBER_TYPES, 7)[1:]
    if pa.types.is_fixed_size_list(list_type):
        return pa.FixedSizeListArray.from_arrays(elements, 2, mask=lists.is_null())
    bounds = [lists.offsets, lists.sizes] if hasattr(lists, "sizes") else [lists.offsets]
    return type(lists).from_arrays(*bounds, elements, mask=lists.is_null())


def sum_batches(batches: list[dict[str, pa.Array]]) -> object:
    accumulator = Accumulator(LAYOUT, shard_count=1, memory_limit_bytes=2**20)
    for columns in batches:
        accumulator.add_batch(encode_batch(columns, LAYOUT))
    assert not accumulator.finish_pass()
    return accumulator.get_results()


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(KEYS, KEYS, NUMBERS, VECTORS), min_size=1, max_size=20), st.data())
def test_slices_of_any_physical_layout_equal_the_plain_rows(rows: list[tuple], data: st.DataObject) -> None:
    units, labels, values, vectors = map(list, zip(*rows, strict=True))
    columns = {
        "unit": draw_scalars(data, units, TEXT_TYPES, "a"),
        "label": draw_scalars(data, labels, TEXT_TYPES, "a"),
        "value": draw_scalars(data, values, NUMBER_TYPES, 7),
        "x": draw_vectors(data, vectors),
    }
    start, middle, end = sorted(data.draw(st.integers(0, len(rows))) for _ in range(3))
    finite_or_nan = [vector and [math.nan if cell is None else cell for cell in vector] for vector in vectors]
    plain_columns = {
        "unit": pa.array(units[start:end], pa.string()),
        "label": pa.array(labels[start:end], pa.string()),
        "value": pa.array(values[start:end], pa.float64()),
        "x": pa.array(finite_or_nan[start:end], pa.list_(pa.float64())),
    }
    slices = [
        {name: array[bounds] for name, array in columns.items()}
        for bounds in (slice(start, middle), slice(middle, end))
    ]
    assert sum_batches(slices) == sum_batches([plain_columns])


def test_sliced_lists_of_dictionary_elements_with_nan_and_null_are_read() -> None:
    """pyarrow cannot concatenate such elements, which flattening around a null row would do."""
    elements = pa.array([7, 7, 1, 2, math.nan, None, 3, 4]).dictionary_encode("encode")
    vectors = pa.ListArray.from_arrays([0, 2, 4, 6, 8], elements, mask=pa.array([False, False, True, False]))
    columns = dict.fromkeys(("label", "value"), pa.nulls(3))
    columns |= {"unit": pa.array(["a"] * 3), "x": pa.array([[1, 2], None, [3, 4]])}
    assert sum_batches([columns | {"x": vectors[1:]}]) == sum_batches([columns])


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable"])
@pytest.mark.parametrize("permutation", [(0, 1, 2), (0, 2, 1), (2, 0, 1)])
def test_tensor_is_summed_in_its_logical_order(
    tmp_path: Path, file_format: str, permutation: tuple[int, ...]
) -> None:
    tensor_type = pa.fixed_shape_tensor(pa.int64(), (2, 3, 4), permutation=permutation)
    tensors = tensor_type.wrap_array(pa.array([None, range(24)], tensor_type.storage_type))
    path = write_table(tmp_path / f"a.{file_format}", {"unit": ["a", "b"], "x": tensors})
    expected = np.arange(24).reshape(2, 3, 4).transpose(permutation).ravel().tolist()
    assert compute_values(build_vector_plan(24, 128), path) == {"q": expected}


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "egtable"])
@pytest.mark.parametrize(
    ("cells", "cause"),
    [(pa.array([[None] * 8]), "non_finite"), (pa.array([None], pa.binary()), "null_value")],
    ids=["null elements", "null of fastparquet"],
)
def test_type_that_a_writer_infers_from_nulls_skips_only_its_rows(
    tmp_path: Path, file_format: str, cells: pa.Array, cause: str
) -> None:
    path = write_table(tmp_path / f"a.{file_format}", {"unit": ["a"], "x": cells})
    assert compute_totals(build_vector_plan(8), path).diagnostics.queries["q"].skipped_rows == {cause: 1}


@pytest.mark.parametrize("file_format", ["arrow", "egtable"])
def test_no_member_of_a_nested_unit_fails_validation(tmp_path: Path, file_format: str) -> None:
    members = [pa.array([b"\xff"]).view(pa.string()), pa.array([[None] * 8])]
    units = pa.StructArray.from_arrays(members, ["a", "b"])
    path = write_table(tmp_path / f"a.{file_format}", {"unit": units, "x": [[1]]})
    assert compute_values(build_vector_plan(1), path) == {"q": [1]}
