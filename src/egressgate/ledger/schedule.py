"""What each query of a plan costs under a budget."""

import functools
import sys
from collections.abc import Mapping
from dataclasses import dataclass

from egressgate.caching import cache_by_size
from egressgate.ledger.cadence import RunCounts
from egressgate.ledger.canonical import compute_digest
from egressgate.privacy.accounting import allocate_charges, compute_grid_sigma
from egressgate.privacy.encodings import Encoding
from egressgate.privacy.plan import PLAN_CACHE_BYTES, Cadence, Plan, decode_plan


@dataclass(frozen=True, slots=True)
class Charge:
    rho: int  # 0 if the query's share rounds down to nothing; the ledger then refuses the query.
    grid_sigma: int
    payload_size_bytes: int
    plan_sha256: str
    value_count: int
    encoding: Encoding
    cadence: Cadence
    is_replayable: bool = False  # Set by `admit_queries`. The noise must then come from a recorded seed.


@dataclass(frozen=True, slots=True)
class Schedule:
    plan_bytes: bytes
    plan_sha256: str
    charges: Mapping[str, Charge]  # By query name, in plan order.
    planned_size_bytes: int  # Of the payloads of all the period's runs.
    payload_cap_bytes: int

    @property
    def plan(self) -> Plan:
        """A shard holds a schedule for each site, and a decoded plan is ten times as large."""
        return decode_plan(self.plan_bytes)


@cache_by_size(PLAN_CACHE_BYTES, len)
def compute_schedule(
    plan_bytes: bytes, rho_cap: int, run_counts: RunCounts, payload_cap_bytes: int | None
) -> Schedule:
    plan, plan_sha256 = decode_plan(plan_bytes), compute_digest(plan_bytes)
    shares = {
        cadence: allocate_charges(plan, rho_cap, run_counts.get_count(cadence))
        for cadence in {query.cadence for query in plan.queries}
    }
    create_charge = functools.cache(Charge)  # Most of a plan's charges are equal.
    charges = {
        sys.intern(query.name): create_charge(
            rho,
            compute_grid_sigma(rho) if rho else 0,
            query.payload_size_bytes,
            plan_sha256,
            query.size,
            query.payload_encoding,
            query.cadence,
        )
        for query in plan.queries
        for rho in [shares[query.cadence][query.name]]
    }
    size_bytes = sum(
        run_counts.get_count(charge.cadence) * charge.payload_size_bytes for charge in charges.values()
    )
    if payload_cap_bytes is None:
        payload_cap_bytes = 2 * size_bytes
    return Schedule(plan_bytes, plan_sha256, charges, size_bytes, payload_cap_bytes)
