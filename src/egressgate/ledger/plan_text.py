"""Plans and budgets in plain words, for the person who approves them."""

import json
import math

import msgspec

from egressgate.ledger.cadence import WEEK_DAY_COUNT, RunCounts, count_period_runs
from egressgate.ledger.commands import PeriodLength, SetBudget, SetLifetimeCap
from egressgate.ledger.schedule import compute_schedule
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap, get_grid_step
from egressgate.privacy.encodings import BLOCK_VALUE_COUNT, INTEGER_SIZES_BYTES, Encoding
from egressgate.privacy.plan import Cadence, Plan, Query, encode_plan

# The most periods that overlap a calendar year.
YEARLY_PERIOD_COUNTS: dict[PeriodLength, int] = {"week": 54, "month": 12, "quarter": 4, "year": 1}
# Below the first share, the updates have at least twice the noise that the whole budget would give them.
_MIN_UPDATE_SHARE = 0.25
_SUGGESTED_UPDATE_SHARE = 0.8


class QueryExplanation(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    description: str
    value_count: int
    payload_size_bytes: int
    clip_norm: float
    rho: int
    budget_share: float
    sigma: float | None  # In the query's own units. None if its share is too small to be released.
    encoding: Encoding = "int64"
    cadence: Cadence = "day"


class PlanExplanation(msgspec.Struct, frozen=True, kw_only=True):
    plan_sha256: str
    privacy_unit: str
    columns: list[str]
    queries: list[QueryExplanation]
    budget: SetBudget
    runs_per_period: int
    weekly_runs_per_period: int  # The runs among which a weekly query divides its share.
    run_size_bytes: int  # Of every query, the weekly ones included.
    payload_cap_bytes: int
    signal_size_bytes: int  # What a period's runs send, which bounds what any choice of rows can signal.
    yearly_period_count: int
    yearly_epsilon: float  # At the budget's delta, if every period's cap is spent, up to the lifetime cap.
    warnings: list[str]
    lifetime_cap: SetLifetimeCap | None = None
    lifetime_run_count: int | None = None  # The full runs of this plan that the lifetime cap still admits.


def explain_plan(
    plan: Plan,
    budget: SetBudget,
    period_days: range,
    lifetime_cap: SetLifetimeCap | None = None,
    lifetime_run_count: int | None = None,
) -> PlanExplanation:
    """Return what `plan` reads, sends and costs in a period. `period_days` count from 1970."""
    run_counts = count_period_runs(period_days, budget.runs_per_period)
    rho_cap = compute_rho_cap(budget.epsilon, budget.delta)
    schedule = compute_schedule(encode_plan(plan), rho_cap, run_counts, budget.payload_cap_bytes)
    plan_shares = compute_budget_shares(plan)
    queries = [
        QueryExplanation(
            name=query.name,
            description=describe_query(query),
            value_count=query.size,
            payload_size_bytes=charge.payload_size_bytes,
            clip_norm=query.clip_norm,
            rho=charge.rho,
            budget_share=plan_shares[query.name],
            sigma=charge.grid_sigma * get_grid_step(query) if charge.rho else None,
            encoding=query.payload_encoding,
            cadence=query.cadence,
        )
        for query, charge in zip(plan.queries, schedule.charges.values(), strict=True)
    ]
    period_count = YEARLY_PERIOD_COUNTS[budget.period_length]
    yearly_rho = period_count * rho_cap
    if lifetime_cap is not None:
        yearly_rho = min(yearly_rho, compute_rho_cap(lifetime_cap.epsilon, lifetime_cap.delta))
    return PlanExplanation(
        plan_sha256=schedule.plan_sha256,
        privacy_unit=plan.privacy_unit,
        columns=list_columns(plan),
        queries=queries,
        budget=budget,
        runs_per_period=run_counts.daily,
        weekly_runs_per_period=run_counts.weekly,
        run_size_bytes=plan.payload_size_bytes,
        payload_cap_bytes=schedule.payload_cap_bytes,
        signal_size_bytes=min(schedule.payload_cap_bytes, schedule.planned_size_bytes),
        yearly_period_count=period_count,
        yearly_epsilon=compute_epsilon(yearly_rho, budget.delta),
        warnings=list_plan_warnings(plan),
        lifetime_cap=lifetime_cap,
        lifetime_run_count=lifetime_run_count,
    )


def compute_budget_shares(plan: Plan) -> dict[str, float]:
    total_weight = math.fsum(query.weight for query in plan.queries)
    return {query.name: query.weight / total_weight for query in plan.queries}


def list_plan_warnings(plan: Plan) -> list[str]:
    """Warn if the model updates get little of the budget. Their noise grows with their dimension."""
    shares = compute_budget_shares(plan)
    names = [query.name for query in plan.queries if query.kind == "vector_sum"]
    share = math.fsum(shares[name] for name in names)
    if not names or share >= _MIN_UPDATE_SHARE:
        return []
    weight_factor = _SUGGESTED_UPDATE_SHARE / (1 - _SUGGESTED_UPDATE_SHARE) * (1 - share) / share
    return [
        f"The model updates ({', '.join(names)}) get only {share:.1%} of the budget. With "
        f"{weight_factor:.3g} times the weight they would get {_SUGGESTED_UPDATE_SHARE:.0%}, and "
        f"{math.sqrt(_SUGGESTED_UPDATE_SHARE / share):.2g} times less noise; the other queries would get "
        f"{math.sqrt((1 - share) / (1 - _SUGGESTED_UPDATE_SHARE)):.2g} times more."
    ]


def format_explanation(explanation: PlanExplanation) -> str:
    unit, budget = _quote_value(explanation.privacy_unit), explanation.budget
    lines = [
        f"Plan sha256:{explanation.plan_sha256}",
        f"Protected unit: all rows with the same {unit}.",
        f"Columns read: {', '.join(map(_quote_value, explanation.columns))}. "
        "No other column affects what is sent.",
    ]
    for query in explanation.queries:
        lines += [
            "",
            f"{query.name}: {query.description}.",
            f"  Payload: {_describe_payload(query)}, {query.payload_size_bytes:,} bytes.",
            f"  One {unit} can move the result by at most {query.clip_norm:g} (L2 norm).",
            "  Its share of the budget rounds down to nothing, so it is always refused."
            if query.sigma is None
            else f"  Noise on each value has standard deviation {query.sigma:.4g}, "
            f"from {query.budget_share:.1%} of the budget.",
        ]
    return "\n".join(
        [
            *lines,
            "",
            _describe_runs(explanation),
            "The noise is that of these runs: it grows with the square root of a period's number of runs.",
            f"Each {budget.period_length} is limited to epsilon {budget.epsilon} at delta {budget.delta}.",
            f"For a {unit} that is present all year, the {explanation.yearly_period_count} periods add up to "
            f"epsilon {explanation.yearly_epsilon:.3g}.",
            *_describe_lifetime_cap(explanation),
            f"The noise hides one {unit}, not many. An agent that writes dishonest rows, such as invented "
            f"units, could still signal up to {explanation.signal_size_bytes:,} bytes "
            f"each {budget.period_length}.",
            "The vendor sees this site's releases separately, not only a total over all sites.",
            *(f"Warning: {warning}" for warning in explanation.warnings),
        ]
    )


def _describe_runs(explanation: PlanExplanation) -> str:
    size_bytes, weekly_count = explanation.run_size_bytes, explanation.weekly_runs_per_period
    daily_bytes = sum(query.payload_size_bytes for query in explanation.queries if query.cadence == "day")
    sizes, runs = f"One run sends {size_bytes:,} payload bytes", f"{explanation.runs_per_period} runs"
    if daily_bytes < size_bytes:
        sizes = f"A Sunday's run sends {size_bytes:,} payload bytes, and other days send {daily_bytes:,}"
        runs = f"{runs} ({weekly_count} for Sundays)" if daily_bytes else f"{weekly_count} runs"
    return (
        f"{sizes}. This {explanation.budget.period_length} allows {runs} "
        f"and at most {explanation.payload_cap_bytes:,} bytes."
    )


def _describe_payload(query: QueryExplanation) -> str:
    text = f"{query.value_count:,} noised {8 * INTEGER_SIZES_BYTES[query.encoding]}-bit integers"
    return text if query.encoding == "int64" else f"{text} with an exponent for each {BLOCK_VALUE_COUNT}"


def _describe_lifetime_cap(explanation: PlanExplanation) -> list[str]:
    if (cap := explanation.lifetime_cap) is None:
        return []
    run_count = explanation.lifetime_run_count
    return [
        f"The lifetime cap limits all periods together to epsilon {cap.epsilon} at delta {cap.delta}, and "
        f"never renews. Whatever a {explanation.budget.period_length} allows, it leaves {run_count:,} full "
        f"run{'s' * (run_count != 1)} of this plan."
    ]


def list_plan_changes(old: Plan, new: Plan, budget: SetBudget, period_days: range) -> list[str]:
    """Return one sentence for each difference; none exactly when the plans are equal."""
    changes = []
    if old.privacy_unit != new.privacy_unit:
        changes.append(
            f"The protected unit changes from {_quote_value(old.privacy_unit)} "
            f"to {_quote_value(new.privacy_unit)}, from the next period if this one has any spend."
        )
    old_columns, new_columns = list_columns(old), list_columns(new)
    changes += [
        f"Column {_quote_value(name)} is now read." for name in new_columns if name not in old_columns
    ]
    changes += [
        f"Column {_quote_value(name)} is no longer read." for name in old_columns if name not in new_columns
    ]
    old_queries, new_queries = (
        {query.name: query for query in explain_plan(plan, budget, period_days).queries}
        for plan in (old, new)
    )
    changes += [f"{name} is removed." for name in old_queries if name not in new_queries]
    for name, query in new_queries.items():
        if name not in old_queries:
            changes.append(f"{name} is added: {query.description}, with {_describe_noise(query)}.")
            continue
        changes += _list_field_changes(old.queries_by_name[name], new.queries_by_name[name])
        if not math.isclose(old_queries[name].sigma or 0, query.sigma or 0, rel_tol=1e-3):
            changes.append(
                f"{name} has {_describe_noise(query)} instead of {_describe_noise(old_queries[name])}."
            )
    if [name for name in old_queries if name in new_queries] != [
        name for name in new_queries if name in old_queries
    ]:
        changes.append("The queries change order, which decides the ones refused when the budget runs out.")
    if any(query.cadence == "week" for query in (*old.queries, *new.queries)):
        subject, old_bytes, new_bytes = "week", _compute_week_bytes(old), _compute_week_bytes(new)
    else:
        subject, old_bytes, new_bytes = "run", old.payload_size_bytes, new.payload_size_bytes
    if old_bytes != new_bytes:
        changes.append(f"One {subject} sends {new_bytes:,} bytes instead of {old_bytes:,}.")
    return changes


def list_exception_effects(proposal: PlanExplanation, plan: PlanExplanation) -> list[str]:
    """Describe the budget and the noise of `plan`, which is `proposal` without some queries."""
    excepted, sentences = {query.name: query for query in proposal.queries}, []
    for query in plan.queries:
        proposed = excepted.pop(query.name)
        proposed_sigma = "no budget" if proposed.sigma is None else f"{proposed.sigma:.4g}"
        sentences.append(
            f"{query.name} gets {query.budget_share:.1%} of the budget instead of the proposed "
            f"{proposed.budget_share:.1%}, and {_describe_noise(query)} instead of {proposed_sigma}."
        )
    if not excepted:
        return []
    share = math.fsum(query.budget_share for query in excepted.values())
    summary = (
        f"Without {', '.join(excepted)}, the remaining queries share another {share:.1%} of the budget. "
        f"Each {plan.budget.period_length} is still limited to epsilon {plan.budget.epsilon}."
    )
    return [summary, *sentences]


def _compute_week_bytes(plan: Plan) -> int:
    run_counts = RunCounts(daily=WEEK_DAY_COUNT, weekly=1)
    return sum(run_counts.get_count(query.cadence) * query.payload_size_bytes for query in plan.queries)


def _list_field_changes(old: Query, new: Query) -> list[str]:
    # Values are compared as JSON text, in which the labels 1 and true differ.
    old_fields, new_fields = _flatten_fields(old), _flatten_fields(new)
    values = [
        (field, _quote_value(old_fields.get(field)), _quote_value(new_fields.get(field)))
        for field in old_fields | new_fields
    ]
    return [
        f"{new.name}: {field} changes from {old_value} to {new_value}."
        for field, old_value, new_value in values
        if old_value != new_value
    ]


def _flatten_fields(query: Query) -> dict[str, object]:
    """Each tensor is a field of its own, so that a change of one does not list thousands."""
    fields = msgspec.structs.asdict(query) | {"encoding": query.payload_encoding, "tensors": None}
    tensors = query.tensors or {}
    return fields | {f"the shape of tensor {_quote_value(name)}": shape for name, shape in tensors.items()}


def _describe_noise(query: QueryExplanation) -> str:
    return "no budget" if query.sigma is None else f"noise of standard deviation {query.sigma:.4g}"


def describe_query(query: Query) -> str:
    column = _quote_value(query.column)
    match query.kind:
        case "count":
            text = "the number of rows"
        case "histogram":
            text = f"the number of rows for each {column} in {_quote_value(query.categories)}"
        case "sum":
            text = f"the sum of {column}"
        case "vector_sum" if query.tensors:
            noun = f"{len(query.tensors):,} tensors" if len(query.tensors) > 1 else "tensor"
            text = f"the sum of the {noun} in {column}"
        case "vector_sum":
            text = f"the sum of the {query.dimension}-element vectors in {column}"
    text += f" of the table {_quote_value(query.table)}" if query.table else ""
    conditions = [
        f"{_quote_value(name)} is {' or '.join(map(_quote_value, labels))}"
        for name, labels in query.where.items()
    ]
    text += f", where {' and '.join(conditions)}" if conditions else ""
    text += ", clipped as one vector" if query.tensors else ""
    text += ", once a week" if query.cadence == "week" else ""
    return text + (f"; a merge divides it by {query.denominator}" if query.denominator else "")


def list_columns(plan: Plan) -> list[str]:
    """A column of another table than the main one is `TABLE.COLUMN`."""
    names = (
        f"{query.table}.{name}" if query.table else name
        for query in plan.queries
        for name in (plan.privacy_unit, query.column, *query.where)
        if name is not None
    )
    return list(dict.fromkeys(names))


def _quote_value(value: object) -> str:
    """Quote the vendor's text, so that a label cannot pass for a sentence of the explanation."""
    return json.dumps(value, ensure_ascii=False, sort_keys=True)
