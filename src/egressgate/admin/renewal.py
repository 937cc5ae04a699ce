"""Renewal of an organisation's TLS certificates."""

from pathlib import Path

from egressgate.errors import InputError
from egressgate.provision.balancer import BALANCER_NAME
from egressgate.provision.organisation import OUTBOUND_CA_FILE_NAME, Organisation
from egressgate.releaser.accumulator.config import TRAINER_ROLE
from egressgate.storage.files import read_bounded_file, write_file
from egressgate.transport import certificates
from egressgate.transport.config import TlsConfig


def renew_certificates(organisation: Organisation) -> list[Path]:
    """Extend every certificate of the built-in authority for its present key, and return the files.

    Only one file of each holder changes, atomically, so a client that starts meanwhile finds a matching pair.
    """
    with organisation.hold_lock():
        configs = [
            tls
            for tls in list_tls_configs(organisation)
            if certificates.is_issued_by(organisation.authority, tls.certificate_file)
        ]
        if not configs:
            raise InputError(
                "nothing was changed: another authority issued the certificates; renew them there"
            )
        for tls in configs:
            certificates.finish_interrupted_issue(tls)
            certificates.renew_certificate(organisation.authority, tls.certificate_file)
    return [tls.certificate_file for tls in configs]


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
    certificate_files = [tls.certificate_file for tls in list_tls_configs(organisation)]
    other_authorities = {
        ca_file: read_bounded_file(ca_file, "certificate").replace(old_authority, b"")
        for ca_file in organisation.directory.glob(f"*/{OUTBOUND_CA_FILE_NAME}")
    }
    # Every read precedes the first write: an error discards `authority`, which is stored last.
    identities = {path.parent: certificates.read_identity(path) for path in certificate_files}
    for directory, identity in identities.items():
        if identity is not None:
            certificates.issue_tls_files(authority, directory, identity, hosts.get(directory.parent.name, []))
    for ca_file, other_certificates in other_authorities.items():
        write_file(ca_file, other_certificates + authority.encode_certificate())
    certificates.write_authority(authority, authority_directory)
    return certificate_files


def list_tls_configs(organisation: Organisation) -> list[TlsConfig]:
    """Return the TLS files of the current nodes and clients, without those of replaced replicas."""
    nodes = organisation.layout.list_nodes()
    names = [*(node.directory_name for node in nodes), *organisation.client_roles]
    if any(node.role == "accumulator" for node in nodes):
        names.append(TRAINER_ROLE)
    if any(node.public_url for node in nodes):
        names.append(BALANCER_NAME)
    return [tls for name in names for tls in organisation.list_tls_destinations(name, has_new_key=False)]
