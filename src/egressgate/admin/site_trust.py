"""The owner's acceptance of the vendor's new key or certificate authority."""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Collection
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

from egressgate.admin.roster_changes import RosterEditor, RosterResult
from egressgate.admin.trust_files import edit_pem_files, probe_edit
from egressgate.api.log import Empty
from egressgate.api.proposals import LIST_OUTBOUND_AUTHORITIES
from egressgate.audit.config import AuditorConfig
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.service_proposal import get_vendor_name, is_vendor_witness
from egressgate.ledger.vendor_trust import AuthorityAnnouncement, encode_value
from egressgate.owner.client import Owner
from egressgate.owner.session import LogSession
from egressgate.provision.enrolment import check_note_key
from egressgate.provision.organisation import OUTBOUND_CA_FILE_NAME
from egressgate.transport.authority_overlap import is_predecessor, replace_predecessors
from egressgate.transport.certificates import load_certificates
from egressgate.transport.config import TlsConfig
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.interfaces import HttpClient


def accept_vendor_key(editor: RosterEditor, key: str, published_key: str | None) -> RosterResult:
    """The old key may have leaked, so only the vendor's publication can vouch for the new one."""
    if published_key is None:
        raise InputError(
            "this proposal is a new vendor key; pass the one that the vendor publishes as --vendor-key"
        )
    check_note_key("--vendor-key", published_key := published_key.strip())
    if published_key != key:
        raise InputError("nothing was changed: --vendor-key is not the proposed key; ask the vendor")
    description = f"accept-proposal {compute_digest(key.encode())}"
    return editor.add_annotations(encode_value("vendor-key", key.encode()), description)


def accept_authority(
    editor: RosterEditor, owner: Owner, config: AuditorConfig, announcement: AuthorityAnnouncement
) -> tuple[RosterResult, list[Path]]:
    """Replace the vendor's authority in the site's files. Return the roster, and the files to copy."""
    chain, own_authorities = editor.read_archived_chain(), load_certificates(owner.config.tls.ca_file)
    authority = _parse_authority(announcement, chain.enrolment)
    edit_pem = functools.partial(replace_predecessors, authority=authority, kept_certificates=own_authorities)

    # 1. No server of the vendor needs the former authority.
    urls = [each.url for each in chain.roster.witnesses if is_vendor_witness(each, chain.enrolment)]
    urls += [*chain.list_mirrors()[-1].urls, *config.model_log_urls]
    if errors := probe_edit(config.outbound, edit_pem, urls):
        raise UnavailableError(
            f"nothing was changed, because {len(errors)} of the vendor's URLs failed a probe under the new "
            f"authority; ask the vendor: {'; '.join(map(str, errors.values()))}"
        )

    # 2. Every node has loaded the edited file. Old and new files both work during the overlap.
    paths = sorted(editor.organisation.directory.glob(f"*/{OUTBOUND_CA_FILE_NAME}"))
    edit_pem_files([*paths, *filter(None, [config.outbound.ca_file])], edit_pem)
    nodes = editor.organisation.layout.list_nodes()
    roster_urls = {each.url for each in chain.roster.witnesses}
    witness_urls = [node.address.url for node in nodes if node.url in roster_urls]
    check_nodes = functools.partial(_check_nodes, authority, own_authorities, owner.config.tls, witness_urls)
    if failures := owner.run_operation(check_nodes):
        raise UnavailableError(
            f"copy each {editor.organisation.directory}/*/{OUTBOUND_CA_FILE_NAME} to its machine, send "
            f"SIGHUP to each node, and run this again: {'; '.join(failures)}"
        )

    # 3. The roster gives auditors the authority, and tells the vendor that the site needs no overlap.
    annotations = encode_value("accepted-authority", announcement.certificate)
    result = editor.add_annotations(annotations, f"accept-proposal {announcement.sha256}")
    return result, [path for path in paths if not path.parent.name.startswith(("gate-", "log", "witness"))]


def _parse_authority(announcement: AuthorityAnnouncement, enrolment: Enrolment) -> x509.Certificate:
    """The subject selects the certificates to replace, so it must be the vendor's."""
    name = get_vendor_name(enrolment)
    with contextlib.suppress(ValueError):
        authority = x509.load_der_x509_certificate(announcement.certificate)
        if authority.subject == x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, name)]):
            return authority
    raise VerificationError("service-proposal", f"the proposed authority is not a certificate of {name}")


async def _check_nodes(
    authority: x509.Certificate,
    own_authorities: Collection[x509.Certificate],
    tls: TlsConfig,
    witness_urls: Collection[str],
    session: LogSession,
) -> list[str]:
    """Return the failure of each replica and own witness that has not loaded `authority` alone."""

    def is_former(der: bytes) -> bool:
        with contextlib.suppress(ValueError):
            certificate = x509.load_der_x509_certificate(der)
            return is_predecessor(certificate, authority) and certificate not in own_authorities
        return False

    async def find_failure(http: HttpClient, url: str) -> str | None:
        member = dataclasses.replace(session, client=GroupClient(http, [url]))
        try:
            reply = await member.call_endpoint(LIST_OUTBOUND_AUTHORITIES, Empty())
        except UnavailableError as error:
            return str(error)
        return f"{url} still trusts the former authority" if any(map(is_former, reply.certificates)) else None

    async with create_internal_client(tls, ["witness"]) as witness_http:
        failures = await asyncio.gather(
            *(find_failure(session.client.http, url) for url in session.client.urls),
            *(find_failure(witness_http, url) for url in witness_urls),
        )
    return list(filter(None, failures))
