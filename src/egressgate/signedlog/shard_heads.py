"""Reads a shard's rosters and heads without a key, so a shard on another roster branch answers too."""

from collections.abc import Collection
from typing import Any, NamedTuple

from egressgate.errors import EgressGateError, VerificationError
from egressgate.ledger.abandoned_branches import (
    describe_branch,
    find_fork_epoch,
    find_witnessed_checkpoint,
    has_quorum_cosignatures,
)
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.view import LogView
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.merkle import compute_root
from egressgate.tlog.note import Note, parse_note, verify_signatures


class UnprovenBranchError(VerificationError):
    """Only the owner knows whether a shard's roster branch was signed with a stolen key."""


class ShardHeads(NamedTuple):
    mirror: Mirror
    chain: RosterChain | None = None  # None if the shard stores no roster of the log.
    notes: tuple[tuple[int, Note], ...] = ()  # Its replicas' unverified checkpoints, with their generations.
    error: EgressGateError | None = None  # Why a former shard was not read.

    def list_checkpoints(self, log_chain: RosterChain) -> dict[int, Checkpoint]:
        """Return the largest witnessed checkpoint of each generation."""
        checkpoints = [
            (generation, checkpoint)
            for generation, note in self.notes
            for chain in (log_chain, self.chain or log_chain)
            if (checkpoint := find_witnessed_checkpoint(chain, generation, note)) is not None
        ]
        return dict(sorted(checkpoints, key=lambda item: (item[0], item[1].size, item[1].root)))


async def fetch_shard_heads(outbound: Outbound, chain: RosterChain, mirror: Mirror) -> ShardHeads:
    """Ask a majority of `mirror`, which `chain` names, for each generation of `chain`."""
    notes, shard_chains = [], []
    for generation in range(chain.roster.generation + 1):
        for reply in await outbound.fetch_known_checkpoints(chain, generation, mirror):
            notes += [(generation, parse_note(note)) for note in reply.checkpoints]
            if reply.roster_notes:
                shard_chains.append(verify_chain(reply.roster_notes).verify_anchor(chain.anchor))

    def rank_chain(shard_chain: RosterChain) -> tuple[bool, int]:
        has_fork = find_fork_epoch(chain.notes, shard_chain.notes) is not None
        return has_fork and not chain.supersedes_branch(shard_chain), len(shard_chain.notes)

    return ShardHeads(mirror, max(shard_chains, key=rank_chain, default=None), tuple(notes))


def verify_branch_provenance(
    store: LogView[Any],
    chain: RosterChain,
    shard: ShardHeads,
    branch: RosterChain,
    owner_keys: Collection[str],
) -> None:
    """Raise if the thief of an owner key that `chain` revoked can have made the `branch` of `shard`."""

    def is_cosigned(note: Note) -> bool:
        replica_keys = verify_signatures(note, chain.roster.list_replica_keys())
        return has_quorum_cosignatures(chain, note) or chain.roster.has_replica_quorum(replica_keys)

    lost_notes = [
        note
        for generation, note in shard.notes
        if not has_prefix(store, generation, parse_checkpoint(note.text))
    ]
    # 1. That key alone obtains the cosignatures of neither the log's witnesses nor its current replicas.
    if not any(map(is_cosigned, lost_notes)):
        reason = "has no lost entry that the log's witnesses or current replica keys cosigned"
    # 2. A kept branch halts the log until its newest owner key has signed a supersession.
    elif branch.roster.owner_key not in {*owner_keys, *(roster.owner_key for roster in chain.rosters)}:
        reason = "ends with an owner key that the owner's key_directory lacks"
    else:
        return
    raise UnprovenBranchError(
        "roster-fork",
        f"{shard.mirror.shard} holds a roster branch that a former owner key began, and that {reason}. "
        f"{describe_branch(chain, branch)} If you made those changes, pass --accept-branch "
        f"{branch.head_sha256}, which counts its spend and revocations. Otherwise that "
        "former key is stolen; pass --skip-former-shard",
    )


def has_prefix(store: LogView[Any], generation: int, checkpoint: Checkpoint) -> bool:
    return (
        generation <= store.generation
        and checkpoint.size <= store.heads[generation].size
        and checkpoint.root == compute_root(checkpoint.size, store.get_subtree_reader(generation))
    )
