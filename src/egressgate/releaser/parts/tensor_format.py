"""Part format 2, in which a row's vector can be read by its offset. docs/outcome-files.md has the layout.

A part has a header, the vector cells, the column part, the records, the layouts and a trailer. The column
part is a part of format 1 with every row, and with null in place of each large vector. This module needs no
NumPy, which the releaser's commands do not load.
"""

import math
import shutil
import struct
import zlib
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from tempfile import SpooledTemporaryFile
from typing import Annotated, BinaryIO, Literal, NamedTuple, Protocol, TypeVar, cast

import msgspec

from egressgate.errors import InputError
from egressgate.privacy.plan import MAX_QUERY_VALUE_COUNT, Query
from egressgate.releaser.cell_text import MAX_UNIT_SIZE_BYTES
from egressgate.releaser.parts.part_format import (
    FRAME_SIZE_BYTES,
    HEADER,
    TENSOR_PART_FORMAT,
    FrameContent,
    write_frames,
)
from egressgate.releaser.parts.table_schemas import format_name
from egressgate.releaser.stores.concurrency import submit_call

CellType = Literal["float16", "bfloat16", "float32", "float64"]
ITEM_SIZES_BYTES: dict[CellType, int] = {"float16": 2, "bfloat16": 2, "float32": 4, "float64": 8}
CELL_ALIGNMENT_BYTES = 64
# A cell of up to this many values also stays in the column part, because it may be a nested unit or a label.
_MAX_INLINE_VALUE_COUNT = 64
_MAX_INLINE_INTEGER_COUNT = MAX_UNIT_SIZE_BYTES // len('"0",')  # Any longer list is an oversized unit.

# The index of a row of the column part, its cell's offset, the index of its layout, and its CRC-32.
_RECORD = struct.Struct("<QQII")
_OFFSETS = struct.Struct("<QQQ")  # Of the column part, the records and the layouts.
# After the offsets: the CRC-32 of the records, the layouts and the offsets, and 8 bytes for `add_nonce`.
_CHECKSUM = struct.Struct("<I8x")
_TRAILER_SIZE_BYTES = _OFFSETS.size + _CHECKSUM.size
_MIN_CONCURRENT_SIZE_BYTES = 2**18  # The checksum of a smaller cell takes less time than waking a thread.


class CellLayout(msgspec.Struct, frozen=True, omit_defaults=True):
    """`tensors` has the sorted names with their shapes, and is None for a flat vector.

    A tensor from a flat Arrow list has only its number of values in place of a shape.
    With `is_schema`, no cell has the layout. It describes an Arrow struct, or without `tensors` a list of the
    fixed size `value_count`, or if that is 0, a map. Nor has any cell a layout with `omitted_tensors`, which
    are the declared tensors that every cell of the column lacked.
    """

    column: str
    dtype: CellType
    value_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_QUERY_VALUE_COUNT)]
    tensors: tuple[tuple[str, tuple[int, ...] | int], ...] | None
    is_schema: bool = False
    omitted_tensors: tuple[str, ...] = ()

    @property
    def size_bytes(self) -> int:
        return self.value_count * ITEM_SIZES_BYTES[self.dtype]

    def matches_query(self, query: Query) -> bool:
        if self.value_count != query.size or self.tensors is None:
            return self.value_count == query.size
        shapes = query.tensors or {}
        return [name for name, _ in self.tensors] == list(shapes) and all(
            shape in (shapes[name], math.prod(shapes[name])) for name, shape in self.tensors
        )


class EncodedCell(NamedTuple):
    layout: CellLayout
    data: memoryview
    is_inline: bool  # It also stays in the column part.
    omitted_tensors: frozenset[str] = frozenset()


class Tensor(Protocol):
    @property
    def shape(self) -> tuple[int, ...] | int: ...

    @property
    def value_count(self) -> int: ...

    @property
    def has_integers(self) -> bool: ...


AnyTensor = TypeVar("AnyTensor", bound=Tensor)


def encode_tensors(
    column: object,
    cell: AnyTensor | Mapping[object, AnyTensor | None] | None,
    concatenate_tensors: Callable[[list[AnyTensor]], tuple[CellType, memoryview]],
    omitted_tensors: Iterable[str] = (),
) -> EncodedCell | None:
    """Encode a vector, or tensors by name, in which None stands for any other value.

    Return None if `cell` has neither. A matrix or an invalid member gives a layout that matches no query.
    """
    if cell is None or not _is_valid_name(column):
        return None
    if isinstance(cell, Mapping):
        tensors = {format_name(name): tensor for name, tensor in cell.items() if tensor}
        is_valid, is_flat = len(tensors) == len(cell) and all(map(_is_valid_name, cell)), False
    elif isinstance(cell.shape, tuple) and cell.shape:
        tensors, is_valid, is_flat = {"": cell}, cell.value_count == cell.shape[-1], True
    else:
        return None
    if not tensors:
        return None
    value_count = sum(tensor.value_count for tensor in tensors.values())
    has_integers = all(tensor.has_integers for tensor in tensors.values())
    is_inline = value_count <= (_MAX_INLINE_INTEGER_COUNT if has_integers else _MAX_INLINE_VALUE_COUNT)
    if not is_valid or value_count > MAX_QUERY_VALUE_COUNT:
        return EncodedCell(CellLayout(format_name(column), "float64", 0, ()), memoryview(b""), is_inline)
    names = sorted(tensors)
    dtype, data = concatenate_tensors([tensors[name] for name in names])
    shapes = None if is_flat else tuple((name, tensors[name].shape) for name in names)
    return EncodedCell(
        CellLayout(format_name(column), dtype, value_count, shapes),
        data,
        is_inline,
        frozenset(omitted_tensors),
    )


def _is_valid_name(name: object) -> bool:
    return isinstance(name, str) and (name.isascii() or name.encode(errors="ignore").decode() == name)


class TensorIndex(NamedTuple):
    column_range: range
    records: list[tuple[int, int, int, int]]
    layouts: list[CellLayout]


class CellWriter:
    """Appends cells to a part. It keeps only their records and distinct layouts."""

    def __init__(self, file: BinaryIO, executor: ThreadPoolExecutor) -> None:
        self._file, self._executor = file, executor
        self.records = bytearray()
        self.layout_indexes: dict[CellLayout, int] = {}
        self.omitted_tensors: dict[str, frozenset[str]] = {}  # By column, in every cell so far.

    def add_layout(self, layout: CellLayout) -> int:
        return self.layout_indexes.setdefault(layout, len(self.layout_indexes))

    def write_cell(self, row_index: int, cell: EncodedCell | None) -> bool:
        """Return whether the column part must leave the cell out. The caller may then change its data."""
        if cell is None:
            return False
        layout, data, is_inline, names = cell
        self.omitted_tensors[layout.column] = names & self.omitted_tensors.get(layout.column, names)
        self._file.write(bytes(-self._file.tell() % CELL_ALIGNMENT_BYTES))
        offset = self._file.tell()
        is_concurrent = data.nbytes >= _MIN_CONCURRENT_SIZE_BYTES
        future = submit_call(self._executor, zlib.crc32, data) if is_concurrent else None
        self._file.write(data)
        checksum = future.result() if future else zlib.crc32(data)
        self.records += _RECORD.pack(row_index, offset, self.add_layout(layout), checksum)
        return not is_inline


def write_tensor_part(
    file: BinaryIO, magic: bytes, encode_frames: Callable[[CellWriter], Iterable[tuple[FrameContent, bool]]]
) -> None:
    """`encode_frames` writes the vector cells while it yields the frames of the column part."""
    file.write(HEADER.pack(magic, TENSOR_PART_FORMAT, 0, 0, 0, 0, 0).ljust(CELL_ALIGNMENT_BYTES, b"\0"))
    with SpooledTemporaryFile(4 * FRAME_SIZE_BYTES) as column_part, ThreadPoolExecutor(1) as executor:
        cells = CellWriter(file, executor)
        write_frames(cast(BinaryIO, column_part), magic, encode_frames(cells))
        file.write(bytes(-file.tell() % CELL_ALIGNMENT_BYTES))
        column_offset = file.tell()
        column_part.seek(0)
        shutil.copyfileobj(column_part, file)
    for column, names in cells.omitted_tensors.items():
        if names:
            cells.add_layout(CellLayout(column, "float64", 0, (), omitted_tensors=tuple(sorted(names))))
    offsets = _OFFSETS.pack(column_offset, file.tell(), file.tell() + len(cells.records))
    data = b"".join((cells.records, msgspec.json.encode(list(cells.layout_indexes)), offsets))
    file.write(data + _CHECKSUM.pack(zlib.crc32(data)))


def read_tensor_index(read_range: Callable[[int, int], bytes | memoryview], size_bytes: int) -> TensorIndex:
    """`read_range` takes a start and an end. Raises InputError unless every cell is inside the part."""
    error = InputError("the index of the part is invalid, so the file is truncated or damaged")
    if (trailer_offset := size_bytes - _TRAILER_SIZE_BYTES) < CELL_ALIGNMENT_BYTES:
        raise error
    trailer = bytes(read_range(trailer_offset, size_bytes))
    column_offset, records_offset, layouts_offset = _OFFSETS.unpack_from(trailer)
    if not CELL_ALIGNMENT_BYTES <= column_offset < records_offset <= layouts_offset < trailer_offset:
        raise error
    data = memoryview(read_range(records_offset, trailer_offset))
    if (zlib.crc32(trailer[: _OFFSETS.size], zlib.crc32(data)),) != _CHECKSUM.unpack_from(
        trailer, _OFFSETS.size
    ):
        raise error
    try:
        records = list(_RECORD.iter_unpack(data[: layouts_offset - records_offset]))
        layouts = msgspec.json.decode(data[layouts_offset - records_offset :], type=list[CellLayout])
    except (ValueError, struct.error):
        raise error from None
    max_offsets = {index: column_offset - layout.size_bytes for index, layout in enumerate(layouts)}
    if any(
        offset > max_offsets.get(index, -1) or offset % CELL_ALIGNMENT_BYTES
        for _, offset, index, _ in records
    ):
        raise error
    return TensorIndex(range(column_offset, records_offset), records, layouts)
