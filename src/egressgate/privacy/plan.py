"""The plan: the queries that a site's owner approves, their validation and their canonical encoding."""

import hashlib
import json
import re
import unicodedata
from functools import cached_property, partial
from itertools import chain, groupby
from typing import Literal

import msgspec

from egressgate.caching import cache_by_size
from egressgate.errors import FormatError, InputError, NotFoundError, UpgradeNeededError
from egressgate.privacy.bounded_toml import parse_toml

PLAN_FORMAT_VERSION = 1
DEFAULT_MAX_QUERY_COUNT = 40
MAX_QUERY_COUNT = 256
MAX_PLAN_SIZE_BYTES = 256 * 1024
PLAN_CACHE_BYTES = 8 * 2**20
MAX_QUERY_VALUE_COUNT = 65_536
MAX_PLAN_VALUE_COUNT = 2**20
MAX_TEXT_LENGTH = 256
MAX_FILTER_COLUMN_COUNT = 16
# unicodedata sorts combining marks in quadratic time, so one cell of 2 MB could delay a release by an hour.
MAX_UNSORTED_TEXT_LENGTH = 1024
MIN_CLIP_NORM, MAX_CLIP_NORM = 1e-30, 1e30
MIN_WEIGHT, MAX_WEIGHT = 1e-9, 1e9
VALUE_SIZE_BYTES = 8
QUERY_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,64}")

QueryKind = Literal["count", "histogram", "sum", "vector_sum"]
Label = str | int | bool

# For each optional field: the kinds that require it. Other kinds must omit it.
_KINDS_BY_FIELD: dict[str, tuple[QueryKind, ...]] = {
    "column": ("histogram", "sum", "vector_sum"),
    "categories": ("histogram",),
    "dimension": ("vector_sum",),
}
# The encoding omits a field that is None or has its default value.
_OMITTED_VALUES = {"where": {}, "weight": 1.0}


def normalize_label(label: Label) -> str:
    """Return the form in which column names and labels are compared: trimmed, case-folded, NFC text."""
    text = str(label).strip().casefold()
    if len(text) > MAX_UNSORTED_TEXT_LENGTH and not text.isascii():
        text = _sort_combining_marks(text)
    return unicodedata.normalize("NFC", text)


def _sort_combining_marks(text: str) -> str:
    """Return the NFD form of `text` in O(n log n) time."""
    characters = chain.from_iterable(map(partial(unicodedata.normalize, "NFD"), text))
    runs = groupby(characters, key=lambda character: unicodedata.combining(character) > 0)
    return "".join("".join(sorted(run, key=unicodedata.combining)) for _, run in runs)


class Query(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """One statistic. Construction validates every field and raises InputError."""

    name: str
    kind: QueryKind
    clip_norm: float
    column: str | None = None
    categories: tuple[Label, ...] | None = None
    dimension: int | None = None
    where: dict[str, tuple[Label, ...]] = {}
    denominator: str | None = None
    weight: float = 1.0

    def __post_init__(self) -> None:
        if not QUERY_NAME_PATTERN.fullmatch(self.name):
            raise InputError(f"query name {self.name[:80]!r} must be 1 to 64 characters from a-z, 0-9 and -")
        try:
            _validate_query(self)
        except InputError as error:
            raise InputError(f"query {self.name!r}: {error}") from None
        # Equal queries must encode to equal bytes, whether the caller passed 4 or 4.0.
        msgspec.structs.force_setattr(self, "clip_norm", float(self.clip_norm))
        msgspec.structs.force_setattr(self, "weight", float(self.weight))

    @property
    def size(self) -> int:
        """The number of values in a release of this query."""
        return len(self.categories) if self.categories else self.dimension or 1

    @property
    def payload_size_bytes(self) -> int:
        return self.size * VALUE_SIZE_BYTES


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """The privacy unit and the queries, in the order in which the budget admits them."""

    privacy_unit: str
    queries: tuple[Query, ...]

    def __post_init__(self) -> None:
        _validate_plan(self)

    @cached_property
    def queries_by_name(self) -> dict[str, Query]:
        return {query.name: query for query in self.queries}

    @cached_property
    def payload_size_bytes(self) -> int:
        """The total payload size of one run of every query."""
        return sum(query.payload_size_bytes for query in self.queries)

    @cached_property
    def definition_digests(self) -> dict[str, str]:
        """The result of `get_definition_digest` for each query name."""
        return {query.name: self.get_definition_digest(query) for query in self.queries}

    def get_query(self, name: str) -> Query:
        try:
            return self.queries_by_name[name]
        except KeyError:
            raise NotFoundError(f"the plan has no query named {name[:80]!r}") from None

    def get_definition_digest(self, query: Query) -> str:
        """Return the hex SHA-256 of what `query` computes. Releases with equal digests can be added.

        The digest ignores names, weights, letter case and the order of filters. A denominator enters by
        its own definition digest.
        """
        denominator = query.denominator and self.get_definition_digest(self.get_query(query.denominator))
        definition = {
            "version": PLAN_FORMAT_VERSION,
            "privacy_unit": normalize_label(self.privacy_unit),
            "kind": query.kind,
            "column": query.column and normalize_label(query.column),
            "categories": query.categories and [normalize_label(label) for label in query.categories],
            "dimension": query.dimension,
            "where": {
                normalize_label(column): sorted(map(normalize_label, labels))
                for column, labels in query.where.items()
            },
            "denominator": denominator,
            "clip_norm": query.clip_norm,
        }
        return hashlib.sha256(_encode_canonical_json(definition)).hexdigest()


class _PlanFile(msgspec.Struct, forbid_unknown_fields=True):
    privacy_unit: str
    query: tuple[Query, ...] = ()


class _EncodedPlanHeader(msgspec.Struct):
    version: int


class _EncodedPlan(_EncodedPlanHeader, forbid_unknown_fields=True):
    privacy_unit: str
    queries: tuple[Query, ...]


def parse_plan_toml(data: bytes, max_query_count: int = DEFAULT_MAX_QUERY_COUNT) -> Plan:
    """Parse a plan file. Raises InputError, naming the cause, if it is invalid."""
    _validate_plan_size(data)
    try:
        plan_file = msgspec.convert(_normalize_keywords(parse_toml(data.decode("utf-8-sig"))), _PlanFile)
    except UnicodeDecodeError as error:
        raise InputError(f"the plan is not UTF-8 text (byte {error.start}); save it as UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise InputError(f"invalid plan: {error}") from None
    if len(plan_file.query) > max_query_count:
        raise InputError(f"the plan has {len(plan_file.query)} queries; the limit is {max_query_count}")
    return Plan(privacy_unit=plan_file.privacy_unit, queries=plan_file.query)


def encode_plan(plan: Plan) -> bytes:
    """Return the bytes that the owner approves: versioned JSON with sorted keys and no whitespace."""
    queries = [
        {
            field: value
            for field, value in msgspec.structs.asdict(query).items()
            if value != _OMITTED_VALUES.get(field)
        }
        for query in plan.queries
    ]
    return _encode_canonical_json(
        {"version": PLAN_FORMAT_VERSION, "privacy_unit": plan.privacy_unit, "queries": queries}
    )


@cache_by_size(PLAN_CACHE_BYTES, len)
def decode_plan(data: bytes) -> Plan:
    """Invert `encode_plan`. Raises FormatError unless `data` is the canonical encoding of a valid plan."""
    try:
        _validate_plan_size(data)
        version = msgspec.json.decode(data, type=_EncodedPlanHeader).version
        if version > PLAN_FORMAT_VERSION:
            raise UpgradeNeededError(f"upgrade needed: plan format {version} > {PLAN_FORMAT_VERSION}")
        encoded = msgspec.json.decode(data, type=_EncodedPlan)
        plan = Plan(privacy_unit=encoded.privacy_unit, queries=encoded.queries)
    except (InputError, ValueError, RecursionError) as error:
        raise FormatError(f"invalid plan: {error}") from None
    if encode_plan(plan) != data:
        raise FormatError("the plan is not in canonical form")
    return plan


def _normalize_keywords(table: dict[str, object]) -> dict[str, object]:
    """Fold the letter case of field names and of `kind`, in the plan file's table and in its queries."""
    if table:
        _validate_labels("the list of fields", tuple(table))
    table = {normalize_label(field): value for field, value in table.items()}
    if isinstance(kind := table.get("kind"), str):
        table["kind"] = normalize_label(kind)
    if isinstance(queries := table.get("query"), list):
        table["query"] = [
            _normalize_keywords(query) if isinstance(query, dict) else query for query in queries
        ]
    return table


def _encode_canonical_json(value: object) -> bytes:
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def _validate_plan_size(data: bytes) -> None:
    if len(data) > MAX_PLAN_SIZE_BYTES:
        raise InputError(f"the plan has {len(data)} bytes; the limit is {MAX_PLAN_SIZE_BYTES}")


def _validate_plan(plan: Plan) -> None:
    _validate_column_name("privacy_unit", plan.privacy_unit)
    if not 1 <= len(plan.queries) <= MAX_QUERY_COUNT:
        raise InputError(f"a plan needs 1 to {MAX_QUERY_COUNT} [[query]] tables, not {len(plan.queries)}")
    _validate_labels("the list of query names", tuple(query.name for query in plan.queries))
    value_count = sum(query.size for query in plan.queries)
    if value_count > MAX_PLAN_VALUE_COUNT:
        raise InputError(f"the plan releases {value_count} values a run; the limit is {MAX_PLAN_VALUE_COUNT}")
    count_names = {query.name for query in plan.queries if query.kind == "count"}
    for query in plan.queries:
        if query.denominator is not None and query.denominator not in count_names:
            raise InputError(
                f"query {query.name!r}: denominator {query.denominator[:80]!r} is not a count query"
            )
    _validate_plan_size(encode_plan(plan))


def _validate_query(query: Query) -> None:
    for field, kinds in _KINDS_BY_FIELD.items():
        if (getattr(query, field) is not None) != (query.kind in kinds):
            requirement = "requires" if query.kind in kinds else "does not take"
            raise InputError(f"kind {query.kind!r} {requirement} the field {field!r}")
    if query.denominator is not None and query.kind != "vector_sum":
        raise InputError(f"kind {query.kind!r} does not take the field 'denominator'")
    _validate_range("clip_norm", query.clip_norm, MIN_CLIP_NORM, MAX_CLIP_NORM)
    _validate_range("weight", query.weight, MIN_WEIGHT, MAX_WEIGHT)
    if query.column is not None:
        _validate_column_name("column", query.column)
    if query.dimension is not None:
        _validate_range("dimension", query.dimension, 1, MAX_QUERY_VALUE_COUNT)
    if query.categories is not None:
        _validate_labels("categories", query.categories)
    if query.where:
        _validate_range("the number of where columns", len(query.where), 1, MAX_FILTER_COLUMN_COUNT)
        _validate_labels("where", tuple(query.where))
    for column, labels in query.where.items():
        _validate_column_name("a where column", column)
        _validate_labels(f"where.{column}", labels)


def _validate_range(field: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:  # NaN fails both comparisons.
        raise InputError(f"{field} must be between {minimum:g} and {maximum:g}, not {value}")


def _validate_column_name(field: str, name: str) -> None:
    if not name.strip() or len(name) > MAX_TEXT_LENGTH:
        raise InputError(f"{field} must be a column name of 1 to {MAX_TEXT_LENGTH} characters")


def _validate_labels(field: str, labels: tuple[Label, ...]) -> None:
    _validate_range(f"the length of {field}", len(labels), 1, MAX_QUERY_VALUE_COUNT)
    seen: set[str] = set()
    for label in labels:
        if len(str(label)) > MAX_TEXT_LENGTH:
            raise InputError(f"{field} has an entry longer than {MAX_TEXT_LENGTH} characters")
        normalized = normalize_label(label)
        if normalized in seen:
            raise InputError(f"{field} repeats {label!r} (letter case and surrounding spaces are ignored)")
        seen.add(normalized)
