"""Predicts a run's charges by applying the ledger's own admission rules to a copy of the gate's state."""

import datetime
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from egressgate.errors import FutureWindowError, InputError, VerificationError
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.plan import Query
from egressgate.releaser.reports import Estimate


def advance_ledger(ledger: SiteLedger, time_seconds: int) -> SiteLedger:
    """Return `ledger` as it will be once any period that is due at `time_seconds` has opened."""
    budget = ledger.next_budget or ledger.budget
    if budget is None or ledger.period is None or not ledger.needs_period(time_seconds):
        return ledger
    period = ledger.build_next_period(time_seconds)
    return replace(ledger, budget=budget, plan=ledger.next_plan or ledger.plan, period=period)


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
    ledger, estimates = ledger.copy_state(), []
    for query in queries:
        if query.name in released_names or ledger.is_released(window, query.name):
            estimates.append(Estimate(query=query.name, status="duplicate"))
            continue
        if refusals and query.name in refusals:
            estimates.append(Estimate(query=query.name, status="refused", reason=refusals[query.name]))
            continue
        try:
            charge = ledger.charge_admission(window, query.name, time_seconds)
        except FutureWindowError as error:
            raise InputError(error.detail) from None
        except VerificationError as error:
            estimates.append(Estimate(query=query.name, status="refused", reason=str(error)))
            continue
        sigma = charge.grid_sigma * get_grid_step(query)
        estimates.append(Estimate(query=query.name, status="admissible", rho=charge.rho, sigma=sigma))
    return estimates
