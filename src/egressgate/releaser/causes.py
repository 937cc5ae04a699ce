"""The ways in which the content of a file can be wrong.

A correct exporter can write a `Cause` for one unit, so none may delay an unattended release. Readers
therefore report an Anomaly and continue, and only `CauseCounter` decides what follows, by what the site has
declared. No correct exporter writes a `FramingFault`, which is an InputError on both paths, like a missing
column or a damaged file.
"""

from collections import Counter
from collections.abc import Iterable
from enum import Enum, StrEnum
from typing import NamedTuple

from egressgate.errors import InputError
from egressgate.releaser.options import ReadOptions

MAX_ROW_SIZE_BYTES = 16 * 2**20
MAX_ARROW_ROW_SIZE_BYTES = 32 * 2**20  # Of the plan's columns, with 8 bytes for each value.


class Cause(Enum):
    """Each value describes the cause and its remedy. No description holds a cell or a count."""

    AMBIGUOUS_UNIT = (
        "some unit labels differ only in letter case, padding, enclosing quotes, JSON notation, Unicode "
        "composition, or the decimal mark or trailing zeros of a fraction; in releaser.toml, set "
        'unit_matching to "normalized" if they name one unit, or to "exact" if they name several'
    )
    NULL_MARKER_UNIT = (
        "a unit is a null marker such as NA, NULL or \\N; write a null as an empty CSV cell or a typed null"
    )
    ROUNDED_UNIT = (
        "a unit is a floating-point number that may have lost digits; save units as text or integers, "
        'or set unit_matching to "exact" in releaser.toml if they are exact decimals with a fraction of zeros'
    )
    VARYING_TEXT_UNIT = (
        "a unit has no single text, such as a duration, a geometry, a VARIANT, an inexact float32, or 7,000 "
        "between semicolons; save units as text or integers, or for 7,000 set decimal_mark in releaser.toml"
    )
    WRONG_TYPE_UNIT = "a unit does not parse as the unit_type of releaser.toml"
    UNMATCHED_UNIT = "a unit does not match the unit_pattern of releaser.toml"
    MIXED_FORMAT_UNIT = (
        "exporters write different texts for a nested unit, so it may count again in the day's text files; "
        "save units as text or integers, save the whole day as Parquet or Arrow, or for the scheduled "
        "releaser set a unit_pattern in releaser.toml that matches only one of those texts"
    )
    MISSING_ROW_ID = (
        "a row has a null or unusable value in the row_id_column, so its repetitions cannot be recognized; "
        "give each row an integer or a text as its ID"
    )
    CONFLICTING_ROW_ID = (
        "rows of one unit share a value of the row_id_column but differ in a column that the plan reads, so "
        "each would count; remove the outdated rows, or set row_id_column to a column that identifies a row"
    )
    NESTED_UNIT = (
        "the only row of a file has several values as its unit, so it may be a whole table; write one JSON "
        'object per row, as DataFrame.to_json(orient="records", lines=True) does'
    )
    OVERSIZED_UNIT = (
        "a nested or non-ASCII unit is longer than 64 KiB or more than 32 levels deep, or has over 64 floats "
        "in a named or declared table of OutcomeWriter; save units as short texts or integers"
    )
    SUMMARY_ROW = "a row's unit is Total or the like, so it may add up the other rows; remove that row"
    SIMILAR_LABEL = (
        "a label differs from one of the plan's only by a final period or by character forms such as "
        "full-width letters, curly quotes or dashes; spell it as the plan does"
    )
    DISPLAY_FORMAT = (
        "a number is in a display format (a decimal comma, digit grouping, a currency or percent sign, or "
        "another minus sign or script); save numbers in the form -1234.5, or set decimal_mark in "
        "releaser.toml"
    )
    NO_READABLE_VALUE = (
        "no value is usable, and some are text that is not a number; save numbers as -1234.5, "
        "and a vector as one flat list"
    )
    NO_MATCHING_TENSORS = (
        "no value is usable, and some have other tensor names or shapes than the plan, or another length; "
        "write the query's dimension, or exactly its tensors, which peft names with get_peft_model_state_dict"
    )
    UNKNOWN_TABLE = (
        "a query's table has no file, and the day has a table that no query reads, so a name may be "
        "misspelled; rename or remove that directory in _tables/, remove _SUCCESS, and seal the day again"
    )
    UNSUMMED_FILE = (
        "a summed table has files beside its summed part, whose units may already count; send their rows "
        "with AccumulatorClient, remove the files and seal the day again with --files-from"
    )
    UNSUMMED_QUERY = (
        "the summed part was clipped for another definition of the query, or for other unit settings than "
        "releaser.toml has; restore those, or remove _SUCCESS and repeat the rows, after "
        "`site add-accumulator` if the unit settings have changed"
    )
    MISSING_KEY = "no row of a JSON Lines file has a key that the plan reads; write null if it has no value"
    DUPLICATE_KEY = "a row has more than one key with the same name, ignoring letter case and spaces"
    HEADER_ROW = "a row has column names as its cells, so it may be another header; remove that row"
    UNQUOTED_DELIMITER = (
        "the header has one column and a row has an unquoted delimiter, so they may differ in field count; "
        'quote that cell, or set decimal_mark to "," in releaser.toml if the delimiter is a semicolon'
    )
    INVALID_ENCODING = "some text is not UTF-8, or has a NUL or replacement character; save it as UTF-8"
    EQUAL_FILES = (
        "files have the same content, so their rows would count twice; remove the copy, or join the files "
        "if each row does count"
    )
    COPY_NAME = (
        "files are named as copies of one file, or differ only in format or compression, so their rows may "
        "count twice; remove the copy, or if their rows differ, rename one"
    )
    OVERSIZED_ROW = (
        f"a row is longer than the limit of {MAX_ROW_SIZE_BYTES // 2**20} MiB "
        f"({MAX_ARROW_ROW_SIZE_BYTES // 2**20} MiB in Arrow) or more than 512 levels deep, "
        "or a quote is not closed"
    )


class FramingFault(StrEnum):
    """Each value describes why a text file has no defined rows, and the remedy."""

    TRUNCATED = "the file ends inside a row, so it is truncated"
    MALFORMED_JSON = "a line is not one JSON object; end each object with a line break"
    JSON_DOCUMENT = (
        "the file is one JSON document, not JSON Lines; write one JSON object per row and end each with a "
        'line break, as DataFrame.to_json(orient="records", lines=True) does'
    )
    WRONG_FIELD_COUNT = (
        "a row and the header differ in field count; quote each field that holds the delimiter, and end a "
        "row with a delimiter only if the header ends with one"
    )
    OTHER_HEADER = "a second header differs from the first; put each export in its own file"
    STRAY_QUOTE = (
        "a field starts with a stray quote that is not closed at its end; quote the whole field and escape "
        "the quotes inside it, or set field_quoting in releaser.toml to the writer's dialect"
    )
    BACKSLASH_QUOTE = (
        "a row has a stray quote or a wrong field count, after a quote that follows a backslash; if the "
        'writer escapes quotes in that way, as Spark does, set field_quoting to "backslash" in releaser.toml'
    )
    UNDECLARED_QUOTING = (
        "the header does not show how the writer quotes fields; in releaser.toml, set field_quoting to "
        '"rfc4180" if it doubles a quote, as pandas does, to "backslash" if it escapes one, as Spark does, '
        'to "escaped" if it escapes delimiters instead of quoting, as PostgreSQL\'s text COPY does, or to '
        '"none" if it neither quotes nor escapes'
    )


class Anomaly(NamedTuple):
    """`location` names a line, a column or a query, and never holds a cell."""

    cause: Cause
    location: str
    occurrence_count: int = 1


# An exporter that validates each cell can still write these.
_VALID_ROW_CAUSES = frozenset(
    (
        Cause.EQUAL_FILES,
        Cause.COPY_NAME,
        Cause.MIXED_FORMAT_UNIT,
        Cause.NESTED_UNIT,
        Cause.UNSUMMED_FILE,
        Cause.UNSUMMED_QUERY,
    )
)


class CauseCounter:
    """The only difference between an attended and an unattended pass."""

    def __init__(self, options: ReadOptions) -> None:
        self._tolerated_causes = set(Cause) if options.is_unattended else set()
        if options.has_valid_rows:
            self._tolerated_causes &= _VALID_ROW_CAUSES
        if options.has_distinct_rows:
            self._tolerated_causes.discard(Cause.EQUAL_FILES)
        self._counts: Counter[Cause] = Counter()

    def add_anomalies(self, anomalies: Iterable[Anomaly], path: str | None = None) -> None:
        """Count `anomalies`, or raise InputError for the first that the pass does not tolerate."""
        for cause, location, occurrence_count in anomalies:
            if cause not in self._tolerated_causes:
                raise InputError(": ".join(filter(None, (path, location, cause.value))))
            self._counts[cause] += occurrence_count

    def get_counts(self) -> dict[str, int]:
        """Return the positive counts by lower-case Cause name."""
        return {cause.name.lower(): self._counts[cause] for cause in Cause if self._counts[cause]}
