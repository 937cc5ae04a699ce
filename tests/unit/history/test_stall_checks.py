"""A long wait is a violation exactly while every group that the call needs has a healthy quorum."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.history import events, schema
from tests.history.checker import check_history
from tests.history.formats import compute_digest, parse_note
from tests.history.recorder import Recorder
from tests.history.violations import Kind
from tests.unit.history.signing import LogBuilder
from tests.unit.history.synthetic_site import SyntheticSite

WAIT_SECONDS = 30
GATE, WITNESSES, MODEL_LOG = ["g0", "g1", "g2"], ["w0", "w1", "w2", "w3"], ["m0", "m1", "m2"]

# The nodes, the start and the end relative to the call's invocation, and whether they reboot.
Fault = tuple[list[str], float, float, bool]


def list_violation_kinds(site: SyntheticSite, directory: Path, max_stall_seconds: float = 5) -> list[Kind]:
    with Recorder(directory / "history.jsonl") as recorder:
        for event in site.events:
            recorder.write_event(event)
    report = check_history([recorder.path], process_count=1, max_stall_seconds=max_stall_seconds)
    return [violation.kind for violation in report.violations]


@pytest.mark.parametrize(
    ("faults", "is_stalled"),
    [
        ([], True),
        ([(["g0", "w0"], 0, 30, False), (["g0"], 0, 30, False)], True),
        ([(["g0"], 0, 30, False), (["g1"], 0, 30, False)], False),
        ([(["w0", "w1"], 0, 30, False)], False),
        ([(["w0", "w1"], 0, 20, False)], True),
        ([(["w0", "w1"], 6, 30, False)], True),
        ([(MODEL_LOG, 0, 30, False)], True),
        ([(["g0"], -9, -8, False), (["g1"], -8, 30, False)], True),
        ([(["g0"], -9, -8, True), (["g1"], -8, 30, False)], False),
        ([(["g0"], -9, -8, True), (["g1"], -1, 30, False)], True),
    ],
)
def test_release_stalls_only_with_healthy_quorums(
    tmp_path: Path, faults: list[Fault], is_stalled: bool
) -> None:
    site = SyntheticSite("site-0000", 0, LogBuilder("vendor.example/models", None).anchor)
    site.run_release(["query-0"])
    site.record_final_logs()
    call = site.find_event(events.ReleaseCall)
    call.completed_at = call.invoked_at + WAIT_SECONDS
    site.events.append(events.Dependencies(site.site, [GATE, WITNESSES], [MODEL_LOG]))
    for urls, start, end, is_reboot in faults:
        interval = call.invoked_at + start, call.invoked_at + end
        site.events.append(events.NodeFault(events.VENDOR, "kill", urls, *interval, is_reboot))
    assert list_violation_kinds(site, tmp_path) == [Kind.STALLED] * is_stalled


@pytest.mark.parametrize(("faulty_urls", "is_stalled"), [(["m0", "g0", "w0"], True), (["m0", "m1"], False)])
def test_audit_may_be_incomplete_only_during_an_outage(
    tmp_path: Path, faulty_urls: list[str], is_stalled: bool
) -> None:
    site = SyntheticSite("site-0000", 0, LogBuilder("vendor.example/models", None).anchor)
    site.record_audit(is_proven=False)
    site.record_final_logs()
    site.events.append(events.Dependencies(site.site, [GATE, WITNESSES], [MODEL_LOG]))
    site.events.append(events.NodeFault(events.VENDOR, "kill", faulty_urls, 0, WAIT_SECONDS))
    assert list_violation_kinds(site, tmp_path) == [Kind.STALLED] * is_stalled


@pytest.mark.parametrize(
    ("call_index", "epoch", "is_stalled"), [(0, 0, False), (0, 1, True), (3, 0, True), (3, 1, False)]
)
def test_outage_excuses_a_stall_only_while_the_site_uses_that_group(
    tmp_path: Path, call_index: int, epoch: int, is_stalled: bool
) -> None:
    site = SyntheticSite("site-0000", 0, LogBuilder("vendor.example/models", None).anchor)
    for index in range(4):
        if index == 2:
            previous_sha256 = compute_digest(parse_note(site.roster_note).text.encode())
            roster = replace(site.roster, epoch=1, previous_sha256=previous_sha256)
            site.append_entry(schema.RosterEntry, site.owner.sign_statement("roster", roster))
            site.append_entry(schema.HandoverEntry, site.sign_checkpoint())
        site.run_release([f"query-{index}"])
        site.clock_seconds += 2 * WAIT_SECONDS
    site.record_final_logs()
    call = site.find_event(events.ReleaseCall, call_index)
    call.completed_at = call.invoked_at + WAIT_SECONDS
    site.events.append(events.Dependencies(site.site, [GATE, WITNESSES], [MODEL_LOG], [[0, 1], [epoch]]))
    site.events.append(events.NodeFault(events.VENDOR, "kill", WITNESSES, call.invoked_at, call.completed_at))
    assert list_violation_kinds(site, tmp_path, WAIT_SECONDS / 2) == [Kind.STALLED] * is_stalled
