"""Only what a quorum witnessed is history. A log and its auditors judge a witness's report by these rules.

A checkpoint can reach a minority of the witnesses before a restore loses its entries. If a quorum then
cosigns another checkpoint, that minority holds an abandoned branch.
"""

import contextlib
import itertools
from collections.abc import Callable, Collection

from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, verify_signatures


def find_fork_epoch(notes: RosterNotes, other_notes: RosterNotes) -> int | None:
    """Return the first epoch at which two chains have different rosters."""
    pairs = enumerate(zip(notes, other_notes, strict=False))
    return next((epoch for epoch, (note, other_note) in pairs if note != other_note), None)


def count_shared_links(notes: RosterNotes, other_notes: RosterNotes) -> int:
    fork_epoch = find_fork_epoch(notes, other_notes)
    return min(len(notes), len(other_notes)) if fork_epoch is None else fork_epoch


def list_revoked_readers(chain: RosterChain) -> set[str]:
    """Return the auditor and replica keys that an earlier roster of `chain` lists, and its newest omits."""
    keys = [{*roster.auditor_keys, *(each.key for each in roster.replicas)} for roster in chain.rosters]
    return set[str]().union(*keys) - keys[-1]


def map_final_heads(chain: RosterChain) -> dict[int, TreeHead]:
    """Return the checkpoint at which the owner ended each generation that has a successor."""
    return {
        previous.generation: roster.last_witnessed
        for previous, roster in itertools.pairwise(chain.rosters)
        if roster.generation > previous.generation and roster.last_witnessed is not None
    }


def find_witnessed_checkpoint(chain: RosterChain, generation: int, note: Note) -> Checkpoint | None:
    """Return the checkpoint of `note` if the quorums of any roster of `generation` signed it."""
    for roster in reversed(chain.rosters):
        if roster.generation == generation:
            with contextlib.suppress(VerificationError):
                return roster.verify_checkpoint(note)
    return None


def has_quorum_cosignatures(chain: RosterChain, note: Note) -> bool:
    """Return whether the witness quorum of any roster of `chain` cosigned `note`."""
    keys = _list_cosigners(chain, note)
    return any(roster.has_witness_quorum(keys) for roster in chain.rosters)


def is_witnessed_fork(chain: RosterChain, notes: Collection[Note]) -> bool:
    """Return whether the cosignatures of the conflicting `notes` exclude that one of them is abandoned."""
    return any(has_quorum_cosignatures(chain, note) for note in notes) and all(
        any(intersects_every_quorum(roster, keys) for roster in chain.rosters)
        for keys in (_list_cosigners(chain, note) for note in notes)
    )


def _list_cosigners(chain: RosterChain, note: Note) -> list[VerifierKey]:
    keys = {key for roster in chain.rosters for key in roster.list_witness_keys()}
    try:
        return list(verify_signatures(note, list(keys)))
    except VerificationError:  # A faulty witness has added an invalid line.
        return []


def intersects_every_quorum(roster: Roster, witness_keys: Collection[VerifierKey | None]) -> bool:
    """Return whether no quorum can form without one of `witness_keys`. Their reports are never stale."""
    return not roster.has_witness_quorum(
        [key for key in roster.list_witness_keys() if key not in witness_keys]
    )


def can_fence_replicas(roster: Roster) -> bool:
    """Return whether every quorum has a witness that stops cosigning a generation once it has a successor."""
    keys = [parse_verifier_key(witness.key) for witness in roster.witnesses if not witness.is_standard]
    return intersects_every_quorum(roster, keys)


def is_abandoned(
    witnessed_chain: RosterChain,
    witnessed_note: Note,
    is_prefix: Callable[[Checkpoint], bool],
    witness_key: VerifierKey,
    reported_chain: RosterChain,
    reported_note: Note | None,
) -> bool:
    """Return whether whatever one witness reports beyond the log's `witnessed_note` is no part of history.

    The caller has verified the log's signatures on both notes, which are of one generation.
    """
    has_replaced_roster = find_fork_epoch(witnessed_chain.notes, reported_chain.notes) is not None
    # 1. It holds only rosters whose entries it never cosigned. A successor's entries have another origin.
    if reported_note is None or is_prefix(checkpoint := parse_checkpoint(reported_note.text)):
        return has_replaced_roster or reported_chain.roster.generation <= witnessed_chain.roster.generation
    # 2. A checkpoint with a quorum is history, whoever shows it.
    if has_quorum_cosignatures(witnessed_chain, reported_note):
        return False
    # 3. The witnessed log has other entries at the same indexes.
    if has_replaced_roster or checkpoint.size <= parse_checkpoint(witnessed_note.text).size:
        return True
    # 4. Its tree is larger, and the other witnesses cosigned the smaller one later.
    timestamps = witnessed_chain.roster.read_cosignatures(witnessed_note)
    replica_keys = {key for roster in reported_chain.rosters for key in roster.list_replica_keys()}
    reported_seconds = max(verify_signatures(reported_note, list(replica_keys)).values())
    witnessed_seconds = witnessed_chain.roster.find_reached_time(timestamps)
    return witness_key not in timestamps and reported_seconds < witnessed_seconds


def describe_branch(chain: RosterChain, branch: RosterChain) -> str:
    shared_roster = branch.rosters[(find_fork_epoch(chain.notes, branch.notes) or 1) - 1]
    changed_names = [
        name
        for name in ("owner_key", "log_key", "replicas", "auditor_keys", "witnesses", "enrolment")
        if getattr(branch.roster, name) != getattr(shared_roster, name)
    ]
    return (
        f"Its epochs {shared_roster.epoch + 1} to {branch.roster.epoch} change "
        f"{', '.join(changed_names) or 'no key'}, and its last owner key is {branch.roster.owner_key}."
    )
