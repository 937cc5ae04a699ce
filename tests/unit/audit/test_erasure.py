"""Audits, events, pages and bundles claim an erasure only with the shard's statement."""

import asyncio
import json
from pathlib import Path

import pytest

from egressgate.api.erasure import READ_ERASURE, ErasureReply
from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.events import EventStream
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import AuditReport, ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.erasure import ErasedWindows, ErasureStatement
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.lineage.usage import Exclusion
from egressgate.tlog.keys import SigningKey
from tests.support.audit_site import GATE_URLS, SHARD_URL, TIMEOUT_SECONDS, FakeSite, LogView, list_checks
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import SHARD_KEY, VENDOR_KEY, SiteLogBuilder


class ErasingSite(FakeSite):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory, SiteLogBuilder().enable_releases().activate_format())
        self.statement: str | None = None
        self.routers[SHARD_URL].add_signed(READ_ERASURE, self._read_statement, "shard-0", SHARD_KEY)
        self.run_nights(2)

    async def _read_statement(self, *_: object) -> ErasureReply:
        return ErasureReply(statement=self.statement)

    def deliver_command(self, action: Erase | SetRetention) -> None:
        self.log.append_command(action)
        self.publish_checkpoint()
        self.deliver_log()

    def advance_time(self, seconds: int) -> None:
        self.log.time_seconds += seconds
        self.publish_checkpoint()

    def sign_statement(self, key: SigningKey = SHARD_KEY, **changes: object) -> None:
        windows = self.log.ledger.erasure_policy.select_windows(self.today)
        fields = {
            "origin": self.origin,
            "windows": windows,
            "expired_sizes": (),
            "time": self.log.time_seconds,
        }
        self.statement = ErasureStatement(**fields | changes).sign_note(key)


@pytest.fixture
def site(tmp_path: Path) -> ErasingSite:
    return ErasingSite(tmp_path)


def remove_payloads(view: LogView) -> None:
    view.leaves = [Leaf(leaf.entry) if b'"type":"release"' in leaf.entry else leaf for leaf in view.leaves]


def summarize_report(report: AuditReport) -> tuple[list, list, list]:
    """Return the erasures' statuses, each night's `vendor_copy`, and the warnings."""
    assert report.ok
    copies = [row.vendor_copy for row in report.releases[::2]]
    return [row.status for row in report.erasures], copies, list_checks(report.warnings)


def test_erasure_is_pending_and_then_overdue_until_the_shard_signs(site: ErasingSite) -> None:
    site.deliver_command(Erase(first_window=site.today))
    assert summarize_report(site.run_audit()) == (["pending"], ["stored", None], [])
    site.advance_time(3600)
    assert summarize_report(site.run_audit()) == (["overdue"], ["stored", None], ["erasure-overdue"])
    site.sign_statement()
    for _ in range(2):  # The second audit has only its stored statement.
        assert summarize_report(site.run_audit()) == (["erased"], ["stored", "erased"], [])
        site.statement = None


@pytest.mark.parametrize(("start", "expected_status"), [(0, "erased"), (7, "pending")])
def test_removal_of_every_payload_confirms_an_erasure(
    site: ErasingSite, start: int, expected_status: str
) -> None:
    site.deliver_command(Erase())
    site.sign_statement(windows=ErasedWindows(), declined_starts=((0, start),))
    assert summarize_report(site.run_audit())[0] == [expected_status]


@pytest.mark.parametrize("kind", ["range", "retention"])
def test_statement_that_claims_more_than_the_log_commands_is_reported(site: ErasingSite, kind: str) -> None:
    site.deliver_command(SetRetention(days=400))
    ranges = (Erase(last_window=site.today),) * (kind == "range")
    site.sign_statement(windows=ErasedWindows(ranges=ranges, ended_through=None if ranges else site.today))
    (warning,) = site.run_audit().warnings
    assert warning.check == "erasure-unlogged" and str(site.today) in warning.detail
    site.deliver_command(Erase())
    assert site.run_audit().warnings == []


def test_retention_needs_a_new_statement_for_each_ended_window(site: ErasingSite) -> None:
    site.deliver_command(SetRetention(days=1))
    site.advance_time(SECONDS_PER_DAY)
    site.sign_statement()
    assert summarize_report(site.run_audit()) == (["erased"], ["erased", "stored"], [])
    site.advance_time(SECONDS_PER_DAY)
    assert summarize_report(site.run_audit()) == (["pending"], ["erased", None], [])
    site.advance_time(SECONDS_PER_DAY)
    assert summarize_report(site.run_audit()) == (["overdue"], ["erased", None], ["erasure-overdue"])


def test_idle_site_needs_no_statement_for_the_days_after_its_last_entry(site: ErasingSite) -> None:
    site.deliver_command(SetRetention(days=1))
    site.advance_time(2 * SECONDS_PER_DAY)
    site.sign_statement()
    site.advance_time(9 * SECONDS_PER_DAY)
    assert summarize_report(site.run_audit()) == (["erased"], ["erased", "erased"], [])
    assert summarize_report(site.run_nights().run_audit()) == (
        ["pending"],
        ["erased", "erased", "stored"],
        [],
    )


@pytest.mark.parametrize("is_excluded", [False, True])
def test_version_must_exclude_releases_past_retention(site: ErasingSite, is_excluded: bool) -> None:
    exclusions = [Exclusion(site.log.ledger.size - offset, "erased") for offset in (4, 3)]
    site.deliver_command(SetRetention(days=1))
    site.run_nights().merge_version(exclusions=exclusions if is_excluded else ())
    site.sign_statement()
    assert summarize_report(site.run_audit())[2] == ([] if is_excluded else ["usage-retention"])


def test_ended_retention_confirms_no_erasure(site: ErasingSite) -> None:
    """An erasure also matches a weekly release whose Sunday, from which its retention counts, is later."""
    site.deliver_command(Erase())
    site.sign_statement(windows=ErasedWindows(ended_through=site.today))
    assert summarize_report(site.run_audit())[0] == ["pending"]


def test_empty_statement_counts_only_as_a_retraction(site: ErasingSite) -> None:
    site.sign_statement()
    assert site.run_audit().erasure_statements == []
    site.deliver_command(Erase())
    site.sign_statement()
    assert summarize_report(site.run_audit()) == (["erased"], ["erased"] * 2, [])
    site.advance_time(3600)
    site.sign_statement(windows=ErasedWindows())
    assert summarize_report(site.run_audit()) == (["overdue"], [None] * 2, ["erasure-overdue"])


def test_expiry_by_the_vendor_needs_no_command(site: ErasingSite) -> None:
    site.sign_statement(expired_sizes=(site.log.ledger.size - 2,))
    assert summarize_report(site.run_audit()) == ([], ["erased", "stored"], [])


@pytest.mark.parametrize("changes", [{"key": VENDOR_KEY}, {"origin": "egressgate/other/0"}])
def test_statement_of_another_key_or_site_erases_nothing(site: ErasingSite, changes: dict) -> None:
    site.deliver_command(Erase())
    site.sign_statement(**changes)
    report = site.run_audit()
    assert list_checks(report.violations) == ["erasure-signature"]
    assert {row.vendor_copy for row in report.releases} == {None}


def test_every_output_has_the_statement(site: ErasingSite, tmp_path: Path) -> None:
    site.deliver_command(Erase())
    site.sign_statement()
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        auditor.export_bundle(bundle_file := tmp_path / "bundle.jsonl")
        for _ in range(2):
            stream = EventStream(event_file := tmp_path / "events.jsonl", site.config.state_directory)
            stream.write_new_events(auditor.records, auditor.build_summary())
    offline = verify_file(bundle_file, site.trust)
    assert offline.ok and [row.note for row in offline.erasure_statements] == [site.statement]
    assert (offline.erasures, offline.releases) == (report.erasures, report.releases)
    events = map(json.loads, event_file.read_text().splitlines())
    assert [event["note"] for event in events if event["type"] == "erasure"] == [site.statement]
    for text in (
        render_html(report, ReleaseFilter(), PayloadPrefixes()),
        format_report(report, ReleaseFilter(), False),
    ):
        assert f"that it removed the payloads of windows up to {site.today}" in text


def test_leaves_from_the_shard_get_their_payloads_once_the_gate_returns(site: ErasingSite) -> None:
    site.deliver_command(Erase())
    remove_payloads(site.mirror[0])
    with site.open_auditor() as auditor:
        auditor.records.site.add_chain(site.log.ledger.chain)
        site.stopped_urls.update(GATE_URLS)
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
    assert report.verdict == "incomplete"
    assert [(row.size_bytes, row.is_payload_verified) for row in report.releases] == [
        (8, False),
        (32, False),
    ] * 2
    site.stopped_urls.clear()
    for _ in range(2):
        report = site.run_audit()
        assert report.ok and all(row.is_payload_verified for row in report.releases)


def test_journalled_payload_that_the_gate_lacks_is_unverifiable(site: ErasingSite) -> None:
    site.deliver_command(Erase())
    remove_payloads(site.gate[0])
    report = site.run_audit()
    assert report.verdict == "incomplete" and "unverifiable-send" in list_checks(report.warnings)


def test_retracted_statement_is_kept_and_its_payloads_are_not_stored(
    site: ErasingSite, tmp_path: Path
) -> None:
    """A gate that was refilled after the expiry cannot give those payloads to an emptied shard."""
    site.sign_statement(expired_sizes=(site.log.ledger.size - 2,))
    site.run_audit()
    signature = str(site.statement).split()[-1]
    site.sign_statement()
    site.run_audit()
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        auditor.export_bundle(bundle_file := tmp_path / "bundle.jsonl")
    assert summarize_report(report) == ([], [None, "stored"], [])
    assert verify_file(bundle_file, site.trust).releases == report.releases
    assert signature in bundle_file.read_text()
    site.sign_statement(expired_sizes=(site.log.ledger.size,))
    assert summarize_report(site.run_audit()) == ([], ["erased"] * 2, [])


def test_audit_finishes_after_a_successor_lost_leaves_without_payloads(site: ErasingSite) -> None:
    site.deliver_command(Erase())
    remove_payloads(site.gate[0])
    site.run_audit()
    site.start_successor()
    del site.gate[0].leaves[-3:]
    assert "unavailable" not in list_checks(site.run_audit().warnings)


def test_premature_erasure_stays_reported_after_the_retention_has_ended(site: ErasingSite) -> None:
    site.deliver_command(SetRetention(days=10))
    site.sign_statement(windows=ErasedWindows(ended_through=site.today))
    expected = site.run_audit().warnings
    site.advance_time(20 * SECONDS_PER_DAY)
    site.sign_statement()
    assert list_checks(expected) == ["erasure-unlogged"]
    assert [site.run_audit().warnings for _ in range(2)] == [expected] * 2


def test_payload_that_a_refill_lacked_is_not_stored_for_a_new_auditor(site: ErasingSite) -> None:
    """The vendor had expired them before the gate's refill, and its emptied shard has no such statement."""
    remove_payloads(site.gate[0])
    remove_payloads(site.mirror[0])
    site.journals, site.journal_id = [[], [], []], "second"
    assert {row.vendor_copy for row in site.run_audit().releases} == {None}


@mark_known_issue("a receipt does not say which payloads a refill omitted")
def test_payload_that_a_refill_lacked_is_not_stored_for_an_earlier_auditor(site: ErasingSite) -> None:
    site.run_audit()
    remove_payloads(site.gate[0])
    remove_payloads(site.mirror[0])
    site.journals, site.journal_id = [[], [], []], "second"
    copies = {row.vendor_copy for row in site.run_audit().releases}
    require_promise("stored" not in copies, copies)
