"""CSV with a header row, separated by commas, semicolons, tabs or vertical bars.

Every column is read as text, so no cell can change how another is read: `007` and `7` stay distinct. An empty
cell is null, and a quoted empty cell is the empty string.
"""

import csv
import secrets
from collections.abc import Iterator
from functools import partial
from itertools import dropwhile, islice
from typing import NamedTuple

import pyarrow as pa
from pyarrow import csv as arrow_csv

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.batches import EncodedBatch, encode_record_batch
from egressgate.releaser.files import OutcomeFile
from egressgate.releaser.layout import Layout
from egressgate.releaser.readers.base import Batches, Segment, find_column_indexes
from egressgate.releaser.readers.text import MAX_ROW_LENGTH, TextReader
from egressgate.releaser.workers import Workers

_DELIMITERS = ",;\t|"
_BLANK_ROW_CHARACTERS = _DELIMITERS + ' "\r\n'
_MAX_HEADER_LINE_COUNT = 1000
_MAX_PARSE_ATTEMPT_COUNT = 100
_UNCLOSED_QUOTE_MESSAGE = "a quoted field is not closed; the file is truncated, or has a stray quote"


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


class _ParsedBlock(NamedTuple):
    """`last_row`, numbered within the block, is the sentinel if `is_complete`, or else an invalid row."""

    batches: list[EncodedBatch]
    is_complete: bool
    last_row: arrow_csv.InvalidRow


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    with file.open_stream() as stream:
        reader = TextReader(stream)
        delimiter, names = _read_header(reader, layout)
        try:
            indexes = find_column_indexes(names, layout)
        except InputError as error:
            raise InputError(f"{error}; the first row must be the header, with no title above it") from None
        parser = _BlockParser(delimiter, len(names), indexes, layout)
        previous_row_count = 1
        for block, get_result in reader.start_blocks(parser.parse_block, workers):
            batches, is_complete, last_row = get_result() or _extend_block(block, reader, parser)
            if not is_complete:
                raise InputError(
                    f"row {previous_row_count + last_row.number} has {last_row.actual_columns} fields but "
                    f"the header has {last_row.expected_columns}; the file is truncated, or a field with the "
                    "delimiter in it is unquoted"
                )
            previous_row_count += last_row.number - 1
            yield from batches


def _extend_block(block: bytes, reader: TextReader, parser: "_BlockParser") -> _ParsedBlock:
    """Parse a block that ends inside a quoted field, with as many more lines as its last row needs."""
    for _ in range(_MAX_PARSE_ATTEMPT_COUNT):
        block += _read_to_closing_quote(reader.read_lines()).encode()
        if (result := parser.parse_block(block)) is not None:
            return result
    raise InputError(_UNCLOSED_QUOTE_MESSAGE)


def _read_header(reader: TextReader, layout: Layout) -> tuple[str, list[str]]:
    """Split the first non-blank row at the delimiter that yields the most of the plan's columns."""
    lines = dropwhile(_is_blank, islice(reader.read_lines(), _MAX_HEADER_LINE_COUNT))
    first_line = next(lines, None)
    if first_line is None:
        raise InputError("the file has no header row")
    header = first_line + (_read_to_closing_quote(lines) if first_line.count('"') % 2 else "")
    return max(
        ((delimiter, _split_header(header, delimiter)) for delimiter in _DELIMITERS),
        key=lambda split: (
            len(set(map(normalize_label, split[1])) & set(layout.column_names)),
            len(split[1]),
        ),
    )


def _split_header(header: str, delimiter: str) -> list[str]:
    try:
        return next(csv.reader([header], delimiter=delimiter))
    except csv.Error:
        return []


def _is_blank(row: str) -> bool:
    return not row.strip(_BLANK_ROW_CHARACTERS)


def _read_to_closing_quote(lines: Iterator[str]) -> str:
    """Return the lines that finish a row whose text so far ends inside a quoted field."""
    text = ""
    for line in lines:
        text += line
        if line.count('"') % 2:
            return text
        if len(text) > MAX_ROW_LENGTH:
            break
    raise InputError(_UNCLOSED_QUOTE_MESSAGE)


class _BlockParser:
    """Parses blocks of lines that start with a row, on any thread.

    pyarrow silently ends an open quoted field at the end of its input, which would hide a truncated file. So
    each block gets a sentinel row with one field too many: if pyarrow does not report that row, the block
    ended inside quotes.
    """

    def __init__(self, delimiter: str, column_count: int, indexes: list[int], layout: Layout) -> None:
        self._layout = layout
        self._delimiter = delimiter
        self._column_names = [str(index) for index in range(column_count)]
        self._sentinel = delimiter * column_count + secrets.token_hex(16)
        selected_names = [str(index) for index in indexes]
        self._convert_options = arrow_csv.ConvertOptions(
            check_utf8=False,
            include_columns=selected_names,
            column_types=dict.fromkeys(selected_names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        )

    def parse_block(self, block: bytes) -> _ParsedBlock | None:
        """Return None if `block` ends inside a quoted field."""
        # The leading newline stops pyarrow from taking a cell's U+FEFF for a byte-order mark.
        parts = (b"\n", block, b"\n", self._sentinel.encode())
        data = pa.allocate_buffer(sum(map(len, parts)))  # malloc would map new pages for most blocks.
        pa.FixedSizeBufferWriter(data).writelines(parts)
        table, invalid_rows = self._parse_text(data)
        if invalid_rows and invalid_rows[0].text == self._sentinel:
            batches = [encode_record_batch(batch, self._layout) for batch in table.to_batches()]
            return _ParsedBlock(batches, True, invalid_rows[0])
        if invalid_rows and not invalid_rows[0].text.endswith(self._sentinel):
            return _ParsedBlock([], False, invalid_rows[0])
        return None

    def _parse_text(self, data: pa.Buffer) -> tuple[pa.Table, list[arrow_csv.InvalidRow]]:
        invalid_rows = []

        def skip_invalid_row(row: arrow_csv.InvalidRow) -> str:
            if not _is_blank(row.text):
                invalid_rows.append(row)
            return "skip"  # pyarrow's own error would quote the row.

        table = arrow_csv.read_csv(
            pa.BufferReader(data),
            arrow_csv.ReadOptions(
                use_threads=False, block_size=len(data) + 1, column_names=self._column_names
            ),
            arrow_csv.ParseOptions(
                delimiter=self._delimiter, newlines_in_values=True, invalid_row_handler=skip_invalid_row
            ),
            self._convert_options,
        )
        return table, invalid_rows
