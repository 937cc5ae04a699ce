"""Loads the reader of a source, whose library is an optional extra of the same name."""

import hashlib
import importlib
import os
import re
from functools import partial
from typing import Literal
from urllib.parse import parse_qsl

from egressgate.errors import InputError
from egressgate.releaser.importing.source import TableSource
from egressgate.releaser.stores.locations import is_url
from egressgate.transport.redaction import redact_url

_ADDRESS_OPTION_NAMES = (
    "endpoint_override",
    "blob_storage_authority",
    "host",
    "hostaddr",
    "port",
    "dbname",
    "user",
    "service",
    "options",
)
# Each variable applies unless the address has its option.
_POSTGRES_VARIABLES = {
    name: f"PG{name.upper()}" for name in ("host", "hostaddr", "port", "user", "service", "options")
} | {"dbname": "PGDATABASE"}
_POSTGRES_URI_PATTERN = re.compile(
    r"postgres(?:ql)?://(?:(?P<user>[^:@/]*)[^@/]*@)?"
    r"(?P<host>[^/?]*?)(?::(?P<port>\d*))?(?:/(?P<dbname>[^?]*))?(?:\?|$)"
)
# A setting in PostgreSQL's `options` that selects no rows.
_IGNORED_SETTING_PATTERN = re.compile(r"(?<!\S)(-c\s*|--)(\w+_timeout|application_name|work_mem)=\S*\s*")
_ENDPOINT_VARIABLES = "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"


def create_delta_source(uri: str) -> TableSource:
    return _create_source("delta", f"Delta Lake table {_describe_location(uri)}", uri)


def create_iceberg_source(table: str, catalog_name: str | None = None) -> TableSource:
    name = _describe_location(table) if "/" in table else table
    suffix = f" in catalog {catalog_name}" if catalog_name else ""
    source = _create_source("iceberg", f"Iceberg table {name}{suffix}", table, catalog_name)
    from egressgate.releaser.importing.iceberg import find_catalog_address  # The extra is installed.

    if (address := find_catalog_address(table, catalog_name)) is None:
        return source
    uri = address.pop("uri", "")
    options = sorted(item for item in parse_qsl(uri.partition("?")[2]) if item[0] in _ADDRESS_OPTION_NAMES)
    parts = redact_url(uri).rstrip("/"), options, sorted(address.items())
    return source._replace(catalog_sha256=hashlib.sha256(repr(parts).encode()).hexdigest())


def create_postgresql_source(uri: str, table: str) -> TableSource:
    suffix = f" in {redact_url(uri)}" if is_url(uri) else ""
    return _create_source("postgresql", f"PostgreSQL table {table}{suffix}", uri, table)


def _describe_location(location: str) -> str:
    return redact_url(location).rstrip("/") if is_url(location) else os.path.realpath(location)


def _hash_address(address: str) -> str:
    """Cover the options that select a server or its data, and a user name that is no access key."""
    match = re.fullmatch(r"(\w+)://(?:([^:@/]*)[^@/]*@)?[^?]*\??(.*)", address, re.DOTALL)
    scheme, user, query = match.groups("") if match else ("", "", "")
    options = sorted(item for item in parse_qsl(query) if item[0] in _ADDRESS_OPTION_NAMES)
    variables = _list_address_variables(scheme, address, {name for name, _ in options})
    options += [(name, os.environ[name]) for name in variables if os.getenv(name)]
    options = [
        (name, text)
        for name, value in options
        if (text := _IGNORED_SETTING_PATTERN.sub("", value).strip()) or name not in ("options", "PGOPTIONS")
    ]
    return hashlib.sha256(repr((user * (scheme != "s3"), options)).encode()).hexdigest()


def _list_address_variables(scheme: str, address: str, option_names: set[str]) -> list[str]:
    """Return the environment variables that can supply a part that `address` omits."""
    if scheme == "s3":
        return [] if "endpoint_override" in option_names else list(_ENDPOINT_VARIABLES)
    if not (match := _POSTGRES_URI_PATTERN.match(address)):
        return []
    stated_names = option_names | {name for name, value in match.groupdict().items() if value}
    return [variable for name, variable in _POSTGRES_VARIABLES.items() if name not in stated_names]


def _create_source(
    extra: Literal["delta", "iceberg", "postgresql"], name: str, address: str, *arguments: str | None
) -> TableSource:
    try:
        module = importlib.import_module(f"{__package__}.{extra}")
    except ImportError as error:
        raise InputError(
            f"this source needs the package {error.name}; run: pip install 'egressgate[{extra}]'"
        ) from None
    return TableSource(name, partial(module.open_snapshot, address, *arguments), _hash_address(address))
