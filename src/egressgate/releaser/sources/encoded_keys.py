"""Lists and reads the S3 keys with an ASCII control character, which obstore rejects in a path.

obstore appends a path to its endpoint as text. So a client whose endpoint holds the percent-encoded start of
a key can read that key, and one whose endpoint holds a query can sign a URL-encoded listing.
"""

import re
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cached_property, lru_cache, partial
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, unquote, unquote_plus, urlencode
from xml.etree import ElementTree

import obstore

from egressgate.releaser.sources.store import check_file_count
from egressgate.releaser.sources.store_urls import Client, Clients

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from urllib3 import PoolManager

_CallRunner = Callable[[Callable[[], Awaitable[Any]]], Any]  # Blocks until a call of obstore ends.

_CONTROL_PREFIX = re.compile(r".*[\x00-\x1f\x7f][^/]*", re.DOTALL)  # Through the last such segment.
_PLACEHOLDER_KEYS = {"access_key_id": "-", "secret_access_key": "-", "expires_at": None}
_SIGNATURE_LIFETIME = timedelta(minutes=15)
_MAX_CLIENT_COUNT = 128
_MAX_PAGE_SIZE_BYTES = 2**24
_READ_TIMEOUT_SECONDS = 15
_BACKOFFS_SECONDS = (0, 0.1, 0.5, 2)


class EncodedKeyClient:
    def __init__(self, clients: Clients) -> None:
        self._clients = clients
        self._get_client = lru_cache(_MAX_CLIENT_COUNT)(self._build_client)

    def resolve_key(self, key: str) -> tuple[Client, str]:
        """Return the client that reads `key`, and the path to give it."""
        if (match := _CONTROL_PREFIX.match(key)) is None:
            return self._clients.reads, key
        _check_segments(key)
        path = key[match.end() + 1 :]
        # A fragment absorbs the slash that precedes an empty path.
        return self._get_client(f"/{quote(match[0])}{'' if path else '#'}"), path

    def list_objects(self, directory_key: str, run_call: _CallRunner) -> "list[ObjectMeta]":
        """Continue from the last key until a page is empty, as `object_listing.list_objects` does."""
        query = {"list-type": "2", "encoding-type": "url", "prefix": f"{directory_key}/".lstrip("/")}
        objects: list[ObjectMeta] = []
        with _create_pool(self._clients.connection_options) as pool:
            while page := list(_parse_page(self._fetch_page(pool, query, run_call))):
                keys = [query.get("start-after", ""), *(each["path"] for each in page)]
                if keys != sorted(set(keys)):
                    raise OSError("the store does not list its keys in order from start-after")
                query["start-after"] = keys[-1]
                objects += page
                check_file_count(directory_key, len(objects))
        for each in objects:
            each["path"] = each["path"].removesuffix("/")  # As obstore lists a directory marker.
            _check_segments(each["path"])
        return objects

    @cached_property
    def _bucket_url(self) -> str:
        """obstore derives it from its options and the environment. Signing makes no request."""
        client = self._clients.build_read_client(credential_provider=lambda: _PLACEHOLDER_KEYS)
        return obstore.sign(client, "GET", "a", _SIGNATURE_LIFETIME).partition("?")[0].removesuffix("/a")

    def _build_client(self, url_suffix: str) -> Client:
        return self._clients.build_read_client(
            aws_endpoint_url_s3=self._bucket_url + url_suffix, virtual_hosted_style_request=True
        )

    def _fetch_page(self, pool: "PoolManager", query: dict[str, str], run_call: _CallRunner) -> bytes:
        """obstore cannot fetch it, because it requires Content-Length, which AWS omits from a listing."""
        from urllib3.exceptions import HTTPError

        suffix = f"?{urlencode(query, quote_via=quote)}"
        url, client = self._bucket_url + suffix, self._build_client(f"{suffix}#")
        if str(client.config.get("skip_signature")).lower() != "true":
            url = run_call(partial(obstore.sign_async, client, "GET", "", _SIGNATURE_LIFETIME))
        for backoff_seconds in _BACKOFFS_SECONDS:
            time.sleep(backoff_seconds)
            try:
                with pool.request("GET", url.partition("#")[0], preload_content=False) as response:
                    if response.status == 200:
                        return response.read(_MAX_PAGE_SIZE_BYTES)  # A truncated document is malformed.
                    cause = f"status code: {response.status}"
                    if response.status < 500 and response.status != 429:
                        break
            except HTTPError as error:
                cause = type(error).__name__  # Its text can quote the signed URL.
        raise OSError(f"the URL-encoded listing failed with {cause}")


def _create_pool(options: dict[str, Any]) -> "PoolManager":
    import urllib3

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if options["allow_invalid_certificates"]:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    elif roots := options.get("root_certificate"):
        context.load_verify_locations(cadata=roots.decode("ascii", "ignore"))
    settings: dict[str, Any] = {"ssl_context": context, "cert_reqs": context.verify_mode}
    settings |= {"retries": False, "timeout": _READ_TIMEOUT_SECONDS}
    if options["proxy_excludes"].startswith("*"):
        return urllib3.PoolManager(**settings)
    proxy_url = options["proxy_url"] if "://" in options["proxy_url"] else f"http://{options['proxy_url']}"
    user_information = urllib3.util.parse_url(proxy_url).auth
    headers = urllib3.make_headers(proxy_basic_auth=unquote(user_information)) if user_information else {}
    return urllib3.ProxyManager(proxy_url, proxy_headers=headers, proxy_ssl_context=context, **settings)


def _parse_page(body: bytes) -> "Iterator[ObjectMeta]":
    with suppress(ElementTree.ParseError, ValueError):
        root = ElementTree.fromstring(body)
        items = root.findall("{*}Contents")
        if root.tag.endswith("ListBucketResult") and (items or root.findtext("{*}IsTruncated") != "true"):
            is_encoded = root.findtext("{*}EncodingType") == "url"
            for item in items:
                key = item.findtext("{*}Key", "")
                yield {
                    "path": unquote_plus(key, errors="strict") if is_encoded else key,
                    "size": int(item.findtext("{*}Size", "")),
                    "e_tag": item.findtext("{*}ETag"),
                    "last_modified": datetime.fromisoformat(item.findtext("{*}LastModified", "")),
                    "version": None,
                }
            return
    raise OSError("the URL-encoded listing is malformed or incomplete")


def _check_segments(key: str) -> None:
    """In a URL, "." or ".." would name another object."""
    if not {"", ".", ".."}.isdisjoint(key.split("/")):
        raise OSError('the client rejects a key with an empty segment, or a segment "." or ".."')
