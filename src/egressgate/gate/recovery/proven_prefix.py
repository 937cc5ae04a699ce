"""Replays the newest state of the log that precedes every lost, forked or late entry."""

from collections.abc import Iterable, Sequence

from egressgate.api.recovery_facts import LogRelation, PrefixPosition
from egressgate.api.recovery_heads import list_vetoing_heads
from egressgate.gate.leaf_pages import iterate_leaves
from egressgate.gate.periods import GateLog
from egressgate.gate.vetoes import SourceHead
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.commands import Action
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import Entry
from egressgate.ledger.site_ledger import SiteLedger


async def replay_proven_prefix(
    log: GateLog, newest: SiteLedger, heads: Sequence[SourceHead], max_position: PrefixPosition | None
) -> tuple[SiteLedger | None, list[Action]]:
    """Return `GateFacts.proven_ledger`, and the actions that were logged after it up to `newest`."""
    end, final_heads = (
        PrefixPosition(newest.chain.roster.generation, newest.size),
        map_final_heads(newest.chain),
    )
    shared_end = max_position = min(max_position or end, end)
    for stated, shared_size, _ in heads:
        for veto in list_vetoing_heads(newest, [stated]):
            max_position = min(max_position, PrefixPosition(veto.generation, veto.head.size - 1))
            if veto.relation is LogRelation.FORKED:
                shared_end = min(shared_end, PrefixPosition(veto.generation, shared_size))

    later_actions: list[Action] = []
    for generation, head in reversed(list(enumerate(log.store.heads))):
        size = min(head.witnessed_size, final_heads.get(generation, head).size)
        ledger, max_size = SiteLedger(), _limit_size(max_position, generation, size)
        shared_size = _limit_size(shared_end, generation, max_size)
        if (generation, shared_size) == end:
            ledger = newest
        async for leaves in iterate_leaves(log, generation, ledger.size, shared_size):
            ledger.apply_leaves(leaves)
        async for leaves in iterate_leaves(log, generation, ledger.size, 0 if ledger.period else max_size):
            for leaf in leaves:
                if ledger.period is None:  # No branch has a release before its first period.
                    ledger.apply_leaf(leaf)
        async for leaves in iterate_leaves(log, generation, ledger.size if ledger.period else 0, head.size):
            later_actions += list_actions(SiteLedger.decode_entry(leaf.entry) for leaf in leaves)
        if ledger.period is not None:
            return ledger, later_actions
    return None, later_actions


def _limit_size(max_position: PrefixPosition, generation: int, size: int) -> int:
    position = min(max_position, PrefixPosition(generation, size))
    return max(0, position.size) if position.generation == generation else 0


def list_actions(entries: Iterable[Entry]) -> list[Action]:
    return [entry.parse_command().action for entry in entries if isinstance(entry, CommandEntry)]
