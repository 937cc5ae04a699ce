"""Under `row_id_column`, a repeated row counts once, and no unit's rows affect those of another."""

import json
import random
import tempfile
import uuid
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from egressgate.errors import InputError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import decode_grid_values, decode_values
from egressgate.privacy.plan import Query
from egressgate.releaser.readers.segments import read_segments
from egressgate.releaser.results import Totals
from egressgate.releaser.sums.resources import MemoryBudget
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_plan, build_vector_plan, write_table

Row = dict[str, Any]

COUNT_QUERY = Query(name="count", kind="count", clip_norm=64)
COUNT_PLAN = build_plan(COUNT_QUERY)
PLAN = build_plan(
    COUNT_QUERY,
    Query(name="labels", kind="histogram", column="label", categories=("a", "b"), clip_norm=2),
    Query(name="sum", kind="sum", column="x", clip_norm=4, where={"label": ("a",)}),
    Query(name="vector", kind="vector_sum", column="v", dimension=8, clip_norm=4),
)


def build_row(unit: object, row_id: object, **cells: object) -> Row:
    return {"unit": unit, "id": row_id, "label": "a", "x": 1.0, "v": [0.5] * 8} | cells


def write_rows(path: Path, rows: list[Row]) -> Path:
    return write_table(path, pa.Table.from_pylist(rows))


def read_day(location: Path | list[Path], **options: Any) -> Totals:
    return compute_totals(PLAN, location, row_id_column="id", **options)


def count_rows(totals: Totals) -> float:
    [row_count] = decode_values(COUNT_QUERY, totals.payloads["count"])
    assert row_count == totals.diagnostics.queries["count"].used_row_count
    return row_count


@pytest.mark.parametrize("second_format", FORMATS)
@pytest.mark.parametrize("first_format", FORMATS)
def test_repeated_rows_give_the_totals_of_the_distinct_rows(
    tmp_path: Path, first_format: str, second_format: str
) -> None:
    generator = random.Random(1)
    rows = [
        build_row(
            f"u{index % 40}",
            f"task-{index}",
            label=generator.choice(("a", "b", "other", None)),
            x=generator.choice((generator.gauss(), None, float("nan"))),
            v=generator.choice(([generator.gauss() for _ in range(8)], None, [], [1.0] * 3, [1.0] * 9)),
        )
        for index in range(200)
    ]
    expected = compute_totals(PLAN, write_rows(tmp_path / "distinct.arrow", rows))
    paths = [
        write_rows(tmp_path / f"a.{first_format}", rows + rows[:7]),
        write_rows(tmp_path / f"b.{second_format}", rows[:150]),
    ]
    totals = read_day(paths)
    assert totals.payloads == expected.payloads
    assert (totals.diagnostics.row_count, totals.diagnostics.duplicate_row_count) == (357, 157)
    assert count_rows(totals) == 200
    assert read_day(paths, thread_count=3, is_unattended=True) == totals


@pytest.mark.parametrize(
    "row_ids_by_name",
    [
        {"a.csv": range(200), "b0.csv": range(100), "b1.csv": range(100, 200)},
        {"v=1/a.csv": range(100), "v=2/a.csv": range(100)},
        {"a.csv": range(99), "b.csv": range(99)[::-1]},
        {f"{prefix}{start}.csv": range(start, start + 3) for prefix in "ab" for start in range(0, 102, 3)},
        {"a.csv": range(200), "a (1).csv": range(200), "a.parquet": range(200)},
    ],
    ids=["other part boundaries", "partition", "reordered", "small parts", "named as copies"],
)
@pytest.mark.parametrize("is_unattended", [False, True])
def test_second_export_counts_once_without_a_warning(
    tmp_path: Path, row_ids_by_name: dict[str, range], is_unattended: bool
) -> None:
    for name, row_ids in row_ids_by_name.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        write_table(tmp_path / name, {"unit": row_ids, "id": row_ids})
    totals = compute_totals(COUNT_PLAN, tmp_path, row_id_column="id", is_unattended=is_unattended)
    assert count_rows(totals) == len(set().union(*row_ids_by_name.values()))
    assert totals.diagnostics.list_warnings() == []


def test_spaces_around_a_row_id_are_ignored(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("unit, id\na, 7.0\na,t 1  \na,t1\na, NULL\n")
    write_table(tmp_path / "b.parquet", {"unit": ["a"] * 4, "id": [b"7", b"t 1", b"\xff ", b"\xff"]})
    totals = compute_totals(COUNT_PLAN, tmp_path, row_id_column="id", is_unattended=True)
    assert (count_rows(totals), totals.diagnostics.causes) == (5, {"missing_row_id": 1})


def test_binary_uuid_keeps_a_byte_that_is_a_space(tmp_path: Path) -> None:
    row_id = uuid.UUID("20ff04e0-4f89-11d3-9a0c-0305e82c3320")
    write_table(tmp_path / "a.csv", {"unit": ["a"], "id": [str(row_id)]})
    write_table(tmp_path / "b.parquet", {"unit": ["a"], "id": [row_id.bytes]})
    assert count_rows(compute_totals(COUNT_PLAN, tmp_path, row_id_column="id")) == 1


def test_cells_are_compared_as_parsed_and_unread_columns_are_ignored(tmp_path: Path) -> None:
    write_rows(tmp_path / "a.parquet", [build_row(7, 1, x=0, v=[1] * 8, offset=1)])
    write_rows(tmp_path / "b.arrow", [build_row(7.0, 1.0, x=-0.0, v=np.ones(8, np.float32), offset=2)])
    (tmp_path / "c.csv").write_text("v,x,label, ID ,unit\n1 1 1 1 1 1 1 1e0,0.00, A,1.0,7\n")
    (tmp_path / "d.jsonl").write_text(
        json.dumps(build_row("7", "1", x="0", v=[1] * 8)).replace('"1"', '"\\u0031"')
    )
    (tmp_path / "id=1").mkdir()
    write_table(tmp_path / "id=1/e.parquet", {"unit": [7], "label": ["a"], "x": [False], "v": [[1.0] * 8]})
    assert count_rows(read_day(tmp_path)) == 1


def test_uuid_is_one_row_id_as_bytes_and_as_text(tmp_path: Path) -> None:
    row_id = uuid.UUID(int=7**45)
    columns = (
        pa.array([row_id.bytes], pa.uuid()),
        [row_id.bytes],
        pa.array([str(row_id)]).dictionary_encode(),
    )
    for index, column in enumerate(columns):
        write_table(tmp_path / f"{index}.arrow", {"unit": ["a"], "id": column})
    assert count_rows(compute_totals(COUNT_PLAN, tmp_path, row_id_column="ID")) == 1


@pytest.mark.parametrize("file_format", FORMATS)
def test_rows_that_differ_in_unit_or_id_all_count(tmp_path: Path, file_format: str) -> None:
    row_ids = ["aB", "ab", "a b", "7", "007", "3.1", "3.10", "", "y" * 5000 + "a", "y" * 5000 + "b"]
    pairs = [("a", "bc"), ("ab", "c"), ("b", "bc"), *(("u", row_id) for row_id in row_ids)]
    path = write_rows(tmp_path / f"a.{file_format}", [build_row(*pair) for pair in pairs] * 2)
    assert count_rows(read_day(path, unit_matching="normalized")) == len(pairs)


@pytest.mark.parametrize("query_names", [(), ("count",)])
@pytest.mark.parametrize(
    "cells", [{"label": "b"}, {"x": 2.0}, {"x": None}, {"v": [0.5] * 7 + [0.25]}], ids=str
)
def test_rows_that_share_an_id_and_differ_are_refused_or_both_count(
    tmp_path: Path, cells: Row, query_names: tuple[str, ...]
) -> None:
    path = write_rows(
        tmp_path / "a.parquet", [build_row("u", "SECRET"), build_row("u", "SECRET", **cells)] * 2
    )
    with pytest.raises(InputError, match=r"^column 'id': rows of one unit share") as raised:
        read_day(path, query_names=query_names)
    assert "SECRET" not in str(raised.value)
    totals = read_day(path, query_names=query_names, is_unattended=True)
    assert (count_rows(totals), totals.diagnostics.causes) == (2, {"conflicting_row_id": 1})
    assert len(totals.payloads) == len(query_names or PLAN.queries)


def test_each_query_has_the_same_totals_alone(tmp_path: Path) -> None:
    rows = [build_row(index % 5, index % 20, label="ab"[index % 2], x=index % 3) for index in range(99)]
    path = write_rows(tmp_path / "a.jsonl", rows)
    for name, payload in read_day(path, is_unattended=True).payloads.items():
        assert read_day(path, query_names=[name], is_unattended=True).payloads == {name: payload}


@pytest.mark.parametrize("file_format", FORMATS)
def test_rows_without_an_id_are_refused_or_all_count(tmp_path: Path, file_format: str) -> None:
    rows = [build_row("u", None), build_row("u", 2.0**60), build_row("u", 1.0), build_row(None, None)]
    path = write_rows(tmp_path / f"a.{file_format}", rows * 2)
    with pytest.raises(InputError, match=rf"a\.{file_format}: column 'id': a row has a null or unusable"):
        read_day(path)
    totals = read_day(path, is_unattended=True)
    assert (count_rows(totals), totals.diagnostics.causes) == (5, {"missing_row_id": 4})


@pytest.mark.parametrize("file_format", FORMATS)
def test_file_without_the_column_is_refused(tmp_path: Path, file_format: str) -> None:
    path = write_table(tmp_path / f"a.{file_format}", {"unit": ["a"]})
    with pytest.raises(InputError, match=r"column 'id'"):
        compute_totals(COUNT_PLAN, path, row_id_column="id")


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("column", ["unit", "label", "x", "v"])
def test_plan_may_also_read_the_row_id_column(tmp_path: Path, file_format: str, column: str) -> None:
    rows = [build_row("u", 1), build_row("w", 2, label="b", x=2.0, v=[0.25] * 8)]
    expected = compute_totals(PLAN, write_rows(tmp_path / "distinct.arrow", rows))
    path = write_rows(tmp_path / f"a.{file_format}", rows * 2)
    assert compute_totals(PLAN, path, row_id_column=column).payloads == expected.payloads


def test_register_needs_no_row_id(tmp_path: Path) -> None:
    register = write_table(tmp_path / "register.csv", {"unit": ["u"]})
    path = write_rows(
        tmp_path / "a.csv", [build_row("u", 1), build_row("w", 1), build_row("w", 1, x=2.0)] * 2
    )
    diagnostics = read_day(path, unit_register=register).diagnostics
    assert (diagnostics.duplicate_row_count, diagnostics.unregistered_unit_row_count) == (1, 4)


def test_repetition_does_not_hide_a_second_spelling_of_its_unit(tmp_path: Path) -> None:
    path = write_rows(tmp_path / "a.csv", [build_row("u", 1), build_row("U", 1)])
    assert read_day(path, is_unattended=True).diagnostics.causes == {"ambiguous_unit": 1}
    assert count_rows(read_day(path, unit_matching="normalized")) == 1
    assert count_rows(read_day(path, unit_matching="exact")) == 2


def test_vectors_that_are_decoded_in_chunks_are_compared_by_row(tmp_path: Path) -> None:
    row_ids = np.arange(6000) % 4001
    vectors = pa.FixedSizeListArray.from_arrays(
        np.random.default_rng(1).random((4001, 64))[row_ids].ravel(), 64
    )
    path = write_table(tmp_path / "a.parquet", {"unit": row_ids % 9, "id": row_ids, "x": vectors})
    assert (
        compute_totals(build_vector_plan(64), path, row_id_column="id").diagnostics.duplicate_row_count
        == 1999
    )


@pytest.mark.parametrize("unit_count", [1, 300])
def test_totals_and_counts_are_identical_under_any_memory_limit(tmp_path: Path, unit_count: int) -> None:
    def read_in_passes(sums_bytes: int, thread_count: int) -> tuple[Totals, int]:
        with (
            mock.patch(
                "egressgate.releaser.totals.divide_memory", return_value=MemoryBudget(sums_bytes, 1, 1)
            ),
            mock.patch("egressgate.releaser.totals.read_segments", side_effect=read_segments) as spy,
        ):
            return read_day(tmp_path, thread_count=thread_count, is_unattended=True), spy.call_count

    generator = random.Random(unit_count)
    pairs = [(generator.randrange(9000), float(generator.random() < 0.9)) for _ in range(15_000)]
    for index, file_format in enumerate(("parquet", "arrow", "csv")):
        rows = [build_row(row_id % unit_count, row_id, x=x) for row_id, x in pairs[index::3]]
        write_rows(tmp_path / f"{index}.{file_format}", rows)
    expected, pass_count = read_in_passes(2**30, 1)
    assert pass_count == 1
    assert expected.diagnostics.queries["count"].used_row_count == len(set(pairs))
    assert expected.diagnostics.causes == {"conflicting_row_id": len(set(pairs)) - len(dict(pairs))}
    for sums_bytes, thread_count, min_pass_count in ((450_000, 1, 2), (250_000, 2, 3), (100_000, 1, 4)):
        totals, pass_count = read_in_passes(sums_bytes, thread_count)
        assert totals == expected
        assert pass_count >= min_pass_count


@pytest.mark.parametrize("row_id_column", ["", " ", 7])
def test_invalid_row_id_column_is_an_error(tmp_path: Path, row_id_column: Any) -> None:
    with pytest.raises(InputError, match="row_id_column must be"):
        compute_totals(PLAN, tmp_path, row_id_column=row_id_column)


def generate_rows(units: list[str]) -> st.SearchStrategy[list[Row]]:
    """All units share few IDs. Sums of these values are exact in any order."""
    cells = {
        "unit": st.sampled_from(units),
        "id": st.sampled_from(["1", "1.0", "2", "t", None]),
        "label": st.sampled_from(["a", "A", "b", "other", None]),
        "x": st.sampled_from([1.0, -2.5, 64.0, None, float("inf")]),
        "v": st.sampled_from([[0.5] * 8, [-3.0] * 8, [1.0], None]),
    }
    repetitions = st.lists(st.tuples(st.fixed_dictionaries(cells), st.integers(1, 3)), min_size=1, max_size=6)
    return repetitions.map(lambda items: [row for row, count in items for _ in range(count)])


@settings(derandomize=True, deadline=None, max_examples=200, suppress_health_check=list(HealthCheck))
@given(
    own_rows=st.sampled_from([["7"], ["7", "7.0"], ["7", " 7"], ["c", "C"], ["c"], ["NA"]]).flatmap(
        generate_rows
    ),
    other_rows=generate_rows(["1", "2", "3", "u"]),
    options=st.fixed_dictionaries(
        {
            "unit_matching": st.sampled_from([None, "normalized"]),
            "unit_type": st.sampled_from(["string", "integer"]),
            "unit_pattern": st.sampled_from([None, "[17cu]"]),
        }
    ),
    generator=st.randoms(use_true_random=True),
)
def test_adding_a_unit_changes_no_other_contribution_with_any_duplicates_in_any_file_order(
    own_rows: list[Row], other_rows: list[Row], options: dict[str, Any], generator: random.Random
) -> None:
    def compute_grid_totals(rows: list[Row]) -> list[list[int]]:
        """Each call has another order and other files and formats. A day that is held back raises."""
        rows, file_count = generator.sample(rows, len(rows)), generator.randint(1, min(4, len(rows)))
        with tempfile.TemporaryDirectory() as directory:
            for index in range(file_count):
                write_rows(Path(directory, f"{index}.{generator.choice(FORMATS)}"), rows[index::file_count])
            totals = read_day(
                Path(directory), thread_count=generator.randint(1, 2), is_unattended=True, **options
            )
        return [list(decode_grid_values(payload)) for payload in totals.payloads.values()]

    distinct_rows = [
        row for index, row in enumerate(own_rows) if row["id"] is None or row not in own_rows[:index]
    ]
    tables = (own_rows + other_rows, other_rows, distinct_rows)
    for with_unit, without_unit, alone in zip(*map(compute_grid_totals, tables), strict=True):
        assert [first - second for first, second in zip(with_unit, without_unit, strict=True)] == alone
        assert sum(value * value for value in alone) <= GRID_BOUND**2
