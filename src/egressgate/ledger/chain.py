"""Verification of a log's chain of owner-signed rosters."""

import contextlib
import sys
from dataclasses import dataclass

import msgspec

from egressgate.caching import cache_by_size
from egressgate.errors import AuthorizationError, SequenceError, SignatureError, VerificationError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.roster import Enrolment, Mirror, Roster, Supersession
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.keys import VerifierKey, parse_verifier_key

MAX_CHAIN_BYTES = 16 * 2**20  # Bounds one site's memory in a service. A change every day fits for 18 years.
# Of the model log, and of a site's log before format 3. Their readers may be of version 0.4.0.
MAX_FORMAT_2_LINK_COUNT = 1024
CHAIN_CACHE_BYTES = 128 * 2**20  # A witness or shard holds one chain for each of its sites.

RosterNotes = tuple[str, ...]  # Signed `Roster` statements, from epoch 0.


class TrustAnchor(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The two public values that identify a log and all its successors."""

    origin: str
    owner_key: str


class Trust(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of `trust.toml`."""

    site: TrustAnchor
    model_log: TrustAnchor


@dataclass(frozen=True, slots=True)
class RosterChain:
    """A chain that is valid in itself. Its holder still checks `anchor` or `enrolment.vendor_key`."""

    notes: RosterNotes
    rosters: tuple[Roster, ...]
    enrolment: Enrolment  # Of the newest roster.
    head_sha256: str  # The `previous_sha256` of the next link.

    @property
    def roster(self) -> Roster:
        return self.rosters[-1]

    @property
    def anchor(self) -> TrustAnchor:
        return TrustAnchor(self.enrolment.origin, self.enrolment.owner_key)

    def get_last_roster(self, generation: int) -> Roster:
        return next(roster for roster in reversed(self.rosters) if roster.generation == generation)

    def get_link_digest(self, epoch: int) -> str:
        next_digest = self.rosters[epoch + 1].previous_sha256 if epoch < self.roster.epoch else None
        return next_digest or self.head_sha256

    def list_mirrors(self) -> list[Mirror]:
        """Return the mirror of each roster that has one, by epoch."""
        return [mirror for roster in self.rosters if (mirror := roster.mirror) is not None]

    def verify_receipt(self, note: str) -> Receipt:
        """Accept the signature of a former shard too: a move does not revoke its receipts."""
        signed = parse_statement(note, Receipt)
        line = signed.note.signatures[0]
        for mirror in reversed(self.list_mirrors()):
            key = parse_verifier_key(mirror.key)
            if (key.name, key.key_id) == (line.name, line.key_id):
                return signed.verify_signer(mirror.key)
        raise SignatureError("receipt-signature", f"not signed by a shard of {self.enrolment.site}")

    def verify_anchor(self, anchor: TrustAnchor) -> "RosterChain":
        if self.anchor != anchor:
            raise VerificationError("trust-anchor", f"the roster chain is not that of {anchor.origin}")
        return self

    def select_longer(self, other: "RosterChain") -> "RosterChain":
        """Return whichever chain extends the other."""
        shorter, longer = (other, self) if len(other.notes) < len(self.notes) else (self, other)
        if longer.notes[: len(shorter.notes)] != shorter.notes:
            raise VerificationError("roster-fork", f"two roster chains of {self.enrolment.origin} diverge")
        return longer

    def supersedes_branch(self, other: "RosterChain") -> bool:
        """Return whether the newest owner key of `other`, which could extend it at will, has ended it.

        If that key also signed this chain's first other link, it has passed its authority on to this chain.
        """
        return any(
            self._has_supersession(roster, other)
            for roster in self.rosters
            if roster.supersessions and self._starts_successor(roster)
        )

    @property
    def ends_with_read_grant(self) -> bool:
        """A read grant is a link with supersessions that starts no successor, and so ends no branch."""
        return bool(self.roster.supersessions) and not self._starts_successor(self.roster)

    def may_read_branch(self, other: "RosterChain") -> bool:
        """Return whether the last link lets this chain's keys read a shard that holds `other`."""
        return self.ends_with_read_grant and self._has_supersession(self.roster, other)

    def _starts_successor(self, roster: Roster) -> bool:
        return roster.generation > self.rosters[roster.epoch - 1].generation

    def _has_supersession(self, roster: Roster, other: "RosterChain") -> bool:
        for note in roster.supersessions or ():
            signed = parse_statement(note, Supersession)
            if signed.body.superseded_sha256 == other.head_sha256:
                with contextlib.suppress(VerificationError):
                    signed.verify_signer(self.select_superseding_key(other, roster.epoch - 1))
                    return True
        return False

    def select_superseding_key(self, other: "RosterChain", epoch: int) -> str:
        """Return the owner key that must sign a supersession of `other` in the link after `epoch`."""
        shared_count = sum(own == note for own, note in zip(self.notes, other.notes, strict=False))
        is_unchanged = shared_count and self.rosters[shared_count - 1].owner_key == other.roster.owner_key
        return self.rosters[epoch].owner_key if is_unchanged else other.roster.owner_key

    def authorize_replica(self, signer: VerifierKey) -> None:
        if signer not in self.roster.list_replica_keys():
            raise AuthorizationError(f"{signer.name} is not a current replica key of {self.enrolment.site}")

    def authorize_reader(self, signer: VerifierKey) -> None:
        """Accept a current auditor key or replica key."""
        if not self.roster.lists_reader(signer):
            raise AuthorizationError(f"{signer.name} is not a current key of {self.enrolment.site}")


@cache_by_size(CHAIN_CACHE_BYTES, lambda notes: sum(map(sys.getsizeof, notes)))
def verify_chain(notes: RosterNotes) -> RosterChain:
    """Verify each link of `notes` against the one before it."""
    if not 0 < (size_bytes := sum(len(note.encode()) for note in notes)) <= MAX_CHAIN_BYTES:
        raise VerificationError("roster", f"a chain has 1 to {MAX_CHAIN_BYTES} bytes, not {size_bytes}")
    prefixes = (verify_chain.results.get((notes[:count],)) for count in range(len(notes) - 1, 0, -1))
    chain = next(filter(None, prefixes), None) or _extend_chain(None, notes[:1])
    for count in range(len(chain.notes) + 1, len(notes) + 1):
        chain = _extend_chain(chain, notes[:count])
    return chain


def _extend_chain(previous: RosterChain | None, notes: RosterNotes) -> RosterChain:
    """Verify the last of `notes`. `previous` is the chain of the others."""
    signed = parse_statement(notes[-1], Roster)
    roster = signed.body

    # 1. The vendor signed the enrolment, and the previous link's owner key signed this link.
    signed_enrolment = parse_statement(roster.enrolment, Enrolment)
    enrolment = signed_enrolment.verify_signer(signed_enrolment.body.vendor_key)
    signed.verify_signer(previous.roster.owner_key if previous else enrolment.owner_key)

    # 2. The link is at its stated position, in the log that it names.
    if (roster.epoch, roster.previous_sha256) != (len(notes) - 1, previous.head_sha256 if previous else None):
        raise SequenceError("roster-order", f"epoch {roster.epoch} does not follow the previous link")
    if roster.origin != enrolment.format_origin(roster.generation):
        raise VerificationError("roster", f"the log key's name {roster.origin} is not the enrolled origin")

    # 3. The quorums exclude a fork, and nothing permanent changed.
    roster.verify_structure()
    for note in roster.supersessions or ():
        supersession = parse_statement(note, Supersession).body
        if previous is None or supersession.successor_sha256 != roster.compute_successor_digest():
            raise VerificationError("roster", f"epoch {roster.epoch} has a supersession for another link")
    if previous is not None:
        _verify_continuity(previous, roster, enrolment)
    elif roster.generation != 0 or roster.last_witnessed is not None:
        raise VerificationError("roster", "epoch 0 must start generation 0")
    return RosterChain(
        notes, (*(previous.rosters if previous else ()), roster), enrolment, signed.compute_text_digest()
    )


def _verify_continuity(previous: RosterChain, roster: Roster, enrolment: Enrolment) -> None:
    if msgspec.structs.replace(enrolment, mirror=previous.enrolment.mirror) != previous.enrolment:
        raise VerificationError("roster", "a new enrolment may change only the mirror")
    generation_step = roster.generation - previous.roster.generation
    if len(roster.replicas) != len(previous.roster.replicas) and (enrolment.is_model_log or generation_step):
        detail = "the number of replicas is fixed in the model log, and in the link that starts a successor"
        raise VerificationError("roster", detail)
    for index, replica in enumerate(roster.replicas):
        # A removed replica's serial stays in force, so that its return revives no revoked certificate.
        earlier = (link.replicas[index] for link in reversed(previous.rosters) if index < len(link.replicas))
        if replica.serial < next(earlier, replica).serial:
            raise VerificationError("roster", "a replica's certificate serial cannot decrease")
    if generation_step not in (0, 1) or (generation_step == 1 and roster.last_witnessed is None):
        raise VerificationError("roster", "a successor log must name the last witnessed checkpoint")
