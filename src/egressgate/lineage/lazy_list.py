"""A list that computes its items on use, for the millions of values of a wide statistic."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar, overload

Item = TypeVar("Item")

_PART_LENGTH = 2**16


class LazyList(Sequence[Item]):
    def __init__(self, length: int, compute_items: Callable[[slice], list[Item]]) -> None:
        self._length = length
        self._compute_items = compute_items

    def __len__(self) -> int:
        return self._length

    @overload
    def __getitem__(self, index: int) -> Item: ...
    @overload
    def __getitem__(self, index: slice) -> list[Item]: ...
    def __getitem__(self, index: int | slice) -> Item | list[Item]:
        if isinstance(index, slice):
            return self._compute_items(index)
        start = range(self._length)[index]
        return self._compute_items(slice(start, start + 1))[0]

    def __iter__(self) -> Iterator[Item]:
        for part in self.iterate_parts():
            yield from part

    def __eq__(self, other: Any) -> bool:
        return (
            isinstance(other, Sequence)
            and len(other) == len(self)
            and all(a == b for a, b in zip(self, other, strict=True))
        )

    def iterate_parts(self) -> Iterator[list[Item]]:
        return (self[start : start + _PART_LENGTH] for start in range(0, self._length, _PART_LENGTH))


def build_list(length: int, compute_items: Callable[[slice], list[Item]]) -> Sequence[Item]:
    """Return a plain list, unless it would be long."""
    return LazyList(length, compute_items) if length > _PART_LENGTH else compute_items(slice(None))
