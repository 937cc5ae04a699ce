"""Runs several iterators on threads and yields their items in the order of a sequential run."""

import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future
from contextlib import closing
from itertools import repeat
from typing import Generic, TypeVar

Item = TypeVar("Item")

# Starts an iteration that yields each item with the memory that it holds, in bytes.
Producer = Callable[[], Iterator[tuple[Item, int]]]


class _Channel(Generic[Item]):
    """A queue from one producer to the consumer."""

    def __init__(self) -> None:
        self.items: deque[tuple[Item, int]] = deque()
        self.size_bytes = 0
        self.is_closed = False


class _Channels(Generic[Item]):
    """The running producers' channels, in order. `_condition` guards them and their fields."""

    def __init__(self, capacity_bytes: int, next_capacity_bytes: int) -> None:
        self._condition = threading.Condition()
        self._channels: deque[_Channel[Item]] = deque()
        self._capacity_bytes = capacity_bytes
        self._next_capacity_bytes = next_capacity_bytes

    def add_channel(self) -> _Channel[Item]:
        with self._condition:
            self._channels.append(_Channel())
            return self._channels[-1]

    def fill_channel(self, channel: _Channel[Item], producer: Producer[Item]) -> None:
        try:
            for item, size_bytes in producer():
                with self._condition:
                    channel.items.append((item, size_bytes))
                    channel.size_bytes += size_bytes
                    self._condition.notify_all()
                    self._condition.wait_for(lambda: channel.is_closed or self._has_room(channel))
                    if channel.is_closed:
                        return
        finally:
            with self._condition:
                channel.is_closed = True
                self._condition.notify_all()

    def drain_first_channel(self) -> Iterator[Item]:
        channel = self._channels[0]
        while True:
            with self._condition:
                self._condition.wait_for(lambda: channel.is_closed or channel.items)
                self._condition.notify_all()
                if not channel.items:
                    self._channels.popleft()
                    return
                item, size_bytes = channel.items.popleft()
                channel.size_bytes -= size_bytes
            yield item

    def close(self) -> None:
        with self._condition:
            for channel in self._channels:
                channel.is_closed = True
            self._condition.notify_all()

    def _has_room(self, channel: _Channel[Item]) -> bool:
        return channel.size_bytes < self._capacity_bytes or (
            self._channels.index(channel) == 1
            and self._channels[0].size_bytes + channel.size_bytes < self._next_capacity_bytes
        )


def read_ahead(
    producers: Iterable[Producer[Item]],
    executor: Executor,
    producer_count: int,
    capacity_bytes: int,
    next_capacity_bytes: int,
    slot_counts: Iterable[int] | None = None,
) -> Generator[Item, None, None]:
    """Run `producer_count` producers at a time, each at most `capacity_bytes` ahead of the consumer.

    A producer counts as its item of `slot_counts`. One that exceeds `producer_count` runs alone.

    The producer that the consumer needs next may instead run until it and the current one hold
    `next_capacity_bytes`: memory saves the most time there.

    `executor` needs `producer_count` threads. A producer's exception is raised after its last item. Close the
    generator to stop the producers early.
    """
    with closing(_Channels[Item](capacity_bytes, next_capacity_bytes)) as channels:
        running: deque[tuple[Future[None], int]] = deque()

        def finish_producers(free_slot_count: int) -> Iterator[Item]:
            while running and sum(count for _, count in running) + free_slot_count > producer_count:
                yield from channels.drain_first_channel()
                running.popleft()[0].result()

        for producer, count in zip(producers, slot_counts or repeat(1), strict=False):
            yield from finish_producers(count)
            running.append((executor.submit(channels.fill_channel, channels.add_channel(), producer), count))
        yield from finish_producers(producer_count)
