"""The chunked transfer, against an in-memory receiver in virtual time."""

import asyncio
import random

import pytest

from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.payload_file import ChunkBuffer, PayloadFile, count_chunks, describe_payload
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.transport.chunk_transfer import download_chunks, download_payload, upload_chunks
from egressgate.transport.transfer_window import TransferWindow
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation

PAYLOAD = random.Random(0).randbytes(4 * 2**20)
FILE = describe_payload(PAYLOAD)


class Receiver:
    """Requests and replies each take a random time, so they overtake each other."""

    def __init__(self, seed=0):
        self.buffer = ChunkBuffer(FILE)
        self.sent_bytes = 0
        self.reset_count = 0
        self.before_request = lambda: None
        self._random = random.Random(seed)

    async def send_range(self, chunks):
        data, reset_count = PAYLOAD[FILE.locate_chunks(chunks)], self.reset_count
        self.sent_bytes += len(data)
        self.before_request()
        await asyncio.sleep(self._random.random())
        if reset_count != self.reset_count:
            raise UnavailableError("connection reset")
        self.buffer.write_chunks(chunks.start, data)
        return await asyncio.sleep(self._random.random(), self.buffer.list_missing_chunks())


@pytest.mark.parametrize("seed", range(10))
def test_upload_sends_one_copy_and_its_timeout_follows_progress(seed):
    async def run():
        await upload_chunks(FILE, receiver.send_range, 2)
        return get_loop_seconds()

    receiver = Receiver(seed)
    assert run_simulation(run()) > 2
    assert (receiver.buffer.build_payload(), receiver.sent_bytes) == (PAYLOAD, len(PAYLOAD))


@pytest.mark.parametrize("seed", range(10))
def test_reset_at_90_percent_costs_at_most_a_quarter_of_a_copy(seed):
    def reset_connections():
        receiver.reset_count = int(receiver.sent_bytes / (0.9 * len(PAYLOAD)))

    receiver = Receiver(seed)
    receiver.before_request = reset_connections
    run_simulation(upload_chunks(FILE, receiver.send_range, 10))
    assert receiver.buffer.build_payload() == PAYLOAD
    assert len(PAYLOAD) < receiver.sent_bytes <= 1.25 * len(PAYLOAD)


def download_over_link(size_bytes, bytes_per_second, round_trip_seconds):
    """Return the total time, the longest request's time, and the most bytes in flight."""
    file = PayloadFile(
        size_bytes=size_bytes, chunk_digests=bytes(32 * count_chunks(size_bytes)), sha256=FILE.sha256
    )
    idle_time, sizes, samples = 0.0, {}, []

    async def copy_range(chunks):
        nonlocal idle_time
        sizes[chunks] = len(chunks) * CHUNK_SIZE_BYTES
        idle_time = max(idle_time, now := get_loop_seconds()) + sizes[chunks] / bytes_per_second
        samples.append((seconds := idle_time + round_trip_seconds - now, sum(sizes.values())))
        await asyncio.sleep(seconds)
        del sizes[chunks]

    async def run():
        await download_chunks(file, copy_range, 15)
        return get_loop_seconds()

    return run_simulation(run()), *map(max, zip(*samples, strict=True))


def test_window_grows_on_a_fast_distant_link_up_to_its_bound():
    seconds, _, window_bytes = download_over_link(128 * 2**20, 125e6, 0.25)
    assert seconds < 12 * 0.25 and window_bytes <= 16 * 2**20


def test_window_stays_small_where_more_requests_would_only_queue():
    _, _, window_bytes = download_over_link(128 * 2**20, 20e6, 0.001)
    assert window_bytes == 2**20


@pytest.mark.parametrize("bytes_per_second", [30e3, 125e3, 1e6])
def test_slow_link_is_kept_busy_with_short_requests(bytes_per_second):
    seconds, request_seconds, _ = download_over_link(32 * 2**20, bytes_per_second, 0.25)
    assert seconds < 1.1 * 32 * 2**20 / bytes_per_second and request_seconds < 10


def record_requests(chunk_count, latency_seconds, window=None):
    """Return the start time and the length of each range, on a link of unlimited rate."""
    requests = []

    async def copy_range(chunks):
        requests.append((get_loop_seconds(), len(chunks)))
        await asyncio.sleep(latency_seconds)

    file = describe_payload(bytes(chunk_count * CHUNK_SIZE_BYTES))
    run_simulation(download_chunks(file, copy_range, 15, window=window))
    return requests


def test_requests_are_spread_over_the_round_trip():
    start_times = [start_time for start_time, _ in record_requests(6, 0.2)]
    assert start_times == pytest.approx([0, 0, 0.2, 0.3, 0.4, 0.5], abs=0.005)


def test_short_transfer_needs_no_third_connection():
    start_times = [start_time for start_time, _ in record_requests(64, 0.01)]
    assert max(map(start_times.count, start_times)) == 2


def test_kept_window_starts_the_next_file_with_whole_ranges():
    record_requests(9, 0.01, window := TransferWindow())
    assert [length for _, length in record_requests(9, 0.01, window)] == [4, 4, 1]


def test_new_receiver_gets_the_chunks_that_it_lacks():
    def replace_receiver():
        if receiver.sent_bytes > len(PAYLOAD) / 2:
            receiver.buffer, receiver.before_request = ChunkBuffer(FILE), lambda: None

    receiver = Receiver()
    receiver.before_request = replace_receiver
    run_simulation(upload_chunks(FILE, receiver.send_range, 10))
    assert receiver.buffer.build_payload() == PAYLOAD
    assert receiver.sent_bytes <= 1.5 * len(PAYLOAD)


def test_upload_to_a_receiver_that_keeps_losing_chunks_ends():
    receiver = Receiver()
    receiver.before_request = lambda: setattr(receiver, "buffer", ChunkBuffer(FILE))
    with pytest.raises(UnavailableError, match="no chunk was transferred"):
        run_simulation(upload_chunks(FILE, receiver.send_range, 3))


def test_timeout_names_the_last_failure():
    async def refuse_request(_):
        raise UnavailableError("connection refused")

    with pytest.raises(UnavailableError, match="within 3 s: connection refused"):
        run_simulation(download_payload(FILE, refuse_request, 3))


def test_download_repeats_only_a_failed_range():
    requested_ranges = []

    async def fetch_range(chunks):
        requested_ranges.append(chunks)
        if len(requested_ranges) == 3:
            raise UnavailableError("connection reset")
        return await asyncio.sleep(1, PAYLOAD[FILE.locate_chunks(chunks)])

    assert run_simulation(download_payload(FILE, fetch_range, 3)) == PAYLOAD
    assert sum(map(len, requested_ranges)) == FILE.chunk_count + len(requested_ranges[2])


@pytest.mark.parametrize("alter_reply", [lambda data: b"", lambda data: data[::-1]], ids=["empty", "altered"])
def test_download_rejects_a_false_reply(alter_reply):
    async def fetch_range(chunks):
        return alter_reply(PAYLOAD[FILE.locate_chunks(chunks)])

    with pytest.raises(VerificationError, match="payload-digest"):
        run_simulation(download_payload(FILE, fetch_range, 3))
