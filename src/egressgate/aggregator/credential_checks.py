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
from egressgate.api.log import Empty
from egressgate.api.node_status import LIST_VENDOR_KEYS, VendorKeys
from egressgate.errors import AuthorizationError, ConflictError, EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Witness
from egressgate.ledger.service_proposal import get_key_name, list_retired_witnesses
from egressgate.ledger.vendor_trust import (
    ValueKind,
    list_authorities,
    list_values,
    list_vendor_keys,
    parse_value,
)
from egressgate.transport.certificates import load_certificates
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

_RESTORE_ADVICE = "restore a newer copy of this directory"
_THEFT_ADVICE = _RESTORE_ADVICE + ", or if a thief has proposed it, run `egressgate roster rotate-key owner`"


async def require_newest_credentials(
    config: OperatorConfig, session: Session, witnesses: Iterable[Witness] = (), *, replaces_key: bool = False
) -> None:
    """Raise `ConflictError` if `config` or `witnesses` predate a key or an authority in the model log.

    A former owner key may have leaked, so what it has announced counts only if nodes use it. They confirm no
    roster while they lack the newest vendor key, so only a caller that `replaces_key` ignores such a key.
    """
    chain = await session.model_log_client.fetch_chain()
    names = set(map(get_key_name, chain.roster.witnesses))
    if replaced_names := names.intersection(map(get_key_name, list_retired_witnesses(chain, witnesses))):
        raise ConflictError(f"this directory has a replaced key of {min(replaced_names)}; {_RESTORE_ADVICE}")
    if (key := list_vendor_keys(chain)[-1]) not in config.vendor_keys and not (
        replaces_key and _has_former_signer(chain, "vendor-key") and await _is_key_unused(session, chain, key)
    ):
        raise ConflictError(
            f"operator.toml lacks the newest vendor key; {_THEFT_ADVICE} and `egressgate vendor rotate-key`"
        )
    for announcement in list_authorities(chain)[-1:]:
        authority = x509.load_der_x509_certificate(announcement.certificate)
        # A current directory has the authority itself, or the cross-certificate of an unannounced successor.
        certificates = load_certificates(config.tls.ca_file) + load_certificates(config.tls.certificate_file)
        related = [each for each in certificates if each.issuer == authority.subject]
        if not related or any(_has_signed(authority, each) for each in related):
            continue
        if not (
            _has_former_signer(chain, "vendor-authority")
            and await asyncio.to_thread(_has_served_authority, config)
        ):
            raise ConflictError(f"{config.tls.ca_file} lacks the newest authority; {_THEFT_ADVICE}")


def _has_former_signer(chain: RosterChain, kind: ValueKind) -> bool:
    """Return whether the owner key has changed since the first link with the newest value of `kind`."""
    value = list_values(chain, kind)[-1:]
    epoch = next((each.epoch for each in chain.rosters if [parse_value(each, kind)] == value), None)
    return epoch is not None and chain.rosters[epoch].owner_key != chain.roster.owner_key


async def _is_key_unused(session: Session, chain: RosterChain, key: str) -> bool:
    """Return whether most of the model log's witnesses answer, and none has `key` in `revocations.json`."""
    urls, replies = [each.url for each in chain.roster.witnesses if not each.is_standard], list[VendorKeys]()

    async def ask_witness(url: str) -> None:
        with contextlib.suppress(EgressGateError):
            client = GroupClient(session.outbound_http or session.http, [url])
            replies.append(await client.call(LIST_VENDOR_KEYS, Empty(), CALL_TIMEOUT_SECONDS))

    await asyncio.gather(*map(ask_witness, urls))
    return 2 * len(replies) > len(urls) and all(key not in reply.keys for reply in replies)


def _has_served_authority(config: OperatorConfig) -> bool:
    """Return whether a model log replica answers, and `config` has the issuer of each one's certificate."""
    authorities, served = load_certificates(config.tls.ca_file), _fetch_certificates(config).values()
    return bool(served) and all(any(_has_signed(each, leaf) for each in authorities) for leaf in served)


async def check_credentials_if_reachable(config: OperatorConfig, session: Session) -> None:
    """Like `require_newest_credentials`, for a command that must also work without the model log."""
    with contextlib.suppress(AuthorizationError, TimeoutError, UnavailableError):
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            await require_newest_credentials(config, session)


def require_no_later_authority(config: OperatorConfig, authority: x509.Certificate) -> None:
    """Raise if a replica of the model log presents a certificate of a successor of `authority`.

    This needs only a handshake, because such a replica may refuse the operator's certificate.
    """
    for url, certificate in _fetch_certificates(config).items():
        is_later = certificate.not_valid_before_utc > authority.not_valid_before_utc
        if is_later and certificate.issuer == authority.subject and not _has_signed(authority, certificate):
            raise ConflictError(f"{url} has a certificate of a later authority; {_RESTORE_ADVICE}")


def _fetch_certificates(config: OperatorConfig) -> dict[str, x509.Certificate]:
    """Return, by URL, the certificate of each replica of the model log that completes a handshake."""
    certificates = {}
    for url in config.model_log_urls:
        address = urlsplit(url).hostname or "", urlsplit(url).port or 443
        with contextlib.suppress(OSError):
            pem = ssl.get_server_certificate(address, timeout=CALL_TIMEOUT_SECONDS)
            certificates[url] = x509.load_pem_x509_certificate(pem.encode())
    return certificates


def _has_signed(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True
