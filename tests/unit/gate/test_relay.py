"""A follower sends the leader's request across the boundary, once, after it has journalled it."""

import asyncio
import hashlib
from collections import Counter
from unittest import mock

import msgspec
import pytest

from egressgate.api import shard
from egressgate.errors import UnavailableError
from egressgate.transport.interfaces import Request, Response
from tests.history.events import inflate_body
from tests.simulation.path_faults import inject_faults, list_path_faults
from tests.support.site_log import PLAN_TOML
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site

DELIVERED = ["delivered"] * 2
WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 32768")


def cut_outside_paths(site: SimulatedSite, *names: str, kind: str = "drop") -> None:
    hosts = site.witnesses + site.shards
    inject_faults(site.world, hosts, list_path_faults(kind, names, [host.name for host in hosts]))


def record_requests(site: SimulatedSite) -> list[tuple[str, str, Request]]:
    requests: list[tuple[str, str, Request]] = []
    site.world.network.request_observers.append(lambda *each: requests.append(each))
    return requests


async def request_relay(site: SimulatedSite, url: str, path: str, term_offset: int = 0) -> bytes:
    node = site.gates[0].program.log._replica.node
    message = ["relay/1", node.term + term_offset, 7, 1, url, path, b"", {}, False, 5.0, {"generation": 0}]
    return await node.call_member(1, msgspec.msgpack.encode(message), 5)


@simulate_site()
async def test_each_relayed_request_is_in_the_journal_of_the_replica_that_sent_it(site):
    requests = record_requests(site)
    cut_outside_paths(site, "gate-0")
    assert list_statuses(await site.release_window()) == DELIVERED
    sent_counts = Counter(
        (
            source,
            f"https://{destination}{request.path}",
            hashlib.sha256(inflate_body(request.headers.items(), request.body)).digest(),
        )
        for source, destination, request in requests
        if source in ("gate-1", "gate-2")
    )
    ranges = set()
    for host in site.gates[1:]:
        for record in host.program.log.read_send_journal(0).records:
            sent_counts[host.name, record.url, record.sha256] -= record.max_send_count
            ranges.add((record.start, record.tree_size))
    assert max(sent_counts.values()) <= 0 and (4, 6) in ranges


@simulate_site()
async def test_follower_refuses_another_term_and_an_unapproved_destination(site):
    requests, url, path = record_requests(site), site.shards[0].url, shard.READ_MIRROR_HEAD.path
    for arguments, cause in [
        ((url, path, -1), "not in term"),
        ((url, path, 1), "not in term"),
        (("https://gate-2", path), "destination"),
        ((url, "/v1/ranges"), "destination"),
    ]:
        with pytest.raises(UnavailableError, match=cause):
            await request_relay(site, *arguments)
    assert site.gates[1].program.log.read_send_journal(0).records == []
    await request_relay(site, url, path)
    assert [source for source, _, _ in requests].count("gate-1") == 1


@simulate_site()
async def test_deposed_leader_cannot_relay_in_its_successors_term(site):
    replica, requests = site.gates[0].program.log._replica, record_requests(site)
    clients = [replica.outbound.relays.create_client(member_id, generation=0) for member_id in (1, 2)]
    await replica.node.transfer_leadership()
    await asyncio.sleep(1)
    requests.clear()
    for client in clients:
        with pytest.raises(UnavailableError, match="not in term"):
            await client.send_request(site.shards[0].url, Request("POST", shard.READ_MIRROR_HEAD.path), 5)
    assert requests == []


@simulate_site()
async def test_unverified_follower_relays_nothing(site):
    site.gates[2].kill_process()
    site.gates[1].cut_power()
    site.gates[1].start_process()
    await asyncio.sleep(0.5)
    assert len({host.program.log._replica.node.term for host in site.gates}) == 1
    with pytest.raises(UnavailableError, match="unverified"):
        await request_relay(site, site.shards[0].url, shard.READ_MIRROR_HEAD.path)


@simulate_site()
async def test_leader_returns_to_its_own_path_once_that_works(site):
    cut_outside_paths(site, "gate-0")
    await site.release_window(1)
    site.world.network.heal_links()
    await asyncio.sleep(61)
    requests = record_requests(site)
    assert list_statuses(await site.release_window()) == DELIVERED
    assert {source for source, _, _ in requests} == {"releaser", "gate-0"}


@simulate_site()
async def test_only_replica_with_an_outside_path_is_reached_through_another_follower(site):
    cut_outside_paths(site, "gate-0", "gate-1")
    site.world.network.block_links(["gate-0"], ["gate-2"])
    assert list_statuses(await site.release_window()) == DELIVERED
    assert site.find_leader() is site.gates[0]


@simulate_site(plan_toml=WIDE_PLAN_TOML)
async def test_slow_relayed_upload_is_sent_once(site):
    cut_outside_paths(site, "gate-0", kind="refuse")
    site.world.network.slow_links = {(a.name, b.name): 125_000 for a in site.gates for b in site.shards}
    requests = record_requests(site)
    assert list_statuses(await site.release_window()) == DELIVERED
    assert (
        sum(source != "gate-0" and request.path == shard.DELIVER.path for source, _, request in requests) == 1
    )


@simulate_site(plan_toml=WIDE_PLAN_TOML)
async def test_leader_of_0_3_0_decodes_the_progress_of_a_relayed_upload(site):
    class ReleasedNotice(msgspec.Struct, array_like=True, tag="relay-progress/1"):
        request_id: int
        progress: tuple[float | None, float, str, bool, bool | None]

    cut_outside_paths(site, "gate-0", kind="refuse")
    site.world.network.slow_links = {(a.name, b.name): 125_000 for a in site.gates for b in site.shards}
    replica = site.gates[0].program.log._replica
    replica.node.set_call_handler(handler := mock.AsyncMock(wraps=replica.calls.handle_call))
    await site.release_window()
    messages = [call.args[1] for call in handler.call_args_list if b"relay-progress/1" in call.args[1]]
    assert max(msgspec.msgpack.decode(each, type=ReleasedNotice).progress[1] for each in messages) > 1


@simulate_site(plan_toml=WIDE_PLAN_TOML)
async def test_upload_that_used_to_be_faster_gets_one_copy(site):
    await site.release_window()
    site.world.network.slow_links = {(a.name, b.name): 24_000 for a in site.gates for b in site.shards}
    requests = record_requests(site)
    await site.release_window(2, wait_seconds=0)
    await asyncio.sleep(25)
    assert list_statuses(await site.release_window(2)) == DELIVERED
    assert sum(request.path == shard.DELIVER.path for *_, request in requests) == 2


@simulate_site()
async def test_follower_stops_an_upload_that_the_leader_has_cancelled(site):
    site.world.network.slow_links["gate-1", "shard-0"] = 10_000
    sources: list[str] = []
    site.world.network.response_observers.append(lambda source, *_: sources.append(source))
    client = site.gates[0].program.log._replica.outbound.relays.create_client(1, generation=0)
    request = Request("POST", shard.DELIVER.path, bytes(20_000))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(client.send_request(site.shards[0].url, request, 30), 1)
    await asyncio.sleep(5)
    assert "gate-1" not in sources
    await client.send_request(site.shards[0].url, request, 30)
    assert "gate-1" in sources


@pytest.mark.parametrize("status", [200, 403, 404, 503])
def test_page_of_the_leaders_proxy_causes_a_relay(status: int) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        page = Response(status, b"<html>blocked</html>", {"content-type": "text/html"})
        site.gates[0].program.log.environment.http.send_request = mock.AsyncMock(return_value=page)
        assert list_statuses(await site.release_window()) == DELIVERED
        assert site.find_leader() is site.gates[0]

    run_scenario()


@simulate_site()
async def test_relay_journals_every_link_of_a_chain_that_the_log_lacks(site):
    await site.release_window()
    log = site.gates[0].program.log
    chain = log.store.state.chain
    branch = mock.Mock(notes=(*chain.notes, "first link", "second link"))
    client = log._replica.outbound._create_client(1, branch, generation=0)
    await client.send_request(site.shards[0].url, Request("POST", shard.READ_MIRROR_HEAD.path, b"body"), 5)
    record = site.gates[1].program.log.read_send_journal(0).records[-1]
    assert (record.earlier_roster_notes, record.roster_note) == (("first link",), "second link")
