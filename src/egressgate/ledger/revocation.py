"""Revocations of a site's client certificates, as the roster chain records them.

A revocation is an item of `auditor_keys` whose name states a role and its lowest valid serial, and whose
public key is the SHA-256 of that name, so that nobody has a private key for it. Every reader of format 1
accepts such a roster, which a new field or entry type would prevent (journal/certificate-revocation.md).
"""

import functools
import re
from collections.abc import Mapping
from hashlib import sha256
from typing import Literal

from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.tlog.keys import KeyType, VerifierKey

ClientRole = Literal["releaser", "auditor", "owner"]

_NAME_PATTERN = re.compile(r"egressgate/revocation/v1/([a-z]+)/below-serial-([1-9][0-9]{0,17})\+")


def encode_revocation(role: str, minimum_serial: int) -> str:
    name = f"egressgate/revocation/v1/{role}/below-serial-{minimum_serial}"
    return VerifierKey(name, KeyType.ED25519, sha256(name.encode()).digest()).encode()


def parse_revocation(key: str) -> tuple[str, int] | None:
    """Return the role and its minimum serial, or None if `key` is an auditor's key."""
    match = _NAME_PATTERN.match(key)
    if match is None or key != encode_revocation(match[1], int(match[2])):
        return None
    return match[1], int(match[2])


def list_auditor_keys(roster: Roster) -> tuple[str, ...]:
    """Return `auditor_keys` without the revocations."""
    return tuple(key for key in roster.auditor_keys if parse_revocation(key) is None)


@functools.lru_cache(maxsize=8)
def compute_minimum_serials(roster_notes: RosterNotes) -> Mapping[str, int]:
    """Return each revoked role's lowest valid serial. A link that omits a revocation does not undo it."""
    serials: dict[str, int] = {}
    for roster in verify_chain(roster_notes).rosters if roster_notes else ():
        for role, serial in filter(None, map(parse_revocation, roster.auditor_keys)):
            serials[role] = max(serial, serials.get(role, 0))
    return serials
