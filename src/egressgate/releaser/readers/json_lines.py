"""JSON Lines: one object per line. An absent key is null, and a key's type may differ from row to row.

One scanner, native/json_scan.c, divides every line into cells, on any number of threads. Each cell then
becomes the text that a CSV file would hold, so no row can change how another is read.
"""

import json
import re
from array import array
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from itertools import accumulate
from typing import cast

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import count_byte, split_json_lines
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause, FramingFault
from egressgate.releaser.readers.base import Batches, Segment, get_columns, get_partition_values
from egressgate.releaser.readers.text import (
    LINE_ENDING_PATTERN,
    count_lines,
    divide_lines,
    read_chunks,
    repair_encoding,
)
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.file_names import split_file_name
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_anomalies, encode_batch
from egressgate.releaser.sums.json_cells import (
    PLAIN_KEY_PATTERN,
    decode_scalar,
    format_json_label,
    format_json_scalar,
    format_json_unit,
)
from egressgate.releaser.sums.layout import LabelColumn, Layout
from egressgate.releaser.sums.rows import build_text_array, view_texts

LINE_ROW, _LINE_BLANK, _LINE_MALFORMED, _LINE_OVERSIZED = range(4)  # As in native/json_scan.h.
_MAX_SCALAR_KEY_COUNT = 128  # Python converts such a batch about as fast as `pyarrow.compute`.
_MAX_KEY_SIZE_BYTES = 2**14  # A column's name has at most 256 characters, before any escapes.
# How a JSON document starts if it is an array of rows, or is indented.
_DOCUMENT_PATTERN = re.compile(rb"\s*(?:[\[{][ \t]*[\r\n]|\[\s*\{)")

# A column of a column-oriented document: an object whose keys are row numbers, or 100 or more values.
_COLUMN_PATTERN = re.compile(rb'\{\s*"[0-9]+"\s*:|(?:[^,]*+,){99}')


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    scanner = FileScanner(file, layout)
    with file.open_small_stream() as stream:
        blocks = _number_blocks(read_chunks(stream), file, layout)
        yield from (scanner.scan_lines(*block, anomalies)[0] for block in blocks)
    anomalies += scanner.list_file_anomalies()


def read_lines(file: OutcomeFile) -> Iterator[pa.Table]:
    """Yield the text of each row that is not oversized, as the only column."""
    with file.open_stream() as stream:
        for text in _join_lines(read_chunks(stream)):
            lines = [
                line for line in map(bytes.strip, text.splitlines()) if 0 < len(line) < MAX_ROW_SIZE_BYTES
            ]
            yield pa.table([pa.array(lines, pa.large_binary())], [""])


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    columns = {name: convert_column(cells, name, layout) for name, cells in get_columns(table).items()}
    return encode_batch(columns, layout, anomalies)


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    def encode_block(block: tuple[bytes, int]) -> EncodedBatch:
        anomalies: list[Anomaly] = []
        return encode_table(scanner.scan_lines(*block, anomalies)[0], file, layout, anomalies)

    scanner = FileScanner(file, layout)
    with file.open_stream() as stream:
        yield from workers.map_items(encode_block, _number_blocks(read_chunks(stream), file, layout))
    if anomalies := scanner.list_file_anomalies():
        yield encode_anomalies(anomalies, layout)


def _number_blocks(chunks: Iterator[bytes], file: OutcomeFile, layout: Layout) -> Iterator[tuple[bytes, int]]:
    line_number = 1
    for text in _join_lines(chunks):
        line_count = count_lines(text)
        if line_number == 1 and (
            _DOCUMENT_PATTERN.match(text)
            or (not line_count and text.strip() and split_file_name(file.path)[1] == ".json")
        ):
            raise InputError(f"no rows with {layout.unit_column!r}: {FramingFault.JSON_DOCUMENT}")
        yield from divide_lines(text, line_number, len(layout.column_names))
        line_number += line_count


def _join_lines(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Yield whole lines. An oversized line loses its end, but it remains oversized."""
    rest = b""
    for chunk in chunks:
        start = 0
        if len(rest) > MAX_ROW_SIZE_BYTES:
            if (ending := LINE_ENDING_PATTERN.search(chunk)) is None:
                continue
            start = ending.start()
        line_feed_end = chunk.rfind(b"\n") + 1
        if end := max(line_feed_end, chunk.rfind(b"\r", line_feed_end) + 1):
            yield b"".join((rest, memoryview(chunk)[start:end]))
            rest = chunk[end:]
        else:
            rest += chunk
    if rest:
        yield rest


class FileScanner:
    """Divides the blocks of one file into cells of JSON text, on any threads, and notes which keys occur."""

    def __init__(self, file: OutcomeFile, layout: Layout) -> None:
        values, self._names = get_partition_values(file, layout), layout.column_names
        self._default_cells = tuple(
            json.dumps(values[name]).encode() if name in values else b"null" for name in self._names
        )
        self._missing_names, self._row_counts = set(self._names) - set(values), list[int]()
        self._required_names, self.has_absent_keys = frozenset(self._missing_names), False
        self._may_be_document, self._only_unit = file.format == "jsonl", b""

    def list_file_anomalies(self) -> list[Anomaly]:
        """Raises InputError if the unit of the only row is a whole column. No other cell decides that."""
        row_count = sum(self._row_counts)
        names = sorted(self._missing_names) if row_count else []
        anomalies = [Anomaly(Cause.MISSING_KEY, f"missing column {name!r}") for name in names]
        unit = self._only_unit if row_count == 1 and self._may_be_document else b""
        if unit.startswith((b"[", b"{")) and b"," in unit:
            if _COLUMN_PATTERN.match(unit):
                raise InputError(f"no rows with {self._names[0]!r}: {FramingFault.JSON_DOCUMENT}")
            anomalies.append(Anomaly(Cause.NESTED_UNIT, f"column {self._names[0]!r}"))
        return anomalies

    def scan_lines(
        self, text: bytes, first_line_number: int, anomalies: list[Anomaly]
    ) -> tuple[pa.Table, bytes]:
        """Return the rows, and the status of each line."""
        statuses, scanned_columns = split_json_lines(
            repair_encoding(text, first_line_number, anomalies),
            self._default_cells,
            _quote_names(self._names),
            partial(_find_column, self._names),
            MAX_ROW_SIZE_BYTES,
        )
        if (index := statuses.find(_LINE_MALFORMED)) >= 0:
            location = f"line {first_line_number + index}"
            if index == len(statuses) - 1 and not text.endswith((b"\r", b"\n")):
                raise InputError(f"{location}: {FramingFault.TRUNCATED}, or {FramingFault.MALFORMED_JSON}")
            raise InputError(f"{location}: {FramingFault.MALFORMED_JSON}")
        self._row_counts.append(row_count := statuses.count(LINE_ROW))
        if (index := statuses.find(_LINE_OVERSIZED)) >= 0:
            location = f"line {first_line_number + index}"
            anomalies.append(Anomaly(Cause.OVERSIZED_ROW, location, statuses.count(_LINE_OVERSIZED)))
        columns = []
        for name, (offsets, data, present_count, duplicate_count) in zip(
            self._names, scanned_columns, strict=True
        ):
            if present_count:
                self._missing_names.discard(name)
            if present_count < row_count and name in self._required_names:
                self.has_absent_keys = True
            if duplicate_count:
                anomalies.append(Anomaly(Cause.DUPLICATE_KEY, f"column {name!r}", duplicate_count))
            columns.append(build_text_array(offsets, data))
        if row_count == 1:
            self._only_unit = scanned_columns[0][1]
        return pa.Table.from_arrays(columns, self._names), statuses


@lru_cache(maxsize=64)
def _quote_names(column_names: tuple[str, ...]) -> tuple[bytes, ...]:
    return tuple(json.dumps(name, ensure_ascii=False).encode() for name in column_names)


def _find_column(column_names: tuple[str, ...], quoted_key: bytes) -> int:
    if len(quoted_key) > _MAX_KEY_SIZE_BYTES:
        return -1
    name = normalize_label(str(decode_scalar(quoted_key.decode())))
    return column_names.index(name) if name in column_names else -1


def convert_column(cells: pa.Array, name: str, layout: Layout) -> pa.Array | dict[LabelColumn, pa.Array]:
    """Convert `cells`, which are JSON text."""
    data = view_texts(cells).elements
    columns = [column for column in layout.label_columns if column.name == name]
    if name == layout.unit_column or (name == layout.row_id_column and not columns):
        return _convert_keys(cells)
    if columns:
        labels = cells.dictionary_encode()
        return {
            column: pa.DictionaryArray.from_arrays(
                labels.indices, _format_cells(labels.dictionary, partial(format_json_label, column))
            )
            for column in columns
        }
    if count_byte(data, b"\\"):
        import pyarrow.compute as pc

        cells = _replace_cells(cells, cells, pc.match_substring(cells, "\\"), format_json_scalar)
    return cells


def _convert_keys(cells: pa.Array) -> pa.Array:
    if len(cells) <= _MAX_SCALAR_KEY_COUNT:
        return _format_cells(cells, format_json_unit)
    import pyarrow.compute as pc  # It takes 30 ms to import, and typed files do not need it.

    is_irregular = pc.invert(pc.match_substring_regex(cells, PLAIN_KEY_PATTERN.pattern))
    return _replace_cells(pc.ascii_trim(cells, '"'), cells, is_irregular, format_json_unit)


def _replace_cells(
    texts: pa.Array, cells: pa.Array, mask: pa.Array, format_value: Callable[[str], bytes | None]
) -> pa.Array:
    """Return `texts`, with the decoded cell in each row that `mask` selects."""
    import pyarrow.compute as pc

    if not mask.true_count:
        return texts
    return pc.replace_with_mask(texts, mask, _format_cells(cells.filter(mask), format_value))


def _format_cells(cells: pa.Array, format_value: Callable[[str], bytes | None]) -> pa.Array:
    texts = list(map(format_value, cells.to_pylist()))
    if None in texts:
        return pa.array(texts, pa.large_binary()).view(pa.large_string())
    # `pa.array` imports pandas if that is installed, which takes 0.3 s.
    present_texts = cast(list[bytes], texts)
    offsets = array("q", accumulate(map(len, present_texts), initial=0))
    return build_text_array(offsets.tobytes(), b"".join(present_texts))
