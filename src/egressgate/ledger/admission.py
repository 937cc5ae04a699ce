"""Which queries of one request a ledger admits. The gate decides by this, and a dry run predicts by it."""

import contextlib
import datetime
from collections.abc import Sequence
from dataclasses import replace

from egressgate.errors import ExhaustedError, VerificationError
from egressgate.ledger.schedule import Charge
from egressgate.ledger.site_ledger import SiteLedger


def admit_queries(
    ledger: SiteLedger, window: datetime.date, queries: Sequence[str], time_seconds: int
) -> tuple[dict[str, Charge], dict[str, str]]:
    """Return the charge of each query that `ledger` admits after the earlier ones, and each refusal.

    `queries` are in plan order. The first one that exceeds a cap ends the run.
    """
    charges, refusals = _compute_charges(ledger, window, queries, time_seconds)
    if ledger.replay_key is not None:
        charges = {query: replace(charge, is_replayable=True) for query, charge in charges.items()}
    return charges, refusals


def _compute_charges(
    ledger: SiteLedger, window: datetime.date, queries: Sequence[str], time_seconds: int
) -> tuple[dict[str, Charge], dict[str, str]]:
    with contextlib.suppress(VerificationError):  # Usually all are admitted, which one pass shows.
        all_charges, _ = ledger.verify_admissions(window, queries, time_seconds)
        return dict(zip(queries, all_charges, strict=True)), {}
    ledger = ledger.copy_state()
    charges: dict[str, Charge] = {}
    refusals: dict[str, str] = {}
    for index, query in enumerate(queries):
        try:
            charges[query] = ledger.charge_admission(window, query, time_seconds)
        except ExhaustedError as error:
            later_refusals = dict.fromkeys(queries[index + 1 :], f"{error}, at the earlier query {query}")
            return charges, refusals | {query: str(error)} | later_refusals
        except VerificationError as error:
            refusals[query] = str(error)
    return charges, refusals
