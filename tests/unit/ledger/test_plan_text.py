"""`plan explain` and `plan diff`."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.ledger.plan_text import explain_plan, format_explanation, list_plan_changes
from egressgate.owner.policy import DEFAULT_BUDGET, build_budget
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.privacy.plan import Plan, Query, encode_plan

queries = st.builds(
    Query,
    name=st.sampled_from(["a", "b"]),
    kind=st.just("sum"),
    column=st.sampled_from(["x", "y"]),
    where=st.sampled_from([{}, {"v": (1,)}, {"v": (True,)}, {"v": ("1",)}]),
    clip_norm=st.sampled_from([1.0, 1.0000001]),
    weight=st.sampled_from([1.0, 2.0]),
)
plans = st.builds(
    Plan,
    privacy_unit=st.sampled_from(["contract", "counterparty"]),
    queries=st.lists(queries, min_size=1, unique_by=lambda query: query.name).map(tuple),
)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(plans, st.data())
def test_diff_is_empty_exactly_when_the_plans_are_equal(old, data):
    reordered = Plan(privacy_unit=old.privacy_unit, queries=old.queries[::-1])
    changed = data.draw(queries.filter(lambda query: query.name == old.queries[0].name))
    edited = Plan(privacy_unit=old.privacy_unit, queries=(changed, *old.queries[1:]))
    for new in (old, reordered, edited, data.draw(plans)):
        assert bool(list_plan_changes(old, new, DEFAULT_BUDGET, range(90))) == (
            encode_plan(old) != encode_plan(new)
        )


def test_noise_and_yearly_loss_follow_from_the_budget():
    plan = Plan(privacy_unit="contract", queries=(Query(name="tasks", kind="count", clip_norm=3),))
    explanation = explain_plan(plan, build_budget(runs_per_period=10), range(90))
    rho_per_run = compute_rho_cap("8", "1e-6") / 1e12 / 10
    assert explanation.queries[0].sigma == pytest.approx(3 / math.sqrt(2 * rho_per_run))
    yearly_cap = compute_rho_cap(f"{explanation.yearly_epsilon:.9f}", "1e-6")
    assert yearly_cap == pytest.approx(4 * compute_rho_cap("8", "1e-6"))


def test_label_cannot_add_a_line_to_the_explanation():
    def count_lines(label):
        query = Query(name="q", kind="histogram", column="kind", categories=(label,), clip_norm=1)
        explanation = explain_plan(Plan(privacy_unit="contract", queries=(query,)), DEFAULT_BUDGET, range(90))
        return format_explanation(explanation).count("\n")

    assert count_lines("a\nNo column is read.") == count_lines("a")


@pytest.mark.parametrize(("text", "expected"), [(".5", "0.5"), ("8.", "8"), ("1E2", "1e2"), ("0.25", "0.25")])
def test_epsilon_is_written_in_the_logs_syntax(text, expected):
    assert build_budget(epsilon=text).epsilon == expected


@pytest.mark.parametrize(("weight", "is_warned"), [(1, True), (156, False)])
def test_update_with_little_of_the_budget_gets_a_warning(weight: float, is_warned: bool) -> None:
    counts = [Query(name=f"q{index}", kind="count", clip_norm=1 + index) for index in range(39)]
    update = Query(name="update", kind="vector_sum", column="u", dimension=8, clip_norm=1, weight=weight)
    explanation = explain_plan(
        Plan(privacy_unit="contract", queries=(*counts, update)), DEFAULT_BUDGET, range(90)
    )
    assert explanation.queries[-1].budget_share == pytest.approx(0.025 if is_warned else 0.8)
    assert ("2.5% of the budget. With 156 times the weight" in format_explanation(explanation)) == is_warned
    assert bool(explanation.warnings) == is_warned
