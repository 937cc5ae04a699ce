"""Lets a table's URL have the syntax of every other URL of an object store."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from tempfile import NamedTemporaryFile
from typing import Any, cast

from egressgate.releaser.stores.locations import resolve_location
from egressgate.transport.store_urls import build_clients, parse_url

_SCHEMES = {"gcs": "gs", "abfs": "az", "abfss": "az"}
_VARIABLES_BY_OPTION = {"endpoint_url": "AWS_ENDPOINT_URL_S3", "access_key_id": "AWS_SESSION_TOKEN"}
_CLIENT_OPTION_NAMES = ("allow_http", "allow_invalid_certificates", "proxy_url", "proxy_excludes")


@contextmanager
def open_store_options(location: str) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield an absolute path or a plain URL, and its settings under the names of Rust's object_store."""
    store, path = resolve_location(location)
    if store.is_local:
        yield path, {}
        return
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
    with NamedTemporaryFile(suffix=".pem", buffering=0) as roots_file:
        if any(name.startswith("tls_ca_") for name, _ in url.options):
            roots_file.write(cast(bytes, client_options["root_certificate"]))
            options["certificate_path"] = roots_file.name
        scheme = _SCHEMES.get(url.scheme, url.scheme)
        yield f"{scheme}://{path}", {name: str(value) for name, value in options.items()}


@contextmanager
def hide_overridden_variables(options: Mapping[str, str]) -> Iterator[None]:
    """deltalake adds the environment's settings to `options`, and these take priority or spoil its keys."""
    names = [variable for option, variable in _VARIABLES_BY_OPTION.items() if option in options]
    hidden = {name: os.environ.pop(name) for name in names if name in os.environ}
    try:
        yield
    finally:
        os.environ.update(hidden)
