import math
from collections.abc import Callable
from typing import Any

import pytest


@pytest.fixture(autouse=True)
def ignore_local_latency(monkeypatch: pytest.MonkeyPatch) -> None:
    """A busy machine would be measured as a network mount, whose files are prefetched."""
    monkeypatch.setattr("egressgate.releaser.stores.local_store.MIN_NETWORK_LATENCY_SECONDS", math.inf)


@pytest.fixture
def inline_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    """Run `asyncio.to_thread` inline, because a loop in virtual time cannot wait for a real thread."""

    async def run_inline(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        return function(*arguments, **options)

    monkeypatch.setattr("asyncio.to_thread", run_inline)
