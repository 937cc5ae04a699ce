"""Erasure and retention on real processes, as the owner, the auditor and the independent checker see them."""

import datetime
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.privacy.plan import Query
from tests.faults.scenario import SHARD, Scenario
from tests.history.boundary_checks import check_exchanges
from tests.history.checker import EVENT_DECODER
from tests.history.events import Exchange, Withdrawal
from tests.history.journal_checks import JournalRecord, check_journals
from tests.history.log_reader import read_journals
from tests.history.recorder import read_lines_by_site
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind, ViolationList
from tests.integration.test_recovery import erase_gate
from tests.load.workload import CLIP_NORM, LOAD_PLAN
from tests.support.cluster import SITE, TODAY

DIMENSIONS = {"small": 4, "large": 3000}
QUERIES = tuple(
    Query(name=name, kind="vector_sum", column=name, dimension=dimension, clip_norm=CLIP_NORM)
    for name, dimension in DIMENSIONS.items()
)


def test_refill_of_an_emptied_shard_sends_no_erased_payload(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    scenario = create_scenario(site_count=1, plan=replace(LOAD_PLAN, queries=LOAD_PLAN.queries + QUERIES))
    cluster = scenario.cluster
    row = {"contract_id": "c"} | {name: [1] * dimension for name, dimension in DIMENSIONS.items()}
    (rows_file := tmp_path / "rows.jsonl").write_bytes(msgspec.json.encode(row) + b"\n")
    erased_window, kept_window = (TODAY - datetime.timedelta(age_days) for age_days in (16, 15))
    for window in (erased_window, kept_window):
        invoked_at, options = time.time(), ("--window", window, "--query", "small", "--query", "large")
        scenario.recorder.record_release(
            invoked_at, cluster.run_as("releaser", "release", rows_file, *options)
        )
    result = cluster.run_as(
        "owner", "policy", "erase", "--from", erased_window, "--to", erased_window, "--yes"
    )
    assert result["matched_count"] == 2 and result["statement"].startswith("egressgate/erasure/v1\n")
    scenario.recorder.write_event(
        Withdrawal(SITE, erased_window, erased_window, time.time(), is_erasure=True)
    )

    cluster.replace_disks("empty", *cluster.list_members(SHARD))
    cluster.restore_service()
    cluster.run_as("owner", "policy", "set-retention", "--days", 400, "--yes")
    scenario.wait_for_delivery()
    report = cluster.run_as("auditor", "audit")
    assert [row["vendor_copy"] for row in report["releases"]] == ["erased"] * 2 + ["stored"] * 2
    assert cluster.run_as("auditor", "audit", "--check-payloads")["checked_file_count"] == 2
    assert scenario.merge().exclusion_counts == {"withdrawn": 2}
    scenario.verify_history()

    events = list(map(EVENT_DECODER.decode, read_lines_by_site([scenario.recorder.path])[SITE]))
    records = msgspec.convert(read_journals(cluster.get_config("auditor")), list[JournalRecord])
    check_journals(SiteHistory(events, 0, ViolationList(SITE, violations := [])), records)
    assert violations == [] and any(record.omitted_payloads for record in records)
    for path in (
        "/v1/deliver",
        "/v1/deliver-chunks",
    ):  # The checker detects a repeat of the first deliveries.
        repeats = [
            replace(event, invoked_at=time.time(), completed_at=time.time())
            for event in events
            if isinstance(event, Exchange) and event.path == path
        ]
        check_exchanges(SiteHistory(events + repeats, 0, ViolationList(SITE, violations := [])))
        assert {violation.kind for violation in violations} == {Kind.UNAUTHORISED}


def test_history_of_a_gate_that_is_refilled_without_erased_payloads_passes(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    scenario = create_scenario(site_count=1, plan=replace(LOAD_PLAN, queries=LOAD_PLAN.queries + QUERIES))
    cluster, window = scenario.cluster, TODAY - datetime.timedelta(16)
    (rows_file := tmp_path / "rows.jsonl").write_text('{"contract_id": "c", "small": [1, 1, 1, 1]}\n')
    release = ("releaser", "release", rows_file, "--window", window, "--query", "small")
    scenario.recorder.record_release(time.time(), cluster.run_as(*release))
    cluster.run_as("owner", "policy", "erase", "--from", window, "--to", window, "--yes")
    scenario.wait_for_delivery()
    erase_gate(cluster)
    cluster.run_as("owner", "gate", "recover")
    scenario.recorder.record_release(time.time(), cluster.run_as(*release, expected_exit_code=None))
    scenario.verify_history()
