"""Which stated heads veto the continuation of a log. The gate and the owner apply the same rule."""

from collections.abc import Iterable

from egressgate.api.recovery_facts import LogRelation, StatedHead
from egressgate.api.witness import build_listed_head, is_listed_head
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger


def list_vetoing_heads(ledger: SiteLedger, heads: Iterable[StatedHead]) -> list[StatedHead]:
    """Omit the heads that an earlier successor has paid for, so that one recovery ends each halt."""
    charges, final_heads = ledger.branch_charges, map_final_heads(ledger.chain)
    listed_heads = {(charge.generation, truncate_root(charge.head)) for charge in charges}
    listed_heads |= {(generation, truncate_root(head)) for generation, head in final_heads.items()}
    paid_sizes = {generation: head.size for generation, head in final_heads.items()}
    for charge in charges:
        if not charge.rho:  # A charge with rho covers the releases of its own tree, and no forfeit's.
            paid_sizes[charge.generation] = max(charge.head.size, paid_sizes.get(charge.generation, 0))

    vetoes = []
    for stated in heads:
        generation, head = stated.generation, stated.head
        if stated.relation is LogRelation.PREFIX or (generation, truncate_root(head)) in listed_heads:
            continue
        if generation in final_heads and _are_conflicting_heads(head, final_heads[generation]):
            vetoes.append(StatedHead(generation=generation, head=head, relation=LogRelation.FORKED))
        elif stated.relation is LogRelation.FORKED or head.size > paid_sizes.get(generation, -1):
            vetoes.append(stated)
    return vetoes


def find_bounded_range(ledger: SiteLedger) -> range | None:
    """Return the predecessor's entries that a forfeit with an amount took for releases.

    A command among them voids that amount, so its source states a head just beyond this range.
    """
    if ledger.forfeit is None or ledger.forfeit.amount is None:
        return None
    generation = ledger.chain.roster.generation - 1
    heads = (charge.head for charge in ledger.forfeit.branch_charges if charge.generation == generation)
    proven_size = max((head.size for head in heads if not is_listed_head(head)), default=0)
    return range(proven_size, map_final_heads(ledger.chain)[generation].size)


def truncate_root(head: TreeHead) -> TreeHead:
    return build_listed_head(head.size, bytes.fromhex(head.root))


def _are_conflicting_heads(head: TreeHead, other: TreeHead) -> bool:
    has_roots = UNKNOWN_ROOT not in (head.root, other.root)
    return has_roots and head.size == other.size and truncate_root(head) != truncate_root(other)
