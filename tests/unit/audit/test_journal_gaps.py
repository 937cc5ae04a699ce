"""The owner's acknowledgement ends the warning for exactly the gaps that it names."""

import asyncio
from pathlib import Path

import pytest

from egressgate.audit import verify_file
from egressgate.tlog.keys import SigningKey
from tests.support.audit_site import FakeSite, list_checks


def replace_journals(site: FakeSite, journal_id: str) -> None:
    site.journals, site.journal_id = [[], [], []], journal_id


def acknowledge_gaps(site: FakeSite, key: SigningKey) -> None:
    with site.open_auditor() as auditor:
        assert list_checks(asyncio.run(auditor.run_audit()).warnings) == ["journal-gap"]
        auditor.acknowledge_gaps(
            "new disks", lambda statements, _: [each.sign_note(key) for each in statements]
        )


@pytest.mark.parametrize("has_earlier_audit", [False, True])
def test_acknowledged_gap_stays_visible_and_does_not_warn(
    site: FakeSite, tmp_path: Path, has_earlier_audit: bool
) -> None:
    if has_earlier_audit:
        site.run_audit()
    replace_journals(site, "second")
    acknowledge_gaps(site, site.log.owner_key)
    site.run_nights()
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit())
        auditor.export_bundle(tmp_path / "bundle")
    for each in (report, verify_file(tmp_path / "bundle", site.trust)):
        assert each.warnings == [] and "the owner's reason: new disks" in each.acknowledged[0].detail


@pytest.mark.parametrize("loss", ["journal", "record", "delivery"])
def test_later_gap_warns_again(site: FakeSite, loss: str) -> None:
    site.run_audit()
    replace_journals(site, "second")
    acknowledge_gaps(site, site.log.owner_key)
    site.run_nights(2)
    if loss == "journal":
        replace_journals(site, "third")
    else:
        del site.journals[0][0 if loss == "record" else -1]
    assert list_checks(site.run_audit().warnings) == ["journal-gap"]


def test_only_the_owner_can_acknowledge(site: FakeSite) -> None:
    replace_journals(site, "second")
    acknowledge_gaps(site, site.log.auditor_key)
    report = site.run_audit()
    assert (list_checks(report.warnings), report.acknowledged) == (["journal-gap"], [])
