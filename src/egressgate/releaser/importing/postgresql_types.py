"""Gives each PostgreSQL column the Arrow type that a Parquet export of its values would have.

ADBC returns an unknown type in its binary wire format, money in cents, and numeric as text.
"""

from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser.importing.source import quote_identifier

# Resolves domains and arrays to the type of their elements. An array of arrays is read like a record.
COLUMNS_QUERY = """
    WITH RECURSIVE columns(number, name, type_id, modifier, depth) AS (
        SELECT attnum, attname, atttypid, atttypmod, 0 FROM pg_attribute
        WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped
        UNION ALL
        SELECT number, name, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
            CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END, depth + (typtype <> 'd')::int
        FROM columns JOIN pg_type ON pg_type.oid = type_id WHERE typtype = 'd' OR typcategory = 'A'
    )
    SELECT name::text,
        CASE WHEN typtype = 'c' OR depth > 1 THEN 'record'
            WHEN typtype = 'b' THEN typname::text ELSE 'text' END,
        modifier, depth > 0
    FROM columns JOIN pg_type ON pg_type.oid = type_id WHERE typtype <> 'd' AND typcategory <> 'A'
    ORDER BY number
"""
_NATIVE_TYPE_NAMES = frozenset(
    ("bool", "int2", "int4", "int8", "float4", "float8", "text", "bytea", "uuid", "json", "jsonb")
) | {"date", "time", "timestamp", "timestamptz"}
_MAX_DECIMAL_PRECISION = 38
_MODIFIER_OFFSET = 4  # VARHDRSZ


class PostgresColumn(NamedTuple):
    name: str
    type_name: str
    modifier: int
    is_array: bool

    def build_expression(self) -> str:
        name, brackets = quote_identifier(self.name), "[]" if self.is_array else ""
        if self.type_name in _NATIVE_TYPE_NAMES:
            expression = f"{name}::{self.type_name}{brackets}"
        elif self._get_decimal_type() is not None:
            expression = (  # An Arrow decimal has no NaN.
                f"array_replace({name}::text[], 'NaN', NULL)"
                if self.is_array
                else f"nullif({name}::text, 'NaN')"
            )
        elif self.type_name in ("numeric", "money"):  # A JSON number keeps any number of digits.
            expression = f"{name}::numeric[]::text[]" if self.is_array else f"to_json({name}::numeric)"
        elif self.type_name == "record":
            expression = f"to_json({name})"
        elif self.type_name == "inet":  # Its cast to text would append /32.
            expression = f"nullif(format('%s', {name}), '')::text{brackets}"
        else:
            expression = f"{name}::text{brackets}"
        if self.is_array and self.type_name != "record":  # ADBC rejects most lower bounds. A slice's are 1.
            expression = f"({expression})[:]"
        return f"{expression} AS {name}"

    def convert_values(self, values: pa.Array) -> pa.Array:
        if (decimal_type := self._get_decimal_type()) is None:
            return values
        return values.cast(pa.list_(decimal_type) if self.is_array else decimal_type)

    def _get_decimal_type(self) -> "pa.DataType | None":
        precision, scale = divmod(self.modifier - _MODIFIER_OFFSET, 2**16)
        if self.type_name == "numeric" and scale <= precision <= _MAX_DECIMAL_PRECISION:
            return pa.decimal128(precision, scale)
        return None
