"""Proves to a releaser, which reaches no witness itself, that the replicas which it trusts are not replaced.

A witness signs each report together with the request's nonce. The gate derives that nonce from the releaser's
challenge, so it cannot replay an earlier report. It adds its own salt, so the releaser chooses no bit that
crosses the boundary.
A standard witness holds no roster. If a quorum can consist of those and of silent ones, the shard signs too.
"""

import hashlib
from collections.abc import Collection
from typing import Annotated

import msgspec

from egressgate.api.log import Message
from egressgate.api.rosters import select_first_epoch, shorten_chain
from egressgate.api.shard import MirrorRequest
from egressgate.api.witness import LogReport
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.interfaces import Response
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import NONCE_SIZE_BYTES

_Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_SIZE_BYTES, max_length=NONCE_SIZE_BYTES)]


class RosterChallenge(Message, frozen=True, kw_only=True):
    challenge: _Nonce


class SignedReport(Message, frozen=True, kw_only=True):
    signer: str  # The request's `SIGNER_HEADER`.
    response: Response  # To `REPORT_LOG` for the newest origin of the chain, or to `build_shard_query`.


class RosterProof(Message, frozen=True, kw_only=True):
    roster_notes: RosterNotes
    salt: _Nonce
    reports: dict[str, SignedReport]  # By the key of a witness or of the shard.


def derive_nonce(challenge: bytes, salt: bytes) -> bytes:
    return hashlib.sha256(b"egressgate/roster-proof/v1" + challenge + salt).digest()[:NONCE_SIZE_BYTES]


# Role releaser. Leader only.
PROVE_ROSTER = Endpoint("/v1/prove-roster", RosterChallenge, RosterProof)


def confirms_roster(report: LogReport, chain: RosterChain) -> bool:
    """Return whether a witness knows the log, and no replacement or witness change that `chain` lacks."""
    notes, roster = report.roster_notes, chain.roster
    if notes == chain.notes[: len(notes)]:
        return bool(notes)
    reported = verify_chain(notes).verify_anchor(chain.anchor).roster
    # A former witness learns of no later replacement.
    return {each.key for each in reported.witnesses} == {each.key for each in roster.witnesses} and all(
        other.serial <= own.serial for other, own in zip(reported.replicas, roster.replicas, strict=False)
    )


def has_confirming_quorum(roster: Roster, keys: Collection[str]) -> bool:
    """A standard witness holds no roster, so it counts without a report."""
    return roster.has_witness_quorum(
        [parse_verifier_key(each.key) for each in roster.witnesses if each.is_standard or each.key in keys]
    )


def needs_shard_report(roster: Roster, keys: Collection[str]) -> bool:
    """Return whether a quorum without any of the witnesses `keys` can have cosigned a replacement."""
    return not intersects_every_quorum(roster, list(map(parse_verifier_key, keys)))


def build_shard_query(chain: RosterChain) -> MirrorRequest:
    """For `READ_MIRROR_HEAD`, which the shard refuses to a replaced key before that replacement succeeds."""
    request = MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
    return shorten_chain(request, select_first_epoch(chain.notes, 0))
