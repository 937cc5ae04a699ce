"""Certificates that an organisation issues from an authority of its own."""

import shutil
import subprocess

import pytest

from egressgate.admin import doctor_checks, renewal
from egressgate.errors import InputError
from egressgate.provision.layout import SiteLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.site import initialize_site
from egressgate.transport import certificates
from egressgate.transport.interfaces import PeerIdentity
from tests.integration.test_interrupted_commands import list_addresses


@pytest.fixture
def site(tmp_path):
    layout = SiteLayout(name="acme", replicas=list_addresses(7000))
    initialize_site(tmp_path / "acme", layout)
    return Organisation(tmp_path / "acme", layout)


def issue_owner_files(site, authority, serial=0):
    return certificates.issue_tls_files(
        authority, site.directory / "owner" / "tls", PeerIdentity("owner", "owner", serial)
    )


def test_commands_overwrite_no_certificate_of_another_authority(site):
    authority = certificates.create_authority("corporate")
    certificate = (tls := issue_owner_files(site, authority, serial=4)).certificate_file.read_bytes()
    assert tls.certificate_file not in renewal.renew_certificates(site)
    with pytest.raises(InputError, match="serialNumber above 4"):
        site.reissue_client_certificate("owner", 0)
    assert tls.certificate_file.read_bytes() == certificate

    certificate = issue_owner_files(site, authority, serial=5).certificate_file.read_bytes()
    assert site.reissue_client_certificate("owner", 0) == 5
    assert tls.certificate_file.read_bytes() == certificate


@pytest.mark.skipif(shutil.which("openssl") is None, reason="openssl is not installed")
def test_authority_without_key_usage_is_accepted_as_in_a_handshake(site, tmp_path):
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    files = [
        "-keyout",
        certificates.AUTHORITY_KEY_FILE_NAME,
        "-out",
        certificates.AUTHORITY_CERTIFICATE_FILE_NAME,
    ]
    subprocess.run([*command, *files, "-subj", "/CN=root"], cwd=tmp_path, check=True, capture_output=True)
    tls = issue_owner_files(site, certificates.load_authority(tmp_path))
    assert doctor_checks.check_certificate_file(tls).status != "failed"


def test_expiry_is_that_of_the_first_certificate_of_the_chain_to_expire(site, tmp_path):
    tls = site.get_tls_config("owner")
    expiring = certificates.issue_tls_files(
        site.authority, tmp_path, PeerIdentity("gate", "other"), validity_days=1
    )
    tls.certificate_file.write_text(tls.certificate_file.read_text() + expiring.certificate_file.read_text())
    assert doctor_checks.check_certificate_file(tls).status == "warning"


def test_expiry_of_the_issuer_is_not_hidden_by_another_authority(site, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY_DAYS", 2)
    tls = issue_owner_files(site, authority := certificates.create_authority("expiring"))
    tls.ca_file.write_bytes(authority.encode_certificate() + site.authority.encode_certificate())
    assert doctor_checks.check_certificate_file(tls).status == "warning"
    assert certificates.read_expiry_time(tls) == authority.certificate.not_valid_after_utc
