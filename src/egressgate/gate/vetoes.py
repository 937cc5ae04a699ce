"""Compares a source's tree head with the log, and halts the log for one that no successor has paid for."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation, StatedHead
from egressgate.api.recovery_heads import list_vetoing_heads
from egressgate.api.witness import ROOT_PREFIX_BYTES
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import compute_root


class SourceHead(NamedTuple):
    stated: StatedHead
    shared_size: int = 0  # For a fork: both branches are known to have this many first entries.
    has_report: bool = False  # Its report halts the log, and ceases to if a quorum proves it abandoned.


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


@dataclass(frozen=True, slots=True)
class _Veto:
    """Describes the first of `heads` that neither a refill nor a successor has covered."""

    log: GateLog
    heads: Sequence[SourceHead]
    first_generation: int  # A refill changes no earlier one.

    def list_heads(self) -> list[SourceHead]:
        def is_refilled(stated: StatedHead) -> bool:
            relation = compare_head(self.log, stated.generation, stated.head).relation
            return stated.generation >= self.first_generation and relation is LogRelation.PREFIX

        return [
            head for head in self.heads if not is_refilled(head.stated) and is_vetoing(self.log, head.stated)
        ]

    def __call__(self) -> str | None:
        for stated, *_ in self.list_heads():
            return (
                f"a tree of size {stated.head.size} in generation {stated.generation}, which this log lacks"
            )
        return None


def halt_for_veto(log: GateLog, source: str, heads: Sequence[SourceHead]) -> None:
    """Halt until a refill or a successor covers all of `heads`. The caller has confirmed its leadership."""
    if (veto := _Veto(log, heads, log.store.generation)).list_heads():
        log.refiller.record_veto(source, veto)


def list_halting_heads(log: GateLog) -> list[SourceHead]:
    """Return the heads of `halt_for_veto` that still veto. Their sources may be silent by now."""
    vetoes = (report.describe_veto for report in log.refiller.list_reports())
    return [head for veto in vetoes if isinstance(veto, _Veto) for head in veto.list_heads()]
