"""A log's decoded entries and Merkle hashes, in bounded memory.

Entries are grouped into tiles of 1,024. Only the hashes from each tile's root upwards are always resident. An
evicted tile is decoded again from storage, and is accepted only if it hashes to its resident root.
"""

import copy
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Protocol, Self

from egressgate.errors import EgressGateError
from egressgate.ledger.log_state import Entry
from egressgate.tlog.merkle import Frontier, hash_leaf, locate_subtree

TILE_LEVEL = 10
TILE_SIZE = 1 << TILE_LEVEL


class EntryStorage(Protocol):
    """Holds every entry that a copy has adopted."""

    def read_entries(self, log: str, generation: int, start: int, end: int) -> Iterable[tuple[bytes, int]]:
        """Return each entry's bytes and the size of its payload."""

    def create_corruption_error(self, cause: object) -> EgressGateError: ...


@dataclass(frozen=True, slots=True)
class TileSource:
    storage: EntryStorage
    log: str
    generation: int
    max_cached_count: int  # Of complete tiles.


@dataclass(slots=True)
class _Tile:
    entries: list[Entry] = field(default_factory=list)
    payload_sizes: list[int] = field(default_factory=list)
    hashes: list[bytes] = field(default_factory=list)  # In the order of completion, which is post-order.


class TiledEntries:
    """Append-only. Without a `source`, no tile is evicted."""

    def __init__(self, decode_entry: Callable[[bytes], Entry]) -> None:
        self.size = 0
        self.source: TileSource | None = None
        self._decode_entry = decode_entry
        self._partial = _Tile()
        self._cache: dict[int, _Tile] = {}  # Complete, and so immutable. The least recently used is first.
        self._upper_hashes: list[bytes] = []  # The tree whose leaves are the tiles' roots, in post-order.

    def clone(self) -> Self:
        clone, tile = copy.copy(self), self._partial
        clone._partial = _Tile(tile.entries.copy(), tile.payload_sizes.copy(), tile.hashes.copy())
        clone._cache, clone._upper_hashes = self._cache.copy(), self._upper_hashes.copy()
        return clone

    def append_entries(self, entries: list[Entry], payload_sizes: list[int], hashes: list[bytes]) -> None:
        """`hashes` are the subtrees that `entries` complete. The entries must not cross a tile's end."""
        tile = self._partial
        tile.entries += entries
        tile.payload_sizes += payload_sizes
        tile.hashes += hashes
        self.size += len(entries)
        if len(tile.entries) == TILE_SIZE:
            self._upper_hashes += tile.hashes[locate_subtree(TILE_LEVEL, 0)[1] :]
            self._cache_tile(self.size // TILE_SIZE - 1, tile)
            self._partial = _Tile()

    def read_entry(self, index: int) -> Entry:
        return self._read_tile(index // TILE_SIZE).entries[index % TILE_SIZE]

    def read_entries(self, start: int, end: int) -> Iterator[tuple[int, Entry, int]]:
        """Yield the index, the entry and the payload's size, from `start` up to `end`."""
        while start < end:
            tile, offset = self._read_tile(start // TILE_SIZE), start % TILE_SIZE
            stop = min(end, start - offset + TILE_SIZE)
            yield from zip(
                range(start, stop), tile.entries[offset:], tile.payload_sizes[offset:], strict=False
            )
            start = stop

    def read_subtree(self, level: int, index: int) -> bytes:
        if level >= TILE_LEVEL:
            return self._upper_hashes[locate_subtree(level - TILE_LEVEL, index)[1]]
        tile_index, index = divmod(index, TILE_SIZE >> level)
        return self._read_tile(tile_index).hashes[locate_subtree(level, index)[1]]

    def _read_tile(self, tile_index: int) -> _Tile:
        if tile_index == self.size // TILE_SIZE:
            return self._partial
        tile = self._cache.pop(tile_index, None) or self._load_tile(tile_index)
        self._cache_tile(tile_index, tile)
        return tile

    def _cache_tile(self, tile_index: int, tile: _Tile) -> None:
        self._cache[tile_index] = tile
        if self.source is not None and len(self._cache) > self.source.max_cached_count:
            del self._cache[next(iter(self._cache))]

    def _load_tile(self, tile_index: int) -> _Tile:
        source, start = self.source, tile_index * TILE_SIZE
        if source is None or start > self.size:
            raise IndexError(f"index {start} is beyond the size {self.size}")
        rows = list(source.storage.read_entries(source.log, source.generation, start, start + TILE_SIZE))
        frontier = Frontier()
        hashes = [node_hash for entry, _ in rows for node_hash in frontier.append(hash_leaf(entry))]
        if frontier.hashes != [self.read_subtree(TILE_LEVEL, tile_index)]:
            raise source.storage.create_corruption_error(f"an entry from index {start} on has changed")
        return _Tile([self._decode_entry(entry) for entry, _ in rows], [size for _, size in rows], hashes)
