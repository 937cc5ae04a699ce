"""OutcomeWriter's parts give the totals of JSON Lines and Parquet, and any damage to one is an error."""

import datetime
import random
import subprocess
import sys
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.parts import part_format, row_encoding
from egressgate.releaser.parts.part_format import FrameContent
from egressgate.releaser.parts.row_encoding import encode_row
from egressgate.releaser.readers import json_lines, segments
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writer import OutcomeWriter
from tests.unit.releaser.outcomes import (
    build_plan,
    build_vector_plan,
    compute_values,
    write_row_part,
    write_table,
)
from tests.unit.releaser.test_neighbours import FLOAT_CELLS, JSON_CELLS, generate_text

WINDOW = datetime.date(2027, 2, 10)
PART_FORMATS = ("egrows", "egtable")
VECTOR = [0.25] * 8
VECTOR_PLAN = build_vector_plan(8, clip_norm=100)
PLAN = build_plan(
    Query(name="vector", kind="vector_sum", column="x", dimension=8, clip_norm=3),
    Query(name="shared", kind="vector_sum", column="y", dimension=8, clip_norm=3),
    Query(name="sum", kind="sum", column="y", clip_norm=3),
    Query(
        name="labels",
        kind="histogram",
        column="label",
        categories=("a", msgspec.json.encode(VECTOR).decode()),
        clip_norm=2,
    ),
)
OTHER_CELLS = [
    *(
        *JSON_CELLS,
        *FLOAT_CELLS,
        VECTOR,
        [VECTOR],
        tuple(VECTOR),
        [1] * 8,
        [True] * 8,
        [0.5] * 9,
        [0.5] * 200,
    ),
    *([*VECTOR[1:], cell] for cell in (None, 1, "1", float("inf"), float("nan"), -0.0, 5e-324, 1.7e308)),
    *(np.float32(VECTOR) / 3, np.ones((1, 8)), Decimal("0.1"), WINDOW, b"\xff", msgspec.Raw(b"[\t8]")),
]


def generate_row(generator: random.Random, irregular_ratio: float) -> dict[str, Any]:
    vector = [generator.gauss() * 10 ** generator.randint(-9, 1) for _ in range(8)]
    row: dict[str, Any] = {"unit": generator.randrange(9), "x": vector, "y": vector[::-1], "label": "a"}
    for name in list(row):
        if generator.random() < irregular_ratio:
            cell = generator.choice([*OTHER_CELLS, generate_text(generator)])
            row[generator.choice((name, name, name, name.upper()))] = cell
        elif generator.random() < irregular_ratio:
            del row[name]
    return row


@pytest.mark.parametrize("seed", range(24))
def test_arbitrary_rows_give_the_totals_and_diagnostics_of_json_lines(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    generator = random.Random(seed)
    monkeypatch.setattr(part_format, "FRAME_SIZE_BYTES", (2**20, 2**20, 300)[seed % 3])
    for module in (row_encoding, json_lines):
        monkeypatch.setattr(module, "MAX_ROW_SIZE_BYTES", 900)
    for index in range(12):
        rows = [generate_row(generator, (0, 0.02, 0.1, 0.5)[seed % 4]) for _ in range(generator.randrange(9))]
        write_row_part(tmp_path / f"{index}.egrows", rows)
        (tmp_path / f"{index}.jsonl").write_bytes(b"".join(encode_row(row) + b"\n" for row in rows))
    actual, expected = (
        compute_totals(PLAN, sorted(tmp_path.glob(pattern)), is_unattended=True)
        for pattern in ("*.egrows", "*.jsonl")
    )
    expected.diagnostics.causes.pop("nested_unit", None)  # Unlike a part, a text file may be a JSON document.
    assert actual == expected
    assert expected.diagnostics.row_count


@pytest.mark.parametrize("frame_size_bytes", [40, 2**20])
@pytest.mark.parametrize("vector_type", [pa.list_(pa.float32(), 8), pa.large_list(pa.float64())])
@pytest.mark.parametrize(
    "units",
    [
        pa.array(["a", None, "b", "a"], pa.string_view()),
        pa.array(["a", None, "b", "a"]).dictionary_encode(),
        pa.array([1, None, 2, 1]).dictionary_encode(),
        pa.array([1, 2, 2**40, 1], pa.timestamp("s")),
        pa.array([b"\xff", b"a", b"b", b"\xff"]).view(pa.string()),
        pa.array([b"\xff", b"a", b"b", b"\xff"]).view(pa.string()).dictionary_encode(),
        pa.array([b"a" * 16, b"b" * 16, None, b"a" * 16], pa.uuid()),
    ],
    ids=lambda units: str(units.type),
)
def test_tables_give_the_totals_of_parquet(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    units: pa.Array,
    vector_type: pa.DataType,
    frame_size_bytes: int,
) -> None:
    monkeypatch.setattr(part_format, "FRAME_SIZE_BYTES", frame_size_bytes)
    table = pa.table({"unit": units, "x": pa.array([[index] * 8 for index in range(4)], vector_type)})
    for index, part in enumerate((table, table[1:], table[:0], table.select([1, 0])[:3])):
        for suffix in ("egtable", "parquet"):
            write_table(tmp_path / f"{index}.{suffix}", part)
    actual, expected = (
        compute_totals(VECTOR_PLAN, sorted(tmp_path.glob(pattern)), is_unattended=True)
        for pattern in ("*.egtable", "*.parquet")
    )
    assert actual == expected


@pytest.mark.parametrize("file_format", PART_FORMATS)
@pytest.mark.parametrize("frame_size_bytes", [1, 2**20])
def test_any_changed_byte_truncation_or_appended_part_is_an_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str, frame_size_bytes: int
) -> None:
    write_table(tmp_path / f"a.{file_format}", {"unit": ["a"], "x": [VECTOR]})
    monkeypatch.setattr(part_format, "FRAME_SIZE_BYTES", frame_size_bytes)
    path = write_table(tmp_path / f"b.{file_format}", {"unit": ["b", "c"], "x": [VECTOR] * 2})
    assert compute_values(VECTOR_PLAN, tmp_path) == {"q": [0.75] * 8}
    data = path.read_bytes()
    changed = [data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :] for at in range(0, len(data), 3)]
    without_first_frame = data[max(1, data.find(data[:4], 1)) :]
    for damaged in (*changed, *(data[:at] for at in range(0, len(data), 8)), data * 2, without_first_frame):
        path.write_bytes(damaged)
        with pytest.raises(InputError, match=rf"/b\.{file_format}: unreadable"):
            compute_totals(VECTOR_PLAN, tmp_path, is_unattended=True)


@pytest.mark.parametrize("reference", [b"9", b"1048584", b"-8", b"9223372036854775807", b"1e99"])
def test_vector_reference_cannot_leave_its_frame(tmp_path: Path, reference: bytes) -> None:
    write_table(tmp_path / "b.egrows", {"unit": ["b"], "x": [VECTOR]})
    frame = FrameContent(1, b'{"unit":"a","x":[\t%s]}\n' % reference, bytes(64))
    with (tmp_path / "a.egrows").open("wb") as file:
        part_format.write_frames(file, part_format.ROW_PART_MAGIC, [(frame, True)])
    with pytest.raises(InputError, match=r"/a\.egrows: unreadable"):
        compute_totals(VECTOR_PLAN, tmp_path)


@pytest.mark.parametrize("file_format", PART_FORMATS)
def test_later_format_asks_for_an_upgrade(tmp_path: Path, file_format: str) -> None:
    with mock.patch.object(part_format, "PART_FORMAT", 3):
        write_table(tmp_path / f"a.{file_format}", {"unit": ["a"], "x": [VECTOR]})
    with pytest.raises(InputError, match="upgrade needed: the part has format 3"):
        compute_totals(VECTOR_PLAN, tmp_path)


@pytest.mark.parametrize("file_format", PART_FORMATS)
@pytest.mark.parametrize("is_local", [True, False])
def test_regular_parts_are_read_together(tmp_path: Path, file_format: str, is_local: bool) -> None:
    for index in range(4):
        write_table(tmp_path / f"{index}.{file_format}", {"unit": [index, 9], "x": [VECTOR, None]})
    with (
        mock.patch.object(segments, "_list_file_segments", side_effect=AssertionError("read alone")),
        mock.patch("egressgate.releaser.sources.outcome_file.OutcomeFile.is_local", is_local),
    ):
        assert compute_values(VECTOR_PLAN, tmp_path) == {"q": [1] * 8}


def test_parts_are_read_without_numpy_as_in_the_command(tmp_path: Path) -> None:
    for file_format in PART_FORMATS:
        for name in ("a", "b", "c/d"):
            path = tmp_path / file_format / f"{name}.{file_format}"
            path.parent.mkdir(parents=True, exist_ok=True)
            write_table(path, {"unit": [name], "x": [VECTOR], "y": [VECTOR], "label": ["a"]})
    script = (
        "import sys; sys.modules['numpy'] = None; from egressgate.releaser import totals; "
        "files = totals.find_outcome_files(sys.argv[1]); "
        "print(totals.compute_file_totals(sys.stdin.buffer.read(), files, options=totals.ReadOptions("
        "is_unattended=True)).diagnostics.row_count)"
    )
    assert (
        subprocess.check_output([sys.executable, "-c", script, tmp_path], input=encode_plan(PLAN)) == b"6\n"
    )


@pytest.mark.parametrize("file_format", ["jsonl", "parquet", *PART_FORMATS])
def test_named_part_replaces_one_of_either_format(tmp_path: Path, file_format: str) -> None:
    writer = OutcomeWriter(tmp_path, WINDOW)
    path = write_table(writer.directory / f"first.{file_format}", {"unit": ["a"], "x": [[9.0] * 8]})
    rows = [{"unit": "a", "x": VECTOR}]
    if file_format in ("jsonl", "egrows"):
        assert writer.write_rows(rows, "first") == path
    else:
        assert writer.write_table(pa.Table.from_pylist(rows), "first") == path
    assert list(writer.directory.iterdir()) == [path]
    assert compute_values(VECTOR_PLAN, tmp_path) == {"q": VECTOR}
