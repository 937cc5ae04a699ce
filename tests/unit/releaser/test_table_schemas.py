"""A declared schema, and never a row, decides whether a day's tables fit the plan."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser import OutcomeWriter, seal_outcomes
from egressgate.releaser.totals import compute_totals
from tests.support.object_store import serve_object_store
from tests.support.site_log import START_DATE
from tests.unit.releaser.outcomes import build_plan, compute_values

PLAN = build_plan(
    Query(
        name="q",
        kind="vector_sum",
        column="x",
        clip_norm=8,
        table="gradients",
        tensors={"a": (2, 2)},
        encoding="int64",
    )
)
TENSOR = np.ones((2, 2))
MATRICES = [
    TENSOR,
    np.ones((4, 1)),
    np.ones((1, 2, 2)),
    TENSOR.tolist(),
    list(TENSOR),
    [TENSOR[0, :1], TENSOR],
]


def write_day(directory: Path | str, table_name: str, tensors: dict[str, Any], cells: list[Any]) -> str:
    writer = OutcomeWriter(directory, START_DATE, tables={table_name: {"X": tensors}, "other": {}})
    writer.write_rows([{"unit": "a"}], table_name="other")
    for cell in cells:
        writer.write_rows([{"unit": "a", "X": cell}], table_name=table_name)
    writer.mark_complete()
    return str(writer.directory)


@pytest.mark.parametrize("row_count", [0, 1, 2])
@pytest.mark.parametrize(
    ("table_name", "tensors", "message"),
    [
        ("gradient", {"a": TENSOR}, r"the table 'gradients', but the producer declares only \['gradient'"),
        (
            "gradients",
            {"a.default": TENSOR},
            r"tensor 'a' is absent in the declared column 'X', but \[2, 2\]",
        ),
        ("gradients", {"a": np.ones(4)}, r"tensor 'a' is \[4\] in the declared column 'X', but \[2, 2\]"),
    ],
)
def test_wrong_declaration_holds_back_the_day_whatever_its_rows(
    tmp_path: Path, row_count: int, table_name: str, tensors: dict[str, Any], message: str
) -> None:
    day_directory = write_day(tmp_path, table_name, tensors, [tensors] * row_count)
    with pytest.raises(InputError, match=message):
        compute_totals(PLAN, day_directory, is_unattended=True)


@pytest.mark.parametrize("cells", [[], [None], [{}], [{"a": None}]])
def test_right_declaration_releases_the_day_whatever_its_rows(tmp_path: Path, cells: list[Any]) -> None:
    day_directory = write_day(tmp_path, "Gradients", {"a": [2, 2]}, cells)
    assert compute_totals(PLAN, day_directory, is_unattended=True).payloads["q"] == bytes(32)


def test_declared_table_without_parts_is_empty_beside_an_unread_one(tmp_path: Path) -> None:
    assert compute_values(PLAN, write_day(tmp_path, "gradients", {"a": TENSOR}, [])) == {"q": [0] * 4}


def test_declaration_in_a_store_survives_sealing(tmp_path: Path) -> None:
    (tmp_path / "bucket").mkdir()
    with serve_object_store(tmp_path) as url_template:
        url = url_template.format(write_day(url_template.format("bucket"), "gradients", {"b": TENSOR}, []))
        for _ in range(2):
            with pytest.raises(InputError, match="tensor 'a' is absent"):
                compute_totals(PLAN, url, is_unattended=True)
            seal_outcomes(url)


def test_writer_refuses_what_contradicts_its_declaration(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="tables must be"):
        OutcomeWriter(tmp_path, START_DATE, tables={"gradients": {"a": TENSOR}})
    writer = OutcomeWriter(tmp_path, START_DATE, tables={"gradients": {"x": {"a": TENSOR}}})
    for table in ({"unit": ["a"]}, pa.table({"unit": ["a"]})):
        with pytest.raises(InputError, match="table_name 'gradient' is not in tables"):
            writer.write_table(table, table_name="gradient")
    wrong_row = {"unit": "a", "x": {"a.default": TENSOR}}
    with pytest.raises(InputError, match=r"row 1: column 'x' has a tensor .* 'a\.default'"):
        writer.write_rows([valid_row := {"unit": "b", "x": {"a": TENSOR}}, wrong_row], table_name="gradients")
    assert not list(writer.directory.iterdir())
    writer.write_rows([valid_row], table_name="gradients")
    assert compute_values(PLAN, writer.directory) == {"q": [1] * 4}


@pytest.mark.parametrize("table_name", [None, "gradients"])
@pytest.mark.parametrize("cell", MATRICES)
def test_column_of_matrices_is_refused_and_one_matrix_skips_its_row(
    tmp_path: Path, table_name: str | None, cell: Any
) -> None:
    writer, wrong_row = OutcomeWriter(tmp_path, START_DATE), {"unit": "a", "x": cell}
    with pytest.raises(InputError, match=r"in every row, column 'x' has a matrix .* reshape\(-1\)"):
        writer.write_rows([wrong_row] * 2, table_name=table_name)
    assert not list(writer.directory.iterdir())
    writer.write_rows([wrong_row, {"unit": "b", "x": np.ones((1, 4))}, wrong_row], table_name=table_name)
    writer.write_rows([{"unit": [[1, 2], [3, 4]], "x": [[1.0] * 4]}], table_name=table_name)
    plan = build_plan(
        Query(name="q", kind="vector_sum", column="x", clip_norm=8, table=table_name, dimension=4)
    )
    assert compute_values(plan, writer.directory) == {"q": [2] * 4}
