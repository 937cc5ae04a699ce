"""The system's root certificates. SSL_CERT_FILE and SSL_CERT_DIR cannot replace them."""

import base64
import os
import re
import ssl
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

# Of Debian, Red Hat and SUSE. The OpenSSL paths of a conda or standalone Python need not lead to them.
_SYSTEM_BUNDLE_PATHS = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "/etc/ssl/ca-bundle.pem",
)
_PEM_CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----")
_TRUSTED_CERTIFICATE = re.compile(rb"-----BEGIN TRUSTED CERTIFICATE-----([^-]+)-----END")
# The DER tags of two lists of purposes in OpenSSL's X509_CERT_AUX, and serverAuth and anyExtendedKeyUsage.
_TRUSTED_TAG, _REJECTED_TAG = 0x30, 0xA0
_SERVER_PURPOSES = {bytes.fromhex("2b06010505070301"), bytes.fromhex("551d2500")}


def read_system_roots() -> list[bytes]:
    defaults = ssl.get_default_verify_paths()
    paths = list(map(Path, (*_SYSTEM_BUNDLE_PATHS, defaults.openssl_cafile)))
    paths += Path(defaults.openssl_capath).glob("*.[0-9]")
    return list(_split_bundle(b"".join(path.read_bytes() for path in paths if os.access(path, os.R_OK))))


@lru_cache(maxsize=1)
def _split_bundle(bundle: bytes) -> tuple[bytes, ...]:
    """Omit each invalid certificate of `bundle`, because the client would reject all roots with it."""
    context, roots = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), []
    certificates = _PEM_CERTIFICATE.findall(bundle)
    for text in _TRUSTED_CERTIFICATE.findall(bundle):
        with suppress(ValueError):
            (header, content), *settings = _iterate_der_values(base64.b64decode(text))
            if all(_is_trusted_for_servers(fields) for _, fields in settings):
                certificates.append(ssl.DER_cert_to_PEM_cert(header + content).strip().encode())
    for certificate in dict.fromkeys(certificates):
        with suppress(ssl.SSLError, UnicodeDecodeError):
            context.load_verify_locations(cadata=certificate.decode("ascii"))
            roots.append(certificate)
    return tuple(roots)


def _is_trusted_for_servers(settings: bytes) -> bool:
    has_purpose = {
        header[0]: any(purpose in _SERVER_PURPOSES for _, purpose in _iterate_der_values(content))
        for header, content in _iterate_der_values(settings)
        if header[0] in (_TRUSTED_TAG, _REJECTED_TAG)
    }
    return has_purpose.get(_TRUSTED_TAG, True) and not has_purpose.get(_REJECTED_TAG)


def _iterate_der_values(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Yield the header and the content of each value. Raises ValueError if `data` is truncated."""
    while data:
        _, length = data[:2]
        start = 2 + max(0, length - 128)
        end = start + (int.from_bytes(data[2:start]) if length > 128 else length)
        if end > len(data):
            raise ValueError("a DER value is truncated")
        yield data[:start], data[start:end]
        data = data[end:]
