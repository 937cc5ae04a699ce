"""The property that the privacy guarantee rests on: one unit moves a total by at most GRID_BOUND."""

import json
import math
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from benchmarks import workload
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import decode_grid_values, decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import (
    FORMATS,
    build_plan,
    build_vector_plan,
    compute_grid_values,
    compute_values,
    write_table,
)

CELLS = st.none() | st.floats() | st.floats(-2, 2)
VECTORS = st.none() | st.lists(CELLS, min_size=2, max_size=2) | st.lists(CELLS, max_size=3)
JSON_SCALARS = CELLS | st.booleans() | st.integers() | st.sampled_from(["1", "a", "", "true", "[1, 2]"])
JSON_CELLS = st.recursive(JSON_SCALARS, lambda cells: st.lists(cells, max_size=2), max_leaves=3)
VECTOR_TYPE = pa.list_(pa.float64())


def compute_squared_norm(values: list[int]) -> int:
    return sum(value * value for value in values)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(VECTORS, max_size=6), st.sampled_from([1e-30, 1e-3, 1.0, 3.0, 1e30]))
@example([[1.0, 1e-9]], 1.0)  # The float64 norm rounds to 1, and only the integer check sees the excess.
@example([[1.0, 1e-4]], 1.0)
@example([[2e19, 0.0]], 1.0)
@example([[sys.float_info.max, -1e308]] * 4, 1e30)
@example([[5e-324, 0.0], [0.0, 0.0]], 1e-30)
def test_one_unit_never_exceeds_the_bound_in_integers(
    tmp_path_factory: pytest.TempPathFactory, vectors: list[list[float | None] | None], clip_norm: float
) -> None:
    columns = {"unit": pa.array(["a"] * len(vectors), pa.string()), "x": pa.array(vectors, VECTOR_TYPE)}
    path = write_table(tmp_path_factory.getbasetemp() / "one-unit.arrow", columns)
    payload = compute_totals(build_vector_plan(2, clip_norm), path, is_unattended=True).payloads["q"]
    assert compute_squared_norm(list(decode_grid_values(payload))) <= GRID_BOUND**2


@pytest.mark.parametrize("dimension", [1, 3, 64, 1001, 65_536])
def test_clipped_vector_reaches_but_does_not_exceed_the_bound(tmp_path: Path, dimension: int) -> None:
    for seed in range(10):
        vector = np.random.default_rng(seed).standard_normal(dimension, np.float32) * 1000
        path = write_table(tmp_path / "a.arrow", {"unit": ["a"], "x": [vector]})
        norm_squared = compute_squared_norm(compute_grid_values(build_vector_plan(dimension), path))
        assert (GRID_BOUND - 2 * math.sqrt(dimension)) ** 2 <= norm_squared <= GRID_BOUND**2


@pytest.mark.parametrize(
    ("vectors", "value_type"),
    [
        ([[3e200, -4e200]], pa.float64()),
        ([[0.75e38, -1e38]] * 4, pa.float32()),
        ([[1.2e308, -1.6e308]], pa.float64()),
    ],
)
def test_huge_values_are_clipped_in_their_own_direction(
    tmp_path: Path, vectors: list[list[float]], value_type: pa.DataType
) -> None:
    columns = {"unit": ["a"] * len(vectors), "x": pa.array(vectors, pa.list_(value_type))}
    assert compute_values(build_vector_plan(2), write_table(tmp_path / "a.parquet", columns)) == {
        "q": [0.6, -0.8]
    }


def test_unit_whose_sum_overflows_contributes_the_bound(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.parquet", {"unit": ["a"] * 3, "x": [[-1e308, 1.0]] * 3})
    assert compute_values(build_vector_plan(2), path) == {"q": [-1, 0]}


def test_total_is_exactly_the_sum_of_each_unit_alone(tmp_path: Path) -> None:
    """Cancelling terms of 1e15 make any change in the order of additions visible on the grid."""
    generator = np.random.default_rng(1)
    large_terms = generator.standard_normal((40_000, 40)) * 1e15
    vectors = np.concatenate((large_terms, -large_terms)) + generator.standard_normal((80_000, 40))
    units = np.tile(generator.integers(0, 5, 40_000), 2)
    order = generator.permutation(len(units))
    table = pa.table(
        {"unit": units[order], "x": pa.FixedSizeListArray.from_arrays(vectors[order].ravel(), 40)}
    )
    plan = build_vector_plan(40, clip_norm=1e6)

    contributions = []
    for unit in range(5):
        path = write_table(tmp_path / "alone.arrow", table.filter(pc.field("unit") == unit))
        contributions.append(compute_grid_values(plan, path))
    pq.write_table(table, tmp_path / "all.parquet", row_group_size=7001, use_dictionary=False)
    for thread_count in (1, 2, 7):
        payload = compute_totals(plan, tmp_path / "all.parquet", thread_count=thread_count).payloads["q"]
        assert np.frombuffer(payload, "<i8").tolist() == np.sum(contributions, axis=0).tolist()


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(JSON_CELLS, JSON_CELLS, JSON_CELLS), min_size=2, max_size=3))
@example([([1], [1, 2], 1), ("text", "text", "text")])
@example([(10**400, [True, 2**60 + 1], 1.0), (1, [0.5, 1], True)])
def test_how_a_json_row_is_read_does_not_depend_on_other_units(
    tmp_path_factory: pytest.TempPathFactory, rows: list[tuple[object, object, object]]
) -> None:
    plan = build_plan(
        Query(name="s", kind="sum", column="s", clip_norm=3),
        Query(name="v", kind="vector_sum", column="v", dimension=2, clip_norm=3),
        Query(name="h", kind="histogram", column="h", categories=(1, True, "a"), clip_norm=1),
    )
    lines = [json.dumps({"unit": unit, "s": s, "v": v, "h": h}) for unit, (s, v, h) in enumerate(rows)]

    def compute_lines(lines: list[str]) -> list[int]:
        path = tmp_path_factory.getbasetemp() / "rows.jsonl"
        path.write_text("\n".join(lines))
        totals = compute_totals(plan, path, thread_count=1, is_unattended=True)
        assert compute_totals(plan, path, thread_count=2, is_unattended=True) == totals
        return list(decode_grid_values(b"".join(totals.payloads.values())))

    assert compute_lines(lines) == np.sum([compute_lines([line]) for line in lines], axis=0).tolist()


def test_json_units_beyond_64_bits_stay_distinct(tmp_path: Path) -> None:
    (tmp_path / "a.jsonl").write_text("".join(f'{{"unit": {10**30 + index}}}\n' for index in range(3)))
    assert compute_values(build_plan(Query(name="q", kind="count", clip_norm=1)), tmp_path) == {"q": [3]}


def test_csv_unit_is_read_the_same_at_the_start_of_a_block(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("unit\n\ufeffa\n\ufeffa\n", "utf-8")
    assert compute_values(build_plan(Query(name="q", kind="count", clip_norm=1)), tmp_path) == {"q": [1]}


def test_one_contract_in_every_file_format_and_filter_is_clipped_once(tmp_path: Path) -> None:
    plan = build_plan(
        *(Query(name=f"q{kind}", kind="count", clip_norm=3, where={"kind": (kind,)}) for kind in range(4))
    )
    unit_types = (pa.int64(), pa.float64(), pa.uint8(), pa.string(), pa.float32(), pa.int16())
    for file_format, unit_type in zip(FORMATS, unit_types, strict=True):
        row_count = 1_000_000 if file_format == "parquet" else 100
        units = pa.array(np.full(row_count, 7)).cast(unit_type)
        write_table(
            tmp_path / f"{file_format}.{file_format}", {"unit": units, "kind": np.arange(row_count) % 4}
        )
    assert list(compute_values(plan, tmp_path).values()) == [[3]] * 4


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("row_count", [0, 1, 2])
def test_payload_sizes_depend_on_the_plan_alone(tmp_path: Path, file_format: str, row_count: int) -> None:
    plan = build_plan(
        Query(name="h", kind="histogram", column="label", categories=("b", "a"), clip_norm=1),
        Query(name="v", kind="vector_sum", column="x", dimension=3, clip_norm=1),
    )
    table = pa.table({"unit": ["u", "v"], "label": ["unseen", "other"], "x": [[0.0] * 3] * 2})
    path = write_table(tmp_path / f"a.{file_format}", table.slice(0, row_count))
    assert compute_totals(plan, path).payloads == {"h": bytes(16), "v": bytes(24)}


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("key_kind", ["string", "long-string", "integer"])
def test_forty_queries_match_the_plain_reference(
    tmp_path: Path, file_format: str, key_kind: workload.KeyKind
) -> None:
    plan = workload.build_plan(dimension=9)
    table = workload.generate_outcomes(20_000, seed=3, unit_count=3000, dimension=9, key_kind=key_kind)
    if file_format in workload.FILE_FORMATS:
        workload.write_outcomes(table, tmp_path / f"a.{file_format}")
    else:
        for offset in range(0, len(table), 500):
            write_table(tmp_path / f"{offset}.{file_format}", table.slice(offset, 500))
    reference = workload.compute_reference(plan, table)
    payloads = compute_totals(plan, tmp_path, thread_count=4).payloads
    for query in plan.queries:
        workload.check_values(query, decode_values(query, payloads[query.name]), reference[query.name], 3000)


def test_totals_do_not_appear_in_their_repr(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.csv", {"unit": ["a"], "x": [1]})
    assert repr(compute_totals(build_vector_plan(1), path)) == "Totals()"
