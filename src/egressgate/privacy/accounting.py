"""Zero-concentrated differential privacy (zCDP) accounting in integers.

Rho is an integer in units of 1e-12. Caps and shares round down and sigma rounds up, so every rounding
error adds privacy. The (epsilon, delta) conversion is that of Canonne, Kamath and Steinke, "The Discrete
Gaussian for Differential Privacy" (2020).
"""

import math
import re
from decimal import ROUND_HALF_EVEN, Context, Decimal, localcontext
from fractions import Fraction
from functools import lru_cache

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query

RHO_UNITS = 10**12

# A unit's clipped contribution is an integer vector of L2 norm at most GRID_BOUND. Its squared norm is at
# most 2^60 and a total is at most 2^61. The largest sigma (at rho = 1) is below 2^50, which leaves more than
# 6,000 sigma of headroom in an int64 and is exact in the float64 that OpenDP takes as its scale.
GRID_BOUND = 2**30
MAX_UNIT_COUNT = 2**31
MAX_GRID_TOTAL = GRID_BOUND * MAX_UNIT_COUNT

MIN_EPSILON, MAX_EPSILON = Decimal("1e-4"), Decimal("1e6")
MIN_DELTA, MAX_DELTA = Decimal("1e-30"), Decimal("1e-2")

_DECIMAL_PATTERN = re.compile(r"([0-9]{1,20}(\.[0-9]{0,40})?|\.[0-9]{1,40})([eE][+-]?[0-9]{1,3})?")
_SEARCH_CONTEXT = Context(prec=19, rounding=ROUND_HALF_EVEN)
_EVALUATION_CONTEXT = Context(prec=50, rounding=ROUND_HALF_EVEN)
_BISECTION_STEP_COUNT = 44
_MIN_ALPHA_EXCESS = Decimal("1e-6")  # Lower bound on alpha - 1; the optimum at MAX_EPSILON is above 1e-3.


@lru_cache(maxsize=1024)
def compute_rho_cap(epsilon: str, delta: str) -> int:
    """Return the largest integer rho for which zCDP implies (epsilon, delta)-DP.

    For any alpha > 1, rho = (epsilon - ln(1 / (alpha delta)) / (alpha - 1) - ln(1 - 1 / alpha)) / alpha is
    safe, so the search affects only tightness. Decimal operations are correctly rounded, which makes the
    result identical on every platform.
    """
    epsilon_value = _parse_decimal("epsilon", epsilon, MIN_EPSILON, MAX_EPSILON)
    delta_value = _parse_decimal("delta", delta, MIN_DELTA, MAX_DELTA)
    alpha_excess = _find_optimal_alpha_excess(epsilon_value, delta_value)
    with localcontext(_EVALUATION_CONTEXT):
        alpha = 1 + alpha_excess
        rho = (epsilon_value + (alpha * delta_value).ln() / alpha_excess - (1 - 1 / alpha).ln()) / alpha
        return math.floor(rho * RHO_UNITS)


def compute_epsilon(rho: int, delta: str) -> float:
    """Return the least epsilon for which `rho` implies (epsilon, delta)-DP. For reports only."""
    delta_value = float(_parse_decimal("delta", delta, MIN_DELTA, MAX_DELTA))
    if rho <= 0:
        return 0.0
    real_rho = rho / RHO_UNITS
    low, high = 1e-12, 1 / delta_value
    for _ in range(_BISECTION_STEP_COUNT):
        alpha_excess = math.sqrt(low * high)
        log_term = -math.log((1 + alpha_excess) * delta_value)
        low, high = (alpha_excess, high) if log_term > real_rho * alpha_excess**2 else (low, alpha_excess)
    return max(0.0, real_rho * (1 + alpha_excess) + log_term / alpha_excess - math.log1p(1 / alpha_excess))


def format_epsilon(epsilon: float) -> str:
    return f"{epsilon:,.0f}" if epsilon >= 999 else f"{epsilon:.3g}"


def allocate_charges(plan: Plan, rho_cap: int, runs_per_period: int) -> dict[str, int]:
    """Return each query's charge: its weighted share of one run, rounded down. A share may be 0."""
    if runs_per_period < 1:
        raise InputError(f"runs_per_period must be at least 1, not {runs_per_period}")
    # A weight is the exact decimal that the encoded plan shows, not the nearest binary fraction.
    weights = {weight: Fraction(repr(weight)) for weight in {query.weight for query in plan.queries}}
    denominator = math.lcm(*(weight.denominator for weight in weights.values()))
    integer_weights = {weight: int(fraction * denominator) for weight, fraction in weights.items()}
    divisor = runs_per_period * sum(integer_weights[query.weight] for query in plan.queries)
    return {query.name: rho_cap * integer_weights[query.weight] // divisor for query in plan.queries}


@lru_cache(maxsize=4096)
def compute_grid_sigma(rho: int) -> int:
    """Return the least integer sigma with GRID_BOUND^2 / (2 sigma^2) <= rho / RHO_UNITS."""
    if rho < 1:
        raise InputError(f"rho must be at least 1, not {rho}")
    min_variance = -(-(GRID_BOUND**2 * RHO_UNITS) // (2 * rho))
    return math.isqrt(min_variance - 1) + 1


def get_grid_step(query: Query) -> float:
    """Return the size of one grid unit in the query's own units."""
    return query.clip_norm / GRID_BOUND


def _find_optimal_alpha_excess(epsilon: Decimal, delta: Decimal) -> Decimal:
    """Return alpha - 1 at the maximum of rho, by bisection on a logarithmic scale.

    At the optimum, rho = ln(1 / (alpha delta)) / (alpha - 1)^2, and the epsilon that this implies decreases
    as alpha grows.
    """
    with localcontext(_SEARCH_CONTEXT):
        low, high = _MIN_ALPHA_EXCESS, 1 / delta
        for _ in range(_BISECTION_STEP_COUNT):
            excess = (low * high).sqrt()
            alpha = 1 + excess
            implied_epsilon = (excess / alpha).ln() - (alpha * delta).ln() * (
                alpha + excess
            ) / excess / excess
            low, high = (excess, high) if implied_epsilon > epsilon else (low, excess)
        return low


def _parse_decimal(field: str, text: str, minimum: Decimal, maximum: Decimal) -> Decimal:
    if not _DECIMAL_PATTERN.fullmatch(text) or not minimum <= Decimal(text) <= maximum:
        raise InputError(
            f"{field} must be a decimal number from {minimum:g} to {maximum:g}, not {text[:80]!r}"
        )
    return Decimal(text)
