"""Implements `ObjectClient` through obstore, for one shard's prefix below a `payload_uri`."""

import asyncio
import atexit
import contextlib
import re
import time
import weakref
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from egressgate.errors import InputError
from egressgate.shard.object_hedging import RequestHedger
from egressgate.shard.object_keys import SCRATCH_KEY
from egressgate.shard.object_silence import SilenceDetector
from egressgate.shard.timing import STORE_EXIT_POLL_SECONDS, STORE_RETRY_SECONDS
from egressgate.storage.interfaces import ObjectStoreError

if TYPE_CHECKING:
    from egressgate.transport.store_urls import BucketUrl, Clients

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
        # Otherwise a part of the secret would be the store's name, which sites get in every error.
        if "@" in re.split("[/?#]", uri.partition("://")[2] + "/", maxsplit=1)[1]:
            raise ValueError("in credentials write / as %2F, ? as %3F and # as %23, and elsewhere @ as %40")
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
        # A distributed store that lacks a write quorum still answers reads.
        self._reads = SilenceDetector(self.description, "request", partial(self._send_head, SCRATCH_KEY))
        self._writes = SilenceDetector(self.description, "write", partial(self._send_put, SCRATCH_KEY, b"\n"))

    async def put_object(self, key: str, data: bytes | memoryview) -> None:
        await self._run_request(self._writes, partial(self._send_put, key, data))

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

        return await self._run_request(self._reads, partial(self._read_hedger.run_request, read_once))

    async def list_keys(self, directory: str) -> list[str]:
        keys: list[str] = []
        pages = self._open_clients().uploads.list(self._prefix + directory, chunk_size=1000)

        async def read_page() -> list[str] | None:
            with contextlib.suppress(StopAsyncIteration):
                return [item["path"] for item in await self._track_call(anext(pages))]
            return None

        while (paths := await self._run_request(self._reads, read_page)) is not None:
            keys += (path.removeprefix(self._prefix) for path in paths)
        return keys

    async def delete_object(self, key: str) -> None:
        client = self._open_clients().uploads

        async def delete_if_present() -> None:
            with contextlib.suppress(FileNotFoundError):
                await self._track_call(client.delete_async(self._prefix + key))

        await self._run_request(self._writes, delete_if_present)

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

    async def _run_request(
        self, detector: SilenceDetector, send_request: Callable[[], Awaitable[Result]]
    ) -> Result:
        try:
            return await detector.run_request(send_request)
        except ObjectStoreError:
            raise
        except Exception as error:
            raise self._convert_error(error) from None

    async def _send_put(self, key: str, data: bytes | memoryview) -> None:
        client = self._open_clients().get_probe_client()  # It repeats no request.
        await self._track_call(client.put_async(self._prefix + key, data, use_multipart=False))

    async def _send_head(self, key: str) -> None:
        await self._track_call(self._open_clients().get_probe_client().head_async(self._prefix + key))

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
