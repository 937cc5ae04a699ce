"""A lifetime figure is stated for its own privacy unit and its own delta."""

from egressgate.ledger.commands import SetBudget
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.audit_site import FakeSite
from tests.support.site_log import PLAN_TOML
from tests.unit.audit.test_report_facts import render_page_text, render_text, set_lifetime_cap


def open_next_period(site: FakeSite) -> None:
    site.log.time_seconds += 90 * SECONDS_PER_DAY
    site.log.open_period()
    site.publish_checkpoint()


def test_no_epsilon_is_stated_for_a_unit_that_it_does_not_protect(site: FakeSite) -> None:
    site.log.approve_plan(PLAN_TOML.replace(b'"contract_id"', b'"customer_id"'))
    site.publish_checkpoint()
    report = site.run_audit()
    assert report.lifetime.privacy_units == report.periods[0].privacy_units == ["contract_id"]
    assert "customer_id" not in render_text(report).split("Lifetime")[1].splitlines()[0]

    open_next_period(site)
    report = site.run_audit()
    for text in (render_text(report), render_page_text(report)):
        assert "it is the loss of each contract_id" in " ".join(text.split())

    report = site.run_nights().run_audit()
    assert [row.privacy_units for row in report.periods] == [["contract_id"], ["customer_id"]]
    assert report.lifetime.privacy_units == ["contract_id", "customer_id"]
    for text in (render_text(report), render_page_text(report)):
        assert "no guarantee for any one unit" in " ".join(text.split())
    assert "protection for the unit that each period names" in render_page_text(report)


def test_page_states_the_lifetime_cap_at_its_own_delta(site: FakeSite) -> None:
    set_lifetime_cap(site, "8")
    site.log.append_command(SetBudget(epsilon="8", delta="1e-9"))
    open_next_period(site)
    report = site.run_audit()
    assert (report.lifetime.delta, report.lifetime.cap_delta) == (1e-9, 1e-6)
    text = render_page_text(report)
    assert "capped at ε = 8 for δ = 1e-06" in text and "ε = 8 at δ = 1e-06, of which" in text
