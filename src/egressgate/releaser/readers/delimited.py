"""CSV with a header row, separated by commas, semicolons, tabs or vertical bars.

Only the file's name, its header and the options decide the dialect. Every column is read as text, so no cell
can change how another is read: `007` and `7` stay distinct. An empty cell is null, and a quoted empty cell is
the empty string.
"""

import codecs
import csv
import re
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, dropwhile, islice

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.causes import MAX_ROW_SIZE_BYTES, Anomaly, Cause, FramingFault
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.readers.base import (
    Batches,
    Segment,
    build_partition_columns,
    find_column_indexes,
    get_columns,
)
from egressgate.releaser.readers.row_splitter import (
    Block,
    Dialect,
    Quoting,
    RowSplitter,
    find_malformed_line,
    split_columns,
)
from egressgate.releaser.readers.text import divide_lines, read_chunks, repair_encoding
from egressgate.releaser.readers.workers import Workers
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.batches import EncodedBatch, encode_batch
from egressgate.releaser.sums.layout import Layout

_MAX_HEADER_LINE_COUNT = 1000
_DELIMITERS = ",;\t|"
_BLANK_LINE_CHARACTERS = _DELIMITERS.encode() + b' "\r\n'
_SPARK_PART_PATTERN = re.compile(r"part-[0-9]{5,}-(.*[-.])?c[0-9]{3,}\.")

_BlockParser = Callable[[Block], pa.Table]


def list_segments(file: OutcomeFile, layout: Layout) -> list[Segment]:
    return [partial(_read_batches, file, layout)]


def read_small_file(file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]) -> Iterator[pa.Table]:
    for block, parse_block in _split_file(file, layout):
        table = parse_block(block)
        anomalies += block.anomalies
        yield table


def read_all_columns(file: OutcomeFile, layout: Layout) -> Iterator[pa.Table]:
    """Each byte is read as Latin-1, so that cells which differ only in invalid UTF-8 stay different."""
    for block, parse_block in _split_file(file, layout, reads_all_columns=True):
        text = b"".join(block.pieces)
        text = text if text.isascii() else text.decode("latin-1").encode()
        yield parse_block(block._replace(pieces=[text.replace(b"\0", "\u2400".encode())]))


def encode_table(
    table: pa.Table, file: OutcomeFile, layout: Layout, anomalies: list[Anomaly]
) -> EncodedBatch:
    columns = build_partition_columns(file, layout, table.num_rows)
    columns |= {name: column for name, column in get_columns(table).items() if name in layout.column_names}
    return encode_batch(columns, layout, anomalies, decimal_marks=table.column_names[-1].strip())


def _read_batches(file: OutcomeFile, layout: Layout, workers: Workers) -> Batches:
    def encode_block(item: tuple[Block, _BlockParser]) -> EncodedBatch:
        block, parse_block = item
        return encode_table(parse_block(block), file, layout, block.anomalies)

    return workers.map_items(encode_block, _split_file(file, layout))


def _split_file(
    file: OutcomeFile, layout: Layout, reads_all_columns: bool = False
) -> Iterator[tuple[Block, _BlockParser]]:
    with file.open_stream() as stream:
        pieces = (divide_lines(chunk, 1, len(layout.column_names)) for chunk in read_chunks(stream))
        splitter = RowSplitter(text for text, _ in chain.from_iterable(pieces))
        header_line = _read_header(splitter.read_lines())
        if not (header := header_line.rstrip(b"\r\n")):
            return  # pandas and Spark write no header for a part without rows.
        delimiter, names = _choose_delimiter(header.decode(), file, layout)
        try:
            indexes = find_column_indexes(names, file, layout)
        except InputError as error:
            raise InputError(f"{error}; the first row must be the header, with no title above it") from None
        quoting = _choose_quoting(header, delimiter.encode(), file, layout.options)
        dialect = Dialect(delimiter.encode(), quoting, header_line.endswith(b"\r"), len(names))
        marks: str = layout.options.decimal_mark or (".," if delimiter == ";" else ".")
        value_names = {column.name for column in layout.value_columns}
        fields = {name: (index, "" if name in value_names else marks) for name, index in indexes.items()}
        if reads_all_columns:  # The names of the other columns need not be distinct.
            fields |= {f" {index} {name}": (index, "") for index, name in enumerate(names)}
        parse_block = partial(_parse_block, dialect=dialect, fields=fields, decimal_marks=marks)
        blocks = splitter.read_blocks(_get_row_dialect(dialect), names, indexes.get(layout.unit_column))
        yield from ((block, parse_block) for block in blocks)


def _get_row_dialect(dialect: Dialect) -> Dialect:
    """A header of one column does not show its writer's delimiter, so no character divides its rows."""
    return dialect._replace(delimiter=b"\n") if dialect.field_count == 1 else dialect


def _read_header(lines: Iterator[bytes]) -> bytes:
    """Return the first row that is not blank, with its line ending, or nothing if there is none."""
    header, lines = b"", (line.replace(codecs.BOM_UTF8, b"") for line in lines)
    text_lines = dropwhile(lambda line: not line.strip(_BLANK_LINE_CHARACTERS), lines)
    for line in islice(text_lines, _MAX_HEADER_LINE_COUNT):
        header += line
        if header.count(b'"') % 2 == 0:
            return header
        if len(header) > MAX_ROW_SIZE_BYTES:
            break
    if header:
        raise InputError("the header has a quote that is not closed")
    return header


def _choose_delimiter(header: str, file: OutcomeFile, layout: Layout) -> tuple[str, list[str]]:
    """Split `header` at the delimiter that yields the most of the plan's columns."""
    csv_delimiter = ";" if layout.options.decimal_mark == "," else ","
    default_delimiter = "\t" if ".tsv" in file.path.rpartition("/")[2].lower() else csv_delimiter
    escape = "\\" if layout.options.field_quoting == "escaped" else None
    return max(
        ((delimiter, _split_header(header, delimiter, escape)) for delimiter in _DELIMITERS),
        key=lambda split: (
            len(set(map(normalize_label, split[1])) & set(layout.column_names)),
            len(split[1]),
            split[0] == default_delimiter,
        ),
    )


def _choose_quoting(header: bytes, delimiter: bytes, file: OutcomeFile, options: ReadOptions) -> Quoting:
    """Tabs and vertical bars are written with and without quoting, and Spark's parts with either escape.

    Under the wrong dialect, one unit's cell can hold the day back or hide other rows. So an unattended pass
    needs a declaration for these files, whatever their rows are (journal/field-quoting.md).
    """
    has_quoted_name = delimiter + b'"' in delimiter + header
    if options.field_quoting is not None:
        quoting = Quoting[options.field_quoting.upper()]
        return Quoting.RFC4180 if quoting in (Quoting.NONE, Quoting.ESCAPED) and has_quoted_name else quoting
    has_quoting = delimiter in b",;" or has_quoted_name
    is_spark_part = _SPARK_PART_PATTERN.match(file.path.rpartition("/")[2])
    if options.is_unattended and (is_spark_part or not has_quoting):
        raise InputError(FramingFault.UNDECLARED_QUOTING)
    return Quoting.RFC4180 if has_quoting else Quoting.UNKNOWN


def _split_header(header: str, delimiter: str, escape: str | None) -> list[str]:
    try:
        return next(csv.reader([header], delimiter=delimiter, escapechar=escape))
    except csv.Error:
        return []


def _parse_block(
    block: Block, dialect: Dialect, fields: dict[str, tuple[int, str]], decimal_marks: str
) -> pa.Table:
    """Return the columns of `fields`, and then a null column whose name is a space and `decimal_marks`.

    No column of a plan has such a name. Files whose marks differ get different schemas, and are not joined.
    """
    text = repair_encoding(b"".join(block.pieces), block.first_line_number, block.anomalies)
    may_have_more_fields = dialect.field_count == 1 and dialect.delimiter in text
    if may_have_more_fields and (line_index := find_malformed_line(text, dialect)) is not None:
        location = f"line {block.first_line_number + line_index}"
        block.anomalies.append(Anomaly(Cause.UNQUOTED_DELIMITER, location))
    arrays = split_columns(text, _get_row_dialect(dialect), fields.values() or [(0, "")])
    columns = dict(zip(fields, arrays, strict=False)) | {f" {decimal_marks}": pa.nulls(len(arrays[0]))}
    return pa.Table.from_arrays(list(columns.values()), list(columns))
