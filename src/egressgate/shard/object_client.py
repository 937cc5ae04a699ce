"""Implements `ObjectClient` through obstore, for one shard's prefix below a `payload_uri`."""

import asyncio
import atexit
import contextlib
import re
import time
import weakref
from collections.abc import Awaitable
from typing import TYPE_CHECKING, Any, TypeVar

from egressgate.errors import InputError
from egressgate.shard.object_hedging import RequestHedger
from egressgate.shard.timing import (
    STORE_EXIT_POLL_SECONDS,
    STORE_PROBE_SECONDS,
    STORE_RETRY_SECONDS,
    STORE_SILENCE_SECONDS,
    STORE_TIMEOUT_SECONDS,
)
from egressgate.storage.interfaces import ObjectStoreError, SilentStoreError

if TYPE_CHECKING:
    from egressgate.transport.store_urls import BucketUrl, Clients

Result = TypeVar("Result")

_MAX_EXIT_POLL_COUNT = 5000
_PROBE_KEY = "probe"  # It names no object.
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
        self._clients: Clients | None = None
        self._read_hedger = RequestHedger()
        self._probe: asyncio.Task[None] | None = None
        self._silence_start_time: float | None = None  # Of the first probe since the store's last reply.
        self._last_latency_seconds = 0.0

    async def put_object(self, key: str, data: bytes | memoryview) -> None:
        client = self._open_clients().get_probe_client()  # It repeats no request.
        await self._run_request(client.put_async(self._prefix + key, data, use_multipart=False))

    async def read_object(self, key: str, offsets: slice | None = None) -> memoryview | None:
        client, path = self._open_clients().uploads, self._prefix + key

        async def read_once() -> memoryview | None:
            try:
                if offsets is None:
                    reply = await self._track_call(client.get_async(path))
                    return memoryview(await self._track_call(reply.bytes_async()))
                start, end = offsets.start, offsets.stop
                return memoryview(await self._track_call(client.get_range_async(path, start=start, end=end)))
            except FileNotFoundError:
                return None

        return await self._run_request(self._read_hedger.run_request(read_once))

    async def list_keys(self, directory: str) -> list[str]:
        keys: list[str] = []
        pages = self._open_clients().uploads.list(self._prefix + directory, chunk_size=1000)

        async def read_page() -> list[str] | None:
            with contextlib.suppress(StopAsyncIteration):
                return [item["path"] for item in await self._track_call(anext(pages))]
            return None

        while (paths := await self._run_request(read_page())) is not None:
            keys += (path.removeprefix(self._prefix) for path in paths)
        return keys

    async def delete_object(self, key: str) -> None:
        client = self._open_clients().uploads

        async def delete_if_present() -> None:
            with contextlib.suppress(FileNotFoundError):
                await self._track_call(client.delete_async(self._prefix + key))

        await self._run_request(delete_if_present())

    def _open_clients(self) -> "Clients":
        from egressgate.transport.store_urls import build_clients, start_client_threads

        if self._clients is None:
            start_client_threads()
            try:
                # Readers verify the chunks. A signed payload would hash every byte once more.
                (clients := build_clients(self._url, signs_payloads=False)).get_probe_client()
            except (ValueError, OSError) as error:
                reason = self._url.redact_secrets(str(error))
                raise ObjectStoreError(f"{self.description} cannot be opened: {reason}") from None
            except Exception as error:
                raise self._convert_error(error) from None
            self._clients, self._calls = clients, weakref.WeakSet[asyncio.Future[Any]]()
            atexit.register(self._wait_for_calls)
        return self._clients

    async def _run_request(self, awaitable: Awaitable[Result]) -> Result:
        """A silent store fails a request before its timeout, so that the error reaches a waiting client."""
        loop = asyncio.get_running_loop()
        start_time, reason = loop.time(), f"has not answered within {STORE_TIMEOUT_SECONDS:g} s"
        timer: asyncio.TimerHandle

        def check_silence() -> None:
            nonlocal reason, timer
            timer = loop.call_later(STORE_PROBE_SECONDS, check_silence)
            if self._is_store_silent(loop.time()) and not timeout.expired():
                reason = "answers no request"
                timeout.reschedule(0)

        timer = loop.call_later(STORE_PROBE_SECONDS, check_silence)
        try:
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS) as timeout:
                result = await self._track_call(awaitable)
        except TimeoutError:
            raise SilentStoreError(f"{self.description} {reason}") from None
        except Exception as error:
            raise self._convert_error(error) from None
        finally:
            timer.cancel()
            del awaitable  # As in `_track_call`.
        self._record_reply(start_time)
        return result

    def _is_store_silent(self, now: float) -> bool:
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._probe_store())
        if self._silence_start_time is None:
            self._silence_start_time = now
        return now - self._silence_start_time >= max(STORE_SILENCE_SECONDS, 2 * self._last_latency_seconds)

    async def _probe_store(self) -> None:
        start_time, client = asyncio.get_running_loop().time(), self._open_clients().get_probe_client()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
                with contextlib.suppress(Exception):  # Any reply ends the silence.
                    await self._track_call(client.head_async(self._prefix + _PROBE_KEY))
            self._record_reply(start_time)

    def _record_reply(self, start_time: float) -> None:
        self._silence_start_time = None
        self._last_latency_seconds = asyncio.get_running_loop().time() - start_time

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
