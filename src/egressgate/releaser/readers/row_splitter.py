"""Cuts delimited text into blocks of well-formed rows.

Text with a fault in its framing has no defined rows, so it is an InputError on both paths. Any guess at where
the next row starts would let one cell hide other units' rows, or pose as them (journal/framing.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser._kernel import find_irregular_row, split_delimited_rows
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause, FramingFault
from egressgate.releaser.readers.text import LINE_ENDING_PATTERN, count_lines
from egressgate.releaser.sums.rows import build_text_array


class _Status(IntEnum):
    """As ScanStatus in native/row_scan.h."""

    INCOMPLETE = 2
    OVERSIZED = 3
    COLUMN_NAME = 4
    STRAY_QUOTE = 5
    WRONG_FIELD_COUNT = 6
    COMPLETE_LINES = 7


_FAULTS_BY_STATUS = {
    _Status.INCOMPLETE: FramingFault.STRAY_QUOTE,
    _Status.STRAY_QUOTE: FramingFault.STRAY_QUOTE,
    _Status.WRONG_FIELD_COUNT: FramingFault.WRONG_FIELD_COUNT,
    _Status.COMPLETE_LINES: FramingFault.UNDECLARED_QUOTING,
}


class Quoting(IntEnum):
    """As in native/row_scan.h. The names are the values of `field_quoting`."""

    RFC4180 = 0
    BACKSLASH = 1
    NONE = 2
    UNKNOWN = 3  # RFC 4180, but a quoted field whose lines are all complete rows is a fault.
    ESCAPED = 4


class Dialect(NamedTuple):
    """As in native/row_scan.h."""

    delimiter: bytes
    quoting: Quoting
    ends_row_at_carriage_return: bool
    field_count: int


class Block(NamedTuple):
    """`pieces` join to whole rows, with an empty line for each line that was skipped."""

    pieces: list[bytes | memoryview]
    first_line_number: int
    anomalies: list[Anomaly]


def split_columns(text: bytes, dialect: Dialect, fields: Iterable[tuple[int, str]]) -> list[pa.Array]:
    """Return a column of well-formed rows for each field index. Its decimal marks may turn 7,0 into 7.0."""
    columns = split_delimited_rows(text, dialect, tuple(fields))
    return [build_text_array(offsets, cells, validity) for validity, offsets, cells in columns]


def find_malformed_line(text: bytes, dialect: Dialect) -> int | None:
    """Return the index of the line that starts the first row that is not well-formed in `dialect`."""
    start = find_irregular_row(text, 0, dialect, len(text), 0, (), False)[1]
    return count_lines(text, 0, start) if start < len(text) else None


class RowSplitter:
    """The unread text is `_data[_offset:]` and then `_chunks`. It starts with a row."""

    def __init__(self, chunks: Iterator[bytes]) -> None:
        self._chunks = chunks
        self._data, self._offset, self._line_number = b"", 0, 1
        self._is_final_line_unterminated = self._has_backslash_quote = False
        self._oversized_line_number: int | None = None  # Of a row whose start is already discarded.

    def read_lines(self) -> Iterator[bytes]:
        """Yield lines with their endings, for the header."""
        while True:
            if ending := LINE_ENDING_PATTERN.search(self._data, self._offset):
                yield bytes(self._take_text(ending.end()))
            elif len(self._data) - self._offset > MAX_ROW_SIZE_BYTES:
                raise InputError(f"line {self._line_number}: {Cause.OVERSIZED_ROW.value}")
            elif not self._read_chunk():
                return

    def read_blocks(self, dialect: Dialect, names: Sequence[str], unit_index: int | None) -> Iterator[Block]:
        """Yield the rows below a header of `names`. `unit_index` is None if no field holds the unit."""
        header = _Header(dialect, names, unit_index)
        has_more_text = True
        while has_more_text:
            has_more_text = self._read_chunk()
            block = Block([], self._line_number, [])
            while self._add_rows(block, header):
                pass
            if block.pieces or block.anomalies:
                yield block
        if self._offset < len(self._data):
            if dialect.quoting == Quoting.ESCAPED:
                raise InputError(f"line {self._line_number}: {FramingFault.TRUNCATED}")
            self._has_backslash_quote |= dialect.quoting != Quoting.BACKSLASH and b'\\"' in self._data
            raise self._build_error(_Status.INCOMPLETE, len(self._data))

    def _read_chunk(self) -> bool:
        """Extend the unread text, and return whether it grew. The last line gets a line ending."""
        unread, chunk = self._data[self._offset :], next(self._chunks, b"")
        if not chunk and unread and not unread.endswith(b"\n") and not self._is_final_line_unterminated:
            chunk, self._is_final_line_unterminated = b"\n", True
        self._data, self._offset = unread + chunk, 0
        return bool(chunk)

    def _take_text(self, end: int) -> memoryview:
        start, self._offset = self._offset, end
        self._line_number += count_lines(self._data, start, end)
        return memoryview(self._data)[start:end]

    def _add_rows(self, block: Block, header: "_Header") -> bool:
        """Add rows up to and including the first irregular one. Return false if that needs more text."""
        is_discarding = self._oversized_line_number is not None
        status, start, end, state_text, self._has_backslash_quote = find_irregular_row(
            self._data,
            self._offset,
            header.dialect,
            0 if is_discarding else MAX_ROW_SIZE_BYTES,
            header.unit_index or 0,
            header.encoded_names,
            self._has_backslash_quote,
        )
        if start > self._offset:
            block.pieces.append(self._take_text(start))
        if status >= _Status.STRAY_QUOTE:
            raise self._build_error(_Status(status), end)
        if status == _Status.INCOMPLETE and end - start <= MAX_ROW_SIZE_BYTES and not is_discarding:
            return False
        line_number, row = self._line_number, self._take_text(end)
        if status == _Status.COLUMN_NAME:
            if header.is_data_row(bytes(row), f"line {line_number}", block.anomalies):
                block.pieces.append(row)
                return True
        elif not is_discarding:
            block.anomalies.append(Anomaly(Cause.OVERSIZED_ROW, f"line {line_number}"))
        if status == _Status.INCOMPLETE:
            # A short text with the same parser state replaces the row, which may have any length.
            self._data, self._offset = state_text, 0
            self._oversized_line_number = self._oversized_line_number or line_number
            return False
        self._oversized_line_number = None
        block.pieces.append(b"\n" * (self._line_number - line_number))
        return True

    def _build_error(self, status: _Status, row_end: int) -> InputError:
        fault = FramingFault.BACKSLASH_QUOTE if self._has_backslash_quote else _FAULTS_BY_STATUS[status]
        is_cut = self._is_final_line_unterminated and row_end == len(self._data)
        description = f"{FramingFault.TRUNCATED}, or {fault}" if is_cut else fault
        return InputError(f"line {self._oversized_line_number or self._line_number}: {description}")


class _Header:
    """Recognizes the further headers of concatenated files."""

    def __init__(self, dialect: Dialect, names: Sequence[str], unit_index: int | None) -> None:
        self.dialect, self.unit_index, self._names = dialect, unit_index, list(map(_normalize_name, names))
        # pandas names columns 0, 1, 2 by default, and such names are ordinary units and cells too.
        self._distinctive_names = {name for name in self._names if any(map(str.isalpha, name))}
        self._repeated_row: bytes | None = None  # A writer that appends may repeat the header for each row.
        self.encoded_names = tuple(name.strip(' "').encode() for name in names)

    def is_data_row(self, row: bytes, location: str, anomalies: list[Anomaly]) -> bool:
        """Judge a row that has a column's name as its unit. Raises InputError for a different header."""
        if row == self._repeated_row:
            return False
        columns = split_columns(row, self.dialect, ((index, "") for index in range(len(self._names))))
        cells = [_normalize_name(bytes(column.buffers()[2]).decode(errors="replace")) for column in columns]
        if cells == self._names:
            self._repeated_row = row
            return False
        name_count = len(self._distinctive_names.intersection(cells))
        # Without a unit field, the cells of any unit can spell a header, so it must not hold the day back.
        is_header = name_count > 1
        if self.unit_index is not None:
            unit, unit_name = cells[self.unit_index], self._names[self.unit_index]
            if (is_header and unit in self._distinctive_names) or sorted(cells) == sorted(self._names):
                raise InputError(f"{location}: {FramingFault.OTHER_HEADER}")
            is_header = unit_name in cells
        if is_header:
            anomalies.append(Anomaly(Cause.HEADER_ROW, location))
        return not is_header


def _normalize_name(text: str) -> str:
    return normalize_label(text.removeprefix("\ufeff").strip(' "'))
