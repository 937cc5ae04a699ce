"""fastparquet does not percent-encode a partition value, so one value can span several directories."""

import msgspec

from egressgate.releaser.parts.pandas_index import METADATA_KEY
from egressgate.releaser.readers.parquet_metadata import Footer
from egressgate.releaser.sources.file_names import parse_partition_values
from egressgate.releaser.sources.outcome_file import OutcomeFile


class _Column(msgspec.Struct):
    name: str


class _Metadata(msgspec.Struct):
    partition_columns: list[_Column] = []


def find_unescaped_partitions(file: OutcomeFile, footer: Footer) -> dict[str, str | None]:
    """Return the whole value of each of `file.partition_values` that the listing truncated or decoded.

    Below its first partition, fastparquet creates no directory that is not part of a value.
    """
    # pyarrow copies the metadata when it rewrites a table, also into other partitions.
    if not file.partition_values or not footer.created_by.startswith(b"fastparquet"):
        return {}
    try:
        columns = msgspec.json.decode(
            footer.key_values.get(METADATA_KEY, b"{}"), type=_Metadata
        ).partition_columns
    except (ValueError, RecursionError):
        return {}
    keys, values = {column.name for column in columns}, dict[str, str | None]()
    segments: list[str] = []
    for name in reversed(file.path.split("/")[:-1]):
        key, separator, first_segment = name.partition("=")
        if not separator or key not in keys:
            segments.insert(0, name)
            continue
        listed_value, value = parse_partition_values(name).get(key), "/".join((first_segment, *segments))
        # The name of a symbolic link can supply another value than `file.path` has.
        if listed_value not in (None, value) and listed_value == file.partition_values.get(key):
            is_utf8 = value.encode(errors="ignore").decode() == value
            values[key] = value if is_utf8 else None
        keys.remove(key)
        segments = []
    return values
