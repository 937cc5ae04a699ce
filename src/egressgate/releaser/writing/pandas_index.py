"""pandas stores an index of evenly spaced integers as a range in a schema's metadata, not as a column."""

import msgspec

METADATA_KEY = b"pandas"


class _RangeIndex(msgspec.Struct):
    start: int
    stop: int
    step: int
    name: object = None


class _Metadata(msgspec.Struct):
    index_columns: list[str | _RangeIndex] = []


def find_range_indexes(metadata: bytes | None) -> dict[str, range]:
    """Return each named range of int64. It describes only a table with one row for each value."""
    try:
        return {
            str(index.name): values
            for index in msgspec.json.decode(metadata or b"{}", type=_Metadata).index_columns
            if isinstance(index, _RangeIndex) and index.name is not None
            if len(values := range(index.start, index.stop, index.step))
            if all(-(2**63) <= value < 2**63 for value in (values[0], values[-1]))
        }
    except (msgspec.DecodeError, ValueError, OverflowError):
        return {}  # The columns are still readable, and a missing one is reported by name.
