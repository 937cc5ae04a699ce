"""Reorders an Arrow stream so that reading its dictionary deltas takes linear time.

pyarrow concatenates a whole dictionary for each record batch that follows a delta. A delta only appends, so
all deltas of a dictionary can precede the first batch that uses it, and pyarrow then concatenates them once.
"""

import io
import struct
from collections import deque

import pyarrow as pa

from egressgate.releaser.readers.base import DamagedFileError

# Field indexes of the FlatBuffers tables Message and DictionaryBatch, in Arrow's Message.fbs.
_HEADER_FIELD, _ID_FIELD, _IS_DELTA_FIELD = 2, 0, 2


def hoist_dictionary_deltas(source: pa.NativeFile) -> io.RawIOBase:
    """Return the stream of `source` with its deltas moved forward. `source` is left at the stream's end."""
    runs: list[list[range]] = [[]]  # The byte ranges of the messages before each record batch.
    run_indexes: dict[int, int] = {}  # By dictionary ID: the run with its latest replacement.
    batches: list[range] = []
    source.seek(start := 0)
    for message in pa.ipc.MessageReader.open_stream(source):
        span, start = range(start, source.tell()), source.tell()
        if message.type == "record batch":
            batches.append(span)
            runs.append([])
            continue
        index = len(batches)
        if message.type == "dictionary":
            dictionary_id, is_delta = _read_dictionary_header(message.metadata.to_pybytes())
            index = run_indexes[dictionary_id] = run_indexes.get(dictionary_id, index) if is_delta else index
        runs[index].append(span)
    spans = zip(runs, [*batches, range(start, source.tell())], strict=True)
    return _RangeStream(source, deque(span for run, batch in spans for span in (*run, batch)))


def _read_dictionary_header(metadata: bytes) -> tuple[int, bool]:
    """pyarrow verifies the metadata, but does not expose these two fields."""

    def read_integer(code: str, offset: int) -> int:
        return int(struct.unpack_from(f"<{code}", metadata, offset)[0])

    def find_field(table: int, field_index: int) -> int:
        """Return the offset of the field, or 0 if it has its default value."""
        vtable, entry = table - read_integer("i", table), 4 + 2 * field_index
        offset = read_integer("H", vtable + entry) if entry < read_integer("H", vtable) else 0
        return offset and table + offset

    if not (reference := find_field(read_integer("I", 0), _HEADER_FIELD)):
        raise DamagedFileError("a dictionary message has no header")
    header = reference + read_integer("I", reference)
    id_offset, delta_offset = find_field(header, _ID_FIELD), find_field(header, _IS_DELTA_FIELD)
    return id_offset and read_integer("q", id_offset), bool(delta_offset and metadata[delta_offset])


class _RangeStream(io.RawIOBase):
    """Reads byte ranges of a file in turn. pyarrow never reads across the end of a message."""

    def __init__(self, source: pa.NativeFile, spans: deque[range]) -> None:
        self._source, self._spans = source, spans

    def readable(self) -> bool:
        return True

    def read(self, size_bytes: int = -1, /) -> bytes:
        span = self._spans.popleft() if self._spans else range(0)
        if rest := span[size_bytes:]:
            self._spans.appendleft(rest)
        return bytes(self._source.read_at(len(span) - len(rest), span.start))
