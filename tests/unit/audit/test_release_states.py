"""Whether and when a payload arrived, and what the vendor holds, are the same in every output."""

import asyncio
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.api.erasure import READ_ERASURE, READ_MIRROR_SIZES, ErasureReply, MirrorSizes
from egressgate.api.gate import JournalReply
from egressgate.api.payloads import Chunks
from egressgate.api.rosters import ADD_ROSTER
from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.checks.payload_sends import JournalSends
from egressgate.audit.events import EventStream
from egressgate.audit.reports.report import AuditReport, ReleaseFilter, ReleaseRow, convert_to_datetime
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.watch import Watcher
from egressgate.cli.audit_text import format_report
from egressgate.errors import NotFoundError
from egressgate.ledger.commands import Erase, Pause, Receipt, SetRetention
from egressgate.ledger.erasure import ErasedWindows, ErasureStatement
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Mirror, TreeHead
from egressgate.ledger.statement import parse_statement
from egressgate.transport.interfaces import RequestProgress
from egressgate.transport.router import Router
from tests.simulation.runtime.loop import run_simulation
from tests.support.audit_site import GATE_URLS, SHARD_URL, FakeSite, LogView, list_checks
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import SHARD_KEY, VENDOR_KEY, SiteLogBuilder, derive_key
from tests.unit.audit.test_erasure import ErasingSite
from tests.unit.audit.test_events import read_events, write_events
from tests.unit.audit.test_journal_gaps import acknowledge_gaps
from tests.unit.audit.test_payload_files import TIMEOUT_SECONDS, FileSite

NEXT_SHARD_KEY, NEXT_SHARD_URL = derive_key("shard-1"), "https://shard-1.example"


def run_audit(site: FakeSite) -> AuditReport:
    """Also check that the audit's bundle has the same releases and erasures."""
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        auditor.export_bundle(path := site.config.state_directory.parent / "bundle.jsonl")
    offline = verify_file(path, site.trust)
    assert report.violations == []
    assert (offline.releases, offline.erasures) == (report.releases, report.erasures)
    return report


def find_last_release(site: FakeSite) -> ReleaseRow:
    return run_audit(site).releases[-1]


def read_last_delivery(site: FakeSite) -> dict:
    write_events(site, path := site.config.state_directory.parent / "events.jsonl")
    return [event for event in read_events(path) if event["type"] == "delivery"][-1]


def lose_journals(site: FakeSite) -> None:
    site.journals, site.journal_id = [[], [], []], "second"


def deliver_entries(site: FakeSite, **changes: object) -> None:
    """Like `deliver_log`, without a receipt or a file."""
    site.journal_delivery(**changes)
    site.mirror[0] = LogView.capture(site.log, site.gate[0].receipts)


def add_receipt(site: FakeSite, note: str) -> None:
    site.gate[0].receipts.append(note)
    site.mirror[0].receipts.append(note)


@pytest.fixture
def file_site(tmp_path: Path) -> FileSite:
    """The shard has the entries of the second night, and not yet its file."""
    site = FileSite(tmp_path).run_nights()
    site.log_night()
    deliver_entries(site)
    return site


@pytest.mark.parametrize(
    ("earlier_chunks", "max_send_count", "is_dated"),
    [(range(0), 1, True), (range(2), 1, True), (range(3), 1, False), (range(0), 2, False)],
)
def test_late_file_has_the_time_of_its_last_request_or_none(
    file_site: FileSite, earlier_chunks: range, max_send_count: int, is_dated: bool
) -> None:
    site, receipt = file_site, file_site.log.sign_receipt()
    site.journal_chunks(site.file_indexes[-1], earlier_chunks)
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    site.journal_chunks(site.file_indexes[-1], max_send_count=max_send_count)
    add_receipt(site, receipt)
    *_, inline_row, file_row = run_audit(site).releases
    expected = convert_to_datetime(site.log.time_seconds) if is_dated else None
    assert (file_row.delivery, file_row.delivered_at) == ("delivered", expected)
    assert inline_row.delivered_at == inline_row.logged_at
    assert read_last_delivery(site)["time"] == msgspec.to_builtins(expected)


def test_impossible_time_in_a_journal_dates_no_file(file_site: FileSite) -> None:
    file_site.journal_chunks(file_site.file_indexes[-1], time=2**62)
    add_receipt(file_site, file_site.log.sign_receipt())
    assert find_last_release(file_site).delivered_at is None


def test_file_is_dated_once_every_journal_is_read_and_keeps_that_time(file_site: FileSite) -> None:
    site = file_site
    site.journal_chunks(site.file_indexes[-1])
    add_receipt(site, site.log.sign_receipt())
    site.stopped_urls = {GATE_URLS[2]}
    report = run_audit(site)
    assert (report.releases[-1].delivered_at, report.journalled_size_bytes) == (None, None)
    site.stopped_urls.clear()
    assert (expected := find_last_release(site)).delivered_at == expected.logged_at
    site.log.time_seconds += SECONDS_PER_DAY
    site.journal_chunks(site.file_indexes[-1])  # A shard has lost the file.
    assert find_last_release(site) == expected
    lose_journals(site)
    assert find_last_release(site) == expected


def test_state_of_an_earlier_auditor_gets_the_times_of_its_files(tmp_path: Path) -> None:
    expected = run_audit(site := FileSite(tmp_path).run_nights(3))
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute("DELETE FROM records WHERE kind IN ('observations', 'journal-sends')")
    assert all(row.delivered_at for row in expected.releases) and run_audit(site) == expected


@pytest.mark.parametrize("cause", ["outage", "two refills", "two refills with journals"])
def test_late_receipt_dates_a_release_only_if_it_answers_the_first_delivery(
    site: FakeSite, cause: str
) -> None:
    site.log_night()
    site.journal_delivery()
    site.log.time_seconds += 5 * SECONDS_PER_DAY
    if cause != "outage":
        site.mirror.clear()
        site.gate[0].receipts.clear()
    site.deliver_log()
    if cause == "two refills":
        lose_journals(site)
    row = find_last_release(site)
    expected = convert_to_datetime(site.log.time_seconds) if cause == "outage" else None
    assert (row.delivery, row.delivered_at) == ("delivered", expected)


def test_sent_release_stays_sent_in_a_bundle_and_without_its_journal(site: FakeSite) -> None:
    site.log_night()
    site.journal_delivery()
    assert find_last_release(site).delivery == "sent"
    lose_journals(site)
    assert find_last_release(site).delivery == "sent"


def test_bundle_that_needs_no_observation_keeps_format_2(site: FakeSite) -> None:
    run_audit(site)
    assert b'"format":2' in (site.config.state_directory.parent / "bundle.jsonl").read_bytes()[:50]


@pytest.mark.parametrize("is_audited_first", [False, True])
def test_erasure_and_loss_take_no_delivery_back(tmp_path: Path, is_audited_first: bool) -> None:
    site = FileSite(tmp_path).run_nights(2)
    if is_audited_first:
        run_audit(site)
    site.log.append_command(Erase())
    for index in site.file_indexes:
        site.deliver_loss(index)
    if is_audited_first:
        lose_journals(site)
    report = run_audit(site)
    assert all((row.delivery, row.delivered_at) == ("delivered", row.logged_at) for row in report.releases)
    assert "4 releases delivered" in format_report(report, ReleaseFilter(), False)


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=1)])
@pytest.mark.parametrize("chunks", [range(0), range(2), range(3)])
def test_file_that_is_erased_during_its_upload_is_not_delivered(
    file_site: FileSite, action: Erase | SetRetention, chunks: range
) -> None:
    site, index = file_site, file_site.file_indexes[-1]
    if isinstance(action, SetRetention):
        run_audit(site)  # Afterwards, the first night's upload cannot be told from a failed one.
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    site.journal_chunks(index, chunks)
    site.log.append_command(action)
    site.publish_checkpoint()
    site.deliver_log()
    row = (report := run_audit(site)).releases[-1]
    assert (row.delivery, row.delivered_at, row.is_send_recorded) == ("unconfirmed", None, bool(chunks))
    assert "3 releases delivered" in format_report(report, ReleaseFilter(), False)
    event = read_last_delivery(site)
    assert (event["release_count"], event["unconfirmed_indexes"]) == (1, [index])


def test_receipt_that_ends_before_a_later_file_confirms_no_erased_one(file_site: FileSite) -> None:
    site, receipt = file_site, file_site.log.sign_receipt()
    site.journal_chunks(site.file_indexes[-1])
    site.log_night()
    site.log.append_command(Erase(last_window=site.log.ledger.decode_entry(site.log.leaves[-3].entry).window))
    site.publish_checkpoint()
    deliver_entries(site)
    add_receipt(site, receipt)
    assert run_audit(site).releases[3].delivery == "unconfirmed"


@pytest.mark.parametrize("is_witnessed", [False, True])
@pytest.mark.parametrize("was_attempted", [False, True])
def test_inline_payload_that_the_gate_omitted_is_not_delivered(
    tmp_path: Path, was_attempted: bool, is_witnessed: bool
) -> None:
    site = ErasingSite(tmp_path)
    site.log_night()
    if was_attempted:
        site.journal_delivery()
    if is_witnessed:
        site.log.append_command(Erase(first_window=site.today))
        site.publish_checkpoint()
    view, start = site.gate[0], len(site.mirror[0].leaves)
    leaves = view.leaves
    view.leaves = [*leaves[:start], *(Leaf(each.entry) for each in leaves[start:])]
    deliver_entries(site, omitted_payloads=b"\x03")
    view.leaves = leaves
    add_receipt(site, site.log.sign_receipt())
    row = find_last_release(site)
    assert (row.delivery, row.vendor_copy, row.is_send_recorded) == ("unconfirmed", None, was_attempted)
    assert (read_last_delivery(site)["release_count"]) == 0


def test_poll_reads_the_journals_before_the_event_of_a_delivery(tmp_path: Path) -> None:
    site, path = FileSite(tmp_path).run_nights(), tmp_path / "events.jsonl"
    stream = EventStream(path, site.config.state_directory)

    async def watch_deliveries(auditor) -> list[dict]:
        def handle_change(summary: AuditReport) -> None:
            stream.write_new_events(auditor.records, summary)
            if len(site.file_indexes) == 1:
                site.run_nights()

        task = asyncio.create_task(Watcher(auditor, handle_change).run(0, TIMEOUT_SECONDS))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while len(events := [each for each in read_events(path) if each["type"] == "delivery"]) < 2:
                await asyncio.wait([task], timeout=0.01)
        task.cancel()
        return events

    with site.open_auditor() as auditor:
        events = asyncio.run(watch_deliveries(auditor))
    assert events[-1]["time"] == msgspec.to_builtins(convert_to_datetime(site.log.time_seconds))


def test_audit_reads_the_journal_of_a_distant_replica(
    site: FakeSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    send_request, send_times = site.send_request, []

    async def send_delayed_request(base_url, request, timeout_seconds):
        """The round trip takes 400 ms, and the first request needs two more for its handshakes."""
        if (base_url, request.path) == (GATE_URLS[0], "/v1/journal"):
            await asyncio.sleep(0 if send_times else 0.8)
            send_times.append(send_time := asyncio.get_running_loop().time())
            request.monitor.read_progress = lambda: RequestProgress(send_time)
            await asyncio.sleep(0.4)
        return await send_request(base_url, request, timeout_seconds)

    monkeypatch.setattr(site, "send_request", send_delayed_request)
    with site.open_auditor() as auditor:
        report = run_simulation(auditor.run_audit(TIMEOUT_SECONDS))
    assert (report.warnings, report.journalled_request_count) == ([], 2)


def test_payload_that_an_ended_log_lost_at_the_shard_is_not_stored(site: FakeSite) -> None:
    backup = site.mirror[0]
    run_audit(site.run_nights())
    site.mirror[0] = backup
    site.start_successor()
    for stopped_urls, is_reported in ((set(), True), ({SHARD_URL}, False)):
        site.stopped_urls = stopped_urls
        report = run_audit(site)
        assert [row.vendor_copy for row in report.releases] == ["stored"] * 4 + [None] * 2
        assert ("mirror-behind" in list_checks(report.warnings)) == is_reported


def move_to_empty_shard(site: FakeSite, *, has_statement: bool = True) -> None:
    async def read_head(*_: object) -> shard.MirrorHead:
        return shard.MirrorHead(size=0, checkpoint=None, receipt=None)

    async def read_statement(*_: object) -> ErasureReply:
        windows = site.log.ledger.erasure_policy.select_windows(site.today)
        statement = ErasureStatement(
            origin=site.origin, windows=windows, expired_sizes=(), time=site.log.time_seconds
        )
        return ErasureReply(statement=statement.sign_note(NEXT_SHARD_KEY) if has_statement else None)

    async def read_former_sizes(*_: object) -> MirrorSizes:
        return MirrorSizes(sizes={0: len(site.mirror[0].leaves)})

    site.routers[SHARD_URL].add_signed(READ_MIRROR_SIZES, read_former_sizes, "shard-0", SHARD_KEY)
    site.routers[NEXT_SHARD_URL] = router = Router()
    router.add_signed(shard.READ_MIRROR_HEAD, read_head, "shard-1", NEXT_SHARD_KEY)
    router.add_signed(READ_ERASURE, read_statement, "shard-1", NEXT_SHARD_KEY)
    mirror = Mirror("shard-1", NEXT_SHARD_KEY.verifier.encode(), (NEXT_SHARD_URL,))
    enrolment = replace(site.log.ledger.chain.enrolment, mirror=mirror)
    site.log.append_roster(enrolment=enrolment.sign_note(VENDOR_KEY))
    site.log.append_handover()
    site.publish_checkpoint()


def test_next_shard_is_not_behind_the_receipts_of_the_former_one(site: FakeSite) -> None:
    move_to_empty_shard(site)
    report = run_audit(site)
    assert report.warnings == [] and {row.vendor_copy for row in report.releases} == {"stored"}


@pytest.mark.parametrize("is_restored", [False, True])
def test_restored_former_shard_owes_no_statement_beyond_its_entries(
    tmp_path: Path, is_restored: bool
) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=10))
    backup, backup_date = site.mirror[0], site.today
    move_to_empty_shard(site.run_nights(2))
    if is_restored:
        site.mirror[0] = backup
    site.advance_time(30 * SECONDS_PER_DAY)
    site.sign_statement(windows=ErasedWindows(ended_through=backup_date))
    report = run_audit(site)
    assert [row.status for row in report.erasures] == ["erased" if is_restored else "overdue"]
    assert report.releases[-1].vendor_copy == ("erased" if is_restored else None)


@pytest.mark.parametrize("delay_seconds", [0, 5 * SECONDS_PER_DAY])
def test_override_is_not_dated_at_the_previous_entry(site: FakeSite, delay_seconds: int) -> None:
    log, previous_time = site.log, convert_to_datetime(site.log.time_seconds)
    log.append_roster(last_witnessed=TreeHead(log.tree.size, log.tree.compute_root().hex()))
    log.time_seconds += delay_seconds
    site.publish_checkpoint()
    site.deliver_log()
    receipt_time = parse_statement(site.gate[0].receipts[-1], Receipt).body.time
    site.log.time_seconds += 9 * SECONDS_PER_DAY
    change = run_audit(site).policy_changes[-1]
    bounds = (previous_time, convert_to_datetime(receipt_time))
    assert (change.logged_at, change.logged_between) == (
        (None, bounds) if delay_seconds else (bounds[0], None)
    )

    def stop_watch(_: AuditReport) -> None:
        raise asyncio.CancelledError

    with site.open_auditor() as auditor, pytest.raises(asyncio.CancelledError):
        asyncio.run((watcher := Watcher(auditor, stop_watch)).run(0, TIMEOUT_SECONDS))
    assert watcher.collect_metrics()["audit_policy_weakened_timestamp_seconds"] == receipt_time


@pytest.mark.parametrize("cause", ["retention", "successor"])
def test_failed_upload_is_no_delivery_if_no_entry_of_its_log_erases_it(
    file_site: FileSite, cause: str
) -> None:
    site, index, receipt = file_site, file_site.file_indexes[-1], file_site.log.sign_receipt()
    site.journal_chunks(index)
    if cause == "successor":
        site.start_successor()
        site.log.activate_format()
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    site.log.append_command(Erase() if cause == "successor" else SetRetention(days=1))
    site.publish_checkpoint()
    add_receipt(site, receipt)
    rows = [(row.delivery, row.is_send_recorded) for row in run_audit(site).releases]
    assert rows == [("delivered", True)] * 3 + [("unconfirmed", True)]


def test_failed_delivery_does_not_confirm_the_receipt_of_an_unread_journal(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(SetRetention(days=1))
    site.log_night()
    site.journal_delivery()
    site.advance_time(3 * SECONDS_PER_DAY)
    add_receipt(site, site.log.sign_receipt())  # Replica 1 has delivered the entries without their payloads.
    site.mirror[0] = LogView.capture(site.log, site.gate[0].receipts)
    site.stopped_urls = {GATE_URLS[1]}
    assert find_last_release(site).delivery == "unconfirmed"


@pytest.mark.parametrize("lost_request", ["delivery", "upload"])
def test_upload_before_a_journal_gap_dates_no_file(file_site: FileSite, lost_request: str) -> None:
    site = file_site
    site.journal_chunks(site.file_indexes[-1])  # It fails.
    site.log_night()
    if lost_request == "upload":
        site.journal_delivery()
    site.mirror[0] = LogView.capture(site.log, site.gate[0].receipts)
    site.log.time_seconds -= SECONDS_PER_DAY
    add_receipt(site, site.log.sign_receipt())
    rows = run_audit(site).releases
    assert (rows[1].delivered_at, rows[3].delivered_at) == (rows[1].logged_at, None)


@pytest.mark.parametrize("has_completed", [False, True])
def test_failed_upload_dates_no_file_after_a_restore_that_loses_no_entry(
    file_site: FileSite, has_completed: bool
) -> None:
    site, receipt = file_site, file_site.log.sign_receipt()
    site.journal_chunks(site.file_indexes[-1], is_file_complete=False)
    if has_completed:
        site.journal_chunks(site.file_indexes[-1], is_file_complete=True, max_send_count=0)
    backup = list(site.journals[0])
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    site.journal_chunks(site.file_indexes[-1])
    site.journals[0] = backup
    add_receipt(site, receipt)
    row = find_last_release(site)
    assert (row.delivery, row.delivered_at) == ("delivered", row.logged_at if has_completed else None)


@mark_known_issue("a journal of 0.5.0 does not record whether an upload completed")
def test_failed_upload_by_a_gate_of_0_5_0_dates_no_file_after_a_restore(file_site: FileSite) -> None:
    site, receipt = file_site, file_site.log.sign_receipt()
    site.journal_chunks(site.file_indexes[-1])  # It fails, and a restore removes the record of its repeat.
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    add_receipt(site, receipt)
    row = find_last_release(site)
    require_promise(row.delivered_at != row.logged_at, row)


def test_erased_file_may_have_been_sent_until_every_journal_is_read(file_site: FileSite) -> None:
    site = file_site
    site.log.append_command(Erase())
    site.publish_checkpoint()
    site.deliver_log()
    for stopped_urls, expected in (({GATE_URLS[2]}, None), (set(), False)):
        site.stopped_urls = stopped_urls
        assert (report := run_audit(site)).releases[-1].is_send_recorded is expected
        assert ("no record of" in format_report(report, ReleaseFilter(), False)) == (expected is False)


@mark_known_issue("a gate of 0.5.0 checks no clock, and a restore removes journal records without a trace")
@pytest.mark.parametrize("cause", ["wrong clock in 0.5.0", "restore of the gate and the shard"])
def test_file_has_the_time_of_its_first_delivery_or_none(file_site: FileSite, cause: str) -> None:
    site, receipt, later_seconds = file_site, file_site.log.sign_receipt(), 3 * SECONDS_PER_DAY
    if cause == "wrong clock in 0.5.0":
        site.journal_chunks(site.file_indexes[-1], time=site.log.time_seconds + later_seconds)
    else:
        backup = list(site.journals[0])
        site.journal_chunks(site.file_indexes[-1])
        site.journals[0] = backup
        site.log.time_seconds += later_seconds
        site.journal_chunks(site.file_indexes[-1])
    add_receipt(site, receipt)
    row = find_last_release(site)
    require_promise(row.delivered_at in (None, row.logged_at), row)


def test_upload_by_a_slow_clock_confirms_no_earlier_file_past_its_retention(file_site: FileSite) -> None:
    site, index, receipt = file_site, file_site.file_indexes[-1], file_site.log.sign_receipt()
    site.log.append_command(SetRetention(days=1))
    site.journal_chunks(index)  # It fails.
    site.log_night()
    deliver_entries(site)
    site.log.time_seconds += SECONDS_PER_DAY - site.log.time_seconds % SECONDS_PER_DAY
    site.publish_checkpoint()
    site.journal_chunks(site.file_indexes[-1], time=site.log.time_seconds - 100)
    add_receipt(site, receipt)
    assert run_audit(site).releases[3].delivery == "unconfirmed"


def test_lost_payload_is_stored_while_a_restored_shard_serves_it(tmp_path: Path) -> None:
    site, replies = FileSite(tmp_path).run_nights(), []

    async def read_chunks(*_: object) -> Chunks:
        if (data := replies[-1]) is None:
            raise NotFoundError("this replica cannot tell")
        return Chunks(data=data)

    site.routers[SHARD_URL].add_signed(shard.READ_MIRROR_CHUNKS, read_chunks, "shard-0", SHARD_KEY)
    site.deliver_loss(site.file_indexes[0])
    for reply, expected in ((b"", "lost"), (b"chunk", "stored"), (None, "stored"), (b"", "lost")):
        replies.append(reply)
        assert find_last_release(site).vendor_copy == expected


def test_emptied_gate_that_has_not_halted_yet_causes_no_unlogged_roster(site: FakeSite) -> None:
    site.log.append_roster()
    site.log.append_handover()
    site.publish_checkpoint()
    site.deliver_log()
    site.run_audit()
    site.log = SiteLogBuilder()  # `/v1/policy` now has only the first roster.
    assert "roster-unlogged" not in list_checks(site.run_audit().warnings)


@pytest.mark.parametrize("is_journal_lost", [False, True])
def test_state_of_an_earlier_auditor_counts_an_entry_as_sent_only_without_its_journal(
    file_site: FileSite, is_journal_lost: bool
) -> None:
    run_audit(site := file_site)
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute("DELETE FROM records WHERE kind IN ('observations', 'journal-sends')")
    if is_journal_lost:
        lose_journals(site)
    assert find_last_release(site).delivery == ("sent" if is_journal_lost else "no-receipt")


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=1)])
def test_move_takes_no_erasure_back_and_gives_the_next_shard_its_own_timeout(
    tmp_path: Path, action: Erase | SetRetention
) -> None:
    site = ErasingSite(tmp_path)
    site.advance_time(3 * SECONDS_PER_DAY)
    site.deliver_command(action)
    site.advance_time(3 * SECONDS_PER_DAY)
    site.sign_statement()
    move_to_empty_shard(site, has_statement=False)
    for status in ("pending", "overdue"):
        report = run_audit(site)
        assert {row.vendor_copy for row in report.releases} == {"erased"}
        assert [(row.status, row.unconfirmed_shards) for row in report.erasures] == [(status, ["shard-1"])]
        site.advance_time(SECONDS_PER_DAY)


@pytest.mark.parametrize("delay_seconds", [5, SECONDS_PER_DAY])
def test_move_takes_no_delivery_time_back(site: FakeSite, delay_seconds: int) -> None:
    site.log_night()
    site.log.time_seconds += delay_seconds
    site.deliver_log()
    assert (expected_time := find_last_release(site).delivered_at) is not None
    site.log.time_seconds -= delay_seconds  # A roster without an agreed time repeats the last entry's.
    move_to_empty_shard(site)
    assert find_last_release(site).delivered_at == expected_time


def test_declined_file_takes_no_delivery_time_from_the_previous_one(file_site: FileSite) -> None:
    receipt = parse_statement(file_site.log.sign_receipt(), Receipt).body
    add_receipt(file_site, replace(receipt, declined_start=0).sign_note(SHARD_KEY))
    delivered, declined = run_audit(file_site).releases[1::2]
    assert declined.delivery == "unconfirmed"
    assert delivered.delivery == "delivered" and delivered.delivered_at is not None


def journal_delivery_to_next_shard(site: FakeSite) -> None:
    move_to_empty_shard(site)
    site.mirror, former_mirror = {}, site.mirror
    site.journal_delivery()
    site.journals[0][-1] = replace(site.journals[0][-1], url=NEXT_SHARD_URL + shard.DELIVER.path)
    site.mirror = former_mirror


def test_delivery_to_the_next_shard_hides_no_lost_journal(site: FakeSite) -> None:
    lose_journals(site)
    journal_delivery_to_next_shard(site)
    assert "journal-gap" in list_checks(run_audit(site).warnings)


def test_acknowledged_gap_does_not_warn_after_a_move(site: FakeSite) -> None:
    site.log.append_command(Pause())  # The gap then ends after the last release.
    site.publish_checkpoint()
    site.deliver_log()
    lose_journals(site)
    acknowledge_gaps(site, site.log.owner_key)
    journal_delivery_to_next_shard(site)
    report = run_audit(site)
    assert "journal-gap" not in list_checks(report.warnings)
    assert "journal-gap" in list_checks(report.acknowledged)


def delete_records_since_0_5_0(site: FakeSite) -> None:
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute("DELETE FROM records WHERE kind IN ('observations', 'journal-sends')")


def test_upgraded_auditor_finds_no_gap_in_the_deliveries_that_it_has_read(site: FakeSite) -> None:
    run_audit(site)
    lose_journals(site)
    acknowledge_gaps(site, site.log.owner_key)
    delete_records_since_0_5_0(site)
    assert run_audit(site).warnings == []


@mark_known_issue("the ranges that an auditor of 0.5.0 has stored name no shard")
def test_upgraded_auditor_finds_no_gap_in_read_deliveries_to_a_former_shard(site: FakeSite) -> None:
    run_audit(site)
    lose_journals(site)
    acknowledge_gaps(site, site.log.owner_key)
    journal_delivery_to_next_shard(site)
    assert "journal-gap" not in list_checks(run_audit(site).warnings)
    delete_records_since_0_5_0(site)
    require_promise("journal-gap" not in list_checks(warnings := run_audit(site).warnings), warnings)


@mark_known_issue("the ranges that an auditor of 0.5.0 has stored do not tell a refill from a delivery")
def test_upgraded_auditor_finds_no_gap_in_read_deliveries_that_a_refill_repeats(site: FakeSite) -> None:
    run_audit(site)
    lose_journals(site)
    acknowledge_gaps(site, site.log.owner_key)
    site.log_night()
    site.mirror = {}
    site.deliver_log()
    assert "journal-gap" not in list_checks(run_audit(site).warnings)
    delete_records_since_0_5_0(site)
    require_promise("journal-gap" not in list_checks(warnings := run_audit(site).warnings), warnings)


def test_upgraded_auditor_finds_a_gap_that_a_move_had_hidden(site: FakeSite) -> None:
    lose_journals(site)
    journal_delivery_to_next_shard(site)
    run_audit(site)
    delete_records_since_0_5_0(site)
    assert "journal-gap" in list_checks(run_audit(site).warnings)


@pytest.mark.parametrize("action", [Erase(), SetRetention(days=1)])
@pytest.mark.parametrize("is_erased_first", [False, True])
def test_loss_of_an_erased_file_is_not_reported(
    tmp_path: Path, action: Erase | SetRetention, is_erased_first: bool
) -> None:
    """A refill logs the loss of every file that the shard has erased."""
    site = FileSite(tmp_path).run_nights()
    site.log.time_seconds += 5 * SECONDS_PER_DAY
    if is_erased_first:
        site.log.append_command(action)
    site.deliver_loss(site.file_indexes[-1])
    if not is_erased_first:
        site.log.time_seconds += 1
        site.log.append_command(action)
        site.publish_checkpoint()
        site.deliver_log()
    lose_journals(site)
    report = run_audit(site)
    assert report.releases[-1].delivery == ("unconfirmed" if is_erased_first else "lost")
    assert report.releases[-1].is_send_recorded is None
    assert ("payload-lost" in list_checks(report.warnings)) != is_erased_first
    write_events(site, path := tmp_path / "events.jsonl")
    assert any(event["type"] == "payload-lost" for event in read_events(path)) != is_erased_first


@pytest.mark.parametrize("is_file_needed", [False, True])
def test_file_that_one_replica_copies_from_another_is_not_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_file_needed: bool
) -> None:
    """Only two replicas have answered, so the head's `receipted_size` is a lower bound."""
    site = FileSite(tmp_path).run_nights(2)
    index, follow_mirror = site.file_indexes[-1], SiteReader._follow_mirror

    async def lower_receipted_size(*arguments) -> tuple[int, shard.MirrorHead]:
        size, head = await follow_mirror(*arguments)
        return size, replace(head, receipted_size=index, missing_indexes=(index,) if is_file_needed else ())

    monkeypatch.setattr(SiteReader, "_follow_mirror", lower_receipted_size)
    report = run_audit(site)
    assert ("mirror-behind" in list_checks(report.warnings)) == is_file_needed
    assert report.releases[-1].vendor_copy == (None if is_file_needed else "stored")


def test_roster_that_precedes_a_delivery_is_no_send_of_its_entries(site: FakeSite) -> None:
    """Its record repeats the delivery's range."""
    delivery = next(record for record in site.journals[0] if record.url == SHARD_URL + shard.DELIVER.path)
    records = [replace(delivery, url=SHARD_URL + ADD_ROSTER.path), delivery]
    sends = JournalSends()
    sends.apply_page(JournalReply(journal_id="first", records=records, next_offset=1), site.log.ledger.chain)
    assert [send.mirror_key for send in sends.sends] == [SHARD_KEY.verifier.encode()]
