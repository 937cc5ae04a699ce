"""A cache for functions whose argument comes from another party, who must not choose the cache's size."""

import functools
import threading
from collections import deque
from collections.abc import Callable
from typing import Any, Generic, TypeVar, TypeVarTuple

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")


class SizedCache(Generic[*Arguments, Result]):
    """Evicts its oldest results while the sizes of their first arguments add up to over `max_size_bytes`."""

    def __init__(
        self, function: Callable[[*Arguments], Result], max_size_bytes: int, count_bytes: Callable[[Any], int]
    ) -> None:
        functools.update_wrapper(self, function)
        self.results: dict[tuple[*Arguments], Result] = {}
        self._function = function
        self._count_bytes = count_bytes
        self._free_bytes = max_size_bytes
        self._sizes: deque[tuple[tuple[*Arguments], int]] = deque()  # Oldest first.
        self._lock = threading.Lock()

    def __call__(self, *arguments: *Arguments) -> Result:
        if (result := self.results.get(arguments)) is None:
            self._add_result(arguments, result := self._function(*arguments))
        return result

    def _add_result(self, arguments: tuple[*Arguments], result: Result) -> None:
        size_bytes = self._count_bytes(next(iter(arguments)))
        with self._lock:
            self.results[arguments] = result
            self._sizes.append((arguments, size_bytes))
            self._free_bytes -= size_bytes
            while self._free_bytes < 0:
                arguments, size_bytes = self._sizes.popleft()
                self.results.pop(arguments, None)
                self._free_bytes += size_bytes


def cache_by_size(
    max_size_bytes: int, count_bytes: Callable[[Any], int]
) -> Callable[[Callable[[*Arguments], Result]], SizedCache[*Arguments, Result]]:
    return lambda function: SizedCache(function, max_size_bytes, count_bytes)
