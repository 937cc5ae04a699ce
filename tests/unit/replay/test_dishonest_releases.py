"""A releaser or a gate on the simulated runtime departs from the plan, and a replay must expose it."""

import asyncio
import dataclasses
import datetime
import functools
import hashlib
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
import numpy as np
import pytest
from nacl.public import PrivateKey

from egressgate.api.gate import READ_LEAVES
from egressgate.api.gate_files import UPLOAD_TOTALS
from egressgate.api.log import LeavesRequest
from egressgate.api.replay import READ_REPLAY_RECORDS, RecordsRequest
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.gate import payload_builder
from egressgate.ledger.commands import SetReplayKey
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.payload_file import ChunkList
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.noise import bind_seed
from egressgate.privacy.plan import decode_plan
from egressgate.privacy.replay_record import decrypt_record
from egressgate.releaser import client
from egressgate.releaser.readings import TableReading
from egressgate.releaser.totals import compute_totals_in_thread
from egressgate.releaser.writer import OutcomeWriter
from egressgate.replay.site_inputs import SiteInputs
from egressgate.replay.tables import RecordedRelease, TableReplay
from tests.support.site_log import PLAN_TOML
from tests.unit.releaser.conftest import inline_threads  # noqa: F401
from tests.unit.releaser.site import ClientSite, run_scenario
from tests.unit.releaser.test_early_upload import SEND_TIME, run_scheduler, sleep_until
from tests.unit.releaser.test_send_times import WINDOW, no_idle_rechecks  # noqa: F401

pytestmark = pytest.mark.usefixtures("inline_threads", "no_idle_rechecks")

DIMENSION = 140_000  # Three noise blocks, and two chunks.
ADAPTER_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b'dimension = %d\nencoding = "int8"' % DIMENSION)
KEY = PrivateKey(bytes(range(32)))
ENABLE_REPLAY = SetReplayKey(public_key=bytes(KEY.public_key).hex())
QUERIES = ("tasks", "update")


def write_day(directory: Path, window: datetime.date = WINDOW, prefix: str = "c") -> None:
    """The first unit exceeds the clip norm of both queries."""
    writer = OutcomeWriter(directory, window)
    rows = [
        {"contract_id": f"{prefix}{index}", "update": np.full(DIMENSION, 0.002)} for index in (0, 0, 1, 2)
    ]
    writer.write_rows(rows)
    writer.mark_complete()


@dataclasses.dataclass
class LoggedDay:
    plan: bytes
    entries: list[ReleaseEntry]
    records: list[bytes]

    def replay_releases(self, directory: Path) -> dict[str, str]:
        records = [decrypt_record(data, KEY) for data in self.records]
        assert [hashlib.sha256(data).hexdigest() for data in self.records] == [
            entry.replay_sha256 for entry in self.entries
        ]
        [reading] = {msgspec.json.decode(record.reading, type=TableReading) for record in records}
        releases = [
            RecordedRelease(entry, decode_plan(self.plan).get_query(entry.query), record.seed)
            for entry, record in zip(self.entries, records, strict=True)
        ]
        replay = TableReplay("site-0000", WINDOW, self.plan, None, reading, SiteInputs(None, None, Path()))
        verdicts = asyncio.run(replay.replay_releases(releases, directory, None))
        return {entry.query: verdict.status for entry, verdict in zip(self.entries, verdicts, strict=True)}


async def fetch_logged_day(site: ClientSite) -> LoggedDay:
    ledger = await site.fetch_ledger()
    request = LeavesRequest(generation=0, start=0, end=ledger.size)
    leaves = (await site.call_gate("auditor", READ_LEAVES, request)).leaves
    entries = {
        index: entry
        for index, leaf in enumerate(leaves)
        if isinstance(entry := SiteLedger.decode_entry(leaf.entry), ReleaseEntry)
    }
    reply = await site.call_gate(
        "auditor", READ_REPLAY_RECORDS, RecordsRequest(generation=0, indexes=list(entries))
    )
    return LoggedDay(ledger.plan, list(entries.values()), reply.records)


def run_site(scenario: Callable[[ClientSite], Awaitable[None]]) -> LoggedDay:
    async def run_and_fetch(site: ClientSite) -> None:
        await scenario(site)
        days.append(await fetch_logged_day(site))

    days: list[LoggedDay] = []
    run_scenario(run_and_fetch, plan_toml=ADAPTER_PLAN_TOML, log_format=4)
    return days[0]


async def release_day(directory: Path, site: ClientSite) -> None:
    await site.submit_action(ENABLE_REPLAY)
    report = await site.create_client().release(directory, WINDOW)
    assert [release.status for release in report.releases] == ["delivered"] * 2


def hide_text(totals: np.ndarray) -> np.ndarray:
    """Each value carries one character, far above the noise."""
    return np.resize(np.frombuffer(b"The indemnity is capped. ", np.uint8), len(totals)).astype("<i8") << 44


def add_unclipped_unit(totals: np.ndarray) -> np.ndarray:
    """The first unit has two rows, so its count is 2, and its vector's norm is 1.5."""
    excess = 1 if len(totals) == 1 else 0.004 - DIMENSION**-0.5
    return totals + round(excess * GRID_BOUND)


def test_honest_release_is_identical_and_has_its_own_seed(tmp_path):
    write_day(tmp_path)
    day = run_site(functools.partial(release_day, tmp_path))
    assert day.replay_releases(tmp_path) == dict.fromkeys(QUERIES, "identical")
    assert len({decrypt_record(data, KEY).seed for data in day.records}) == 2


@pytest.mark.parametrize("query", QUERIES)
@pytest.mark.parametrize("alter_totals", [hide_text, add_unclipped_unit])
def test_altered_totals_are_different(tmp_path, monkeypatch, query, alter_totals):
    async def compute_altered_totals(*arguments, **options):
        totals = await compute_totals_in_thread(*arguments, **options)
        altered = alter_totals(np.frombuffer(totals.payloads[query], "<i8")).tobytes()
        return dataclasses.replace(totals, payloads={**totals.payloads, query: altered})

    write_day(tmp_path)
    monkeypatch.setattr(client, "compute_totals_in_thread", compute_altered_totals)
    statuses = run_site(functools.partial(release_day, tmp_path)).replay_releases(tmp_path)
    assert statuses == dict.fromkeys(QUERIES, "identical") | {query: "different"}


@pytest.mark.parametrize(
    "create_sampler",
    [
        lambda _seed: lambda *_: lambda _index, output: output.fill(0),
        lambda seed: lambda value_count, sigma: bind_seed(seed)(value_count, sigma // 2),
        lambda _seed: bind_seed(bytes(range(32))),
    ],
    ids=["omitted", "reduced", "known-seed"],
)
def test_other_noise_than_the_recorded_is_different(tmp_path, monkeypatch, create_sampler):
    write_day(tmp_path)
    monkeypatch.setattr(payload_builder, "bind_seed", create_sampler)
    # For some seeds, a single sample is the same under both sigmas. That release has the honest bytes.
    monkeypatch.setattr(payload_builder, "generate_seed", lambda: hashlib.sha256(b"seed").digest())
    statuses = run_site(functools.partial(release_day, tmp_path)).replay_releases(tmp_path)
    assert statuses == dict.fromkeys(QUERIES, "different")


def test_files_of_another_day_are_other_input_even_with_equal_totals(tmp_path):
    write_day(tmp_path / "days")
    write_day(tmp_path / "other", prefix="d")
    day = run_site(functools.partial(release_day, tmp_path / "other"))
    assert day.replay_releases(tmp_path / "days") == dict.fromkeys(QUERIES, "other-input")


def test_one_other_chunk_digest_is_different_although_the_whole_digest_matches(tmp_path):
    write_day(tmp_path)
    day = run_site(functools.partial(release_day, tmp_path))
    file = day.entries[1].file
    altered = ChunkList(size_bytes=file.size_bytes, chunk_digests=file.chunk_digests[:32] + bytes(32))
    day.entries[1] = msgspec.structs.replace(day.entries[1], file=altered)
    assert day.replay_releases(tmp_path) == {"tasks": "identical", "update": "different"}


@pytest.mark.parametrize(
    "enable_seconds", [0, 150, SEND_TIME - 10], ids=["first", "after-reading", "after-upload"]
)
def test_scheduled_day_is_identical_whenever_replay_was_enabled(tmp_path, monkeypatch, enable_seconds):
    async def run_schedule(site: ClientSite) -> None:
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, enable_seconds)
            await site.submit_action(ENABLE_REPLAY)
        # Noise that was drawn without a recorded seed is discarded.
        assert len(times[UPLOAD_TOTALS.path]) == (2 if enable_seconds > 190 else 1)

    monkeypatch.setattr("tests.unit.releaser.test_early_upload.write_day", write_day)
    assert run_site(run_schedule).replay_releases(tmp_path) == dict.fromkeys(QUERIES, "identical")


def test_record_is_for_the_key_that_replaced_another_after_the_early_upload(tmp_path, monkeypatch):
    async def run_schedule(site: ClientSite) -> None:
        await site.submit_action(SetReplayKey(public_key=bytes(PrivateKey(bytes(32)).public_key).hex()))
        async with run_scheduler(site, tmp_path) as times:
            await sleep_until(site, SEND_TIME - 10)
            await site.submit_action(ENABLE_REPLAY)
        assert len(times[UPLOAD_TOTALS.path]) == 1

    monkeypatch.setattr("tests.unit.releaser.test_early_upload.write_day", write_day)
    assert run_site(run_schedule).replay_releases(tmp_path) == dict.fromkeys(QUERIES, "identical")


def test_new_leader_serves_the_records_and_a_retry_keeps_them(tmp_path):
    async def release_and_fail_over(site: ClientSite) -> None:
        await release_day(tmp_path / "days", site)
        first_days.append(await fetch_logged_day(site))
        # A refilled leaf would commit without its file on a majority.
        assert [leaf.is_refilled for leaf in site.find_leader().program.log.store.files.leaves] == [False]
        site.find_leader().kill_process()
        report = await site.create_client().release(tmp_path / "other", WINDOW)
        assert all(release.duplicate for release in report.releases)

    first_days: list[LoggedDay] = []
    write_day(tmp_path / "days")
    write_day(tmp_path / "other", prefix="d")
    day = run_site(release_and_fail_over)
    assert [day] == first_days
    assert day.replay_releases(tmp_path / "days") == dict.fromkeys(QUERIES, "identical")


def test_only_the_auditor_reads_records_and_only_witnessed_ones(tmp_path):
    async def read_records(site: ClientSite) -> None:
        await release_day(tmp_path, site)
        request = RecordsRequest(generation=0, indexes=[size := (await site.fetch_ledger()).size - 1])
        for role in ("owner", "releaser", "accumulator", "gate"):
            with pytest.raises(AuthorizationError):
                await site.call_member(site.find_leader(), role, READ_REPLAY_RECORDS, request)
        for witness in site.witnesses:
            witness.kill_process()
        site.schedule = (await site.fetch_ledger()).get_schedule()
        await site.release_window(2, totals={"tasks": bytes(8)})
        assert (await site.fetch_ledger()).size == size + 2
        with pytest.raises(UnavailableError, match="no witnessed entry"):
            request = RecordsRequest(generation=0, indexes=[size + 1])
            await site.call_member(site.find_leader(), "auditor", READ_REPLAY_RECORDS, request)

    write_day(tmp_path)
    run_site(read_records)


def test_unusable_key_stops_releases_before_any_charge():
    async def release_totals(site: ClientSite) -> None:
        await site.submit_action(SetReplayKey(public_key="0" * 64))
        with pytest.raises(UnavailableError, match="not a usable X25519 key"):
            await site.release_window(totals={"tasks": bytes(8)})

    assert run_site(release_totals).entries == []
