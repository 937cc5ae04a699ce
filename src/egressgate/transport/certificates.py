"""An organisation's certificate authority, and the identities in the certificates that it issues.

A certificate's subject holds a `PeerIdentity`: OU is the role, CN the name and serialNumber the serial. Keys
are ECDSA P-256, which costs the same handshake CPU as Ed25519 and is accepted by every proxy.
"""

import contextlib
import ipaddress
import os
import re
import stat
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from egressgate.errors import AuthorizationError, InputError
from egressgate.storage.files import open_output_file, read_bounded_file, read_optional_file, write_file
from egressgate.transport.config import TlsConfig
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.tls import get_staged_file, parse_identity

AUTHORITY_VALIDITY_DAYS = 3650
CERTIFICATE_VALIDITY_DAYS = 365
MAX_CLOCK_SKEW = timedelta(days=1)
ROLES = (
    "gate",
    "releaser",
    "auditor",
    "owner",
    "accumulator",
    "trainer",
    "shard",
    "model-log",
    "witness",
    "operator",
    "balancer",
    "ingest-node",
)

AUTHORITY_CERTIFICATE_FILE_NAME = "ca.pem"
AUTHORITY_KEY_FILE_NAME = "ca-key.pem"
CROSS_CERTIFICATES_FILE_NAME = "cross-certificates.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"

_SUBJECT_ATTRIBUTES = {
    NameOID.ORGANIZATIONAL_UNIT_NAME: "organizationalUnitName",
    NameOID.COMMON_NAME: "commonName",
    NameOID.SERIAL_NUMBER: "serialNumber",
}


@dataclass(frozen=True, slots=True)
class Authority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    cross_certificates: bytes = b""  # PEM. During an overlap, they link it to its predecessors.

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)


def create_authority(name: str) -> Authority:
    key = ec.generate_private_key(ec.SECP256R1())
    # An organisation name, unlike a common name, has no length limit in the library.
    subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, name)])
    builder = _create_builder(subject, key.public_key(), AUTHORITY_VALIDITY_DAYS, is_authority=True)
    return Authority(builder.issuer_name(subject).sign(key, hashes.SHA256()), key)


def write_authority(authority: Authority, directory: Path) -> None:
    if authority.cross_certificates:
        write_file(directory / CROSS_CERTIFICATES_FILE_NAME, authority.cross_certificates, is_secret=True)
    write_file(directory / AUTHORITY_KEY_FILE_NAME, _encode_private_key(authority.key), is_secret=True)
    write_file(directory / AUTHORITY_CERTIFICATE_FILE_NAME, authority.encode_certificate(), is_secret=True)


def load_authority(directory: Path) -> Authority:
    certificate = load_certificates(directory / AUTHORITY_CERTIFICATE_FILE_NAME)[0]
    key_file = directory / AUTHORITY_KEY_FILE_NAME
    try:
        key = serialization.load_pem_private_key(
            read_bounded_file(key_file, "authority's key"), password=None
        )
    except (TypeError, ValueError) as error:
        raise InputError(f"cannot load the authority's key {key_file}: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
        raise InputError(f"{key_file} is not the key of {AUTHORITY_CERTIFICATE_FILE_NAME}")
    return Authority(certificate, key, read_optional_file(directory / CROSS_CERTIFICATES_FILE_NAME))


def build_tls_config(directory: Path) -> TlsConfig:
    return TlsConfig(
        ca_file=directory / AUTHORITY_CERTIFICATE_FILE_NAME,
        certificate_file=directory / CERTIFICATE_FILE_NAME,
        key_file=directory / KEY_FILE_NAME,
    )


def issue_tls_files(
    authority: Authority,
    destination: Path | TlsConfig,
    identity: PeerIdentity,
    host_names: Sequence[str] = (),
    validity_days: float = CERTIFICATE_VALIDITY_DAYS,
    *,
    trusted_pem: bytes = b"",
    copies: Sequence[TlsConfig] = (),
) -> TlsConfig:
    """Write a new key, its certificate and `trusted_pem` (default: the authority's) to `destination`.

    Without `host_names` the certificate is for clients only, so its holder cannot impersonate a server.
    Each of `copies` gets the same files.
    """
    config = build_tls_config(destination) if isinstance(destination, Path) else destination
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = _sign_certificate(authority, key.public_key(), identity, host_names, validity_days)
    trusted_pem = trusted_pem or authority.encode_certificate()
    for tls in (config, *copies):
        # After a crash between any two writes, the key matches the certificate or the staged one.
        finish_interrupted_issue(tls)
        write_file(get_staged_file(tls), certificate + authority.cross_certificates, is_secret=True)
        write_file(tls.key_file, _encode_private_key(key), is_secret=True)
        finish_interrupted_issue(tls)
        if read_optional_file(tls.ca_file) != trusted_pem:
            write_file(tls.ca_file, trusted_pem, is_secret=True)
    return config


def finish_interrupted_issue(config: TlsConfig) -> None:
    """Install the staged certificate, if `issue_tls_files` has written its key."""
    with contextlib.suppress(InputError, TypeError, ValueError):
        public_key = load_certificates(staged_file := get_staged_file(config))[0].public_key()
        key = serialization.load_pem_private_key(read_bounded_file(config.key_file, "key"), password=None)
        if key.public_key() == public_key:
            is_combined_file = config.certificate_file.resolve() == config.key_file.resolve()
            key_pem = config.key_file.read_bytes() if is_combined_file else b""
            write_file(config.certificate_file, staged_file.read_bytes() + key_pem, is_secret=True)
            staged_file.unlink()


def renew_certificate(authority: Authority, certificate_file: Path) -> None:
    """Replace `certificate_file` with one for the same key, identity and hosts, valid from now."""
    certificate, identity = load_certificates(certificate_file)[0], read_identity(certificate_file)
    public_key = certificate.public_key()
    if identity is None or not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise InputError(f"{certificate_file} is not an egressgate certificate")
    host_names = read_host_names(certificate_file)
    renewed = _sign_certificate(authority, public_key, identity, host_names, CERTIFICATE_VALIDITY_DAYS)
    # Only the first certificate changes: the file may also hold the private key.
    pattern = rb"(?s)-----BEGIN (X509 )?CERTIFICATE-----.*?CERTIFICATE-----\s*"
    content = re.sub(pattern, renewed, certificate_file.read_bytes(), count=1)
    file_status = certificate_file.stat()
    with open_output_file(certificate_file, is_secret=True) as file:
        file.write(content)
        with contextlib.suppress(OSError):  # Another user may read the file. Only root can assign an owner.
            os.fchown(file.fileno(), file_status.st_uid, file_status.st_gid)
            os.fchmod(file.fileno(), stat.S_IMODE(file_status.st_mode))


def load_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(read_bounded_file(path, "certificate"))
    except ValueError as error:
        raise InputError(f"{path} does not contain a PEM certificate") from error


def read_expiry_time(config: TlsConfig) -> datetime:
    """Return when a certificate of `certificate_file`, or their issuer in `ca_file`, first expires."""
    chain = load_certificates(config.certificate_file)
    expiry_time = min(certificate.not_valid_after_utc for certificate in chain)
    issuer_expiry_times = [
        authority.not_valid_after_utc
        for authority in load_certificates(config.ca_file)
        if any(certificate.issuer == authority.subject for certificate in chain)
    ]
    return min(expiry_time, max(issuer_expiry_times, default=expiry_time))


def is_issued_by(authority: Authority, certificate_file: Path) -> bool:
    try:
        load_certificates(certificate_file)[0].verify_directly_issued_by(authority.certificate)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True


def read_host_names(certificate_file: Path) -> list[str]:
    return [
        str(name.value)
        for extension in load_certificates(certificate_file)[0].extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]


def read_identity(certificate_file: Path) -> PeerIdentity | None:
    """Return the identity in `certificate_file`, or None if its subject has none."""
    subject = load_certificates(certificate_file)[0].subject
    return parse_identity(
        (_SUBJECT_ATTRIBUTES.get(attribute.oid, ""), str(attribute.value)) for attribute in subject
    )


def check_own_certificate(config: TlsConfig) -> None:
    """Raise `AuthorizationError` if a server that trusts `ca_file` refuses `certificate_file` now."""
    certificate, *intermediates = load_certificates(config.certificate_file)
    verifier = (
        x509.verification.PolicyBuilder()
        .store(x509.verification.Store(load_certificates(config.ca_file)))
        .extension_policies(
            ca_policy=x509.verification.ExtensionPolicy.permit_all().require_present(
                x509.BasicConstraints, x509.verification.Criticality.AGNOSTIC, None
            ),
            ee_policy=x509.verification.ExtensionPolicy.permit_all(),
        )
        .build_client_verifier()
    )
    try:
        verifier.verify(certificate, intermediates)
    except x509.verification.VerificationError as error:
        raise AuthorizationError(
            f"{config.certificate_file} is not valid now under {config.ca_file}; its issuer is "
            f"{certificate.issuer.rfc4514_string()} and its expiry is {certificate.not_valid_after_utc}"
        ) from error


def _sign_certificate(
    authority: Authority,
    public_key: ec.EllipticCurvePublicKey,
    identity: PeerIdentity,
    host_names: Sequence[str],
    validity_days: float,
) -> bytes:
    if identity.role not in ROLES or identity.serial < 0:
        raise InputError(f"{identity} needs a non-negative serial and one of the roles {', '.join(ROLES)}")
    if (expiry_time := authority.certificate.not_valid_after_utc) <= datetime.now(UTC):
        raise InputError(
            f"the certificate authority expired on {expiry_time:%Y-%m-%d}, so no certificate that it signs "
            "would verify; replace it with `renew-certificates --new-authority`"
        )
    try:
        values = zip(_SUBJECT_ATTRIBUTES, (identity.role, identity.name, str(identity.serial)), strict=True)
        subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in values])
        alternative_names = [_parse_host_name(host_name) for host_name in host_names]
        builder = _create_builder(subject, public_key, validity_days, is_authority=False)
    except ValueError as error:
        raise InputError(f"cannot issue a certificate for {identity.name!r}: {error}") from error
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if alternative_names:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        builder = builder.add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key())
    return (
        builder.issuer_name(authority.certificate.subject)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(key_identifier, critical=False)
        .sign(authority.key, hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
    )


def _create_builder(
    subject: x509.Name, public_key: ec.EllipticCurvePublicKey, validity_days: float, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _parse_host_name(host_name: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host_name))
    except ValueError:
        return x509.DNSName(host_name)


def _encode_private_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
