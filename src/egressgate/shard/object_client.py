"""Implements `ObjectClient` through obstore, for one shard's prefix below a `payload_uri`."""

import asyncio
import atexit
import contextlib
import re
import time
import weakref
from collections.abc import AsyncIterator, Awaitable
from typing import TYPE_CHECKING, Any, TypeVar

from egressgate.errors import InputError
from egressgate.shard.object_hedging import RequestHedger
from egressgate.shard.timing import (
    STORE_EXIT_POLL_SECONDS,
    STORE_RETRY_SECONDS,
    STORE_TIMEOUT_SECONDS,
)
from egressgate.storage.interfaces import ObjectStoreError

if TYPE_CHECKING:
    from egressgate.transport.store_urls import BucketUrl, Client

Result = TypeVar("Result")

_MAX_EXIT_POLL_COUNT = 5000
# A store's error can quote a key ID or a token from the environment, so a message has only these excerpts.
_EXCERPT_PATTERN = re.compile(
    r"status code: (\d{3}[A-Za-z ]*)|<Code>(\w{1,64})</Code>"
    r"|(Connection refused|InvalidCertificate|dns error)"
)


def parse_payload_uri(uri: str) -> tuple["BucketUrl", str]:
    """Return the bucket and the path, BUCKET/PREFIX."""
    from egressgate.transport.store_urls import parse_url  # Only a shard with a store pays for the import.

    try:
        return parse_url(uri)
    except ValueError as error:
        reason = str(error).replace("s3, gs, abfs or file", "s3, gs or abfs")
        raise InputError(f"payload_uri is invalid: {reason}") from None


class BucketClient:
    """It can be pickled and forked until its first request, which starts the threads of obstore."""

    def __init__(self, uri: str, shard: str) -> None:
        url, path = parse_payload_uri(uri)
        self.description = f"the payload store {url.scheme}://{path}"
        # The gate repeats a failed request, and its status should name the store soon.
        self._url = url._replace(options=(("retry_limit_seconds", str(STORE_RETRY_SECONDS)), *url.options))
        self._prefix = f"{path}/{shard}/".partition("/")[2]
        self._client: Client | None = None
        self._read_hedger = RequestHedger()

    async def put_object(self, key: str, data: bytes | memoryview) -> None:
        client, path = self._open_client(), self._prefix + key
        async with self._bound_request():
            await self._track_call(client.put_async(path, data, use_multipart=False))

    async def read_object(self, key: str, offsets: slice | None = None) -> memoryview | None:
        client, path = self._open_client(), self._prefix + key

        async def read_once() -> memoryview | None:
            try:
                if offsets is None:
                    reply = await self._track_call(client.get_async(path))
                    return memoryview(await self._track_call(reply.bytes_async()))
                start, end = offsets.start, offsets.stop
                return memoryview(await self._track_call(client.get_range_async(path, start=start, end=end)))
            except FileNotFoundError:
                return None

        async with self._bound_request():
            return await self._read_hedger.run_request(read_once)

    async def list_keys(self, directory: str) -> list[str]:
        keys: list[str] = []
        pages = self._open_client().list(self._prefix + directory, chunk_size=1000)
        while True:
            async with self._bound_request():
                try:
                    page = await self._track_call(anext(pages))
                except StopAsyncIteration:
                    return keys
            keys += (item["path"].removeprefix(self._prefix) for item in page)

    async def delete_object(self, key: str) -> None:
        client = self._open_client()
        async with self._bound_request():
            with contextlib.suppress(FileNotFoundError):
                await self._track_call(client.delete_async(self._prefix + key))

    def _open_client(self) -> "Client":
        from egressgate.transport.store_urls import build_clients, start_client_threads

        if self._client is None:
            start_client_threads()
            try:
                # Readers verify the chunks. A signed payload would hash every byte once more.
                self._client = build_clients(self._url, signs_payloads=False).uploads
            except (ValueError, OSError) as error:
                reason = self._url.redact_secrets(str(error))
                raise ObjectStoreError(f"{self.description} cannot be opened: {reason}") from None
            except Exception as error:
                raise self._convert_error(error) from None
            self._calls = weakref.WeakSet[asyncio.Future[Any]]()
            atexit.register(self._wait_for_calls)
        return self._client

    @contextlib.asynccontextmanager
    async def _bound_request(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
                yield
        except TimeoutError:
            detail = f"{self.description} has not answered within {STORE_TIMEOUT_SECONDS:g} s"
            raise ObjectStoreError(detail) from None
        except Exception as error:
            raise self._convert_error(error) from None

    async def _track_call(self, awaitable: Awaitable[Result]) -> Result:
        self._calls.add(call := asyncio.ensure_future(awaitable))
        try:
            return await call
        finally:
            del call, awaitable  # A traceback would keep it in `_calls`.

    def _convert_error(self, error: Exception) -> ObjectStoreError:
        excerpts = dict.fromkeys("".join(groups).strip() for groups in _EXCERPT_PATTERN.findall(str(error)))
        reason = ", ".join(excerpts) or f"no valid reply ({type(error).__name__})"
        return ObjectStoreError(f"{self.description} has failed: {reason}")

    def _wait_for_calls(self) -> None:
        """A thread of obstore that ends a cancelled call during finalization crashes the process."""
        from obstore.store import MemoryStore

        for _ in range(_MAX_EXIT_POLL_COUNT):
            MemoryStore()  # Any call into obstore releases the references that it dropped without the GIL.
            if not self._calls:
                return
            time.sleep(STORE_EXIT_POLL_SECONDS)
