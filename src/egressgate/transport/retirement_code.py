"""The code that tells one copy of a node from another with the same signing keys."""

import hashlib
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from egressgate.errors import InputError
from egressgate.storage.files import read_bounded_text, write_file
from egressgate.transport.certificates import load_certificates
from egressgate.transport.config import ReplicaConfig, TlsConfig

# A header, then one code on each line. That of a replica that moved ends with `@` and its old peer address.
DESTROYED_CODES_FILE_NAME = "destroyed-copies"
_HEADER = "egressgate-destroyed-copies/v1"
_CODE_LENGTH = 12


def compute_retirement_code(tls: TlsConfig) -> str:
    """A renewal keeps the TLS key and a move replaces it, so a code permits one move of one node."""
    return compute_certificate_code(load_certificates(tls.certificate_file)[0])


def compute_certificate_code(certificate: x509.Certificate) -> str:
    encoded = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(encoded).hexdigest()[:_CODE_LENGTH]


def read_destroyed_codes(key_file: Path) -> list[str]:
    """Return the codes of the copies that were declared destroyed, oldest first.

    A witness has its own beside its signing key, and a replica may have its group's beside its TLS key,
    from moves by version 0.4.0.
    """
    path = key_file.with_name(DESTROYED_CODES_FILE_NAME)
    try:
        lines = read_bounded_text(path, "list of retirement codes").split() if path.exists() else []
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text: {error}") from None
    if lines and lines[0] != _HEADER:
        raise InputError(f"{path} must begin with {_HEADER}; a newer version may have written it")
    return lines[1:]


def read_refused_codes(config: ReplicaConfig) -> set[str]:
    """Omit each move that `peer_addresses` lacks: a restore reverts node.toml, but deletes no newer file."""
    lines = (line.partition("@") for line in read_destroyed_codes(config.tls.key_file))
    return {code for code, _, old_address in lines if old_address not in config.peer_addresses}


def add_destroyed_code(key_file: Path, code: str) -> None:
    lines = dict.fromkeys([_HEADER, *read_destroyed_codes(key_file), code])
    write_file(key_file.with_name(DESTROYED_CODES_FILE_NAME), "".join(f"{each}\n" for each in lines).encode())
