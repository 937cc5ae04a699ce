"""What a site's mirror says about its next releases: when one is due, on what budget and base version."""

import datetime

from msgspec.structs import asdict

from egressgate.api.vendor import SiteBudget, SiteOutlook
from egressgate.ledger.budget_forecast import forecast_budget
from egressgate.ledger.cadence import WEEK_DAY_COUNT
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.remaining_runs import find_exhausted_cap, forecast_lifetime
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_epsilon
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_status import find_base_versions
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.timing import DELIVERY_GRACE_SECONDS

_MAX_DAY = (datetime.date.max - convert_to_date(0)).days


async def build_site_outlook(
    replica: ShardReplica, snapshot: Snapshot, window: datetime.date, last_window: datetime.date | None
) -> SiteOutlook:
    """`snapshot` has a mirror of the site, in which `last_window` is the newest window with a release."""
    mirrors = snapshot.list_site_mirrors()
    now_seconds = max(replica.get_time_seconds(), mirrors[-1].ledger.time)
    ledger = mirrors[-1].ledger.advance_time(now_seconds)
    has_run_today = last_window is not None and (convert_to_date(now_seconds) - last_window).days <= 1
    budget = _describe_budget(ledger, now_seconds + has_run_today * SECONDS_PER_DAY)

    # Each site chooses its own send time, so a delivery is due one interval after the previous one.
    interval_days = WEEK_DAY_COUNT if budget and budget.run_cadence == "week" else 1
    interval_seconds, delivered_ledger = interval_days * SECONDS_PER_DAY, mirrors[-1].ledger
    expected_seconds = max(mirror.receipt_time for mirror in mirrors) + interval_seconds
    if (period := delivered_ledger.period) and find_exhausted_cap(delivered_ledger, expected_seconds):
        # The gate refuses each run until that period ends.
        expected_seconds += len(range(expected_seconds, period.end, interval_seconds)) * interval_seconds
    night_seconds = ((window - convert_to_date(0)).days + 1) * SECONDS_PER_DAY
    due_seconds = min(
        max(expected_seconds + DELIVERY_GRACE_SECONDS, night_seconds), night_seconds + SECONDS_PER_DAY
    )
    base_versions = await find_base_versions(replica, snapshot, last_window) if last_window else ()
    return SiteOutlook(
        is_paused=ledger.is_paused and not ledger.is_closed,
        due_time=due_seconds,
        is_past_due=now_seconds >= due_seconds,
        base_version=max(base_versions, default=None),
        budget=budget,
    )


def _describe_budget(ledger: SiteLedger, next_run_seconds: int) -> SiteBudget | None:
    if (period := ledger.period) is None or (forecast := forecast_budget(ledger, next_run_seconds)) is None:
        return None
    lifetime_end = None
    if not (ledger.is_paused or ledger.is_closed) and (
        lifetime := forecast_lifetime(ledger, next_run_seconds)
    ):
        lifetime_end = convert_to_date(min(lifetime.refusal_day, _MAX_DAY) * SECONDS_PER_DAY)
    return SiteBudget(
        **asdict(forecast),
        epsilon=float(period.epsilon),
        epsilon_spent=compute_epsilon(period.rho_spent, period.delta),
        delta=float(period.delta),
        renews_on=convert_to_date(period.end),
        lifetime_exhausted_on=lifetime_end,
    )
