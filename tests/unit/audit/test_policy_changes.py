"""Each change of the budget or the plan is compared with the values of the present and of the next period."""

import random
from decimal import Decimal

import pytest

from egressgate.audit.reports.report import PolicyChange, ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.ledger.commands import SetBudget
from egressgate.privacy.accounting import get_grid_step
from tests.support.audit_site import FakeSite
from tests.support.site_log import PLAN_TOML


def set_budgets(site: FakeSite, *guarantees: tuple[int, str]) -> None:
    for epsilon, delta in guarantees:
        site.log.append_command(SetBudget(epsilon=str(epsilon), delta=delta))


def read_last_change(site: FakeSite) -> PolicyChange:
    site.publish_checkpoint()
    return site.run_audit().policy_changes[-1]


def test_rise_is_flagged_although_a_larger_budget_was_pending(site: FakeSite) -> None:
    set_budgets(site, (20, "1e-7"), (15, "1e-6"))
    change = read_last_change(site)
    assert change.differences == [
        "Epsilon changes from 8 to 15.",
        "It cancels the budget that was pending for the next period: epsilon 20, delta 1e-7 per quarter.",
    ]
    assert change.weakenings[0].startswith("The budget changes from epsilon 8 at delta 1e-6")


def test_cancelling_a_pending_budget_weakens_only_if_that_was_stricter(site: FakeSite) -> None:
    set_budgets(site, (20, "1e-5"), (8, "1e-6"))
    assert read_last_change(site).weakenings == []
    set_budgets(site, (8, "1e-9"), (6, "1e-6"))
    (sentence,) = read_last_change(site).weakenings
    assert sentence.startswith("The next period's budget changes from epsilon 8 at delta 1e-9")
    set_budgets(site, (2, "1e-7"), (6, "1e-6"))
    (sentence,) = read_last_change(site).weakenings
    assert sentence.startswith("The next period's budget changes from epsilon 2 at delta 1e-7")


def test_pending_budget_is_in_force_once_the_period_has_ended(site: FakeSite) -> None:
    set_budgets(site, (2, "1e-7"))
    site.log.time_seconds = site.log.ledger.period.end
    set_budgets(site, (5, "1e-7"))
    change = read_last_change(site)
    assert change.differences == ["Epsilon changes from 2 to 5."] and change.weakenings


def test_noise_of_a_new_query_is_that_of_the_shortened_period(site: FakeSite) -> None:
    site.log.append_command(SetBudget(epsilon="8", delta="1e-6", period_length="year"))
    site.log.time_seconds = site.log.ledger.period.end
    site.log.open_period()
    site.log.approve_plan(PLAN_TOML + b'\n[[query]]\nname = "reviews"\nkind = "count"\nclip_norm = 1\n')
    schedule = site.log.ledger.get_schedule()
    sigma = schedule.charges["reviews"].grid_sigma * get_grid_step(schedule.plan.queries_by_name["reviews"])
    (sentence,) = [each for each in read_last_change(site).differences if each.startswith("reviews")]
    assert sentence.endswith(f"standard deviation {sigma:.4g}.")


def test_plan_is_compared_with_the_one_in_force(site: FakeSite) -> None:
    wide_plan = PLAN_TOML.replace(b"dimension = 4", b"dimension = 400")
    site.log.approve_plan(wide_plan.replace(b"contract_id", b"task_id"))
    site.log.approve_plan(wide_plan)
    change = read_last_change(site)
    assert "update: dimension changes from 4 to 400." in change.differences
    assert change.differences[-1].startswith("It cancels the plan that was pending for the next period")
    assert [text.split(" from ")[0] for text in change.weakenings] == [
        "The byte cap rises",
        "The planned runs grow",
        "The next period's protected unit changes",
    ]


def test_successor_is_compared_with_its_predecessor(site: FakeSite) -> None:
    set_budgets(site, (4, "1e-6"), (20, "1e-7"))
    site.publish_checkpoint()
    site.start_successor()
    change = site.run_audit().policy_changes[-2]
    assert change.differences[0] == "Epsilon changes from 4 to 8." and change.weakenings


@pytest.mark.parametrize("seed", range(3))
def test_every_command_that_raises_the_present_or_the_next_epsilon_is_flagged(
    site: FakeSite, seed: int
) -> None:
    def list_epsilons() -> list[Decimal]:
        ledger = site.log.ledger
        return [Decimal(budget.epsilon) for budget in (ledger.budget, ledger.next_budget or ledger.budget)]

    generator, expected_indexes = random.Random(seed), set()
    for _ in range(40):
        old_epsilons = list_epsilons()
        set_budgets(site, (generator.randint(2, 20), generator.choice(["1e-6", "1e-7"])))
        if any(new > old for old, new in zip(old_epsilons, list_epsilons(), strict=True)):
            expected_indexes.add(site.log.ledger.size - 1)
        if generator.random() < 0.2:
            site.log.time_seconds = site.log.ledger.period.end
            site.log.open_period()
    site.publish_checkpoint()
    flagged_indexes = {change.index for change in site.run_audit().policy_changes if change.weakenings}
    assert expected_indexes and expected_indexes <= flagged_indexes


def test_summary_counts_the_changes_that_it_omits(site: FakeSite) -> None:
    set_budgets(site, *((epsilon, "1e-6") for epsilon in (20, 19, 18, 17)))
    site.publish_checkpoint()
    text = format_report(site.run_audit(), ReleaseFilter(), has_all_rows=False)
    assert "--all lists 4 more changes, with 1 WEAKER" in text
