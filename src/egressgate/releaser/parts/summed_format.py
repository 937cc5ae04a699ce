"""The summed part: one signed snapshot of a table's clipped totals. docs/accumulator.md has the layout.

A part has each query's totals, the unit records, the index and a trailer. The accumulator signs the index,
which has a digest of every other block. A block stores its int64 values in the fewest bytes that hold them
all, which about halves the time of a flush and of a read. This module needs neither NumPy nor pyarrow.
"""

import datetime
import hashlib
import hmac
import itertools
import struct
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from typing import Annotated, BinaryIO, NamedTuple, TypeVar

import msgspec

from egressgate.errors import InputError, UpgradeNeededError, VerificationError
from egressgate.privacy._payload import pack_values, unpack_values
from egressgate.privacy.buffers import allocate_buffer
from egressgate.privacy.plan import VALUE_SIZE_BYTES
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.parts.part_format import SUMMED_PART_SUFFIX
from egressgate.releaser.results import QueryDiagnostics
from egressgate.releaser.stores.table_paths import TABLES_DIRECTORY_NAME
from egressgate.tlog.keys import SigningKey, VerifierKey

SUMMED_PART_FORMAT = 1
BLOCK_SIZE_BYTES = 4 * 2**20  # Before packing.
UNIT_HASH_SIZE_BYTES, ROW_ID_SIZE_BYTES = 16, 8  # A unit record has both, in this order.
UNIT_RECORD_SIZE_BYTES = UNIT_HASH_SIZE_BYTES + ROW_ID_SIZE_BYTES

_MAGIC = b"EGPS"
_SIGNATURE_PREFIX = b"egressgate summed part\n"
_MAX_INDEX_SIZE_BYTES = 16 * 2**20
_MAX_PENDING_BLOCK_COUNT = 8
# The magic, the format, the size of the index, its signature, and 8 bytes for `add_nonce`.
_TRAILER = struct.Struct("<4sIQ64s8x")

_Result = TypeVar("_Result")
ReadRange = Callable[[int, int], bytes | memoryview]  # It takes a start and an end.


class PartScope(NamedTuple):
    """What a summed part is valid for."""

    site: str
    window: datetime.date
    table: str


class UnitRules(msgspec.Struct, frozen=True, kw_only=True):
    """The settings that decide which labels are units, and which of them are one unit."""

    unit_type: str
    unit_pattern: str | None
    unit_matching: str | None
    has_register: bool

    @classmethod
    def from_options(cls, options: ReadOptions) -> "UnitRules":
        return cls(
            unit_type=options.unit_type,
            unit_pattern=options.unit_pattern,
            unit_matching=options.unit_matching,
            has_register=options.unit_register is not None,
        )


class PartBlock(msgspec.Struct, frozen=True, kw_only=True):
    size_bytes: Annotated[int, msgspec.Meta(ge=1, le=BLOCK_SIZE_BYTES)]
    sha256: str


class PartSection(msgspec.Struct, frozen=True, kw_only=True):
    offset: Annotated[int, msgspec.Meta(ge=0)]
    size_bytes: Annotated[int, msgspec.Meta(ge=0)]  # Before packing.
    blocks: tuple[PartBlock, ...]

    @property
    def end_offset(self) -> int:
        return self.offset + sum(block.size_bytes for block in self.blocks)


class SummedQuery(msgspec.Struct, frozen=True, kw_only=True):
    totals: PartSection
    diagnostics: QueryDiagnostics


class SummedIndex(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    window: datetime.date
    table: str
    unit_rules: UnitRules
    unit_key_id: str
    sum_id: str  # Of two parts with one ID, the one with more units has every row of the other.
    queries: dict[str, SummedQuery]  # By definition digest.
    units: PartSection

    @property
    def unit_count(self) -> int:
        return self.units.size_bytes // UNIT_RECORD_SIZE_BYTES


def get_summed_part_name(table: str) -> str:
    """Return the path of the table's summed part, relative to its day."""
    return f"{TABLES_DIRECTORY_NAME}/{table}/sums{SUMMED_PART_SUFFIX}"


def compute_unit_key_id(unit_hash_key: bytes) -> str:
    return hmac.digest(unit_hash_key, b"", "sha256")[:8].hex()


def compute_unit_hash(unit_hash_key: bytes, scope: PartScope, unit_key: bytes) -> bytes:
    """`unit_key` is the unit's text under the part's `unit_rules`, as in `Units.keys`."""
    message = f"{scope.window}\n{scope.table}\n".encode() + unit_key
    return hmac.digest(unit_hash_key, message, "sha256")[:UNIT_HASH_SIZE_BYTES]


def write_sections(file: BinaryIO, contents: Sequence[memoryview], executor: Executor) -> list[PartSection]:
    """Write `contents` to the empty `file`, while `executor` packs and hashes the following blocks."""

    def pack_block(values: memoryview, buffer: memoryview) -> tuple[memoryview, PartBlock]:
        data = buffer[: len(values) // VALUE_SIZE_BYTES * pack_values(values, buffer, 1)]
        return data, PartBlock(size_bytes=len(data), sha256=_hash_block(data))

    # They are aligned, for `O_DIRECT`. Each is free again once its block is written.
    buffer_size_bytes = max(1, min(BLOCK_SIZE_BYTES, max(map(len, contents))))
    buffers = itertools.cycle(allocate_buffer(buffer_size_bytes) for _ in range(_MAX_PENDING_BLOCK_COUNT + 1))
    sections: list[PartSection] = []
    for content in contents:
        tasks = (executor.submit(pack_block, values, next(buffers)) for values in _divide_blocks(content))
        blocks = []
        for data, block in _collect_results(tasks):
            file.write(data)
            blocks.append(block)
        offset = sections[-1].end_offset if sections else 0
        sections.append(PartSection(offset=offset, size_bytes=len(content), blocks=tuple(blocks)))
    return sections


def encode_index(index: SummedIndex, key: SigningKey) -> bytes:
    """Return the bytes that follow the sections."""
    data = msgspec.json.encode(index)
    signature = key.sign_message(_SIGNATURE_PREFIX + data)
    return data + _TRAILER.pack(_MAGIC, SUMMED_PART_FORMAT, len(data), signature)


def read_index(read_range: ReadRange, size_bytes: int, key: VerifierKey, scope: PartScope) -> SummedIndex:
    """Raise InputError unless the holder of `key` signed this part for `scope`."""
    # 1. The file ends with a trailer of a known format.
    index_end = size_bytes - _TRAILER.size
    trailer = bytes(read_range(index_end, size_bytes)) if index_end >= 0 else bytes(_TRAILER.size)
    magic, part_format, index_size_bytes, signature = _TRAILER.unpack(trailer)
    if magic != _MAGIC or index_size_bytes > min(index_end, _MAX_INDEX_SIZE_BYTES):
        raise InputError("the file is not a summed part, or is truncated or damaged")
    if part_format > SUMMED_PART_FORMAT:
        raise UpgradeNeededError(f"upgrade needed: a summed part has format {part_format}")
    # 2. The accumulator signed the index.
    data = bytes(read_range(index_end - index_size_bytes, index_end))
    try:
        key.verify_message(_SIGNATURE_PREFIX + data, signature)
    except VerificationError:
        raise InputError(f"the summed part is damaged, or is not signed by {key.name}") from None
    # 3. It did so for this site, window and table.
    index = msgspec.json.decode(data, type=SummedIndex)
    if (index.site, index.window, index.table) != scope:
        raise InputError(
            f"the summed part is of site {index.site}, window {index.window} and table {index.table!r}, "
            f"not of {scope.site}, {scope.window} and {scope.table!r}"
        )
    # 4. The sections end where the index starts. `read_section` verifies their content.
    if index.units.end_offset + index_size_bytes != index_end:
        raise InputError("the summed part does not have the size that its index states, so it is damaged")
    return index


def read_section(read_range: ReadRange, section: PartSection, output: memoryview, executor: Executor) -> None:
    """Fill `output` in the order of the file. Raise InputError unless every block has its signed digest."""
    _read_blocks(read_range, section, _divide_blocks(output), unpack_values, executor)


def read_packed_section(read_range: ReadRange, section: PartSection, executor: Executor) -> list[memoryview]:
    """Like `read_section`, but return the packed blocks. Each but the last unpacks to `BLOCK_SIZE_BYTES`."""

    def copy_block(data: bytes | memoryview, output: memoryview) -> None:
        output[:] = data

    buffer = allocate_buffer(section.end_offset - section.offset)
    blocks = [buffer[start:end] for start, end in _list_block_ranges(section, 0)]
    _read_blocks(read_range, section, blocks, copy_block, executor)
    return blocks


def open_packed_section(read_range: ReadRange, section: PartSection) -> Callable[[int], memoryview]:
    """Return a reader of one packed block by its index. It raises InputError if that block is damaged."""
    ranges = _list_block_ranges(section, section.offset)

    def read_block(index: int) -> memoryview:
        _verify_block(data := read_range(*ranges[index]), section.blocks[index])
        return memoryview(data)

    return read_block


def _verify_block(data: bytes | memoryview, block: PartBlock) -> None:
    if _hash_block(data) != block.sha256:
        raise InputError("a block of the summed part does not match its signed digest, so it is damaged")


def _read_blocks(
    read_range: ReadRange,
    section: PartSection,
    outputs: Iterable[memoryview],
    store_block: Callable[[bytes | memoryview, memoryview], None],
    executor: Executor,
) -> None:
    def verify_block(data: bytes | memoryview, block: PartBlock, output: memoryview) -> None:
        _verify_block(data, block)
        store_block(data, output)

    ranges = zip(_list_block_ranges(section, section.offset), section.blocks, outputs, strict=True)
    tasks = (
        executor.submit(verify_block, read_range(*span), block, output) for span, block, output in ranges
    )
    deque(_collect_results(tasks), maxlen=0)


def _list_block_ranges(section: PartSection, offset: int) -> list[tuple[int, int]]:
    sizes_bytes = (block.size_bytes for block in section.blocks)
    return list(itertools.pairwise(itertools.accumulate(sizes_bytes, initial=offset)))


def _collect_results(tasks: Iterator[Future[_Result]]) -> Iterator[_Result]:
    """Yield the results in order, with at most `_MAX_PENDING_BLOCK_COUNT` further tasks started."""
    pending = deque(itertools.islice(tasks, _MAX_PENDING_BLOCK_COUNT))
    while pending:
        pending.extend(itertools.islice(tasks, 1))
        yield pending.popleft().result()


def _divide_blocks(content: memoryview) -> Iterator[memoryview]:
    return (content[start : start + BLOCK_SIZE_BYTES] for start in range(0, len(content), BLOCK_SIZE_BYTES))


def _hash_block(block: bytes | memoryview) -> str:
    return hashlib.sha256(block).hexdigest()
