"""Gives pyiceberg an S3 client with all of a URL's settings. Its own properties have no CA file."""

from pyarrow.fs import FileSystem, S3FileSystem
from pyiceberg.io import PY_IO_IMPL
from pyiceberg.io.pyarrow import PyArrowFileIO

from egressgate.errors import InputError

_PROPERTY_PREFIX = "egressgate."
_ARGUMENTS_BY_STORE_OPTION = {
    "access_key_id": "access_key",
    "secret_access_key": "secret_key",
    "token": "session_token",
    "region": "region",
    "skip_signature": "anonymous",
    "endpoint_url": "endpoint_override",
    "proxy_url": "proxy_options",
    "certificate_path": "tls_ca_file_path",
}


class UrlFileIO(PyArrowFileIO):
    def _initialize_s3_fs(self, netloc: str | None) -> FileSystem:
        arguments = {
            argument: self.properties[_PROPERTY_PREFIX + option]
            for option, argument in _ARGUMENTS_BY_STORE_OPTION.items()
            if _PROPERTY_PREFIX + option in self.properties
        }
        is_anonymous = arguments.pop("anonymous", "").lower() == "true"
        return S3FileSystem(anonymous=is_anonymous, **arguments)


def build_io_properties(store_options: dict[str, str]) -> dict[str, str]:
    """`store_options` are those of an s3:// URL, or none for a local path."""
    if store_options.get("allow_invalid_certificates", "").lower() == "true":
        raise InputError("--iceberg cannot disable tls_verify_certificates; pass tls_ca_file_path instead")
    properties = {_PROPERTY_PREFIX + name: value for name, value in store_options.items()}
    if "*" in store_options.get("proxy_excludes", "").split(","):  # The URL names no proxy.
        del properties[f"{_PROPERTY_PREFIX}proxy_url"]
    return properties | {PY_IO_IMPL: f"{__name__}.{UrlFileIO.__name__}"} if properties else {}
