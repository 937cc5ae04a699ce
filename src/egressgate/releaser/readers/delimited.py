"""CSV with a header row, separated by commas, semicolons, tabs or vertical bars.

Only the header and `field_quoting` decide the dialect. Every column is read as text, so no cell can change
how another is read: `007` and `7` stay distinct. An empty cell is null, and a quoted empty cell is the empty
string.
"""

import csv
import re
from collections.abc import Callable, Iterator
from functools import partial
from itertools import dropwhile, islice

import pyarrow as pa
from pyarrow import csv as arrow_csv

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.readers.base import (
    Batches,
    Segment,
    build_partition_columns,
    find_column_indexes,
    get_columns,
)
from egressgate.releaser.readers.row_splitter import (
    DELIMITERS,
    Block,
    Dialect,
    Quoting,
    RowSplitter,
    is_blank,
)
from egressgate.releaser.readers.text import read_chunks, repair_encoding
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_batch
from egressgate.releaser.sums.layout import Layout

_MAX_HEADER_LINE_COUNT = 1000
_ROW_CHARACTER_PATTERN = re.compile(rb"[^\r\n]")

_BlockParser = Callable[[Block], pa.Table]


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    for block, parse_block in _split_file(file, layout):
        table = parse_block(block)
        anomalies += block.anomalies
        yield table


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    columns = build_partition_columns(file, layout, table.num_rows)
    columns |= {name: column for name, column in get_columns(table).items() if name in layout.column_names}
    return encode_batch(columns, layout, anomalies, has_typed_nulls=False)


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    def encode_block(item: tuple[Block, _BlockParser]) -> EncodedBatch:
        block, parse_block = item
        return encode_table(parse_block(block), file, layout, block.anomalies)

    return workers.map_items(encode_block, _split_file(file, layout))


def _split_file(file: OutcomeFile, layout: Layout) -> Iterator[tuple[Block, _BlockParser]]:
    with file.open_stream() as stream:
        splitter = RowSplitter(read_chunks(stream))
        header = _read_header(splitter.read_lines())
        delimiter, names = _choose_delimiter(header.decode(), file, layout)
        try:
            indexes = find_column_indexes(names, file, layout)
        except InputError as error:
            raise InputError(f"{error}; the first row must be the header, with no title above it") from None
        quoting = _choose_quoting(header, delimiter.encode(), layout.options)
        dialect = Dialect(delimiter.encode(), len(names), header, quoting)
        parse_block = partial(_parse_block, dialect=dialect, indexes=indexes)
        yield from ((block, parse_block) for block in splitter.read_blocks(dialect))


def _read_header(lines: Iterator[bytes]) -> bytes:
    """Return the first row that is not blank, without its line ending."""
    header = b""
    for line in dropwhile(is_blank, islice(lines, _MAX_HEADER_LINE_COUNT)):
        header += line
        if header.count(b'"') % 2 == 0:
            return header.rstrip(b"\r\n")
        if len(header) > MAX_ROW_SIZE_BYTES:
            break
    raise InputError("the header has a quote that is not closed" if header else "the file has no header row")


def _choose_delimiter(header: str, file: OutcomeFile, layout: Layout) -> tuple[str, list[str]]:
    """Split `header` at the delimiter that yields the most of the plan's columns."""
    default_delimiter = "\t" if ".tsv" in file.path.rpartition("/")[2].lower() else ","
    return max(
        ((delimiter, _split_header(header, delimiter)) for delimiter in DELIMITERS),
        key=lambda split: (
            len(set(map(normalize_label, split[1])) & set(layout.column_names)),
            len(split[1]),
            split[0] == default_delimiter,
        ),
    )


def _choose_quoting(header: bytes, delimiter: bytes, options: ReadOptions) -> Quoting:
    """Tabs and vertical bars are written with and without quoting.

    Under the wrong dialect, one unit's cell can pose as the rows of other units, or hide them. No reading is
    safe under both, so an unattended pass needs a declaration (journal/field-quoting.md).
    """
    if delimiter in b",;" or delimiter + b'"' in delimiter + header or options.field_quoting == "rfc4180":
        return Quoting.RFC_4180
    if options.field_quoting == "none":
        return Quoting.NONE
    if options.is_unattended:
        raise InputError(Cause.UNDECLARED_QUOTING.value)
    return Quoting.UNKNOWN


def _split_header(header: str, delimiter: str) -> list[str]:
    try:
        return next(csv.reader([header], delimiter=delimiter))
    except csv.Error:
        return []


def _parse_block(block: Block, dialect: Dialect, indexes: dict[str, int]) -> pa.Table:
    """Return the columns of `indexes`. If there are none, a column without a name gives the row count."""
    # The leading newline stops pyarrow from taking a cell's U+FEFF for a byte-order mark.
    text = repair_encoding(b"".join([b"\n", *block.pieces]), block.first_line_number - 1, block.anomalies)
    if not _ROW_CHARACTER_PATTERN.search(text):
        return pa.table(dict.fromkeys(indexes or [""], pa.nulls(0, pa.string())))
    selected_names = [str(index) for index in indexes.values() or [0]]
    table = arrow_csv.read_csv(
        pa.BufferReader(text),
        arrow_csv.ReadOptions(
            use_threads=False,
            block_size=len(text) + 1,
            column_names=[str(index) for index in range(dialect.field_count)],
        ),
        arrow_csv.ParseOptions(
            delimiter=dialect.delimiter.decode(),
            quote_char=dialect.quoting != Quoting.NONE and '"',
            newlines_in_values=True,
        ),
        arrow_csv.ConvertOptions(
            check_utf8=False,
            include_columns=selected_names,
            column_types=dict.fromkeys(selected_names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        ),
    )
    return table.rename_columns(list(indexes or [""]))
