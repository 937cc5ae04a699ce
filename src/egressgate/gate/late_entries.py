"""Copies the entries that a shard regains after their generation has ended. Merges use them like any others.

A shard replica that was down during the recovery can hold them. The gate's copy refills an emptied shard.
"""

import logging

from egressgate.errors import EgressGateError, NotLeaderError
from egressgate.gate.periods import GateLog

LATE_ENTRIES_FEATURE = "late-entries"  # Every replica can decode `ExtendEndedLog`.

logger = logging.getLogger(__name__)


class LateEntryCopier:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._requested_generations: set[int] = set()

    def request_copy(self, generation: int) -> None:
        """Request one attempt. The deliverer calls it after each head that exceeds the ended `generation`."""
        self._requested_generations.add(generation)
        self._log.notify_waiters()

    async def copy_forever(self) -> None:
        """A leader task, so a slow or failed download delays no delivery."""
        log = self._log
        while True:
            await log.wait_as_leader(
                lambda: bool(self._requested_generations) and log.features.is_enabled(LATE_ENTRIES_FEATURE)
            )
            generation = self._requested_generations.pop()
            try:
                await log.get_mirror().extend_ended_log(generation)
            except NotLeaderError:
                raise
            except EgressGateError as error:
                logger.warning("the mirror of the ended generation %d was not copied: %s", generation, error)
