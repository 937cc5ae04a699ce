"""Read-ahead keeps order, bounds memory and stops when its consumer does."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from itertools import count

from egressgate.releaser.readers.read_ahead import read_ahead


def test_items_keep_their_order_when_a_later_producer_finishes_first() -> None:
    is_second_done = threading.Event()

    def produce_first() -> Iterator[tuple[str, int]]:
        assert is_second_done.wait(60)
        yield from [("a", 1), ("b", 1000)]

    def produce_second() -> Iterator[tuple[str, int]]:
        yield "c", 1
        is_second_done.set()

    with ThreadPoolExecutor(2) as executor:
        producers = [produce_first, produce_second, lambda: iter([]), lambda: iter([("d", 1)])]
        assert list(read_ahead(producers, executor, 2, capacity_bytes=10, next_capacity_bytes=10)) == list(
            "abcd"
        )


def test_endless_producers_stay_within_capacity_and_stop_when_the_consumer_closes() -> None:
    produced_counts = [0, 0, 0]

    def produce_items(index: int) -> Iterator[tuple[int, int]]:
        for item in count():
            produced_counts[index] += 1
            yield item, 10

    producers = [partial(produce_items, index) for index in range(3)]
    with ThreadPoolExecutor(2) as executor, closing(read_ahead(producers, executor, 2, 50, 50)) as items:
        assert [next(items) for _ in range(100)] == list(range(100))
    assert produced_counts[0] <= 105
    assert produced_counts[1] <= 5
    assert produced_counts[2] == 0


def test_only_the_next_producer_uses_the_larger_capacity() -> None:
    produced_counts = [0, 0, 0]
    is_next_full = threading.Event()

    def produce_items(index: int) -> Iterator[tuple[int, int]]:
        for item in count():
            assert index > 0 or is_next_full.wait(60)
            produced_counts[index] += 1
            if produced_counts[1] == 20:
                is_next_full.set()
            yield item, 10

    producers = [partial(produce_items, index) for index in range(3)]
    with ThreadPoolExecutor(3) as executor, closing(read_ahead(producers, executor, 3, 20, 200)) as items:
        assert [next(items) for _ in range(100)] == list(range(100))
    assert produced_counts[0] <= 102
    assert produced_counts[1] == 20
    assert produced_counts[2] <= 2
