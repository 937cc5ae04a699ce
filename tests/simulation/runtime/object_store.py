"""An object store that can be down, slow or full, and that applies some requests after they have failed."""

import asyncio
import contextlib
import contextvars
import random
from collections import Counter
from collections.abc import Callable
from typing import Literal, TypeVar

from egressgate.shard.timing import STORE_TIMEOUT_SECONDS
from egressgate.storage.interfaces import ObjectStoreError

MAX_LATENCY_SECONDS = 0.002
Fault = Literal["down", "flaky", "full", "slow"]
Result = TypeVar("Result")


class FakeObjectStore:
    def __init__(self, generator: random.Random) -> None:
        self.objects: dict[str, bytes] = {}
        self.fault: Fault | None = None
        self.request_counts: Counter[str] = Counter()
        self.on_deletion: Callable[[str], None] = lambda _: None
        self._random = generator

    def list_payload_keys(self) -> list[str]:
        return sorted(key for key in self.objects if "/payloads-" in key)

    async def run_request(self, method: str, apply_request: Callable[[], Result]) -> Result:
        """The request takes effect at any time after its start, even if its caller has died."""
        self.request_counts[method] += 1
        loop, generator = asyncio.get_running_loop(), self._random
        is_flaky = self.fault == "flaky" and generator.random() < 0.5
        max_seconds = generator.choice((0.5, 3.0, 40.0)) if self.fault == "slow" else MAX_LATENCY_SECONDS
        results: asyncio.Queue[Result] = asyncio.Queue()
        is_refused = self.fault == "down" or (self.fault, method) == ("full", "put")
        if is_refused or (is_flaky and generator.random() < 0.5):
            await asyncio.sleep(MAX_LATENCY_SECONDS)
            raise ObjectStoreError("the payload store fake://bucket has failed: 503")
        loop.call_later(
            generator.random() * max_seconds,
            lambda: results.put_nowait(apply_request()),
            context=contextvars.Context(),
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
                result = await results.get()
                await asyncio.sleep(generator.random() * max_seconds)
                if not is_flaky:
                    return result
        raise ObjectStoreError("the payload store fake://bucket has not answered")


class FakeObjectClient:
    """Implements `ObjectClient`."""

    description = "the payload store fake://bucket"

    def __init__(self, store: FakeObjectStore, shard: str) -> None:
        self._store = store
        self._prefix = f"{shard}/"

    async def put_object(self, key: str, data: bytes | memoryview) -> None:
        await self._store.run_request(
            "put", lambda: self._store.objects.update({self._prefix + key: bytes(data)})
        )

    async def read_object(self, key: str, offsets: slice | None = None) -> memoryview | None:
        data = await self._store.run_request("get", lambda: self._store.objects.get(self._prefix + key))
        if data is not None and offsets is not None and offsets.start >= len(data):
            raise ObjectStoreError(f"{self.description} has failed: 416")
        return None if data is None else memoryview(data)[offsets or slice(None)]

    async def list_keys(self, directory: str) -> list[str]:
        def select_keys() -> list[str]:
            keys = (key for key in self._store.objects if key.startswith(f"{self._prefix}{directory}/"))
            return sorted(key.removeprefix(self._prefix) for key in keys)

        return await self._store.run_request("list", select_keys)

    async def delete_object(self, key: str) -> None:
        def delete_key() -> None:
            if self._store.objects.pop(self._prefix + key, None) is not None:
                self._store.on_deletion(self._prefix + key)

        await self._store.run_request("delete", delete_key)
