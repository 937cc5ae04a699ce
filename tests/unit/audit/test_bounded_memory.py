"""An auditor that evicts entries and receipts reports what one with all of them in memory does."""

import asyncio
import gc
import random
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from egressgate.audit import Auditor, verify_file
from egressgate.audit.checks.receipts import VerifiedReceipt
from egressgate.audit.checks.tiles import TILE_SIZE
from egressgate.errors import CorruptStateError
from egressgate.ledger.entries import ReleaseEntry
from tests.support import audit_site
from tests.support.audit_site import FakeSite, create_wide_site


@pytest.fixture
def site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> FakeSite:
    """4,480 releases and 112 receipts, over two periods."""
    monkeypatch.setattr(audit_site, "PAGE_LEAF_COUNT", 700)
    site = create_wide_site(tmp_path)
    for _ in range(16):
        site.run_nights(7).merge_version()
    return site


def open_small_auditor(site: FakeSite) -> "closing[Auditor]":
    return closing(Auditor(site.config, site, site, random.Random(0), max_cached_entry_count=TILE_SIZE))


def count_instances(cls: type) -> int:
    # The instances are not tracked by the collector, so they are found through their containers.
    containers = (item for item in gc.get_objects() if type(item) in (list, dict))
    return len({id(item) for each in containers for item in gc.get_referents(each) if type(item) is cls})


@pytest.mark.parametrize("is_stored", [False, True])
def test_eviction_changes_no_report_proof_or_bundle(site: FakeSite, tmp_path: Path, is_stored: bool) -> None:
    if is_stored:
        site.run_audit()
    indexes = [4, TILE_SIZE - 1, TILE_SIZE, *random.Random(1).sample(range(2100, 4400), 3)]
    with open_small_auditor(site) as auditor:
        report = asyncio.run(auditor.run_audit())
        details = [auditor.describe_release(index) for index in indexes]
        auditor.export_bundle(tmp_path / "bundle")
    with site.open_auditor() as auditor:
        assert asyncio.run(auditor.run_audit()) == report
        assert [auditor.describe_release(index) for index in indexes] == details
    assert (report.verdict, len(report.releases)) == ("proven", 4480)
    assert sum(period.rho_spent for period in report.periods) == sum(row.rho for row in report.releases)
    assert verify_file(tmp_path / "bundle", site.trust).releases == report.releases


def test_resident_entries_and_receipts_are_bounded(site: FakeSite) -> None:
    gc.collect()
    entry_count, receipt_count = count_instances(ReleaseEntry), count_instances(VerifiedReceipt)
    with open_small_auditor(site) as auditor:
        asyncio.run(auditor.cross_check())
        gc.collect()
        assert 0 < count_instances(ReleaseEntry) - entry_count <= 2 * TILE_SIZE
        assert 0 < count_instances(VerifiedReceipt) - receipt_count <= 64


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE leaves SET entry = CAST(replace(entry, 'q1', 'q2') AS BLOB) WHERE leaf_index = 5",
        "DELETE FROM leaves WHERE leaf_index = 1023",
        "UPDATE records SET data = CAST(replace(data, '\"time\":1', '\"time\":2') AS BLOB) WHERE number = 44",
    ],
)
def test_damage_to_an_evicted_record_is_refused_and_blames_no_one(site: FakeSite, statement: str) -> None:
    with open_small_auditor(site) as auditor:
        asyncio.run(auditor.cross_check())
        with (
            closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection,
            connection,
        ):
            connection.execute(statement)
        with pytest.raises(CorruptStateError):
            auditor.build_report()
