"""Audits agree on a delivery's time, whichever shard replica's receipt they read first."""

import asyncio
from contextlib import closing

import pytest

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.store import AuditStore
from egressgate.ledger.commands import Pause
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.audit_site import GATE_URLS, TIMEOUT_SECONDS, LogView


def sign_receipt(site, offset_seconds):
    site.log.time_seconds += offset_seconds
    note = site.log.sign_receipt()
    site.log.time_seconds -= offset_seconds
    return note


@pytest.mark.parametrize("is_shard_read_first", [False, True])
@pytest.mark.parametrize("has_same_size", [False, True])
@pytest.mark.parametrize("offset_seconds", [10, 90])
def test_audits_use_the_receipt_that_the_gate_committed(
    site, tmp_path, offset_seconds, has_same_size, is_shard_read_first
):
    site.log_night()
    site.journal_delivery()
    other_note = sign_receipt(site, offset_seconds)
    site.mirror[0] = LogView.capture(site.log, [*site.gate[0].receipts, other_note])
    with site.open_auditor() as watcher:
        if is_shard_read_first:
            assert asyncio.run(watcher.run_audit(TIMEOUT_SECONDS)).releases[4].delivery == "delivered"
        if not has_same_size:
            site.log.append_command(Pause())
            site.publish_checkpoint()
        site.gate[0].receipts.append(sign_receipt(site, 50))
        reports = [site.run_audit(), asyncio.run(watcher.run_audit(TIMEOUT_SECONDS))]
        watcher.export_bundle(tmp_path / "bundle.jsonl")
    site.stopped_urls = set(GATE_URLS)
    reports += [site.run_audit(), verify_file(tmp_path / "bundle.jsonl", site.trust)]
    assert [each.releases[4].delivered_at.timestamp() for each in reports] == [site.log.time_seconds + 50] * 4
    with closing(AuditStore(site.config.state_directory, site.trust)) as store:
        notes = [note for *_, note in store.list_records("superseded-receipt")]
    assert notes == [other_note.encode()] * is_shard_read_first


def test_later_receipt_of_a_refilled_gate_does_not_replace_its_original(site):
    expected = site.run_audit().releases
    site.gate[0].receipts = site.mirror[0].receipts = [sign_receipt(site, 3600)]
    assert site.run_audit().releases == expected


@pytest.mark.parametrize("has_same_size", [False, True])
def test_repeat_to_a_restored_shard_does_not_replace_a_provisional_time(site, has_same_size):
    site.log_night()
    site.journal_delivery()
    site.mirror[0] = LogView.capture(site.log, [*site.gate[0].receipts, site.log.sign_receipt()])
    expected = site.run_audit().releases
    site.log.time_seconds += 3 * SECONDS_PER_DAY
    if not has_same_size:
        site.log.append_command(Pause())
    site.publish_checkpoint()
    site.gate[0].receipts.append(site.log.sign_receipt())
    site.mirror[0] = LogView.capture(site.log, site.gate[0].receipts)
    assert expected[-1].delivered_at and site.run_audit().releases == expected
