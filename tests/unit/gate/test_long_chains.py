"""Roster chains that no single request could carry."""

import asyncio

import msgspec
import pytest

from egressgate.api import shard
from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.rosters import MAX_SUFFIX_LINK_COUNT
from egressgate.errors import RefusedError
from egressgate.ledger import chain
from egressgate.ledger.commands import ActivateFormat
from egressgate.owner.recovery import build_next_roster
from egressgate.signedlog import roster_change
from egressgate.transport.content_coding import inflate_body
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import derive_key
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_owner_recovery import restore_hosts, start_new_shard


async def extend_chain(site: SimulatedSite, **changes: object) -> None:
    roster = build_next_roster((await site.fetch_ledger()).chain, **changes)
    await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=roster.sign_note(site.keys.owner_key)))


def record_chain_requests(site: SimulatedSite) -> list[tuple[str, dict]]:
    requests = []

    def record_request(source: str, _destination: str, request) -> None:
        if source.startswith("gate-") and b"roster_notes" in (body := inflate_body(request)):
            requests.append((request.path, msgspec.msgpack.decode(body)))

    site.world.network.request_observers.append(record_request)
    return requests


def test_chain_exceeds_the_limit_of_earlier_readers_in_format_3(monkeypatch: pytest.MonkeyPatch) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await extend_chain(site)
        with pytest.raises(RefusedError, match="activate-format"):
            await extend_chain(site)
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        await site.submit_action(ActivateFormat(format=3))
        await extend_chain(site)
        assert (await site.fetch_ledger()).chain.roster.epoch == 2

    monkeypatch.setattr(roster_change, "MAX_FORMAT_2_LINK_COUNT", 2)
    run_scenario()


@simulate_site(log_format=3)
async def test_delivery_carries_only_the_epoch_and_digest(site: SimulatedSite) -> None:
    await extend_chain(site)
    await asyncio.sleep(2)
    chain, requests = (await site.fetch_ledger()).chain, record_chain_requests(site)
    assert list_statuses(await site.release_window()) == ["delivered"] * 2
    base = {"origin": chain.enrolment.origin, "epoch": 1, "sha256": chain.head_sha256}
    assert [(path, body["roster_notes"], body["roster_base"]) for path, body in requests] == [
        (shard.DELIVER.path, [], base)
    ]


@pytest.mark.parametrize("log_format", [1, 3])
def test_emptied_shard_and_witnesses_get_a_long_chain_in_pages(log_format: int) -> None:
    @simulate_site(log_format=log_format)
    async def run_scenario(site: SimulatedSite) -> None:
        requests = record_chain_requests(site)
        for _ in range(MAX_SUFFIX_LINK_COUNT + 4):
            await extend_chain(site)
        restore_hosts(site.shards + site.witnesses)
        await wait_until(lambda: all(host.program.is_ready() for host in site.shards))
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        assert max(len(body["roster_notes"]) for _, body in requests) == MAX_SUFFIX_LINK_COUNT

    run_scenario()


@pytest.mark.parametrize("link_count", [MAX_SUFFIX_LINK_COUNT, 2 * MAX_SUFFIX_LINK_COUNT + 4])
def test_emptied_shard_is_refilled_if_the_move_to_it_follows_the_first_page(link_count: int) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        hosts, enrolment = start_new_shard(site)
        for _ in range(link_count):
            await extend_chain(site)
        await extend_chain(site, enrolment=enrolment)
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        restore_hosts(hosts)
        await wait_until(lambda: all(host.program.is_ready() for host in hosts))
        assert list_statuses(await site.release_window(1)) == ["delivered"] * 2

    run_scenario()


def test_full_chain_refuses_a_change_and_admits_releases(monkeypatch: pytest.MonkeyPatch) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        monkeypatch.setattr(chain, "MAX_CHAIN_BYTES", 8 * len(site.bootstrap.roster_notes[0]))
        with pytest.raises(RefusedError, match="a chain has 1 to"):
            for _ in range(8):
                await extend_chain(site, auditor_keys=(derive_key("full-chain").verifier.encode(),))
        assert list_statuses(await site.release_window()) == ["delivered"] * 2

    run_scenario()
