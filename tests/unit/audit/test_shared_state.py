"""No audit shows less than its state directory proves, and damage to that directory is refused."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest

from egressgate.audit import AuditReport
from egressgate.audit.checks.send_journal import JournalState
from egressgate.audit.watch import Watcher
from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.ledger.commands import Erase
from egressgate.ledger.period import SECONDS_PER_DAY
from tests.support.audit_site import TIMEOUT_SECONDS, WITNESS_URLS, FakeSite, LogView, list_checks
from tests.unit.audit.test_erasure import ErasingSite


@pytest.mark.parametrize("operation", ["audit", "pull"])
def test_open_auditor_detects_the_rollback_of_a_version_that_another_audit_stored(
    site: FakeSite, operation: str
) -> None:
    site.merge_version()
    site.run_nights()
    checkpoint = site.model_checkpoint
    with site.open_auditor() as auditor:
        assert asyncio.run(auditor.run_audit(TIMEOUT_SECONDS)).ok
        site.merge_version()
        expected = site.run_audit()
        site.model_checkpoint = site.witnessed_model_checkpoint = checkpoint
        if operation == "pull":
            with pytest.raises(UnavailableError, match="are known to exist"):
                asyncio.run(auditor.pull_model(None, TIMEOUT_SECONDS))
        else:
            report = asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
            assert (list_checks(report.warnings), report.releases) == (["stale-view"], expected.releases)


def renew_cosignatures(site: FakeSite, age_days: int) -> None:
    times = [site.log.time_seconds + age_days * SECONDS_PER_DAY] * len(WITNESS_URLS)
    view = LogView([], site.log.sign_checkpoint(witness_times=times), site.log.ledger.roster_notes)
    site.witnesses = [view] * len(WITNESS_URLS)
    site.witnessed_model_checkpoint = site.model.signer.sign_checkpoint(witness_times=times)


def test_witness_outage_keeps_the_newest_time_of_any_audit(site: FakeSite) -> None:
    site.log_night()
    with site.open_auditor() as auditor:
        renew_cosignatures(site, 5)
        asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        renew_cosignatures(site, 10)
        expected = site.run_audit()
        site.stopped_urls.update(WITNESS_URLS)
        reports = [asyncio.run(auditor.run_audit(TIMEOUT_SECONDS)), site.run_audit()]
    for report in reports:
        assert report.witnessed_at == expected.witnessed_at
        assert report.model_witnessed_at == expected.model_witnessed_at
        assert "undelivered" in list_checks(report.warnings)


def test_watch_reports_a_statement_of_erasure_and_no_idle_cross_check(tmp_path: Path) -> None:
    site = ErasingSite(tmp_path)
    site.deliver_command(Erase())
    summaries: list[AuditReport] = []

    async def watch_site() -> None:
        with site.open_auditor() as auditor, suppress(asyncio.CancelledError):
            watcher = Watcher(auditor, summaries.append)

            async def wait_for_polls() -> None:
                count = watcher.collect_metrics()["audit_polls_total"] + 2
                while watcher.collect_metrics()["audit_polls_total"] < count:
                    assert not (await asyncio.wait([task], timeout=0))[0]

            task = asyncio.create_task(watcher.run(0, 10))
            await wait_for_polls()
            site.sign_statement()
            for _ in range(2):
                await auditor.cross_check(10)
                await wait_for_polls()
            task.cancel()
            await task

    asyncio.run(watch_site())
    assert [each.erasures[0].status for each in summaries] == ["pending", "erased"]


@pytest.mark.parametrize(
    ("context", "mask"),
    [
        # In the SQLite index of `records`, the tree size 8 and the row ID 2 follow the kind.
        pytest.param((b"receipt", b"\x08\x02"), 0x08, id="index"),
        pytest.param(("\N{EM DASH} shard-".encode(), b"0"), 0x01, id="receipt-signer"),
        pytest.param((b"request_count", b"\x02"), 0x02, id="journal-state"),
    ],
)
def test_flipped_bit_in_the_database_is_refused(
    site: FakeSite, context: tuple[bytes, bytes], mask: int
) -> None:
    site.run_audit()
    path = site.config.state_directory / "audit.sqlite3"
    data = bytearray(path.read_bytes())
    data[data.rindex(b"".join(context)) + len(context[0])] ^= mask
    path.write_bytes(data)
    with pytest.raises(CorruptStateError):
        site.run_audit()


@pytest.mark.parametrize(
    "statement",
    [
        "REPLACE INTO records VALUES ('journal', 0, 2, ?)",
        "UPDATE records SET data = ? WHERE kind = 'journal' AND number = 2",
    ],
)
def test_record_from_a_writer_without_checksums_is_accepted(site: FakeSite, statement: str) -> None:
    site.run_audit()
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute(statement, (msgspec.msgpack.encode(JournalState(gap_count=1)),))
    assert list_checks(site.run_audit().warnings) == ["journal-gap"]
