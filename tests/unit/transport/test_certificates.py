import contextlib
import ssl

import pytest

from egressgate.errors import InputError
from egressgate.transport.certificates import (
    create_authority,
    issue_tls_files,
    load_authority,
    read_identity,
    renew_certificate,
    write_authority,
)
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.tls import (
    create_client_context,
    create_server_context,
    get_staged_file,
    parse_identity,
)


def test_stored_authority_issues_a_usable_certificate(tmp_path):
    write_authority(create_authority("site"), tmp_path)
    identity = PeerIdentity("gate", "gate-0, OU=owner", 7)
    config = issue_tls_files(load_authority(tmp_path), tmp_path, identity, ["gate"])
    assert read_identity(config.certificate_file) == identity
    create_server_context(config, require_client_certificate=True)
    assert {(tmp_path / name).stat().st_mode & 0o777 for name in ("key.pem", "ca-key.pem")} == {0o600}


@pytest.mark.parametrize(
    "identity", [PeerIdentity("root", "a"), PeerIdentity("gate", "a" * 65), PeerIdentity("gate", "a", -1)]
)
def test_invalid_identity_is_refused(tmp_path, identity):
    with pytest.raises(InputError):
        issue_tls_files(create_authority("site"), tmp_path, identity)


def test_ambiguous_or_incomplete_subject_has_no_identity():
    subject = [("organizationalUnitName", "auditor"), ("commonName", "a"), ("serialNumber", "2")]
    assert parse_identity(subject) == PeerIdentity("auditor", "a", 2)
    assert parse_identity([*subject, ("organizationalUnitName", "owner")]) is None
    assert parse_identity(subject[:2]) is None
    assert parse_identity([*subject[:2], ("serialNumber", "-2")]) is None


def test_staged_certificate_does_not_override_its_renewal(tmp_path):
    config = issue_tls_files(
        authority := create_authority("site"), tmp_path, PeerIdentity("gate", "gate-0"), ["gate"]
    )
    get_staged_file(config).write_bytes(config.certificate_file.read_bytes())
    renew_certificate(authority, config.certificate_file)
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_client_context(config, check_hostname=False).wrap_bio(replies, requests)
    server_context = create_server_context(config, require_client_certificate=True)
    for endpoint in (client, server_context.wrap_bio(requests, replies, server_side=True), client):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    expected = ssl.PEM_cert_to_DER_cert(config.certificate_file.read_text())
    assert client.getpeercert(binary_form=True) == expected


def test_expired_authority_neither_issues_nor_renews(tmp_path, monkeypatch):
    identity = PeerIdentity("gate", "gate-0")
    config = issue_tls_files(create_authority("site"), tmp_path, identity)
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr("egressgate.transport.certificates.AUTHORITY_VALIDITY_DAYS", -0.5)
    authority = create_authority("site")
    with pytest.raises(InputError, match="authority expired"):
        renew_certificate(authority, config.certificate_file)
    with pytest.raises(InputError, match="authority expired"):
        issue_tls_files(authority, tmp_path, identity)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents
