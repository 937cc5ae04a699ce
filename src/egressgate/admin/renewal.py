"""Renewal of an organisation's TLS certificates."""

from pathlib import Path

from egressgate.errors import InputError
from egressgate.provision.balancer import BALANCER_NAME
from egressgate.provision.organisation import OUTBOUND_CA_FILE_NAME, Organisation
from egressgate.storage.files import read_bounded_file, write_file
from egressgate.transport import certificates


def renew_certificates(organisation: Organisation) -> list[Path]:
    """Extend every certificate of the built-in authority for its present key, and return the files.

    Only one file of each holder changes, atomically, so a client that starts meanwhile finds a matching pair.
    """
    with organisation.hold_lock():
        certificate_files = [
            path
            for path in _list_certificate_files(organisation)
            if certificates.is_issued_by(organisation.authority, path)
        ]
        if not certificate_files:
            raise InputError(
                "nothing was changed: another authority issued the certificates; renew them there"
            )
        for certificate_file in certificate_files:
            certificates.finish_interrupted_issue(
                organisation.get_tls_config(certificate_file.parents[1].name)
            )
            certificates.renew_certificate(organisation.authority, certificate_file)
    return certificate_files


def replace_authority(organisation: Organisation) -> list[Path]:
    """Create a new authority and new TLS keys, which revokes every earlier certificate of a site."""
    with organisation.hold_lock():
        return _issue_under_new_authority(organisation)


def _issue_under_new_authority(organisation: Organisation) -> list[Path]:
    # The old key is not loaded: it may be lost, or a crash in an earlier call may have replaced it alone.
    authority_directory = organisation.directory / "authority"
    old_authority = read_bounded_file(
        authority_directory / certificates.AUTHORITY_CERTIFICATE_FILE_NAME, "certificate"
    )
    authority = certificates.create_authority(organisation.layout.name)
    hosts = {node.directory_name: [node.address.host] for node in organisation.layout.list_nodes()}
    certificate_files = _list_certificate_files(organisation)
    other_authorities = {
        ca_file: read_bounded_file(ca_file, "certificate").replace(old_authority, b"")
        for ca_file in organisation.directory.glob(f"*/{OUTBOUND_CA_FILE_NAME}")
    }
    for certificate_file in certificate_files:
        directory = certificate_file.parent
        if (identity := certificates.read_identity(certificate_file)) is not None:
            certificates.issue_tls_files(authority, directory, identity, hosts.get(directory.parent.name, []))
    for ca_file, other_certificates in other_authorities.items():
        write_file(ca_file, other_certificates + authority.encode_certificate())
    certificates.write_authority(authority, authority_directory)
    return certificate_files


def _list_certificate_files(organisation: Organisation) -> list[Path]:
    """Return the certificates of the current nodes and clients, without those of replaced replicas."""
    nodes = organisation.layout.list_nodes()
    names = [*(node.directory_name for node in nodes), *organisation.client_roles]
    if any(node.public_url for node in nodes):
        names.append(BALANCER_NAME)
    return [organisation.get_tls_config(name).certificate_file for name in names]
