"""What each kind of query computes, for every format and physical type."""

import decimal
import math
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError, NotFoundError
from egressgate.privacy.plan import Query
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, build_vector_plan, compute_values, write_table

UNIT_COUNT_PLAN = build_plan(Query(name="q", kind="count", clip_norm=1))
SUM_PLAN = build_plan(Query(name="q", kind="sum", column="x", clip_norm=100))
NAN, INF = math.nan, math.inf


@pytest.fixture(params=FORMATS)
def path(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    return tmp_path / f"outcomes.{request.param}"


def test_rows_are_summed_per_unit_then_clipped(path: Path) -> None:
    plan = build_plan(
        Query(name="count", kind="count", clip_norm=2),
        Query(name="histogram", kind="histogram", column="label", categories=("b", "a"), clip_norm=2.5),
        Query(name="sum", kind="sum", column="value", clip_norm=10),
        Query(name="vector", kind="vector_sum", column="x", dimension=2, clip_norm=5),
    )
    columns = {
        "unit": ["big"] * 7 + ["small"],
        "label": ["a"] * 3 + ["b"] * 4 + ["a"],
        "value": [100, -150, 0, 0, 0, 0, 0, 4],
        "x": [[30.0, 0.0], [0.0, 40.0]] + [[0.0, 0.0]] * 5 + [[1.0, -1.0]],
    }
    expected = {"count": [3], "histogram": [2, 2.5], "sum": [-6], "vector": [4, 3]}
    assert compute_values(plan, write_table(path, columns)) == expected


def test_integer_units_above_2_to_the_53_stay_distinct(path: Path) -> None:
    units = pa.array([2**53, 2**53 + 1, 2**64 - 1, 2**64 - 2, None], pa.uint64())
    assert compute_values(UNIT_COUNT_PLAN, write_table(path, {"unit": units})) == {"q": [4]}


def test_unusable_rows_are_skipped_and_counted_by_cause(path: Path) -> None:
    vectors = [[1.0, 2.0], None, [1.0], [1.0, 2.0, 3.0], [NAN, 1.0], [1.0, -INF], [3.0, 4.0]]
    write_table(path, {"unit": ["a"] * 7, "x": vectors})
    plan = build_vector_plan(2, clip_norm=100)
    assert compute_values(plan, path) == {"q": [4, 6]}
    diagnostics = compute_totals(plan, path).diagnostics
    assert diagnostics.queries["q"].skipped_rows == {"null_value": 1, "wrong_length": 2, "non_finite": 2}
    assert diagnostics.list_warnings() == []


def test_null_element_or_empty_vector_skips_only_its_row(path: Path) -> None:
    write_table(path, {"unit": ["a"] * 3, "x": [[None, 5.0], [], [1.0, 2.0]]})
    assert compute_values(build_vector_plan(2, clip_norm=100), path) == {"q": [1, 2]}


def test_bad_value_affects_only_the_queries_that_read_it(path: Path) -> None:
    plan = build_plan(*SUM_PLAN.queries, Query(name="rows", kind="count", clip_norm=8))
    write_table(path, {"unit": ["a"] * 4, "x": [1.5, None, NAN, INF]})
    assert compute_values(plan, path) == {"q": [1.5], "rows": [4]}


def test_filters_and_categories_match_strings_integers_and_booleans(path: Path) -> None:
    where = {"Verdict": ("accepted", "ÉDITÉ"), "round": (1, 2), "is_final": (True,)}
    plan = build_plan(
        Query(name="all", kind="count", clip_norm=1, where=where),
        Query(name="rounds", kind="histogram", column="round", categories=(2, 1), clip_norm=1),
        Query(name="flags", kind="histogram", column="is_final", categories=(False, True), clip_norm=1),
    )
    columns = {
        " UNIT ": list("abcdefg"),
        "verdict": [" Accepted ", "e\u0301dite\u0301", "accepted", "accepted", None, "rejected", "accepted"],
        "Round": [1, 2, 3, 1, 1, 1, None],
        "IS_FINAL": [True, True, True, False, True, None, True],
    }
    assert compute_values(plan, write_table(path, columns)) == {"all": [2], "rounds": [1, 4], "flags": [1, 5]}
    skipped_rows = compute_totals(plan, path).diagnostics.queries["rounds"].skipped_rows
    assert skipped_rows == {"null_value": 1, "unlisted_category": 1}


def test_booleans_that_one_null_made_floats_still_match(path: Path) -> None:
    plan = build_plan(
        Query(name="count", kind="count", where={"x": (True,)}, clip_norm=1),
        Query(name="flags", kind="histogram", column="x", categories=(False, True), clip_norm=1),
        Query(name="both", kind="histogram", column="y", categories=(True, 1), clip_norm=1),
    )
    cells = [1.0, 1.0, 0.0, 2.0, None]
    write_table(path, {"unit": range(5), "x": cells, "y": cells})
    assert compute_values(plan, path) == {"count": [2], "flags": [1, 2], "both": [0, 2]}


def test_label_with_an_exponent_or_without_a_leading_zero_matches_its_digits(path: Path) -> None:
    cells_by_category: dict[int | str, list[str]] = {
        100_000: ["1e+05", "1.0E5"],
        -15_000_000: ["-1.5e+07", "-1,5e+07"],
        0: ["0e+00", ".0000"],
        "0.0001": ["1e-04", ".0001", "1.0E-4", "1.000000e-04"],
        "0.00000020": ["2.0E-7"],
        "-0.50": ["-.50"],
        "1e+06": ["1E+06"],
        1_000_000: ["1.0e+06"],
    }
    unlisted_cells = ["1e5", "1e-4", "1.000001e+05", "1e+999", "1e+" + "9" * 30, "e+05", "."]
    cells = [*(cell for group in cells_by_category.values() for cell in group), *unlisted_cells]
    query = Query(name="q", kind="histogram", column="x", categories=tuple(cells_by_category), clip_norm=1)
    write_table(path, {"unit": range(len(cells)), "x": cells})
    assert compute_values(build_plan(query), path) == {"q": list(map(len, cells_by_category.values()))}


def test_boolean_labels_match_integers_that_another_query_lists(path: Path) -> None:
    plan = build_plan(
        Query(name="count", kind="count", where={"x": (True,)}, clip_norm=1),
        Query(name="flags", kind="histogram", column="x", categories=(False, True), clip_norm=1),
        Query(name="both", kind="histogram", column="x", categories=(True, 1, 0, "t"), clip_norm=1),
    )
    write_table(path, {"unit": range(6), "x": ["true", "1.0", "1", "t", "0", "2"]})
    assert compute_values(plan, path) == {"count": [4], "flags": [1, 4], "both": [1, 2, 1, 1]}


@pytest.mark.parametrize(
    ("labels", "cells", "expected_counts"),
    [
        ((1, "1.0"), ["1", "1.0", "1.00"], [3, 3]),
        (("0.5", "0.50"), [0.5, 0.25], [1, 1]),
        (("1.1", "1.10"), ["1.1", "1.10", "1.10"], [1, 2]),
        ((100_000, "1e+05"), ["100000", "1e+05"], [2, 1]),
        (("a", '"a"'), ["a", '"a"'], [2, 1]),
    ],
)
@pytest.mark.parametrize("file_format", ["parquet", "jsonl", "egrows"])
def test_total_is_independent_of_the_label_spellings_in_other_queries(
    tmp_path: Path,
    file_format: str,
    labels: tuple[int | str, str],
    cells: list[object],
    expected_counts: list[int],
) -> None:
    queries = (
        Query(name="count", kind="count", where={"x": labels[:1]}, clip_norm=1),
        Query(name="histogram", kind="histogram", column="x", categories=labels[1:], clip_norm=1),
    )
    path = write_table(tmp_path / f"a.{file_format}", {"unit": range(len(cells)), "x": cells})
    for query, expected_count in zip(queries, expected_counts, strict=True):
        assert compute_values(build_plan(query), path)[query.name] == [expected_count]
        assert compute_values(build_plan(*queries), path)[query.name] == [expected_count]


def test_similar_label_is_counted_once_if_queries_spell_another_label_differently(path: Path) -> None:
    plan = build_plan(
        Query(name="first", kind="count", where={"x": (1, "a")}, clip_norm=1),
        Query(name="second", kind="count", where={"x": ("1.0", "a", "a.")}, clip_norm=1),
    )
    write_table(path, {"unit": range(2), "x": ["a.", "\uff41"]})
    assert compute_totals(plan, path, is_unattended=True).diagnostics.causes == {"similar_label": 1}


@pytest.mark.parametrize("partition_columns", [None, ["x"]])
def test_small_fraction_in_a_partition_matches_the_label_of_its_value(
    tmp_path: Path, partition_columns: list[str] | None
) -> None:
    categories = ("0.0000001", "-0.00000000020", "3e-08")
    query = Query(name="q", kind="histogram", column="x", categories=categories, clip_norm=1)
    table = pa.table({"unit": range(4), "x": [1e-7, -2e-10, 3e-8, 1e-8]})
    pq.write_to_dataset(table, tmp_path, partition_cols=partition_columns)
    assert compute_values(build_plan(query), tmp_path) == {"q": [1, 1, 1]}


def test_identifiers_that_resemble_one_small_fraction_are_distinct_labels(path: Path) -> None:
    plan = build_plan(Query(name="q", kind="count", where={"x": ("10E-8",)}, clip_norm=1))
    assert compute_values(plan, write_table(path, {"unit": range(2), "x": ["10E-8", "1E-7"]})) == {"q": [1]}


def test_one_column_can_be_unit_label_and_value(path: Path) -> None:
    plan = build_plan(Query(name="q", kind="sum", column="unit", clip_norm=100, where={"unit": (2, 3)}))
    assert compute_values(plan, write_table(path, {"unit": [1, 2, 3, 3]})) == {"q": [8]}


def test_query_with_only_unusable_rows_is_reported(path: Path) -> None:
    plan = build_plan(
        *build_vector_plan(3).queries, Query(name="r", kind="count", clip_norm=1, where={"unit": ("b",)})
    )
    with pytest.raises(InputError, match=r"no value is usable.*another length"):
        compute_totals(plan, write_table(path, {"unit": ["a"], "x": [[1.0, 2.0]]}))
    cause_warning, *query_warnings = compute_totals(
        plan, path, is_unattended=True
    ).diagnostics.list_warnings()
    assert cause_warning.startswith("no_matching_tensors")
    assert query_warnings == [
        "query 'q' holds only noise: every matching row is unusable (wrong length)",
        "query 'r' holds only noise: no row matches its filter",
    ]


def test_missing_column_is_an_error_unless_no_selected_query_reads_it(path: Path) -> None:
    plan = build_plan(*SUM_PLAN.queries, Query(name="rows", kind="count", clip_norm=1))
    write_table(path, {"unit": ["a"], "y": [1]})
    with pytest.raises(InputError, match="missing column 'x'"):
        compute_totals(plan, path)
    assert list(compute_totals(plan, path, ["rows"]).payloads) == ["rows"]
    with pytest.raises(NotFoundError, match="no query named 'other'"):
        compute_totals(plan, path, ["other"])


def test_column_names_that_differ_only_in_case_are_an_error(path: Path) -> None:
    with pytest.raises(InputError, match="more than one"):
        compute_totals(SUM_PLAN, write_table(path, {"unit": ["a"], "x": [1], "X ": [2]}))


@pytest.mark.parametrize("category_count", [3, 33, 5000])
def test_histogram_of_any_width_clips_each_unit(tmp_path: Path, category_count: int) -> None:
    generator = np.random.default_rng(category_count)
    units, labels = generator.integers(0, 300, 9000), generator.zipf(1.3, 9000) % (category_count + 1)
    counts = np.zeros((300, category_count + 1))
    np.add.at(counts, (units, labels), 1)
    counts = counts[:, :-1]
    expected = (counts * 9 / np.maximum(9, np.linalg.norm(counts, axis=1, keepdims=True))).sum(axis=0)
    query = Query(
        name="q", kind="histogram", column="x", categories=tuple(range(category_count)), clip_norm=9
    )
    path = write_table(tmp_path / "a.parquet", {"unit": units, "x": labels})
    assert compute_values(build_plan(query), path)["q"] == pytest.approx(expected, abs=1e-4)


def test_more_than_64_distinct_filters(tmp_path: Path) -> None:
    queries = (Query(name=f"q{i}", kind="count", clip_norm=1, where={"x": (i, i + 1)}) for i in range(130))
    path = write_table(tmp_path / "a.parquet", {"unit": range(130), "x": range(130)})
    assert list(compute_values(build_plan(*queries), path).values()) == [[2]] * 129 + [[1]]


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_files_with_differing_physical_types_combine(tmp_path: Path, file_format: str) -> None:
    plan = build_plan(
        Query(name="units", kind="count", clip_norm=1, where={"label": (5,)}),
        Query(name="sum", kind="sum", column="value", clip_norm=100),
        Query(name="vector", kind="vector_sum", column="x", dimension=2, clip_norm=100),
    )
    text_types = [pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.binary(1)]
    number_types = [pa.int8(), pa.uint64(), pa.float16(), pa.float32(), pa.float64()]
    keys = [pa.array(["5", "6"]).cast(kind) for kind in text_types]
    numbers = [pa.array([5, 6]).cast(kind) for kind in number_types]
    numbers.append(pa.array([decimal.Decimal("5.00"), decimal.Decimal("6.00")]))
    keys += [*numbers, keys[0].dictionary_encode(), numbers[0].dictionary_encode()]
    values = [*numbers, *keys[:3], *keys[-2:]]
    list_types = [pa.list_, pa.large_list, lambda kind: pa.list_(kind, 2), pa.list_view, pa.large_list_view]
    for index, key in enumerate(keys):
        vectors = pa.array([[1, 2], [3, 4]], list_types[index % 5](number_types[index // 3]))
        columns = {"unit": key, "label": key, "value": values[index % len(values)], "x": vectors}
        write_table(tmp_path / f"{index}.{file_format}", columns)
    expected = {"units": [1], "sum": [11 * len(keys)], "vector": [4 * len(keys), 6 * len(keys)]}
    assert compute_values(plan, tmp_path) == expected


def test_uuid_unit_equals_its_text(tmp_path: Path) -> None:
    unit = uuid.UUID(int=2**100)
    write_table(tmp_path / "a.parquet", {"unit": pa.array([unit.bytes], pa.uuid())})
    write_table(tmp_path / "b.csv", {"unit": [str(unit)]})
    assert compute_values(UNIT_COUNT_PLAN, tmp_path) == {"q": [1]}


def test_columns_of_the_null_type_contribute_nothing(path: Path) -> None:
    plan = build_plan(
        *SUM_PLAN.queries, Query(name="h", kind="histogram", column="x", categories=(1,), clip_norm=1)
    )
    assert compute_values(plan, write_table(path, {"unit": ["a"], "x": pa.nulls(1)})) == {"q": [0], "h": [0]}


def test_null_in_the_dictionary_of_an_extension_type_is_a_null_value(tmp_path: Path) -> None:
    storage = pa.DictionaryArray.from_arrays([0, 1], [1.5, None])
    values = pa.ExtensionArray.from_storage(pa.opaque(storage.type, "amount", "vendor"), storage)
    totals = compute_totals(SUM_PLAN, write_table(tmp_path / "a.arrow", {"unit": ["a", "b"], "x": values}))
    assert totals.diagnostics.queries["q"].skipped_rows == {"null_value": 1}


def test_booleans_sum_as_zero_and_one(path: Path) -> None:
    assert compute_values(SUM_PLAN, write_table(path, {"unit": list("abc"), "x": [True, False, True]})) == {
        "q": [2]
    }


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"unit": ["a"], "x": pa.array([1], pa.timestamp("s"))}, "cannot be summed"),
    ],
)
def test_unusable_column_type_is_an_error(tmp_path: Path, columns: dict[str, object], message: str) -> None:
    with pytest.raises(InputError, match=message):
        compute_totals(SUM_PLAN, write_table(tmp_path / "a.parquet", columns))
