"""Finds what a shard holds after it has refused a log's roster chain (journal/roster-branches.md)."""

from collections.abc import Collection
from typing import Any

from egressgate.errors import AuthorizationError, VerificationError
from egressgate.ledger.abandoned_branches import describe_branch, find_fork_epoch, has_quorum_cosignatures
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import Note, parse_note, verify_signatures


class UnprovenBranchError(VerificationError):
    """Only the owner knows whether a shard's roster branch was signed with a stolen key."""


async def fetch_shard_chain(outbound: Outbound, chain: RosterChain, mirror: Mirror) -> RosterChain:
    """Return the chain that `mirror` stores for the log of `chain`, even if it accepts no replica key."""
    try:
        return await outbound.call_with_each_key(
            chain, mirror, lambda: outbound.fetch_mirror_chain(chain, mirror, link_count=1)
        )
    except AuthorizationError:
        replies = await outbound.fetch_known_checkpoints(chain, 0, mirror)
        branches = [each.roster_notes for each in replies if find_fork_epoch(chain.notes, each.roster_notes)]
        if not branches:
            raise
        return verify_chain(max(branches, key=len)).verify_anchor(chain.anchor)


async def verify_branch_provenance(
    replica: LogReplica[Any],
    chain: RosterChain,
    mirror: Mirror,
    branch: RosterChain,
    owner_keys: Collection[str],
) -> None:
    """Raise if the thief of an owner key that `chain` revoked can have made `branch`."""
    notes = await _fetch_unlogged_checkpoints(replica, chain, mirror)
    # 1. That key alone obtains the cosignatures of neither the log's witnesses nor its current replicas.
    if not any(has_quorum_cosignatures(chain, note) or _has_replica_quorum(chain, note) for note in notes):
        reason = "has no lost entry that the log's witnesses or current replica keys cosigned"
    # 2. A kept branch halts the log until its newest owner key has signed a supersession.
    elif branch.roster.owner_key not in {*owner_keys, *(each.owner_key for each in chain.rosters)}:
        reason = "ends with an owner key that the owner's key_directory lacks"
    else:
        return
    raise UnprovenBranchError(
        "roster-fork",
        f"{mirror.shard} holds a roster branch that a former owner key began, and that {reason}. "
        f"{describe_branch(chain, branch)} If you made those changes, pass --accept-branch "
        f"{branch.head_sha256}, which counts its spend, withdrawals and revocations. Otherwise that "
        "former key is stolen; pass --skip-former-shard",
    )


def _has_replica_quorum(chain: RosterChain, note: Note) -> bool:
    return chain.roster.has_replica_quorum(verify_signatures(note, chain.roster.list_replica_keys()))


async def _fetch_unlogged_checkpoints(
    replica: LogReplica[Any], chain: RosterChain, mirror: Mirror
) -> list[Note]:
    """Return the unverified checkpoints of `mirror` that are no prefix of the log."""
    store, notes = replica.store, []
    for generation in range(chain.roster.generation + 1):
        replies = await replica.outbound.fetch_known_checkpoints(chain, generation, mirror)
        size = store.heads[generation].size if generation <= store.generation else 0
        for note in (parse_note(each) for reply in replies for each in reply.checkpoints):
            checkpoint = parse_checkpoint(note.text)
            if not 0 < checkpoint.size <= size or checkpoint.root != compute_root(
                checkpoint.size, store.get_subtree_reader(generation)
            ):
                notes.append(note)
    return notes
