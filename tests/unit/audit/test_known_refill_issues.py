"""Open bugs of audits after a refill. Each test asserts the promised behaviour, and is expected to fail."""

from pathlib import Path

from egressgate.ledger.commands import Pause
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


@mark_known_issue("only the replica's clock tells a refill from the delivery that a receipt answers")
def test_refill_of_a_shard_hides_no_lost_journal(site: FakeSite) -> None:
    lose_journals(site)
    site.log.time_seconds += SECONDS_PER_DAY
    site.mirror, refilled_mirror = {}, site.mirror
    site.journal_delivery()
    site.mirror = refilled_mirror
    checks = list_checks(run_audit(site).warnings)
    require_promise("journal-gap" in checks, checks)


@mark_known_issue("requests within 10 minutes of each other count as one upload")
def test_early_refill_of_a_shard_does_not_date_a_file(tmp_path: Path) -> None:
    site = FileSite(tmp_path).run_nights()
    site.log_night()
    deliver_entries(site)
    site.journal_chunks(site.file_indexes[-1], is_file_complete=True)
    add_receipt(site, site.log.sign_receipt())
    site.log.time_seconds += 480
    site.journal_chunks(site.file_indexes[-1], is_file_complete=True)
    row = find_last_release(site)
    require_promise(row.delivered_at in (None, row.logged_at), row)


@mark_known_issue("a refilled gate serves the receipts that it had skipped")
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
    require_promise(row.delivered_at == expected, row)
