"""Totals that travel in chunks, between the production sender and a simulated gate."""

import asyncio
import itertools
import random
from unittest import mock

import msgspec
import numpy as np
import pytest

from egressgate.api.gate import RELEASE, TotalsUpload
from egressgate.api.gate_files import READ_RELEASE_CHUNKS, UPLOAD_TOTALS, ReleaseChunksRequest, TotalsChunks
from egressgate.errors import (
    AuthorizationError,
    FormatError,
    InputError,
    NotFoundError,
    UnavailableError,
)
from egressgate.gate.totals_uploads import IDLE_TIMEOUT_SECONDS, TotalsUploads
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import Pause
from egressgate.ledger.payload_file import count_chunks
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy._payload import pack_values, unpack_values
from egressgate.privacy.gaussian import NOISE_BLOCK_VALUE_COUNT
from egressgate.privacy.noise import TOTALS_BLOCK_SIZE_BYTES
from egressgate.releaser.sending.totals_sender import TotalsSender
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.timing import STALLED_UPLOAD_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.support.policy_version import FixedVersionClient
from tests.unit.gate.site import list_statuses
from tests.unit.gate.test_file_delivery import record_frame_sizes
from tests.unit.gate.test_payload_replication import PAYLOAD_SIZE_BYTES, simulate_wide_site, start_release

TOTAL = (2**55 + 123_456_789_012).to_bytes(8, "little")  # Packing leaves its size unchanged.


def start_upload(site, timeout_seconds=20, total=TOTAL):
    """Return the release's task, and the growing list of the sizes of the releaser's requests."""
    sizes = []

    def record_request(source, destination, request):
        if source == "releaser" and site.world.network.services[destination][0].is_alive:
            sizes.append(len(request.body))  # A dead process refuses the connection before the body.

    site.world.network.request_observers.append(record_request)
    http = FixedVersionClient(site.world.create_client("releaser", PeerIdentity("releaser", "releaser")))
    request = site.build_request(totals={"tasks": total, "update": total * (PAYLOAD_SIZE_BYTES // 8)})
    sender = TotalsSender(
        GroupClient(http, [host.url for host in site.gates]), request.totals, site.world.random
    )
    return asyncio.create_task(sender.release_in_chunks(request, get_loop_seconds() + timeout_seconds)), sizes


@simulate_wide_site
async def test_slow_upload_sends_one_copy_outlasts_its_timeout_and_touches_no_disk(site):
    site.world.network.slow_links.update({("releaser", host.name): 125_000 for host in site.gates})
    release, sizes = start_upload(site)
    assert list_statuses((reply := await release).outcomes) == ["delivered"] * 2
    assert max(sizes) < 2**20 and sum(sizes) < 1.05 * PAYLOAD_SIZE_BYTES
    assert not any(TOTAL * 2 in each.content for host in site.gates for each in host.drive.files.values())
    assert not site.find_leader().program._uploads._uploads
    retry, sizes = start_upload(site)
    assert [each.entry for each in (await retry).outcomes] == [each.entry for each in reply.outcomes]
    assert sum(sizes) < 1024


@simulate_wide_site
async def test_upload_continues_at_the_next_leader(site):
    release, sizes = start_upload(site)
    await wait_until(lambda: sum(sizes) > PAYLOAD_SIZE_BYTES / 2)
    site.find_leader().kill_process()
    await wait_until(lambda: (leader := site.find_leader()) and leader.program.log.is_checked)
    sizes.clear()  # During the election, the two requests in flight were redirected.
    assert list_statuses((await release).outcomes) == ["delivered"] * 2
    assert sum(sizes) < 1.3 * PAYLOAD_SIZE_BYTES


@simulate_wide_site
async def test_follower_forwards_no_chunk_over_a_consensus_link(site):
    site.world.network.refused_links.add(("releaser", site.find_leader().name))
    frame_sizes = record_frame_sizes(site)
    with mock.patch("egressgate.signedlog.forwarding.parse_minimum_serials", return_value=[0, 0, 0]):
        release, _ = start_upload(site)
        assert list_statuses((await release).outcomes) == ["delivered"] * 2
    assert max(frame_sizes) < CHUNK_SIZE_BYTES


@simulate_wide_site
async def test_upload_leaves_a_paused_leader_within_three_seconds(site):
    release, sizes = start_upload(site)
    await wait_until(lambda: sum(sizes) > PAYLOAD_SIZE_BYTES / 2)
    site.find_leader().process.pause()
    assert list_statuses((await asyncio.wait_for(release, 3)).outcomes) == ["delivered"] * 2


class ManualUpload:
    """Sends the requests of one reading in any order. Its first block starts 8 bytes into a chunk."""

    def __init__(self, site, reading_id=bytes(16)):
        self.site, self.used_blocks, self._draw_numbers = site, [], itertools.count(1)
        self.totals = np.arange(1 + PAYLOAD_SIZE_BYTES // 8) * 1000
        sizes = {"tasks": 8, "update": PAYLOAD_SIZE_BYTES}
        self.reference = TotalsUpload(reading_id=reading_id, sizes_bytes=sizes)
        self.chunk_count = count_chunks(self.totals.nbytes)
        site.sampler = self._create_source

    def _create_source(self, _value_count, _sigma):
        """Every value of a block's noise is 100 times the draw's number, plus the block's index."""
        number = next(self._draw_numbers)

        def fill_block(index, output):
            self.used_blocks.append((number, index))
            output[:] = 100 * number + index

        return fill_block

    async def release(self, age_days=0):
        totals = dict.fromkeys(self.reference.sizes_bytes, b"")
        request = self.site.build_request(age_days, totals=totals, upload=self.reference)
        return (await self.site.call_gate("releaser", RELEASE, request)).outcomes

    async def open(self, age_days=0):
        with pytest.raises(NotFoundError, match="lacks chunks"):
            await self.release(age_days)

    async def send_range(self, start, end, /, role="releaser", **changes):
        data = self.totals.data.cast("B")[start * CHUNK_SIZE_BYTES : end * CHUNK_SIZE_BYTES]
        fields = {"reading_id": self.reference.reading_id, "size_bytes": self.totals.nbytes, "start": start}
        message = TotalsChunks(**fields | {"data": data} | changes)
        return (await self.site.call_gate(role, UPLOAD_TOTALS, message)).indexes

    async def send_all(self):
        for start in range(0, self.chunk_count, 11):
            missing = await self.send_range(start, start + 11)
        assert missing == []

    async def read_noise(self, outcomes):
        [leaf] = self.site.find_leader().program.log.store.files.leaves[-1:]
        content = await self.site.find_leader().program.log.payloads.read_file(leaf.files[0])
        return (np.frombuffer(outcomes[0].payload + content, np.int64) - self.totals).tolist()


def list_expected_noise(first_number):
    block_count = PAYLOAD_SIZE_BYTES // TOTALS_BLOCK_SIZE_BYTES
    blocks = 100 * (first_number + 1) + np.arange(block_count)
    return [100 * first_number, *np.repeat(blocks, NOISE_BLOCK_VALUE_COUNT).tolist()]


@pytest.mark.parametrize("seed", range(4))
def test_repeated_and_reordered_ranges_meet_each_noise_block_once(seed):
    @simulate_wide_site
    async def run_scenario(site):
        upload, generator = ManualUpload(site), random.Random(seed)
        await upload.open()
        while True:
            starts = generator.choices(range(upload.chunk_count), k=3)
            sends = [upload.send_range(start, start + generator.choice([1, 1, 2, 5, 9])) for start in starts]
            if [] in await asyncio.gather(*sends):
                break
            await upload.open()  # A late copy of the first request neither commits nor starts again.
        upload.totals += 1  # Other bytes for the same chunks are ignored.
        await upload.send_all()
        upload.totals -= 1
        assert await upload.read_noise(await upload.release()) == list_expected_noise(1)
        assert len(upload.used_blocks) == len(set(upload.used_blocks)) == 9

    run_scenario()


async def change_charge(upload):
    budget = (await upload.site.fetch_ledger()).budget
    await upload.site.submit_action(msgspec.structs.replace(budget, epsilon="1"))
    await upload.open()


async def change_window(upload):
    await upload.open(age_days=1)
    await upload.open()


async def wait_for_expiry(upload):
    await asyncio.sleep(IDLE_TIMEOUT_SECONDS + 1)
    assert not upload.site.find_leader().program._uploads._uploads
    await upload.open()


@pytest.mark.parametrize(
    ("change", "first_number"), [(change_charge, 3), (change_window, 5), (wait_for_expiry, 3)]
)
def test_noised_totals_are_discarded_and_drawn_afresh_after_a_change(change, first_number):
    @simulate_wide_site
    async def run_scenario(site):
        await (upload := ManualUpload(site)).open()
        await upload.send_all()
        await change(upload)
        assert (await site.fetch_ledger()).period.rho_spent == 0
        await upload.send_all()
        assert await upload.read_noise(await upload.release()) == list_expected_noise(first_number)

    run_scenario()


@simulate_wide_site
async def test_chunks_need_their_own_admitted_request_and_the_releaser_role(site):
    other_upload, upload = ManualUpload(site, b"x" * 16), ManualUpload(site)
    await upload.send_all()
    await upload.open()
    await other_upload.send_all()
    with pytest.raises(AuthorizationError):
        await upload.send_range(0, 1, "auditor")
    assert len(await upload.send_range(0, 0)) == upload.chunk_count and not upload.used_blocks
    await site.submit_action(Pause())
    assert list_statuses(await other_upload.release()) == ["refused"] * 2
    assert list(site.find_leader().program._uploads._uploads) == [upload.reference.reading_id]


@simulate_wide_site
async def test_released_query_needs_no_chunks(site):
    await site.release_window(totals={"tasks": TOTAL})
    upload = ManualUpload(site)
    sizes = {"update": PAYLOAD_SIZE_BYTES, "tasks": 8}
    upload.reference = msgspec.structs.replace(upload.reference, sizes_bytes=sizes)
    await upload.open()
    assert await upload.send_range(0, 0) == list(range(upload.chunk_count - 1))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"data": bytes(CHUNK_SIZE_BYTES - 1)}, "not whole chunks"),
        ({"value_size_bytes": 5}, "must consist of whole values"),
        ({"start": 32}, "not whole chunks"),
        ({"size_bytes": PAYLOAD_SIZE_BYTES}, "size_bytes is not"),
        ({"data": (2**62).to_bytes(8, "little") * (CHUNK_SIZE_BYTES // 8)}, "a total exceeds"),
    ],
)
def test_invalid_chunk_ends_its_upload_and_charges_nothing(changes, message):
    @simulate_wide_site
    async def run_scenario(site):
        await (upload := ManualUpload(site)).open()
        with pytest.raises(InputError, match=message):
            await upload.send_range(0, 1, **changes)
        assert not site.find_leader().program._uploads._uploads
        assert (await site.fetch_ledger()).period.rho_spent == 0

    run_scenario()


@simulate_wide_site
async def test_upload_to_a_replica_of_0_6_0_has_its_digest_and_small_ranges(site):
    receive_chunks, messages = TotalsUploads.receive_chunks, []

    async def receive_as_before(uploads, message):
        if not message.sha256 or message.value_size_bytes or len(message.data) > 4 * CHUNK_SIZE_BYTES:
            raise FormatError("the body is not a valid TotalsChunks")
        messages.append(message)
        return await receive_chunks(uploads, message)

    with mock.patch.object(TotalsUploads, "receive_chunks", receive_as_before):
        assert list_statuses((await start_upload(site)[0]).outcomes) == ["delivered"] * 2
    assert {message.sha256 for message in messages} == {compute_digest(TOTAL * (1 + PAYLOAD_SIZE_BYTES // 8))}


@simulate_wide_site
async def test_file_is_not_served_before_its_entry_is_witnessed(site):
    release, leader = start_release(site), site.find_leader()
    await wait_until(leader.program.log.payloads.list_names)
    for witness in site.witnesses:
        witness.kill_process()
    await release
    [leaf] = leader.program.log.store.files.leaves
    request = ReleaseChunksRequest(generation=0, index=leaf.leaf_index, start=0, end=1)
    with pytest.raises(UnavailableError, match="no witnessed entry"):
        await site.call_member(leader, "releaser", READ_RELEASE_CHUNKS, request)


@simulate_wide_site
async def test_abandoned_uploads_delay_the_next_one_only_until_they_are_stalled(site):
    with mock.patch("egressgate.gate.totals_uploads.MAX_BUFFERED_BYTES", 2 * PAYLOAD_SIZE_BYTES + 16):
        active_upload, start_seconds = ManualUpload(site, b"a" * 16), get_loop_seconds()
        await active_upload.open(age_days=1)
        await ManualUpload(site, b"b" * 16).open()
        release, _ = start_upload(site)
        while not release.done():
            assert await active_upload.send_range(0, 1)
            await asyncio.sleep(1)
    assert list_statuses((await release).outcomes) == ["delivered"] * 2
    assert get_loop_seconds() - start_seconds < STALLED_UPLOAD_SECONDS + 2
    assert list(site.find_leader().program._uploads._uploads) == [b"a" * 16]


def pack_totals(totals, min_value_size_bytes):
    value_size_bytes = pack_values(totals, output := bytearray(len(totals)), min_value_size_bytes)
    return bytes(output[: len(totals) // 8 * value_size_bytes]), value_size_bytes


@pytest.mark.parametrize("value_size_bytes", range(1, 9))
@pytest.mark.parametrize("value_count", [1, 8, 9, 1000])
def test_packing_uses_the_least_size_and_keeps_every_value(value_size_bytes, value_count):
    limit = 2 ** (8 * value_size_bytes - 1)
    values = np.random.default_rng(0).integers(-limit, limit - 1, value_count)
    for extreme, extra_bytes in ((-limit, 0), (limit - 1, 0), (-limit - 1, 1), (limit, 1)):
        if (size_bytes := value_size_bytes + extra_bytes) <= 8:
            values[-1] = extreme
            expected = b"".join(
                value.to_bytes(size_bytes, "little", signed=True) for value in values.tolist()
            )
            assert pack_totals(values.tobytes(), 1) == (expected, size_bytes)
            unpack_values(expected, (unpacked := np.ones_like(values)).data)
            assert unpacked.tolist() == values.tolist()


@pytest.mark.parametrize("total", [0, -(2**39), 2**39 - 1])
def test_upload_has_the_same_size_for_totals_of_up_to_512_clip_norms(total):
    @simulate_wide_site
    async def run_scenario(site):
        release, sizes = start_upload(site, total=total.to_bytes(8, "little", signed=True))
        assert list_statuses((await release).outcomes) == ["delivered"] * 2
        assert sum(sizes) == pytest.approx(PAYLOAD_SIZE_BYTES * 5 / 8, rel=0.002)

    run_scenario()


@simulate_wide_site
async def test_ranges_with_different_value_sizes_give_the_exact_totals(site):
    await (upload := ManualUpload(site)).open()
    upload.totals[::3] *= -1
    for start in range(0, upload.chunk_count, 3):
        totals = upload.totals.data.cast("B")[start * CHUNK_SIZE_BYTES : (start + 3) * CHUNK_SIZE_BYTES]
        data, value_size_bytes = pack_totals(totals, 1 + start % 8)
        await upload.send_range(start, start + 3, data=data, value_size_bytes=value_size_bytes)
    assert await upload.read_noise(await upload.release()) == list_expected_noise(1)
