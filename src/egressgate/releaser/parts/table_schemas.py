"""The schemas that an agent declares, and the mistakes that OutcomeWriter refuses without a plan."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from numbers import Real
from typing import Any

import msgspec

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, normalize_label
from egressgate.releaser.stores.marker import MAIN_TABLE_KEY, TableSchema
from egressgate.releaser.stores.table_paths import normalize_table_name

_MAX_DIMENSION_COUNT = 8

# The key is a table's name, or None. Mapping is invariant in its key, so `str | None` would reject `str`.
DeclaredTables = Mapping[Any, Mapping[str, Mapping[str, Any]]]


def get_table_key(table_name: str | None) -> str:
    return MAIN_TABLE_KEY if table_name is None else normalize_table_name(table_name)


def format_name(name: object) -> str:
    """Return the text of a column's or a tensor's name. `str` gives CLASS.MEMBER for a `(str, Enum)`."""
    return str.__str__(name) if isinstance(name, str) else str(name)


def find_declared_shapes(schema: TableSchema, column: object) -> dict[str, tuple[int, ...]] | None:
    """Match `column` as the releaser does, without regard to letter case or surrounding spaces."""
    if column in schema or not schema:
        return schema.get(format_name(column))
    label = normalize_label(format_name(column))
    return next((shapes for name, shapes in schema.items() if normalize_label(name) == label), None)


def _get_shape(value: Any) -> tuple[int, ...]:
    return tuple(getattr(value, "shape", value))


def convert_table_schemas(tables: DeclaredTables) -> dict[str, TableSchema]:
    """Replace each tensor of OutcomeWriter's `tables` with its shape."""
    try:
        schemas = {
            get_table_key(table): {
                column: {name: _get_shape(value) for name, value in tensors.items()}
                for column, tensors in columns.items()
            }
            for table, columns in tables.items()
        }
        return msgspec.convert(schemas, dict[str, TableSchema])
    except (AttributeError, TypeError, msgspec.ValidationError) as error:
        raise InputError(
            f"tables must be {{TABLE: {{COLUMN: {{NAME: tensor or shape}}}}}}: {error}"
        ) from None


def derive_table_schemas(plan: Plan) -> dict[str, TableSchema]:
    """Declare every table of `plan`, and each column for which all its queries have the same tensors."""
    schemas: dict[str, TableSchema] = {get_table_key(query.table): {} for query in plan.queries}
    columns = defaultdict(list)
    for query in plan.queries:
        columns[get_table_key(query.table), normalize_label(query.column or "")].append(query.tensors)
    for (table, column), (tensors, *other_tensors) in columns.items():
        if tensors and all(other == tensors for other in other_tensors):
            schemas[table][column] = tensors
    return schemas


def refuse_unreadable_columns(
    rows: Iterable[Mapping[str, Any]], schema: TableSchema
) -> Iterator[Mapping[str, Any]]:
    """Yield `rows`, and then raise InputError if one undeclared column is unreadable in every row.

    Only the plan shows whether such a column is read. `encode_cell` checks each cell of a declared one.
    """
    errors: dict[str, str] = {}
    for row in (iterator := iter(rows)):
        errors = {
            column: error
            for column in errors or row.keys()
            if (error := _find_column_error(column, row.get(column), schema, row.keys()))
        }
        yield row
        if not errors:
            yield from itertools.chain(iterator)  # After an error, the caller's iterator stays open.
            return
    for column, error in errors.items():
        raise _build_column_error(column, error)


def refuse_unreadable_cells(
    column: str, cells: Iterable[Any], schema: TableSchema, columns: Collection[str]
) -> None:
    """Like `refuse_unreadable_columns`, for one of `columns`. It stops at the first readable cell."""
    error = None
    for cell in cells:
        if not (error := _find_column_error(column, cell, schema, columns)):
            return
    if error:
        raise _build_column_error(column, error)


def _build_column_error(column: str, error: str) -> InputError:
    return InputError(f"in every row, column {column!r} has {error}")


def _find_column_error(column: str, cell: Any, schema: TableSchema, columns: Collection[str]) -> str | None:
    """A part may omit a declared column, but not have that column's tensors under another name."""
    if find_declared_shapes(schema, column) is not None:
        return None
    if _is_matrix(cell):
        return (
            "a matrix or several arrays; write one flat vector, as from reshape(-1), or map names to tensors"
        )
    if isinstance(cell, list) and cell and type(cell[0]) is tuple and any(map(_is_tensor_pair, cell)):
        return 'pairs of names and tensors; use a dict, as from to_pandas(maps_as_pydicts="strict")'
    if schema and _has_tensors(cell):
        names = {normalize_label(format_name(each)) for each in columns}
        for name, shapes in schema.items():
            if normalize_label(name) not in names and _has_shapes(cell, shapes):
                return f"the tensors that tables declares for the absent column {name!r}"
    return None


def _has_tensors(cell: Any) -> bool:
    """A list of texts, or a mapping of scalars, may be a unit or a label."""
    if isinstance(cell, Mapping):
        return any(map(_measure_shape, cell.values()))
    has_numbers = (
        _is_float_array(cell)
        or "int" in str(getattr(cell, "dtype", ""))
        or (_is_list(cell) and any(isinstance(each, Real) for each in cell))
    )
    return has_numbers and math.prod(_measure_shape(cell) or ()) > 1


def _has_shapes(cell: Any, shapes: Mapping[str, tuple[int, ...]]) -> bool:
    if not isinstance(cell, Mapping):
        return math.prod(_measure_shape(cell) or ()) == sum(map(math.prod, shapes.values()))
    return all(
        name in shapes and _measure_shape(tensor) in (None, shapes[name], (math.prod(shapes[name]),))
        for name, tensor in cell.items()
    )


def _measure_shape(value: Any) -> tuple[int, ...] | None:
    """Judge nested lists by their first element. A named tuple is a tensor that has its `shape`."""
    lengths: list[int] = []
    while _is_list(value) and not hasattr(value, "_fields") and len(lengths) < _MAX_DIMENSION_COUNT:
        lengths.append(len(value))
        value = next(iter(value), None)
    if (shape := getattr(value, "shape", () if lengths else None)) is None:
        return None
    return *lengths, *([shape] if isinstance(shape, int) else shape)


def _is_matrix(cell: Any) -> bool:
    """Nested lists of integers or texts do not count, because they are readable as a unit or a label."""
    if _is_list(cell):
        return len(cell) > 1 and all(map(_is_float_array, cell))
    return math.prod(getattr(cell, "shape", ())[:-1]) > 1


def _is_list(value: Any) -> bool:
    """pandas has an array of objects in place of a list of lists."""
    is_object_array = getattr(value, "ndim", 0) == 1 and getattr(value, "dtype", "") == "O"
    return is_object_array or isinstance(value, list | tuple)


def _is_tensor_pair(item: Any) -> bool:
    """pyarrow converts a map to a list of such pairs."""
    return type(item) is tuple and len(item) == 2 and isinstance(item[0], str) and _is_float_array(item[1])


def _is_float_array(value: Any) -> bool:
    """Judge nested lists by their first element."""
    for depth in range(_MAX_DIMENSION_COUNT):
        if not _is_list(value) or len(value) == 0:
            is_float = isinstance(value, float) or "float" in str(getattr(value, "dtype", ""))
            return is_float and depth + getattr(value, "ndim", 0) > 0
        value = next(iter(value))
    return False
