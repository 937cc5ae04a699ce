"""Adds to a successor's roster the end of each other branch that the witnesses or a shard hold."""

import logging
from collections.abc import Callable, Sequence
from typing import Literal

from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.ledger.abandoned_branches import find_fork_epoch, list_revoked_readers
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.revocation import (
    compute_minimum_serials,
    encode_revocation,
    list_auditor_keys,
)
from egressgate.ledger.roster import Replica, Roster, Supersession
from egressgate.owner.signer import Signer
from egressgate.tlog.keys import SigningKey, parse_verifier_key

logger = logging.getLogger(__name__)

KeyKind = Literal["replica", "log", "auditor", "owner"]
# Returns the roster with a new key of that kind and member ID. Equal labels give the same key.
ReplaceKey = Callable[[Roster, KeyKind, int, str], Roster]
_KeyHolder = tuple[KeyKind, int]  # The member ID is 0 except for a replica.
_MAX_UNAUTHORIZED_SERIAL = 2**52  # Later certificates need higher serials, of at most 18 digits.


def refuse_new_key(_roster: Roster, kind: KeyKind, _member_id: int, _label: str) -> Roster:
    raise InputError(
        f"the successor log needs a new {kind} key; run `egressgate gate recover`, which writes it"
    )


def supersede_branches(
    signer: Signer,
    chain: RosterChain,
    roster: Roster,
    branches: Sequence[RosterNotes],
    replace_key: ReplaceKey,
    lost_branches: Sequence[RosterNotes] = (),
) -> Roster:
    """Return `roster` with a supersession of each of `branches`, and the revocations of all branches."""
    roster = repeat_revocations(signer, chain, roster, lost_branches, replace_key, reported_branches=branches)
    return add_supersessions(signer, chain, roster, list(map(verify_chain, branches)))


def repeat_revocations(
    signer: Signer,
    chain: RosterChain,
    roster: Roster,
    branches: Sequence[RosterNotes],
    replace_key: ReplaceKey,
    *,
    reported_branches: Sequence[RosterNotes] = (),
) -> Roster:
    """Return `roster`, which follows `chain`, without any key or certificate that a branch has revoked.

    `branches` are from the owner's archive. A stolen owner key may have signed any of `reported_branches`.
    """
    all_notes = dict.fromkeys((*reported_branches, *branches))
    branch_chains = [verify_chain(notes).verify_anchor(chain.anchor) for notes in all_notes]
    roster = _repeat_rotations(signer, chain, roster, branch_chains, replace_key)
    authorized_roster = roster
    for branch in branch_chains:
        roster = _keep_serials(chain, roster, branch)
        if branch.notes in branches or _is_authorized(chain, branch):
            authorized_roster = _keep_serials(chain, authorized_roster, branch)
    if _can_reissue_certificates(authorized_roster, roster, branch_chains):
        return roster
    logger.warning(
        "a former owner key signed another roster branch, whose certificate revocations would disable the "
        "gate, so the successor omits them; if they are yours, repeat `egressgate roster replace-replica` "
        "and `egressgate roster revoke-certificate`"
    )
    return authorized_roster


def _is_authorized(chain: RosterChain, branch: RosterChain) -> bool:
    """Return whether an owner key that `chain` has not revoked signs a link of `branch`, or must end it."""
    if branch.roster.owner_key not in {each.owner_key for each in chain.rosters}:
        return True
    fork_epoch = find_fork_epoch(chain.notes, branch.notes)
    signer_keys = [chain.anchor.owner_key, *(each.owner_key for each in branch.rosters[:-1])]
    return fork_epoch is None or chain.roster.owner_key in signer_keys[fork_epoch:]


def _can_reissue_certificates(
    authorized_roster: Roster, roster: Roster, branches: Sequence[RosterChain]
) -> bool:
    """Return whether the serials that only `roster` has leave a replica majority, and higher serials."""
    pairs = zip(authorized_roster.replicas, roster.replicas, strict=True)
    serials = [each.serial for each in roster.replicas]
    serials += (serial for each in branches for serial in compute_minimum_serials(each.notes).values())
    return roster == authorized_roster or (
        sum(own == other for own, other in pairs) >= roster.replica_majority
        and max(serials) <= _MAX_UNAUTHORIZED_SERIAL
    )


def add_supersessions(
    signer: Signer, chain: RosterChain, roster: Roster, branches: Sequence[RosterChain]
) -> Roster:
    """Return `roster` with a supersession of each branch. Outside a successor, it is a read grant."""
    successor_sha256 = roster.compute_successor_digest()
    for branch in branches:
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


def _map_public_keys(roster: Roster) -> dict[_KeyHolder, frozenset[bytes]]:
    keys: dict[_KeyHolder, Sequence[str]] = {
        ("owner", 0): [roster.owner_key],
        ("log", 0): [roster.log_key],
        ("auditor", 0): list_auditor_keys(roster),
        **{("replica", member_id): [each.key] for member_id, each in enumerate(roster.replicas)},
    }
    return {
        holder: frozenset(parse_verifier_key(key).public_key for key in holder_keys)
        for holder, holder_keys in keys.items()
    }


def _list_missed_rotations(chain: RosterChain, branch: RosterChain) -> set[_KeyHolder]:
    """Return each holder whose newest key on `branch` is in no roster of `chain`."""
    known_keys = {item for roster in chain.rosters for item in _map_public_keys(roster).items()}
    return {holder for holder, _ in _map_public_keys(branch.roster).items() - known_keys}


def _repeat_rotations(
    signer: Signer,
    chain: RosterChain,
    roster: Roster,
    branches: Sequence[RosterChain],
    replace_key: ReplaceKey,
) -> Roster:
    """Replace each key that a branch has rotated by a new one (journal/roster-branches.md).

    Nothing orders the rotations of two branches, and a stolen owner key may have signed one of them.
    """
    digest = compute_digest("".join(each.head_sha256 for each in (chain, *branches)).encode())
    label = f"{roster.epoch}-{digest[:16]}"  # A repeated command must build the same roster.
    for branch in branches:
        for kind, member_id in sorted(_list_missed_rotations(chain, branch)):
            if kind == "owner" and roster.owner_key in {each.owner_key for each in branch.rosters}:
                # That key is the later one, and its supersession proves that the owner has it.
                roster = replace(roster, owner_key=branch.roster.owner_key)
            elif kind != "owner" or isinstance(signer.find_key(roster.owner_key), SigningKey):
                roster = replace_key(roster, kind, member_id, label)
            else:
                logger.warning(
                    "two roster branches rotated the owner's key, which is offline or in a token. The "
                    "successor keeps %s and revokes %s; rotate it again if the latter was to replace it",
                    roster.owner_key,
                    branch.roster.owner_key,
                )
    return roster


def _keep_serials(chain: RosterChain, roster: Roster, branch: RosterChain) -> Roster:
    """Return `roster` with the higher minimum serial of each replica and client."""
    replicas = tuple(
        replace(own, serial=max(own.serial, other.serial))
        for own, other in zip(roster.replicas, branch.roster.replicas, strict=True)
    )
    revocations = (
        encode_revocation(role, serial)
        for role, serial in compute_minimum_serials(branch.notes).items()
        if serial > compute_minimum_serials(chain.notes).get(role, 0)
    )
    keys = dict.fromkeys((*roster.auditor_keys, *revocations))
    return replace(roster, replicas=replicas, auditor_keys=tuple(keys))
