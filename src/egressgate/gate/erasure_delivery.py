"""Sends each witnessed `erase` and `set-retention` to the site's former shards, which get no entries.

The present shard gets each `erase` of an ended generation that the successor has not repeated.
"""

import asyncio
import datetime
import functools
import itertools
import logging
from collections.abc import Iterator

from egressgate.api.erasure import ErasureProof
from egressgate.errors import EgressGateError, NotLeaderError
from egressgate.gate.periods import GateLog
from egressgate.gate.roster_delivery import MAX_FORMER_RETRY_SECONDS
from egressgate.gate.withdrawals import find_command_index
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.entries import CommandEntry, format_command_key
from egressgate.ledger.erasure import ErasedWindows, ErasurePolicy
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Mirror
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.mirror_link import list_move_epochs
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.transport.timing import MIN_PAUSE_SECONDS

logger = logging.getLogger(__name__)


async def deliver_erasures_forever(log: GateLog) -> None:
    """A leader task. It stores no progress, and repeats daily, because a shard may have been restored."""

    def has_work() -> bool:
        ledger = log.store.state
        if log.store.generation:
            return bool(ledger.time) or ledger.is_closed
        return bool(ledger.erasure_policy and ledger.time and list_move_epochs(ledger.chain.rosters))

    def get_inputs() -> tuple[object, ...]:
        ledger = log.store.state
        return ledger.erasure_policy, ledger.roster_notes, ledger.closed_through, bool(ledger.time)

    def has_changed(inputs: tuple[object, ...]) -> bool:
        return get_inputs() != inputs

    while await log.wait_as_leader(has_work):
        ledger = log.store.state
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(_update_mirror_forever(log, ledger, mirror))
                for epoch in (*list_move_epochs(ledger.chain.rosters), len(ledger.roster_notes))
                if (mirror := ledger.chain.rosters[epoch - 1].mirror)
            ]
            await log.wait_as_leader(functools.partial(has_changed, get_inputs()))
            for task in tasks:
                task.cancel()


async def _update_mirror_forever(log: GateLog, ledger: SiteLedger, mirror: Mirror) -> None:
    retry_seconds = MIN_PAUSE_SECONDS
    while await log.wait_as_leader(lambda: log.may_deliver and log.store.head.witnessed_size >= ledger.size):
        try:
            for proof in _list_proofs(log, ledger, is_former=mirror != ledger.chain.roster.mirror):
                await log.get_mirror().send_erasure(mirror, proof)
        except NotLeaderError:
            raise
        except EgressGateError as error:
            logger.warning("%s lacks an erasure: %s", mirror.shard, error)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_FORMER_RETRY_SECONDS)
        else:
            await asyncio.sleep(SECONDS_PER_DAY)


def _list_proofs(log: GateLog, ledger: SiteLedger, *, is_former: bool) -> list[ErasureProof]:
    """Prove each command of the witnessed `ledger`, and each earlier erasure that it has not repeated."""
    generation, checkpoint, proofs = ledger.chain.roster.generation, log.store.head.checkpoint, []
    if checkpoint is None or generation != log.store.generation:
        return []
    for sequence in range(ledger.next_sequence) if is_former and ledger.time else ():
        entry = ledger.decode_entry(_read_entry(log, generation, index := find_command_index(log, sequence)))
        if isinstance(entry, CommandEntry) and isinstance(entry.parse_command().action, Erase | SetRetention):
            proofs.append(_build_proof(log, ledger, checkpoint, index))
    for ended_generation, final_head in map_final_heads(ledger.chain).items():
        checkpoint = log.store.get_head(ended_generation).checkpoint
        if checkpoint is not None and checkpoint.size <= final_head.size:
            indexes = _iterate_unrepeated_erasures(log, ledger, checkpoint)
            proofs += [_build_proof(log, ledger, checkpoint, index) for index in indexes]
    return proofs


def _iterate_unrepeated_erasures(
    log: GateLog, ledger: SiteLedger, checkpoint: StoreCheckpoint
) -> Iterator[int]:
    """Yield the index of each `erase` in an ended log's `checkpoint` that `ledger` has not repeated.

    A proof applies to every generation, so `ledger` must have closed its windows.
    """
    if ledger.closed_through is None and not ledger.is_closed:
        return
    closed, repeated = (
        Erase(last_window=ledger.closed_through or datetime.date.max),
        ErasedWindows(ranges=ledger.erasure_policy.ranges),
    )
    for sequence in itertools.count():
        index = log.store.find_index(checkpoint.generation, format_command_key(sequence))
        if index is None or index >= checkpoint.size:
            return
        entry = ledger.decode_entry(_read_entry(log, checkpoint.generation, index))
        if isinstance(entry, CommandEntry) and isinstance(action := entry.parse_command().action, Erase):
            ranges = ErasurePolicy().apply_command(action, entry.time).ranges
            # A command without a time is a repetition, which every later successor repeats too.
            if entry.time and any(
                closed.covers_range(each) and not repeated.covers_range(each) for each in ranges
            ):
                yield index


def _build_proof(log: GateLog, ledger: SiteLedger, checkpoint: StoreCheckpoint, index: int) -> ErasureProof:
    generation = checkpoint.generation
    read_entry = functools.partial(_read_entry, log, generation)
    read_subtree = log.store.get_subtree_reader(generation)
    return ErasureProof.from_log(
        ledger.roster_notes, generation, index, checkpoint.note, read_entry, read_subtree
    )


def _read_entry(log: GateLog, generation: int, index: int) -> bytes:
    return log.store.read_leaf(generation, index)[0].entry
