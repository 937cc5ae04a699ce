"""Decides which entries of an ended generation may still leave the site.

An entry that no shard holds may belong to a second branch, with other noise for a release that has left. So
it leaves only under a bounded forfeit, for which every source has answered and none has shown a fork.
"""

from collections.abc import Iterator

import msgspec

from egressgate.gate.periods import GateLog
from egressgate.ledger.entries import ReleaseEntry

_PROVEN_SIZE_SETTING = "proven-size/1/{}"  # By generation.


def get_deliverable_size(log: GateLog, generation: int) -> int:
    """Return how many entries of `generation` may leave."""
    if generation == log.store.generation:
        return log.store.head.witnessed_size
    return _get_proven_size(log, generation)


def _get_proven_size(log: GateLog, generation: int) -> int:
    head, value = log.store.heads[generation], log.store.settings.get(_PROVEN_SIZE_SETTING.format(generation))
    proven_size = msgspec.msgpack.decode(value, type=int) if value else 0
    return max(head.delivered_size, min(proven_size, head.witnessed_size))


async def commit_proven_size(log: GateLog, generation: int, size: int) -> None:
    """Let the first `size` entries of `generation` leave once it has ended."""
    if max(size, log.store.heads[generation].delivered_size) != _get_proven_size(log, generation):
        await log.commit_setting(_PROVEN_SIZE_SETTING.format(generation), msgspec.msgpack.encode(size))


def iterate_withheld_releases(log: GateLog, generation_count: int) -> Iterator[ReleaseEntry]:
    """Yield the witnessed releases that never leave once the first `generation_count` generations end."""
    store = log.store
    for generation, head in enumerate(store.heads[:generation_count]):
        for index in range(_get_proven_size(log, generation), head.witnessed_size):
            entry = store.state.decode_entry(store.read_leaf(generation, index)[0].entry)
            if isinstance(entry, ReleaseEntry):
                yield entry
