"""Translates the URL of an object store, in pyarrow's syntax, into an obstore client.

The client takes whatever the URL does not state from the store's usual environment variables.
"""

import os
import re
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote, urlsplit

from obstore.store import AzureStore, GCSStore, S3Store

from egressgate.releaser.sources import credentials

Client = S3Store | GCSStore | AzureStore
_Options = dict[str, str]  # Of a URL's query. Each function removes those that it has used.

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
        for secret in filter(None, (self.user, self.password, *(value for _, value in self.options))):
            message = re.sub(rf"(?<!\w){re.escape(secret)}(?!\w)", "***", message)
        return message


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


def build_client(url: BucketUrl) -> Client:
    return _BUILDERS[url.scheme](
        url, {name: value for name, value in url.options if name not in _IGNORED_OPTIONS}
    )


def _build_s3_client(url: BucketUrl, options: _Options) -> Client:
    endpoint = _take_endpoint(options, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
    region = options.pop("region", None)
    config: dict[str, Any] = _take_common_settings(options, endpoint) | {"disable_bulk_delete": True}
    if endpoint:
        config["aws_endpoint_url_s3"] = endpoint
    elif not region:
        from pyarrow.fs import resolve_s3_region

        region = resolve_s3_region(url.bucket)
    if region:
        config["region"] = region
    # An egress policy can name the host of one bucket. A certificate does not cover a name with a dot.
    config["virtual_hosted_style_request"] = not endpoint and "." not in url.bucket
    return S3Store(url.bucket, **config, **credentials.choose_aws_credentials(url.user, url.password))


def _build_google_client(url: BucketUrl, options: _Options) -> Client:
    if url.password or url.user not in ("", "anonymous"):
        raise ValueError('the only user information that a gs:// URL accepts is "anonymous"')
    endpoint = _take_endpoint(options, "CLOUD_STORAGE_EMULATOR_ENDPOINT")
    config: dict[str, Any] = _take_common_settings(options, endpoint) | (
        {"base_url": endpoint} if endpoint else {}
    )
    return GCSStore(
        url.bucket, **config, **credentials.choose_google_credentials(is_anonymous=bool(url.user))
    )


def _build_azure_client(url: BucketUrl, options: _Options) -> Client:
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
    config = (config or credentials.choose_azure_credentials()) | _take_common_settings(options, endpoint)
    return AzureStore(url.bucket, account_name=url.user, endpoint=endpoint, **config)


def _take_endpoint(options: _Options, *variable_names: str) -> str | None:
    scheme = options.pop("scheme", "https")
    candidates = (options.pop("endpoint_override", None), *map(os.environ.get, variable_names))
    endpoint = next(filter(None, candidates), None)
    return endpoint if endpoint is None or "://" in endpoint else f"{scheme}://{endpoint}"


def _take_flag(options: _Options, name: str) -> bool:
    if (value := options.pop(name, "true").lower()) not in ("true", "1", "false", "0"):
        raise ValueError(f"{name} must be true or false")
    return value in ("true", "1")


def _take_common_settings(options: _Options, endpoint: str | None) -> dict[str, Any]:
    """Call this last: it refuses the options that are left."""
    client_options: dict[str, Any] = {
        "allow_http": endpoint is not None and endpoint.startswith("http://"),
        "allow_invalid_certificates": not _take_flag(options, "tls_verify_certificates"),
        "timeout": timedelta(minutes=2),
    }
    paths = [Path(name)] if (name := options.pop("tls_ca_file_path", "")) else []
    if directory := options.pop("tls_ca_dir_path", ""):
        paths += filter(Path.is_file, Path(directory).iterdir())
    if paths:
        client_options["root_certificate"] = b"\n".join(path.read_bytes() for path in paths)
    if not re.fullmatch(r"\d{1,6}(\.\d+)?", retry_seconds := options.pop("retry_limit_seconds", "30")):
        raise ValueError("retry_limit_seconds must be a number below 1000000")
    if options:
        raise ValueError(
            "the query has an option that is unknown for this store; docs/outcome-files.md lists them"
        )
    backoff = {"init_backoff": timedelta(milliseconds=25), "max_backoff": timedelta(seconds=2), "base": 3}
    retry_timeout = timedelta(seconds=float(retry_seconds))
    retry_config = {"backoff": backoff, "max_retries": 15, "retry_timeout": retry_timeout}
    return {"client_options": client_options, "retry_config": retry_config}


_BUILDERS: dict[str, Callable[[BucketUrl, _Options], Client]] = {
    "s3": _build_s3_client,
    **dict.fromkeys(("gs", "gcs"), _build_google_client),
    **dict.fromkeys(("abfs", "abfss"), _build_azure_client),
}
