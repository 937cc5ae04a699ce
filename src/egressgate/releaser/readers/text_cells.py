"""Reads chosen vector cells of an uncompressed CSV or JSON Lines file, by the offsets of their text."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa

from egressgate.releaser.readers import delimited, json_lines
from egressgate.releaser.readers.text import BLOCK_SIZE_BYTES
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.sums.layout import Layout


class TextCells(NamedTuple):
    file: OutcomeFile
    layout: Layout
    name: str
    byte_ranges: dict[int, range]  # By row index.

    def read_cells(self, row_indexes: Sequence[int]) -> Iterator[pa.Array]:
        """Yield an array of one cell for each of `row_indexes`."""
        with self.file.open_random_access() as source:
            for byte_range in map(self.byte_ranges.__getitem__, row_indexes):
                text = bytes(source.read_at(len(byte_range), byte_range.start))
                is_csv = self.file.format == "csv"
                cells = pa.array([text.replace(b'""', b'"') if is_csv else text], pa.large_binary())
                cells = cells.view(pa.large_string())
                yield cells if is_csv else json_lines.convert_column(cells, self.name, self.layout)


class _TextFinder:
    """Finds texts in the order of the file, in one pass."""

    def __init__(self, source: pa.NativeFile) -> None:
        self._source, self._window, self._window_start, self._offset = source, b"", 0, 0

    def find_text(self, text: bytes) -> range | None:
        while (index := self._window.find(text, self._offset)) < 0:
            if not (block := self._source.read(max(BLOCK_SIZE_BYTES, len(text)))):
                return None
            start = max(self._offset, len(self._window) - len(text))
            self._window, self._offset = self._window[start:] + block, 0
            self._window_start += start
        self._offset = index + len(text)
        return range(self._window_start + index, self._window_start + self._offset)


def index_text_cells(
    file: OutcomeFile, layout: Layout, name: str, row_indexes: Collection[int]
) -> TextCells | None:
    """Return None if the file is compressed, or does not have a cell's text verbatim.

    The scanners return no offsets, so each text is searched for. An earlier copy of it serves equally well.
    """
    if file.codec is not None or name not in layout.vector_only_names:
        return None
    is_csv, byte_ranges = file.format == "csv", {}
    tables = (delimited if is_csv else json_lines).read_small_file(file, layout, [])
    cells = (cell for table in tables if name in table.column_names for cell in table[name])
    with file.open_random_access() as source:
        finder = _TextFinder(source)
        for row_index, cell in enumerate(cells):
            if row_index in row_indexes:
                text = cell.as_buffer().to_pybytes()
                if (byte_range := finder.find_text(text.replace(b'"', b'""') if is_csv else text)) is None:
                    return None
                byte_ranges[row_index] = byte_range
    return TextCells(file, layout, name, byte_ranges) if len(byte_ranges) == len(row_indexes) else None
