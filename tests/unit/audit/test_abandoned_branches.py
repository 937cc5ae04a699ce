"""What an audit concludes from a branch that only some witnesses have cosigned."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.fork_evidence import build_evidence
from egressgate.tlog.merkle import MemoryTree, hash_leaf
from tests.support.audit_site import TIMEOUT_SECONDS, WITNESS_URLS, FakeSite, LogView, list_checks
from tests.support.site_log import derive_key


def append_auditor_key(site: FakeSite, name: str) -> None:
    keys = site.log.ledger.chain.roster.auditor_keys
    site.log.append_roster(auditor_keys=(*keys, derive_key(name).verifier.encode()))


def build_branch_views(site: FakeSite, tail: str) -> list[LogView]:
    """Return, by witness, an extension of the log of `site` with only that witness's cosignature."""
    branch = FakeSite(site.config.state_directory.parent).run_nights(2)
    if tail == "roster":
        append_auditor_key(branch, "abandoned")
    else:
        branch.log.append_night()
    view, names = LogView.capture(branch.log), {key.verifier.name for key in branch.log.witness_keys}
    views = []
    for key in branch.log.witness_keys:
        other_prefixes = tuple(f"\N{EM DASH} {name} " for name in names - {key.verifier.name})
        lines = view.checkpoint.decode().splitlines(keepends=True)
        note = "".join(line for line in lines if not line.startswith(other_prefixes))
        views.append(LogView(view.leaves, note.encode(), view.roster_notes))
    return views


def witness_other_branch(site: FakeSite, entries: str) -> None:
    site.log.time_seconds += 60
    site.log.witness_keys = site.log.witness_keys[:3]
    if entries == "releases":
        site.run_nights()
        return
    append_auditor_key(site, "witnessed")
    if entries == "roster-and-handover":
        site.log.append_handover()
    site.publish_checkpoint()


@pytest.mark.parametrize("entries", ["releases", "roster", "roster-and-handover"])
@pytest.mark.parametrize("tail", ["releases", "roster"])
def test_branch_of_one_witness_is_no_fork_once_a_quorum_has_abandoned_it(
    site: FakeSite, tail: str, entries: str
) -> None:
    site.witnesses[3] = stale_view = build_branch_views(site, tail)[3]
    with site.open_auditor() as auditor:

        async def audit_twice() -> None:
            assert (await auditor.run_audit(TIMEOUT_SECONDS)).verdict == "incomplete"
            witness_other_branch(site, entries)
            site.witnesses[3] = stale_view
            report = await auditor.run_audit(TIMEOUT_SECONDS)
            assert report.verdict == "proven", [*report.violations, *report.warnings]

        asyncio.run(audit_twice())
    report = site.run_audit()
    assert report.verdict == "proven" and "witness-report" in list_checks(report.warnings)
    site.stopped_urls = {WITNESS_URLS[0]}
    assert site.run_audit().verdict == "incomplete"


def test_branch_of_two_witnesses_is_a_fork(site: FakeSite) -> None:
    views = build_branch_views(site, "releases")
    witness_other_branch(site, "releases")
    site.witnesses[2:] = views[2:]
    (violation,) = site.run_audit().violations
    assert violation.check == "fork" and violation.evidence_file
    assert list_checks(verify_file(Path(violation.evidence_file), site.trust).violations) == ["fork"]


@pytest.mark.parametrize("is_branch_shorter", [False, True])
def test_evidence_of_an_abandoned_branch_proves_no_fork(
    site: FakeSite, tmp_path: Path, is_branch_shorter: bool
) -> None:
    view, branch_tree = build_branch_views(site, "releases")[3], MemoryTree()
    for leaf in view.leaves:
        branch_tree.append(hash_leaf(leaf.entry))
    witness_other_branch(site, "releases")
    chain, witnessed_note = site.log.ledger.chain, site.gate[0].checkpoint
    if is_branch_shorter:
        evidence = build_evidence("site", chain, view.checkpoint, witnessed_note, site.log.tree.read_subtree)
    else:
        evidence = build_evidence("site", chain, witnessed_note, view.checkpoint, branch_tree.read_subtree)
    (path := tmp_path / "fork.json").write_bytes(msgspec.json.encode(evidence))
    report = verify_file(path, site.trust)
    assert (report.exit_code, report.violations, list_checks(report.warnings)) == (
        75,
        [],
        ["unwitnessed-branch"],
    )


def test_quorum_that_an_earlier_audit_saw_in_separate_reports_proves_a_fork(site: FakeSite) -> None:
    site.witnesses[1:] = build_branch_views(site, "releases")[1:]
    assert site.run_audit().verdict == "incomplete"
    witness_other_branch(site, "releases")
    assert list_checks(site.run_audit().violations) == ["fork"]


@pytest.mark.parametrize("holder_count", [2, 4])
def test_link_that_witnesses_hold_and_the_gate_lacks_is_reported(site: FakeSite, holder_count: int) -> None:
    """The vendor serves the keys of such a link, and the gate continues if it keeps the replicas' keys."""
    view, keys = site.witnesses[0], site.log.ledger.chain.roster.auditor_keys
    link = site.log.sign_roster(auditor_keys=(*keys, derive_key("thief").verifier.encode()))
    longer_view = LogView(view.leaves, view.checkpoint, (*view.roster_notes, link))
    site.witnesses[:holder_count] = [longer_view] * holder_count
    report = site.run_audit()
    assert (report.verdict, list_checks(report.warnings)) == ("incomplete", ["roster-unlogged"])


@pytest.mark.parametrize(
    ("pending_count", "has_count", "expected_checks"),
    [(0, True, ["roster-unlogged"]), (1, True, []), (0, False, [])],
)
def test_link_that_witnesses_hold_and_the_model_log_lacks_is_reported(
    site: FakeSite, pending_count: int, has_count: bool, expected_checks: list[str]
) -> None:
    link = site.model.signer.sign_roster(auditor_keys=(derive_key("unlogged").verifier.encode(),))
    site.unlogged_model_links = (link,)
    site.pending_model_roster_count, site.has_model_roster_count = pending_count, has_count
    report = site.run_audit()
    assert (report.verdict, list_checks(report.warnings)) == ("proven", expected_checks)
