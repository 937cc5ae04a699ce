"""Replaces the vendor's certificate authority, in three steps that interrupt no site."""

import functools
import shutil
import ssl
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding

from egressgate.admin.renewal import list_tls_configs
from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.trust_files import edit_pem_files, probe_edit
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.credential_checks import check_credentials_if_reachable, require_no_later_authority
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.proposals import fetch_site_chains, judge_authority
from egressgate.aggregator.session import Session, run_operation
from egressgate.errors import (
    ConflictError,
    EgressGateError,
    InputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.vendor_trust import AuthorityAnnouncement, list_authorities
from egressgate.owner.signer import SignatureNeededError
from egressgate.provision.organisation import OUTBOUND_CA_FILE_NAME
from egressgate.provision.vendor import load_vendor_record, repair_registry
from egressgate.storage.files import read_optional_file, sync_directory, write_file
from egressgate.transport import certificates
from egressgate.transport.authority_overlap import add_successor, create_successor, replace_predecessors
from egressgate.transport.config import OutboundConfig, TlsConfig, load_config

_RESUME_COMMAND = "`egressgate vendor renew-certificates --new-authority --resume`"


class NewAuthority(msgspec.Struct, frozen=True, kw_only=True):
    certificate_files: list[Path]
    authority_sha256: str  # Of the DER certificate. It is also the digest of each site's proposal.


class OverlapChange(msgspec.Struct, frozen=True, kw_only=True):
    changed_files: list[Path]
    unchecked_urls: list[str]  # They did not answer, so they may still have a former certificate.
    cut_off_sites: list[str] = []


class AuthorityEditor:
    def __init__(self, config_file: Path, timeout_seconds: float) -> None:
        self._layout = load_vendor_record(config_file.parent).layout
        self._rosters = RosterEditor(config_file, timeout_seconds)
        self._vendor = self._rosters.organisation
        self._directory = self._vendor.directory / "authority"
        # It holds the certificate of the authority whose installation `--resume` finishes.
        self._pending_file = self._directory / "pending.pem"
        self._config = load_config(config_file, OperatorConfig)
        self._config_file = config_file
        self._timeout_seconds = timeout_seconds

    def replace_authority(self, *, is_resume: bool) -> NewAuthority:
        """Issue new TLS keys under a new authority, which the old one certifies, and propose it to sites."""
        with self._vendor.hold_lock(self._timeout_seconds):
            # 1. Stage the authority, because its three files cannot be replaced at once.
            self._install_staged_authority()
            authority = certificates.load_authority(self._directory)
            configs = self._list_issued_configs(authority)
            if not is_resume:
                # A successor of an outdated authority would cut off the sites that trust the newest one.
                require_no_later_authority(self._config, authority.certificate)
                operation = functools.partial(check_credentials_if_reachable, self._config)
                run_operation(self._config_file, operation, self._timeout_seconds)
                authority = create_successor(authority, self._layout.name)
                write_file(self._pending_file, authority.encode_certificate())
                certificates.write_authority(authority, self._directory / "next")
                self._install_staged_authority()
            elif read_optional_file(self._pending_file) != authority.encode_certificate():
                raise NotFoundError("no new authority is unfinished; omit --resume to create one")
            # 2. Every mix of old and new files works, so a crash here interrupts nothing.
            edit_pem_files(self._list_trust_files(), lambda pem: add_successor(pem, authority.certificate))
            for tls in configs:
                _reissue_certificate(authority, tls)
        # 3. Announce it. A site that enrols from step 2 on gets it with its response.
        try:
            announcement = self._announce_authority(authority.certificate.public_bytes(Encoding.DER))
        except SignatureNeededError as error:
            error.args = (f"{error} with --resume",)
            raise
        except EgressGateError as error:
            raise UnavailableError(
                f"the new certificates are written, but no site has the proposal yet: {error}. Copy each tls "
                f"directory and {OUTBOUND_CA_FILE_NAME} to its machine, send SIGHUP, "
                f"and run {_RESUME_COMMAND}"
            ) from error
        self._pending_file.unlink(missing_ok=True)
        sync_directory(self._directory)
        files = [tls.certificate_file for tls in configs]
        return NewAuthority(certificate_files=files, authority_sha256=announcement.sha256)

    def distrust_predecessors(self) -> OverlapChange:
        """Remove the former authorities from the vendor's own files. Sites are unaffected."""
        with self._vendor.hold_lock(self._timeout_seconds):
            return self._remove_predecessors(self._load_successor())

    def end_overlap(self, *, cuts_off_sites: bool) -> OverlapChange:
        """Also remove the cross-certificates, without which a site must trust the new authority."""
        with self._vendor.hold_lock(self._timeout_seconds):
            authority = self._load_successor()
            operation = functools.partial(_list_dependent_sites, authority)
            sites = run_operation(self._config_file, operation, self._timeout_seconds)
            if sites and not cuts_off_sites:
                raise RefusedError(
                    "nothing was changed, because it would cut off these sites, whose logs do not show the "
                    f"new authority: {', '.join(sites)}. Pass --cut-off-sites to end the overlap regardless"
                )
            change = self._remove_predecessors(authority)
            paths = [tls.certificate_file for tls in self._list_issued_configs(authority)]
            paths = edit_pem_files(paths, lambda pem: pem.replace(authority.cross_certificates, b""))
            (self._directory / certificates.CROSS_CERTIFICATES_FILE_NAME).unlink()
            sync_directory(self._directory)
        return msgspec.structs.replace(
            change, changed_files=change.changed_files + paths, cut_off_sites=sites
        )

    def _announce_authority(self, certificate: bytes) -> AuthorityAnnouncement:
        announcements = list_authorities(self._rosters.get_chain())
        if (
            announcement := next((each for each in announcements if each.certificate == certificate), None)
        ) is None:
            repair = repair_registry(self._config_file, self._timeout_seconds, requires_unused_shards=False)
            announcement = AuthorityAnnouncement(repair.next_slot, certificate)
        self._rosters.add_annotations(announcement.encode_annotations(), f"announce {announcement.sha256}")
        return announcement

    def _install_staged_authority(self) -> None:
        staged_directory = self._directory / "next"
        if (last_file := staged_directory / certificates.AUTHORITY_CERTIFICATE_FILE_NAME).exists():
            certificates.write_authority(certificates.load_authority(staged_directory), self._directory)
            last_file.unlink()
            shutil.rmtree(staged_directory)
            sync_directory(self._directory)

    def _load_successor(self) -> certificates.Authority:
        authority = certificates.load_authority(self._directory)
        if not authority.cross_certificates:
            raise NotFoundError("no overlap is in progress; `renew-certificates --new-authority` starts one")
        for tls in self._list_issued_configs(authority):
            if not certificates.is_issued_by(authority, tls.certificate_file):
                raise ConflictError(f"{tls.certificate_file} is not replaced yet; run {_RESUME_COMMAND}")
        return authority

    def _remove_predecessors(self, authority: certificates.Authority) -> OverlapChange:
        edit_pem = functools.partial(replace_predecessors, authority=authority.certificate)
        urls = [node.address.url for node in self._layout.list_nodes()]
        errors = probe_edit(OutboundConfig(ca_file=self._config.tls.ca_file), edit_pem, urls)
        errors |= probe_edit(self._config.outbound, edit_pem, filter(None, [self._layout.public_url]))
        causes = {url: error.__context__ for url, error in errors.items()}
        if outdated_urls := [url for url in causes if isinstance(causes[url], ssl.SSLCertVerificationError)]:
            raise UnavailableError(
                "nothing was changed, because these still present a former certificate: "
                f"{', '.join(outdated_urls)}. Copy each tls directory to its machine, and send SIGHUP"
            )
        changed_files = edit_pem_files(self._list_trust_files(), edit_pem)
        return OverlapChange(changed_files=changed_files, unchecked_urls=list(errors))

    def _list_issued_configs(self, authority: certificates.Authority) -> list[TlsConfig]:
        """Return the files whose certificate is of `authority` or of a predecessor."""
        configs = [
            tls
            for tls in list_tls_configs(self._vendor)
            if certificates.load_certificates(tls.certificate_file)[0].issuer == authority.certificate.subject
        ]
        if not configs:
            raise InputError(
                "nothing was changed: another authority issued the certificates; replace them there"
            )
        return configs

    def _list_trust_files(self) -> list[Path]:
        return [
            *(tls.ca_file for tls in list_tls_configs(self._vendor)),
            *self._vendor.directory.glob(f"*/{OUTBOUND_CA_FILE_NAME}"),
            *filter(None, [self._config.outbound.ca_file]),
        ]


def _reissue_certificate(authority: certificates.Authority, tls: TlsConfig) -> None:
    path = tls.certificate_file
    if (identity := certificates.read_identity(path)) and not certificates.is_issued_by(authority, path):
        hosts, trusted_pem = certificates.read_host_names(path), read_optional_file(tls.ca_file)
        certificates.issue_tls_files(authority, tls, identity, hosts, trusted_pem=trusted_pem)


async def _list_dependent_sites(authority: certificates.Authority, session: Session) -> list[str]:
    """Return the sites that may trust only a predecessor of `authority`. A removed one still erases."""
    model_chain = await session.model_log_client.fetch_chain()
    announced = [each.certificate for each in list_authorities(model_chain)[-1:]]
    if announced != [authority.certificate.public_bytes(Encoding.DER)]:
        raise ConflictError(f"this directory's authority is not proposed to sites; run {_RESUME_COMMAND}")
    locations = await locate_sites(session)
    chains = await fetch_site_chains(session, locations.enrolments)
    return locations.unregistered_sites + [
        enrolment.site
        for slot, enrolment in locations.enrolments.items()
        if judge_authority(model_chain, slot, chains.get(slot)) != "accepted"
    ]
