"""Which of a day's tables a path belongs to. The files of table NAME are under `_tables/NAME/`. No I/O."""

from functools import lru_cache

from egressgate.errors import InputError
from egressgate.privacy.plan import validate_table_name
from egressgate.releaser.stores.day_names import list_day_names

# Because of the underscore, Spark and pyarrow skip it, and no releaser reads it as a part of the main table.
TABLES_DIRECTORY_NAME = "_tables"


def normalize_table_name(name: str) -> str:
    """Fold the letter case, as a plan does. Raises InputError for a name that no plan can have."""
    if not isinstance(name, str):
        raise InputError(f"table_name must be a string or None, not {type(name).__name__}")
    validate_table_name(name := name.lower())
    return name


@lru_cache(maxsize=1024)
def find_table_name(directory: str, is_inside_day: bool) -> str | None:
    """Return the table of the files in `directory`, or None for the main table.

    Unless `is_inside_day`, the path may have a component `_tables` above the day, which means nothing.
    """
    parent, separator, rest = f"/{directory}/".rpartition(f"/{TABLES_DIRECTORY_NAME}/")
    if not separator:
        return None
    if not is_inside_day and any(list_day_names(f"/{rest}")) and not any(list_day_names(parent)):
        return None
    if not rest:
        raise InputError(f"move the file to {TABLES_DIRECTORY_NAME}/NAME/, where NAME is that of its table")
    return normalize_table_name(rest.partition("/")[0])
