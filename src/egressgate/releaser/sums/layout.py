"""A plan compiled for one pass over the rows: the columns to read and the queries grouped by filter."""

import json
import re
import struct
import unicodedata
from collections import defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from decimal import Decimal
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

from egressgate.privacy.plan import (
    MAX_UNSORTED_TEXT_LENGTH,
    Label,
    Plan,
    Query,
    decode_plan,
    encode_plan,
    normalize_label,
)
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, ReadOptions

# Every cell of a label column maps to one code. The plan's labels take the codes from FIRST_LABEL_CODE.
NULL_CODE, UNLISTED_CODE, FIRST_LABEL_CODE = 0, 1, 2
# From this length, vectors are summed one unit at a time (journal/wide-vectors.md).
MIN_WIDE_LENGTH = 4096

# Spreadsheets and data frames write an integer column that has empty cells as 1.0, 2.0, ...
_INTEGER_PATTERN = re.compile(r"(-?[0-9]+)(?:\.0+)?")
_NUMBER_PATTERN = re.compile(r"-?[0-9]{1,38}(\.[0-9]{1,256})?([eE]-[0-9]{1,3})?")
# R writes 1e+05, and DuckDB writes .50. As in native/unit_text.c, 1e5 and 1e-5 are identifiers.
_ABBREVIATED_NUMBER_PATTERN = re.compile(
    r"-?(\.[0-9]+|[0-9](([.,][0-9]+e[+-]?|e\+)[0-9]{1,3}|e-0[0-9]{1,2}))"
)
# From 1e-7, pyarrow and JavaScript write an exponent without padding. No writer gives 10e-8 for that number.
_SMALL_NUMBER_PATTERN = re.compile(r"-?[1-9]e-([7-9]|[1-9][0-9]{1,2})")
_IDENTIFIER_PATTERN = re.compile(r"[0-9]{2,}e-[0-9]+")
_MAX_LABEL_CELL_LENGTH = 4096  # No longer text normalizes to a label, which has at most 256 characters.
_BOOLEANS_BY_LETTER = {"t": "true", "f": "false"}  # As PostgreSQL writes them.
# One null makes pandas convert a column of booleans to 1.0 and 0.0.
_INTEGERS_BY_BOOLEAN = {"true": "1", "false": "0"}
# What word processors and language models write for an apostrophe, a quote and a hyphen.
_ASCII_PUNCTUATION = str.maketrans(
    "\u2018\u2019\u02bc\u201c\u201d\u2010\u2011\u2013\u2014\u2212", "'''\"\"-----"
)


@dataclass(frozen=True, eq=False)
class LabelColumn:
    """A column that a filter or a histogram compares with labels. `name` is normalized.

    A layout has several with one `name` if its queries spell one value differently, such as 1 and "1.0".
    """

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
        if _SMALL_NUMBER_PATTERN.fullmatch(label):
            number_label = self.spell_number(label)
            label = label if _IDENTIFIER_PATTERN.fullmatch(number_label) else number_label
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
    tensor_query: Query | None = field(default=None, hash=False)  # A query with `tensors` has its own column.

    @property
    def is_wide(self) -> bool:
        return self.max_length >= MIN_WIDE_LENGTH


class CompiledQuery(NamedTuple):
    """`column_index` selects a label column for a histogram and a value column for a sum; a count has 0."""

    query: Query
    column_index: int
    category_codes: tuple[int, ...]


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
    row_id_column: str | None
    options: ReadOptions
    label_columns: tuple[LabelColumn, ...]
    value_columns: tuple[ValueColumn, ...]
    groups: tuple[FilterGroup, ...]
    column_names: tuple[str, ...]
    vector_only_names: frozenset[str]  # Of the columns that only vector sums read.
    values_per_row: int
    narrow_values_per_row: int  # Without those of the wide columns.

    def is_wide(self, compiled_query: CompiledQuery) -> bool:
        query, column_index, _ = compiled_query
        return query.kind == "vector_sum" and self.value_columns[column_index].is_wide


@lru_cache(maxsize=64)
def compile_layout(
    encoded_plan: bytes, query_names: frozenset[str], options: ReadOptions = DEFAULT_READ_OPTIONS
) -> Layout:
    """Compile the named queries, or all if there are none. Raises NotFoundError for an unknown name."""
    plan = decode_plan(encoded_plan)
    for name in sorted(query_names):
        plan.get_query(name)
    queries = tuple(query for query in plan.queries if not query_names or query.name in query_names)
    # Whether two rows are equal must not depend on `query_names`.
    read_queries = queries if options.row_id_column is None else plan.queries
    columns_by_list = _collect_label_columns(read_queries)
    label_columns = tuple(dict.fromkeys(columns_by_list.values()))
    label_names = [column.name for column in label_columns]
    value_widths: dict[ValueColumn, int] = {}

    def compile_labels(column: str, labels: Iterable[Label]) -> Condition:
        texts = tuple(map(normalize_label, labels))
        label_column = columns_by_list[normalize_label(column), texts]
        return label_columns.index(label_column), tuple(label_column.codes_by_label[text] for text in texts)

    def compile_query(query: Query) -> CompiledQuery:
        if query.column is None:
            return CompiledQuery(query, 0, ())
        if query.categories is not None:
            return CompiledQuery(query, *compile_labels(query.column, query.categories))
        name = normalize_label(query.column)
        dimensions = (
            other.size if other.kind == "vector_sum" else 0
            for other in read_queries
            if normalize_label(other.column or "") == name
        )
        column = ValueColumn(
            name, max(dimensions) if query.kind == "vector_sum" else 0, query if query.tensors else None
        )
        value_widths[column] = max(query.size, value_widths.get(column, 0))
        return CompiledQuery(query, list(value_widths).index(column), ())

    queries_by_filter: dict[tuple[Condition, ...], list[CompiledQuery]] = {}
    for query in read_queries:
        conditions = (compile_labels(column, labels) for column, labels in query.where.items())
        filter_key = tuple(sorted((index, tuple(sorted(set(codes)))) for index, codes in conditions))
        compiled_query = compile_query(query)
        if not query_names or query.name in query_names:
            queries_by_filter.setdefault(filter_key, []).append(compiled_query)

    unit_column = normalize_label(plan.privacy_unit)
    row_id_column = None if options.row_id_column is None else normalize_label(options.row_id_column)
    key_names = [unit_column] if row_id_column is None else [unit_column, row_id_column]
    scalar_names = {*key_names, *label_names, *(c.name for c in value_widths if not c.max_length)}
    return Layout(
        queries=queries,
        unit_column=unit_column,
        row_id_column=row_id_column,
        options=options,
        label_columns=label_columns,
        value_columns=tuple(value_widths),
        groups=tuple(FilterGroup(key, tuple(members)) for key, members in queries_by_filter.items()),
        column_names=tuple(dict.fromkeys([*key_names, *label_names, *(c.name for c in value_widths)])),
        vector_only_names=frozenset(column.name for column in value_widths) - scalar_names,
        values_per_row=len(key_names) + len(label_columns) + sum(value_widths.values()),
        narrow_values_per_row=len(key_names)
        + len(label_columns)
        + sum(1 if column.is_wide else width for column, width in value_widths.items()),
    )


def compile_unit_layout(unit_column: str, options: ReadOptions) -> Layout:
    """Return a layout that reads only the unit, and any row ID."""
    plan = Plan(privacy_unit=unit_column, queries=(Query(name="units", kind="count", clip_norm=1),))
    return compile_layout(encode_plan(plan), frozenset(), options)


def _collect_label_columns(queries: Iterable[Query]) -> dict[tuple[str, tuple[str, ...]], LabelColumn]:
    """Return the column for each list of labels in `queries`, by the normalized column name and list.

    A cell has one code in a column, so it omits other lists' spellings of the values in that list.
    """
    lists_by_name: dict[str, list[tuple[str, ...]]] = defaultdict(list)
    for query in queries:
        for name, labels in query.where.items():
            lists_by_name[normalize_label(name)].append(tuple(map(normalize_label, labels)))
        if query.column is not None and query.categories is not None:
            lists_by_name[normalize_label(query.column)].append(tuple(map(normalize_label, query.categories)))
    columns_by_list = {}
    for name, label_lists in lists_by_name.items():
        keys = {label: _compute_value_key(label) for label in dict.fromkeys(chain.from_iterable(label_lists))}
        labels_by_key = defaultdict(list)
        for label, key in keys.items():
            labels_by_key[key].append(label)
        columns: dict[frozenset[str], LabelColumn] = {}
        for texts in label_lists:
            omitted_labels = frozenset(each for text in texts for each in labels_by_key[keys[text]]) - {
                *texts
            }
            if omitted_labels not in columns:
                columns[omitted_labels] = _build_label_column(
                    name, [each for each in keys if each not in omitted_labels]
                )
            columns_by_list[name, texts] = columns[omitted_labels]
    return columns_by_list


def _compute_value_key(label: str) -> Hashable:
    """Return a key that is equal for all labels that one cell can match. Other labels may share it."""
    if (string := _decode_json_string(label)) is not None:
        return _compute_value_key(normalize_label(string))
    label = _BOOLEANS_BY_LETTER.get(label, label)
    try:
        number = float(_INTEGERS_BY_BOOLEAN.get(label, label).replace(",", "."))
    except ValueError:
        return label
    return number if number.is_integer() else struct.pack("f", number)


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
    # The order of `labels` depends on the other queries, so it must not break a tie.
    for label in sorted(filter(_NUMBER_PATTERN.fullmatch, labels), key=lambda each: (-len(each), each)):
        if (number := Decimal(label)) != number.to_integral_value():
            exact_labels[number] = label
            [nearest] = struct.unpack("f", struct.pack("f", float(label)))
            if Decimal(f"{nearest:.7g}") == number:
                float32_labels[Decimal(repr(nearest))] = label
    return float32_labels | exact_labels
