"""One bucket or container of S3, Google Cloud Storage or Azure Blob Storage, through the obstore client."""

import asyncio
import hashlib
import os
import re
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import compress
from typing import TYPE_CHECKING, TypeVar

import obstore
import uvloop  # noqa: F401  # Otherwise a signal handler can find it half imported by the first request.
from obstore.exceptions import AlreadyExistsError, BaseError, InvalidPathError, PreconditionError

from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.concurrency import map_requests, start_request
from egressgate.releaser.stores.hedging import Hedger
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, read_marker
from egressgate.releaser.stores.object_listing import UnconfirmedListingError, fetch_first_page, list_objects
from egressgate.releaser.stores.replaced_keys import restore_replaced_keys
from egressgate.releaser.stores.store import (
    BadRequestError,
    FileEntry,
    TransientStoreError,
    build_change_error,
)
from egressgate.transport.store_urls import BucketUrl, build_clients, start_client_threads

if TYPE_CHECKING:
    from obstore import GetOptions, ListResult, ObjectMeta, PutResult

Result = TypeVar("Result")

_DIGEST_ATTRIBUTE = "egressgatesha256"  # Azure allows no hyphen in the name, and proxies drop an underscore.
_WRITER_ATTRIBUTE = "egressgatewriter"  # Without it, `outcomes seal` of 0.6.0 doubts a part.
_MAX_BODY_RETRY_COUNT = 2
_UPLOAD_HEDGE_DELAY_SECONDS = 10
_UPLOAD_BACKOFFS_SECONDS = (0.025, 0.1, 0.5, *[2] * 15)
_USUAL_UPLOAD_BYTES_PER_SECOND = 2**18
_MIN_UPLOAD_BYTES_PER_SECOND = 2**13 / 3  # An upload shares the link with its two hedges.
_LATE_LISTING_HEDGE_SECONDS = 15  # A listing has no read timeout, and its other hedges start within 1 s.
_BROKEN_CONNECTION_PATTERN = re.compile(r"HttpError \{\s*kind: (Interrupted|Timeout|Unknown)")
_CUT_LISTING_MESSAGE = "Error getting list response body"
_URL_PATTERN = re.compile(r"https?://[^\s)]+")
# The client reports a refused listing as a generic error.
_DENIAL_PATTERN = re.compile(r"status code: (401|403) ")
_TRANSIENT_PATTERN = re.compile(r"status code: (408|429|50[0234]) |HTTP error: ")
# The client retries a request with its first token, which can expire meanwhile.
_EXPIRY_PATTERN = re.compile(r"after \d+ retries.*status code: 401 ")


class _InvalidKeyError(OSError):
    """A listing has a key that the client cannot represent, such as one with two slashes in a row."""


class ObjectStore:
    """Implements `store.Store`, and can also write. A path is BUCKET/KEY."""

    is_local = False

    def __init__(self, url: BucketUrl, calls: ClientCalls | None = None) -> None:
        self._url, self._calls = url, calls or ClientCalls()
        self.load_credentials()
        self._reads, self._listings, self._uploads = Hedger(), Hedger(_LATE_LISTING_HEDGE_SECONDS), Hedger()

    def load_credentials(self) -> None:
        with self._convert_errors():
            self._clients = build_clients(self._url)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ObjectStore) and self._url == other._url

    def __hash__(self) -> int:
        return hash(self._url)

    def get_endpoint(self) -> tuple[str | None, ...]:
        """Return what selects the server and the account. Credentials and timeouts do not."""
        url, options = self._url, dict(self._url.options)
        if url.scheme.startswith("abfs"):
            return url.user, options.get("blob_storage_authority", url.host)
        return url.scheme, options.get("endpoint_override")

    def find_file(self, path: str) -> FileEntry | None:
        if key := _get_key(path):
            with suppress(FileNotFoundError):
                return self._describe_object(self._run_request(self._fetch_metadata(key)))
        return None

    def is_directory(self, path: str) -> bool:
        try:
            objects = self._fetch_first_page(_get_key(path))
        except _InvalidKeyError:
            return True
        return bool(objects) or not _get_key(path)

    def list_files(self, directory: str) -> list[FileEntry]:
        def list_page_after(path: str) -> list[FileEntry]:
            return list(map(self._describe_object, self._fetch_first_page(key, _get_key(path))))

        key = _get_key(directory)
        try:
            entries = list(map(self._describe_object, self._list_objects(key)))
        except UnconfirmedListingError as error:
            entries = list(map(self._describe_object, error.objects))
            if not self._has_all_listed_files(directory, entries):
                raise
        entries = sorted(restore_replaced_keys(self, entries, list_page_after), key=lambda entry: entry.path)
        markers = self._find_directory_markers(directory, entries)
        return [entry for entry in entries if entry.size_bytes or entry.path not in markers]

    def list_file_names(self, directory: str) -> list[str]:
        key = _get_key(directory)
        try:
            objects = self._list_children(key)["objects"]
        except _InvalidKeyError:  # Omit the names before "0", which include the invalid "", "." and "..".
            objects = self._list_objects(key, f"{key}/0")
        paths = (each["path"].rpartition("/") for each in objects)
        return sorted(name for parent, _, name in paths if parent == key)

    def list_directory_names(self, directory: str) -> list[str]:
        key = _get_key(directory)
        try:
            return [each.rpartition("/")[2] for each in self._list_children(key)["common_prefixes"]]
        except _InvalidKeyError:  # As in `list_file_names`.
            paths = (each["path"].removeprefix(f"{key}/") for each in self._list_objects(key, f"{key}/0"))
            return list({path.partition("/")[0] for path in paths if "/" in path})

    def list_modification_times(self, directory: str) -> dict[str, float]:
        objects = self._list_objects(_get_key(directory))
        return {
            self._describe_object(each).path: each["last_modified"].timestamp()
            for each in objects
            if each["size"]  # An empty object may be a directory marker, and has no rows.
        }

    def read_file(self, entry: FileEntry, start: int = 0, end: int | None = None) -> bytes:
        if span := range(entry.size_bytes)[start:end]:
            return bytes(self._run_request(self.fetch_range(entry, span.start, span.stop)))
        if (current := self.find_file(entry.path)) is None or current.version != entry.version:
            raise build_change_error(entry.path)
        return b""

    async def fetch_range(self, entry: FileEntry, start: int, end: int) -> memoryview:
        options: GetOptions = {"if_match": f'"{entry.version}"'}
        if end - start < entry.size_bytes:
            options["range"] = (start, end)
        start_download = partial(
            obstore.get_async, self._clients.reads, _get_key(entry.path), options=options
        )
        with self._convert_errors(), suppress(FileNotFoundError, PreconditionError):
            for retry_count in range(_MAX_BODY_RETRY_COUNT + 1):
                try:
                    response = await self._run_hedged_call(self._reads, start_download)
                except BaseError as error:
                    if "416 Range Not Satisfiable" in str(error):
                        break
                    raise
                metadata = response.meta  # Some servers ignore If-Match.
                if (metadata["size"], _get_version(metadata["e_tag"])) != (entry.size_bytes, entry.version):
                    break
                try:
                    return memoryview(await self._calls.run_call(response.bytes_async))
                except BaseError:
                    # The client resumes a body only within retry_limit_seconds of the start of its request.
                    if retry_count == _MAX_BODY_RETRY_COUNT:
                        raise
        raise build_change_error(entry.path)

    def has_latency(self, entries: Sequence[FileEntry]) -> bool:
        return True

    def write_file(
        self, path: str, data: bytes | memoryview, replaced_entry: FileEntry | None = None
    ) -> FileEntry:
        """Publish `data` atomically. Raise FileExistsError unless `path` holds `replaced_entry`, or nothing.

        A request whose reply was lost is repeated, so the conflicting object can be from this call.
        """
        key = _get_key(path)
        attributes = {_DIGEST_ATTRIBUTE: hashlib.sha256(data).hexdigest(), _WRITER_ATTRIBUTE: "1"}

        async def put_object() -> "PutResult":
            mode: obstore.PutMode = "create"
            if replaced_entry is not None:  # Google's condition is on the generation, which no listing has.
                metadata = await self._fetch_metadata(key)
                if _get_version(metadata["e_tag"]) != replaced_entry.version:
                    raise FileExistsError(f"{path} was replaced")
                mode = {"e_tag": metadata["e_tag"], "version": metadata["version"] or ""}
            start_upload = partial(
                obstore.put_async,
                self._clients.uploads,
                key,
                data,
                attributes=attributes,
                mode=mode,
                use_multipart=False,
            )
            return await self._run_upload(start_upload, len(data))

        return self._build_entry(path, len(data), self._run_request(_retry_after_expiry(put_object))["e_tag"])

    def fetch_recorded_digest(self, entry: FileEntry) -> str | None:
        """Return the SHA-256 digest that `write_file` stored with this version of an object, if any."""
        return self._fetch_version_attributes(entry).get(_DIGEST_ATTRIBUTE)

    def _fetch_version_attributes(self, entry: FileEntry) -> dict[str, str]:
        with suppress(FileNotFoundError):
            metadata, attributes = self._fetch_attributes(entry.path)
            if _get_version(metadata["e_tag"]) == entry.version:
                return attributes
        raise build_change_error(entry.path)

    def delete_file(self, path: str) -> None:
        """Remove `path` if it exists."""
        with suppress(FileNotFoundError):
            self._run_request(
                self._calls.run_call(lambda: obstore.delete_async(self._clients.reads, _get_key(path)))
            )

    def _fetch_first_page(self, key: str, start_after: str | None = None) -> "Sequence[ObjectMeta]":
        request = partial(fetch_first_page, self._clients, self._calls, self._listings, key, start_after)
        return self._run_listing(partial(_retry_after_expiry, request))

    def _list_objects(self, key: str, start_after: str | None = None) -> "list[ObjectMeta]":
        request = partial(list_objects, self._clients, self._calls, self._listings, key, start_after)
        return self._run_listing(partial(_retry_after_expiry, request))

    def _list_children(self, key: str) -> "ListResult[Sequence[ObjectMeta]]":
        def start_call() -> "Awaitable[ListResult[Sequence[ObjectMeta]]]":
            return obstore.list_with_delimiter_async(self._clients.listings, key)

        return self._run_listing(partial(self._run_hedged_call, self._listings, start_call))

    def _run_listing(self, request: Callable[[], Awaitable[Result]]) -> Result:
        async def list_with_retries() -> Result:
            """The client repeats no listing whose body is cut."""
            for _ in range(_MAX_BODY_RETRY_COUNT):
                try:
                    return await request()
                except BaseError as error:
                    if _CUT_LISTING_MESSAGE not in str(error):
                        raise
            return await request()

        return self._run_request(list_with_retries())

    async def _run_upload(self, start_upload: Callable[[], Awaitable[Result]], size_bytes: int) -> Result:
        async def upload_with_retries() -> Result:
            """The client repeats no conditional request whose connection broke."""
            for backoff_seconds in _UPLOAD_BACKOFFS_SECONDS:
                try:
                    return await self._calls.run_call(start_upload)
                except BaseError as error:
                    if not _BROKEN_CONNECTION_PATTERN.search(str(error)):
                        raise
                await asyncio.sleep(backoff_seconds)
            return await self._calls.run_call(start_upload)

        # The client reports no progress of an upload, so both limits follow from its size.
        delay_seconds = _UPLOAD_HEDGE_DELAY_SECONDS + size_bytes / _USUAL_UPLOAD_BYTES_PER_SECOND
        timeout_seconds = self._clients.upload_timeout_seconds + size_bytes / _MIN_UPLOAD_BYTES_PER_SECOND
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                return await self._uploads.run_request(upload_with_retries, delay_seconds)
        raise TransientStoreError(
            f"the upload of {size_bytes} bytes did not finish in {timeout_seconds:.0f} s"
        )

    async def _fetch_metadata(self, key: str) -> "ObjectMeta":
        return await self._run_hedged_call(self._reads, lambda: obstore.head_async(self._clients.reads, key))

    async def _run_hedged_call(self, hedger: Hedger, start_call: Callable[[], Awaitable[Result]]) -> Result:
        return await _retry_after_expiry(
            lambda: hedger.run_request(partial(self._calls.run_call, start_call))
        )

    def _has_all_listed_files(self, directory: str, entries: list[FileEntry]) -> bool:
        marker = read_marker(self, f"{directory}/{MARKER_FILE_NAME}")
        paths = {entry.path.removeprefix(f"{directory}/") for entry in entries}
        return marker is not None and marker.parts is not None and marker.list_paths() <= paths

    def _find_directory_markers(self, directory: str, entries: list[FileEntry]) -> set[str]:
        """Consoles and Hadoop write an empty object `NAME/` for a directory. The client lists it as NAME."""
        paths = {entry.path for entry in entries if entry.size_bytes == 0}
        paths.discard(f"{directory}/{MARKER_FILE_NAME}")
        parents = {directory, *(entry.path.rpartition("/")[0] for entry in entries)} if paths else set()
        unknown_paths = list(paths - parents - {entry.path for entry in entries if entry.size_bytes})
        are_files = map_requests(self._is_file, unknown_paths, is_local=False)
        return paths - set(compress(unknown_paths, are_files))

    def _is_file(self, path: str) -> bool:
        """On Azure, Hadoop and blobfuse write an empty blob NAME with the metadata `hdi_isfolder` instead."""
        with suppress(FileNotFoundError):
            metadata, attributes = self._fetch_attributes(path)
            return metadata["size"] > 0 or attributes.get("hdi_isfolder") != "true"
        return False

    def _fetch_attributes(self, path: str) -> "tuple[ObjectMeta, dict[str, str]]":
        options: GetOptions = {"head": True}
        start_call = partial(obstore.get_async, self._clients.reads, _get_key(path), options=options)
        response = self._run_request(self._run_hedged_call(self._reads, start_call))
        return response.meta, {name.lower(): value.lower() for name, value in response.attributes.items()}

    def _describe_object(self, metadata: "ObjectMeta") -> FileEntry:
        return self._build_entry(
            f"{self._url.bucket}/{metadata['path']}", metadata["size"], metadata["e_tag"]
        )

    def _build_entry(self, path: str, size_bytes: int, entity_tag: str | None) -> FileEntry:
        version = _get_version(entity_tag)
        return FileEntry(path, size_bytes, version, (path, version))

    def _run_request(self, request: Coroutine[object, object, Result]) -> Result:
        if os.getpid() != _CLIENT_PROCESS_ID:
            request.close()
            raise OSError('the object store client does not survive a fork; use the "spawn" start method')
        with self._convert_errors():
            return start_request(request).result()

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (UnconfirmedListingError, TransientStoreError):
            raise
        except (BaseError, OSError) as error:
            summary = _URL_PATTERN.sub("URL", str(error).partition("\n\nDebug source:")[0])
            message = self._url.redact_secrets(" ".join(summary.split()))
            if isinstance(error, AlreadyExistsError | PreconditionError | FileExistsError):
                raise FileExistsError(message) from None
            if isinstance(error, InvalidPathError):
                if "illegal character" in message:  # It quotes the key's segment, which can hold a cell.
                    message = 'the client rejects a key with a control character, or a segment "." or ".."'
                raise _InvalidKeyError(message) from None
            if _DENIAL_PATTERN.search(summary) and not _EXPIRY_PATTERN.search(summary):
                raise PermissionError(message) from None
            if "status code: 400 " in summary:
                raise BadRequestError(message) from None
            if _TRANSIENT_PATTERN.search(summary) and "InvalidCertificate" not in str(error):
                raise TransientStoreError(message) from None
            raise (FileNotFoundError if isinstance(error, FileNotFoundError) else OSError)(message) from None


async def _retry_after_expiry(request: Callable[[], Awaitable[Result]]) -> Result:
    try:
        return await request()
    except BaseError as error:
        if not _EXPIRY_PATTERN.search(str(error)):
            raise
    return await request()


_CLIENT_PROCESS_ID = start_client_threads()


def _get_key(path: str) -> str:
    return path.partition("/")[2]


def _get_version(entity_tag: str | None) -> str:
    if not entity_tag:
        raise OSError("the store gives no ETag, so a changed object could not be detected")
    return entity_tag.strip('"')  # Azure quotes it in a header, but not in a listing.
