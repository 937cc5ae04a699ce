"""Repeated requests share a record of the send journal, which never understates them."""

import asyncio
import hashlib
import mmap
import random

import pytest

from egressgate.api.gate import READ_JOURNAL, JournalRequest, SendRecord
from egressgate.api.shard import DELIVER
from egressgate.errors import UnavailableError
from egressgate.signedlog.send_journal import JOURNAL_FILE_NAME, MAX_RECORD_AGE_SECONDS, SendJournal
from egressgate.tlog.note import parse_note
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.interfaces import Request
from tests.simulation.runtime.disk import Drive, StoredFile
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.unit.gate.site import SimulatedSite, simulate_site


@pytest.mark.parametrize("seed", range(5))
def test_each_request_is_covered_by_an_earlier_record_through_restarts_and_clock_jumps(seed: int) -> None:
    generator = random.Random(seed)
    drive, time_seconds, offset = Drive(generator), 10**9, 0
    journal = SendJournal(drive.attach_disk(), generator)
    allowances: dict[tuple[str, bytes], tuple[int, int]] = {}  # The newest record's time and remaining count.
    request_count = 5000
    for _ in range(request_count):
        if generator.random() < 0.001:
            journal = SendJournal(drive.attach_disk(), generator)
        time_seconds += generator.choices([0, 10, 5000, -5000], [500, 500, 1, 1])[0]
        url, digest = (
            generator.choice("ab"),
            generator.randbytes(32) if generator.random() < 0.05 else b"same",
        )
        journal.record_request(SendRecord(journal.next_sequence, time_seconds, url, 1, digest, 0))
        page = journal.read_page(offset)
        offset = page.next_offset
        allowances |= {(each.url, each.sha256): (each.time, each.max_send_count) for each in page.records}
        record_time, remaining_count = allowances[url, digest]
        assert remaining_count >= 1 and 0 <= time_seconds - record_time < MAX_RECORD_AGE_SECONDS
        allowances[url, digest] = (record_time, remaining_count - 1)
    records = journal.read_page(0).records
    assert [record.sequence for record in records] == list(range(len(records)))
    assert len(records) < request_count / 5
    assert sum(record.max_send_count for record in records) < 2 * request_count


def test_failed_write_stops_the_replica_and_loses_no_later_record() -> None:
    generator = random.Random(0)
    drive = Drive(generator)
    journal = SendJournal(drive.attach_disk(), generator)
    for drive.is_full in (True, False):
        with pytest.raises(UnavailableError, match="send journal"):
            journal.record_request(SendRecord(journal.next_sequence, 0, "url", 1, b"digest", 0))
    with pytest.raises(OSError, match="full disk"):
        asyncio.run(journal.wait_for_failure())
    journal = SendJournal(drive.attach_disk(), generator)
    journal.record_request(SendRecord(journal.next_sequence, 0, "url", 1, b"digest", 0))
    assert [record.sequence for record in journal.read_page(0).records] == [0]


def create_filled_journal(record_count: int) -> tuple[Drive, SendJournal]:
    drive = Drive(random.Random(0))
    journal = SendJournal(drive.attach_disk(), random.Random(0))
    for sequence in range(record_count):
        journal.record_request(SendRecord(sequence, 0, f"{sequence:0200}", 1, b"digest", 0))
    return drive, journal


@pytest.mark.parametrize("page_index", [0, 1])
def test_records_of_a_briefly_unreadable_page_are_not_skipped(page_index: int) -> None:
    drive, journal = create_filled_journal(1000)
    expected, offsets = journal.read_page(0), drive.files[JOURNAL_FILE_NAME].unreadable_offsets
    offsets.add(page_index * mmap.PAGESIZE)
    journal = SendJournal(drive.attach_disk(), random.Random(0))
    with pytest.raises(UnavailableError, match="cannot read send-journal"):
        journal.read_page(0)
    offsets.clear()
    assert journal.read_page(0) == expected


def test_unreadable_page_before_the_last_record_causes_no_new_gap() -> None:
    drive, _ = create_filled_journal(100)
    drive.files[JOURNAL_FILE_NAME].unreadable_offsets.add(mmap.PAGESIZE)
    assert SendJournal(drive.attach_disk(), random.Random(0)).next_sequence == 100


@pytest.mark.parametrize("is_last_page_zeroed", [True, False])
def test_copy_with_a_zeroed_last_page_reuses_no_sequence_number(is_last_page_zeroed: bool) -> None:
    drive, _ = create_filled_journal(100)
    stored = drive.files[JOURNAL_FILE_NAME]
    offset = len(stored.content) - len(stored.content) % mmap.PAGESIZE * is_last_page_zeroed
    stored.write(offset, bytes(mmap.PAGESIZE - offset % mmap.PAGESIZE))  # `dd conv=sync` pads every copy.
    for _ in range(2):
        next_sequence = SendJournal(drive.attach_disk(), random.Random(0)).next_sequence
        assert next_sequence > 100 if is_last_page_zeroed else next_sequence == 100


def test_offset_inside_a_record_is_answered_like_one_beyond_the_end() -> None:
    generator = random.Random(0)
    journal = SendJournal(Drive(generator).attach_disk(), generator)
    journal.record_request(SendRecord(0, 0, "url", 1, b"first", 0))
    offset = journal.read_page(0).next_offset
    journal.record_request(SendRecord(1, 0, "url", 1, b"second", 0))
    assert len(journal.read_page(offset).records) == 1
    assert journal.read_page(offset - 1).next_offset == journal.read_page(offset + 1).next_offset == 0


@simulate_site()
async def test_journal_has_the_roster_and_each_signed_tree_once(site: SimulatedSite) -> None:
    await site.release_window()
    chain = (await site.fetch_ledger()).chain
    page = await site.call_member(site.find_leader(), "auditor", READ_JOURNAL, JournalRequest(offset=0))
    assert [(each.sequence, each.roster_note) for each in page.records if each.roster_note] == [
        (0, chain.notes[0])
    ]
    roots = [each.root for each in page.records if each.url.endswith("/add-checkpoint")]
    notes = [parse_note(each.signed_tree) for each in page.records if each.signed_tree]
    assert len(roots) > len(notes) > 1
    assert [chain.roster.verify_replica_signatures(note).root for note in notes] == list(dict.fromkeys(roots))


def test_concurrent_requests_share_a_sync_that_began_after_their_records() -> None:
    async def sync_records() -> None:
        drive = Drive(generator := random.Random(0))
        journal = SendJournal(drive.attach_disk(), generator)
        drive.wait_for_sync = lambda: asyncio.sleep(10)

        async def record_request(delay_seconds: int) -> int:
            await asyncio.sleep(delay_seconds)
            journal.record_request(SendRecord(journal.next_sequence, 0, "url", 1, bytes([delay_seconds]), 0))
            await journal.sync_records()
            return round(get_loop_seconds() - start_seconds)

        start_seconds = get_loop_seconds()
        assert await asyncio.gather(*map(record_request, (0, 1, 2, 3, 11))) == [10, 20, 20, 20, 30]

    run_simulation(sync_records())


def read_durable_records(drive: Drive) -> list[SendRecord]:
    """Return the records that remain if a power loss discards every unsynced write."""
    copy = Drive(random.Random(0))
    copy.files[JOURNAL_FILE_NAME] = StoredFile(drive.files[JOURNAL_FILE_NAME].durable.copy())
    return SendJournal(copy.attach_disk(), random.Random(0)).read_page(0).records


@simulate_site()
async def test_each_record_is_durable_before_its_request_is_sent(site: SimulatedSite) -> None:
    drives, results = {host.name: host.drive for host in site.gates}, set()

    def observe_request(source: str, destination: str, request: Request) -> None:
        if source in drives and destination not in drives:
            expected = (
                f"https://{destination}{request.path}",
                hashlib.sha256(inflate_body(request)).digest(),
            )
            records = read_durable_records(drives[source])
            results.add((request.path, expected in [(record.url, record.sha256) for record in records]))

    site.world.network.request_observers.append(observe_request)
    await site.release_window()
    assert results >= {(DELIVER.path, True), ("/add-checkpoint", True)}
    assert all(is_durable for _, is_durable in results)


@simulate_site()
async def test_repeat_at_another_address_is_journalled(site: SimulatedSite) -> None:
    leader, requests = site.find_leader(), list[Request]()
    site.world.network.request_observers.append(lambda _source, _target, request: requests.append(request))
    await site.release_window()
    delivery = next(request for request in requests if request.path == DELIVER.path)

    def count_covered_sends() -> int:
        digest = hashlib.sha256(inflate_body(delivery)).digest()
        records = read_durable_records(leader.drive)
        return sum(record.max_send_count for record in records if record.sha256 == digest)

    assert count_covered_sends() == 1
    await leader.process.create_task(delivery.record_repeat())
    assert count_covered_sends() >= 2


@simulate_site()
async def test_journal_is_durable_before_an_auditor_reads_it(site: SimulatedSite) -> None:
    await site.release_window()
    for host in site.gates:
        page = await site.call_member(host, "auditor", READ_JOURNAL, JournalRequest(offset=0))
        assert len(host.drive.files[JOURNAL_FILE_NAME].durable) >= page.next_offset > 0


def test_long_roster_branch_precedes_its_request_in_several_records() -> None:
    drive, notes = Drive(generator := random.Random(0)), tuple(f"{epoch:02000}" for epoch in range(100))
    journal = SendJournal(drive.attach_disk(), generator)
    journal.record_request(SendRecord(0, 0, "url", 1, b"", 0, roster_note="last", earlier_roster_notes=notes))
    records = journal.read_page(0).records
    assert tuple(note for each in records for note in each.earlier_roster_notes) == notes
    assert [(each.sequence, each.max_send_count) for each in records] == list(enumerate([0] * 6 + [1]))
    assert SendJournal(drive.attach_disk(), generator).next_sequence == len(records)
