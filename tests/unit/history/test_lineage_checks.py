"""Each lineage check rejects a history that was doctored to break it, and accepts the original."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from tests.history import events, schema
from tests.history.checker import Report, check_history
from tests.history.formats import MerkleTree, compute_digest
from tests.history.recorder import Recorder
from tests.history.violations import Kind
from tests.unit.history.signing import LogBuilder
from tests.unit.history.synthetic_site import SyntheticSite

USAGE_SIZE = 256


class SyntheticFleet:
    """Two sites. Version 1 used indexes 4 and 5 of each, and index 6 of the first is delivered."""

    def __init__(self) -> None:
        self.model_log = LogBuilder("vendor.example/models", None)
        self.sites = [SyntheticSite(f"site-{slot}", slot, self.model_log.anchor) for slot in range(2)]
        self.site = self.sites[0]
        self.items = [[events.LineageItem(self.model_log.leaves[0][0], None, None, [])] for _ in self.sites]
        self.merges: list[events.MergeCall] = []
        for site in self.sites:
            site.run_release(["query-0", "query-1"])
        self.merge(0, 6, release_count=4)
        self.site.run_release(["query-2"])

    def merge(self, start: int, end: int, release_count: int = 1, label: str = "", **reasons: int) -> None:
        """Use `start` to `end` of the first site, and whatever is new at the second."""
        version = len(self.model_log.leaves)
        exclusions = [schema.Exclusion(index, reason) for reason, index in reasons.items()]
        records = [b""] * USAGE_SIZE
        for slot, bounds in enumerate([(start, end), (0 if version == 1 else 6, 6)]):
            root = self.sites[slot].build_tree().compute_root(bounds[1]).hex()
            ranges = [schema.UsageRange(*bounds, root, [] if slot else exclusions)]
            record = schema.UsageRecord(1, "0" * 64, version, slot, self.sites[slot].origin, ranges)
            records[slot] = msgspec.json.encode(record)
        tree, label, digest = MerkleTree(records), label or f"week-{version}", "1" * 64
        fields = (
            label,
            "merge",
            version - 1,
            {},
            digest,
            digest,
            USAGE_SIZE,
            tree.compute_root(USAGE_SIZE).hex(),
        )
        manifest = msgspec.json.encode(schema.Manifest(1, version, *fields))
        self.model_log.append_entry(schema.VersionEntry, version, compute_digest(manifest), payload=b"model")
        for slot, items in enumerate(self.items):
            proof = [tree.compute_root(2 - slot, 1 - slot)]
            proof += [tree.compute_root(2 << level, 1 << level) for level in range(1, 8)]
            items.append(events.LineageItem(self.model_log.leaves[-1][0], manifest, records[slot], proof))
        call = events.MergeCall("", *self.site.take_interval(), True, version, label, release_count, digest)
        self.merges.append(call)

    def record_lineage(self, slot: int) -> None:
        site = self.sites[slot]
        site.events.append(
            events.FinalLineage(site.site, self.model_log.sign_checkpoint(), self.items[slot][:])
        )

    def check(self, directory: Path) -> Report:
        with Recorder(directory / "history.jsonl") as recorder:
            for slot, site in enumerate(self.sites):
                site.record_final_logs()
                if not any(isinstance(event, events.FinalLineage) for event in site.events):
                    self.record_lineage(slot)
            for event in [*self.merges, *(event for site in self.sites for event in site.events)]:
                recorder.write_event(event)
        return check_history([recorder.path], process_count=1)


def move_cursor_back(fleet: SyntheticFleet) -> None:
    fleet.merge(5, 7, release_count=2)


def skip_release(fleet: SyntheticFleet) -> None:
    fleet.merge(7, 7, release_count=0)


def merge_label_twice(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 7, label="week-1")


def merge_unlogged_release(fleet: SyntheticFleet) -> None:
    fleet.site.append_release("query-3")
    fleet.merge(6, 8, release_count=2)
    fleet.site.leaves.pop()


def merge_before_request(fleet: SyntheticFleet) -> None:
    row = fleet.site.append_release("query-3")
    fleet.merge(6, 8, release_count=2)
    fleet.site.record_result([row])


def miss_delivered_release(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 6, release_count=0)


def use_unlisted_release(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 7, release_count=2)


def exclude_foreign_index(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 7, stale=5)


def use_withdrawn_release(fleet: SyntheticFleet) -> None:
    fleet.site.append_command(schema.Withdraw(fleet.site.window, fleet.site.window, None))
    fleet.merge(6, 8)


def lose_version(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 7)
    for leaves in [fleet.model_log.leaves, *fleet.items]:
        leaves.pop()


def show_private_version(fleet: SyntheticFleet) -> None:
    fleet.merge(6, 7, label="private")
    fleet.record_lineage(0)
    for leaves in [fleet.model_log.leaves, fleet.merges, *fleet.items]:
        leaves.pop()
    fleet.merge(6, 7)


def alter_record(fleet: SyntheticFleet) -> None:
    item = fleet.items[0][1]
    item.record = item.record.replace(b'"start":0', b'"start":5')


def alter_manifest(fleet: SyntheticFleet) -> None:
    item = fleet.items[0][1]
    item.manifest = item.manifest.replace(b"week-1", b"week-9")


def serve_unwitnessed_model_log(fleet: SyntheticFleet) -> None:
    fleet.model_log.witnesses = fleet.model_log.witnesses[:2]


def report_wrong_version(fleet: SyntheticFleet) -> None:
    fleet.site.record_audit()
    fleet.site.find_event(events.AuditCall).changed_releases[-1].model_version = 1


def report_merged_release_as_unmerged(fleet: SyntheticFleet) -> None:
    fleet.site.record_audit()
    call = fleet.site.find_event(events.AuditCall)
    call.version_count, call.changed_releases[0].usage = 1, "not-merged"


def prove_audit_without_a_version(fleet: SyntheticFleet) -> None:
    fleet.site.record_audit()
    fleet.site.find_event(events.AuditCall).version_count = 0


@pytest.mark.parametrize(
    ("doctor", "kind", "detail"),
    [
        (move_cursor_back, Kind.DOUBLE_MERGED, "goes back before index 6"),
        (merge_label_twice, Kind.DOUBLE_MERGED, "names 2 versions"),
        (skip_release, Kind.WRONG_LINEAGE, "skips the entries"),
        (merge_unlogged_release, Kind.WRONG_LINEAGE, "never had"),
        (merge_before_request, Kind.WRONG_LINEAGE, "before it was requested"),
        (use_unlisted_release, Kind.WRONG_LINEAGE, "records list 1"),
        (exclude_foreign_index, Kind.WRONG_LINEAGE, "not its own"),
        (use_withdrawn_release, Kind.WRONG_LINEAGE, "misstates a withdrawal"),
        (alter_record, Kind.WRONG_LINEAGE, "is not at slot 0"),
        (alter_manifest, Kind.WRONG_LINEAGE, "is not version 1"),
        (serve_unwitnessed_model_log, Kind.WRONG_LINEAGE, "witnessed checkpoint"),
        (report_wrong_version, Kind.WRONG_LINEAGE, "an audit puts"),
        (report_merged_release_as_unmerged, Kind.WRONG_LINEAGE, "which merged it"),
        (prove_audit_without_a_version, Kind.ROLLBACK, "a proven audit missed version"),
        (miss_delivered_release, Kind.ROLLBACK, "version 2 missed"),
        (lose_version, Kind.LOST, "the model log has None"),
        (show_private_version, Kind.FORK, "different model logs"),
    ],
)
def test_doctored_lineage_is_rejected(
    tmp_path: Path, doctor: Callable[[SyntheticFleet], None], kind: Kind, detail: str
) -> None:
    fleet = SyntheticFleet()
    doctor(fleet)
    report = fleet.check(tmp_path)
    assert any(v.kind is kind and detail in v.detail for v in report.violations), report.format_summary()


def test_exclusion_for_a_loss_that_is_not_logged_fails(tmp_path: Path) -> None:
    fleet = SyntheticFleet()
    fleet.merge(6, 7, release_count=0, **{"payload-lost": 6})
    [violation] = fleet.check(tmp_path).violations
    assert violation.kind == Kind.WRONG_LINEAGE and "misstates a loss" in violation.detail


def test_valid_lineage_with_a_withdrawal_passes(tmp_path: Path) -> None:
    fleet = SyntheticFleet()
    fleet.site.append_command(schema.Withdraw(fleet.site.window, fleet.site.window, None))
    fleet.site.run_release(["query-3"])
    fleet.merge(6, 9, withdrawn=6)
    assert fleet.check(tmp_path).violations == []


@pytest.mark.parametrize(
    ("flaw", "expected_kinds"),
    [
        (None, set()),
        ("unlogged", {Kind.LOST}),
        ("released", {Kind.UNAUTHORISED}),
        ("merged", {Kind.WRONG_LINEAGE}),
    ],
)
def test_acknowledged_withdrawal_must_take_effect(
    tmp_path: Path, flaw: str | None, expected_kinds: set[Kind]
) -> None:
    fleet = SyntheticFleet()
    site = fleet.site
    if flaw != "unlogged":
        site.append_command(schema.Withdraw(site.window, site.window, None))
    site.events.append(events.Withdrawal(site.site, site.window, site.window, site.take_interval()[1]))
    if flaw == "released":
        site.run_release(["query-3"])
    if flaw == "merged":
        fleet.merge(6, 7)
    assert {violation.kind for violation in fleet.check(tmp_path).violations} == expected_kinds


@pytest.mark.parametrize(("count", "expected_kinds"), [(2674, []), (500, [Kind.WRONG_REPORT])])
def test_scheduled_day_must_have_its_count(tmp_path: Path, count: int, expected_kinds: list[Kind]) -> None:
    fleet = SyntheticFleet()
    site = fleet.site
    site.events.append(
        events.ScheduledDay(site.site, str(site.window), ["query-0"], 0, 0, {"query-0": count})
    )
    assert [violation.kind for violation in fleet.check(tmp_path).violations] == expected_kinds


def test_checker_imports_nothing_from_the_product() -> None:
    modules = "tests.history.checker, tests.history.proxy, tests.history.log_reader"
    script = f"import sys, {modules}; sys.exit('egressgate' in sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True, cwd=Path(__file__).parents[3])
