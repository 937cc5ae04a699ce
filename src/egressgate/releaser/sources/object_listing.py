"""Lists the objects under a prefix, page by page."""

from typing import TYPE_CHECKING

import obstore
from obstore.store import S3Store

from egressgate.releaser.sources.client_calls import ClientCalls
from egressgate.releaser.sources.hedging import Hedger
from egressgate.releaser.sources.store import check_file_count
from egressgate.releaser.sources.store_urls import Client

if TYPE_CHECKING:
    from collections.abc import AsyncIterator, Sequence

    from obstore import ObjectMeta

    Page = Sequence[ObjectMeta]

PAGE_KEY_COUNT = 1000


class _ListingCursor:
    """A position in the listing of `prefix`: after `last_key`, or at the start."""

    def __init__(
        self, client: Client, calls: ClientCalls, hedger: Hedger, prefix: str, last_key: str | None = None
    ) -> None:
        self._client, self._calls, self._hedger = client, calls, hedger
        self._prefix, self._last_key = prefix, last_key
        self._stream: AsyncIterator[Page] | None = None

    async def fetch_page(self) -> "Page":
        """Only the last page has fewer than PAGE_KEY_COUNT objects."""
        self._stream, page = await self._hedger.run_request(self._attempt_page)
        self._last_key = page[-1]["path"] if page else self._last_key
        return page

    async def _attempt_page(self) -> "tuple[AsyncIterator[Page], Page]":
        """The first attempt takes the stream, with its continuation token. A hedge starts another."""
        stream, self._stream = self._stream, None
        if stream is None:
            stream = obstore.list(
                self._client, self._prefix, offset=self._last_key, chunk_size=PAGE_KEY_COUNT
            )
        try:
            return stream, await self._calls.run_call(stream.__anext__)
        except StopAsyncIteration:
            return stream, ()


async def fetch_first_page(client: Client, calls: ClientCalls, hedger: Hedger, prefix: str) -> "Page":
    return await _ListingCursor(client, calls, hedger, prefix).fetch_page()


async def list_objects(
    client: Client, calls: ClientCalls, hedger: Hedger, prefix: str, start_after: str | None = None
) -> "list[ObjectMeta]":
    # A server that ignores the offset repeats objects. The size tells NAME from a directory marker NAME/.
    objects: dict[tuple[str, bool], ObjectMeta] = {}
    cursor, key_count = _ListingCursor(client, calls, hedger, prefix, start_after), 0
    while True:
        page = await cursor.fetch_page()
        objects |= {(each["path"], each["size"] == 0): each for each in page}
        check_file_count(prefix, len(objects))
        key_count += len(page)
        if len(page) >= PAGE_KEY_COUNT:
            continue
        if not key_count or not isinstance(client, S3Store):
            break
        # The client ignores IsTruncated, so it takes any page without a continuation token for the last.
        if (last_key := max(objects)[0]) == start_after:
            if not page:
                raise OSError(
                    f"the listing ended after {key_count} keys, but the store may have more, "
                    "because it does not support ListObjectsV2"
                )
            break
        start_after = last_key
        cursor, key_count = _ListingCursor(client, calls, hedger, prefix, start_after), 0
    return list(objects.values())
