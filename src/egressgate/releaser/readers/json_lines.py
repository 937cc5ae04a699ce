"""JSON Lines: one object per line. An absent key is null, and a key's type may differ from row to row.

pyarrow's reader is not used: it infers one type per column, so one odd row would reject the file or round
large integer identifiers in other rows.
"""

import json
import struct
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.batches import encode_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.keys import format_key
from egressgate.releaser.layout import Layout, ValueColumn
from egressgate.releaser.readers.base import Batches, Segment
from egressgate.releaser.readers.text import read_blocks, split_lines
from egressgate.releaser.workers import Workers

# A cell is checked but stays JSON text, so that the elements of a vector never become Python objects.
_Row = dict[str, msgspec.Raw]

_ROW_DECODER = msgspec.json.Decoder(_Row)
_NULL_CELL = msgspec.Raw(b"null")


class _Block(NamedTuple):
    """`vector_cells` holds the JSON text of the columns that are not in `arrays` yet."""

    row_count: int
    arrays: dict[str, pa.Array]
    vector_cells: dict[str, pa.Array]


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    """Only vectors are parsed by `workers`: the other steps hold the GIL, or release it too briefly."""
    blocks = (_split_columns(rows, layout) for rows in _read_rows(file))
    for block, get_vectors in workers.start_items(partial(_parse_vector_columns, layout=layout), blocks):
        yield encode_batch(block.row_count, block.arrays | get_vectors(), layout)


def _read_rows(file: OutcomeFile) -> Iterator[list[_Row]]:
    line_number = 0
    with file.open_stream() as stream:
        for block in read_blocks(stream):
            rows = []
            for line in split_lines(block):
                line_number += 1
                try:
                    rows.append(_ROW_DECODER.decode(line))
                except (ValueError, RecursionError):
                    if not line.isspace():
                        rows.append(_decode_lenient_row(line, line_number))
            yield rows


def _split_columns(rows: list[_Row], layout: Layout) -> _Block:
    keys_by_name: dict[str, list[str]] = {}
    for key in set[str]().union(*rows):
        keys_by_name.setdefault(normalize_label(key), []).append(key)
    block = _Block(len(rows), {}, {})
    for name in filter(keys_by_name.__contains__, layout.column_names):
        cells = _select_cells(rows, name, keys_by_name[name])
        if name in layout.vector_only_names:
            offsets = struct.pack(f"{len(cells) + 1}q", 0, *accumulate(map(len, cells)))
            buffers = [None, pa.py_buffer(offsets), pa.py_buffer(b"".join(cells))]
            block.vector_cells[name] = pa.Array.from_buffers(pa.large_string(), len(cells), buffers)
        else:
            block.arrays[name] = _decode_column(cells, name, layout)
    return block


def _decode_lenient_row(line: bytes, line_number: int) -> _Row:
    """NaN and Infinity are outside strict JSON, but Python writes and reads them."""
    with suppress(ValueError, RecursionError):
        if isinstance(row := json.loads(line), dict):
            return {key: msgspec.Raw(json.dumps(cell).encode()) for key, cell in row.items()}
    raise InputError(f"line {line_number} is not one JSON object; the file is truncated or is not JSON Lines")


def _select_cells(rows: list[_Row], name: str, keys: list[str]) -> list[msgspec.Raw]:
    """Return each row's value under whichever of the spellings in `keys` it uses."""
    if len(keys) == 1:
        key = keys[0]
        return [row.get(key, _NULL_CELL) for row in rows]
    key_set = set(keys)
    candidates = [[row[key] for key in row.keys() & key_set] for row in rows]
    if max(map(len, candidates)) > 1:
        raise InputError(f"a row has more than one key named {name!r}, ignoring letter case and spaces")
    return [cells[0] if cells else _NULL_CELL for cells in candidates]


def _parse_vector_columns(block: _Block, layout: Layout) -> dict[str, pa.Array]:
    return {name: _parse_vectors(cells, name, layout) for name, cells in block.vector_cells.items()}


def _parse_vectors(cells: pa.Array, name: str, layout: Layout) -> pa.Array:
    """If every cell is null or a list of numbers, parse their text as that of a CSV file."""
    import pyarrow.compute as pc

    from egressgate.releaser.number_text import cast_numbers, split_vectors

    is_list = pc.starts_with(cells, "[")
    if not is_list.false_count or is_list.false_count == pc.equal(cells, "null").true_count:
        with suppress(pa.ArrowInvalid):
            lists = split_vectors(pc.if_else(is_list, cells, None) if is_list.false_count else cells)
            return pa.ListArray.from_arrays(lists.offsets, cast_numbers(lists.values), mask=lists.is_null())
    return _decode_column(cells.cast(pa.large_binary()).to_pylist(), name, layout)


def _decode_column(cells: list[Any], name: str, layout: Layout) -> pa.Array:
    text = b"[%b]" % b",".join(cells)
    try:
        try:
            values = msgspec.json.decode(text)
        except ValueError:
            values = json.loads(text)  # It also reads NaN, Infinity, and 1e999, which is outside float64.
        return _build_array(values, name, layout)
    except RecursionError:
        raise InputError(f"a value of the key {name!r} is nested too deeply") from None


def _build_array(cells: list[Any], name: str, layout: Layout) -> pa.Array:
    """Build a numeric array if the cells allow it, and otherwise the text that a CSV file would hold.

    Both forms must give each row the same value, because other units' rows decide which form is used.
    """
    cell_types = set(map(type, cells)) - {type(None)}
    if cell_types == {str}:
        return pa.array(cells, pa.string())
    if name == layout.unit_column or any(column.name == name for column in layout.label_columns):
        return pa.array(list(map(format_key, cells)), pa.string())
    with suppress(pa.ArrowInvalid, pa.ArrowTypeError, OverflowError):
        if cell_types <= {int, float}:
            return pa.array(cells, pa.float64())
        if cell_types == {list} and ValueColumn(name, is_vector=False) not in layout.value_columns:
            return pa.array(cells, pa.list_(pa.float64()))
    texts = [cell if cell is None or isinstance(cell, str) else json.dumps(cell) for cell in cells]
    return pa.array(texts, pa.string())
