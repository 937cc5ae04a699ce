"""How many more runs each cap of a site admits. A run is one release of every query."""

from typing import Literal

from egressgate.ledger.site_ledger import SiteLedger

Cap = Literal["period", "lifetime", "bytes"]

CAP_NAMES: dict[Cap, str] = {
    "period": "the period's budget",
    "lifetime": "the lifetime cap",
    "bytes": "the period's byte cap",
}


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


def find_exhausted_cap(ledger: SiteLedger, time_seconds: int) -> Cap | None:
    """Return the cap that has no room for a full run at `time_seconds`, if any."""
    cap = next((cap for cap, run_count in count_remaining_runs(ledger).items() if not run_count), None)
    return None if cap != "lifetime" and ledger.needs_period(time_seconds) else cap
