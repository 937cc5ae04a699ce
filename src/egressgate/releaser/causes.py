"""The ways in which the content of rows can make an input ambiguous.

One unit can produce any of these, so none may delay an unattended release. Readers therefore report an
Anomaly and continue, and only `CauseCounter` decides what follows. A fault that no well-formed row can
produce, such as a missing header or a truncated file, is an InputError on both paths.
"""

from collections import Counter
from collections.abc import Iterable
from enum import Enum
from typing import NamedTuple

from egressgate.errors import InputError

MAX_ROW_SIZE_BYTES = 16 * 2**20


class Cause(Enum):
    """Each value describes the cause and its remedy. No description holds a cell or a count."""

    AMBIGUOUS_UNIT = (
        "some unit labels differ only in letter case, padding or Unicode composition; in releaser.toml, set "
        'unit_matching to "normalized" if they name one unit, or to "exact" if they name several'
    )
    NULL_MARKER_UNIT = (
        "a unit is a null marker such as NA, NULL or \\N; write a null as an empty CSV cell or a typed null"
    )
    ROUNDED_UNIT = (
        "a unit is a floating-point number that may have lost digits; save units as text or integers"
    )
    NESTED_UNIT = (
        "a unit is an object or an array, not a single value; write one JSON object per row, as "
        'DataFrame.to_json(orient="records", lines=True) does'
    )
    SUMMARY_ROW = "a row's unit is Total or the like, so it may add up the other rows; remove that row"
    SIMILAR_LABEL = (
        "a label differs from one of the plan's only by a final period or by character forms such as "
        "full-width letters; spell it as the plan does"
    )
    DISPLAY_FORMAT = (
        "a number is in a display format (a decimal comma, digit grouping, a currency or percent sign, or "
        "another minus sign or script); save numbers in the form -1234.5"
    )
    NO_READABLE_VALUE = "no value is usable, and some are text that is not a number; save numbers as -1234.5"
    MISSING_KEY = "no row of a JSON Lines file has a key that the plan reads; write null if it has no value"
    DUPLICATE_KEY = "a row has more than one key with the same name, ignoring letter case and spaces"
    MALFORMED_JSON = "a line is not one JSON object, or is nested more than 512 levels deep"
    WRONG_FIELD_COUNT = (
        "a row and the header differ in field count; quote each field that holds the delimiter"
    )
    STRAY_QUOTE = (
        "a field starts with a stray quote that is not closed at its end; quote the whole field and double "
        "the quotes inside it"
    )
    UNDECLARED_QUOTING = (
        "the header does not show whether a quote can enclose delimiters and line breaks; in releaser.toml, "
        'set field_quoting to "rfc4180" if the writer quotes such fields, as pandas and Spark do, or to '
        '"none" if it never quotes'
    )
    BACKSLASH_QUOTE = (
        'a quote is escaped with a backslash; double it instead, which in Spark is option("escape", \'"\')'
    )
    INVALID_ENCODING = "some text is not UTF-8, or has a NUL or replacement character; save it as UTF-8"
    EQUAL_FILES = (
        "files have the same content, so their rows would count twice; remove the copy, or join the files "
        "if each row does count"
    )
    OVERSIZED_ROW = (
        f"a row is longer than the limit of {MAX_ROW_SIZE_BYTES // 2**20} MiB, or a quote is not closed"
    )


class Anomaly(NamedTuple):
    """`location` names a line, a column or a query, and never holds a cell."""

    cause: Cause
    location: str
    occurrence_count: int = 1


class CauseCounter:
    """The only difference between an attended and an unattended pass."""

    def __init__(self, is_unattended: bool) -> None:
        self._is_unattended = is_unattended
        self._counts: Counter[Cause] = Counter()

    def add_anomalies(self, anomalies: Iterable[Anomaly], path: str | None = None) -> None:
        """Count `anomalies`, or raise InputError for the first if the pass is attended."""
        for cause, location, occurrence_count in anomalies:
            if not self._is_unattended:
                raise InputError(": ".join(filter(None, (path, location, cause.value))))
            self._counts[cause] += occurrence_count

    def get_counts(self) -> dict[str, int]:
        """Return the positive counts by lower-case Cause name."""
        return {cause.name.lower(): self._counts[cause] for cause in Cause if self._counts[cause]}
