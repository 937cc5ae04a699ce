"""Totals that travel in chunks, between the production sender and a simulated gate."""

import asyncio
from unittest import mock

import msgspec
import pytest

from egressgate.api.gate import RELEASE, TotalsUpload
from egressgate.api.gate_files import READ_RELEASE_CHUNKS, UPLOAD_TOTALS, ReleaseChunksRequest, TotalsChunks
from egressgate.errors import (
    AuthorizationError,
    InputError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.privacy.noise import SAMPLERS
from egressgate.releaser.sending.totals_sender import TotalsSender
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from tests.simulation.runtime.loop import get_loop_seconds, wait_until
from tests.support.policy_version import FixedVersionClient
from tests.unit.gate.site import list_statuses, simulate_site
from tests.unit.gate.test_file_delivery import record_frame_sizes
from tests.unit.gate.test_payload_replication import PAYLOAD_SIZE_BYTES, simulate_wide_site, start_release

TOTAL = (123_456_789_012).to_bytes(8, "little")


def start_upload(site, timeout_seconds=20):
    """Return the release's task, and the growing list of the sizes of the releaser's requests."""
    site.draw_noise, sizes = SAMPLERS["native"].draw_noise, []

    def record_request(source, destination, request):
        if source == "releaser" and site.world.network.services[destination][0].is_alive:
            sizes.append(len(request.body))  # A dead process refuses the connection before the body.

    site.world.network.request_observers.append(record_request)
    http = FixedVersionClient(site.world.create_client("releaser", PeerIdentity("releaser", "releaser")))
    request = site.build_request(totals={"tasks": TOTAL, "update": TOTAL * (PAYLOAD_SIZE_BYTES // 8)})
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


@simulate_site()
async def test_totals_need_their_reading_their_whole_digest_and_the_releaser_role(site):
    data, sizes = TOTAL * 5, {"tasks": 8, "update": 32}
    chunks = TotalsChunks(reading_id=bytes(16), size_bytes=len(data), sha256="0" * 64, start=0, data=data)
    with pytest.raises(AuthorizationError):
        await site.call_gate("auditor", UPLOAD_TOTALS, chunks)
    for changes in ({"start": 1}, {"data": data[1:]}, {"data": data * 2}):
        with pytest.raises(InputError, match="not whole chunks"):
            await site.call_gate("releaser", UPLOAD_TOTALS, msgspec.structs.replace(chunks, **changes))
    assert (await site.call_gate("releaser", UPLOAD_TOTALS, chunks)).indexes == []
    for reading_id, error_type in ((b"x" * 16, NotFoundError), (bytes(16), VerificationError)):
        upload = TotalsUpload(reading_id=reading_id, sha256=chunks.sha256, sizes_bytes=sizes)
        with pytest.raises(error_type):
            await site.call_gate(
                "releaser", RELEASE, site.build_request(totals=dict.fromkeys(sizes, b""), upload=upload)
            )
    assert (await site.fetch_ledger()).period.rho_spent == 0
    await asyncio.sleep(61)
    assert not site.find_leader().program._uploads._uploads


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
