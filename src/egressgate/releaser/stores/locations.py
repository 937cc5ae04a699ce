"""Resolves outcome locations, which are local paths or URLs, and keeps their credentials out of messages."""

import os
import re
from collections.abc import Hashable
from os import PathLike
from typing import TYPE_CHECKING
from urllib.parse import unquote, urlsplit

from egressgate.errors import InputError
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.stores.store import Store
from egressgate.transport.redaction import URL_PREFIX, redact_url

if TYPE_CHECKING:
    from egressgate.releaser.stores.client_calls import ClientCalls

Location = str | PathLike[str]

# A parser takes the start of such a password for a port, and the rest for a path, which messages quote.
_UNESCAPED_PASSWORD = re.compile(r"[^/?#:]*:[^/?#@]*[/?#].*@", re.DOTALL)
_URL_COMPONENT = re.compile(r":(/|$)|(^|/)\s*(s3a?|gc?s|abfss?|file):", re.IGNORECASE)


def is_url(location: Location) -> bool:
    return URL_PREFIX.match(os.fspath(location)) is not None


def has_url_component(location: Location) -> bool:
    """Return whether a local path holds a URL that was joined to a directory, or that lost its slashes."""
    return _URL_COMPONENT.search(os.fspath(location)) is not None


def check_location(location: Location) -> None:
    if not os.fspath(location):
        raise InputError('an outcome location is the empty string; use "." for the working directory')


def resolve_location(
    location: Location, open_stores: dict[Hashable, Store] | None = None, calls: "ClientCalls | None" = None
) -> tuple[Store, str]:
    """Split a local path, or a URL such as s3://bucket/prefix, into a store and a path inside it.

    Calls with the same `open_stores` share one client, and its connections, for each bucket.
    Closing `calls` ends the requests of an object store.
    """
    check_location(location)
    text = os.fspath(location)
    if (prefix := URL_PREFIX.match(text)) is None:
        return LOCAL_STORE, os.path.realpath(text)
    try:
        if prefix[0].count("/") < 3 and _UNESCAPED_PASSWORD.match(text, prefix.end()):
            raise ValueError("percent-encode each /, ? and # in the password, and each @ after the host")
        if "#" in text:
            raise ValueError("write each # as %23, because the rest of the URL would be dropped")
        if prefix[0].rstrip("/") != "file:":
            return _resolve_store_url(text, {} if open_stores is None else open_stores, calls)
        if prefix[0] == "file://":
            raise ValueError("a file URL must start with file:///")
        if "?" in text:
            raise ValueError("a file URL has no query; write each ? as %3F")
        return LOCAL_STORE, unquote(urlsplit(text).path).rstrip("/") or "/"
    except (OSError, ValueError) as error:
        raise InputError(f"invalid outcome location {redact_url(text)}: {error}") from None


def _resolve_store_url(
    text: str, open_stores: dict[Hashable, Store], calls: "ClientCalls | None"
) -> tuple[Store, str]:
    # Only a URL pays for the import of the client.
    from egressgate.releaser.stores.object_store import ObjectStore
    from egressgate.transport.store_urls import parse_url

    url, path = parse_url(text)
    if url not in open_stores:
        open_stores[url] = ObjectStore(url, calls)
    return open_stores[url], path
