"""Plans, outcome files and expected totals for the releaser's tests."""

import json
import os
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from egressgate.privacy.payload import decode_grid_values, decode_values
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.parts.part_format import ROW_PART_MAGIC, TABLE_PART_MAGIC, write_frames
from egressgate.releaser.parts.row_encoding import encode_row_frames
from egressgate.releaser.totals import compute_totals
from egressgate.releaser.writing.table_encoding import encode_table_frames

FORMATS = ("parquet", "arrow", "jsonl", "csv", "egrows", "egtable")


def build_plan(*queries: Query) -> Plan:
    return Plan(privacy_unit="unit", queries=queries)


def build_vector_plan(dimension: int, clip_norm: float = 1.0) -> Plan:
    return build_plan(
        Query(name="q", kind="vector_sum", column="x", dimension=dimension, clip_norm=clip_norm)
    )


def write_table(path: Path, columns: dict[str, Any] | pa.Table) -> Path:
    """Write `columns` in the format that the suffix of `path` names."""
    table = pa.table(columns)
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    elif path.suffix == ".arrow":
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table)
    elif path.suffix == ".egtable":
        with path.open("wb") as file:
            write_frames(file, TABLE_PART_MAGIC, encode_table_frames(table))
    elif path.suffix == ".egrows":
        write_row_part(path, table.to_pylist())
    elif path.suffix == ".jsonl":
        path.write_text("".join(json.dumps(row) + "\n" for row in table.to_pylist()))
    else:
        for index, field in enumerate(table.schema):
            if pa.types.is_nested(field.type):
                texts = [None if cell is None else json.dumps(cell) for cell in table[index].to_pylist()]
                table = table.set_column(index, field.name, pa.array(texts, pa.string()))
        pyarrow.csv.write_csv(table, path)
    return path


def write_row_part(path: Path, rows: list[dict[str, Any]]) -> None:
    with path.open("wb") as file:
        write_frames(file, ROW_PART_MAGIC, encode_row_frames(rows))


def compute_values(plan: Plan, *paths: Path) -> dict[str, list[float]]:
    """Return each query's total in its own units, rounded to well above the grid step."""
    payloads = compute_totals(plan, paths).payloads
    assert compute_totals(plan, paths, thread_count=3).payloads == payloads
    return {
        query.name: [round(value, 5) for value in decode_values(query, payloads[query.name])]
        for query in plan.queries
    }


def compute_grid_values(plan: Plan, *paths: Path) -> list[int]:
    """Return the concatenated totals of all queries, in grid units."""
    return list(decode_grid_values(b"".join(compute_totals(plan, paths).payloads.values())))


def rewrite_in_place(path: Path, content: bytes) -> None:
    """Keep the inode, the size and the modification time. The clock of the change time can be coarse."""
    status = path.stat()
    assert len(content) == status.st_size
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        path.write_bytes(content)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
