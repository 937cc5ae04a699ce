"""The two public files that a site and the vendor exchange when the site joins."""

from typing import Literal

import msgspec

from egressgate.errors import FormatError, InputError, VerificationError
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Enrolment, Url, Witness
from egressgate.ledger.statement import Statement, parse_statement
from egressgate.owner.token_key import TokenKey
from egressgate.provision.layout import check_site_name
from egressgate.tlog.keys import KeyType, parse_verifier_key


class EnrolmentRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """From the site. It is unsigned: an enrolment is of no use without the private half of `owner_key`."""

    format: Literal[1] = 1
    site: str
    owner_key: str

    def __post_init__(self) -> None:
        check_site_name(self.site)
        check_note_key("owner_key", self.owner_key)


class EnrolmentResponse(Statement, frozen=True, kw_only=True):
    """From the vendor, signed by the vendor key."""

    kind = "enrolment-response"

    enrolment: str
    witnesses: tuple[Witness, ...]
    model_log: TrustAnchor
    model_log_urls: tuple[Url, ...]
    ca_certificate: str  # The PEM authority of the vendor's servers.


def verify_response(response_note: str, vendor_key: str) -> tuple[EnrolmentResponse, Enrolment]:
    """Check the response against `vendor_key`, which the site must have received by another channel."""
    check_note_key("vendor_key", vendor_key)
    try:
        response = parse_statement(response_note.strip() + "\n", EnrolmentResponse).verify_signer(vendor_key)
        enrolment = parse_statement(response.enrolment, Enrolment)  # It may precede a rotation of the key.
        return response, enrolment.verify_signer(enrolment.body.vendor_key)
    except VerificationError as error:
        raise InputError(f"the file is not an enrolment response signed by {vendor_key}: {error}") from error


def check_owner_key(description: str, key: str | TokenKey) -> None:
    """Check the format of an offline key, or that a token's key signs."""
    if isinstance(key, TokenKey):
        key.check_signing()
    else:
        check_note_key(description, key)


def check_note_key(description: str, key: str) -> None:
    try:
        key_type = parse_verifier_key(key).key_type
    except FormatError as error:
        raise InputError(f"{description} is not a verifier key: {error.detail}") from error
    if key_type != KeyType.ED25519:
        raise InputError(f"{description} is a cosignature key; it must be an Ed25519 note key")
