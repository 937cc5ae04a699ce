"""JSON Lines: one object per line. An absent key is null, and a key's type may differ from row to row.

msgspec decodes every line, on any number of threads. It holds the GIL, so it leaves the cells of value
columns as text, which the workers parse as they do a CSV file's.
"""

import io
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa
from msgspec import Raw

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.batches import EncodedBatch, encode_batch, encode_findings
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Cause, Finding
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.layout import Layout
from egressgate.releaser.readers.base import Batches, Segment, get_partition_values
from egressgate.releaser.readers.text import TRUNCATED_MESSAGE, read_chunks, repair_encoding
from egressgate.releaser.unit_text import format_cell, format_unit
from egressgate.releaser.workers import Workers

_Row = dict[str, Raw]

_ROW_DECODER = msgspec.json.Decoder(_Row)
_CELL_DECODER = msgspec.json.Decoder(float_hook=float)  # The hook reads 1e999 as infinity.
_NULL = Raw(b"null")
_NESTED = b"{...}"  # Stands for an object or an array in a unit or label column.

# Python writes NaN, Infinity and unpaired surrogates, which strict JSON lacks.
_NAN = b'"NaN "'
_STRICT_TOKENS = {b"NaN": _NAN, b"Infinity": b"1e999"}
_TOKEN_PATTERN = re.compile(rb'"(?:[^"\\]++|\\.)*+"?|NaN|Infinity')
_ESCAPE_PATTERN = re.compile(rb"(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f][0-9a-f]{2})|.)")

# How a JSON document starts if it is an array of rows, or is indented.
_DOCUMENT_PATTERN = re.compile(rb"\s*(?:[\[{][ \t]*[\r\n]|\[\s*\{)")


class _Block(NamedTuple):
    """`columns` holds an array for a unit or label column, and one line per cell for a value column."""

    columns: dict[str, pa.Array | bytes]
    findings: list[Finding]


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    with file.open_stream() as stream:
        blocks = _decode_blocks(read_chunks(stream), layout, get_partition_values(file, layout))
        yield from workers.map_items(partial(_encode_block, layout=layout), blocks)


def _decode_blocks(
    chunks: Iterator[bytes], layout: Layout, partition_values: dict[str, str | None]
) -> Iterator[_Block]:
    defaults = {name: Raw(msgspec.json.encode(value)) for name, value in partition_values.items()}
    missing_names, line_number, has_rows = set(layout.column_names) - set(defaults), 1, False
    for text in _join_lines(chunks):
        if line_number == 1 and _DOCUMENT_PATTERN.match(text):
            raise InputError("the file is one JSON document, not JSON Lines; write one object per line")
        findings: list[Finding] = []
        lines = _split_lines(text, line_number, findings)
        rows = _decode_rows(lines, line_number, findings)
        line_number += len(lines)
        keys_by_name: dict[str, list[str]] = {}
        for key in set[str]().union(*rows):
            keys_by_name.setdefault(normalize_label(key), []).append(key)
        missing_names -= keys_by_name.keys()
        has_rows |= bool(rows)
        columns = {}
        for name in layout.column_names if rows else ():
            cells = _select_cells(rows, keys_by_name.get(name, [name]), defaults.get(name, _NULL), findings)
            columns[name] = _build_column(cells, name, layout, findings)
        yield _Block(columns, findings)
    if has_rows and missing_names:
        yield _Block({}, [Finding(Cause.MISSING_KEY, f"missing column {n!r}") for n in sorted(missing_names)])


def _join_lines(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Yield whole lines. The middle of an oversized line is dropped, but it remains oversized."""
    rest = b""
    for chunk in chunks:
        if end := max(chunk.rfind(b"\n"), chunk.rfind(b"\r")) + 1:
            yield b"".join((rest, memoryview(chunk)[:end]))
            rest = chunk[end:]
        elif len(rest) <= MAX_ROW_SIZE_BYTES:
            rest += chunk
    if rest:
        yield rest


def _split_lines(text: bytes, first_line_number: int, findings: list[Finding]) -> list[bytes]:
    """Return the lines with their endings. An oversized line is blank."""
    if len(text) > MAX_ROW_SIZE_BYTES:
        lines = text.splitlines(keepends=True)
        for index, line in enumerate(lines):
            if len(line.rstrip(b"\r\n")) > MAX_ROW_SIZE_BYTES:
                findings.append(Finding(Cause.OVERSIZED_ROW, f"line {first_line_number + index}"))
                lines[index] = b" \n"
        text = b"".join(lines)
    text = repair_encoding(text, first_line_number, findings)
    # `readlines` is faster, but splits only at LF.
    return text.splitlines(keepends=True) if b"\r" in text else io.BytesIO(text).readlines()


def _decode_rows(lines: list[bytes], first_line_number: int, findings: list[Finding]) -> list[_Row]:
    with suppress(ValueError, RecursionError):
        return list(map(_ROW_DECODER.decode, lines))
    rows = []
    for line_number, line in enumerate(lines, first_line_number):
        try:
            if not line.isspace():
                rows.append(_decode_row(line))
        except (ValueError, RecursionError) as error:
            if isinstance(error, ValueError) and not line.endswith((b"\r", b"\n")):
                message = f"line {line_number} is not one JSON object: {TRUNCATED_MESSAGE}"
                raise InputError(message) from None
            findings.append(Finding(Cause.MALFORMED_JSON, f"line {line_number}"))
    return rows


def _decode_row(line: bytes) -> _Row:
    try:
        return _ROW_DECODER.decode(line)
    except ValueError:
        return _ROW_DECODER.decode(_TOKEN_PATTERN.sub(_convert_to_strict_token, line))


def _convert_to_strict_token(token: re.Match[bytes]) -> bytes:
    return _STRICT_TOKENS.get(token[0]) or _ESCAPE_PATTERN.sub(
        lambda escape: rb"\ufffd" if escape[1] else escape[0], token[0]
    )


def _select_cells(rows: list[_Row], keys: list[str], default: Raw, findings: list[Finding]) -> list[Raw]:
    """Return each row's cell under the spelling in `keys` that it uses, or null if it uses several."""
    if len(keys) == 1:
        key = keys[0]
        return [row.get(key, default) for row in rows]
    key_set = set(keys)
    candidates = [[cell for key, cell in row.items() if key in key_set] or [default] for row in rows]
    if duplicate_count := sum(len(cells) > 1 for cells in candidates):
        findings.append(Finding(Cause.DUPLICATE_KEY, f"column {normalize_label(keys[0])!r}", duplicate_count))
    return [cells[0] if len(cells) == 1 else _NULL for cells in candidates]


def _build_column(cells: list[Raw], name: str, layout: Layout, findings: list[Finding]) -> pa.Array | bytes:
    if name != layout.unit_column and all(column.name != name for column in layout.label_columns):
        text = b"\n".join(cells)
        return b"\n".join(map(_unescape_cell, cells)) if b"\\" in text else text
    values = _decode_cells(cells)
    value_types = set(map(type, values))
    if value_types <= {str, type(None)}:
        return pa.array(values, pa.string())
    if name != layout.unit_column:
        return pa.array(list(map(format_cell, values)), pa.string())
    if nested_count := values.count(_NESTED):
        findings.append(Finding(Cause.NESTED_UNIT, f"column {name!r}", nested_count))
    return pa.array([None if value is _NESTED else format_unit(value) for value in values], pa.string())


def _unescape_cell(cell: Raw) -> bytes:
    text = bytes(cell)
    return _CELL_DECODER.decode(cell).replace("\n", " ").encode() if text.startswith(b'"') else text


def _decode_cells(cells: list[Raw]) -> list[Any]:
    """Return what `_decode_cell` returns for each cell, in one call if no cell can be a special case."""
    text = b",".join(cells)
    if _NAN not in text and b"[" not in text and b"{" not in text:
        with suppress(ValueError):
            return _CELL_DECODER.decode(b"[%s]" % text)  # type: ignore[no-any-return]
    return list(map(_decode_cell, cells))


def _decode_cell(cell: Raw) -> object:
    text = bytes(cell)
    if text.startswith((b"[", b"{")):
        return _NESTED
    try:
        return None if text == _NAN else _CELL_DECODER.decode(text)
    except ValueError:
        return text  # An integer with more digits than Python converts.


def _encode_block(block: _Block, layout: Layout) -> EncodedBatch:
    if not block.columns:
        return encode_findings(block.findings, layout)
    columns = {name: _split_cells(c) if isinstance(c, bytes) else c for name, c in block.columns.items()}
    return encode_batch(columns, layout, block.findings)


def _split_cells(text: bytes) -> pa.Array:
    import pyarrow.compute as pc  # It takes 30 ms to import, and typed files do not need it.

    cells = pc.split_pattern(pa.array([text], pa.binary()), b"\n").values.view(pa.string())
    return pc.if_else(pc.equal(cells, "null"), None, cells) if b"null" in text else cells
