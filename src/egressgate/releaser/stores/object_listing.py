"""Lists the objects under a prefix, page by page."""

import asyncio
import re
from collections import Counter
from typing import TYPE_CHECKING, Any

import obstore
from obstore.exceptions import BaseError
from obstore.store import S3Store

from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.hedging import Hedger
from egressgate.releaser.stores.replaced_keys import REPLACEMENT_CHARACTER
from egressgate.releaser.stores.store import check_file_count
from egressgate.transport.store_urls import Client, Clients

if TYPE_CHECKING:
    from collections.abc import AsyncIterator, Sequence

    from obstore import ObjectMeta

    Page = Sequence[ObjectMeta]

PAGE_KEY_COUNT = 1000
_REJECTION_PATTERN = re.compile(r"status code: (400|501) ")  # From a store without `start-after`.
_PAGE_TASKS = set[asyncio.Future[Any]]()  # An event loop refers to its tasks only weakly.


def _discard_page_task(task: asyncio.Future[Any]) -> None:
    _PAGE_TASKS.remove(task)
    if not task.cancelled():
        task.exception()  # Otherwise asyncio logs it, with the URL and its token.


class UnconfirmedListingError(OSError):
    """The listing ended with a full page, and the store cannot say whether more keys follow `objects`."""

    def __init__(self, objects: "list[ObjectMeta]") -> None:
        super().__init__(
            f"the listing ended after {len(objects)} keys, but the store may have more, "
            "because it does not support ListObjectsV2"
        )
        self.objects = objects


class _ListingCursor:
    """A position in the listing of `prefix`: after `start_after`, or at the start."""

    def __init__(
        self,
        clients: Clients,
        calls: ClientCalls,
        hedger: Hedger,
        prefix: str,
        start_after: str | None = None,
    ) -> None:
        self._clients, self._calls, self._hedger = clients, calls, hedger
        self._prefix, self._start_after, self._last_key = prefix, start_after, start_after
        self._is_ordered = True
        self._stream: AsyncIterator[Page] | None = self._create_stream(clients.listings)

    async def fetch_page(self) -> "Page":
        """Only the last page has fewer than PAGE_KEY_COUNT objects."""
        self._stream, page = await self._hedger.run_request(self._attempt_page)
        keys = [each["path"] for each in page if each["size"]]  # A directory marker lacks its slash.
        self._is_ordered &= keys == sorted(keys)
        self._last_key = page[-1]["path"] if page else self._last_key
        return page

    async def _attempt_page(self) -> "tuple[AsyncIterator[Page], Page]":
        """The first attempt takes the stream, with its continuation token. A hedge starts another."""
        stream, self._stream = self._stream, None
        if stream is not None:
            return await self._read_page(stream)
        if self._is_ordered:  # Otherwise keys before `_last_key` may still follow.
            # The first attempt retries a rejection with 501 for retry_limit_seconds.
            is_probe = self._start_after is not None and self._last_key == self._start_after
            client = self._clients.get_probe_client() if is_probe else self._clients.listings
            try:
                return await self._read_page(self._create_stream(client))
            except BaseError as error:
                # Only the first attempt of a probe has the same offset, and only it retries other errors.
                if is_probe == bool(_REJECTION_PATTERN.search(str(error))):
                    raise
        return await asyncio.Future["tuple[AsyncIterator[Page], Page]"]()  # The first attempt decides.

    def _create_stream(self, client: Client) -> "AsyncIterator[Page]":
        return obstore.list(client, self._prefix, offset=self._last_key, chunk_size=PAGE_KEY_COUNT)

    async def _read_page(self, stream: "AsyncIterator[Page]") -> "tuple[AsyncIterator[Page], Page]":
        """An abandoned attempt runs to its end. Freeing a stream in mid-request can make the client panic."""
        task = asyncio.ensure_future(self._finish_page(stream))
        _PAGE_TASKS.add(task)
        task.add_done_callback(_discard_page_task)
        return await asyncio.shield(task)

    async def _finish_page(self, stream: "AsyncIterator[Page]") -> "tuple[AsyncIterator[Page], Page]":
        try:
            return stream, await self._calls.run_call(stream.__anext__)
        except StopAsyncIteration:
            return stream, ()


async def fetch_first_page(
    clients: Clients, calls: ClientCalls, hedger: Hedger, prefix: str, start_after: str | None = None
) -> "Page":
    return await _ListingCursor(clients, calls, hedger, prefix, start_after).fetch_page()


async def list_objects(
    clients: Clients, calls: ClientCalls, hedger: Hedger, prefix: str, start_after: str | None = None
) -> "list[ObjectMeta]":
    # A server that ignores the offset repeats objects. The size tells NAME from a directory marker NAME/.
    # Within one page, equal paths are different keys (`replaced_keys.py`), so each has an occurrence number.
    objects: dict[tuple[str, bool, int], ObjectMeta] = {}
    cursor, key_count = _ListingCursor(clients, calls, hedger, prefix, start_after), 0
    page: Page = ()
    while True:
        try:
            page = await cursor.fetch_page()
        except BaseError as error:
            if key_count or not objects or not _REJECTION_PATTERN.search(str(error)):
                raise
            key_count = len(objects)  # As if the store had ignored the offset, and repeated `page`.
        occurrence_counts = Counter[str]()
        for each in page:
            if REPLACEMENT_CHARACTER in (path := each["path"]):
                occurrence_counts[path] += 1
            objects[path, each["size"] == 0, occurrence_counts.get(path, 0)] = each
        check_file_count(prefix, len(objects))
        key_count += len(page)
        if len(page) >= PAGE_KEY_COUNT:
            continue
        if not key_count or not isinstance(clients.listings, S3Store):
            break
        # The client ignores IsTruncated, so it takes any page without a continuation token for the last.
        if (last_key := max(objects)[0]) == start_after:
            if not page:
                raise UnconfirmedListingError(list(objects.values()))
            break
        start_after = last_key
        cursor, key_count = _ListingCursor(clients, calls, hedger, prefix, start_after), 0
    return list(objects.values())
