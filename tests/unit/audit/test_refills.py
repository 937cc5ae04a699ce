"""A refill of a shard or a gate hides no lost journal, and changes no delivery time."""

from pathlib import Path

import pytest

from egressgate.audit.reports.report import ReleaseRow
from egressgate.ledger.commands import Erase, Pause
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.audit_site import FakeSite, list_checks
from tests.support.known_issues import mark_known_issue, require_promise
from tests.unit.audit.test_payload_files import FileSite
from tests.unit.audit.test_release_states import (
    add_receipt,
    deliver_entries,
    find_last_release,
    lose_journals,
    run_audit,
)


def test_refill_of_a_shard_hides_no_lost_journal(site: FakeSite) -> None:
    lose_journals(site)
    site.log.time_seconds += SECONDS_PER_DAY
    site.mirror, refilled_mirror = {}, site.mirror
    site.journal_delivery()
    site.mirror = refilled_mirror
    checks = list_checks(run_audit(site).warnings)
    assert "journal-gap" in checks


def list_warnings_after_repeat(site: FakeSite, *, is_journal_lost: bool, has_size: bool) -> list[str]:
    """Repeat the last delivery to a restored shard. Without `has_size`, the record is that of 0.5.0."""
    backup, mirror_backup = list(site.journals[0]), dict(site.mirror)
    site.run_nights()
    if is_journal_lost:
        site.journals[0] = backup
    site.mirror, refilled_mirror = mirror_backup, site.mirror
    site.journal_delivery(receipted_size=site.log.tree.size if has_size else None)
    site.mirror = refilled_mirror
    return list_checks(run_audit(site).warnings)


@pytest.mark.parametrize("is_journal_lost", [False, True])
def test_repeat_of_the_last_delivery_hides_no_lost_record(site: FakeSite, is_journal_lost: bool) -> None:
    checks = list_warnings_after_repeat(site, is_journal_lost=is_journal_lost, has_size=True)
    assert ("journal-gap" in checks) == is_journal_lost


@mark_known_issue("a journal of 0.5.0 does not record whether a delivery is a repeat")
def test_refill_by_a_gate_of_0_5_0_hides_no_lost_record(site: FakeSite) -> None:
    checks = list_warnings_after_repeat(site, is_journal_lost=True, has_size=False)
    require_promise("journal-gap" in checks, checks)


def audit_repeated_upload(directory: Path, *, is_journal_lost: bool, has_size: bool) -> ReleaseRow:
    """Repeat the last upload after 8 minutes. Without `has_size`, the records are those of 0.5.0."""
    site = FileSite(directory).run_nights()
    site.log_night()
    deliver_entries(site)
    backup = list(site.journals[0])
    site.journal_chunks(site.file_indexes[-1], is_file_complete=has_size or None)
    add_receipt(site, site.log.sign_receipt())
    site.log.time_seconds += 480
    if is_journal_lost:
        site.journals[0] = backup
    fields = {"is_file_complete": True, "receipted_size": site.log.tree.size} if has_size else {}
    site.journal_chunks(site.file_indexes[-1], **fields)
    return find_last_release(site)


@pytest.mark.parametrize("is_journal_lost", [False, True])
def test_early_refill_of_a_shard_does_not_date_a_file(tmp_path: Path, is_journal_lost: bool) -> None:
    row = audit_repeated_upload(tmp_path, is_journal_lost=is_journal_lost, has_size=True)
    assert row.delivered_at == (None if is_journal_lost else row.logged_at)


@mark_known_issue("a journal of 0.5.0 does not record whether an upload is a repeat")
def test_early_refill_by_a_gate_of_0_5_0_does_not_date_a_file(tmp_path: Path) -> None:
    row = audit_repeated_upload(tmp_path, is_journal_lost=False, has_size=False)
    require_promise(row.delivered_at in (None, row.logged_at), row)


def test_refill_of_a_gate_keeps_an_audited_delivery_time(site: FakeSite) -> None:
    site.log_night()
    deliver_entries(site)
    skipped_receipt = site.log.sign_receipt()
    site.log.time_seconds += 240
    site.log.append_command(Pause())
    site.publish_checkpoint()
    site.deliver_log()
    expected = find_last_release(site).delivered_at
    assert expected
    site.gate[0].receipts.insert(-1, skipped_receipt)
    row = find_last_release(site)
    assert row.delivered_at == expected


def test_refill_from_another_shard_replica_keeps_an_audited_delivery_time(site: FakeSite) -> None:
    site.log_night()
    earlier_receipt = site.log.sign_receipt()
    site.log.time_seconds += 1
    site.deliver_log()
    expected = find_last_release(site).delivered_at
    site.gate[0].receipts[-1] = earlier_receipt
    assert expected and find_last_release(site).delivered_at == expected


@mark_known_issue("only a send journal shows that a file arrived before its erasure")
def test_new_auditor_confirms_an_erased_file_without_its_journal(tmp_path: Path) -> None:
    site = FileSite(tmp_path).run_nights()
    site.log.time_seconds += SECONDS_PER_DAY
    site.log.append_command(Erase())
    site.publish_checkpoint()
    site.deliver_log()
    lose_journals(site)
    row = find_last_release(site)
    require_promise(row.delivery == "delivered", row)
