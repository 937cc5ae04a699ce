"""Applies `authorization/link_confirmation.py` to a shard. Delivered entries can prove a link too."""

from collections.abc import Iterator
from typing import NamedTuple

from egressgate.api.shard import Delivery
from egressgate.authorization.link_confirmation import Confirmation, LinkConfirmer, get_confirmation_advice
from egressgate.errors import AuthorizationError
from egressgate.ledger.abandoned_branches import count_shared_links, find_fork_epoch, list_revoked_readers
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.endorsement import list_gate_signers
from egressgate.ledger.log_state import HandoverEntry, LogState, RosterEntry
from egressgate.ledger.roster import Roster
from egressgate.ledger.statement import parse_statement
from egressgate.shard.operator_links import ConfirmedChains
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import Snapshot
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import Note, parse_note, verify_signatures

_ROSTER_CHANGE_PREFIXES = (b'{"type":"roster",', b'{"type":"handover",')


class _SignedChain(NamedTuple):
    """A checkpoint, and the number of links in its tree."""

    link_count: int
    note: Note


class LinkRule:
    def __init__(self, replica: ShardReplica) -> None:
        self._confirmer = LinkConfirmer(replica.environment, replica.settings.shard)
        self._witness_confirmer = LinkConfirmer(replica.environment)
        self._unconfirmed_chains: dict[str, RosterChain] = {}  # By `Enrolment.origin`.
        self.confirmed_chains = ConfirmedChains(replica)

    def keep_unconfirmed_chain(self, chain: RosterChain) -> None:
        """Let later requests name these links, which are too many for one. That gives them no authority."""
        kept = self._unconfirmed_chains.get(chain.enrolment.origin)
        if kept is None or chain.notes[-1] not in kept.notes:  # Another sender may be some pages ahead.
            self._unconfirmed_chains[chain.enrolment.origin] = chain

    def find_named_chain(self, snapshot: Snapshot) -> RosterChain | None:
        """Return the longest chain in which a request's `roster_base` can name a link."""
        stored, kept = snapshot.chain, self._unconfirmed_chains.get(snapshot.key)
        if kept is not None and (stored is None or stored.notes[-1] in kept.notes[:-1]):
            return kept
        self._unconfirmed_chains.pop(snapshot.key, None)
        return stored

    async def confirm_links(
        self, chain: RosterChain, snapshot: Snapshot, proven_count: int = 0
    ) -> Confirmation:
        """It sends no request if `snapshot` has all of `chain`."""
        trusted_count = max(proven_count, self._count_trusted_links(chain, snapshot))
        return await self._confirmer.confirm_links(chain, trusted_count)

    async def confirm_signer(
        self, chain: RosterChain, snapshot: Snapshot, signer: VerifierKey, *, is_refill: bool = False
    ) -> None:
        """Raise unless a confirmed roster lists `signer` too. The last link of `chain` does.

        With `is_refill`, silence refuses a replica's key as a denial does, so that the gate tries its others.
        """
        if snapshot.chain is not None and snapshot.chain.roster.lists_reader(signer):
            return
        is_replica = signer in chain.roster.list_replica_keys()
        replica_key = signer if is_replica else None
        confirmation = await self._confirmer.confirm_links(
            chain,
            self._count_trusted_links(chain, snapshot),
            skips_silent_rosters=not snapshot.mirrors,  # Such a shard has nothing to read.
            replica_key=replica_key,
        )
        if not chain.rosters[confirmation.link_count - 1].lists_reader(signer):
            error = confirmation.build_error(chain)
            if is_replica and is_refill:
                raise AuthorizationError(str(error))
            raise error
        if stored := self._find_contradicted_chain(chain, snapshot):
            held_count = await self._confirmer.count_witness_links(chain, stored.roster, replica_key)
            is_listed = bool(held_count) and chain.rosters[held_count - 1].lists_reader(signer)
            if signer.encode() in list_revoked_readers(stored):
                if not is_listed or held_count <= count_shared_links(chain.notes, stored.notes):
                    raise AuthorizationError(
                        f"another branch of the roster chain has revoked {signer.name}; "
                        f"{get_confirmation_advice(chain)}"
                    )
            elif held_count and not is_listed:
                raise Confirmation(held_count, is_denied=True).build_error(chain)

    def _count_trusted_links(self, chain: RosterChain, snapshot: Snapshot) -> int:
        sources = filter(None, (snapshot.chain, self.confirmed_chains.find_branch(snapshot)))
        return max((count_shared_links(chain.notes, each.notes) for each in sources), default=0)

    def _find_contradicted_chain(self, chain: RosterChain, snapshot: Snapshot) -> RosterChain | None:
        """Return the stored chain if `chain` diverges from it with a link that the operator has not sent.

        Such a branch can begin at a roster whose keys are revoked, and whose witnesses no audit asks.
        """
        stored = snapshot.chain
        epoch = find_fork_epoch(stored.notes, chain.notes) if stored else None
        return stored if epoch is not None and self._count_trusted_links(chain, snapshot) <= epoch else None

    async def select_confirmed_chain(self, chain: RosterChain, snapshot: Snapshot) -> RosterChain:
        return verify_chain(chain.notes[: (await self.confirm_links(chain, snapshot)).link_count])

    async def confirm_delivery(
        self, chain: RosterChain, logged_chain: RosterChain, snapshot: Snapshot, delivery: Delivery
    ) -> None:
        """Raise unless each link whose keys signed `delivery` is proven or confirmed.

        `logged_chain` is the prefix of `chain` that the leaves lead to.

        A handover has the quorums of both rosters, and so proves its link. An override or a successor names
        its own witnesses, so a replica majority of the last proven roster must sign a tree that has it.
        """
        link_count = len((chain if chain.enrolment.is_model_log else logged_chain).notes)
        if (proven_count := max(1, self._count_trusted_links(chain, snapshot))) >= link_count:
            return
        stored = self._find_contradicted_chain(chain, snapshot)
        if stored and not list_gate_signers(parse_note(delivery.checkpoint), [stored.roster]):
            held_count = await self._confirmer.count_witness_links(chain, stored.roster)
            if held_count <= count_shared_links(chain.notes, stored.notes):
                raise AuthorizationError(
                    f"no key or witness of the stored roster {stored.roster.epoch} of {chain.enrolment.site} "
                    f"confirms this branch; {get_confirmation_advice(chain)}"
                )
        for signed in (
            *_iterate_handovers(chain, delivery),
            _SignedChain(link_count, parse_note(delivery.checkpoint)),
        ):
            if not _is_proven(chain, snapshot, proven_count, signed):
                confirmation = await self.confirm_links(chain, snapshot, proven_count)
                proven_count = confirmation.link_count
                if not _is_proven(chain, snapshot, proven_count, signed) and not (
                    _has_former_signer(chain, snapshot, proven_count, signed.note)
                    and await self._has_replaced_lost_witnesses(chain, proven_count)
                ):
                    raise confirmation.build_error(chain)
            proven_count = max(proven_count, signed.link_count)

    async def _has_replaced_lost_witnesses(self, chain: RosterChain, proven_count: int) -> bool:
        """The last resort, for a log that has lost the witnesses and most keys that this shard knows."""
        confirmer = self._witness_confirmer
        confirmation = await confirmer.confirm_links(chain, proven_count, skips_silent_rosters=True)
        if confirmation.link_count < len(chain.notes):
            return False
        # Only TLS shows that the last roster's witnesses are the vendor's.
        return await confirmer.count_witness_links(chain, chain.roster) == len(chain.notes)


def select_authority(chain: RosterChain, snapshot: Snapshot, signer: VerifierKey) -> RosterChain:
    """Return the chain that authorises `signer`. A replica could omit unstored links that replace its key.

    A restored gate needs that: the keys of its last link read nothing if no witness has seen that link.
    """
    stored = snapshot.chain
    if (
        stored
        and chain.notes[: len(stored.notes)] == stored.notes
        and signer in stored.roster.list_replica_keys()
    ):
        return stored
    return chain


def _is_proven(chain: RosterChain, snapshot: Snapshot, proven_count: int, signed: _SignedChain) -> bool:
    new_rosters = chain.rosters[proven_count : signed.link_count]
    # The model log's checkpoints precede their cosignatures, and have only its newest roster's signatures.
    if not any(chain.enrolment.is_model_log or each.last_witnessed for each in new_rosters):
        return True
    return any(
        each.has_replica_quorum(verify_signatures(signed.note, each.list_replica_keys()))
        for each in _list_trusted_rosters(chain, snapshot, proven_count)
    )


def _has_former_signer(chain: RosterChain, snapshot: Snapshot, proven_count: int, note: Note) -> bool:
    return bool(list_gate_signers(note, _list_trusted_rosters(chain, snapshot, proven_count)))


def _list_trusted_rosters(chain: RosterChain, snapshot: Snapshot, proven_count: int) -> list[Roster]:
    rosters = [chain.rosters[proven_count - 1]]
    if snapshot.chain is not None and chain.supersedes_branch(snapshot.chain):
        rosters.append(snapshot.chain.roster)
    return rosters


def _iterate_handovers(chain: RosterChain, delivery: Delivery) -> Iterator[_SignedChain]:
    """Omit one whose roster an earlier delivery had."""
    link_count = 0
    for leaf in delivery.leaves:
        if leaf.entry.startswith(_ROSTER_CHANGE_PREFIXES) and not chain.enrolment.is_model_log:
            entry = LogState.decode_entry(leaf.entry)
            if isinstance(entry, RosterEntry):
                link_count = parse_statement(entry.roster, Roster).body.epoch + 1
            elif isinstance(entry, HandoverEntry) and link_count:
                yield _SignedChain(link_count, parse_note(entry.checkpoint.encode()))
