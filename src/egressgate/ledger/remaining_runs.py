"""How many more runs each cap of a site admits. A run is one release of every query."""

import functools
from typing import Literal

from egressgate.ledger.period import SECONDS_PER_DAY, compute_period_bounds
from egressgate.ledger.schedule import compute_schedule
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


def count_remaining_runs(ledger: SiteLedger) -> dict[Cap, int]:
    """Return the count for each cap that is set, at the newest period's charges.

    The lifetime cap is first, so that it wins a tie: it is the only cap that never renews.
    """
    if (schedule := ledger.get_schedule()) is None or (period := ledger.period) is None:
        return {}
    run_counts: dict[Cap, int] = {}
    rho_per_run = sum(charge.rho for charge in schedule.charges.values())
    if rho_per_run and (lifetime_rho := ledger.compute_remaining_lifetime_rho()) is not None:
        run_counts["lifetime"] = lifetime_rho // rho_per_run
    run_counts["period"] = (period.rho_cap - period.rho_spent) // rho_per_run if rho_per_run else 0
    remaining_bytes = max(0, schedule.payload_cap_bytes - period.payload_size_bytes)
    run_counts["bytes"] = remaining_bytes // schedule.plan.payload_size_bytes
    return run_counts


def count_lifetime_runs(ledger: SiteLedger, time_seconds: int) -> int | None:
    """Return the runs that the lifetime cap admits, at one a day from `time_seconds`. None without that cap.

    Later periods have the charges of any pending budget and plan.
    """
    run_counts, remaining_rho = count_remaining_runs(ledger), ledger.compute_remaining_lifetime_rho()
    schedule, period = ledger.get_schedule(), ledger.period
    budget, plan = ledger.next_budget or ledger.budget, ledger.next_plan or ledger.plan
    if remaining_rho is None or schedule is None or period is None or budget is None or plan is None:
        return None

    @functools.cache
    def compute_limits(day_count: int) -> tuple[int, int]:
        """Return the charge of a run in a later period, and how many runs that period admits."""
        rho_cap = compute_rho_cap(budget.epsilon, budget.delta)
        later = compute_schedule(plan, rho_cap, budget.runs_per_period or day_count, budget.payload_cap_bytes)
        rho = sum(charge.rho for charge in later.charges.values())
        return rho, min(
            day_count, rho_cap // max(1, rho), later.payload_cap_bytes // later.plan.payload_size_bytes
        )

    rho_per_run, start, total_count = sum(charge.rho for charge in schedule.charges.values()), period.end, 0
    max_count = min(*run_counts.values(), max(0, start // SECONDS_PER_DAY - time_seconds // SECONDS_PER_DAY))
    for _ in range(_FORECAST_PERIOD_COUNT):
        run_count = min(max_count, remaining_rho // rho_per_run) if rho_per_run else 0
        total_count, remaining_rho = total_count + run_count, remaining_rho - run_count * rho_per_run
        calendar_start, end = compute_period_bounds(max(start, time_seconds), budget.period_length)
        rho_per_run, max_count = compute_limits((end - max(start, calendar_start)) // SECONDS_PER_DAY)
        start = end
    return total_count + (remaining_rho // rho_per_run if rho_per_run else 0)


def find_exhausted_cap(ledger: SiteLedger, time_seconds: int) -> Cap | None:
    """Return the cap that has no room for a full run at `time_seconds`, if any."""
    if count_lifetime_runs(ledger, time_seconds) == 0:
        return "lifetime"
    cap = next((cap for cap, run_count in count_remaining_runs(ledger).items() if not run_count), None)
    return None if ledger.needs_period(time_seconds) else cap
