"""The independent checker verifies what real processes log, send, journal and export in log format 3."""

import datetime
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.privacy.plan import Query
from tests.faults.scenario import GATE, SHARD, Scenario
from tests.history.bundle_reader import replay_bundle
from tests.history.checker import EVENT_DECODER
from tests.history.events import FileDeletion
from tests.history.journal_checks import JournalRecord, check_journals
from tests.history.log_reader import read_journals
from tests.history.recorder import read_lines_by_site
from tests.history.site_history import SiteHistory
from tests.history.violations import Kind, ViolationList
from tests.load.workload import CLIP_NORM, LOAD_PLAN
from tests.support.cluster import SITE, TODAY, wait_until

DIMENSION = 70_000  # One chunk in int8, and two in int16.
FIELDS = {"kind": "vector_sum", "column": "update", "clip_norm": CLIP_NORM}
FILE_QUERIES = (
    Query(name="daily", dimension=DIMENSION, encoding="int16", **FIELDS),
    Query(name="weekly", tensors={"weights": (DIMENSION,)}, cadence="week", **FIELDS),
)
SUNDAY = TODAY - datetime.timedelta(days=TODAY.isoweekday())


def test_checker_verifies_files_encodings_stops_losses_journals_and_bundles(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    scenario = create_scenario(
        site_count=1, plan=replace(LOAD_PLAN, queries=LOAD_PLAN.queries + FILE_QUERIES)
    )
    cluster = scenario.cluster
    (rows_file := tmp_path / "rows.jsonl").write_text(
        f'{{"contract_id": "c", "update": {[1] * DIMENSION}}}\n'
    )

    def release_query(name: str) -> dict:
        arguments, invoked_at = ("release", rows_file, "--window", SUNDAY, "--query", name), time.time()
        report = cluster.run_as("releaser", *arguments, expected_exit_code=None)
        scenario.recorder.record_release(invoked_at, report)
        return report["releases"][0]

    assert release_query("weekly")["status"] == "delivered"
    cluster.kill_nodes(*(names := cluster.list_members(GATE) + cluster.list_members(SHARD)))
    for path in [path for name in names for path in cluster.get_data_directory(name).glob("payloads*/*")]:
        path.unlink()
    cluster.restore_service()
    scenario.recorder.write_event(FileDeletion(SITE))
    wait_until(lambda: release_query("weekly")["status"] == "lost")
    cluster.run_as("owner", "policy", "pause")
    cluster.run_as("owner", "policy", "resume")
    assert len(release_query("daily")["values"]) == DIMENSION
    assert scenario.merge().exclusion_counts == {"payload-lost": 1}
    scenario.verify_history()

    events = map(EVENT_DECODER.decode, read_lines_by_site([scenario.recorder.path])[SITE])
    history = SiteHistory(events, 0, ViolationList(SITE, violations := []))
    records = msgspec.convert(read_journals(cluster.get_config("auditor")), list[JournalRecord])
    check_journals(history, records)
    cluster.run_as("auditor", "audit", "--export", bundle := tmp_path / "bundle", "--include-payloads")
    [log] = replay_bundle(bundle, history.trust.site_log, history.violations)
    assert (violations, log.releases) == ([], history.logs[0].releases)
    assert [len(release.payload) for release in log.releases[:2]] == [0, FILE_QUERIES[0].payload_size_bytes]
    assert any(entry.startswith(b'{"type":"stop"') for entry, _ in log.leaves)

    chunk_record = next(record for record in records if record.chunk_digests)
    for altered_records in (
        [record for record in records if record.sha256 != chunk_record.sha256],
        [*records, replace(chunk_record, chunk_digests=chunk_record.chunk_digests[::-1])],
    ):
        violations.clear()
        check_journals(history, altered_records)
        assert {violation.kind for violation in violations} == {Kind.UNLOGGED}
