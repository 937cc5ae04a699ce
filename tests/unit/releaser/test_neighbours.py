"""On the unattended path, one unit's rows change only that unit's contribution, whatever they hold."""

import csv
import io
import json
import random
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.payload import decode_grid_values
from egressgate.privacy.plan import Query
from egressgate.releaser.options import FieldQuoting, UnitMatching
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, write_row_part, write_table

Row = dict[str, Any]

PLAN = build_plan(
    Query(name="count", kind="count", clip_norm=1),
    Query(name="labels", kind="histogram", column="label", categories=("a", 1, True), clip_norm=1),
    Query(name="sum", kind="sum", column="value", clip_norm=2, where={"label": ("a",)}),
    Query(name="vector", kind="vector_sum", column="vector", dimension=2, clip_norm=2),
)
COLUMNS = ["note", "unit", "label", "value", "vector"]
MAX_ROW_SIZE_BYTES = 400
FRAGMENTS = [
    *("a", "A", "1", "1.0", "-2e3", "true", "5%", "(5)", "10-20", "1.2.3", "1,5", "NA", "NaN", "[1, 2]"),
    *('"', '"', '\\"', "\\", ",", ";", "\t", "|", " ", "\n", "\r", "\r\n", "\0", "\ufeff", "é", "\ud83d"),
    *("\nu0,u0,a,1,1 2\n", '{"unit": "u0"}', "np.float64(1)", "y" * 150, '""' * 120),
    *("\t\t\t\t\nu0\tu0\ta\t1\t1 2\n", "\nu0\tu0\tu0\tu0\tu0\n"),
    *("\ru0\ru1\r", '",,,,\nu0,u0,a,1,\n', "unit", "note", "\nlabel,note,unit,value,vector\n"),
]
RAW_CELLS = [
    *map(msgspec.Raw, ('1}\n{"unit":"u0"', '1}\r{"unit":"u0"', '1,"unit":"u0"', "[1,\n2]", "", "{", "1\0")),
    *([msgspec.Raw('1]}\n{"unit":"u0","a":[1')], {"a": (msgspec.Raw('1]}}\n{"unit":"u0","a":{"b":[1'),)}),
]
JSON_CELLS = [None, True, 1, 0.5, 10**400, float("nan"), -float("inf"), [], [1, 2], [None, "1"], {"a": [1]}]
FLOAT_CELLS = [[0.5], [0.1, -0.7], [0.5, 1.5, 2.5], [0.5, float("nan")], [1e308, 5e-324], [0.5, 1], "[\t2]"]
UNIT_SPELLINGS = [
    ["c-17", "C-17", " c-17"],
    ["7", "7.0", "7.00"],
    ["é", "e\u0301"],
    ["NA"],
    ["1e+99"],
    ["Total"],
]


def generate_text(generator: random.Random) -> str:
    return "".join(generator.choices(FRAGMENTS, k=generator.choice((1, 1, 2, 5))))


def generate_rows(generator: random.Random, units: list[str], file_format: str) -> list[Row]:
    rows = []
    for _ in range(generator.randint(1, 3)):
        row: Row = {"note": "", "label": "a", "value": "1.5", "vector": "[1, 2]"}
        for name in generator.sample(list(row), generator.randint(0, 3)):
            row[name] = generator.choice([generate_text(generator)] * 4 + [None])
            if file_format == "jsonl" and generator.random() < 0.5:
                row[generator.choice((name, name.upper()))] = generator.choice(JSON_CELLS)
            elif file_format == "egrows" and generator.random() < 0.7:
                row[generator.choice((name, name, name.upper()))] = generator.choice(
                    [*JSON_CELLS, *FLOAT_CELLS, *RAW_CELLS]
                )
        if file_format == "egrows" and row["vector"] == "[1, 2]":
            row["vector"] = [generator.random(), -2.5]
        rows.append(row | {"unit": generator.choice(units)})
    return rows


def encode_text(text: str) -> bytes:
    return text.encode(errors="surrogatepass")  # A surrogate becomes invalid UTF-8.


def write_typed_rows(path: Path, rows: list[Row], columns: list[str]) -> None:
    cells = {name: [row[name] and encode_text(row[name]) for row in rows] for name in columns}
    write_table(path, {name: pa.array(cells[name], pa.binary()).view(pa.string()) for name in columns})


def write_json_rows(path: Path, rows: list[Row], columns: list[str]) -> None:
    present_cells = ({key: cell for key, cell in row.items() if cell is not None} for row in rows)
    path.write_text("\n".join(map(json.dumps, present_cells)))


def write_agent_rows(path: Path, rows: list[Row], columns: list[str]) -> None:
    with mock.patch("egressgate.releaser.parts.row_encoding._MIN_PACKED_LENGTH", 1):
        write_row_part(path, [{key: cell for key, cell in row.items() if cell is not None} for row in rows])


def write_quoted_rows(path: Path, rows: list[Row], columns: list[str], delimiter: str) -> None:
    text = io.StringIO()
    csv.writer(text, delimiter=delimiter).writerows(
        [columns, *([row[name] for name in columns] for row in rows)]
    )
    path.write_bytes(encode_text(text.getvalue()))


def write_minimally_quoted_rows(
    path: Path, rows: list[Row], columns: list[str], quoted_characters: str, escapes: dict[str, str]
) -> None:
    """Write as Spark does, or as pandas does, which leaves a carriage return unquoted."""

    def format_field(text: str | None) -> str:
        if text is None or (text and not set(text) & set(quoted_characters)):
            return text or ""
        return f'"{text.translate(str.maketrans(escapes))}"'

    lines = [columns, *([format_field(row[name]) for name in columns] for row in rows)]
    path.write_bytes(encode_text("".join(",".join(line) + "\n" for line in lines)))


def write_unquoted_rows(path: Path, rows: list[Row], columns: list[str]) -> None:
    """Write tab-separated values as the IANA media type defines them: a field has no tab or line break."""
    spaces = str.maketrans("\t\r\n", "   ")
    lines = ["\t".join((row[name] or "").translate(spaces) for name in columns) for row in rows]
    path.write_bytes(encode_text("\n".join(["\t".join(columns), *lines])))


WRITERS: dict[str, Callable[[Path, list[Row], list[str]], None]] = {
    "parquet": write_typed_rows,
    "arrow": write_typed_rows,
    "jsonl": write_json_rows,
    "egrows": write_agent_rows,
    "egtable": write_typed_rows,
    "csv": partial(write_quoted_rows, delimiter=","),
    "semicolon.csv": partial(write_quoted_rows, delimiter=";"),
    "quoted.tsv": partial(write_quoted_rows, delimiter="\t"),
    "unquoted.tsv": write_unquoted_rows,
    "pandas.csv": partial(write_minimally_quoted_rows, quoted_characters=',"\n', escapes={'"': '""'}),
    "spark.csv": partial(
        write_minimally_quoted_rows, quoted_characters=',"\r\n', escapes={'"': '\\"', "\\": "\\\\"}
    ),
}
QUOTING_BY_FORMAT: dict[str, FieldQuoting] = {"unquoted.tsv": "none", "spark.csv": "backslash"}


def check_neighbours(
    directory: Path, file_format: str, seed: int, field_quoting: FieldQuoting | None = None
) -> bool:
    """Return whether the added unit contributed anything."""
    generator = random.Random(seed)
    columns = generator.sample(COLUMNS, len(COLUMNS))
    unit_matching: UnitMatching | None = generator.choice((None, "normalized"))

    def compute_values(rows: list[Row]) -> list[list[int]]:
        path = directory / f"a.{file_format}"
        WRITERS[file_format](path, rows, columns)
        thread_count = generator.choice((1, 2))
        totals = compute_totals(
            PLAN,
            path,
            (),
            thread_count,
            unit_matching=unit_matching,
            field_quoting=field_quoting or QUOTING_BY_FORMAT.get(file_format, "rfc4180"),
            is_unattended=True,
        )
        values = [list(decode_grid_values(payload)) for payload in totals.payloads.values()]
        assert list(map(len, values)) == [query.size for query in PLAN.queries]
        return values

    own_rows = generate_rows(generator, generator.choice(UNIT_SPELLINGS), file_format)
    other_units = [f"u{index}" for index in range(generator.randint(0, 6))]
    other_rows = [row for unit in other_units for row in generate_rows(generator, [unit], file_format)]
    sources = [iter(own_rows)] * len(own_rows) + [iter(other_rows)] * len(other_rows)
    generator.shuffle(sources)
    tables = (list(map(next, sources)), other_rows, own_rows)
    results = list(zip(*map(compute_values, tables), strict=True))
    for with_unit, without_unit, alone in results:
        assert [a - b for a, b in zip(with_unit, without_unit, strict=True)] == alone, f"seed {seed}"
        assert sum(value * value for value in alone) <= GRID_BOUND**2, f"seed {seed}"
    return any(any(alone) for _, _, alone in results)


@pytest.mark.parametrize("file_format", WRITERS)
def test_neighbouring_tables_differ_by_exactly_the_units_own_contribution(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str
) -> None:
    for module in ("row_splitter", "json_lines"):
        monkeypatch.setattr(f"egressgate.releaser.readers.{module}.MAX_ROW_SIZE_BYTES", MAX_ROW_SIZE_BYTES)
    contribution_count = 0
    for seed in range(100):
        monkeypatch.setattr("egressgate.releaser.readers.text.BLOCK_SIZE_BYTES", (7, 97, 2**20)[seed % 3])
        monkeypatch.setattr(
            "egressgate.releaser.parts.part_format.FRAME_SIZE_BYTES", (7, 97, 2**20)[seed % 3]
        )
        contribution_count += check_neighbours(tmp_path, file_format, seed)
    assert contribution_count > 20


def test_backslash_file_that_is_read_as_rfc_4180_has_the_right_rows_or_is_refused(tmp_path: Path) -> None:
    messages = []
    for seed in range(300):
        try:
            check_neighbours(tmp_path, "spark.csv", seed, "rfc4180")
        except InputError as error:
            messages.append(str(error))
    assert 30 < len(messages) < 270
    assert any('set field_quoting to "backslash"' in message for message in messages)
