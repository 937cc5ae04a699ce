"""Chooses the branch of the roster chain on which a recovery continues (journal/roster-branches.md)."""

import itertools
from collections.abc import Sequence
from typing import Any

from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.log_state import format_roster_key
from egressgate.signedlog.rollback_check import (
    ARCHIVE_SOURCE,
    EVIDENCE_SOURCE,
    MIN_CLAIM_COUNT,
    MIRROR_SOURCE,
    SHARD_SOURCE,
    Report,
    is_overtaken,
)
from egressgate.signedlog.store import LogStore


def select_chain(store: LogStore[Any], reports: list[Report], archived: RosterChain | None) -> RosterChain:
    """Return the longest chain that agrees with each source, unless an earlier source contradicts that one.

    The order is: the log's final rosters, the shards, several witnesses, the log, the archive, one witness.
    """
    own_chain: RosterChain = store.state.chain

    def count_holders(chain: RosterChain) -> int:
        return len({each.witness_key for each in reports if chain.notes[-1] in each.chain.notes} - {None})

    mirrored = [
        report.chain
        for report in reports
        if report.source.startswith(SHARD_SOURCE)
        or (report.source == MIRROR_SOURCE and report.generation > store.generation)
    ]
    reported = sorted(
        (
            each.chain
            for each in reports
            if each.source not in (ARCHIVE_SOURCE, EVIDENCE_SOURCE) and not is_overtaken(each, reports)
        ),
        key=lambda chain: (chain.roster.generation, count_holders(chain)),
        reverse=True,
    )
    shared = [chain for chain in reported if count_holders(chain) >= MIN_CLAIM_COUNT]
    selected = read_final_chain(store, archived)
    for chain in (*mirrored, *shared, own_chain, archived or own_chain, *reported):
        # The model log discards nothing, because its mirror holds unwitnessed leaves too.
        if own_chain.enrolment.is_model_log or find_fork_epoch(selected.notes, chain.notes) is None:
            selected = selected.select_longer(chain)
    return selected


def read_final_chain(store: LogStore[Any], archived: RosterChain | None) -> RosterChain:
    """Return the log's rosters up to the last with a receipt, or the last witnessed change of owner key.

    That change is final unless `archived` lacks it, because the former key can sign another branch.
    """
    chain: RosterChain = store.state.chain
    witnessed_notes = store.get_witnessed_chain().notes
    for previous, roster in reversed(list(itertools.pairwise(chain.rosters[: len(witnessed_notes)]))):
        note, generation = chain.notes[roster.epoch], roster.generation
        is_genesis = generation > previous.generation
        index = 0 if is_genesis else store.find_index(generation, format_roster_key(note))
        has_receipt = index is not None and index < store.heads[generation].delivered_size
        if has_receipt or (roster.owner_key != previous.owner_key and note in (archived or chain).notes):
            return verify_chain(chain.notes[: roster.epoch + 1])
    return verify_chain(chain.notes[:1])


def list_blocking_chains(chain: RosterChain, reports: Sequence[Report]) -> list[RosterChain]:
    """Return the branches that would keep a successor of `chain` from a shard or from a witness quorum."""
    diverged = [
        report
        for report in reports
        if report.chain.notes[-1] not in chain.notes and not chain.supersedes_branch(report.chain)
    ]
    blocking = [report for report in diverged if report.witness_key in chain.roster.list_witness_keys()]
    if not intersects_every_quorum(chain.roster, [report.witness_key for report in blocking]):
        blocking = []
    blocking += (report for report in diverged if report.source.startswith(SHARD_SOURCE))
    return [verify_chain(notes) for notes in sorted({report.chain.notes for report in blocking})]
