"""Reads the first row of a file without a plan, to tell a name that is a cell from a staging directory's."""

import csv
import io
import json
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES
from egressgate.releaser.parts.arrow_types import TEXT_TYPES
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sources.row_counts import read_arrow_batches


def read_first_texts(file: OutcomeFile) -> set[str]:
    """Return the cells of the first row that are text, or none if it is unreadable."""
    cells: list[object] = []
    with (
        suppress(EOFError, OSError, ValueError, RecursionError, csv.Error, pa.ArrowException),
        file.open_stream() as source,
    ):
        if file.format == "parquet":
            cells = _list_first_cells(pq.ParquetFile(source).iter_batches(batch_size=1))
        elif file.format == "arrow":
            cells = _list_first_cells(read_arrow_batches(source))
        elif file.format in ("csv", "jsonl"):
            text = source.read(MAX_ROW_SIZE_BYTES).decode("utf-8-sig", errors="replace").lstrip()
            if file.format == "csv":
                for delimiter in ",;\t|":
                    rows = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter)
                    cells += (cell for row in islice(rows, 1, 2) for cell in row)
            elif isinstance(row := json.JSONDecoder().raw_decode(text)[0], dict):
                cells = list(row.values())
    return {cell for cell in cells if isinstance(cell, str)}


def _list_first_cells(batches: Iterable[pa.RecordBatch]) -> list[object]:
    for batch in batches:
        if len(batch):
            return [column[0].as_py() for column in batch.columns if _is_text_type(column.type)]
    return []


def _is_text_type(data_type: pa.DataType) -> bool:
    return (data_type.value_type if pa.types.is_dictionary(data_type) else data_type) in TEXT_TYPES
