"""A plan compiled for one pass over the rows: the columns to read and the queries grouped by filter."""

import json
import re
import struct
import unicodedata
from collections.abc import Iterable
from dataclasses import dataclass
from decimal import Decimal
from functools import lru_cache
from typing import NamedTuple

from egressgate.privacy.plan import MAX_UNSORTED_TEXT_LENGTH, Label, Query, decode_plan, normalize_label
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, ReadOptions

# Every cell of a label column maps to one code. The plan's labels take the codes from FIRST_LABEL_CODE.
NULL_CODE, UNLISTED_CODE, FIRST_LABEL_CODE = 0, 1, 2

# Spreadsheets and data frames write an integer column that has empty cells as 1.0, 2.0, ...
_INTEGER_PATTERN = re.compile(r"(-?[0-9]+)(?:\.0+)?")
_NUMBER_PATTERN = re.compile(r"-?[0-9]{1,38}(\.[0-9]{1,256})?([eE]-[0-9]{1,3})?")
# R writes 1e+05, and DuckDB writes .50. As in native/unit_text.c, 1e5 and 1e-5 are identifiers.
_ABBREVIATED_NUMBER_PATTERN = re.compile(
    r"-?(\.[0-9]+|[0-9](([.,][0-9]+e[+-]?|e\+)[0-9]{1,3}|e-0[0-9]{1,2}))"
)
_MAX_LABEL_CELL_LENGTH = 4096  # No longer text normalizes to a label, which has at most 256 characters.
_BOOLEANS_BY_LETTER = {"t": "true", "f": "false"}  # As PostgreSQL writes them.
# One null makes pandas convert a column of booleans to 1.0 and 0.0.
_INTEGERS_BY_BOOLEAN = {"true": "1", "false": "0"}
# What word processors and language models write for an apostrophe, a quote and a hyphen.
_ASCII_PUNCTUATION = str.maketrans(
    "\u2018\u2019\u02bc\u201c\u201d\u2010\u2011\u2013\u2014\u2212", "'''\"\"-----"
)


@dataclass(frozen=True)
class LabelColumn:
    """A column that a filter or a histogram compares with labels. `name` is normalized."""

    name: str
    codes_by_label: dict[str, int]
    codes_by_integer: dict[str, int]  # The labels that are booleans or spell an integer, by that integer.
    labels_by_fraction: dict[Decimal, str]  # The labels that spell any other number.
    plain_labels: frozenset[str]  # The labels with ASCII punctuation.

    @property
    def code_count(self) -> int:
        return FIRST_LABEL_CODE + len(self.codes_by_label)

    def get_code(self, text: str) -> int:
        if len(text.strip()) > _MAX_LABEL_CELL_LENGTH:
            return UNLISTED_CODE
        label = normalize_label(text)
        if label not in self.codes_by_label and _ABBREVIATED_NUMBER_PATTERN.fullmatch(label):
            has_exponent, label = "e" in label, f"{Decimal(label.replace(',', '.')):f}"
            if has_exponent and "." in label:  # Java pads the mantissa, as in 1.0E-4.
                label = self.spell_number(label.rstrip("0").removesuffix("."))
        if label not in self.codes_by_label and (match := _INTEGER_PATTERN.fullmatch(label)):
            return self.codes_by_integer.get(match[1], UNLISTED_CODE)
        if label not in self.codes_by_label:
            if (string := _decode_json_string(text)) is not None:
                return self.get_code(string)
            label = _BOOLEANS_BY_LETTER.get(label, label)
        return self.codes_by_label.get(label, UNLISTED_CODE)

    def spell_number(self, text: str) -> str:
        """Return the label that a cell of a numeric type equals, such as 0.50 for 0.5, or else its `text`."""
        if text in self.codes_by_label or not _NUMBER_PATTERN.fullmatch(text):
            return text
        return self.labels_by_fraction.get(Decimal(text), text)

    def is_similar_label(self, text: str) -> bool:
        """Return whether `text`, which is unlisted, looks like a listed label."""
        if len(text) > MAX_UNSORTED_TEXT_LENGTH:
            return False
        plain_text = unicodedata.normalize("NFKC", text).rstrip().removesuffix(".")
        if normalize_label(plain_text).translate(_ASCII_PUNCTUATION) in self.plain_labels:
            return True
        if plain_text != text and self.get_code(plain_text) != UNLISTED_CODE:
            return True
        return (string := _decode_json_string(text)) is not None and self.is_similar_label(string)


def _decode_json_string(text: str) -> str | None:
    """Return None unless `text` is a JSON string, as DuckDB writes a cell of its JSON type in CSV."""
    text = text.strip()
    try:
        return str(json.loads(text, strict=False)) if text.startswith('"') else None
    except ValueError:
        return None


@dataclass(frozen=True)
class ValueColumn:
    """A column that a sum or a vector sum adds. `name` is normalized."""

    name: str
    max_length: int  # The largest dimension of its vector sums, or 0. A longer cell is not parsed.


class CompiledQuery(NamedTuple):
    """`column_index` selects a label column for a histogram and a value column for a sum; a count has 0."""

    query: Query
    column_index: int
    category_codes: tuple[int, ...]  # The code at index i selects the category i % query.size.


# A label column's index, and the codes that pass.
Condition = tuple[int, tuple[int, ...]]


@dataclass(frozen=True)
class FilterGroup:
    """The queries that share one `where` clause, which is therefore evaluated once."""

    conditions: tuple[Condition, ...]
    queries: tuple[CompiledQuery, ...]


@dataclass(frozen=True)
class Layout:
    queries: tuple[Query, ...]
    unit_column: str
    options: ReadOptions
    label_columns: tuple[LabelColumn, ...]
    value_columns: tuple[ValueColumn, ...]
    groups: tuple[FilterGroup, ...]
    column_names: tuple[str, ...]
    vector_only_names: frozenset[str]  # Of the columns that only vector sums read.
    values_per_row: int


@lru_cache(maxsize=64)
def compile_layout(
    encoded_plan: bytes, query_names: frozenset[str], options: ReadOptions = DEFAULT_READ_OPTIONS
) -> Layout:
    """Compile the named queries, or all if there are none. Raises NotFoundError for an unknown name."""
    plan = decode_plan(encoded_plan)
    for name in sorted(query_names):
        plan.get_query(name)
    queries = tuple(query for query in plan.queries if not query_names or query.name in query_names)
    label_columns = _collect_label_columns(queries)
    label_indexes = {column.name: index for index, column in enumerate(label_columns)}
    value_widths: dict[ValueColumn, int] = {}

    def compile_labels(column: str, labels: Iterable[Label]) -> Condition:
        index = label_indexes[normalize_label(column)]
        return index, _compile_codes(label_columns[index], list(map(normalize_label, labels)))

    def compile_query(query: Query) -> CompiledQuery:
        if query.column is None:
            return CompiledQuery(query, 0, ())
        if query.categories is not None:
            return CompiledQuery(query, *compile_labels(query.column, query.categories))
        name = normalize_label(query.column)
        dimensions = (
            other.dimension or 0 for other in queries if normalize_label(other.column or "") == name
        )
        column = ValueColumn(name, max(dimensions) if query.kind == "vector_sum" else 0)
        value_widths[column] = max(query.size, value_widths.get(column, 0))
        return CompiledQuery(query, list(value_widths).index(column), ())

    queries_by_filter: dict[tuple[Condition, ...], list[CompiledQuery]] = {}
    for query in queries:
        conditions = (compile_labels(column, labels) for column, labels in query.where.items())
        filter_key = tuple(sorted((index, tuple(sorted(set(codes)))) for index, codes in conditions))
        queries_by_filter.setdefault(filter_key, []).append(compile_query(query))

    unit_column = normalize_label(plan.privacy_unit)
    scalar_names = {unit_column, *label_indexes, *(c.name for c in value_widths if not c.max_length)}
    return Layout(
        queries=queries,
        unit_column=unit_column,
        options=options,
        label_columns=label_columns,
        value_columns=tuple(value_widths),
        groups=tuple(FilterGroup(key, tuple(members)) for key, members in queries_by_filter.items()),
        column_names=tuple(dict.fromkeys([unit_column, *label_indexes, *(c.name for c in value_widths)])),
        vector_only_names=frozenset(column.name for column in value_widths) - scalar_names,
        values_per_row=1 + len(label_columns) + sum(value_widths.values()),
    )


def _compile_codes(column: LabelColumn, labels: list[str]) -> tuple[int, ...]:
    """Return codes of `column`. The code at index i matches the label i % len(labels).

    A spelling of a boolean, such as 1 or t, has its own code if another query lists it.
    """
    codes = [column.codes_by_label[label] for label in labels]
    result = codes.copy()
    if not _INTEGERS_BY_BOOLEAN.keys().isdisjoint(labels):
        own_column = _build_label_column(column.name, [*labels])
        own_labels = dict(enumerate(own_column.codes_by_label, FIRST_LABEL_CODE))
        for label, code in column.codes_by_label.items():
            own_label = own_labels.get(own_column.get_code(label))
            if own_label in _INTEGERS_BY_BOOLEAN and own_label != label:
                result += [code if each == own_label else column.codes_by_label[each] for each in labels]
    return tuple(result)


def _collect_label_columns(queries: Iterable[Query]) -> tuple[LabelColumn, ...]:
    labels_by_column: dict[str, list[Label]] = {}
    for query in queries:
        for column, labels in query.where.items():
            labels_by_column.setdefault(normalize_label(column), []).extend(labels)
        if query.column is not None and query.categories is not None:
            labels_by_column.setdefault(normalize_label(query.column), []).extend(query.categories)
    return tuple(_build_label_column(name, labels) for name, labels in labels_by_column.items())


def _build_label_column(name: str, labels: list[Label]) -> LabelColumn:
    distinct_labels = dict.fromkeys(map(normalize_label, labels))
    codes_by_label = {label: code for code, label in enumerate(distinct_labels, FIRST_LABEL_CODE)}
    # If several labels spell one integer, a cell that equals none of them gets the shortest.
    matches = map(_INTEGER_PATTERN.fullmatch, sorted(distinct_labels, key=len, reverse=True))
    codes_by_integer = {
        integer: codes_by_label[label]
        for label, integer in _INTEGERS_BY_BOOLEAN.items()
        if label in codes_by_label
    } | {match[1]: codes_by_label[match[0]] for match in matches if match}
    plain_labels = frozenset(label.translate(_ASCII_PUNCTUATION) for label in distinct_labels)
    return LabelColumn(
        name, codes_by_label, codes_by_integer, _index_fractions(distinct_labels), plain_labels
    )


def _index_fractions(labels: Iterable[str]) -> dict[Decimal, str]:
    """A label of up to 7 digits also stands for its nearest float32, as 0.7 does for 0.699999988079071."""
    exact_labels, float32_labels = {}, {}
    for label in sorted(filter(_NUMBER_PATTERN.fullmatch, labels), key=len, reverse=True):
        if (number := Decimal(label)) != number.to_integral_value():
            exact_labels[number] = label
            [nearest] = struct.unpack("f", struct.pack("f", float(label)))
            if Decimal(f"{nearest:.7g}") == number:
                float32_labels[Decimal(repr(nearest))] = label
    return float32_labels | exact_labels
