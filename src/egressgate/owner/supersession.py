"""Adds to a successor's roster the end of each other branch that the witnesses or a shard hold."""

import logging
from collections.abc import Sequence

from msgspec.structs import replace

from egressgate.ledger.abandoned_branches import find_fork_epoch, list_revoked_readers
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.revocation import (
    compute_minimum_serials,
    encode_revocation,
    list_auditor_keys,
)
from egressgate.ledger.roster import Replica, Roster, Supersession
from egressgate.owner.signer import Signer
from egressgate.tlog.keys import parse_verifier_key

logger = logging.getLogger(__name__)


def supersede_branches(
    signer: Signer, chain: RosterChain, roster: Roster, branches: Sequence[RosterNotes]
) -> Roster:
    """Return `roster`, which follows `chain`, with a supersession and the revocations of each branch."""
    branch_chains = [verify_chain(notes).verify_anchor(chain.anchor) for notes in branches]
    for branch in branch_chains:
        roster = _keep_revocations(chain, roster, branch)
    successor_sha256 = roster.compute_successor_digest()
    for branch in branch_chains:
        owner_key = chain.select_superseding_key(branch, chain.roster.epoch)
        if owner_key != roster.owner_key and signer.find_key(owner_key) is None:
            logger.warning(
                "another branch of the roster chain ends with the owner key %s, which must sign its end; "
                "if you never had that key, a former owner key is stolen",
                owner_key,
            )
        statement = Supersession(superseded_sha256=branch.head_sha256, successor_sha256=successor_sha256)
        supersessions = (*(roster.supersessions or ()), *signer.sign_statements([statement], owner_key))
        roster = replace(roster, supersessions=supersessions)
    return roster


def adopt_signing_keys(chain: RosterChain, roster: Roster, branch: RosterChain) -> Roster:
    """Return `roster` with the log key and the replica keys of `branch`, unless `chain` has revoked them."""
    revoked_keys = list_revoked_readers(chain)
    replicas = tuple(
        Replica(own.key if other.key in revoked_keys else other.key, max(own.serial, other.serial))
        for own, other in zip(roster.replicas, branch.roster.replicas, strict=True)
    )
    log_key = replace(parse_verifier_key(branch.roster.log_key), name=roster.origin)
    is_known = any(
        parse_verifier_key(each.log_key).public_key == log_key.public_key for each in chain.rosters
    )
    return replace(roster, replicas=replicas, log_key=roster.log_key if is_known else log_key.encode())


def _is_authorized(chain: RosterChain, branch: RosterChain) -> bool:
    """Return whether an owner key that `chain` has not revoked signs a link of `branch`, or must end it."""
    if branch.roster.owner_key not in {each.owner_key for each in chain.rosters}:
        return True
    fork_epoch = find_fork_epoch(chain.notes, branch.notes)
    signer_keys = [chain.anchor.owner_key, *(each.owner_key for each in branch.rosters[:-1])]
    return fork_epoch is None or chain.roster.owner_key in signer_keys[fork_epoch:]


def _keep_revocations(chain: RosterChain, roster: Roster, branch: RosterChain) -> Roster:
    """Replace each owner's or reader's key that `branch` has revoked, and take the higher of each serial."""
    if roster.owner_key in {each.owner_key for each in branch.rosters} - {branch.roster.owner_key}:
        roster = replace(roster, owner_key=chain.select_superseding_key(branch, chain.roster.epoch))
    revoked_keys = list_revoked_readers(branch)
    replicas = tuple(
        Replica(other.key if own.key in revoked_keys else own.key, max(own.serial, other.serial))
        for own, other in zip(roster.replicas, branch.roster.replicas, strict=True)
    )
    revoked_auditor_keys = revoked_keys.intersection(list_auditor_keys(roster))
    keys = [key for key in roster.auditor_keys if key not in revoked_auditor_keys]
    if _is_authorized(chain, branch):
        keys += list_auditor_keys(branch.roster) if revoked_auditor_keys else ()
    elif revoked_auditor_keys or replicas != roster.replicas:
        logger.warning(
            "a revoked owner key signed another branch of the roster chain, so the successor omits that "
            "branch's new replica and auditor keys; if they are yours, repeat that rotation"
        )
        replicas = roster.replicas
    keys += (
        encode_revocation(role, serial)
        for role, serial in compute_minimum_serials(branch.notes).items()
        if serial > compute_minimum_serials(chain.notes).get(role, 0)
    )
    return replace(roster, replicas=replicas, auditor_keys=tuple(dict.fromkeys(keys)))
