"""Lets a table's URL have the syntax of every other URL of an object store."""

import os
from typing import Any, cast
from urllib.parse import quote

from egressgate.releaser.sources.locations import resolve_location
from egressgate.releaser.sources.store_urls import build_clients, parse_url

_SCHEMES = {"gcs": "gs", "abfs": "az", "abfss": "az"}
_CLIENT_OPTION_NAMES = ("allow_http", "allow_invalid_certificates", "proxy_url", "proxy_excludes")


def split_store_options(location: str) -> tuple[str, dict[str, str]]:
    """Return an absolute path or a plain URL, and its settings under the names of Rust's object_store."""
    store, path = resolve_location(location)
    if store.is_local:
        return path, {}
    url, _ = parse_url(location)
    client = build_clients(url).reads
    client_options = dict(client.client_options or {})
    options = dict(client.config) | {name: client_options[name] for name in _CLIENT_OPTION_NAMES}
    if url.scheme == "s3":
        # Without a region, either library would ask AWS for one, even beside another endpoint.
        options.setdefault("region", os.getenv("AWS_REGION") or os.getenv("AWS_DEFAULT_REGION", "us-east-1"))
        if "endpoint_url_s3" in options:  # deltalake ignores that name.
            options["endpoint_url"] = options.pop("endpoint_url_s3")
        if provider := cast(Any, client.credential_provider):
            options |= {name: value for name, value in provider().items() if value and name != "expires_at"}
    plain_url = f"{_SCHEMES.get(url.scheme, url.scheme)}://{quote(path)}"
    return plain_url, {name: str(value) for name, value in options.items()}
