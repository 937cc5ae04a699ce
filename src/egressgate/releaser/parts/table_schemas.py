"""The schemas that an agent declares, and the mistakes that OutcomeWriter refuses without a plan."""

import itertools
import math
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from numbers import Real
from typing import Any

import msgspec

from egressgate.errors import InputError
from egressgate.privacy.plan import normalize_label
from egressgate.releaser.sources.marker import MAIN_TABLE_KEY, TableSchema
from egressgate.releaser.sources.table_paths import normalize_table_name

_MAX_DIMENSION_COUNT = 8
_BINARY_PATTERN = re.compile(r"[\x00-\x08\x0e-\x1f\ufffd]")  # A control character, or invalid UTF-8.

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


def refuse_unreadable_columns(
    rows: Iterable[Mapping[str, Any]], schema: TableSchema
) -> Iterator[Mapping[str, Any]]:
    """Yield `rows`, and then raise InputError if one column is unreadable in every row.

    Beside readable cells, an unreadable one is stored, and the releaser skips only its row. As in an Arrow
    table, a null in a declared column is neither.
    """
    errors: dict[str, str] | None = None  # A column with only nulls so far has the empty string.
    for row in (iterator := iter(rows)):
        previous_errors, errors = errors or dict.fromkeys([*row.keys(), *schema], ""), {}
        for column, previous_error in previous_errors.items():
            cell = row.get(column)
            is_null = cell is None or (isinstance(cell, float) and math.isnan(cell))
            if is_null and find_declared_shapes(schema, column) is not None:
                errors[column] = previous_error
            elif error := _find_column_error(column, cell, schema, row.keys()):
                errors[column] = error
        yield row
        if not errors:
            yield from itertools.chain(iterator)  # After an error, the caller's iterator stays open.
            return
    for column, error in (errors or {}).items():
        if error:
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
    declared_shapes = find_declared_shapes(schema, column)
    if (error := _find_cell_error(cell, declared_shapes)) or declared_shapes is not None or not schema:
        return error
    if _has_tensors(cell):
        names = {normalize_label(format_name(each)) for each in columns}
        for name, shapes in schema.items():
            if normalize_label(name) not in names and _find_cell_error(cell, shapes) is None:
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


def _find_cell_error(cell: Any, shapes: Mapping[str, tuple[int, ...]] | None) -> str | None:
    # A declared column holds no unit or label, so there a nested list of integers is a matrix too.
    if _is_matrix(cell) or (shapes is not None and math.prod((_measure_shape(cell) or ())[:-1]) > 1):
        return (
            "a matrix or several arrays; write one flat vector, as from reshape(-1), or map names to tensors"
        )
    if isinstance(cell, list) and cell and type(cell[0]) is tuple and any(map(_is_tensor_pair, cell)):
        return 'pairs of names and tensors; use a dict, as from to_pandas(maps_as_pydicts="strict")'
    if shapes is None:
        return None
    if not isinstance(cell, Mapping):
        is_other_size = _has_other_shape(cell, (sum(map(math.prod, shapes.values())),), is_flat=True)
        return "a vector with another length than tables declares" if is_other_size else None
    if names := cell.keys() - shapes.keys():
        return f"a tensor that tables does not declare, such as {min(map(repr, names))}"
    if other_names := [name for name, tensor in cell.items() if _has_other_shape(tensor, shapes[name])]:
        return f"a tensor with another shape than tables declares, such as {other_names[0]!r}"
    return None


def _has_other_shape(tensor: Any, expected_shape: tuple[int, ...], is_flat: bool = False) -> bool:
    """A flat Arrow list has a length as its shape. An empty array is a null."""
    if isinstance(tensor, bytes | bytearray | memoryview):  # It is stored as text, which may be JSON.
        return _BINARY_PATTERN.search(bytes(tensor).decode(errors="replace")) is not None
    if (shape := _measure_shape(tensor)) is None:
        return False
    size = math.prod(shape)
    is_flat = is_flat or isinstance(getattr(tensor, "shape", None), int)
    return size > 0 and not (size == math.prod(expected_shape) if is_flat else shape == expected_shape)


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
