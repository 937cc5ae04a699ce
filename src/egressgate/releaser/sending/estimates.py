"""Predicts a run's charges by applying the ledger's own admission rules to a copy of the gate's state."""

import datetime
from collections.abc import Container, Iterable, Mapping

from egressgate.errors import InputError
from egressgate.ledger.admission import admit_queries
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.plan import Query, decode_plan
from egressgate.releaser.reports import Estimate


def estimate_charges(
    ledger: SiteLedger,
    queries: Iterable[Query],
    window: datetime.date,
    time_seconds: int,
    refusals: Mapping[str, str] | None = None,
    released_names: Container[str] = (),
) -> list[Estimate]:
    """`refusals` has the gate's reason for each query that a rule outside the ledger refuses.

    `released_names` adds the releases of predecessor logs, which `ledger` lacks.
    """
    if window > (today := convert_to_date(time_seconds)):
        raise InputError(f"window {window} is after today, {today} (UTC)")
    queries_by_name, refusals = {query.name: query for query in queries}, refusals or {}
    duplicates = {
        name for name in queries_by_name if name in released_names or ledger.is_released(window, name)
    }
    plan_names = decode_plan(ledger.plan).queries_by_name if ledger.plan else {}
    names = [
        name
        for name in plan_names | queries_by_name  # The gate admits them in plan order.
        if name in queries_by_name and name not in duplicates and name not in refusals
    ]
    charges, ledger_refusals = admit_queries(ledger, window, names, time_seconds)

    def build_estimate(name: str, query: Query) -> Estimate:
        if name in duplicates:
            return Estimate(query=name, status="duplicate")
        if (charge := charges.get(name)) is None:
            return Estimate(query=name, status="refused", reason=refusals.get(name) or ledger_refusals[name])
        sigma = charge.grid_sigma * get_grid_step(query)
        return Estimate(query=name, status="admissible", rho=charge.rho, sigma=sigma)

    return [build_estimate(name, query) for name, query in queries_by_name.items()]
