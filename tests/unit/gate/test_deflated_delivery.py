"""A gate deflates its deliveries for a shard that offers it, and no proxy or restart makes that fatal."""

import asyncio
import hashlib
import tracemalloc
import zlib

import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import FormatError
from egressgate.shard.service import ShardService
from egressgate.tlog.keys import KeyType
from egressgate.transport.content_coding import MAX_INFLATED_BYTES, deflate_request, inflate_body
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.signed import Credentials, sign_request
from tests.support.site_log import SHARD_KEY, derive_key
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site

HEADERS = {"content-type": "application/msgpack", "content-encoding": "deflate"}


async def release_and_capture(site: SimulatedSite, age_days: int = 0) -> list[Request]:
    """Release one window, and return the deliveries that this took."""
    requests: list[Request] = []
    site.world.network.request_observers.append(lambda *arguments: requests.append(arguments[2]))
    assert set(list_statuses(await site.release_window(age_days))) == {"delivered"}
    return [request for request in requests if request.path == shard.DELIVER.path]


def list_codings(requests: list[Request]) -> list[str | None]:
    return [request.headers.get("content-encoding") for request in requests]


@simulate_site()
async def test_journal_has_the_plain_size_and_digest_and_the_size_on_the_wire(site: SimulatedSite) -> None:
    (request,) = await release_and_capture(site)
    body = zlib.decompress(request.body)
    record = site.find_leader().program.log.read_send_journal(0).records[-1]
    assert (record.size_bytes, record.sha256) == (len(body), hashlib.sha256(body).digest())
    assert record.wire_size_bytes == len(request.body) < len(body)


@simulate_site()
async def test_restarted_shard_accepts_the_first_deflated_delivery(site: SimulatedSite) -> None:
    await asyncio.sleep(1)
    for host in site.shards:
        host.kill_process()
        host.start_process()
    await asyncio.sleep(3)
    assert list_codings(await release_and_capture(site, 0)) == ["deflate"]
    assert list_codings(await release_and_capture(site, 1)) == ["deflate"]


@simulate_site()
async def test_shard_that_has_evicted_the_signer_gets_one_plain_delivery(site: SimulatedSite) -> None:
    await asyncio.sleep(1)
    for host in site.shards:
        host.program._sites.admission._sites.clear()
    assert list_codings(await release_and_capture(site, 0)) == ["deflate", None]
    assert list_codings(await release_and_capture(site, 1)) == ["deflate"]


@pytest.mark.parametrize("behaviour", ["no offer", "refuse", "drop", "inflate", "strip header"])
def test_delivery_passes_a_proxy_or_shard_without_deflate(
    monkeypatch: pytest.MonkeyPatch, behaviour: str
) -> None:
    handle_request = ShardService.handle_request

    async def forward_request(service: ShardService, request: Request) -> Response:
        headers = dict(request.headers)
        if headers.pop("content-encoding", None):
            if behaviour == "refuse":
                return Response(403)
            if behaviour == "drop":
                await asyncio.sleep(1000)
            body = zlib.decompress(request.body) if behaviour == "inflate" else request.body
            request = replace(request, headers=headers, body=body)
        response = await handle_request(service, request)
        headers = {name: value for name, value in response.headers.items() if name != "accept-encoding"}
        return replace(response, headers=headers) if behaviour == "no offer" else response

    @simulate_site()
    async def run_nights(site: SimulatedSite) -> None:
        codings = []
        for age_days in range(4):
            codings += list_codings(await release_and_capture(site, age_days))
        assert ("deflate" in codings) == (behaviour != "no offer")

    monkeypatch.setattr(ShardService, "handle_request", forward_request)
    run_nights()


@simulate_site()
async def test_shard_inflates_only_for_an_authorised_signer(site: SimulatedSite) -> None:
    await release_and_capture(site)
    leader_key = site.keys.replica_keys[site.gates.index(site.find_leader())]
    client = site.world.create_client("client")
    for key, expected_status in ((derive_key("unknown", KeyType.COSIGNATURE), 415), (leader_key, 400)):
        credentials = Credentials(key, "shard-0", SHARD_KEY.verifier, site.world.random)
        request, _ = sign_request(Request("POST", shard.DELIVER.path, b"no stream", HEADERS), credentials)
        statuses = [(await client.send_request(host.url, request, 5)).status for host in site.shards]
        assert min(statuses) == expected_status


def test_inflation_is_bounded_and_takes_exactly_one_stream() -> None:
    largest = Request("POST", "/", bytes(MAX_INFLATED_BYTES))
    deflated = deflate_request(largest)
    assert deflated is not None and inflate_body(deflated) == largest.body
    assert deflate_request(replace(largest, body=largest.body + b"0")) is None
    assert deflate_request(replace(largest, body=b"0")) is None
    oversized = [zlib.compress(bytes(size_bytes)) for size_bytes in (MAX_INFLATED_BYTES + 1, 2**26)]
    tracemalloc.start()
    try:
        for body in (b"", deflated.body[:-1], deflated.body + b"0", *oversized):
            with pytest.raises(FormatError):
                inflate_body(replace(deflated, body=body))
        assert tracemalloc.get_traced_memory()[1] < 8 * MAX_INFLATED_BYTES
    finally:
        tracemalloc.stop()
