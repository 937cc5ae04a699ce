"""JSON Lines: one object per line. An absent key is null, and a key's type may differ from row to row.

msgspec defines how a row is read, but holds the GIL. Spare cores therefore give each block to pyarrow first,
which succeeds if every row fits the keys and types of the first. It is not left to infer types: one odd row
would then round large integer identifiers in other rows, and each new key would add a column.
"""

import json
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa
from pyarrow import json as arrow_json

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.batches import EncodedBatch, encode_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.keys import format_key
from egressgate.releaser.layout import Layout, ValueColumn
from egressgate.releaser.readers.base import Batches, Segment
from egressgate.releaser.readers.text import read_blocks, split_lines
from egressgate.releaser.workers import Workers

_ROW_DECODER = msgspec.json.Decoder(dict[str, Any])
_KEY_TYPES = {int: pa.int64(), bool: pa.bool_()}
_UNUSED_TYPES = {int: pa.float64(), float: pa.float64(), bool: pa.bool_(), list: pa.list_(pa.float64())}
_OBJECT_ENDINGS = (b"}\n", b"}\r\n", b"}")


class _Block(NamedTuple):
    text: bytes
    lines: list[bytes]


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    line_number = 1
    with file.open_stream() as stream:
        blocks = (_Block(text, split_lines(text)) for text in read_blocks(stream))
        for block, get_batch in workers.start_items(partial(_parse_uniform_block, layout=layout), blocks):
            batch = None if workers.executor is None else get_batch()
            yield _parse_lines(block.lines, line_number, layout) if batch is None else batch
            line_number += len(block.lines)


def _parse_uniform_block(block: _Block, layout: Layout) -> EncodedBatch | None:
    """Return what `_parse_lines` would, or None unless the rows' keys and types are uniform."""
    text, lines = block
    # pyarrow ignores line breaks. With this check and that of the row count, each line is one object.
    if not all(line.startswith(b"{") and line.endswith(_OBJECT_ENDINGS) for line in lines):
        return None
    try:
        first_row = _ROW_DECODER.decode(lines[0])
        keys = {normalize_label(key): key for key in first_row}
        if len(keys) < len(first_row) or len(keys) * len(lines) > len(text):
            return None  # A name has two spellings, or the table would have more cells than `text` has bytes.
        schema = pa.schema({key: _get_column_type(key, cell, layout) for key, cell in first_row.items()})
        table = arrow_json.read_json(
            pa.BufferReader(text),
            arrow_json.ReadOptions(use_threads=False, block_size=len(text) + 1),
            arrow_json.ParseOptions(explicit_schema=schema, unexpected_field_behavior="error"),
        )
    except (ValueError, RecursionError, pa.ArrowException):
        return None
    if table.num_rows != len(lines):
        return None
    columns = {name: table[keys[name]].combine_chunks() for name in layout.column_names if name in keys}
    return encode_batch(len(lines), columns, layout)


def _get_column_type(key: str, first_cell: object, layout: Layout) -> pa.DataType:
    name = normalize_label(key)
    if name in layout.vector_only_names:
        return pa.list_(pa.float64())
    if _is_key_column(name, layout):
        return _KEY_TYPES.get(type(first_cell), pa.string())
    if name in layout.column_names:
        return pa.float64()
    return _UNUSED_TYPES.get(type(first_cell), pa.string())


def _is_key_column(name: str, layout: Layout) -> bool:
    return name == layout.unit_column or any(column.name == name for column in layout.label_columns)


def _parse_lines(lines: list[bytes], first_line_number: int, layout: Layout) -> EncodedBatch:
    rows = [
        _decode_row(line, number)
        for number, line in enumerate(lines, first_line_number)
        if not line.isspace()
    ]
    keys_by_name: dict[str, list[str]] = {}
    for key in set[str]().union(*rows):
        keys_by_name.setdefault(normalize_label(key), []).append(key)
    columns = {
        name: _build_array(_select_cells(rows, name, keys_by_name[name]), name, layout)
        for name in layout.column_names
        if name in keys_by_name
    }
    return encode_batch(len(rows), columns, layout)


def _decode_row(line: bytes, line_number: int) -> dict[str, Any]:
    try:
        return _ROW_DECODER.decode(line)
    except (ValueError, RecursionError):
        # NaN, Infinity and 1e999 are outside strict JSON or float64, but Python writes and reads them.
        with suppress(ValueError, RecursionError):
            if isinstance(row := json.loads(line), dict):
                return row
    raise InputError(f"line {line_number} is not one JSON object; the file is truncated or is not JSON Lines")


def _select_cells(rows: list[dict[str, Any]], name: str, keys: list[str]) -> list[Any]:
    """Return each row's value under whichever of the spellings in `keys` it uses."""
    if len(keys) == 1:
        key = keys[0]
        return [row.get(key) for row in rows]
    key_set = set(keys)
    candidates = [[row[key] for key in row.keys() & key_set] for row in rows]
    if max(map(len, candidates)) > 1:
        raise InputError(f"a row has more than one key named {name!r}, ignoring letter case and spaces")
    return [cells[0] if cells else None for cells in candidates]


def _build_array(cells: list[Any], name: str, layout: Layout) -> pa.Array:
    """Build a numeric array if the cells allow it, and otherwise the text that a CSV file would hold.

    Both forms must give each row the same value, because other units' rows decide which form is used.
    """
    cell_types = set(map(type, cells)) - {type(None)}
    if cell_types == {str}:
        return pa.array(cells, pa.string())
    if _is_key_column(name, layout):
        return pa.array(list(map(format_key, cells)), pa.string())
    with suppress(pa.ArrowInvalid, pa.ArrowTypeError, OverflowError):
        if cell_types <= {int, float}:
            return pa.array(cells, pa.float64())
        if cell_types == {list} and ValueColumn(name, is_vector=False) not in layout.value_columns:
            return pa.array(cells, pa.list_(pa.float64()))
    texts = [cell if cell is None or isinstance(cell, str) else json.dumps(cell) for cell in cells]
    return pa.array(texts, pa.string())
