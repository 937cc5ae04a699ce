"""TOML configuration files, and the settings that all servers share."""

import datetime
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec
import tomli_w

from egressgate.errors import FormatError, InputError
from egressgate.privacy.bounded_toml import parse_toml
from egressgate.storage.files import read_bounded_text, write_file
from egressgate.tlog.keys import SigningKey, parse_signing_key
from egressgate.transport.redaction import URL_PREFIX

ConfigType = TypeVar("ConfigType", bound=msgspec.Struct)

GROUP_SIZES = (3, 5)

WorkerCount = Annotated[int, msgspec.Meta(ge=1, le=64)]
DEFAULT_EXCLUSION_TIMEOUT_SECONDS = 300.0  # Longer than a reboot, which then changes no membership.

_TOML_TIME_TYPES = (datetime.datetime, datetime.date, datetime.time)

# The group that a client offers; servers accept any group that the host permits. Every TLS 1.3 implementation
# supports P-256. "system" selects OpenSSL's configured list, which is post-quantum from OpenSSL 3.5, but a
# handshake costs about four times the CPU on a host that lists P-384 first (journal/transport.md).
KeyExchangeGroup = Literal["prime256v1", "secp384r1", "X25519", "system"]


class Config(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base of every configuration table. A misspelt key is an error, never a silent default."""


class TlsConfig(Config, frozen=True, kw_only=True):
    """A certificate and its key, and the authority that issued the certificates of the organisation."""

    ca_file: Path
    certificate_file: Path
    key_file: Path
    key_exchange_group: KeyExchangeGroup = "prime256v1"


class OutboundConfig(Config, frozen=True, kw_only=True):
    """HTTPS connections that leave the organisation."""

    ca_file: Path | None = None  # None selects the system's root certificates.
    proxy_url: str | None = None
    direct_hosts: tuple[str, ...] = ()  # Host names that bypass the proxy, such as the site's own witness.
    key_exchange_group: KeyExchangeGroup = "prime256v1"

    def __post_init__(self) -> None:
        if self.proxy_url is not None:
            with suppress(ValueError):  # Its text can quote the password.
                url = urlsplit(self.proxy_url)
                if url.scheme in ("http", "https") and url.hostname and url.port != 0:
                    return
            raise ValueError(
                "proxy_url must have the form http://HOST:PORT or https://HOST:PORT, "
                "with any password percent-encoded"
            )

    def select_proxy(self, host: str) -> str | None:
        """Return the URL of the proxy through which the lowercase `host` is reached, if there is one."""
        return None if host in map(str.lower, self.direct_hosts) else self.proxy_url


class NodeConfig(Config, frozen=True, kw_only=True):
    """Settings of every server."""

    name: str
    listen: str
    data_directory: Path
    runtime_directory: Path
    tls: TlsConfig
    outbound: OutboundConfig = OutboundConfig()
    metrics_listen: str | None = None

    def __post_init__(self) -> None:
        parse_address(self.listen)
        if self.metrics_listen is not None:
            parse_address(self.metrics_listen)
        if self.runtime_directory.is_relative_to(self.data_directory):
            raise ValueError("runtime_directory must be outside data_directory, which backups restore")


class ReplicaConfig(NodeConfig, frozen=True, kw_only=True):
    """Settings of one member of a replica group. `member_id` is its index in each list."""

    member_id: int
    peer_listen: str
    peer_addresses: list[str]
    peer_names: list[str]
    # The lowest certificate serial of each member, from `node move --disk-destroyed`. A roster can raise it.
    peer_serials: list[int] | None = None
    # The silence after which this member's group excludes another member.
    exclusion_timeout_seconds: Annotated[float, msgspec.Meta(ge=1, le=1e9)] = (
        DEFAULT_EXCLUSION_TIMEOUT_SECONDS
    )

    def __post_init__(self) -> None:
        super().__post_init__()
        member_count = len(self.peer_addresses)
        if member_count not in GROUP_SIZES:
            raise ValueError(f"peer_addresses must have 3 or 5 entries, not {member_count}")
        if len(self.peer_names) != member_count or len(set(self.peer_names)) != member_count:
            raise ValueError(f"peer_names must have {member_count} distinct entries, one per peer address")
        if self.peer_serials is not None and len(self.peer_serials) != member_count:
            raise ValueError(f"peer_serials must have {member_count} entries, one per peer address")
        if not 0 <= self.member_id < member_count:
            raise ValueError(f"member_id must be between 0 and {member_count - 1}, not {self.member_id}")
        for address in (self.peer_listen, *self.peer_addresses):
            parse_address(address)


def parse_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[ipv6]:port`. Raises `ValueError`, which `load_config` reports with the file."""
    url = urlsplit(f"//{address}")
    if not url.hostname or url.port is None or url.netloc != address:
        raise ValueError(f"address {address!r} must have the form HOST:PORT")
    return url.hostname, url.port


def load_config(path: Path, struct_type: type[ConfigType]) -> ConfigType:
    """Parse the TOML file `path`. Relative `Path` values are resolved against the file's directory."""
    directory = path.parent.resolve()

    def decode_path(field_type: type, value: Any) -> Path:
        if field_type is not Path or not isinstance(value, str):
            raise TypeError(f"Expected a path string, got `{type(value).__name__}`")
        if "\0" in value:
            raise ValueError("Expected a path without a NUL character")
        if URL_PREFIX.match(value):  # The message omits it, because it may hold a password.
            raise ValueError(
                "Expected a local path, not a URL; only `uri` and `payload_uri` take an object store"
            )
        return Path(os.path.normpath(directory / value))

    try:
        table = parse_toml(read_bounded_text(path, "configuration file"))
        return msgspec.convert(
            table, struct_type, builtin_types=_TOML_TIME_TYPES, str_keys=True, dec_hook=decode_path
        )
    except ValueError as error:
        # The type's name says which file is expected: ModelLogConfig becomes "model log".
        kind = " ".join(re.findall("[A-Z][a-z]*", struct_type.__name__.removesuffix("Config"))).lower()
        raise InputError(f"invalid configuration file {path} (expected {kind} settings): {error}") from error


def write_config(path: Path, config: msgspec.Struct, *, is_secret: bool = True) -> None:
    """Write `config` as TOML. Paths in the same top-level directory as `path` are written relative to it.

    `is_secret` is the default because a proxy URL can hold a password.
    """
    directory = path.parent.resolve()

    def encode_path(value: Path) -> str:
        target = value.parent.resolve() / value.name
        return os.path.relpath(target, directory) if target.parts[:2] == directory.parts[:2] else str(target)

    table = _remove_null_values(msgspec.to_builtins(config, enc_hook=encode_path, str_keys=True))
    if isinstance(config, NodeConfig) and not config.runtime_directory.resolve().is_relative_to(directory):
        # It belongs to the machine, and does not move with the node's directory.
        table["runtime_directory"] = str(config.runtime_directory.absolute())
    if table.get("exclusion_timeout_seconds") == DEFAULT_EXCLUSION_TIMEOUT_SECONDS:
        del table["exclusion_timeout_seconds"]  # A replica of 0.6.0 refuses the key.
    write_file(path, tomli_w.dumps(table).encode(), is_secret=is_secret)


def _remove_null_values(value: Any) -> Any:
    """TOML has no null, so an optional field that is None is written by omission."""
    if isinstance(value, dict):
        return {key: _remove_null_values(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_null_values(item) for item in value]
    return value


def load_signing_key(path: Path) -> SigningKey:
    try:
        return parse_signing_key(read_bounded_text(path, "signing key"))
    except (FormatError, UnicodeDecodeError):
        raise InputError(f"{path} does not contain a signing key") from None


def load_signing_keys(directory: Path) -> list[SigningKey]:
    """Return the key of every `*.key` file in `directory`, in file name order."""
    keys = [load_signing_key(path) for path in sorted(directory.glob("*.key"))]
    if not keys:
        raise InputError(f"no *.key file was found in {directory}")
    return keys
