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
_UNCLOSED_QUOTE_MESSAGE = "a quoted field is not closed; the file is truncated, or has a stray quote"


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


class _ParsedBlock(NamedTuple):
    """`last_row`, numbered within the block, ends with the sentinel, or else is the first invalid row."""

    batches: list[EncodedBatch]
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
        previous_row_count, open_row = 1, ""
        for block, get_result in workers.start_items(parser.parse_block, reader.read_remaining_blocks()):
            # `get_result` is wrong for a block that starts inside a quoted field.
            batches, last_row = parser.parse_block(open_row.encode() + block) if open_row else get_result()
            if not last_row.text.endswith(parser.sentinel):
                raise InputError(
                    f"row {previous_row_count + last_row.number} has {last_row.actual_columns} fields but "
                    f"the header has {last_row.expected_columns}; the file is truncated, or a field with the "
                    "delimiter in it is unquoted"
                )
            previous_row_count += last_row.number - 1
            open_row = last_row.text.removesuffix(parser.sentinel).removesuffix("\n")
            if len(open_row) > MAX_ROW_LENGTH:
                break
            yield from batches
        if open_row:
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
    each block gets a sentinel line, which has too many fields both as a row and as the end of a quoted field.
    pyarrow therefore always reports it, together with the start of any row that the block leaves open.
    """

    def __init__(self, delimiter: str, column_count: int, indexes: list[int], layout: Layout) -> None:
        self._layout = layout
        self._delimiter = delimiter
        self._column_names = [str(index) for index in range(column_count)]
        self.sentinel = f'{secrets.token_hex(16)}"{delimiter * column_count}'
        selected_names = [str(index) for index in indexes]
        self._convert_options = arrow_csv.ConvertOptions(
            check_utf8=False,
            include_columns=selected_names,
            column_types=dict.fromkeys(selected_names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        )

    def parse_block(self, block: bytes) -> _ParsedBlock:
        # The leading newline stops pyarrow from taking a cell's U+FEFF for a byte-order mark.
        parts = (b"\n", block, b"\n", self.sentinel.encode())
        data = pa.allocate_buffer(sum(map(len, parts)))  # malloc would map new pages for most blocks.
        pa.FixedSizeBufferWriter(data).writelines(parts)
        table, invalid_rows = self._parse_text(data)
        batches = table.to_batches() if len(invalid_rows) == 1 else []
        return _ParsedBlock([encode_record_batch(batch, self._layout) for batch in batches], invalid_rows[0])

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
