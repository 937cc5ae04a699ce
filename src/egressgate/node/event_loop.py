"""Runs a coroutine from synchronous code."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

Result = TypeVar("Result")


def run_event_loop(operation: Awaitable[Result]) -> Result:
    """Like `asyncio.run`, which in Python 3.11 calls `repr` on its result: 4 bytes for each of a model's."""
    results: list[Result] = []

    async def store_result() -> None:
        results.append(await operation)

    asyncio.run(store_result())  # noqa: TID251
    return results.pop()
