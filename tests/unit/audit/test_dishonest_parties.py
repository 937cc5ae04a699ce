"""Audits of a gate, shard, witness or model log that holds its real keys and misuses them."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.fork_evidence import ForkEvidence, verify_evidence
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.commands import ActivateFormat, Receipt, Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import Leaf
from egressgate.lineage.usage import Exclusion
from egressgate.tlog.merkle import hash_leaf
from tests.support.audit_site import (
    MODEL_URL,
    SHARD_URL,
    TIMEOUT_SECONDS,
    FakeSite,
    LogView,
    ModelLogBuilder,
    list_checks,
)
from tests.support.site_log import SHARD_KEY, START_DATE, SiteLogBuilder
from tests.unit.audit.test_bundle import export_lines, verify_lines


def build_branch(release_count):
    """Return a log that shares the first 4 entries of the `site` fixture, and no release."""
    branch = SiteLogBuilder().enable_releases()
    for day in range(release_count):
        branch.append_leaf(branch.build_release("tasks", START_DATE.replace(day=1 + day)))
    return branch


def publish_unchecked(site, leaf):
    """Show one more leaf, fully cosigned, without applying the ledger's rules."""
    site.log.leaves.append(leaf)
    site.log.ledger.frontier.append(hash_leaf(leaf.entry))
    site.publish_checkpoint()


def get_evidence_path(report):
    (path,) = {finding.evidence_file for finding in report.violations if finding.check == "fork"}
    return Path(path)


@pytest.mark.parametrize("release_count", [2, 4, 9])
@pytest.mark.parametrize("party", ["gate", "shard"])
def test_second_history_is_saved_as_evidence_that_verifies_offline(site, party, release_count):
    honest = site.run_audit()
    branch = build_branch(release_count)
    views = site.gate if party == "gate" else site.mirror
    honest_view, views[0] = views[0], LogView.capture(branch, [branch.sign_receipt()])
    report = site.run_audit()

    assert (report.state, report.exit_code, list_checks(report.violations)) == ("violation", 1, ["fork"])
    assert report.releases == honest.releases
    assert list_checks(verify_file(get_evidence_path(report), site.trust).violations) == ["fork"]
    views[0] = honest_view
    assert list_checks(site.run_audit().violations) == ["fork"]


def test_branch_that_only_a_witness_holds_is_a_fork(site):
    site.witnesses[2] = LogView.capture(build_branch(3))
    assert list_checks(site.run_audit().violations) == ["fork"]


def test_unwitnessed_branch_becomes_evidence_once_the_mirror_shows_the_real_one(site):
    branch = build_branch(6)
    site.gate[0] = LogView(
        branch.leaves, branch.sign_checkpoint(witness_times=[]), branch.ledger.roster_notes
    )
    report = site.run_audit()
    assert list_checks(report.violations) == ["fork", "witness-quorum"]
    assert report.root_hash == site.log.tree.compute_root().hex()


@pytest.mark.parametrize("release_count", [2, 4, 9])
def test_bundle_proves_that_the_gate_served_an_unwitnessed_branch(site, release_count):
    assert not site.run_audit().violations
    branch, honest_view = build_branch(release_count), site.gate[0]
    site.gate[0] = LogView(
        branch.leaves, branch.sign_checkpoint(witness_times=[]), branch.ledger.roster_notes
    )
    report = verify_file(get_evidence_path(site.run_audit()), site.trust)
    assert (report.exit_code, list_checks(report.warnings)) == (75, ["unwitnessed-branch"])
    site.gate[0] = honest_view
    assert list_checks(site.run_audit().violations) == ["fork"]
    report = verify_lines(site, export_lines(site))
    (finding,) = report.violations
    assert (report.exit_code, finding.check, "the site log" in finding.detail) == (1, "fork", True)


def test_witness_cannot_accuse_the_log_without_its_signatures(site):
    branch = build_branch(9)
    site.witnesses[0] = LogView([], branch.sign_checkpoint(replica_times=[0]), branch.ledger.roster_notes)
    site.witnesses[1] = LogView.capture(site.log)
    report = site.run_audit()
    assert (report.state, list_checks(report.warnings)) == ("ok", ["witness-report"])


def test_evidence_that_proves_nothing_is_refused(site):
    consistent_checkpoint = site.gate[0].checkpoint.decode()
    site.witnesses[0] = LogView.capture(build_branch(2))
    evidence = msgspec.json.decode(get_evidence_path(site.run_audit()).read_bytes(), type=ForkEvidence)
    root = site.log.tree.compute_root().hex()
    forgeries = {
        "fork-evidence": {
            "shorter_checkpoint": consistent_checkpoint,
            "prefix_root": root,
            "consistency_proof": (),
        },
        "consistency-proof": {"prefix_root": "0" * 64},
        "replica-quorum": {"shorter_checkpoint": build_branch(2).sign_checkpoint(replica_times=[0]).decode()},
        "trust-anchor": {"log": "model"},
    }
    for check, changes in forgeries.items():
        with pytest.raises(VerificationError, match=f"^{check}:"):
            verify_evidence(msgspec.structs.replace(evidence, **changes), site.trust)


def test_altered_payload_or_entry_is_never_stored(site):
    leaves, original = site.gate[0].leaves, site.gate[0].leaves[4]
    site.stopped_urls = {SHARD_URL}
    leaves[4] = Leaf(original.entry, bytes(8))
    assert list_checks(site.run_audit().violations) == ["payload-digest"]
    leaves[4] = site.log.ledger.decode_entry(original.entry).build_leaf(bytes(8))
    report = site.run_audit()
    assert (list_checks(report.violations), report.releases) == (["checkpoint-root"], [])
    leaves[4], site.stopped_urls = original, set()
    assert site.run_audit().ok


def test_witnessed_entry_that_breaks_a_ledger_rule_is_a_violation(site):
    site.run_audit()
    publish_unchecked(site, site.log.build_release("tasks", site.today))
    report = site.run_audit()
    assert (list_checks(report.violations), report.tree_size) == (["duplicate-key"], 8)


def test_log_of_another_owner_is_refused(site):
    site.gate[0] = LogView.capture(SiteLogBuilder("site-0001").enable_releases())
    assert list_checks(site.run_audit().violations) == ["trust-anchor"]


def test_newer_format_needs_an_upgrade_and_is_no_violation(site):
    site.run_audit()
    command = site.log.sign_command(ActivateFormat(format=LOG_FORMAT + 1))
    publish_unchecked(site, CommandEntry(time=site.log.time_seconds, command=command).build_leaf())
    report = site.run_audit()
    assert (report.state, report.exit_code, report.violations, report.tree_size) == (
        "upgrade-needed",
        2,
        [],
        8,
    )


@pytest.mark.parametrize(("is_signed", "check"), [(True, "receipt-root"), (False, "signature")])
def test_forged_receipt_is_a_violation(site, is_signed, check):
    site.log_night()
    receipt = Receipt(origin=site.origin, size=10, root="0" * 64, time=0).sign_note(SHARD_KEY)
    root = site.log.tree.compute_root().hex()
    site.gate[0].receipts.append(receipt if is_signed else receipt.replace("0" * 64, root))
    report = site.run_audit()
    assert (list_checks(report.violations), report.releases[-1].delivered_at) == ([check], None)


@pytest.mark.parametrize("is_delivered", [False, True])
def test_withholding_gate_is_exposed_and_the_mirror_supplies_the_entries(site, is_delivered):
    shown = LogView.capture(site.log, site.gate[0].receipts)
    site.log_night()
    if is_delivered:
        site.deliver_log()
    complete, site.gate[0] = site.gate[0], shown
    report = site.run_audit()

    assert (report.verdict, report.exit_code, report.is_site_log_current) == ("incomplete", 75, False)
    assert list_checks(report.warnings) == ["stale-view"] + ["unread-entries"] * (not is_delivered)
    assert report.tree_size == (10 if is_delivered else 8)
    site.gate[0] = complete
    assert site.run_audit().state == "ok"


def test_entries_that_a_gate_announces_and_does_not_serve_stay_unread(site):
    earlier = site.gate[0]
    site.log_night()
    del site.gate[0].leaves[8:]
    site.witnesses = [earlier] * 4
    for view in (site.gate[0], earlier):
        site.gate[0] = view
        report = site.run_audit()
        assert (report.exit_code, report.unread_entry_count, report.tree_size) == (75, 2, 8)


def test_hidden_successor_log_is_unread(site):
    site.start_successor()
    del site.gate[1]
    report = site.run_audit()
    assert (report.exit_code, report.unread_entry_count) == (75, 4)


@pytest.mark.parametrize(
    ("changes", "check"),
    [
        ({"start": 6}, "usage-range"),
        ({"start": 9}, "usage-range"),
        ({"end": 99}, "usage-range"),
        ({"root": "0" * 64}, "usage-root"),
        ({"exclusions": [Exclusion(8, "stale"), Exclusion(9, "withdrawn")]}, "usage-exclusion"),
        ({"exclusions": [Exclusion(9, "withdrawn")]}, "usage-withdrawn"),
    ],
)
def test_false_usage_record_is_a_violation(site, changes, check):
    site.merge_version()
    site.log.append_command(Withdraw())
    site.run_nights().merge_version(**changes)
    assert list_checks(site.run_audit().violations) == [check]


def test_merge_of_a_withdrawn_release_is_a_violation(site):
    site.log.append_command(Withdraw(queries=("tasks",)))
    site.run_nights().merge_version(exclusions=[Exclusion(4, "withdrawn")])
    assert list_checks(site.run_audit().violations) == ["usage-withdrawn"]


def pull_model(site: FakeSite):
    with site.open_auditor() as auditor:
        return asyncio.run(auditor.pull_model(None, TIMEOUT_SECONDS))


def test_private_model_version_is_refused_and_yields_evidence(site):
    site.merge_version("public")
    pull_model(site)
    site.model = ModelLogBuilder()
    site.model.append_version(site.origin, [], "private")
    site.model_checkpoint = site.model.signer.sign_checkpoint(witness_times=[])
    with pytest.raises(VerificationError, match=r"^fork:"):
        pull_model(site)
    # The file alone equals that of an abandoned branch. The auditor's seal states that it was served.
    report = verify_file(get_evidence_path(site.run_audit()), site.trust)
    assert (report.exit_code, list_checks(report.warnings)) == (75, ["unwitnessed-branch"])
    (finding,) = verify_lines(site, export_lines(site)).violations
    assert (finding.check, "the model log" in finding.detail) == ("fork", True)


def test_model_without_a_witnessed_proof_is_refused(site):
    site.model.append_version(site.origin, [], "private")
    site.model_checkpoint = site.model.signer.sign_checkpoint(witness_times=[0, 0])
    with pytest.raises(VerificationError, match=r"^witness-quorum:"):
        pull_model(site)


def test_model_file_that_differs_from_its_manifest_is_refused(site):
    site.merge_version()
    site.model.models[0] = b"another model"
    with pytest.raises(VerificationError, match=r"^model-digest:"):
        pull_model(site)


def test_hidden_model_version_is_unread_and_no_older_one_is_pulled_as_the_newest(site):
    site.merge_version()
    earlier_checkpoint = site.model_checkpoint
    site.run_nights().merge_version()
    site.model_checkpoint = earlier_checkpoint
    report = site.run_audit()
    assert (report.exit_code, report.unread_entry_count, report.releases[-1].usage) == (75, 1, "unknown")
    with pytest.raises(UnavailableError, match="could not be read"):
        pull_model(site)


def test_model_pull_does_not_guess_the_newest_version_when_the_log_is_down(site):
    site.merge_version()
    pull_model(site)
    site.stopped_urls = {MODEL_URL}
    with pytest.raises(UnavailableError):
        pull_model(site)
