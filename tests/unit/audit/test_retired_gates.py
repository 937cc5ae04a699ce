"""The audit of a closed site after its gates are retired."""

import pytest

from egressgate.ledger.commands import Close, Withdraw
from tests.support.audit_site import GATE_URLS, MODEL_URL, SHARD_URL, WITNESS_URLS


def close_site(site):
    site.log.append_command(Close())
    site.publish_checkpoint()
    site.deliver_log()


def audit_without_gates(site):
    site.stopped_urls.update(GATE_URLS)
    return site.run_audit()


def test_warnings_and_traffic_of_the_last_complete_audit_remain(site):
    site.journals = [[], [], []]
    close_site(site)
    before, after = site.run_audit(), audit_without_gates(site)
    assert before.verdict == after.verdict == "proven"
    assert any("journal" in each.check for each in before.warnings)
    assert {each.check for each in set(after.warnings) ^ set(before.warnings)} == {"gates-retired"}
    assert after.releases == before.releases


@pytest.mark.parametrize("is_closed", [False, True])
def test_audit_before_the_closure_proves_nothing_later(site, is_closed):
    site.run_audit()
    if is_closed:
        close_site(site)
    assert [audit_without_gates(site).verdict for _ in range(2)] == ["incomplete"] * 2


@pytest.mark.parametrize("urls", [WITNESS_URLS[:2], [SHARD_URL], [MODEL_URL]])
def test_every_other_source_is_still_needed(site, urls):
    close_site(site)
    site.run_audit()
    site.stopped_urls.update(urls)
    assert audit_without_gates(site).verdict == "incomplete"


def test_witnessed_entry_that_the_mirror_lacks_is_incomplete(site):
    close_site(site)
    site.run_audit()
    site.log.append_command(Withdraw())
    site.publish_checkpoint()
    assert audit_without_gates(site).verdict == "incomplete"


@pytest.mark.parametrize("expected_verdict", ["violated", "incomplete"])
def test_stopping_the_gates_improves_no_verdict(site, expected_verdict):
    close_site(site)
    site.run_audit()
    if expected_verdict == "violated":
        site.journal_request(f"{SHARD_URL}/v1/other", b"rows")
    else:
        site.halt_reason = "a witness holds a larger checkpoint"
    assert site.run_audit().verdict == audit_without_gates(site).verdict == expected_verdict
