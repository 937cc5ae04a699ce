"""Reads a shard's rosters and heads without a key, so a shard on another roster branch answers too."""

from typing import NamedTuple

from egressgate.errors import EgressGateError
from egressgate.ledger.abandoned_branches import find_fork_epoch, find_witnessed_checkpoint
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.outbound import Outbound
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.note import Note, parse_note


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
