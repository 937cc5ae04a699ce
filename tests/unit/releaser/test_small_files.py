"""Small files are encoded together, with the results and the messages of reading them one by one."""

import random
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser.readers import segments
from egressgate.releaser.results import Totals
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import FORMATS, build_vector_plan, write_table
from tests.unit.releaser.test_neighbours import (
    COLUMNS,
    PLAN,
    QUOTING_BY_FORMAT,
    UNIT_SPELLINGS,
    WRITERS,
    generate_rows,
)

VECTOR_PLAN = build_vector_plan(2)


def write_parts(directory: Path, file_format: str) -> None:
    for index in range(5):
        write_table(directory / f"{index}.{file_format}", {"unit": [f"u{index}"], "x": [[index, 1]]})


@pytest.mark.parametrize("file_format", WRITERS)
def test_arbitrary_rows_give_the_result_of_separate_reads(tmp_path: Path, file_format: str) -> None:
    generator, units = random.Random(1), [*"abcdefgh", *(unit for group in UNIT_SPELLINGS for unit in group)]
    for index in range(80):
        rows = generate_rows(generator, units, file_format)[: generator.randint(0, 3)]
        WRITERS[file_format](tmp_path / f"{index:02}.{file_format}", rows, COLUMNS[:: 1 if index % 9 else -1])

    def compute_result(thread_count: int) -> Totals:
        quoting = QUOTING_BY_FORMAT.get(file_format, "rfc4180")
        return compute_totals(PLAN, tmp_path, (), thread_count, field_quoting=quoting, is_unattended=True)

    with mock.patch("egressgate.releaser.sources.outcome_file.MAX_SMALL_FILE_SIZE_BYTES", -1):
        expected = compute_result(1)
    assert expected.diagnostics.causes
    with mock.patch.object(segments, "_list_file_segments", side_effect=AssertionError("read alone")):
        assert compute_result(1) == compute_result(3) == expected


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("columns", "message"),
    [({"unit": ["NA"], "x": [[1, 2]]}, "null marker"), ({"unit": ["a"]}, "missing column 'x'")],
)
def test_error_names_the_file_that_has_the_fault(
    tmp_path: Path, file_format: str, columns: dict[str, list[object]], message: str
) -> None:
    write_parts(tmp_path, file_format)
    write_table(tmp_path / f"3.{file_format}", columns)
    with pytest.raises(InputError, match=rf"/3\.{file_format}: .*{message}"):
        compute_totals(VECTOR_PLAN, tmp_path)


@pytest.mark.parametrize("file_format", FORMATS)
def test_truncated_part_is_an_error_even_if_unattended(tmp_path: Path, file_format: str) -> None:
    write_parts(tmp_path, file_format)
    path = tmp_path / f"2.{file_format}"
    path.write_bytes(path.read_bytes()[:-3])
    with pytest.raises(InputError, match=rf"/2\.{file_format}: "):
        compute_totals(VECTOR_PLAN, tmp_path, is_unattended=True)


def test_small_file_with_many_rows_is_read_in_batches(tmp_path: Path) -> None:
    write_parts(tmp_path, "parquet")
    write_table(tmp_path / "2.parquet", {"unit": pa.repeat("a", 10**5), "x": pa.nulls(10**5)})
    assert compute_totals(VECTOR_PLAN, tmp_path).diagnostics.row_count == 10**5 + 4


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_corrupt_byte_in_a_part_gives_the_result_of_reading_it_alone(
    tmp_path: Path, file_format: str
) -> None:
    def count_rows() -> int | None:
        try:
            return compute_totals(VECTOR_PLAN, tmp_path, is_unattended=True).diagnostics.row_count
        except InputError:
            return None

    columns = {"unit": pa.array(list("aba")).dictionary_encode(), "x": [[1, 2]] * 3}
    data = write_table(tmp_path / f"a.{file_format}", columns).read_bytes()
    for offset in range(len(data)):
        (tmp_path / f"b.{file_format}").write_bytes(data[:offset] + b"\xff" + data[offset + 1 :])
        with mock.patch("egressgate.releaser.sources.outcome_file.MAX_SMALL_FILE_SIZE_BYTES", -1):
            expected = count_rows()
        assert count_rows() == expected, offset
