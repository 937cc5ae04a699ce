"""Handles a shard whose copy of an ended generation is no prefix of the gate's.

A shard replica that was down during the recovery can return entries up to the declared end. The gate copies
none, but the shard signs no receipt beyond one whose payload file is neither delivered nor logged as lost.
"""

import contextlib

from msgspec.structs import replace

from egressgate.api.shard import MirrorHead
from egressgate.errors import UnavailableError
from egressgate.gate.payload_loss import log_payload_loss
from egressgate.gate.periods import GateLog
from egressgate.gate.vetoes import SourceHead, compare_head, convert_to_head, halt_for_veto
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint
from egressgate.tlog.note import parse_note


async def reconcile_ended_mirror(log: GateLog, generation: int, head: MirrorHead) -> MirrorHead | None:
    """Return `head` with only the missing files that the gate can deliver, if there are any."""
    store, mirror = log.store, log.get_mirror()
    checkpoint = head.checkpoint and find_witnessed_checkpoint(
        store.state.chain, generation, parse_note(head.checkpoint)
    )
    # A successor that no witness has cosigned is discarded instead, if its predecessor has continued.
    if not checkpoint or store.head.checkpoint is None:
        return None

    # 1. A head that no successor covers halts the log.
    stated = compare_head(log, generation, convert_to_head(checkpoint))
    halt_for_veto(log, "the mirror of an ended generation", [SourceHead(stated)])
    if log.halt_reason is not None or store.state.needs_period(0):
        return None

    # 2. The gate has the file of an entry only if it has that entry.
    own_indexes = []
    with contextlib.suppress(UnavailableError):  # It must not delay the successor's deliveries.
        for index in head.missing_indexes:
            if index < store.heads[generation].witnessed_size:
                if await mirror.fetch_entry(generation, index) == store.read_leaf(generation, index)[0].entry:
                    own_indexes.append(index)
            elif not log.is_payload_lost(generation, index) and await mirror.lacks_file(generation, index):
                await log_payload_loss(log, generation, index)
    return replace(head, missing_indexes=tuple(own_indexes)) if own_indexes else None
