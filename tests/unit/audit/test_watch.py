"""The watch, its metrics and its reports say `proven` only of logs that were read and compared."""

import asyncio
import random
from contextlib import suppress

import pytest

from egressgate.audit import AuditReport
from egressgate.audit.watch import Watcher
from egressgate.errors import AuthorizationError
from egressgate.ledger.commands import ActivateFormat, SetLifetimeCap
from tests.support.audit_site import (
    GATE_URLS,
    MODEL_URL,
    SHARD_URL,
    TIMEOUT_SECONDS,
    WITNESS_URLS,
    FakeSite,
    list_checks,
)


@pytest.mark.parametrize(("stopped_urls", "verdict"), [({MODEL_URL}, "incomplete"), (set(), "proven")])
def test_watch_that_starts_before_the_first_checkpoint_reads_the_model_log_once_there_is_one(
    site: FakeSite, stopped_urls: set[str], verdict: str
) -> None:
    views, site.gate, site.stopped_urls = site.gate, {}, stopped_urls
    reports: list[AuditReport] = []

    async def watch_site() -> None:
        def handle_change(report: AuditReport) -> None:
            assert watcher.collect_metrics()["audit_state_ok"] == report.ok
            assert not report.ok or report.is_model_log_current
            reports.append(report)
            site.gate = views
            if "unfinished" not in list_checks(report.warnings) and report.tree_size:
                task.cancel()

        with site.open_auditor() as auditor, suppress(asyncio.CancelledError):
            watcher = Watcher(auditor, handle_change)
            task = asyncio.create_task(watcher.run(0, TIMEOUT_SECONDS))
            await asyncio.wait_for(task, 60)

    asyncio.run(watch_site())
    assert (reports[0].verdict, reports[-1].verdict) == ("incomplete", verdict)


def test_no_summary_during_a_cross_check_calls_a_false_usage_record_proven(site: FakeSite) -> None:
    verdicts = set()
    with site.open_auditor() as auditor:

        def record_verdict(*_: str) -> None:
            if auditor.list_manifests():
                verdicts.add(auditor.build_summary().verdict)

        assert asyncio.run(auditor.run_audit(TIMEOUT_SECONDS)).ok
        site.merge_version(root="00" * 32)
        site.before_request = record_verdict
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
    assert verdicts == {"violated"}


@pytest.mark.parametrize("seed", range(4))
def test_proven_implies_current_logs_at_every_request_in_any_order_of_outages(
    site: FakeSite, seed: int
) -> None:
    generator, views = random.Random(seed), site.gate
    sources = (GATE_URLS, WITNESS_URLS[:2], (SHARD_URL,), (MODEL_URL,))
    reports: list[AuditReport] = []

    async def audit_site() -> None:
        with site.open_auditor() as auditor:
            site.before_request = lambda *_: reports.append(auditor.build_summary())
            for step in range(12):
                site.gate = views if step >= seed else {}
                site.stopped_urls = {url for urls in sources if generator.random() < 0.2 for url in urls}
                await generator.choice([auditor.poll, auditor.cross_check])(TIMEOUT_SECONDS)
                reports.append(auditor.build_summary())
            site.stopped_urls = set()
            assert (await auditor.run_audit()).ok

    asyncio.run(audit_site())
    assert all(report.is_site_log_current and report.is_model_log_current for report in reports if report.ok)


@pytest.mark.parametrize(("epsilon", "expected"), [("1", 1), ("2", 0)])
def test_metric_shows_a_spent_lifetime_cap(site: FakeSite, epsilon: str, expected: int) -> None:
    site.log.append_command(ActivateFormat(format=2))
    site.log.append_command(SetLifetimeCap(epsilon=epsilon, delta="1e-6"))
    site.publish_checkpoint()
    with site.open_auditor() as auditor, suppress(asyncio.CancelledError):
        watcher = Watcher(auditor, lambda _: asyncio.current_task().cancel())
        asyncio.run(watcher.run(0, TIMEOUT_SECONDS))
    assert watcher.collect_metrics()["audit_lifetime_cap_spent"] == expected


def test_metric_dates_a_successor_log(site: FakeSite) -> None:
    site.start_successor()
    expected = site.log.time_seconds
    site.log.time_seconds += 3600
    site.publish_checkpoint()
    with site.open_auditor() as auditor, suppress(asyncio.CancelledError):
        watcher = Watcher(auditor, lambda _: asyncio.current_task().cancel())
        asyncio.run(watcher.run(0, TIMEOUT_SECONDS))
    assert watcher.collect_metrics()["audit_policy_weakened_timestamp_seconds"] == expected


def test_running_watch_is_incomplete_while_the_gate_refuses_it(site: FakeSite) -> None:
    verdicts: list[str] = []

    def refuse_auditor(url: str, _path: str) -> None:
        if url in GATE_URLS and len(verdicts) == 1:
            raise AuthorizationError("the certificate is revoked")

    def handle_change(report: AuditReport) -> None:
        verdicts.append(report.verdict)
        if len(verdicts) == 3:
            asyncio.current_task().cancel()

    site.before_request = refuse_auditor
    with site.open_auditor() as auditor, suppress(asyncio.CancelledError):
        asyncio.run(Watcher(auditor, handle_change).run(0, 10))
    assert verdicts == ["proven", "incomplete", "proven"]


def test_status_changes_when_an_unsent_release_is_sent(site: FakeSite) -> None:
    site.run_audit()
    site.log_night()
    with site.open_auditor() as auditor:
        for delivery in ("no-receipt", "sent"):
            asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
            assert asyncio.run(auditor.poll(TIMEOUT_SECONDS)).undelivered_release_counts == {delivery: 2}
            site.journal_delivery()
