"""Renewal and reissue of an administrator's certificate that `[tls]` names outside the default directory."""

import operator
import os
import shutil
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from egressgate.admin.renewal import renew_certificates, replace_authority
from egressgate.errors import InputError
from egressgate.provision.layout import Address, SiteLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.site import initialize_site
from egressgate.transport.certificates import build_tls_config, load_certificates
from egressgate.transport.tls import create_client_context


@pytest.fixture
def site(tmp_path):
    replicas = tuple(Address("127.0.0.1", port) for port in (7000, 7010, 7020))
    initialize_site(directory := tmp_path / "acme", layout := SiteLayout(name="acme", replicas=replicas))
    tls = build_tls_config(shutil.copytree(directory / "owner/tls", tmp_path / "secrets"))
    return Organisation(directory, layout, administrator_tls=tls)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_reissue_keeps_the_default_directory_equal_to_its_configured_copy(site, tmp_path):
    former_files = read_files(tmp_path / "secrets")
    site.reissue_client_certificate("owner", 0)
    assert read_files(site.directory / "owner/tls") == read_files(tmp_path / "secrets") != former_files


@pytest.mark.parametrize("is_renewal", [True, False])
def test_combined_pem_file_keeps_its_private_key(site, tmp_path, is_renewal):
    tls, path = site.administrator_tls, tmp_path / "owner.pem"
    path.write_bytes(tls.key_file.read_bytes() + tls.certificate_file.read_bytes())
    tls = msgspec.structs.replace(tls, certificate_file=path, key_file=path)
    site, former_certificates = replace(site, administrator_tls=tls), load_certificates(path)
    if is_renewal:
        renew_certificates(site)
    else:
        site.reissue_client_certificate("owner", 0)
    (certificate,) = load_certificates(path)
    assert certificate not in former_certificates
    create_client_context(tls, check_hostname=False)


def test_read_only_copy_is_left_unchanged(site, tmp_path, monkeypatch):
    # File modes do not restrict root.
    monkeypatch.setattr(os, "access", lambda path, mode: path != tmp_path / "secrets")
    former_files = read_files(tmp_path / "secrets")
    assert site.directory / "owner/tls/certificate.pem" in renew_certificates(site)
    site.reissue_client_certificate("owner", 0)
    assert read_files(tmp_path / "secrets") == former_files


def test_read_only_mount_of_one_file_is_left_unchanged(site, tmp_path, monkeypatch):
    flags = {site.administrator_tls.certificate_file.resolve(): os.ST_RDONLY}
    monkeypatch.setattr(os, "statvfs", lambda path: Mock(f_flag=flags.get(path, 0)))
    former_files = read_files(tmp_path / "secrets")
    site.reissue_client_certificate("owner", 0)
    assert read_files(tmp_path / "secrets") == former_files != read_files(site.directory / "owner/tls")


def test_authority_replacement_changes_nothing_if_a_certificate_is_missing(site):
    shutil.rmtree(site.directory / "owner/tls")
    former_files = read_files(site.directory / "gate-0/tls")
    with pytest.raises(InputError, match="owner/tls/certificate"):
        replace_authority(replace(site, administrator_tls=None))
    assert read_files(site.directory / "gate-0/tls") == former_files


def test_renewal_keeps_the_owner_and_mode_of_the_certificate_file(site):
    (path := site.administrator_tls.certificate_file).chmod(0o640)
    if os.geteuid() == 0:
        os.chown(path, 65534, 65534)
    get_permissions = operator.attrgetter("st_uid", "st_gid", "st_mode")
    expected = get_permissions(path.stat())
    assert path in renew_certificates(site)
    assert get_permissions(path.stat()) == expected


@pytest.mark.parametrize("name", ["certificate.pem", "key.pem"])
def test_writable_mount_of_one_file_is_left_unchanged(site, tmp_path, monkeypatch, name):
    directory = (tmp_path / "secrets").rename(tmp_path / "my secrets")
    site, former_files = replace(site, administrator_tls=build_tls_config(directory)), read_files(directory)
    mount_point = str(directory.resolve() / name).replace(" ", r"\040")
    mounts = {Path("/proc/self/mountinfo"): f"36 35 8:1 /a {mount_point} rw - ext4 /dev/a rw\n".encode()}
    read_bytes = Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", lambda path: mounts.get(path) or read_bytes(path))
    site.reissue_client_certificate("owner", 0)
    assert read_files(directory) == former_files != read_files(site.directory / "owner/tls")
    assert (directory / "certificate.pem" in renew_certificates(site)) == (name == "key.pem")


def test_read_only_key_beside_the_default_certificate_is_left_unchanged(site, tmp_path, monkeypatch):
    default_tls, key_file = build_tls_config(site.directory / "owner/tls"), site.administrator_tls.key_file
    site = replace(site, administrator_tls=msgspec.structs.replace(default_tls, key_file=key_file))
    flags = {key_file.resolve(): os.ST_RDONLY}
    monkeypatch.setattr(os, "statvfs", lambda path: Mock(f_flag=flags.get(path, 0)))
    former_key = key_file.read_bytes()
    site.reissue_client_certificate("owner", 0)
    assert key_file.read_bytes() == former_key != default_tls.key_file.read_bytes()
    create_client_context(default_tls, check_hostname=False)
    with pytest.raises(InputError) as error:
        create_client_context(site.administrator_tls)
    instruction = f"copy {default_tls.key_file}, which matches the certificate, to key_file {key_file}"
    assert str(error.value).endswith(instruction)
    default_tls.key_file.write_bytes(former_key)
    with pytest.raises(InputError, match=r"key values mismatch[^;]*$"):
        create_client_context(site.administrator_tls)
