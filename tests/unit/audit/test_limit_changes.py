"""The owner's commands and the audit judge a change alike, on the present and on the next period."""

import datetime
import random
from decimal import Decimal

import pytest

from egressgate.errors import RefusedError
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.remaining_runs import count_remaining_runs
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.budget_steps import BudgetRecord, ChangeSteps, LimitChange, build_steps
from egressgate.owner.policy import build_approval, explain_site_plan
from egressgate.privacy.plan import Plan, decode_plan, parse_plan_toml
from tests.support.audit_site import FakeSite
from tests.support.site_log import PLAN_TOML, START_DATE, SiteLogBuilder


def build_plan(dimension: int = 4, unit: str = "contract_id") -> Plan:
    text = PLAN_TOML.decode().replace("dimension = 4", f"dimension = {dimension}")
    return parse_plan_toml(text.replace("contract_id", unit).encode())


class LogOwner:
    """Appends the steps of each change to `log`, as `submit_limits` does to a gate."""

    def __init__(self, log: SiteLogBuilder) -> None:
        self.log, self.record = log, BudgetRecord()

    def submit_change(self, change: LimitChange, request_count: int | None = None) -> ChangeSteps:
        """With `request_count`, the command is interrupted before its plan. The budgets are one request."""
        steps = build_steps(self.log.ledger.copy_state(), self.record, change)
        self.record = steps.record
        for budget in steps.budgets if request_count != 0 else ():
            self.log.append_command(budget)
        if request_count is None and change.plan:
            self.log.append_command(*build_approval(change.plan))
        return steps

    def set_budget(self, **settings: object) -> list[str]:
        return self.submit_change(LimitChange(settings)).list_weakenings()

    def approve_plan(self, plan: Plan) -> list[str]:
        return self.submit_change(LimitChange(plan=plan)).list_weakenings()


@pytest.fixture
def owner() -> LogOwner:
    """The first release has 8,008 bytes."""
    owner = LogOwner(SiteLogBuilder().enable_releases().activate_format())
    owner.approve_plan(build_plan(1000))
    owner.log.append_night()
    return owner


def test_cancelled_pending_unit_needs_confirmation(owner: LogOwner) -> None:
    assert owner.approve_plan(build_plan(1000, "customer_id"))
    assert owner.approve_plan(build_plan(1001, "customer_id")) == []
    assert owner.approve_plan(build_plan(1001)) == [
        "The next period's protected unit changes from 'customer_id' to 'contract_id'."
    ]


def test_plan_is_judged_under_the_pending_byte_cap(owner: LogOwner) -> None:
    owner.set_budget(payload_cap_bytes=1_000_000)
    assert owner.set_budget(payload_cap_bytes=10**12, delta="1e-7")
    (sentence,) = owner.approve_plan(build_plan(100_000))
    assert sentence.startswith("The next period's planned runs grow from 2,882,880 to 288,002,880")


def test_budget_is_judged_under_the_pending_plan(owner: LogOwner) -> None:
    owner.set_budget(payload_cap_bytes=1_000_000)
    owner.approve_plan(build_plan(100_000, "customer_id"))
    sentences = owner.set_budget(payload_cap_bytes=10**12)
    assert any(each.startswith("The next period's planned runs grow") for each in sentences)


def test_longer_period_states_the_total_of_its_first_year(owner: LogOwner) -> None:
    *_, sentence = owner.set_budget(period_length="year", epsilon="18.4")
    assert "begins on 2027-04-01 with a whole budget, so 2027 adds up to epsilon 21.2" in sentence
    ledger = owner.log.ledger
    assert sentence in explain_site_plan(build_plan(), ledger.budget, ledger.time, ledger).warnings
    (warning,) = explain_site_plan(build_plan(), ledger.next_budget, ledger.period.end, ledger).warnings
    assert "2027 can add up to more" in warning
    assert owner.set_budget(period_length="year", epsilon="18") == []


@pytest.mark.parametrize(("pending_delta", "expected"), [("1e-3", "1e-6"), ("1e-9", "1e-9")])
def test_lifetime_cap_has_the_lower_delta(owner: LogOwner, pending_delta: str, expected: str) -> None:
    owner.set_budget(delta=pending_delta)
    assert owner.submit_change(LimitChange(lifetime_epsilon="4")).lifetime_cap.delta == expected


def test_lower_epsilon_applies_at_once_and_keeps_the_pending_period(owner: LogOwner) -> None:
    owner.set_budget(period_length="month")
    assert owner.set_budget(epsilon="2") == []
    assert owner.log.ledger.budget == SetBudget(epsilon="2", delta="1e-6")
    assert owner.log.ledger.next_budget == SetBudget(epsilon="2", delta="1e-6", period_length="month")
    owner.set_budget(epsilon="3")
    owner.set_budget(epsilon="1", period_length="month")
    assert (owner.log.ledger.budget.epsilon, owner.log.ledger.next_budget.epsilon) == ("2", "1")


def test_smaller_plan_keeps_the_byte_cap_until_the_default_suffices(owner: LogOwner) -> None:
    cap_bytes = owner.log.ledger.get_schedule().payload_cap_bytes
    assert owner.approve_plan(build_plan(4)) == []
    assert owner.log.ledger.budget.payload_cap_bytes >= cap_bytes
    owner.log.append_night(START_DATE - datetime.timedelta(days=1))
    assert owner.approve_plan(build_plan(10_000))
    assert owner.log.ledger.budget.payload_cap_bytes is None


def test_byte_cap_that_the_owner_set_is_kept_and_covers_the_spend(owner: LogOwner) -> None:
    with pytest.raises(RefusedError, match="payload_cap_bytes 8007 is below spend 8008"):
        owner.set_budget(payload_cap_bytes=8007)
    owner.approve_plan(build_plan(4))
    owner.set_budget(payload_cap_bytes=(cap_bytes := owner.log.ledger.budget.payload_cap_bytes))
    owner.approve_plan(build_plan(10_000))
    assert owner.log.ledger.budget.payload_cap_bytes == cap_bytes


def draw_change(generator: random.Random) -> LimitChange:
    if generator.random() < 0.4:
        unit = generator.choice(["contract_id", "contract_id", "customer_id"])
        return LimitChange(plan=build_plan(generator.choice([1, 4, 1500]), unit))
    values = {
        "epsilon": ["2", "4", "8"],
        "delta": ["1e-6", "1e-8"],
        "period_length": ["month", "quarter", "year"],
        "lookback_days": [10, 35],
    }
    names = generator.sample(list(values), generator.choice([1, 1, 2]))
    return LimitChange({name: generator.choice(values[name]) for name in names})


def list_limits(ledger: SiteLedger) -> list[tuple[SetBudget, Plan]]:
    """Return those of the present and of the next period."""
    return [
        (ledger.budget, decode_plan(ledger.plan)),
        (ledger.next_budget or ledger.budget, decode_plan(ledger.next_plan or ledger.plan)),
    ]


def is_weakened(old: tuple[SetBudget, Plan], new: tuple[SetBudget, Plan]) -> bool:
    (old_budget, old_plan), (budget, plan) = old, new
    return (
        Decimal(budget.epsilon) > Decimal(old_budget.epsilon)
        or Decimal(budget.delta) > Decimal(old_budget.delta)
        or plan.privacy_unit != old_plan.privacy_unit
        or plan.payload_size_bytes > 3 * old_plan.payload_size_bytes
    )


@pytest.mark.parametrize("seed", range(12))
def test_any_change_is_predicted_confirmed_and_audited_alike(site: FakeSite, seed: int) -> None:
    generator, owner, log = random.Random(seed), LogOwner(site.log), site.log
    confirmations: list[tuple[range, bool]] = []
    for _ in range(40):
        log.time_seconds += generator.choice([1, 1, 1, 20]) * SECONDS_PER_DAY
        if log.ledger.needs_period(log.time_seconds):
            log.open_period()
        if all(count_remaining_runs(log.ledger, log.time_seconds).values()):
            log.append_night(convert_to_date(log.time_seconds))
        change, old_limits, start = draw_change(generator), list_limits(log.ledger), log.ledger.size
        try:
            steps = owner.submit_change(change, request_count=generator.randint(0, 2))
        except RefusedError as error:
            assert "below spend" in str(error) and log.ledger.size == start
            continue
        owner.submit_change(change)
        assert list_limits(log.ledger) == list_limits(steps.new)
        if any(map(is_weakened, old_limits, list_limits(log.ledger))):
            assert steps.list_weakenings()
        assert log.ledger.period.payload_size_bytes <= log.ledger.get_schedule().payload_cap_bytes
        confirmations.append((range(start, log.ledger.size), bool(steps.list_weakenings())))
    site.publish_checkpoint()
    flagged_indexes = {change.index for change in site.run_audit().policy_changes if change.weakenings}
    assert {is_confirmed for _, is_confirmed in confirmations} == {False, True}
    assert [
        (indexes, not flagged_indexes.isdisjoint(indexes)) for indexes, _ in confirmations
    ] == confirmations
