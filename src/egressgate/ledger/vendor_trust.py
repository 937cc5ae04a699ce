"""The vendor's later keys and certificate authorities, as annotations of roster chains.

The model log's chain announces each one, and a site's chain records that its owner has accepted it. A value
is split over the names of several annotations of one link (journal/vendor-credentials.md).
"""

import base64
import contextlib
from typing import Literal, NamedTuple

from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.revocation import encode_annotation, parse_annotation
from egressgate.ledger.roster import Roster

ValueKind = Literal["vendor-key", "vendor-authority", "accepted-authority", "partial-approval"]

_PART_LENGTH = 200  # A name has at most 255 characters.
_SLOT_SIZE_BYTES = 4


class AuthorityAnnouncement(NamedTuple):
    first_slot: int  # Sites from this slot on got the authority with their enrolment.
    certificate: bytes  # DER.

    @property
    def sha256(self) -> str:
        return compute_digest(self.certificate)

    def encode_annotations(self) -> list[str]:
        return encode_value("vendor-authority", self.first_slot.to_bytes(_SLOT_SIZE_BYTES) + self.certificate)


def encode_value(kind: ValueKind, value: bytes) -> list[str]:
    text = base64.urlsafe_b64encode(value).decode()
    return [
        encode_annotation(f"egressgate/{kind}/v1/{start}/{text[start : start + _PART_LENGTH]}")
        for start in range(0, len(text), _PART_LENGTH)
    ]


def parse_value(roster: Roster, kind: ValueKind) -> bytes:
    """Return the link's value of `kind`, which is empty if it is absent or malformed."""
    names = (parse_annotation(key) for key in roster.auditor_keys if key.startswith(f"egressgate/{kind}/v1/"))
    with contextlib.suppress(ValueError):
        return base64.urlsafe_b64decode("".join(name.rpartition("/")[2] for name in names if name))
    return b""


def list_values(chain: RosterChain, kind: ValueKind) -> list[bytes]:
    """A link may repeat the annotations of the previous one."""
    return list(dict.fromkeys(value for roster in chain.rosters if (value := parse_value(roster, kind))))


def list_vendor_keys(chain: RosterChain) -> list[str]:
    """Return the key of the enrolment, and each later one. A site trusts only the last for proposals."""
    later_keys = [value.decode(errors="replace") for value in list_values(chain, "vendor-key")]
    return [chain.enrolment.vendor_key, *later_keys]


def list_authorities(model_chain: RosterChain) -> list[AuthorityAnnouncement]:
    return [
        AuthorityAnnouncement(int.from_bytes(value[:_SLOT_SIZE_BYTES]), value[_SLOT_SIZE_BYTES:])
        for value in list_values(model_chain, "vendor-authority")
    ]


def find_pending_key(model_chain: RosterChain, site_chain: RosterChain) -> str | None:
    """Return the vendor's newest key if the site trusts an earlier one. A stale chain proposes none."""
    *former_keys, key = list_vendor_keys(model_chain)
    return key if list_vendor_keys(site_chain)[-1] in former_keys else None


def find_accepted_authority(site_chain: RosterChain) -> bytes | None:
    """Return the DER certificate of the vendor's authority that the owner accepted last."""
    return next(reversed(list_values(site_chain, "accepted-authority")), None)


def find_pending_authority(model_chain: RosterChain, site_chain: RosterChain) -> AuthorityAnnouncement | None:
    """Return the vendor's newest authority if the site trusts an earlier one."""
    authorities = list_authorities(model_chain)
    if not authorities or (site_chain.enrolment.slot or 0) >= authorities[-1].first_slot:
        return None
    accepted = find_accepted_authority(site_chain)
    if accepted and all(each.certificate != accepted for each in authorities[:-1]):
        return None
    return authorities[-1]
