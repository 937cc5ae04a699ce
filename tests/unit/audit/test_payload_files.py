"""Payload files in audits, reports, events and bundles."""

import asyncio
import csv
import json
import tracemalloc

import msgspec
import pytest

from egressgate.api.erasure import READ_ERASURE, ErasureReply
from egressgate.api.gate_files import READ_RELEASE_CHUNKS
from egressgate.api.payloads import Chunks
from egressgate.api.shard import DELIVER_CHUNKS, ChunkDelivery
from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.reports.csv_report import render_csv
from egressgate.audit.reports.html_report import render_html
from egressgate.audit.reports.payloads import PayloadPrefixes
from egressgate.audit.reports.report import ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.errors import NotFoundError
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from tests.support.audit_site import GATE_URLS, SHARD_URL, FakeSite, list_checks
from tests.support.site_log import PLAN_TOML, SHARD_KEY
from tests.unit.audit.test_events import read_events, write_events

DIMENSION = 40_000  # Three chunks.
TIMEOUT_SECONDS = 60


class FileSite(FakeSite):
    def __init__(self, directory, dimension=DIMENSION):
        super().__init__(directory)
        self.file_indexes, self._dimension = [], dimension
        self.log.activate_format().approve_plan(
            PLAN_TOML.replace(b"dimension = 4", b"dimension = %d" % dimension)
        )
        for url in GATE_URLS:
            self.routers[url].add_endpoint(READ_RELEASE_CHUNKS, self._read_chunks, None)
        self.routers[SHARD_URL].add_signed(READ_ERASURE, self._read_statement, "shard-0", SHARD_KEY)

    async def _read_statement(self, *_):
        return ErasureReply(statement=None)

    def log_night(self):
        self.log.time_seconds += SECONDS_PER_DAY
        self.log.append_leaf(self.log.build_release("tasks", self.today))
        self.file_indexes.append(index := len(self.log.leaves))
        values = list(range(index, index + self._dimension))
        self.log.append_leaf(self.log.build_release("update", self.today, values, as_file=True))
        self.publish_checkpoint()

    def get_file(self, index):
        return self.log.ledger.list_files(self.log.leaves[index])[0]

    def journal_chunks(self, index, chunks=None, **fields):
        """Journal the upload of `chunks` of one file, by default all."""
        file, notes = self.get_file(index), self.log.ledger.roster_notes
        chunks = range(file.chunk_count) if chunks is None else chunks
        for start in chunks[::MAX_RANGE_CHUNK_COUNT]:
            part = range(start, min(start + MAX_RANGE_CHUNK_COUNT, chunks.stop))
            data = self.log.files[file.sha256][file.locate_chunks(part)]
            request = ChunkDelivery(
                roster_notes=notes, generation=0, index=index, file_index=0, start=start, data=data
            )
            self.journal_request(
                SHARD_URL + DELIVER_CHUNKS.path,
                msgspec.msgpack.encode(request),
                epoch=len(notes) - 1,
                leaf_index=index,
                file_index=0,
                chunk_start=start,
                chunk_end=part.stop,
                chunk_digests=file.get_chunk_digests(part),
                **fields,
            )

    def run_nights(self, count=1):
        for _ in range(count):
            super().run_nights()
            self.journal_chunks(self.file_indexes[-1])
        return self

    def deliver_loss(self, index):
        self.log.append_loss(index)
        self.publish_checkpoint()
        self.deliver_log()

    def export_payloads(self, path):
        async def export_bundle(auditor):
            await auditor.run_audit(TIMEOUT_SECONDS)
            return await auditor.export_bundle_with_payloads(path, TIMEOUT_SECONDS)

        with self.open_auditor() as auditor:
            return asyncio.run(export_bundle(auditor))

    async def _read_chunks(self, message, _):
        if (payload := self.log.files.get((file := self.get_file(message.index)).sha256)) is None:
            raise NotFoundError("the payload is lost")
        return Chunks(data=payload[file.locate_chunks(range(message.start, message.end))])


@pytest.fixture
def site(tmp_path):
    return FileSite(tmp_path).run_nights(2)


def test_lost_payload_is_delivered_only_if_a_version_merged_it(site):
    site.merge_version()
    site.log_night()
    for index in (site.file_indexes[0], site.file_indexes[2], site.file_indexes[2] - 1):
        site.deliver_loss(index)  # The last one is inline, so its loss has no effect.
    site.log_night()
    report = site.run_audit()
    expected = [("delivered", "lost"), ("delivered", "stored"), ("lost", "lost"), ("no-receipt", None)]
    assert [(row.delivery, row.vendor_copy) for row in report.releases[1::2]] == expected
    assert [row.vendor_copy for row in report.releases[::2]] == ["stored"] * 3 + [None]
    assert report.releases[5].delivered_at is None
    assert list(csv.DictReader(render_csv(report).splitlines()))[5]["vendor_copy"] == "lost"
    text = format_report(report, ReleaseFilter(), True)
    assert "5 releases delivered" in text
    for output in (text, render_html(report, ReleaseFilter(), PayloadPrefixes())):
        assert "1 of them lost later" in output and "1 more with a lost payload" in output
        assert "payload lost later" in output and "payload lost, possibly sent" in output


def test_loss_is_an_event_and_no_delivery_counts_its_release(site, tmp_path):
    site.log_night()
    site.deliver_loss(index := site.file_indexes[-1])
    write_events(site, path := tmp_path / "events.jsonl")
    events = {event["type"]: event for event in read_events(path)}
    assert (events["payload-lost"]["release_index"], events["payload-lost"]["vendor_copy"]) == (index, "lost")
    assert (events["delivery"]["release_count"], events["delivery"]["lost_indexes"]) == (1, [index])


def test_audit_downloads_no_file(site):
    assert [row.is_payload_verified for row in site.run_audit().releases] == [True, False] * 2
    assert READ_RELEASE_CHUNKS.path not in {path for _, path in site.requests}


def test_bundle_states_which_files_it_includes(site, tmp_path):
    site.deliver_loss(site.file_indexes[0])
    report = site.export_payloads(path := tmp_path / "bundle")
    verified = verify_file(path, site.trust)
    assert (verified.ok, verified.payload_file_count, verified.checked_file_count) == (True, 2, 1)
    assert [row.is_payload_verified for row in verified.releases] == [True, False, True, True]
    assert verified.releases == report.releases


@pytest.mark.parametrize("is_corrupt", [True, False])
def test_bad_file_is_reported_and_later_files_are_still_checked(site, tmp_path, is_corrupt):
    payload = site.log.files.pop(digest := site.get_file(site.file_indexes[0]).sha256)
    if is_corrupt:
        site.log.files[digest] = payload[:-1] + b"\xff"
    for report in (site.export_payloads(path := tmp_path / "bundle"), verify_file(path, site.trust)):
        expected = (1, ["payload-digest"]) if is_corrupt else (75, [])
        assert (report.exit_code, list_checks(report.violations)) == expected
        assert [row.is_payload_verified for row in report.releases[1::2]] == [False, True]


def replace_fields(line, **fields):
    return json.dumps(json.loads(line) | fields).encode() + b"\n"


@pytest.mark.parametrize(
    ("alter_chunks", "check"),
    [
        (lambda lines: lines[:-1], "payload-digest"),
        (lambda lines: [*lines, lines[-1]], "payload-digest"),
        (lambda lines: [lines[1], lines[0], *lines[2:]], "payload-digest"),
        (lambda lines: [replace_fields(lines[0], data="AAAA"), *lines[1:]], "payload-digest"),
        (lambda lines: [replace_fields(lines[0], index=0), *lines], "payload-digest"),
        (lambda lines: [*lines, replace_fields(lines[0], generation=7)], "payload-digest"),
        (lambda lines: lines[3:] + lines[:3], "bundle-order"),
        (lambda lines: lines[3:], "bundle-sha256"),
    ],
)
def test_altered_file_invalidates_the_bundle(site, tmp_path, alter_chunks, check):
    site.export_payloads(path := tmp_path / "bundle")
    lines = path.read_bytes().splitlines(keepends=True)
    lines[-8:-2] = alter_chunks(lines[-8:-2])
    path.write_bytes(b"".join(lines))
    report = verify_file(path, site.trust)
    assert (report.is_file_invalid, list_checks(report.violations)) == (True, [check])


def test_verifier_never_holds_a_whole_file(tmp_path):
    site = FileSite(tmp_path, dimension=2**19).run_nights()
    site.export_payloads(path := tmp_path / "bundle")
    tracemalloc.start()
    try:
        assert verify_file(path, site.trust).checked_file_count == 1
        assert tracemalloc.get_traced_memory()[1] < 2 * 2**20
    finally:
        tracemalloc.stop()
