"""The dates and costs of a site's next runs. A Sunday's run also has the weekly queries."""

from collections import Counter
from typing import Literal

from egressgate.ledger.cadence import WEEK_DAY_COUNT, select_sundays
from egressgate.ledger.schedule import Schedule
from egressgate.privacy.plan import Cadence

Resource = Literal["rho", "payload_size_bytes"]


class RunSequence:
    """One run for each window from `first_window_day` on that has a due query. Days count from 1970.

    The first window is sent on `first_day`. A plan without a daily query runs on Mondays.
    """

    def __init__(self, schedule: Schedule, first_day: int, first_window_day: int) -> None:
        self._costs = Counter[tuple[Resource, Cadence]]()
        for charge in schedule.charges.values():
            self._costs["rho", charge.cadence] += charge.rho
            self._costs["payload_size_bytes", charge.cadence] += charge.payload_size_bytes
        self.sunday_rho = self._costs["rho", "day"] + self._costs["rho", "week"]
        sunday = select_sundays(range(first_window_day, first_window_day + WEEK_DAY_COUNT))[0]
        has_daily_query = ("rho", "day") in self._costs
        self.cadence: Cadence = "day" if has_daily_query else "week"
        self._first_day = first_day if has_daily_query else sunday + 1
        self._interval_days = 1 if has_daily_query else WEEK_DAY_COUNT
        self._runs_per_week = WEEK_DAY_COUNT // self._interval_days
        self.first_sunday_index = (sunday - first_window_day) // self._interval_days

    def compute_run_day(self, run_index: int) -> int:
        return self._first_day + run_index * self._interval_days

    def count_runs_before(self, day: int) -> int:
        return len(range(self._first_day, day, self._interval_days))

    def compute_cost(self, resource: Resource, run_count: int) -> int:
        """Return the total of the first `run_count` runs."""
        sunday_count = -((self.first_sunday_index - run_count) // self._runs_per_week)
        return run_count * self._costs[resource, "day"] + sunday_count * self._costs[resource, "week"]

    def count_daily_runs(self, resource: Resource, limit: int) -> int:
        """Like `count_admitted_runs`, without the weekly queries."""
        return limit // cost if (cost := self._costs[resource, "day"]) else 0

    def count_admitted_runs(self, resource: Resource, limit: int) -> int:
        """Return the most runs that cost at most `limit`, or 0 if no query has a share of the budget."""
        if not (week_cost := self.compute_cost(resource, self._runs_per_week)):
            return 0
        run_count = limit // week_cost * self._runs_per_week
        while self.compute_cost(resource, run_count + 1) <= limit:
            run_count += 1
        return run_count
