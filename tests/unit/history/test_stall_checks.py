"""A long wait is a violation exactly while every group that the call needs has a healthy quorum."""

from pathlib import Path

import pytest

from tests.history import events
from tests.history.checker import check_history
from tests.history.recorder import Recorder
from tests.history.violations import Kind
from tests.unit.history.signing import LogBuilder
from tests.unit.history.synthetic_site import SyntheticSite

WAIT_SECONDS = 30
GATE, WITNESSES, MODEL_LOG = ["g0", "g1", "g2"], ["w0", "w1", "w2", "w3"], ["m0", "m1", "m2"]

# The nodes, the start and the end relative to the call's invocation, and whether they reboot.
Fault = tuple[list[str], float, float, bool]


def list_violation_kinds(site: SyntheticSite, directory: Path) -> list[Kind]:
    with Recorder(directory / "history.jsonl") as recorder:
        for event in site.events:
            recorder.write_event(event)
    report = check_history([recorder.path], process_count=1, max_stall_seconds=5)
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
