"""Decodes the parts of one segment, such as batches or blocks of lines, in parallel and in order."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Workers:
    """Without `executor`, each call runs on the caller's thread when its result is requested."""

    executor: Executor | None = None
    look_ahead_count: int = 0  # The calls that may start before the caller asks for their items.

    def start_items(
        self, function: Callable[[Item], Result], items: Iterable[Item]
    ) -> Iterator[tuple[Item, Callable[[], Result]]]:
        """Yield each item with a function that returns `function(item)`, or raises its exception."""
        started: deque[tuple[Item, Callable[[], Result]]] = deque()
        for item in items:
            call = partial(function, item)
            started.append((item, call if self.executor is None else self.executor.submit(call).result))
            if len(started) > self.look_ahead_count:
                yield started.popleft()
        yield from started

    def map_items(self, function: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
        return (get_result() for _, get_result in self.start_items(function, items))

    def prefetch_items(self, items: Iterator[Item]) -> Iterator[Item]:
        """Yield `items`, none of which is None, while the next one is produced."""
        if self.executor is None:
            yield from items
            return
        get_item = partial(next, items, None)
        future = self.executor.submit(get_item)
        while (item := future.result()) is not None:
            future = self.executor.submit(get_item)
            yield item
