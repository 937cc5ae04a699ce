"""Sends each witnessed `erase` and `set-retention` to the site's former shards, which get no entries."""

import asyncio
import functools
import logging

from egressgate.api.erasure import ErasureProof
from egressgate.errors import EgressGateError, NotLeaderError
from egressgate.gate.periods import GateLog
from egressgate.gate.roster_delivery import MAX_FORMER_RETRY_SECONDS
from egressgate.gate.withdrawals import find_command_index
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.mirror_link import list_move_epochs
from egressgate.transport.timing import MIN_PAUSE_SECONDS

# A replica without it would not relay a proof, or would serve its record to an auditor that rejects it.
ERASURE_PROOF_FEATURE = "erasure-proofs"

logger = logging.getLogger(__name__)


async def deliver_erasures_forever(log: GateLog) -> None:
    """A leader task. It stores no progress, and repeats daily, because a shard may have been restored."""

    def has_work() -> bool:
        ledger = log.store.state
        return bool(ledger.erasure_policy and ledger.time and list_move_epochs(ledger.chain.rosters))

    def has_changed(ledger: SiteLedger) -> bool:
        state = log.store.state
        return (state.erasure_policy, state.roster_notes) != (ledger.erasure_policy, ledger.roster_notes)

    await log.wait_as_leader(lambda: log.features.is_enabled(ERASURE_PROOF_FEATURE))
    while await log.wait_as_leader(has_work):
        ledger = log.store.state
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(_update_mirror_forever(log, ledger, mirror))
                for epoch in list_move_epochs(ledger.chain.rosters)
                if (mirror := ledger.chain.rosters[epoch - 1].mirror)
            ]
            await log.wait_as_leader(functools.partial(has_changed, ledger))
            for task in tasks:
                task.cancel()


async def _update_mirror_forever(log: GateLog, ledger: SiteLedger, mirror: Mirror) -> None:
    retry_seconds = MIN_PAUSE_SECONDS
    while await log.wait_as_leader(lambda: log.may_deliver and log.store.head.witnessed_size >= ledger.size):
        try:
            for proof in _list_proofs(log, ledger):
                await log.get_mirror().send_erasure(mirror, proof)
        except NotLeaderError:
            raise
        except EgressGateError as error:
            logger.warning("%s, a shard that the site left, lacks an erasure: %s", mirror.shard, error)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_FORMER_RETRY_SECONDS)
        else:
            await asyncio.sleep(SECONDS_PER_DAY)


def _list_proofs(log: GateLog, ledger: SiteLedger) -> list[ErasureProof]:
    """Prove each command of the witnessed `ledger`. A successor log has repeated its predecessors' ones."""
    generation, checkpoint, proofs = ledger.chain.roster.generation, log.store.head.checkpoint, []
    if checkpoint is None or generation != log.store.generation:
        return []

    def read_entry(index: int) -> bytes:
        return log.store.read_leaf(generation, index)[0].entry

    read_subtree = log.store.get_subtree_reader(generation)
    for sequence in range(ledger.next_sequence):
        entry = ledger.decode_entry(read_entry(index := find_command_index(log, sequence)))
        if isinstance(entry, CommandEntry) and isinstance(entry.parse_command().action, Erase | SetRetention):
            proofs.append(
                ErasureProof.from_log(
                    ledger.roster_notes, generation, index, checkpoint.note, read_entry, read_subtree
                )
            )
    return proofs
