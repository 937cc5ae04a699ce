"""Evidence bundles: what they prove, and every way to tamper with one."""

import asyncio
import base64
import hashlib
import itertools
import json
import random

import msgspec
import pytest

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.bundles.records import HeaderRecord, Seal, SealRecord, encode_record
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import ReleaseFilter
from egressgate.errors import InputError, UpgradeNeededError
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.usage import Exclusion
from tests.support.audit_site import MODEL_URL, OTHER_ORIGIN, SHARD_URL, TIMEOUT_SECONDS, LogView, list_checks
from tests.support.site_log import SiteLogBuilder, derive_key
from tests.unit.audit.test_report_facts import render_text

# The line numbers in the `lines` fixture.
FIRST_RELEASE, LAST_LEAF, CHECKPOINT, FIRST_RECEIPT, LAST_RECEIPT = 5, 12, 13, 14, 17
FIRST_VERSION, LAST_VERSION, MODEL_CHECKPOINT, VERDICT = 19, 20, 21, 22


def export_lines(site):
    path = site.config.state_directory / "bundle.jsonl"
    with site.open_auditor() as auditor:
        asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))
        auditor.export_bundle(path)
    return path.read_bytes().splitlines(keepends=True)


def verify_lines(site, lines):
    path = site.config.state_directory / "copy.jsonl"
    path.write_bytes(b"".join(lines))
    return verify_file(path, site.trust)


@pytest.fixture
def lines(site):
    site.merge_version(exclusions=[Exclusion(5, "stale")])
    site.run_nights().merge_version()
    site.run_nights()
    return export_lines(site)


def test_bundle_proves_the_same_report_as_the_audit(site, lines):
    online, offline = site.run_audit(), verify_lines(site, lines)
    assert (offline.ok, len(offline.releases)) == (True, 8)
    online_only = {"views": [], "journalled_request_count": None, "journalled_size_bytes": None}
    assert (online.proposals, offline.proposals) == ([], None)  # A bundle cannot know of them.
    assert offline == msgspec.structs.replace(online, proposals=None, **online_only)


def test_bundle_names_no_other_customer(lines):
    assert OTHER_ORIGIN.encode() not in b"".join(lines)
    usage_records = [
        json.loads(json.loads(line)["usage_record"]) for line in lines[FIRST_VERSION:MODEL_CHECKPOINT]
    ]
    assert [record["slot"] for record in usage_records] == [0, 0]


def test_bundle_covers_successor_logs(site):
    site.log.append_night()
    site.start_successor()
    report = verify_lines(site, export_lines(site))
    assert (report.ok, report.generation, list_checks(report.warnings)) == (True, 1, ["successor-log"])
    assert report.periods == site.run_audit().periods


def test_bundle_carries_fork_evidence(site):
    branch = SiteLogBuilder().enable_releases()
    branch.append_night()
    site.witnesses[0] = LogView.capture(branch)
    lines = export_lines(site)
    assert list_checks(verify_lines(site, lines).violations) == ["fork"]
    assert list_checks(verify_lines(site, [*lines[:-3], *lines[-2:]]).violations) == ["fork-count"]


def drop(start, end=None):
    return lambda lines: lines[:start] + lines[(end or start) + 1 :]


def repeat(index):
    return lambda lines: lines[: index + 1] + lines[index:]


def swap(index):
    return lambda lines: [*lines[:index], lines[index + 1], lines[index], *lines[index + 2 :]]


def alter(index, old, new):
    return lambda lines: [*lines[:index], lines[index].replace(old, new), *lines[index + 1 :]]


TAMPERING = {
    "alter an entry's charge": (alter(FIRST_RELEASE, b'"rho":', b'"rho":1'), "charge"),
    "alter an entry's window": (alter(FIRST_RELEASE, b"2027-02-11", b"2027-02-01"), "checkpoint-root"),
    "alter a payload": (
        alter(FIRST_RELEASE, base64.b64encode(b"\4" + bytes(7)), b"A" * 11 + b"="),
        "payload-digest",
    ),
    "drop a payload": (alter(FIRST_RELEASE, base64.b64encode(b"\4" + bytes(7)), b""), "payload-digest"),
    "drop an entry": (drop(FIRST_RELEASE), "checkpoint-root"),
    "drop the last entry": (drop(LAST_LEAF), "checkpoint-root"),
    "drop the budget command": (drop(2), "command-sequence"),
    "add an entry": (repeat(FIRST_RELEASE), "duplicate-key"),
    "reorder entries": (swap(FIRST_RELEASE), "checkpoint-root"),
    "drop the checkpoint": (drop(CHECKPOINT), "checkpoint-missing"),
    "add a checkpoint": (repeat(CHECKPOINT), "checkpoint-missing"),
    "alter a receipt": (alter(FIRST_RECEIPT, b'\\"time\\":1', b'\\"time\\":2'), "signature"),
    "drop a receipt": (drop(FIRST_RECEIPT + 1), "receipt-count"),
    "drop the last receipt": (drop(LAST_RECEIPT), "receipt-count"),
    "drop all receipts": (drop(FIRST_RECEIPT, LAST_RECEIPT), "receipt-count"),
    "add a receipt": (repeat(FIRST_RECEIPT), "receipt-order"),
    "reorder receipts": (swap(FIRST_RECEIPT), "receipt-order"),
    "move a receipt": (swap(LAST_RECEIPT), "checkpoint-missing"),
    "alter a usage record": (alter(FIRST_VERSION, b'"stale\\', b'"absurd\\'), "usage-proof"),
    "alter a manifest": (alter(FIRST_VERSION, b"weekly", b"daily"), "manifest-digest"),
    "drop a usage record": (drop(FIRST_VERSION), "version-order"),
    "drop the last usage record": (drop(LAST_VERSION), "checkpoint-root"),
    "add a usage record": (repeat(LAST_VERSION), "version-order"),
    "reorder usage records": (swap(FIRST_VERSION), "version-order"),
    "drop the model log": (drop(LAST_RECEIPT + 1, MODEL_CHECKPOINT), "model-entry-count"),
    "drop the site log": (drop(1, MODEL_CHECKPOINT), "entry-count"),
    "drop the seal": (lambda lines: lines[:-1], "bundle-seal"),
    "drop the verdict": (drop(VERDICT), "bundle-sha256"),
    "alter the verdict": (alter(VERDICT, b"true", b"false"), "bundle-sha256"),
    "claim format 1": (alter(0, b"2", b"1"), "bundle-sha256"),
    "truncate after the receipts": (lambda lines: lines[: LAST_RECEIPT + 1], "bundle-seal"),
    "add a line after the seal": (lambda lines: [*lines, b"\n"], "format"),
    "add a receipt before the seal": (
        lambda lines: [*lines[:-1], lines[LAST_RECEIPT], lines[-1]],
        "bundle-order",
    ),
    "add white space": (alter(FIRST_RELEASE, b'"payload":', b'"payload": '), "bundle-sha256"),
    "empty the file": (lambda lines: [], "format"),
}


@pytest.mark.parametrize("name", TAMPERING)
def test_tampering_fails_and_names_the_check(site, lines, name):
    tamper, check = TAMPERING[name]
    report = verify_lines(site, tamper(lines))
    assert (report.ok, report.exit_code, list_checks(report.violations), report.releases) == (
        False,
        1,
        [check],
        [],
    )


def render_page(report):
    return render_html(report, ReleaseFilter(), PayloadPrefixes())


def test_truncated_or_altered_file_accuses_no_one(site, lines):
    data = b"".join(lines)
    line_ends = itertools.accumulate(map(len, lines[:-1]))
    for size_bytes in {end + offset for end in line_ends for offset in (0, 9)} | {len(data) - 1}:
        report = verify_lines(site, [data[:size_bytes]])
        assert (report.exit_code, report.is_file_invalid) == (1, True)
        assert "truncated" in report.violations[0].detail, size_bytes
    assert all(verify_lines(site, tamper(lines)).is_file_invalid for tamper, _ in TAMPERING.values())
    page = render_page(report)
    assert "Ask for a new export" in page and "policy pause" not in page and "outbound access" not in page


def test_tail_cannot_be_replaced_by_an_older_witnessed_checkpoint(site):
    earlier_lines = export_lines(site)
    lines = export_lines(site.run_nights())
    assert list_checks(verify_lines(site, [*earlier_lines[:-1], lines[-1]]).violations) == ["entry-count"]


def seal_again(lines, key, **changes):
    seal = parse_statement(json.loads(lines[-1])["note"], Seal).body
    seal = msgspec.structs.replace(seal, sha256=hashlib.sha256(b"".join(lines[:-1])).hexdigest(), **changes)
    return [*lines[:-1], encode_record(SealRecord(seal.sign_note(key)))]


def test_only_the_sites_auditor_key_can_seal(site, lines):
    forged = seal_again(drop(LAST_RECEIPT)(lines), derive_key("vendor"), receipt_count=3)
    assert list_checks(verify_lines(site, forged).violations) == ["bundle-seal"]


def test_exporter_cannot_hide_merged_entries_even_with_its_key(site):
    earlier_lines = export_lines(site)
    site.run_nights().merge_version()
    forged = seal_again(
        earlier_lines[:-4] + export_lines(site)[-5:], site.log.auditor_key, entry_count=8, receipt_count=2
    )
    assert list_checks(verify_lines(site, forged).violations) == ["usage-range"]


def test_any_flipped_bit_fails(site, lines):
    data, generator = b"".join(lines), random.Random(0)
    for offset in [*generator.sample(range(len(data)), 400), len(data) - 1]:
        damaged = data[:offset] + bytes([data[offset] ^ 1 << generator.randrange(8)]) + data[offset + 1 :]
        try:
            assert not verify_lines(site, [damaged]).ok, offset
        except UpgradeNeededError:
            assert data[offset : offset + 1] == b"2"


def test_bundle_of_another_site_fails(site, lines):
    site.trust = msgspec.structs.replace(site.trust, site=SiteLogBuilder("site-0001").ledger.chain.anchor)
    assert list_checks(verify_lines(site, lines).violations) == ["trust-anchor"]


def test_newer_bundle_needs_an_upgrade(site, lines):
    with pytest.raises(UpgradeNeededError):
        verify_lines(site, alter(0, b"2", b"5")(lines))


def test_missing_file_is_bad_input(site, tmp_path):
    with pytest.raises(InputError, match="cannot read"):
        verify_file(tmp_path / "absent", site.trust)


def test_bundle_whose_usage_records_outrun_a_stale_copy_is_incomplete(site):
    stale_view = LogView.capture(site.log)
    site.run_nights().merge_version()
    site.gate[0], site.has_quorum, site.stopped_urls = stale_view, False, {SHARD_URL}
    report = verify_lines(site, export_lines(site))
    assert (report.exit_code, report.violations, report.unread_entry_count) == (75, [], 2)
    assert {row.usage for row in report.releases} == {"unknown"}


@pytest.mark.parametrize("has_earlier_audit", [False, True])
def test_bundle_of_an_audit_without_the_model_log_is_incomplete(site, has_earlier_audit):
    if has_earlier_audit:
        site.run_audit()
    site.merge_version()
    site.stopped_urls = {MODEL_URL}
    online, offline = site.run_audit(), verify_lines(site, export_lines(site))
    for report in (online, offline):
        assert (report.ok, report.verdict, report.exit_code) == (False, "incomplete", 75)
        assert {row.usage for row in report.releases} == {"unknown"}
    assert set(list_checks(online.warnings)) <= set(list_checks(offline.warnings))


def test_bundle_carries_a_violation_that_only_the_audit_can_see(site):
    site.journal_request("https://unapproved.example/upload", b"rows")
    report = verify_lines(site, export_lines(site))
    assert (report.exit_code, list_checks(report.violations)) == (1, ["unjustified-send"])
    assert not report.is_file_invalid and "outbound access" in render_page(report)


def test_sealed_bundle_needs_exactly_one_verdict(site, lines):
    for tamper in (drop(VERDICT), repeat(VERDICT)):
        report = verify_lines(site, seal_again(tamper(lines), site.log.auditor_key))
        assert list_checks(report.violations) == ["bundle-verdict"]


def test_bundle_of_format_1_verifies_and_claims_no_completeness(site, lines):
    lines = [encode_record(HeaderRecord(1)), *drop(VERDICT)(lines)[1:]]
    report = verify_lines(site, seal_again(lines, site.log.auditor_key))
    assert (report.ok, list_checks(report.warnings)) == (True, ["no-verdict"])
    assert [row.usage for row in report.releases[-3:]] == ["merged", "unknown", "unknown"]
    lines = drop(LAST_RECEIPT + 1, MODEL_CHECKPOINT)(lines)
    assert verify_lines(site, seal_again(lines, site.log.auditor_key, model_entry_count=0)).exit_code == 75


@pytest.mark.parametrize("kind", [b"receipt", b"command", b"roster", b"bundle-seal"])
def test_altered_statement_version_is_an_invalid_file(site, lines, kind):
    data = b"".join(lines).replace(b"egressgate/%s/v1" % kind, b"egressgate/%s/v2" % kind, 1)
    assert verify_lines(site, [data]).is_file_invalid


def test_sealed_statement_of_a_later_version_needs_an_upgrade(site, lines):
    with pytest.raises(UpgradeNeededError):
        verify_lines(site, seal_again(alter(FIRST_RECEIPT, b"/v1", b"/v2")(lines), site.log.auditor_key))


def test_bundle_that_is_exported_during_a_cross_check_accuses_no_one(site, tmp_path):
    verdicts = set()

    def export_bundle(_url, path):
        if path == "/v1/model-head" and not site.model.models:
            site.log_night()
            site.merge_version()
        auditor.export_bundle(tmp_path / "bundle.jsonl")
        verdicts.add(verify_file(tmp_path / "bundle.jsonl", site.trust).verdict)

    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        site.before_request = export_bundle
        asyncio.run(auditor.cross_check())
    assert verdicts == {"proven", "incomplete"}


def verify_bundle_of_ended_log(site, is_standard):
    witnesses = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(
        witnesses=tuple(msgspec.structs.replace(each, is_standard=is_standard) for each in witnesses)
    )
    site.log.append_handover()
    site.publish_checkpoint()
    lines = export_lines(site)
    # A standard witness, or one of 0.3.0, cosigns its largest checkpoint again, with the present time.
    renewed = site.log.sign_checkpoint(witness_times=[site.log.time_seconds + 86_400] * len(witnesses))
    index = [json.loads(line)["type"] for line in lines].index("checkpoint")
    lines[index] = msgspec.json.encode(json.loads(lines[index]) | {"note": renewed.decode()}) + b"\n"
    site.log.time_seconds += 3600
    site.start_successor()
    return verify_lines(site, seal_again(lines, site.log.auditor_key))


@pytest.mark.parametrize("is_standard", [False, True])
def test_renewed_cosignatures_of_an_ended_log_cannot_hide_its_successor(site, is_standard):
    report = verify_bundle_of_ended_log(site, is_standard)
    assert report.ok and report.witnessed_at < site.run_audit().witnessed_at < report.cosigned_at


def test_bundle_claims_no_completeness_after_witnessed_at(site):
    report = verify_bundle_of_ended_log(site, is_standard=True)
    assert report.witnessed_at < site.run_audit().witnessed_at
    for text in (render_text(report), render_page(report)):
        assert "a successor log or an override in that time is unknown" in text


def test_renewed_cosignatures_of_the_model_log_prove_no_later_time(site, lines):
    """Witnesses that an override has replaced cosign their last checkpoint again, with the present time."""
    signer = site.model.signer
    renewed = signer.sign_checkpoint(witness_times=[signer.time_seconds + 86_400] * len(signer.witness_keys))
    record = json.loads(lines[MODEL_CHECKPOINT]) | {"note": renewed.decode()}
    lines[MODEL_CHECKPOINT] = msgspec.json.encode(record) + b"\n"
    report = verify_lines(site, seal_again(lines, site.log.auditor_key))
    assert report.ok and report.model_witnessed_at.timestamp() == signer.time_seconds
    assert report.model_cosigned_at.timestamp() == signer.time_seconds + 86_400


@pytest.mark.parametrize(
    ("encoding", "line_ending", "expected_cause"),
    [
        ("utf-8-sig", "\n", "byte-order mark"),
        ("utf-16", "\r\n", "byte-order mark"),
        ("utf-8", "\r\n", "CRLF"),
    ],
)
def test_rejection_of_a_reencoded_bundle_names_the_cause(site, lines, encoding, line_ending, expected_cause):
    data = b"".join(lines).decode().replace("\n", line_ending).encode(encoding)
    [violation] = verify_lines(site, [data]).violations
    assert expected_cause in violation.detail
