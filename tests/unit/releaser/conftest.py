from collections.abc import Callable
from typing import Any

import pytest


@pytest.fixture
def inline_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    """Run `asyncio.to_thread` inline, because a loop in virtual time cannot wait for a real thread."""

    async def run_inline(function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        return function(*arguments, **options)

    monkeypatch.setattr("asyncio.to_thread", run_inline)
