"""When a site's budget runs out, as its audit and the vendor's fleet status report it."""

import datetime

import msgspec

from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.remaining_runs import (
    Cap,
    count_later_daily_runs,
    count_lifetime_runs,
    count_remaining_runs,
    predict_runs,
)
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.plan import Cadence


class Budget(msgspec.Struct, frozen=True, kw_only=True):
    """What the newest period still permits."""

    is_paused: bool
    is_closed: bool
    rho_remaining: int
    rho_per_run: int  # The charge for one release of every query, the weekly ones included.
    remaining_run_count: int
    payload_cap_bytes: int
    privacy_unit: str
    # At one window a day, the first day whose run is refused, and the cap that refuses it. None if every day
    # of the period is covered. A paused or closed site has no such day while runs remain.
    exhausted_on: datetime.date | None = None
    exhausted_cap: Cap | None = None
    lifetime_run_count: int | None = None  # The runs that the lifetime cap admits, in all periods.
    run_cadence: Cadence = "day"  # "week" if the plan has no daily query.
    # If `exhausted_cap` refuses a Sunday's run first: the further runs that it admits of the daily queries.
    later_daily_run_count: int = 0
    # The day on which it refuses those too, if in this period.
    daily_exhausted_on: datetime.date | None = None


def forecast_budget(ledger: SiteLedger, next_run_seconds: int) -> Budget | None:
    """Return None until `ledger` has a plan and a period."""
    if (schedule := ledger.get_schedule()) is None or (period := ledger.period) is None:
        return None
    rho_limits = (period.rho_cap - period.rho_spent, ledger.compute_remaining_lifetime_rho())
    runs = predict_runs(ledger, schedule, next_run_seconds)
    run_counts = count_remaining_runs(ledger, next_run_seconds)
    cap = min(run_counts, key=run_counts.__getitem__)
    is_covered = runs.compute_run_day(run_counts[cap]) >= period.end // SECONDS_PER_DAY
    if (lifetime_run_count := count_lifetime_runs(ledger, next_run_seconds)) == 0:
        cap, run_counts["lifetime"], is_covered = "lifetime", 0, False
    has_no_date = is_covered or (run_counts[cap] > 0 and (ledger.is_paused or ledger.is_closed))
    daily_run_count = (
        0 if is_covered else count_later_daily_runs(ledger, next_run_seconds, cap, run_counts[cap])
    )
    daily_end_seconds = runs.compute_run_day(run_counts[cap] + daily_run_count) * SECONDS_PER_DAY
    has_daily_date = (
        daily_run_count > 0 and daily_end_seconds < period.end and not (ledger.is_paused or ledger.is_closed)
    )
    return Budget(
        is_paused=ledger.is_paused,
        is_closed=ledger.is_closed,
        rho_remaining=min(rho for rho in rho_limits if rho is not None),
        rho_per_run=sum(charge.rho for charge in schedule.charges.values()),
        remaining_run_count=run_counts[cap],
        payload_cap_bytes=schedule.payload_cap_bytes,
        privacy_unit=schedule.plan.privacy_unit,
        exhausted_on=None
        if has_no_date
        else convert_to_date(runs.compute_run_day(run_counts[cap]) * SECONDS_PER_DAY),
        exhausted_cap=None if is_covered else cap,
        lifetime_run_count=lifetime_run_count,
        run_cadence=runs.cadence,
        later_daily_run_count=daily_run_count,
        daily_exhausted_on=convert_to_date(daily_end_seconds) if has_daily_date else None,
    )
