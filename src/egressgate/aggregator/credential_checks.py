"""Detects a copy of the vendor's directory from before a change of a key or its certificate authority."""

import asyncio
import contextlib
import ssl
from collections.abc import Iterable
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import Session
from egressgate.errors import AuthorizationError, ConflictError, UnavailableError
from egressgate.ledger.roster import Witness
from egressgate.ledger.service_proposal import get_key_name, list_retired_witnesses
from egressgate.ledger.vendor_trust import list_authorities, list_vendor_keys
from egressgate.transport.certificates import load_certificates
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

_RESTORE_ADVICE = "restore a newer copy of this directory"


async def require_newest_credentials(
    config: OperatorConfig, session: Session, witnesses: Iterable[Witness] = ()
) -> None:
    """Raise `ConflictError` if `config` or `witnesses` predate a key or an authority in the model log."""
    chain = await session.model_log_client.fetch_chain()
    names = set(map(get_key_name, chain.roster.witnesses))
    if replaced_names := names.intersection(map(get_key_name, list_retired_witnesses(chain, witnesses))):
        raise ConflictError(f"this directory has a replaced key of {min(replaced_names)}; {_RESTORE_ADVICE}")
    if list_vendor_keys(chain)[-1] not in config.vendor_keys:
        raise ConflictError(f"operator.toml lacks the newest vendor key; {_RESTORE_ADVICE}")
    for announcement in list_authorities(chain)[-1:]:
        authority = x509.load_der_x509_certificate(announcement.certificate)
        # A current directory has the authority itself, or the cross-certificate of an unannounced successor.
        certificates = load_certificates(config.tls.ca_file) + load_certificates(config.tls.certificate_file)
        related = [each for each in certificates if each.issuer == authority.subject]
        if related and not any(_has_signed(authority, each) for each in related):
            raise ConflictError(f"{config.tls.ca_file} lacks the newest authority; {_RESTORE_ADVICE}")


async def check_credentials_if_reachable(config: OperatorConfig, session: Session) -> None:
    """Like `require_newest_credentials`, for a command that must also work without the model log."""
    with contextlib.suppress(AuthorizationError, TimeoutError, UnavailableError):
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            await require_newest_credentials(config, session)


def require_no_later_authority(config: OperatorConfig, authority: x509.Certificate) -> None:
    """Raise if a replica of the model log presents a certificate of a successor of `authority`.

    This needs only a handshake, because such a replica may refuse the operator's certificate.
    """
    for url in config.model_log_urls:
        address = urlsplit(url).hostname or "", urlsplit(url).port or 443
        try:
            pem = ssl.get_server_certificate(address, timeout=CALL_TIMEOUT_SECONDS)
        except OSError:
            continue
        certificate = x509.load_pem_x509_certificate(pem.encode())
        is_later = certificate.not_valid_before_utc > authority.not_valid_before_utc
        if is_later and certificate.issuer == authority.subject and not _has_signed(authority, certificate):
            raise ConflictError(f"{url} has a certificate of a later authority; {_RESTORE_ADVICE}")


def _has_signed(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True
