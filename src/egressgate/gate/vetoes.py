"""Compares a source's tree head with the log, and halts the log for one that no successor has paid for."""

from collections.abc import Sequence

from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, StatedHead
from egressgate.api.recovery_heads import list_vetoing_heads
from egressgate.api.witness import ROOT_PREFIX_BYTES
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import compute_root


def compute_head(log: GateLog, generation: int, size: int) -> TreeHead:
    return TreeHead(size, compute_root(size, log.store.get_subtree_reader(generation)).hex())


def convert_to_head(checkpoint: Checkpoint) -> TreeHead:
    return TreeHead(checkpoint.size, checkpoint.root.hex())


def compare_head(log: GateLog, generation: int, head: TreeHead, *, is_forked: bool = False) -> StatedHead:
    """`is_forked` means that an earlier tree of the same source contradicts the log."""
    store, relation = log.store, LogRelation.FORKED if is_forked else LogRelation.LONGER
    if generation <= store.generation and head.size <= store.heads[generation].size:
        root_prefix = head.root[: 2 * ROOT_PREFIX_BYTES]  # A witness lists no more of a root.
        if head.root == UNKNOWN_ROOT or compute_head(log, generation, head.size).root.startswith(root_prefix):
            # An ended generation has no entry beyond its declared end, whatever the gate's copy holds.
            final_head = map_final_heads(store.state.chain).get(generation, head)
            relation = LogRelation.PREFIX if head.size <= final_head.size else LogRelation.LONGER
        else:
            relation = LogRelation.FORKED
    return StatedHead(generation=generation, head=head, relation=relation)


def is_vetoing(log: GateLog, stated: StatedHead) -> bool:
    return bool(list_vetoing_heads(log.store.state, [stated]))


def is_listed(log: GateLog, stated: StatedHead) -> bool:
    """Return whether a successor names exactly this head."""
    return not is_vetoing(log, replace(stated, relation=LogRelation.FORKED))


def halt_for_veto(log: GateLog, source: str, heads: Sequence[StatedHead]) -> None:
    """Halt until a refill or a successor covers all of `heads`. The caller has confirmed its leadership."""

    def describe_veto() -> str | None:
        for stated in heads:
            generation, head, is_forked = (
                stated.generation,
                stated.head,
                stated.relation is LogRelation.FORKED,
            )
            if is_vetoing(log, compare_head(log, generation, head, is_forked=is_forked)):
                return f"a tree of size {head.size} in generation {generation}, which this log lacks"
        return None

    if describe_veto():
        log.refiller.record_veto(source, describe_veto)
