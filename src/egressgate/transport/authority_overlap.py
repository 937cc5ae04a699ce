"""The succession of a certificate authority, during which clients may trust the old one or the new one.

The successor has the same subject, so its cross-certificate is self-issued, and the old authority's path
length of 0 admits it (RFC 5280, section 4.2.1.9).
"""

import contextlib
import re
from collections.abc import Collection

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from egressgate.transport.certificates import Authority, create_authority

_CERTIFICATE_PATTERN = re.compile(rb"(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\s*")


def create_successor(authority: Authority, name: str) -> Authority:
    """Return a new authority whose certificates also verify under `authority`, and under its predecessors."""
    successor = create_authority(name)
    certificate = successor.certificate
    builder = x509.CertificateBuilder(
        issuer_name=authority.certificate.subject,
        subject_name=certificate.subject,
        public_key=successor.key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=certificate.not_valid_before_utc,
        not_valid_after=certificate.not_valid_after_utc,
        extensions=list(certificate.extensions),
    )
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key())
    cross_certificate = builder.add_extension(key_identifier, critical=False).sign(
        authority.key, hashes.SHA256()
    )
    pem = cross_certificate.public_bytes(serialization.Encoding.PEM)
    return Authority(certificate, successor.key, pem + authority.cross_certificates)


def is_predecessor(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    return certificate.subject == authority.subject and certificate.public_key() != authority.public_key()


def add_successor(trusted_pem: bytes, authority: x509.Certificate) -> bytes:
    """Append `authority` to a list of trusted certificates, if that has a predecessor and lacks it."""
    certificates = list(filter(None, map(_parse_block, _CERTIFICATE_PATTERN.findall(trusted_pem))))
    if authority in certificates or not any(is_predecessor(each, authority) for each in certificates):
        return trusted_pem
    return trusted_pem.rstrip() + b"\n" + authority.public_bytes(serialization.Encoding.PEM)


def replace_predecessors(
    trusted_pem: bytes, authority: x509.Certificate, kept_certificates: Collection[x509.Certificate] = ()
) -> bytes:
    def filter_block(match: re.Match[bytes]) -> bytes:
        certificate = _parse_block(match[0])
        is_kept = (
            certificate is None
            or certificate in kept_certificates
            or not is_predecessor(certificate, authority)
        )
        return match[0] if is_kept else b""

    return _CERTIFICATE_PATTERN.sub(filter_block, add_successor(trusted_pem, authority))


def _parse_block(pem: bytes) -> x509.Certificate | None:
    """OpenSSL accepts some public roots that this parser refuses."""
    with contextlib.suppress(ValueError):
        return x509.load_pem_x509_certificate(pem)
    return None
