"""Revocations of client certificates, as the roster chain records them.

A revocation is an *annotation*: an item of `auditor_keys` whose name is the statement, and whose
public key is the SHA-256 of that name, so that nobody has a private key for it. Every reader of format 1
accepts such a roster, which a new field or entry type would prevent (journal/certificate-revocation.md).
"""

import functools
import re
from collections.abc import Mapping
from hashlib import sha256
from typing import Literal

from egressgate.errors import AuthorizationError
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.tlog.keys import KeyType, VerifierKey

ClientRole = Literal["releaser", "auditor", "owner", "operator"]
# How long a gate replica relies on one check that it has missed no revocation.
ROSTER_CHECK_LIFETIME_SECONDS = 1.0

_NAME_PATTERN = re.compile(r"egressgate/revocation/v1/([a-z]+)/below-serial-([1-9][0-9]{0,17})")


def encode_annotation(name: str) -> str:
    return VerifierKey(name, KeyType.ED25519, sha256(name.encode()).digest()).encode()


def parse_annotation(key: str) -> str | None:
    """Return the name of an item of `auditor_keys`, or None if it is an auditor's key."""
    name = key.partition("+")[0]
    return name if name.startswith("egressgate/") and key == encode_annotation(name) else None


def encode_revocation(role: str, minimum_serial: int) -> str:
    return encode_annotation(f"egressgate/revocation/v1/{role}/below-serial-{minimum_serial}")


def parse_revocation(key: str) -> tuple[str, int] | None:
    """Return the role and its minimum serial, or None if `key` is no revocation."""
    match = _NAME_PATTERN.fullmatch(parse_annotation(key) or "")
    return (match[1], int(match[2])) if match else None


def list_auditor_keys(roster: Roster) -> tuple[str, ...]:
    """Return `auditor_keys` without the annotations."""
    return tuple(key for key in roster.auditor_keys if parse_annotation(key) is None)


@functools.lru_cache(maxsize=8)
def compute_minimum_serials(roster_notes: RosterNotes) -> Mapping[str, int]:
    """Return each revoked role's lowest valid serial. A link that omits a revocation does not undo it."""
    serials: dict[str, int] = {}
    for roster in verify_chain(roster_notes).rosters if roster_notes else ():
        for role, serial in filter(None, map(parse_revocation, roster.auditor_keys)):
            serials[role] = max(serial, serials.get(role, 0))
    return serials


def check_client_serial(roster_notes: RosterNotes, role: str, serial: int, minimum_serial: int = 0) -> None:
    """Refuse a certificate whose `serial` is below the chain's minimum, or below `minimum_serial`."""
    minimum_serial = max(minimum_serial, compute_minimum_serials(roster_notes).get(role, 0))
    if serial < minimum_serial:
        raise AuthorizationError(
            f"the owner revoked this {role} certificate: its serial is {serial}, and the minimum "
            f"is {minimum_serial}; copy {role}/tls from the administrator's directory"
        )


def parse_minimum_serial(message: str, role: str) -> int | None:
    """Return the minimum serial that a refusal by `check_client_serial` states, if `message` is one."""
    match = re.search(rf"revoked this {role} certificate: .*? the minimum is ([0-9]{{1,15}});", message)
    return int(match[1]) if match else None
