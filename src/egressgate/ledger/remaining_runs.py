"""How many more runs each cap of a site admits. A run is one release of each query due for a window."""

import functools
from typing import Literal, NamedTuple

from egressgate.ledger.cadence import (
    WEEK_DAY_COUNT,
    RunCounts,
    count_period_runs,
    find_last_sunday,
    list_weekly_names,
)
from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds, convert_to_date, convert_to_days
from egressgate.ledger.run_sequence import Resource, RunSequence
from egressgate.ledger.schedule import Schedule, compute_schedule
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_rho_cap

Cap = Literal["period", "lifetime", "bytes"]

CAP_NAMES: dict[Cap, str] = {
    "period": "the period's budget",
    "lifetime": "the lifetime cap",
    "bytes": "the period's byte cap",
}
# A charge depends on its period's number of days. Beyond this many periods, the last charge is assumed.
_FORECAST_PERIOD_COUNT = 120


def predict_runs(ledger: SiteLedger, schedule: Schedule, time_seconds: int) -> RunSequence:
    """Return the runs from `time_seconds` on. The first is of the previous day, unless that is released."""
    day = time_seconds // SECONDS_PER_DAY
    newest_window_day = max(ledger.released_queries, default=0) - convert_to_date(0).toordinal()
    return RunSequence(schedule, day, max(day - 1, newest_window_day + 1))


def count_remaining_runs(ledger: SiteLedger, time_seconds: int | None = None) -> dict[Cap, int]:
    """Return the count for each cap that is set, at the newest period's charges.

    The lifetime cap is first, so that it wins a tie: it is the only cap that never renews. The runs start at
    `time_seconds`, by default the ledger's time.
    """
    if (schedule := ledger.get_schedule()) is None:
        return {}
    runs = predict_runs(ledger, schedule, time_seconds or ledger.time)
    return {cap: runs.count_admitted_runs(*limit) for cap, limit in _list_limits(ledger, schedule).items()}


def _list_limits(ledger: SiteLedger, schedule: Schedule) -> dict[Cap, tuple[Resource, int]]:
    """Return what remains of each cap that is set."""
    if (period := ledger.period) is None:
        return {}
    limits: dict[Cap, tuple[Resource, int]] = {}
    has_charge = any(charge.rho for charge in schedule.charges.values())
    if has_charge and (lifetime_rho := ledger.compute_remaining_lifetime_rho()) is not None:
        limits["lifetime"] = ("rho", lifetime_rho)
    limits["period"] = ("rho", period.rho_cap - period.rho_spent)
    limits["bytes"] = ("payload_size_bytes", max(0, schedule.payload_cap_bytes - period.payload_size_bytes))
    return limits


def count_later_daily_runs(ledger: SiteLedger, time_seconds: int, cap: Cap, full_run_count: int) -> int:
    """Return the runs without weekly queries that `cap` admits after the next `full_run_count` runs."""
    if (schedule := ledger.get_schedule()) is None or cap not in (limits := _list_limits(ledger, schedule)):
        return 0
    runs, (resource, limit) = predict_runs(ledger, schedule, time_seconds), limits[cap]
    return runs.count_daily_runs(resource, max(0, limit - runs.compute_cost(resource, full_run_count)))


def find_weekly_cap(ledger: SiteLedger, time_seconds: int) -> Cap | None:
    """Return a cap that refuses the next or the last Sunday's run, if all admit the daily queries."""
    if (schedule := ledger.get_schedule()) is None:
        return None
    runs, run_counts = (
        predict_runs(ledger, schedule, time_seconds),
        count_remaining_runs(ledger, time_seconds),
    )
    if (lifetime_run_count := count_lifetime_runs(ledger, time_seconds)) is not None:
        run_counts["lifetime"] = lifetime_run_count

    def list_caps(run_index: int) -> list[Cap]:
        is_renewed = ledger.needs_period(runs.compute_run_day(run_index) * SECONDS_PER_DAY)
        return [cap for cap in run_counts if cap == "lifetime" or not is_renewed]

    if not all(count_later_daily_runs(ledger, time_seconds, cap, 0) for cap in list_caps(0)):
        return None
    sunday_index = runs.first_sunday_index
    caps = list_caps(sunday_index) if (weekly_names := list_weekly_names(schedule.plan)) else []
    if refusing_cap := next((cap for cap in caps if run_counts[cap] <= sunday_index), None):
        return refusing_cap
    # The next Sunday may belong to a new period, while the last one stays refused in this one.
    last_run_seconds = runs.compute_run_day(sunday_index - WEEK_DAY_COUNT) * SECONDS_PER_DAY
    last_sunday = find_last_sunday(convert_to_date(last_run_seconds))
    if ledger.period is None or last_run_seconds < ledger.period.start:
        return None
    unreleased_charges = [
        schedule.charges[name] for name in weekly_names if not ledger.is_released(last_sunday, name)
    ]
    for cap, (resource, limit) in _list_limits(ledger, schedule).items():
        if cap in list_caps(0) and sum(getattr(charge, resource) for charge in unreleased_charges) > limit:
            return cap
    return None


class LifetimeForecast(NamedTuple):
    run_count: int  # The runs that the lifetime cap admits, in all periods.
    refusal_day: int  # The first day whose run it refuses, in days since 1970.


def count_lifetime_runs(ledger: SiteLedger, time_seconds: int) -> int | None:
    """Return the runs that the lifetime cap admits, if it is set."""
    return forecast.run_count if (forecast := forecast_lifetime(ledger, time_seconds)) else None


def forecast_lifetime(ledger: SiteLedger, time_seconds: int) -> LifetimeForecast | None:
    """Apply the lifetime cap, if it is set, to one window a day from `time_seconds`.

    Later periods have the charges of any pending budget and plan.
    """
    remaining_rho = ledger.compute_remaining_lifetime_rho()
    schedule, period = ledger.get_schedule(), ledger.period
    budget, plan = ledger.next_budget or ledger.budget, ledger.next_plan or ledger.plan
    if remaining_rho is None or schedule is None or period is None or budget is None or plan is None:
        return None
    rho_cap = compute_rho_cap(budget.epsilon, budget.delta)

    @functools.cache
    def compute_later_schedule(run_counts: RunCounts) -> Schedule:
        return compute_schedule(plan, rho_cap, run_counts, budget.payload_cap_bytes)

    runs, start, total_count = predict_runs(ledger, schedule, time_seconds), period.end, 0
    limits = [count for cap, count in count_remaining_runs(ledger, time_seconds).items() if cap != "lifetime"]
    is_interrupted, refusal_day = False, None
    for _ in range(_FORECAST_PERIOD_COUNT):
        due_count = runs.count_runs_before(start // SECONDS_PER_DAY)
        admitted_count = _count_full_runs(runs, remaining_rho, is_interrupted)
        planned_count = min(*limits, due_count)
        run_count = min(planned_count, admitted_count)
        if refusal_day is None and run_count == admitted_count < due_count:
            refusal_day = runs.compute_run_day(run_count)
        is_interrupted |= run_count < planned_count
        total_count += run_count
        remaining_rho -= runs.compute_cost("rho", run_count)
        calendar_start, end = compute_period_bounds(max(start, time_seconds), budget.period_length)
        days, start = convert_to_days(max(start, calendar_start), end), end
        later = compute_later_schedule(count_period_runs(days, budget.runs_per_period))
        runs = RunSequence(later, days.start, days.start - 1)
        limits = [
            runs.count_admitted_runs("rho", rho_cap),
            runs.count_admitted_runs("payload_size_bytes", later.payload_cap_bytes),
        ]
    run_count = _count_full_runs(runs, remaining_rho, is_interrupted)
    return LifetimeForecast(total_count + run_count, refusal_day or runs.compute_run_day(run_count))


def _count_full_runs(runs: RunSequence, rho: int, is_interrupted: bool) -> int:
    """After a refusal, runs resume only at charges that leave room for the weekly queries too."""
    return 0 if is_interrupted and rho < runs.sunday_rho else runs.count_admitted_runs("rho", rho)


def find_exhausted_cap(ledger: SiteLedger, time_seconds: int) -> Cap | None:
    """Return the cap that has no room for the next run from `time_seconds` on, if any."""
    if (schedule := ledger.get_schedule()) is None:
        return None
    if count_lifetime_runs(ledger, time_seconds) == 0:
        return "lifetime"
    if ledger.needs_period(predict_runs(ledger, schedule, time_seconds).compute_run_day(0) * SECONDS_PER_DAY):
        return None
    return next((cap for cap, count in count_remaining_runs(ledger, time_seconds).items() if not count), None)
