"""JSON Lines: one object per line. An absent key is null, and a key's type may differ from row to row.

One scanner, native/json_scan.c, divides every line into cells, on any number of threads. Each cell then
becomes the text that a CSV file would hold, so no row can change how another is read.
"""

import json
import re
from collections.abc import Callable, Iterator
from functools import partial

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import split_json_lines
from egressgate.releaser.batches import EncodedBatch, encode_anomalies, encode_batch
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause
from egressgate.releaser.layout import Layout
from egressgate.releaser.outcome_file import OutcomeFile
from egressgate.releaser.readers.base import Batches, Segment, get_partition_values
from egressgate.releaser.readers.text import TRUNCATED_MESSAGE, count_lines, read_chunks, repair_encoding
from egressgate.releaser.unit_text import format_cell, format_unit
from egressgate.releaser.workers import Workers

_LINE_ROW, _LINE_BLANK, _LINE_MALFORMED, _LINE_TOO_DEEP = range(4)  # As in native/json_scan.h.
_UNUSABLE_STATUS_PATTERN = re.compile(b"[%c%c]" % (_LINE_MALFORMED, _LINE_TOO_DEEP))
_SCALAR_DECODER = json.JSONDecoder(parse_int=str, strict=False)
_SURROGATE_PATTERN = re.compile("[\ud800-\udfff]")
# How a JSON document starts if it is an array of rows, or is indented.
_DOCUMENT_PATTERN = re.compile(rb"\s*(?:[\[{][ \t]*[\r\n]|\[\s*\{)")

# An integer, or a string without escapes, is its own text.
_PLAIN_KEY_PATTERN = r'^("[^\\]*"|0|-?[1-9][0-9]*)$'


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    partition_values = get_partition_values(file, layout)
    default_cells = tuple(json.dumps(partition_values.get(name)).encode() for name in layout.column_names)
    parse_block = partial(_parse_block, layout=layout, default_cells=default_cells)
    missing_names, has_rows = set(layout.column_names) - set(partition_values), False
    with file.open_stream() as stream:
        for batch, present_names in workers.map_items(parse_block, _number_blocks(read_chunks(stream))):
            missing_names -= present_names
            has_rows |= batch.units.keys.row_count > 0
            yield batch
    if has_rows and missing_names:
        anomalies = [Anomaly(Cause.MISSING_KEY, f"missing column {name!r}") for name in sorted(missing_names)]
        yield encode_anomalies(anomalies, layout)


def _number_blocks(chunks: Iterator[bytes]) -> Iterator[tuple[int, bytes]]:
    line_number = 1
    for text in _join_lines(chunks):
        if line_number == 1 and _DOCUMENT_PATTERN.match(text):
            raise InputError("the file is one JSON document, not JSON Lines; write one object per line")
        yield line_number, text
        line_number += count_lines(text)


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


def _parse_block(
    block: tuple[int, bytes], layout: Layout, default_cells: tuple[bytes, ...]
) -> tuple[EncodedBatch, set[str]]:
    """Return the block's rows, and the columns whose key some row has."""
    (first_line_number, text), anomalies = block, list[Anomaly]()
    text = repair_encoding(
        _blank_oversized_lines(text, first_line_number, anomalies), first_line_number, anomalies
    )
    statuses, scanned_columns = split_json_lines(text, default_cells, partial(_find_column, layout=layout))
    if statuses[-1] == _LINE_MALFORMED and not text.endswith((b"\r", b"\n")):
        line_number = first_line_number + len(statuses) - 1
        raise InputError(f"line {line_number} is not one JSON object: {TRUNCATED_MESSAGE}")
    row_count = statuses.count(_LINE_ROW)
    if match := _UNUSABLE_STATUS_PATTERN.search(statuses):
        line_count = len(statuses) - row_count - statuses.count(_LINE_BLANK)
        anomalies.append(
            Anomaly(Cause.MALFORMED_JSON, f"line {first_line_number + match.start()}", line_count)
        )
    columns, present_names = {}, set()
    for name, scanned_column in zip(layout.column_names, scanned_columns, strict=True):
        offsets, data, present_row_count, duplicate_row_count = scanned_column
        if present_row_count:
            present_names.add(name)
        if duplicate_row_count:
            anomalies.append(Anomaly(Cause.DUPLICATE_KEY, f"column {name!r}", duplicate_row_count))
        cells = pa.Array.from_buffers(
            pa.large_string(), row_count, [None, *map(pa.py_buffer, (offsets, data))]
        )
        columns[name] = _convert_column(cells, data, name, layout, anomalies)
    return encode_batch(columns, layout, anomalies), present_names


def _blank_oversized_lines(text: bytes, first_line_number: int, anomalies: list[Anomaly]) -> bytes:
    if len(text) <= MAX_ROW_SIZE_BYTES:
        return text
    lines = text.splitlines(keepends=True)
    for index, line in enumerate(lines):
        if len(line.rstrip(b"\r\n")) > MAX_ROW_SIZE_BYTES:
            anomalies.append(Anomaly(Cause.OVERSIZED_ROW, f"line {first_line_number + index}"))
            lines[index] = b" \n"
    return b"".join(lines)


def _find_column(quoted_key: bytes, layout: Layout) -> int:
    name = normalize_label(str(_decode_scalar(quoted_key.decode())))
    return layout.column_names.index(name) if name in layout.column_names else -1


def _convert_column(
    cells: pa.Array, data: bytes, name: str, layout: Layout, anomalies: list[Anomaly]
) -> pa.Array:
    """Convert `cells`, which are JSON text and whose concatenation is `data`."""
    import pyarrow.compute as pc  # It takes 30 ms to import, and typed files do not need it.

    if name == layout.unit_column:
        if b"[" in data or b"{" in data:
            is_nested = pc.match_substring_regex(cells, r"^[\[{]")
            if is_nested.true_count:
                anomalies.append(Anomaly(Cause.NESTED_UNIT, f"column {name!r}", is_nested.true_count))
                cells = pc.if_else(is_nested, "null", cells)
        is_irregular = pc.invert(pc.match_substring_regex(cells, _PLAIN_KEY_PATTERN))
        return _replace_cells(pc.ascii_trim(cells, '"'), cells, is_irregular, format_unit)
    if any(column.name == name for column in layout.label_columns):
        labels = cells.dictionary_encode()
        return pa.DictionaryArray.from_arrays(labels.indices, _format_cells(labels.dictionary, format_cell))
    if b"\\" in data:
        cells = _replace_cells(cells, cells, pc.match_substring(cells, "\\"), format_cell)
    return pc.if_else(pc.equal(cells, "null"), None, cells) if b"u" in data else cells


def _replace_cells(
    texts: pa.Array, cells: pa.Array, mask: pa.Array, format_value: Callable[[object], bytes | None]
) -> pa.Array:
    """Return `texts`, with the decoded cell in each row that `mask` selects."""
    import pyarrow.compute as pc

    if not mask.true_count:
        return texts
    return pc.replace_with_mask(texts, mask, _format_cells(cells.filter(mask), format_value))


def _format_cells(cells: pa.Array, format_value: Callable[[object], bytes | None]) -> pa.Array:
    return pa.array([format_value(_decode_scalar(cell)) for cell in cells.to_pylist()], pa.large_string())


def _decode_scalar(cell: str) -> object:
    """An array or an object stays JSON text, and so does an integer, which may have any number of digits."""
    if cell.startswith(("[", "{")):
        return cell
    value = _SCALAR_DECODER.decode(cell)
    return _SURROGATE_PATTERN.sub("\ufffd", value) if isinstance(value, str) else value
