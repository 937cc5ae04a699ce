"""TLS 1.3 contexts. They are built from configuration alone, never from environment variables."""

import asyncio
import ssl
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self

from egressgate.errors import InputError
from egressgate.storage.files import MAX_SETTINGS_FILE_SIZE_BYTES
from egressgate.transport.config import KeyExchangeGroup, OutboundConfig, TlsConfig
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.refusal_log import handshake_refusals
from egressgate.transport.system_roots import read_system_roots

# Replaced contexts that trust an authority which a reload has removed. Their connections keep them alive.
_distrusted_contexts: weakref.WeakSet[ssl.SSLContext] = weakref.WeakSet()


class ReloadableContext(ssl.SSLContext):
    """A context whose files can be read again. See `is_distrusted` for its earlier connections.

    Event loops use a context only through `wrap_bio`, which this class forwards to the latest context that
    loaded completely. Loading into a live context would leave it broken after a mismatched key.
    """

    def __new__(cls, create_context: Callable[[], ssl.SSLContext]) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, create_context: Callable[[], ssl.SSLContext]) -> None:
        self._create_context = create_context
        self._context = create_context()
        self._added_authority: bytes | None = None
        self._former_contexts: weakref.WeakSet[ssl.SSLContext] = weakref.WeakSet()
        self.on_authority_removed: Callable[[], None] = lambda: None

    def reload_files(self) -> None:
        """Raises `InputError`, and keeps the previous context, if a file is invalid."""
        self._load_context(self._added_authority)

    def set_added_authority(self, certificate: bytes) -> None:
        """Trust the DER `certificate` beside the files' authorities, in place of that of an earlier call."""
        if certificate != self._added_authority:
            self._load_context(certificate)

    def _load_context(self, added_authority: bytes | None) -> None:
        context = self._create_context()
        if added_authority is not None:
            with suppress(ssl.SSLError):  # A malformed certificate certifies no server.
                context.load_verify_locations(cadata=added_authority)
        self._former_contexts.add(former := self._context)
        self._context, self._added_authority = context, added_authority
        if _may_lack_authority(context, former):
            _distrusted_contexts.update(self._former_contexts)
            self.on_authority_removed()

    def list_authorities(self) -> list[bytes]:
        return self._context.get_ca_certs(binary_form=True)

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        return self._context.wrap_bio(*args, **kwargs)


def _may_lack_authority(context: ssl.SSLContext, former: ssl.SSLContext) -> bool:
    """`get_ca_certs` omits a trust anchor that is no CA certificate, so that one counts as removed."""
    kept = set(former.get_ca_certs(binary_form=True)) & set(context.get_ca_certs(binary_form=True))
    return len(kept) < former.cert_store_stats()["x509"]


def is_distrusted(transport: asyncio.BaseTransport) -> bool:
    """Return whether an authority was removed since the connection began, even before its handshake."""
    tls: ssl.SSLObject | None = transport.get_extra_info("ssl_object")
    return tls is not None and tls.context in _distrusted_contexts


class _ServerConnection(ssl.SSLObject):
    """Event loops close a connection whose handshake fails, and tell the server nothing."""

    def do_handshake(self) -> None:
        try:
            super().do_handshake()
        except ssl.SSLCertVerificationError as error:
            handshake_refusals.record_refusal(error.verify_message)
            raise
        except ssl.SSLError as error:
            if getattr(error, "reason", None) == "PEER_DID_NOT_RETURN_A_CERTIFICATE":
                handshake_refusals.record_refusal("the client has no certificate")
            raise


def create_server_context(config: TlsConfig, *, require_client_certificate: bool) -> ssl.SSLContext:
    context = _create_mutual_context(ssl.PROTOCOL_TLS_SERVER, config)
    context.verify_mode = ssl.CERT_REQUIRED if require_client_certificate else ssl.CERT_OPTIONAL
    context.sslobject_class = _ServerConnection
    context.num_tickets = 0  # Clients keep connections open instead of resuming (journal/transport.md).
    return context


def create_client_context(config: TlsConfig, *, check_hostname: bool = True) -> ssl.SSLContext:
    """Create a mutual TLS client. Without `check_hostname`, the caller must check the server's identity."""
    context = _create_mutual_context(ssl.PROTOCOL_TLS_CLIENT, config)
    context.check_hostname = check_hostname
    _set_key_exchange_group(context, config.key_exchange_group)
    return context


def create_outbound_context(config: OutboundConfig) -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    _set_key_exchange_group(context, config.key_exchange_group)
    if config.ca_file is not None:
        with _report_load_error(ca_file=config.ca_file):
            context.load_verify_locations(config.ca_file)
    else:
        # Only OpenSSL's own loader reads a root with trust settings, a TRUSTED CERTIFICATE.
        paths = ssl.get_default_verify_paths()
        context.load_verify_locations(capath=paths.openssl_capath)
        with suppress(OSError):
            context.load_verify_locations(paths.openssl_cafile)
        for certificate in read_system_roots():
            context.load_verify_locations(cadata=certificate.decode("ascii"))
    return context


def get_peer_identity(transport: asyncio.BaseTransport) -> PeerIdentity | None:
    """Return the identity in the verified certificate of the other end, if it has one."""
    return parse_peer_certificate(transport.get_extra_info("peercert"))


def parse_peer_certificate(certificate: dict[str, Any] | None) -> PeerIdentity | None:
    """`certificate` is from `getpeercert`."""
    if not certificate:
        return None
    return parse_identity(attribute for component in certificate["subject"] for attribute in component)


def parse_identity(subject: Iterable[tuple[str, str]]) -> PeerIdentity | None:
    """Return the identity in the attributes of a subject, or None if one is missing or repeated."""
    attributes = list(subject)
    roles, names, serials = (
        [value for key, value in attributes if key == expected_key]
        for expected_key in ("organizationalUnitName", "commonName", "serialNumber")
    )
    if not len(roles) == len(names) == len(serials) == 1 or not serials[0].isdecimal():
        return None
    return PeerIdentity(roles[0], names[0], int(serials[0]))


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    # Each certificate in `ca_file` is a trust anchor, so a dedicated intermediate needs no root beside it.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


def get_staged_file(config: TlsConfig) -> Path:
    """Return the file that holds a new certificate while its key replaces the old one."""
    return config.certificate_file.with_name(f"{config.certificate_file.name}.next")


def _create_mutual_context(protocol: int, config: TlsConfig) -> ssl.SSLContext:
    context = _create_context(protocol)
    with _report_load_error(ca_file=config.ca_file):
        context.load_verify_locations(config.ca_file)
    # If both match the key, `certificate_file` is the staged certificate or a renewal of it.
    staged_file = get_staged_file(config)
    for certificate_file in (config.certificate_file, staged_file):
        with suppress(OSError):
            if staged_file.is_file():
                context.load_cert_chain(certificate_file, config.key_file, password="")
                return context
    try:
        with _report_load_error(certificate_file=config.certificate_file, key_file=config.key_file):
            # An empty password makes an encrypted key an error instead of a terminal prompt.
            context.load_cert_chain(config.certificate_file, config.key_file, password="")
    except InputError as error:
        if key_file := _find_matching_key(config.certificate_file):
            raise InputError(
                f"{error}; copy {key_file}, which matches the certificate, to key_file {config.key_file}"
            ) from error
        raise
    return context


def _find_matching_key(certificate_file: Path) -> Path | None:
    """A reissue that cannot replace a mounted `key_file` writes the new key beside `certificate_file`."""
    key_file = certificate_file.with_name("key.pem")
    with suppress(InputError), _report_load_error(certificate_file=certificate_file, key_file=key_file):
        _create_context(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(certificate_file, key_file, password="")
        return key_file
    return None


def _set_key_exchange_group(context: ssl.SSLContext, group: KeyExchangeGroup) -> None:
    if group != "system":
        context.set_ecdh_curve(group)


@contextmanager
def _report_load_error(**paths: Path) -> Iterator[None]:
    """`paths` are the files that the block loads, by configuration key. OpenSSL would read any size."""
    description = " with ".join(f"{key} {path}" for key, path in paths.items())
    try:
        for key, path in paths.items():
            if path.stat().st_size > MAX_SETTINGS_FILE_SIZE_BYTES:
                raise InputError(
                    f"{key} {path} is larger than the limit of {MAX_SETTINGS_FILE_SIZE_BYTES} bytes"
                )
        yield
    except OSError as error:
        raise InputError(f"cannot load {description}: {error.strerror}") from error
