"""What a sealed bundle may lack, and what a failed export may not hide."""

import asyncio
import json
from contextlib import asynccontextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.admin import owner_audit
from egressgate.cli import audit
from egressgate.cli.main import run_command
from egressgate.ledger.commands import BranchCharge
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_removal import SiteRemoval
from egressgate.lineage.site_lineage import LineageItem
from egressgate.transport.config import write_config
from tests.support.audit_site import MODEL_URL, FakeSite, LogView, list_checks
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import SiteLogBuilder, derive_key
from tests.support.successor import begin_successor, build_start
from tests.unit.audit.test_bundle import export_lines, verify_lines


def start_successor(site: FakeSite) -> None:
    head = TreeHead(site.log.tree.size, site.log.tree.compute_root().hex())
    start = build_start(site.log.ledger)
    charges = (BranchCharge(generation=0, head=head, rho=0),)
    begin_successor(site.log, replace(start, forfeit=replace(start.forfeit, branch_charges=charges)))
    site.publish_checkpoint()


@pytest.mark.parametrize("night_count", [None, 2, 3])
def test_bundle_needs_every_entry_that_the_recovery_kept(site: FakeSite, night_count: int | None) -> None:
    views = {2: LogView.capture(site.log, site.gate[0].receipts)}
    views[3] = site.run_nights().gate[0]
    start_successor(site)
    del site.gate[0], site.mirror[0]
    if night_count is not None:
        site.gate = {0: views[night_count]} | site.gate
    report = verify_lines(site, export_lines(site))
    expected = ("proven", False) if night_count == 3 else ("incomplete", True)
    assert (report.verdict, "unread-entries" in list_checks(report.warnings)) == expected


@mark_known_issue("a successor log of 0.4.0 or earlier does not state how many entries its recovery kept")
def test_bundle_cannot_omit_a_generation_that_ended_before_0_5_0(site: FakeSite) -> None:
    site.start_successor()
    del site.gate[0], site.mirror[0]
    report = verify_lines(site, export_lines(site))
    assert "are lost or omitted from this bundle" in report.warnings[0].detail
    require_promise(not report.ok, report.warnings)


@pytest.mark.parametrize(("has_model_log", "verdict"), [(True, "proven"), (False, "incomplete")])
def test_removed_site_of_log_format_1_exports_a_valid_bundle_without_payloads(
    site: FakeSite, has_model_log: bool, verdict: str
) -> None:
    signer = site.model.signer
    annotations = SiteRemoval(0, erases_payloads=True).encode_annotations(site.origin)
    signer.append_roster(auditor_keys=annotations)
    signer.append_handover()
    site.model.items += [LineageItem(entry=leaf.entry) for leaf in signer.leaves[1:]]
    site.model_checkpoint = site.witnessed_model_checkpoint = signer.sign_checkpoint()
    site.gate[0].leaves[4] = Leaf(site.gate[0].leaves[4].entry)
    site.journals = [[], [], []]
    site.stopped_urls = set() if has_model_log else {MODEL_URL}
    assert site.run_audit().verdict == verify_lines(site, export_lines(site)).verdict == verdict


@pytest.mark.parametrize(
    "arguments",
    [
        "--export bundle",
        "--export bundle --include-payloads",
        "--csv absent/report.csv",
        "show 4 --proof absent/proof",
    ],
)
def test_failed_output_does_not_hide_a_violation(
    site: FakeSite,
    arguments: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    @asynccontextmanager
    async def open_auditor(*_):
        with site.open_auditor() as auditor:
            yield auditor

    branch = SiteLogBuilder().enable_releases()
    branch.append_night()
    site.witnesses[0] = LogView.capture(branch)
    site.config.key_file.write_text(derive_key("site-0000/rotated-auditor").encode())
    write_config(tmp_path / "auditor.toml", site.config)
    monkeypatch.setattr(audit, "open_limited_auditor", open_auditor)
    monkeypatch.chdir(tmp_path)
    assert run_command(["audit", "--config", "auditor.toml", "--json", *arguments.split()]) == 1
    output = capsys.readouterr()
    assert [each["check"] for each in json.loads(output.out)["violations"]] == ["fork"]
    assert "was not written" in output.err


def test_recovery_reads_the_state_directory_without_the_key_of_the_auditor(
    site: FakeSite, tmp_path: Path
) -> None:
    report = site.run_audit()
    write_config(tmp_path / "auditor.toml", site.config)
    site.config.key_file.unlink()
    audited = asyncio.run(owner_audit.read_audited_log(tmp_path / "owner.toml"))
    assert [copy.ledger.size for copy in audited.copies] == [report.tree_size]
