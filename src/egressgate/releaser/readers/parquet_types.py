"""Restores the Arrow types that a Parquet writer stored in the footer, where they change a cell's meaning.

pyarrow would restore every type. It then fails for a 128-bit integer or for dictionaries whose union outgrows
their index type, and allocates a stated list size for each null.
"""

import base64
from contextlib import suppress
from functools import lru_cache

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.privacy.plan import MAX_QUERY_VALUE_COUNT, normalize_label
from egressgate.releaser.readers.arrow_messages import FileRange, read_metadata
from egressgate.releaser.readers.arrow_schema import (
    format_wide_integers,
    is_wide_integer,
    read_message_schema,
)
from egressgate.releaser.readers.nested_arrays import map_children
from egressgate.releaser.sums.keys import GEOMETRY_TYPE, INTERVAL_TYPE

SCHEMA_KEY, GEOPARQUET_KEY = b"ARROW:schema", b"geo"


class _GeoParquetMetadata(msgspec.Struct):
    columns: dict[str, msgspec.Raw] = {}


def find_opaque_types(
    reader: pq.ParquetReader, geoparquet_metadata: bytes | None, unit_column: str
) -> dict[str, pa.DataType]:
    """Like `find_stored_types`, for a unit column of geometries or intervals."""
    for index, path in enumerate(reader.column_paths):
        if len(path) == 1 and normalize_label(name := path[0]) == unit_column:
            column = reader.metadata.schema.column(index)
            if column.converted_type == "INTERVAL":
                return {name: INTERVAL_TYPE}
            if column.logical_type.type in ("GEOMETRY", "GEOGRAPHY"):
                return {name: GEOMETRY_TYPE}
            with suppress(ValueError, RecursionError):  # Another application may use the key.
                if (
                    name
                    in msgspec.json.decode(geoparquet_metadata or b"{}", type=_GeoParquetMetadata).columns
                ):
                    return {name: GEOMETRY_TYPE}
    return {}


@lru_cache(maxsize=16)
def find_stored_types(encoded_schema: bytes | None, column_names: tuple[str, ...]) -> dict[str, pa.DataType]:
    """Return the types for `restore_type`, by the file's name of each of `column_names` that needs one."""
    if not encoded_schema:
        return {}
    message = base64.b64decode(encoded_schema)
    schema = read_message_schema(read_metadata(FileRange(pa.BufferReader(message), 0, len(message)), 0)[0])
    return {
        field.name: field.type
        for field in schema
        if normalize_label(field.name) in column_names and _changes_meaning(field.type)
    }


def restore_type(array: pa.Array, stored_type: pa.DataType) -> pa.Array:
    """A type that does not fit the column is ignored, as by pyarrow: some tools copy an outdated schema."""
    if not _changes_meaning(stored_type):
        return array
    if isinstance(stored_type, pa.DictionaryType):
        return restore_type(array, stored_type.value_type)
    if is_wide_integer(stored_type):
        return format_wide_integers(array, stored_type) if array.type == pa.binary(16) else array
    if pa.types.is_duration(stored_type):
        return array.view(stored_type) if array.type == pa.int64() else array
    if isinstance(stored_type, pa.JsonType | pa.OpaqueType) and isinstance(array, pa.DictionaryArray):
        return pa.DictionaryArray.from_arrays(array.indices, restore_type(array.dictionary, stored_type))
    if isinstance(stored_type, pa.JsonType) and array.type in (pa.string(), pa.large_string()):
        return pa.json_(array.type).wrap_array(array)
    if isinstance(stored_type, pa.BaseExtensionType):
        is_tensor = isinstance(stored_type, pa.FixedShapeTensorType) and pa.types.is_list(array.type)
        storage = array.cast(stored_type.storage_type) if is_tensor else array
        return stored_type.wrap_array(storage) if storage.type == stored_type.storage_type else array
    if array.type.num_fields != stored_type.num_fields:
        return array
    return map_children(array, lambda child, index: restore_type(child, stored_type.field(index).type))


def _changes_meaning(data_type: pa.DataType) -> bool:
    if isinstance(data_type, pa.DictionaryType):
        return _changes_meaning(data_type.value_type)
    if isinstance(data_type, pa.FixedShapeTensorType):
        permutation = data_type.permutation or []
        return (
            permutation != sorted(permutation) and data_type.storage_type.list_size <= MAX_QUERY_VALUE_COUNT
        )
    if is_wide_integer(data_type) or pa.types.is_duration(data_type) or data_type in (pa.uuid(), pa.bool8()):
        return True
    if isinstance(data_type, pa.JsonType) or data_type in (GEOMETRY_TYPE, INTERVAL_TYPE):
        return True
    return any(_changes_meaning(data_type.field(index).type) for index in range(data_type.num_fields))
