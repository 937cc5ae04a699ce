"""The system's root certificates. SSL_CERT_FILE and SSL_CERT_DIR cannot replace them."""

import os
import re
import ssl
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


def read_system_roots() -> list[bytes]:
    defaults = ssl.get_default_verify_paths()
    paths = list(map(Path, (*_SYSTEM_BUNDLE_PATHS, defaults.openssl_cafile)))
    paths += Path(defaults.openssl_capath).glob("*.[0-9]")
    return list(_split_bundle(b"".join(path.read_bytes() for path in paths if os.access(path, os.R_OK))))


@lru_cache(maxsize=1)
def _split_bundle(bundle: bytes) -> tuple[bytes, ...]:
    """Omit each invalid certificate of `bundle`, because the client would reject all roots with it."""
    context, roots = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), []
    for certificate in dict.fromkeys(_PEM_CERTIFICATE.findall(bundle)):
        with suppress(ssl.SSLError, UnicodeDecodeError):
            context.load_verify_locations(cadata=certificate.decode("ascii"))
            roots.append(certificate)
    return tuple(roots)
