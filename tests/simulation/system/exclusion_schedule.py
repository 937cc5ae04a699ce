"""The system's schedules, with replicas that are excluded after a second, and outages that last longer."""

import contextlib
from collections import Counter

from tests.simulation.exclusion_nemesis import FAST_EXCLUSION_TIMING, ExclusionNemesis
from tests.simulation.outcome import RunSummary
from tests.simulation.system.file_schedule import FileSchedule
from tests.simulation.system.schedule import SECONDS_PER_DAY, NewFormatSchedule, SystemSchedule


class _ExclusionFaults(SystemSchedule):
    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        for log in self.deployment.logs:
            log.timing = FAST_EXCLUSION_TIMING
        self._nemesis = ExclusionNemesis(
            self.world, self._nemesis._domains, lambda host: host.program.log.excluder, 40 * SECONDS_PER_DAY
        )

    async def run_schedule(self) -> RunSummary:
        digest, counts = await super().run_schedule()
        return RunSummary(
            digest, counts + Counter(membership_entries=self._nemesis.count_membership_entries())
        )


class ExclusionSchedule(_ExclusionFaults, NewFormatSchedule):
    pass


class FileExclusionSchedule(_ExclusionFaults, FileSchedule):
    pass
