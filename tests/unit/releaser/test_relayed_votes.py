"""Votes on one connection: what `verify_votes` accepts, and when a releaser asks each replica instead."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from egressgate.api.gate import GET_PLAN, GET_ROSTER
from egressgate.api.log import RosterView
from egressgate.api.relayed_votes import GET_VOTES, Votes, VotesRequest, encode_vote, verify_votes
from egressgate.api.replica_serials import ReplicaSerials
from egressgate.api.vouching import VOTE_LIFETIME_SECONDS
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.transport.interfaces import Request
from tests.support.site_log import SiteLogBuilder
from tests.unit.releaser.site import ClientSite, run_scenario

NONCE, OTHER_NONCE = b"n" * 16, b"o" * 16
LOG = SiteLogBuilder()
FIRST_CHAIN = LOG.ledger.chain


def replace_first_member(chain: RosterChain) -> RosterChain:
    replicas = (replace(chain.roster.replicas[0], serial=1), *chain.roster.replicas[1:])
    roster = replace(chain.roster, epoch=1, previous_sha256=chain.head_sha256, replicas=replicas)
    return verify_chain((*chain.notes, roster.sign_note(LOG.owner_key)))


SECOND_CHAIN = replace_first_member(FIRST_CHAIN)


def sign_votes(chain: RosterChain, nonce: bytes) -> list[bytes]:
    return [key.sign_message(encode_vote(chain, nonce)) for key in LOG.replica_keys]


def verify_first_chain(signatures: list[bytes], serials: ReplicaSerials) -> None:
    votes = Votes(view=RosterView(roster_notes=FIRST_CHAIN.notes, leader_id=0), signatures=signatures)
    verify_votes(votes, NONCE, FIRST_CHAIN.anchor, serials)


def record_requests(site: ClientSite) -> list[tuple[str, str]]:
    """Return a list that receives the destination and the path of each request of the releaser."""
    requests: list[tuple[str, str]] = []

    def record_request(source: str, destination: str, request: Request) -> None:
        if source == "releaser":
            requests.append((destination, request.path))

    site.world.network.request_observers.append(record_request)
    return requests


def test_only_the_fresh_signatures_of_all_members_are_accepted() -> None:
    expected = sign_votes(FIRST_CHAIN, NONCE)
    candidates = [*expected, *sign_votes(FIRST_CHAIN, OTHER_NONCE), *sign_votes(SECOND_CHAIN, NONCE), b""]
    generator = random.Random(1)
    verify_first_chain(expected, ReplicaSerials())
    for _ in range(300):
        signatures = [
            expected[index % 3] if generator.random() < 0.7 else generator.choice(candidates)
            for index in range(generator.randint(0, 4))
        ]
        if signatures != expected:
            with pytest.raises(VerificationError):
                verify_first_chain(signatures, ReplicaSerials())


def test_unanimous_votes_do_not_undo_a_known_replacement() -> None:
    serials = ReplicaSerials()
    serials.add_roster(SECOND_CHAIN.roster)
    with pytest.raises(VerificationError, match="has been replaced"):
        verify_first_chain(sign_votes(FIRST_CHAIN, NONCE), serials)


def test_healthy_gate_is_asked_once_until_the_votes_expire() -> None:
    async def scenario(site: ClientSite) -> None:
        requests, client = record_requests(site), site.create_client()
        await client.fetch_plan()
        await client.fetch_plan()
        leader_name = site.find_leader().name
        assert requests == [(site.gates[0].name, GET_VOTES.path), *[(leader_name, GET_PLAN.path)] * 2]
        await asyncio.sleep(VOTE_LIFETIME_SECONDS)
        await client.fetch_plan()
        assert [path for _, path in requests[3:]] == [*[GET_ROSTER.path] * 3, GET_PLAN.path]

    run_scenario(scenario)


@pytest.mark.parametrize("member_id", range(3))
def test_hung_member_delays_a_new_client_by_at_most_50_ms(member_id: int) -> None:
    async def measure_plan_seconds(site: ClientSite) -> float:
        start_time = site.get_time_seconds()
        await site.create_client().fetch_plan()
        return site.get_time_seconds() - start_time

    async def scenario(site: ClientSite) -> None:
        healthy_seconds = await measure_plan_seconds(site)
        site.gates[member_id].process.pause()
        await asyncio.sleep(5)  # The others elect a leader.
        requests = record_requests(site)
        assert await measure_plan_seconds(site) < healthy_seconds + 0.05
        assert sum(path == GET_ROSTER.path for _, path in requests) == 3

    run_scenario(scenario)


def test_unverified_member_does_not_vote() -> None:
    async def scenario(site: ClientSite) -> None:
        request = VotesRequest(nonce=NONCE)
        assert len((await site.call_member(site.gates[0], "releaser", GET_VOTES, request)).signatures) == 3
        site.gates[2].process.pause()  # Member 1 stays unverified until every member has acknowledged it.
        site.gates[1].cut_power()
        site.gates[1].start_process()
        await asyncio.sleep(0.5)
        with pytest.raises(UnavailableError, match="member 1 is catching up"):
            await site.call_member(site.gates[0], "releaser", GET_VOTES, request)

    run_scenario(scenario)
