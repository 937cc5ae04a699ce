"""The roots that clients without OpenSSL receive."""

import ssl
from pathlib import Path

import pytest

from egressgate.transport import system_roots
from tests.unit.transport.support import Organisation

SERVER_AUTH, CLIENT_AUTH, ANY_USAGE = "06082b06010505070301", "06082b06010505070302", "0604551d2500"


@pytest.mark.parametrize(
    ("settings", "is_trusted"),
    [
        ("", True),
        ("30030c0161", True),  # Only an alias.
        (f"300c300a{SERVER_AUTH}", True),
        (f"30083006{ANY_USAGE}", True),
        (f"300ca00a{CLIENT_AUTH}", True),
        (f"300c300a{CLIENT_AUTH}", False),
        (f"300ca00a{SERVER_AUTH}", False),
        (f"3014300a{SERVER_AUTH}a006{ANY_USAGE}", False),
        ("30023000", False),
        ("300ca00a06", False),  # Truncated.
    ],
)
def test_trusted_certificate_is_a_root_if_its_settings_allow_servers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, settings: str, is_trusted: bool
) -> None:
    certificate = ssl.PEM_cert_to_DER_cert(
        Organisation(tmp_path / "store").issue_server().ca_file.read_text()
    )
    pem = ssl.DER_cert_to_PEM_cert(certificate + bytes.fromhex(settings))
    (path := tmp_path / "bundle.pem").write_text(pem.replace(" CERTIFICATE", " TRUSTED CERTIFICATE"))
    monkeypatch.setattr(system_roots, "_SYSTEM_BUNDLE_PATHS", (path,))
    roots = [ssl.PEM_cert_to_DER_cert(root.decode()) for root in system_roots.read_system_roots()]
    assert (certificate in roots) == is_trusted
