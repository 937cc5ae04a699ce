"""A gate's upload of several files to three replicas, over a model of their links, in virtual time."""

import asyncio
import collections
import math

import pytest

from egressgate.errors import UnavailableError
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_DELIVERY_CHUNK_COUNT
from egressgate.transport.chunk_transfer import FileUpload, deliver_files
from egressgate.transport.interfaces import RequestMonitor, RequestProgress
from egressgate.transport.replica_race import ReplicaRace
from egressgate.transport.throttling import RequestTooLargeError
from egressgate.transport.timing import MIN_BYTES_PER_SECOND
from egressgate.transport.transfer_window import PROXY_RANGE_LENGTH, DeliveryPath
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation

URLS = ("a", "b", "c")
ADAPTER_CHUNK_COUNT = 9
LLM_CHUNK_COUNT = 320
BYTES_PER_MBIT = 125_000
STEP_SECONDS = 0.005


class Shard:
    """Requests share the uplink, and their replica's link, equally. Every replica knows every chunk."""

    def __init__(self, mbit=1000, round_trip_seconds=0.02):
        self.mbit, self.round_trip_seconds = mbit, round_trip_seconds
        self.replica_mbits = dict.fromkeys(URLS, math.inf)
        self.queue_seconds = 0.0  # Before a body is read. Heartbeats cover it.
        self.max_range_length = MAX_DELIVERY_CHUNK_COUNT
        self.check_request = lambda file_index, chunks: None
        self.is_url_suspect = lambda url: False
        self.path = DeliveryPath(round_trip_seconds)
        self.requests = []  # The URL, the file's index and the chunks of each.
        self.missing = []  # By file.
        self.sent_bytes = self.max_request_seconds = self.max_window_chunk_count = 0
        self._window_chunk_count = 0
        self._transfer_counts = collections.Counter()

    def upload_files(self, *chunk_counts):
        """Return the time of the upload."""

        def create_upload(file_index, chunk_count):
            return FileUpload(chunk_count, lambda chunks, route: self._send_range(file_index, chunks, route))

        async def run():
            uploads = [create_upload(*each) for each in enumerate(chunk_counts)]
            await deliver_files(uploads, URLS, self.path, is_url_suspect=self.is_url_suspect)
            return get_loop_seconds()

        self.requests, self.sent_bytes, self.max_request_seconds = [], 0, 0
        self.missing = [set(range(chunk_count)) for chunk_count in chunk_counts]
        seconds = run_simulation(run())
        assert not any(self.missing)
        return seconds

    def count_sent_chunks(self):
        return round(self.sent_bytes / CHUNK_SIZE_BYTES)

    async def _send_range(self, file_index, chunks, route):
        self.requests.append((route.url, file_index, chunks))
        start_time = get_loop_seconds()
        self._window_chunk_count += len(chunks)
        self.max_window_chunk_count = max(self.max_window_chunk_count, self._window_chunk_count)
        try:
            await asyncio.sleep(self.round_trip_seconds / 2)
            if len(chunks) > self.max_range_length:
                raise RequestTooLargeError("HTTP 413")
            self.check_request(file_index, chunks)
            await self._transfer_body(route, len(chunks) * CHUNK_SIZE_BYTES)
            self.missing[file_index].difference_update(chunks)
            return await asyncio.sleep(self.round_trip_seconds / 2, sorted(self.missing[file_index]))
        finally:
            self._window_chunk_count -= len(chunks)
            self.max_request_seconds = max(self.max_request_seconds, get_loop_seconds() - start_time)

    async def _transfer_body(self, route, size_bytes):
        send_time, moved_bytes, counts = get_loop_seconds(), 0, self._transfer_counts
        route.monitor.read_progress = lambda: RequestProgress(
            send_time,
            min(get_loop_seconds() - send_time, moved_bytes / MIN_BYTES_PER_SECOND),
            is_acknowledged=False,
            heartbeat_seconds=self.queue_seconds,
        )
        await asyncio.sleep(self.queue_seconds)
        counts[route.url] += 1
        try:
            while moved_bytes < size_bytes:
                mbit = self._compute_share_mbit(route.url)
                step_bytes = min(mbit * BYTES_PER_MBIT * STEP_SECONDS, size_bytes - moved_bytes)
                await asyncio.sleep(STEP_SECONDS)
                moved_bytes += step_bytes
                self.sent_bytes += step_bytes
        finally:
            counts[route.url] -= 1

    def _compute_share_mbit(self, url):
        """Return the max-min fair rate of one request to `url`."""
        counts, free_mbit, shares = +self._transfer_counts, self.mbit, {}
        for each in sorted(counts, key=lambda each: self.replica_mbits[each] / counts[each]):
            shares[each] = min(free_mbit / counts.total(), self.replica_mbits[each] / counts[each])
            free_mbit -= shares[each] * counts.pop(each)
        return shares[url]


def compute_link_seconds(chunk_count, mbit):
    return chunk_count * CHUNK_SIZE_BYTES / (mbit * BYTES_PER_MBIT)


@pytest.mark.parametrize("mbit", [4, 1000])
def test_adapter_takes_one_request(mbit):
    (shard := Shard(mbit, 0.25)).upload_files(ADAPTER_CHUNK_COUNT)
    assert shard.requests == [("a", 0, range(ADAPTER_CHUNK_COUNT))]


@pytest.mark.parametrize("round_trip_seconds", [0.02, 0.25])
@pytest.mark.parametrize("mbit", [4, 20, 100])
def test_large_file_fills_the_link_with_one_copy_in_requests_of_a_few_seconds(mbit, round_trip_seconds):
    seconds = (shard := Shard(mbit, round_trip_seconds)).upload_files(LLM_CHUNK_COUNT)
    assert seconds < 1.1 * compute_link_seconds(LLM_CHUNK_COUNT, mbit) + 4 * round_trip_seconds
    assert shard.count_sent_chunks() == LLM_CHUNK_COUNT and shard.max_request_seconds < 6


def test_requests_and_their_total_are_bounded_on_a_fast_distant_link():
    (shard := Shard(1000, 0.25)).upload_files(4 * LLM_CHUNK_COUNT)
    assert max(len(chunks) for *_, chunks in shard.requests) == MAX_DELIVERY_CHUNK_COUNT
    assert shard.max_window_chunk_count * CHUNK_SIZE_BYTES <= 32 * 2**20


def test_file_of_16_mib_takes_at_most_twelve_requests():
    (shard := Shard()).upload_files(128)
    assert len(shard.requests) <= 12


def test_backlog_of_small_files_takes_fewer_round_trips_than_files():
    assert Shard(1000, 0.25).upload_files(*[ADAPTER_CHUNK_COUNT] * 40) < 15 * 0.25


@pytest.mark.parametrize("chunk_count", [ADAPTER_CHUNK_COUNT, LLM_CHUNK_COUNT])
@pytest.mark.parametrize("mbit", [0, 1])
def test_upload_leaves_a_hung_or_slow_replica(chunk_count, mbit):
    shard = Shard()
    shard.replica_mbits["a"] = mbit
    # Only a copy can test another replica with a small file, so a request that moves gets more time.
    max_seconds = 6.5 if mbit and chunk_count == ADAPTER_CHUNK_COUNT else 1.5
    assert shard.upload_files(chunk_count) < max_seconds
    assert shard.count_sent_chunks() < chunk_count + 9


def test_request_that_its_sender_has_repeated_elsewhere_is_judged_by_that_attempt():
    race = ReplicaRace(URLS, 0.02, now=0)
    route = race.start_request(ADAPTER_CHUNK_COUNT, 0)
    route.monitor.read_progress = lambda: RequestProgress(0, 2.0, is_acknowledged=False)
    race.read_progress(2)
    assert race.find_suspect(3.5) is route
    trial = race.start_request(1, 3.5, is_trial=True)
    route.url, route.monitor = "b", RequestMonitor(lambda: RequestProgress(3.6, 0.1, is_acknowledged=False))
    race.read_progress(3.7)
    race.record_reply(trial, 3.8)
    route.monitor.read_progress = lambda: RequestProgress(3.6, 1.9, is_acknowledged=False)
    race.read_progress(5.6)
    assert race.list_overtaken_routes(5.7) == []


def test_slow_replica_costs_a_large_file_under_a_second():
    healthy_seconds, shard = Shard().upload_files(LLM_CHUNK_COUNT), Shard()
    shard.replica_mbits["a"] = 10
    assert shard.upload_files(LLM_CHUNK_COUNT) < healthy_seconds + 1


@pytest.mark.parametrize("mbit", [0, 1])
def test_trial_of_a_hung_or_slow_replica_delays_nothing(mbit):
    healthy_seconds, shard = Shard(50).upload_files(LLM_CHUNK_COUNT), Shard(50)
    shard.replica_mbits["b"] = mbit
    assert shard.upload_files(LLM_CHUNK_COUNT) < healthy_seconds + 0.5
    assert "b" in {url for url, *_ in shard.requests} and shard.requests[-1][0] == "a"


@pytest.mark.parametrize("chunk_count", [ADAPTER_CHUNK_COUNT, 64])
@pytest.mark.parametrize(("mbit", "queue_seconds"), [(1000, 5), (1000, 20), (0.3, 0)])
def test_overloaded_shard_gets_at_most_one_further_chunk(chunk_count, mbit, queue_seconds):
    shard = Shard(mbit)
    shard.queue_seconds = queue_seconds
    shard.upload_files(chunk_count)
    assert shard.count_sent_chunks() <= chunk_count + 1


def test_next_upload_on_a_very_slow_link_starts_with_short_requests():
    (shard := Shard(0.5)).upload_files(ADAPTER_CHUNK_COUNT)
    shard.upload_files(ADAPTER_CHUNK_COUNT)
    assert shard.max_request_seconds < 7


def test_413_shrinks_the_requests_of_this_upload_and_the_next():
    shard = Shard(100, 0.1)
    shard.max_range_length = PROXY_RANGE_LENGTH
    assert shard.upload_files(LLM_CHUNK_COUNT) < 1.3 * compute_link_seconds(LLM_CHUNK_COUNT, 100)
    shard.upload_files(LLM_CHUNK_COUNT)
    assert max(len(chunks) for *_, chunks in shard.requests) == PROXY_RANGE_LENGTH


@pytest.mark.parametrize("max_range_length", [1, 2])
def test_upload_passes_any_body_limit_that_admits_one_chunk(max_range_length):
    shard = Shard()
    shard.max_range_length = max_range_length
    shard.upload_files(32)
    assert shard.count_sent_chunks() == 32


def test_413_for_one_chunk_ends_the_upload():
    shard = Shard()
    shard.max_range_length = 0
    with pytest.raises(RequestTooLargeError):
        shard.upload_files(32)


def reset_large_request(_, chunks):
    if len(chunks) > PROXY_RANGE_LENGTH:
        raise UnavailableError("connection reset")


def test_retry_passes_a_proxy_that_resets_large_requests_without_a_413():
    shard = Shard()
    shard.check_request = reset_large_request
    with pytest.raises(UnavailableError, match="connection reset"):
        shard.upload_files(LLM_CHUNK_COUNT)
    shard.upload_files(LLM_CHUNK_COUNT)


def upload_with_retry(shard, chunk_count):
    """Return the number of failed uploads."""
    try:
        shard.upload_files(chunk_count)
    except UnavailableError:
        shard.upload_files(chunk_count)
        return 1
    return 0


@pytest.mark.parametrize("chunk_count", [ADAPTER_CHUNK_COUNT, LLM_CHUNK_COUNT])
def test_proxy_that_resets_large_requests_fails_only_the_first_two_nights(chunk_count):
    shard = Shard()
    shard.check_request = reset_large_request
    assert [upload_with_retry(shard, chunk_count) for _ in range(5)] == [1, 1, 0, 0, 0]


def test_outages_with_a_large_request_between_them_do_not_shrink_later_requests():
    shard = Shard()
    for _ in range(3):
        shard.check_request = reset_large_request
        assert upload_with_retry(shard, ADAPTER_CHUNK_COUNT) == 1
        shard.check_request = lambda *_: None
        shard.upload_files(ADAPTER_CHUNK_COUNT)
        assert len(shard.requests) == 1


def test_refused_file_ends_the_later_files_and_not_the_earlier_ones():
    def refuse_second_file(file_index, _):
        if file_index == 1:
            raise UnavailableError("site quota exceeded")

    shard = Shard(20)
    shard.check_request = refuse_second_file
    with pytest.raises(UnavailableError, match="quota"):
        shard.upload_files(64, 64, 64)
    assert [len(each) for each in shard.missing] == [0, 64, 64]


class ProxiedShard(Shard):
    """A proxy hides the progress of each body, and the first replica never answers one."""

    BODY_SIZE_BYTES = 17_000

    async def _transfer_body(self, route, size_bytes):
        send_time, route.size_bytes = get_loop_seconds(), self.BODY_SIZE_BYTES
        route.monitor.read_progress = lambda: RequestProgress(send_time, is_acknowledged=None)
        await asyncio.sleep(3600 if route.url == URLS[0] else 0)


def test_small_upload_behind_a_proxy_leaves_a_hung_replica_after_the_time_of_its_bytes():
    assert ProxiedShard().upload_files(1) < 2


def test_next_upload_does_not_start_at_the_replica_that_the_last_one_left():
    shard = ProxiedShard()
    shard.upload_files(1)
    shard.upload_files(1)
    assert [url for url, _, _ in shard.requests] == [URLS[1]]


class HoldingShard(Shard):
    """The first replica reads each body, and then sends heartbeats for `heartbeat_seconds` but no reply."""

    def __init__(self, heartbeat_seconds, is_acknowledged):
        super().__init__()
        self._progress = RequestProgress(0, 0.01, "", False, is_acknowledged, heartbeat_seconds)
        self.size_bytes = ADAPTER_CHUNK_COUNT * CHUNK_SIZE_BYTES

    async def _transfer_body(self, route, size_bytes):
        route.size_bytes, route.monitor.read_progress = self.size_bytes, lambda: self._progress
        await asyncio.sleep(3600 if route.url == URLS[0] else 0)


def test_adapter_behind_a_proxy_leaves_a_hung_replica_that_has_reported_its_arrival():
    assert HoldingShard(0.6, is_acknowledged=None).upload_files(ADAPTER_CHUNK_COUNT) < 2


def test_small_file_leaves_a_slow_replica_despite_its_heartbeats():
    shard = HoldingShard(3600, is_acknowledged=True)
    shard.size_bytes = ProxiedShard.BODY_SIZE_BYTES
    assert shard.upload_files(1) < 2


@pytest.mark.parametrize(("suspect_urls", "is_trial_early"), [(URLS[:1], True), (URLS, False)])
def test_upload_leaves_a_replica_early_if_other_calls_have_found_only_it_slow(suspect_urls, is_trial_early):
    shard = HoldingShard(3600, is_acknowledged=True)
    shard.is_url_suspect = lambda url: url in suspect_urls and get_loop_seconds() > 0.3
    assert (shard.upload_files(ADAPTER_CHUNK_COUNT) < 1.5) == is_trial_early


def test_upload_starts_at_a_replica_that_it_has_left_rather_than_at_a_failed_one():
    (shard := Shard()).path.avoidance_end_times = {"a": math.inf}
    shard.is_url_suspect = lambda url: url != "a"
    shard.upload_files(1)
    assert shard.requests[0][0] == "a"


class StallingProxyShard(Shard):
    """A proxy holds each large body, without a reply or a reset."""

    async def _transfer_body(self, route, size_bytes):
        if size_bytes > PROXY_RANGE_LENGTH * CHUNK_SIZE_BYTES:
            await asyncio.sleep(3600)
        await super()._transfer_body(route, size_bytes)


@pytest.mark.parametrize("chunk_count", [ADAPTER_CHUNK_COUNT, LLM_CHUNK_COUNT])
def test_proxy_that_stalls_large_bodies_delays_only_the_first_two_nights(chunk_count):
    shard, healthy_seconds = StallingProxyShard(), Shard().upload_files(chunk_count)
    delays_seconds = [shard.upload_files(chunk_count) - healthy_seconds for _ in range(3)]
    assert max(delays_seconds) < 2 and delays_seconds[-1] < 0.5
