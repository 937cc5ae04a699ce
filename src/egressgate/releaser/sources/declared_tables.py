"""The files in which each OutcomeWriter stores its `tables`, so that they apply whoever seals the day."""

import hashlib
import re
from collections.abc import Iterable

import msgspec

from egressgate.errors import InputError
from egressgate.releaser.stores.marker import TableSchema, TableSchemas, read_list_file
from egressgate.releaser.stores.store import FileEntry, Store, convert_file_errors

_NAME_PREFIX = "._egressgate-tables-"  # Every version of the releaser ignores a name that starts with "._".
_NAME_PATTERN = re.compile(rf"{re.escape(_NAME_PREFIX)}[0-9a-f]{{16}}")


def encode_declaration(tables: dict[str, TableSchema]) -> tuple[str, bytes]:
    """Return the file's name and content. Writers with equal `tables` share one file."""
    data = msgspec.json.encode(tables, order="sorted")
    return _NAME_PREFIX + hashlib.sha256(data).hexdigest()[:16], data


def read_declarations(store: Store, entries: Iterable[FileEntry]) -> dict[str, dict[str, TableSchema]]:
    """Return the tables of each declaration among `entries`, by its path."""
    declarations = {}
    for entry in entries:
        if _NAME_PREFIX in entry.path and _NAME_PATTERN.fullmatch(entry.path.rpartition("/")[2]):
            with convert_file_errors(entry.path):
                data = read_list_file(store, entry)
            try:
                declarations[entry.path] = msgspec.json.decode(data, type=dict[str, TableSchema])
            except ValueError:
                raise InputError(
                    f"{entry.path} is not a valid declaration of tables; restore or remove it"
                ) from None
    return declarations


def merge_declarations(declarations: Iterable[TableSchemas]) -> TableSchemas:
    """Return every declared table and column. If two differ in a column, the first applies."""
    if not (present := [each for each in declarations if isinstance(each, dict)]):
        return msgspec.UNSET
    tables: dict[str, TableSchema] = {}
    for declaration in present:
        for table, columns in declaration.items():
            tables[table] = columns | tables.get(table, {})
    return tables
