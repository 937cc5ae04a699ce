"""Each site check rejects a history that was doctored to break it, and accepts the original."""

import base64
import struct
from pathlib import Path

import msgspec
import pytest

from tests.history import events, schema
from tests.history.checker import Report, check_history
from tests.history.events import encode_body
from tests.history.formats import compute_digest, parse_note
from tests.history.recorder import Recorder, pack_histories
from tests.history.violations import Kind
from tests.unit.history.doctored_sites import (
    DOCTORED_CASES,
    Doctor,
    get_first_row,
    refill_without_erased_payloads,
    report_retry_as_new,
    roll_back_audit,
)
from tests.unit.history.signing import LogBuilder, Signer
from tests.unit.history.synthetic_site import CANARY, PLAN, RHO_CAP, TOTAL, SyntheticSite


@pytest.fixture
def site() -> SyntheticSite:
    """Two delivered releases at indexes 4 and 5, and an audit."""
    site = SyntheticSite("site-0000", 0, LogBuilder("vendor.example/models", None).anchor)
    site.run_release(["query-0", "query-1"])
    site.record_audit(is_quorum_up=True)
    return site


def check_site(site: SyntheticSite, directory: Path, max_clock_offset_seconds: float = 0) -> Report:
    if not any(isinstance(event, events.FinalLog) for event in site.events):
        site.record_final_logs()
    with Recorder(directory / f"{max_clock_offset_seconds}.jsonl") as recorder:
        for event in site.events:
            recorder.write_event(event)
    return check_history([recorder.path], max_clock_offset_seconds, process_count=1)


@pytest.mark.parametrize(("doctor", "kind", "detail"), DOCTORED_CASES)
def test_doctored_history_is_rejected(
    site: SyntheticSite, tmp_path: Path, doctor: Doctor, kind: Kind, detail: str
) -> None:
    doctor(site)
    report = check_site(site, tmp_path)
    assert any(v.kind is kind and detail in v.detail for v in report.violations), report.format_summary()


@pytest.mark.parametrize(
    "leak",
    [
        f"cannot parse {CANARY}".encode(),
        base64.b64encode(f"x{CANARY}".encode()),
        CANARY.encode().hex().encode(),
        compute_digest(CANARY.encode()).encode(),
        str(TOTAL).encode(),
        struct.pack(">d", TOTAL),
    ],
)
def test_secret_in_an_error_reply_is_a_leak(site: SyntheticSite, tmp_path: Path, leak: bytes) -> None:
    exchange = site.find_event(events.Exchange)
    exchange.status, exchange.response_body = 400, encode_body(leak)
    assert [violation.kind for violation in check_site(site, tmp_path).violations] == [Kind.LEAK]


def test_gate_log_without_erased_payloads_passes(site: SyntheticSite, tmp_path: Path) -> None:
    refill_without_erased_payloads(site)
    site.record_result([get_first_row(site, duplicate=True, status="lost", values=None)])
    assert check_site(site, tmp_path).violations == []


def test_valid_history_with_retries_lag_and_rollover_passes(site: SyntheticSite, tmp_path: Path) -> None:
    site.record_result([get_first_row(site, duplicate=True), events.ReleaseRow("query-9", "refused")])
    site.record_result([events.ReleaseRow("query-2", "pending")])
    site.append_release("query-2", rho=RHO_CAP - 2 * 10**8)
    site.record_audit(size=6)
    site.advance_days(60)
    site.append_entry(schema.PeriodEntry, site.sign_checkpoint())
    site.run_release(["query-0"])
    report = check_site(site, tmp_path)
    assert report.violations == []
    assert report.counts["releases"] == 4


def test_order_within_the_clock_offset_is_not_a_violation(site: SyntheticSite, tmp_path: Path) -> None:
    roll_back_audit(site)
    assert check_site(site, tmp_path, max_clock_offset_seconds=0.5).violations != []
    assert check_site(site, tmp_path, max_clock_offset_seconds=1.5).violations == []


def test_history_without_proxy_records_names_the_skipped_checks(site: SyntheticSite, tmp_path: Path) -> None:
    site.events = [event for event in site.events if not isinstance(event, events.Exchange)]
    report = check_site(site, tmp_path)
    assert report.violations == []
    assert "not checked at 1 sites: closed schema" in report.format_summary()


def test_packed_files_of_several_processes_are_checked_together(site: SyntheticSite, tmp_path: Path) -> None:
    report_retry_as_new(site)
    site.record_final_logs()
    with Recorder(tmp_path / "a.jsonl") as first, Recorder(tmp_path / "b.jsonl") as second:
        for index, event in enumerate(site.events):
            (first, second)[index % 2].write_event(event)
    with first.path.open("ab") as file:
        file.write(b'{"type":"torn')
    pack_histories([first.path], tmp_path / "a.jsonl.xz")
    report = check_history([tmp_path / "a.jsonl.xz", second.path], process_count=2)
    assert [violation.kind for violation in report.violations] == [Kind.DOUBLE_CHARGED]


def test_unknown_history_format_is_refused(tmp_path: Path) -> None:
    (tmp_path / "history.jsonl").write_text('{"history_format":2}\n')
    with pytest.raises(ValueError, match="history_format 2"):
        check_history([tmp_path / "history.jsonl"])


def start_successor_log(site: SyntheticSite, named_size: int) -> None:
    head = schema.TreeHead(named_size, site.build_tree().compute_root(named_size).hex())
    site.leaves.pop()
    site.record_final_logs()
    site.origin += "/1"
    site.log_key = Signer(site.origin)
    changes = {"epoch": 1, "generation": 1, "last_witnessed": head, "log_key": site.log_key.verifier_key}
    previous_sha256 = compute_digest(parse_note(site.roster_note).text.encode())
    roster = msgspec.structs.replace(site.roster, previous_sha256=previous_sha256, **changes)
    site.leaves = []
    earlier_links = msgspec.json.encode([site.roster_note])
    site.append_entry(schema.GenesisEntry, site.owner.sign_statement("roster", roster), payload=earlier_links)


@pytest.mark.parametrize(
    ("forfeited_length", "day_count", "is_resumed", "expected_kinds"),
    [
        ("quarter", 100, True, set()),
        ("quarter", 100, False, {Kind.UNAUTHORISED}),
        ("quarter", 8, True, {Kind.OVER_CAP}),
        ("week", 8, True, {Kind.OVER_CAP}),  # Only the predecessor's period shows this one.
    ],
)
def test_successor_releases_only_after_its_forfeit_and_a_resume(
    site: SyntheticSite,
    tmp_path: Path,
    forfeited_length: str,
    day_count: int,
    is_resumed: bool,
    expected_kinds: set[Kind],
) -> None:
    start_successor_log(site, named_size=6)
    site.command_count = 0
    forfeit = schema.Forfeit(0, site.window, 0, None, "8", "1e-6", [forfeited_length], [forfeited_length])
    budget = schema.SetBudget("8", "1e-6", "week", None, 366, None)
    start = schema.StartSuccessor(budget, None, None, compute_digest(PLAN), False, forfeit)
    digest = site.append_command(schema.ActivateFormat(3))
    digest = site.append_command(start, PLAN, previous_sha256=digest, expires_at=2**37)
    if is_resumed:
        site.append_command(schema.Resume(), previous_sha256=digest, expires_at=2**37)
    for elapsed_days in (0, day_count):
        site.advance_days(elapsed_days)
        site.append_entry(schema.PeriodEntry, site.sign_checkpoint())
    site.append_release("query-2")
    site.events += [site.read_final_log("gate", 1), site.read_final_log("mirror", 1)]
    report = check_site(site, tmp_path)
    assert {violation.kind for violation in report.violations} == expected_kinds, report.format_summary()


@pytest.mark.parametrize(
    ("named_size", "release_count", "expected_kinds"),
    [(6, 0, set()), (5, 0, {Kind.LOST, Kind.UNLOGGED}), (6, 1, {Kind.OVER_CAP, Kind.RENOISED})],
)
def test_successor_log_excuses_only_the_entries_that_it_names_and_starts_spent(
    site: SyntheticSite, tmp_path: Path, named_size: int, release_count: int, expected_kinds: set[Kind]
) -> None:
    start_successor_log(site, named_size)
    site.start_first_period()
    for _ in range(release_count):
        site.append_release("query-1", grid_value=5)
    site.events += [site.read_final_log("gate", 1), site.read_final_log("mirror", 1)]
    report = check_site(site, tmp_path)
    assert {violation.kind for violation in report.violations} == expected_kinds, report.format_summary()
