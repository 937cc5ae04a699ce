"""A successor with a bounded forfeit stays paused until its predecessor is known not to have grown.

Replicas that are cut off from the recovered ones can release until the witnesses have the successor's roster.
"""

from egressgate.gate.periods import GateLog

_SETTING = "unconfirmed-end/1/{}"  # By the successor's generation. Its value is empty.


def has_unconfirmed_end(log: GateLog) -> bool:
    return _SETTING.format(log.store.generation) in log.store.settings


async def commit_end_status(log: GateLog, successor_generation: int, *, is_confirmed: bool) -> None:
    name = _SETTING.format(successor_generation)
    if (name in log.store.settings) == is_confirmed:
        await log.commit_setting(name, None if is_confirmed else b"")
