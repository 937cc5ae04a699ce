"""Forecasts the byte ranges that readers/parquet.py reads, so that they can be prefetched."""

import struct

import pyarrow.parquet as pq

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.readers._parquet_footer import list_column_chunks
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.layout import Layout

_TRAILER = struct.Struct("<I4s")  # The size of the footer, and the magic.
_FIRST_READ_SIZE_BYTES = 2**16  # pyarrow reads this much from the end of every file.
_MAX_FORECAST_SIZE_BYTES = 2**20


def get_footer_range(file: OutcomeFile) -> range:
    """A footer grows with the number of row groups. One that is larger than this costs a second request."""
    size_bytes = min(max(_FIRST_READ_SIZE_BYTES, file.size_bytes // 1024), _MAX_FORECAST_SIZE_BYTES)
    return range(file.size_bytes)[-size_bytes:]


def list_row_group_ranges(file: OutcomeFile, layout: Layout) -> list[list[range]]:
    """Return the chunks of the plan's columns, for each row group.

    pyarrow has these offsets too, but asking it for those of a damaged or encrypted chunk aborts the process.
    """
    with file.open_random_access() as source:
        reader = pq.ParquetReader()
        reader.open(source, pre_buffer=False)
        footer_end = file.size_bytes - _TRAILER.size
        footer_size_bytes, _ = _TRAILER.unpack(source.read_at(_TRAILER.size, footer_end))
        footer = source.read_at(footer_size_bytes, footer_end - footer_size_bytes)
    paths = enumerate(reader.column_paths)
    column_indexes = {index for index, path in paths if normalize_label(path[0]) in layout.column_names}
    groups: list[list[range]] = [[] for _ in range(reader.num_row_groups)]
    for group_index, column_index, start, size_bytes in list_column_chunks(footer):
        if column_index in column_indexes and group_index < len(groups):
            groups[group_index].append(range(file.size_bytes)[start : start + size_bytes])
    return groups
