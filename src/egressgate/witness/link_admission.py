"""Decides which roster links a witness stores (journal/second-credential.md).

A shard and the model log act on the links that witnesses hold, so the owner's signature must not suffice.
A new link is **endorsed** if a replica key or the log key of the last stored roster has signed for it: the
request, or, if a restored leader lacks such a key, a checkpoint that nobody else can have read yet. A key of
an earlier roster endorses nothing, not even a branch from that roster, because it may have been stolen.
"""

import asyncio
import contextlib
import math
from collections.abc import Collection
from dataclasses import dataclass

from egressgate.api.witness import KnownCheckpoints
from egressgate.authorization.link_confirmation import LinkConfirmer, get_confirmation_advice
from egressgate.errors import AuthorizationError, UnavailableError, VerificationError
from egressgate.ledger.abandoned_branches import count_shared_links
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.endorsement import list_gate_signers
from egressgate.ledger.roster import Roster
from egressgate.node.environment import Environment
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import Note, parse_note, verify_signatures
from egressgate.witness import rules
from egressgate.witness.registry import MAX_NOTES_PER_REPLY, LogRegistry

CHALLENGE_SECONDS = 60.0


@dataclass(slots=True)
class _Challenge:
    """A checkpoint that the witness refused for lack of links, and the unsigned links that followed it."""

    checkpoint: Checkpoint
    expiry_time: float
    chain: RosterChain | None = None
    is_contested: bool = False  # Two chains followed, and at most one of them is the gate's.
    lacks_peers: bool = False  # Too few have answered, and a silent one may have published the checkpoint.


class LinkAdmission:
    def __init__(self, logs: LogRegistry, own_key: VerifierKey, environment: Environment) -> None:
        self._logs = logs
        self._own_key = own_key
        self._confirmer = LinkConfirmer(environment)
        self._challenges: dict[str, _Challenge] = {}  # By `Enrolment.origin`.

    async def add_chain(self, chain: RosterChain, signer: VerifierKey | None) -> None:
        """Store `chain`, or keep it for `answer_challenge`, or raise `AuthorizationError`."""
        signers = [signer] if signer else []
        stored = self._find_stored_chain(origin := chain.enrolment.origin)
        if stored is not None and chain.notes[-1] not in stored.notes:
            await self._logs.wait_until_caught_up(origin)  # An old disk may lack the revocation of `signer`.
        held_count = 0
        for count_links in (self._count_held_links, self._count_confirmed_links):
            if self._is_endorsed(chain, signers) or held_count == len(chain.notes):
                break
            if (held_count := max(held_count, await count_links(chain))) < len(chain.notes):
                with contextlib.suppress(VerificationError):  # The prefix is empty, or of another branch.
                    self._logs.add_chain(chain.notes[:held_count])
        if self._is_endorsed(chain, signers) or held_count == len(chain.notes):
            await self._store_chain(chain)
        else:
            self._keep_unsigned_chain(chain, signer, held_count)

    def open_challenge(self, note: Note, checkpoint: Checkpoint) -> None:
        """Expect the links of the refused `note`. A replay of an earlier checkpoint ends no challenge."""
        if (stored := self._find_stored_chain(checkpoint.origin)) is None or self._is_cosigned(checkpoint):
            return
        challenge = self._find_challenge(stored.enrolment.origin)
        if challenge and (challenge.checkpoint == checkpoint or challenge.checkpoint.size > checkpoint.size):
            return
        if list_gate_signers(note, [stored.roster]):
            expiry_time = asyncio.get_running_loop().time() + CHALLENGE_SECONDS
            self._challenges[stored.enrolment.origin] = _Challenge(checkpoint, expiry_time)

    async def answer_challenge(self, note: Note, checkpoint: Checkpoint, epoch: int) -> None:
        """Store the unsigned links that arrived between two submissions of `note`, if it endorses them."""
        if (stored := self._find_stored_chain(checkpoint.origin)) is None:
            return
        challenge = self._find_challenge(stored.enrolment.origin)
        if challenge is None or challenge.checkpoint != checkpoint or (chain := challenge.chain) is None:
            return
        signers = list_gate_signers(note, [stored.roster])
        if epoch != chain.roster.epoch or not signers or not _has_replica_signatures(note, chain.roster):
            return
        try:
            replies = await self._logs.fetch_other_copies(checkpoint.origin, stored)
        except UnavailableError:  # The gate must get its refusal, after which it sends the links again.
            challenge.lacks_peers = True
            return
        other_replies = [reply for reply in replies.values() if chain.notes[-1] not in reply.roster_notes]
        if challenge.is_contested or any(_is_published(note, stored.roster, each) for each in other_replies):
            return
        if not self._is_cosigned(checkpoint) and self._is_endorsed(chain, signers):
            challenge.expiry_time = 0
            await self._store_chain(chain)

    def _keep_unsigned_chain(self, chain: RosterChain, signer: VerifierKey | None, held_count: int) -> None:
        subject = f"roster {held_count} of {chain.enrolment.site} is not endorsed"
        if signer is not None or (challenge := self._find_challenge(chain.enrolment.origin)) is None:
            raise AuthorizationError(
                f"{subject}: no replica key of the witness's last roster signed the request, and no witness "
                f"or shard that has answered holds it; {get_confirmation_advice(chain)}"
            )
        challenge.chain = challenge.chain or chain
        challenge.is_contested |= challenge.chain.notes != chain.notes
        if challenge.is_contested:
            raise AuthorizationError(
                f"{subject}: two unsigned requests differ; {get_confirmation_advice(chain)}"
            )
        if challenge.lacks_peers:
            raise AuthorizationError(
                f"{subject}: too few of the witness's peers answer; {get_confirmation_advice(chain)}"
            )

    async def _count_held_links(self, chain: RosterChain) -> int:
        """Return how many links of `chain` need no endorsement, because a peer or a shard has admitted them.

        If none knows the log, that is all of them, but only once the shard has answered too. A silent shard
        may hold another first link, so this witness may have lost the log.
        """
        stored = self._find_stored_chain(chain.enrolment.origin)
        if stored is not None and stored.notes[0] != chain.notes[0]:
            return 0  # Its enrolment could name any server as a shard.
        try:
            replies = await self._logs.fetch_other_copies(chain.enrolment.origin, chain)
        except UnavailableError:  # Too few peers have answered.
            replies = await self._logs.fetch_other_copies(chain.enrolment.origin, chain, asks_peers=False)
            if not any(reply.roster_notes for reply in replies.values()):
                raise
        copies = [reply.roster_notes for reply in replies.values()]
        if (stored := self._find_stored_chain(chain.enrolment.origin)) is not None:
            copies.append(stored.notes)
        shard_urls = chain.enrolment.mirror.urls if chain.enrolment.mirror else ()
        if any(copies):
            return max(count_shared_links(chain.notes, notes) for notes in copies)
        if 2 * sum(url in replies for url in shard_urls) >= len(shard_urls):
            return len(chain.notes)
        if not self._logs.has_peers:  # It may have no outside route, and a roster tolerates one such witness.
            return 1
        is_joining = self._own_key not in chain.roster.signer_keys
        if is_joining and (held_count := await self._confirmer.count_witness_links(chain, chain.roster)):
            return held_count
        raise UnavailableError(
            f"neither this witness nor its peers know {chain.enrolment.site}, so its shard must answer first"
        )

    async def _count_confirmed_links(self, chain: RosterChain) -> int:
        """A witness that is about to join the log asks those of its stored roster, as a shard does."""
        stored = self._find_stored_chain(chain.enrolment.origin)
        if (
            stored is None
            or stored.notes[-1] not in chain.notes
            or self._own_key in stored.roster.signer_keys
        ):
            return 0
        return (await self._confirmer.confirm_links(chain, len(stored.notes))).link_count

    def _is_endorsed(self, chain: RosterChain, signers: Collection[VerifierKey]) -> bool:
        if (stored := self._find_stored_chain(chain.enrolment.origin)) is None:
            return False
        keys = {key.public_key for key in stored.roster.internal_keys}
        is_stored = stored.notes[: len(chain.notes)] == chain.notes
        return is_stored or any(signer.public_key in keys for signer in signers)

    async def _store_chain(self, chain: RosterChain) -> None:
        self._logs.add_chain(chain.notes, await self._logs.find_abandoned_chain(chain.notes))

    def _find_stored_chain(self, origin: str) -> RosterChain | None:
        """`origin` may be that of a successor whose link the witness lacks."""
        site = self._logs.sites.get(origin) or self._logs.sites.get(origin.rpartition("/")[0])
        return site.chain if site else None

    def _find_challenge(self, origin: str) -> _Challenge | None:
        challenge = self._challenges.get(origin)
        return challenge if challenge and asyncio.get_running_loop().time() < challenge.expiry_time else None

    def _is_cosigned(self, checkpoint: Checkpoint) -> bool:
        cosigned = self._logs.get_record(checkpoint.origin).cosigned
        return checkpoint.size <= rules.read_checkpoint(checkpoint.origin, cosigned).size


def _has_replica_signatures(note: Note, roster: Roster) -> bool:
    try:
        roster.verify_replica_signatures(note)
    except VerificationError:
        return False
    return True


def _is_published(note: Note, roster: Roster, reply: KnownCheckpoints) -> bool:
    """Return whether the source of `reply` may have shown `note` to anyone.

    A larger tree without a witness quorum that the replicas signed before `note` is on a branch that a
    restore has abandoned. Only the keys of the stored `roster` date a tree: a new link can list any others.
    """
    keys = roster.list_replica_keys()
    size = parse_checkpoint(note.text).size
    signing_time = min(verify_signatures(note, keys).values(), default=-math.inf)
    for data in reply.checkpoints[:MAX_NOTES_PER_REPLY]:
        with contextlib.suppress(VerificationError):
            if (held := parse_note(data)).text == note.text:
                return True
            held_time = max(verify_signatures(held, keys).values(), default=math.inf)
            is_witnessed = roster.has_witness_quorum(verify_signatures(held, roster.list_witness_keys()))
            if parse_checkpoint(held.text).size >= size and (is_witnessed or held_time >= signing_time):
                return True
    return False
