"""Translates the URL of an object store, in pyarrow's syntax, into an obstore client.

The client takes whatever the URL does not state from the store's usual environment variables.
"""

import html
import os
import re
import sys
from collections.abc import Callable
from datetime import timedelta
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote, urlsplit

from obstore.store import AzureStore, GCSStore, MemoryStore, S3Store

from egressgate.transport import store_credentials as credentials
from egressgate.transport.system_roots import read_system_roots

Client = S3Store | GCSStore | AzureStore
_Options = dict[str, str]  # Of a URL's query. Each function removes those that it has used.
_ClientFactory = tuple[Callable[..., Client], str | None]  # A constructor, and its endpoint.

_REQUEST_TIMEOUT_SECONDS, _MIN_READ_TIMEOUT_SECONDS = 120, 15
_BACKOFF = {"init_backoff": timedelta(milliseconds=25), "max_backoff": timedelta(seconds=2), "base": 3}
_THREAD_COUNT_VARIABLE = "TOKIO_WORKER_THREADS"
_NO_TIMEOUT = timedelta(days=365)
# Any explicit proxy disables those of the environment. No host uses this one.
_NO_PROXY_OPTIONS = {"proxy_url": "http://127.0.0.1:0", "proxy_excludes": "*,0.0.0.0/0,::/0"}
_METADATA_HOSTS = "169.254.0.0/16,fd00:ec2::/32,metadata.google.internal"
_SIGNATURE_PARAMETER = re.compile(r"(?<=sig=)[^&\s]+")  # Of a SAS token, which can be from the environment.

_AZURE_HOST_SUFFIXES = (".blob.core.windows.net", ".dfs.core.windows.net")
_AZURE_CREDENTIAL_KINDS: dict[str, dict[str, Any]] = {
    "default": {},
    "anonymous": {"skip_signature": True},
    "cli": {"credential_type": "azure_cli"},
    "environment": {"credential_type": "client_secret"},
    "workload_identity": {"credential_type": "workload_identity"},
}
# They concern the creation of buckets, or the tuning of pyarrow's own clients.
_IGNORED_OPTIONS = frozenset(
    ("allow_bucket_creation", "allow_bucket_deletion", "allow_delayed_open", "smart_defaults")
) | {"location", "project_id", "dfs_storage_authority"}


class BucketUrl(NamedTuple):
    """The part of a URL that selects a client. All fields are percent-decoded."""

    scheme: str
    user: str  # For Azure, the account.
    password: str
    host: str  # Only for Azure, and empty for its public cloud.
    bucket: str
    options: tuple[tuple[str, str], ...]

    def redact_secrets(self, message: str) -> str:
        """A server's error can quote the user information or the query of the request."""
        message = _SIGNATURE_PARAMETER.sub("***", _decode_escapes(message))
        secrets = filter(None, (self.user, self.password, *(value for _, value in self.options)))
        for secret in sorted(map(_decode_escapes, secrets), key=len, reverse=True):
            message = re.sub(rf"(?<!\w){re.escape(secret)}(?!\w)", "***", message)
        return message


class Clients(NamedTuple):
    """The clients of one bucket. They differ in their timeouts."""

    listings: Client
    reads: Client  # Fails only if no byte arrives.
    uploads: Client  # Has no timeout of its own.
    get_probe_client: Callable[[], Client]  # For listings, without retries.
    upload_timeout_seconds: float  # For an empty object.


def _decode_escapes(text: str) -> str:
    """A gateway can quote a request in HTML, or as a parameter of another URL."""
    return unquote(unquote(html.unescape(text)))


def parse_url(text: str) -> tuple[BucketUrl, str]:
    """Return the bucket and the path, BUCKET/KEY. Raise ValueError with a message that quotes no secret."""
    try:
        url = urlsplit(text)
    except ValueError:
        raise ValueError("the URL is malformed") from None
    if url.scheme not in _BUILDERS:
        raise ValueError("the scheme must be s3, gs, abfs or file")
    user, host = unquote(url.username or ""), url.netloc.rpartition("@")[2]
    bucket, authority = host, ""
    if url.scheme.startswith("abfs"):
        if host.endswith(_AZURE_HOST_SUFFIXES):
            bucket, user = user, host.partition(".")[0]
        elif "." in host or ":" in host:
            bucket, authority = "", host
    if not host or not (path := f"{bucket}{unquote(url.path)}".strip("/")):
        raise ValueError("the URL names no bucket")
    pairs = (item.partition("=") for item in url.query.split("&") if item)
    options = tuple((unquote(name), unquote(value)) for name, _, value in pairs)
    password = unquote(url.password or "")
    return BucketUrl(url.scheme, user, password, authority, path.partition("/")[0], options), path


def start_client_threads() -> int:
    """Return the process in which they run. Their number can only be set through the environment.

    The default is one for each core. Each keeps the peak size of its own malloc arena, which took 135 MiB
    more on 32 cores, with no gain in speed (journal/object-store.md).
    """
    is_preset = _THREAD_COUNT_VARIABLE in os.environ
    os.environ.setdefault(_THREAD_COUNT_VARIABLE, "2")
    MemoryStore().list().collect()
    if not is_preset:
        del os.environ[_THREAD_COUNT_VARIABLE]
    return os.getpid()


def build_clients(url: BucketUrl, *, signs_payloads: bool = True) -> Clients:
    options = {name: value for name, value in url.options if name not in _IGNORED_OPTIONS}
    common_options = _take_connection_options(options)
    if not re.fullmatch(r"\d{1,6}(\.\d+)?", retry_text := options.pop("retry_limit_seconds", "30")):
        raise ValueError("retry_limit_seconds must be a number below 1000000")
    retry_seconds = float(retry_text)
    retry_config = {"backoff": _BACKOFF, "retry_timeout": timedelta(seconds=retry_seconds)}
    constructor, endpoint = _BUILDERS[url.scheme](url, options)
    if url.scheme == "s3" and not signs_payloads:
        constructor = partial(constructor, unsigned_payload=True)
    common_options |= {"allow_http": (endpoint or "").startswith("http://"), "timeout": _NO_TIMEOUT}

    def build_client(max_retry_count: int = sys.maxsize, **client_options: object) -> Client:
        return constructor(
            client_options=common_options | client_options,
            retry_config=retry_config | {"max_retries": max_retry_count},
        )

    # Without this header, Google decompresses an object that has Content-Encoding: gzip.
    headers = {"Accept-Encoding": "gzip"} if _BUILDERS[url.scheme] is _build_google_client else {}
    read_timeout = timedelta(seconds=max(_MIN_READ_TIMEOUT_SECONDS, retry_seconds / 2))
    return Clients(
        listings=build_client(timeout=timedelta(seconds=_REQUEST_TIMEOUT_SECONDS)),
        reads=build_client(read_timeout=read_timeout, default_headers=headers),
        uploads=build_client(),
        get_probe_client=cache(partial(build_client, max_retry_count=0)),
        upload_timeout_seconds=retry_seconds + _REQUEST_TIMEOUT_SECONDS,
    )


def _build_s3_client(url: BucketUrl, options: _Options) -> _ClientFactory:
    endpoint = _take_endpoint(options, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
    region = options.pop("region", None)
    _check_unknown_options(options)
    config: dict[str, Any] = {"disable_bulk_delete": True}
    if endpoint:
        config["aws_endpoint_url_s3"] = endpoint
    elif not region:
        from pyarrow.fs import resolve_s3_region

        region = resolve_s3_region(url.bucket)
    if region:
        config["region"] = region
    # An egress policy can name the host of one bucket. A certificate does not cover a name with a dot.
    config["virtual_hosted_style_request"] = not endpoint and "." not in url.bucket
    config |= credentials.choose_aws_credentials(url.user, url.password)
    return partial(S3Store, url.bucket, **config), endpoint


def _build_google_client(url: BucketUrl, options: _Options) -> _ClientFactory:
    if url.password or url.user not in ("", "anonymous"):
        raise ValueError('the only user information that a gs:// URL accepts is "anonymous"')
    endpoint = _take_endpoint(options, "CLOUD_STORAGE_EMULATOR_ENDPOINT")
    _check_unknown_options(options)
    config = credentials.choose_google_credentials(is_anonymous=bool(url.user))
    if endpoint:
        config["base_url"] = endpoint
    return partial(GCSStore, url.bucket, **config), endpoint


def _build_azure_client(url: BucketUrl, options: _Options) -> _ClientFactory:
    if not url.user:
        raise ValueError("the URL names no storage account")
    scheme = "https" if _take_flag(options, "enable_tls") else "http"
    authority = options.pop("blob_storage_authority", url.host or _AZURE_HOST_SUFFIXES[0])
    endpoint = (
        f"{scheme}://{url.user}{authority}" if authority[:1] == "." else f"{scheme}://{authority}/{url.user}"
    )
    if (kind := options.pop("credential_kind", "default")) not in _AZURE_CREDENTIAL_KINDS:
        raise ValueError(f"credential_kind must be one of {', '.join(_AZURE_CREDENTIAL_KINDS)}")
    names = options.keys() & {"tenant_id", "client_id", "client_secret"}
    config = _AZURE_CREDENTIAL_KINDS[kind] | {name: options.pop(name) for name in names}
    if names:
        config["credential_type"] = "managed_identity" if names == {"client_id"} else "client_secret"
    elif url.password:
        config |= {"credential_type": "access_key", "account_key": url.password}
    elif "sig" in options:
        token = "&".join(f"{name}={quote(options.pop(name), safe='')}" for name in list(options))
        config |= {"credential_type": "sas_token", "sas_key": token}
    _check_unknown_options(options)
    config = config or credentials.choose_azure_credentials()
    return partial(AzureStore, url.bucket, account_name=url.user, endpoint=endpoint, **config), endpoint


def _take_endpoint(options: _Options, *variable_names: str) -> str | None:
    scheme = options.pop("scheme", "https")
    candidates = (options.pop("endpoint_override", None), *map(os.environ.get, variable_names))
    endpoint = next(filter(None, candidates), None)
    return endpoint if endpoint is None or "://" in endpoint else f"{scheme}://{endpoint}"


def _take_flag(options: _Options, name: str) -> bool:
    if (value := options.pop(name, "true").lower()) not in ("true", "1", "false", "0"):
        raise ValueError(f"{name} must be true or false")
    return value in ("true", "1")


def _take_connection_options(options: _Options) -> dict[str, Any]:
    """Name every root and proxy, because the client's defaults obey SSL_CERT_FILE and HTTPS_PROXY."""
    roots = read_system_roots()
    if name := options.pop("tls_ca_file_path", ""):
        roots.append(Path(name).read_bytes())
    if directory := options.pop("tls_ca_dir_path", ""):
        roots += (path.read_bytes() for path in Path(directory).iterdir() if path.is_file())
    proxy_url = options.pop("proxy_url", "")
    return {
        "allow_invalid_certificates": not _take_flag(options, "tls_verify_certificates"),
        "disable_system_certificates": True,
        **({"root_certificate": b"\n".join(roots)} if roots else {}),
        **({"proxy_url": proxy_url, "proxy_excludes": _METADATA_HOSTS} if proxy_url else _NO_PROXY_OPTIONS),
    }


def _check_unknown_options(options: _Options) -> None:
    if options:
        raise ValueError(
            "the query has an option that is unknown for this store; docs/outcome-files.md lists them"
        )


_BUILDERS: dict[str, Callable[[BucketUrl, _Options], _ClientFactory]] = {
    "s3": _build_s3_client,
    **dict.fromkeys(("gs", "gcs"), _build_google_client),
    **dict.fromkeys(("abfs", "abfss"), _build_azure_client),
}
