"""A NULL array in a Parquet file of DuckDB skips only its row. generate.sql in FIXTURES wrote the files."""

from contextlib import suppress
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, write_table

FIXTURES = Path(__file__).parents[2] / "fixtures/duckdb"
NAMES = ("floats", "decimals", "integers")
PLAN = build_plan(
    *(Query(name=name, kind="vector_sum", column=name, dimension=2, clip_norm=512) for name in NAMES)
)


@pytest.mark.parametrize("name", ["snappy.parquet", "zstd-v2.parquet"])
@pytest.mark.parametrize(("batch_value_count", "chunk_value_count"), [(2**21, 2**19), (49, 2**19), (49, 21)])
def test_null_arrays_give_the_totals_of_the_same_table_in_arrow(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, batch_value_count: int, chunk_value_count: int
) -> None:
    rows = range(60)
    columns = {
        "unit": [row % 7 for row in rows],
        "floats": [None if row in (20, 59) else [row, None if row == 30 else 0.5] for row in rows],
        "decimals": [None if row == 0 else [row / 4, 1] for row in rows],
        "integers": [None if row > 40 else [row % 2, -3] for row in rows],
    }
    expected = compute_totals(PLAN, write_table(tmp_path / "a.arrow", columns))
    monkeypatch.setattr("egressgate.releaser.readers.base.BATCH_VALUE_COUNT", batch_value_count)
    monkeypatch.setattr("egressgate.releaser.readers.parquet._MAX_CHUNK_VALUE_COUNT", chunk_value_count)
    for thread_count in (1, 3):
        assert compute_totals(PLAN, FIXTURES / name, thread_count=thread_count) == expected


def test_any_corrupt_byte_gives_every_row_or_an_input_error(tmp_path: Path) -> None:
    data, path, row_counts = (FIXTURES / "snappy.parquet").read_bytes(), tmp_path / "a.parquet", set()
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 1 << offset % 8]) + data[offset + 1 :])
        with suppress(InputError):
            row_counts.add(compute_totals(PLAN, path).diagnostics.row_count)
    assert row_counts == {60}
