"""The plan: the queries that a site's owner approves, their validation and their canonical encoding."""

import hashlib
import json
import math
import re
import unicodedata
from functools import cached_property, partial
from itertools import chain, groupby
from typing import Literal, NamedTuple, get_args

import msgspec

from egressgate.caching import cache_by_size
from egressgate.errors import FormatError, InputError, NotFoundError, UpgradeNeededError
from egressgate.limits import MAX_PLAN_PAYLOAD_BYTES
from egressgate.privacy.bounded_toml import parse_toml
from egressgate.privacy.encodings import Encoding, compute_payload_size

PLAN_FORMAT_VERSION = 3  # The newest. A plan is encoded in the oldest version that can express it.
DEFAULT_MAX_QUERY_COUNT = 40
MAX_QUERY_COUNT = 256
MAX_PLAN_SIZE_BYTES = 768 * 1024  # It fits a request of 1 MiB, and the most tensors with names of 160 bytes.
PLAN_CACHE_BYTES = 8 * 2**20
MAX_QUERY_VALUE_COUNT = MAX_PLAN_VALUE_COUNT = 2**27
MAX_LABEL_COUNT = 65_536
MAX_TENSOR_COUNT = 4096
MAX_TENSOR_RANK = 8
MAX_TEXT_LENGTH = 256
MAX_FILTER_COLUMN_COUNT = 16
# unicodedata sorts combining marks in quadratic time, so one cell of 2 MB could delay a release by an hour.
MAX_UNSORTED_TEXT_LENGTH = 1024
MIN_CLIP_NORM, MAX_CLIP_NORM = 1e-30, 1e30
MIN_WEIGHT, MAX_WEIGHT = 1e-9, 1e9
VALUE_SIZE_BYTES = 8  # Of an un-noised total.
QUERY_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,64}")
TABLE_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9_-]{0,63}")
# The limits of earlier versions.
_VERSION_1_SIZE_BYTES, _VERSION_1_QUERY_VALUE_COUNT, _VERSION_1_VALUE_COUNT = 256 * 1024, 65_536, 2**20
_VERSION_2_VALUE_COUNT, _VERSION_2_TENSOR_COUNT = 2**24, 2048

Cadence = Literal["day", "week"]
QueryKind = Literal["count", "histogram", "sum", "vector_sum"]
Label = str | int | bool

# For each optional field: the kinds that require it. Other kinds must omit it.
_KINDS_BY_FIELD: dict[str, tuple[QueryKind, ...]] = {
    "column": ("histogram", "sum", "vector_sum"),
    "categories": ("histogram",),
}
# The encoding omits a field that is None or has its default value.
_OMITTED_VALUES = {"where": {}, "weight": 1.0, "cadence": "day"}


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


class TensorRange(NamedTuple):
    """A tensor is the query's values from `start` up to but excluding `end`, in row-major order."""

    name: str
    shape: tuple[int, ...]
    start: int
    end: int


class Query(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, dict=True
):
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
    tensors: dict[str, tuple[int, ...]] | None = None  # Shapes, in place of `dimension`. Sorted by name.
    table: str | None = None  # None selects the day's main table.
    encoding: Encoding | None = None  # See `payload_encoding`.
    cadence: Cadence = "day"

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
        if self.tensors is not None:
            tensors = {name: tuple(shape) for name, shape in sorted(self.tensors.items())}
            msgspec.structs.force_setattr(self, "tensors", tensors)
            msgspec.structs.force_setattr(self, "encoding", self.encoding or "int8")
        elif self.encoding == "int64":
            msgspec.structs.force_setattr(self, "encoding", None)

    @cached_property
    def tensor_ranges(self) -> tuple[TensorRange, ...]:
        """The tensors in the order of their values. Empty without `tensors`."""
        ranges, start = [], 0
        for name, shape in (self.tensors or {}).items():
            ranges.append(TensorRange(name, shape, start, start := start + math.prod(shape)))
        return tuple(ranges)

    @property
    def size(self) -> int:
        """The number of values in a release of this query."""
        if self.tensors:
            return self.tensor_ranges[-1].end
        return len(self.categories) if self.categories else self.dimension or 1

    @property
    def payload_encoding(self) -> Encoding:
        return self.encoding or "int64"

    @property
    def payload_size_bytes(self) -> int:
        return compute_payload_size(self.size, self.payload_encoding)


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

    @property
    def value_count(self) -> int:
        return sum(query.size for query in self.queries)

    @property
    def tensor_count(self) -> int:
        return sum(len(query.tensors or ()) for query in self.queries)

    @cached_property
    def format_version(self) -> int:
        """The oldest version that has every field and size of this plan."""
        if self.value_count > _VERSION_2_VALUE_COUNT or self.tensor_count > _VERSION_2_TENSOR_COUNT:
            return 3
        is_version_1 = (
            all(
                (query.tensors, query.table, query.encoding, query.cadence) == (None, None, None, "day")
                and query.size <= _VERSION_1_QUERY_VALUE_COUNT
                for query in self.queries
            )
            and self.value_count <= _VERSION_1_VALUE_COUNT
            and len(_encode_in_version(self, 1)) <= _VERSION_1_SIZE_BYTES
        )
        return 1 if is_version_1 else 2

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

        The digest ignores query names, weights, encodings, cadences, letter case and the order of filters. A
        denominator enters by its own definition digest.
        """
        denominator = query.denominator and self.get_definition_digest(self.get_query(query.denominator))
        definition = {
            "version": 1,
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
            **({"table": query.table} if query.table else {}),
            **({"tensors": query.tensors} if query.tensors else {}),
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
    return _encode_in_version(plan, plan.format_version)


def _encode_in_version(plan: Plan, version: int) -> bytes:
    queries = [
        {
            field: value
            for field, value in msgspec.structs.asdict(query).items()
            if value != _OMITTED_VALUES.get(field)
        }
        for query in plan.queries
    ]
    return _encode_canonical_json({"version": version, "privacy_unit": plan.privacy_unit, "queries": queries})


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
    """Fold the letter case of field names and keywords, in the plan file's table and in its queries."""
    if table:
        _validate_labels("the list of fields", tuple(table))
    table = {normalize_label(field): value for field, value in table.items()}
    for field in ("kind", "table", "encoding", "cadence"):
        if isinstance(keyword := table.get(field), str):
            table[field] = normalize_label(keyword)
    if isinstance(tensors := table.get("tensors"), dict):
        for name, shape in tensors.items():
            if isinstance(shape, dict):
                raise InputError(
                    f"the tensor name that starts with {name[:80]!r} has a dot, so it needs quotes"
                )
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
    if (value_count := plan.value_count) > MAX_PLAN_VALUE_COUNT:
        raise InputError(f"the plan releases {value_count} values a run; the limit is {MAX_PLAN_VALUE_COUNT}")
    if plan.payload_size_bytes > MAX_PLAN_PAYLOAD_BYTES:
        raise InputError(
            f"the plan's payloads have {plan.payload_size_bytes} bytes a run; the limit is "
            f'{MAX_PLAN_PAYLOAD_BYTES}. With encoding = "int8", a value takes one byte'
        )
    if plan.tensor_count > MAX_TENSOR_COUNT:
        raise InputError(f"the plan has {plan.tensor_count} tensors; the limit is {MAX_TENSOR_COUNT}")
    counts = {query.name: query for query in plan.queries if query.kind == "count"}
    for query in plan.queries:
        if query.denominator is None:
            continue
        prefix = f"query {query.name!r}: denominator {query.denominator[:80]!r}"
        if (count := counts.get(query.denominator)) is None:
            raise InputError(f"{prefix} is not a count query")
        if (count.table, count.cadence) != (query.table, query.cadence):
            raise InputError(f"{prefix} must have the same table and cadence as that query")
    _validate_plan_size(_encode_in_version(plan, PLAN_FORMAT_VERSION))


def _validate_query(query: Query) -> None:
    for field, kinds in _KINDS_BY_FIELD.items():
        if (getattr(query, field) is not None) != (query.kind in kinds):
            requirement = "requires" if query.kind in kinds else "does not take"
            raise InputError(f"kind {query.kind!r} {requirement} the field {field!r}")
    for field in ("dimension", "tensors", "denominator"):
        if getattr(query, field) is not None and query.kind != "vector_sum":
            raise InputError(f"kind {query.kind!r} does not take the field {field!r}")
    if query.kind == "vector_sum" and (query.dimension is None) == (query.tensors is None):
        raise InputError("kind 'vector_sum' requires the field 'dimension' or 'tensors', and not both")
    if query.tensors is not None:
        validate_tensors(query.tensors)
    if query.table is not None:
        validate_table_name(query.table)
    for field, value, choices in (
        ("encoding", query.payload_encoding, get_args(Encoding)),
        ("cadence", query.cadence, get_args(Cadence)),
    ):
        if value not in choices:
            raise InputError(f"{field} must be one of {', '.join(choices)}, not {value!r:.80}")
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


def validate_table_name(name: str) -> None:
    if not TABLE_NAME_PATTERN.fullmatch(name):
        raise InputError(
            f"table name {name[:80]!r} must be 1 to 64 characters from a-z, 0-9, - and _, "
            "and start with a letter or a digit"
        )


def validate_tensors(tensors: dict[str, tuple[int, ...]]) -> None:
    _validate_range("the number of tensors", len(tensors), 1, MAX_TENSOR_COUNT)
    for name, shape in tensors.items():
        # safetensors reserves `__metadata__`.
        if not 1 <= len(name) <= MAX_TEXT_LENGTH or not name.isprintable() or name == "__metadata__":
            raise InputError(
                f"tensor name {name[:80]!r} must be 1 to {MAX_TEXT_LENGTH} printable characters, "
                "other than __metadata__"
            )
        if len(shape) > MAX_TENSOR_RANK or not all(type(length) is int and length > 0 for length in shape):
            raise InputError(
                f"the shape of tensor {name!r} must be at most {MAX_TENSOR_RANK} positive integers"
            )
    if sum(map(math.prod, tensors.values())) > MAX_QUERY_VALUE_COUNT:
        raise InputError(f"the tensors have more values than the limit of {MAX_QUERY_VALUE_COUNT}")


def _validate_range(field: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:  # NaN fails both comparisons.
        raise InputError(f"{field} must be between {minimum:g} and {maximum:.10g}, not {value}")


def _validate_column_name(field: str, name: str) -> None:
    if not name.strip() or len(name) > MAX_TEXT_LENGTH:
        raise InputError(f"{field} must be a column name of 1 to {MAX_TEXT_LENGTH} characters")


def _validate_labels(field: str, labels: tuple[Label, ...]) -> None:
    _validate_range(f"the length of {field}", len(labels), 1, MAX_LABEL_COUNT)
    seen: set[str] = set()
    for label in labels:
        if len(str(label)) > MAX_TEXT_LENGTH:
            raise InputError(f"{field} has an entry longer than {MAX_TEXT_LENGTH} characters")
        normalized = normalize_label(label)
        if normalized in seen:
            raise InputError(f"{field} repeats {label!r} (letter case and surrounding spaces are ignored)")
        seen.add(normalized)
