"""Cuts delimited text into blocks of well-formed rows, so that no row changes how another is read.

With quoting, a row is read as in RFC 4180 if it can be. Otherwise its first line is read alone or skipped,
and reading continues at the next line. Without quoting, every line is one row.
"""

import csv
import re
import sys
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser._kernel import find_irregular_row
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause
from egressgate.releaser.readers.text import LINE_ENDING_PATTERN, TRUNCATED_MESSAGE, count_lines

DELIMITERS = ",;\t|"
_BLANK_ROW_CHARACTERS = DELIMITERS.encode() + b' "\r\n'
_QUOTED_FIELD_PATTERN = re.compile(rb'"(?:[^"]++|"")*+" *')


class _Status(IntEnum):
    """As ScanStatus in native/row_scan.h."""

    INCOMPLETE = 1
    STRAY_QUOTE = 2
    WRONG_FIELD_COUNT = 3
    OVERSIZED = 4
    HEADER = 5
    COMPLETE_LINES = 6


class Quoting(IntEnum):
    """As in native/row_scan.h."""

    RFC_4180 = 0
    NONE = 1
    UNKNOWN = 2  # RFC 4180, but a quoted field whose lines are all complete rows is an anomaly.


class Dialect(NamedTuple):
    delimiter: bytes
    field_count: int
    header: bytes  # Without its line ending. Concatenated files repeat it.
    quoting: Quoting


class Block(NamedTuple):
    """`pieces` join to whole rows, with an empty line for each line that was skipped."""

    pieces: list[bytes | memoryview]
    first_line_number: int
    anomalies: list[Anomaly]


def is_blank(row: bytes) -> bool:
    return not row.strip(_BLANK_ROW_CHARACTERS)


class RowSplitter:
    """The unread text is `_data[_offset:]` and then `_chunks`. It starts with a row."""

    def __init__(self, chunks: Iterator[bytes]) -> None:
        self._chunks = chunks
        self._data, self._offset, self._line_number = b"", 0, 1
        self._is_final_line_unterminated = False

    def read_lines(self) -> Iterator[bytes]:
        """Yield lines with their endings, for the header."""
        while True:
            if ending := LINE_ENDING_PATTERN.search(self._data, self._offset):
                yield self._take_text(ending.end())
            elif len(self._data) - self._offset > MAX_ROW_SIZE_BYTES:
                raise InputError(f"line {self._line_number}: {Cause.OVERSIZED_ROW.value}")
            elif not self._read_chunk():
                return

    def read_blocks(self, dialect: Dialect) -> Iterator[Block]:
        while True:
            has_more_text = self._read_chunk()
            block = Block([], self._line_number, [])
            while self._add_rows(block, dialect, has_more_text):
                pass
            is_oversized = len(self._data) - self._offset > MAX_ROW_SIZE_BYTES
            if is_oversized:
                block.anomalies.append(Anomaly(Cause.OVERSIZED_ROW, f"line {self._line_number}"))
            if block.pieces or block.anomalies:
                yield block
            if is_oversized:
                self._skip_row(dialect)
            elif not has_more_text:
                return

    def _read_chunk(self) -> bool:
        """Extend the unread text, and return whether it grew. The last line gets a line ending."""
        unread, chunk = self._data[self._offset :], next(self._chunks, b"")
        if not chunk and unread and not unread.endswith((b"\r", b"\n")):
            chunk, self._is_final_line_unterminated = b"\n", True
        self._data, self._offset = unread + chunk, 0
        return bool(chunk)

    def _take_text(self, end: int) -> bytes:
        text, self._offset = self._data[self._offset : end], end
        self._line_number += count_lines(text)
        return text

    def _add_rows(self, block: Block, dialect: Dialect, has_more_text: bool) -> bool:
        """Add rows up to and including the first irregular one. Return false if that needs more text."""
        status, start, end, line_count, _ = find_irregular_row(
            self._data, self._offset, *dialect, MAX_ROW_SIZE_BYTES
        )
        if line_count:
            block.pieces.append(memoryview(self._data)[self._offset : start])
        self._offset, self._line_number = start, self._line_number + line_count
        if status == _Status.OVERSIZED or (status == _Status.INCOMPLETE and has_more_text):
            return False
        ending = LINE_ENDING_PATTERN.search(self._data, start)
        if ending is None or ending.start() - start > MAX_ROW_SIZE_BYTES:
            return False
        location = f"line {self._line_number}"
        if status == _Status.HEADER:
            block.pieces.append(b"\n" * len(self._take_text(end).splitlines()))
            return True
        row, cause = _read_line_alone(self._take_text(ending.end()).rstrip(b"\r\n"), dialect, status)
        if cause is not None:
            is_cut = not row or status == _Status.INCOMPLETE
            if is_cut and self._is_final_line_unterminated and self._offset == len(self._data):
                raise InputError(f"{location}: {TRUNCATED_MESSAGE}, or {cause.value}")
            block.anomalies.append(Anomaly(cause, location))
        block.pieces.append(row + b"\n")
        return True

    def _skip_row(self, dialect: Dialect) -> None:
        """Discard a row of any length, in bounded memory."""
        location = f"line {self._line_number}"
        unmatched_dialect = dialect._replace(field_count=sys.maxsize)  # So the scan stops at the first row.
        while True:
            status, start, end, _, prefix = find_irregular_row(
                self._data, self._offset, *unmatched_dialect, MAX_ROW_SIZE_BYTES
            )
            if status == _Status.STRAY_QUOTE:
                ending = LINE_ENDING_PATTERN.search(self._data, start)
                status, end, prefix = (
                    (status, ending.end(), b"") if ending else (_Status.INCOMPLETE, end, b"x")
                )
            self._take_text(end)
            if status != _Status.INCOMPLETE:
                return
            self._data, self._offset = dialect.delimiter + prefix, 0
            if self._is_final_line_unterminated or not self._read_chunk():
                raise InputError(f"{location}: {TRUNCATED_MESSAGE}, or a stray quote is not closed")


def _read_line_alone(line: bytes, dialect: Dialect, status: int) -> tuple[bytes, Cause | None]:
    """Return `line` as an RFC 4180 row, or as nothing if it has no reading with the header's field count."""
    if is_blank(line):
        return b"", None
    if dialect.quoting == Quoting.NONE:
        return b"", Cause.WRONG_FIELD_COUNT
    if status == _Status.COMPLETE_LINES:
        return b"", Cause.UNDECLARED_QUOTING
    has_backslash_quote = b'\\"' in line
    if has_backslash_quote and len(fields := _split_escaped_fields(line, dialect)) == dialect.field_count:
        return dialect.delimiter.join(map(_quote_field, fields)), Cause.BACKSLASH_QUOTE
    fields = line.split(dialect.delimiter)
    if len(fields) == dialect.field_count:
        row = [field if _QUOTED_FIELD_PATTERN.fullmatch(field) else _quote_field(field) for field in fields]
        is_stray = any(field.startswith(b'"') and field.count(b'"') % 2 for field in fields)
        return dialect.delimiter.join(row), Cause.STRAY_QUOTE if is_stray else None
    if has_backslash_quote:
        return b"", Cause.BACKSLASH_QUOTE
    return b"", Cause.WRONG_FIELD_COUNT if status == _Status.WRONG_FIELD_COUNT else Cause.STRAY_QUOTE


def _split_escaped_fields(line: bytes, dialect: Dialect) -> list[bytes]:
    reader = csv.reader(
        [line.decode("latin-1")], delimiter=dialect.delimiter.decode(), escapechar="\\", strict=True
    )
    try:
        return [field.encode("latin-1") for field in next(reader)]
    except csv.Error:
        return []


def _quote_field(field: bytes) -> bytes:
    return b'"%s"' % field.replace(b'"', b'""') if field else field
