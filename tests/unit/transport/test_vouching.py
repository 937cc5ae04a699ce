"""`VouchedGroupClient` against scripted members, in virtual time. Member 0 was replaced at epoch 1."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api.gate import GET_ROSTER
from egressgate.api.log import Empty, RosterView
from egressgate.authorization import replica_serials
from egressgate.authorization.replica_serials import ReplicaSerials
from egressgate.authorization.vouching import VOUCHER_LIFETIME_SECONDS, VouchedGroupClient
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    InputError,
    NotFoundError,
    NotLeaderError,
    UnavailableError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import HttpClient, PeerIdentity, Request, Response
from egressgate.transport.rpc import Endpoint, call_endpoint
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.support.site_log import SiteLogBuilder

SECRET = Endpoint("/secret", Empty, Empty)
HUNG_SECONDS = 1e6


def build_chains() -> list[RosterNotes]:
    """Return the chain at each epoch. Epoch N replaces member N - 1."""
    log = SiteLogBuilder()
    chains = [log.ledger.roster_notes]
    for member_id in range(2):
        chain = verify_chain(chains[-1])
        replicas = list(chain.roster.replicas)
        replicas[member_id] = replace(replicas[member_id], serial=1)
        roster = replace(
            chain.roster, epoch=len(chain.notes), previous_sha256=chain.head_sha256, replicas=tuple(replicas)
        )
        chains.append((*chain.notes, roster.sign_note(log.owner_key)))
    return chains


CHAINS = build_chains()
OLD_IDENTITY = PeerIdentity("gate", "site-gate-0", 0)


@dataclass
class Server:
    identity: PeerIdentity
    roster_notes: RosterNotes
    leader_id: int | None
    delay_seconds: float = 0.001
    error: EgressGateError | None = None


def create_member(member_id: int, leader_id: int | None, epoch: int = 1) -> Server:
    identity = PeerIdentity("gate", f"site-gate-{member_id}", int(member_id < epoch))
    return Server(identity, CHAINS[epoch], leader_id)


def create_stand_in(member_id: int = 0) -> Server:
    """It has the first certificate and roster, claims to lead, and answers before the others."""
    return Server(PeerIdentity("gate", f"site-gate-{member_id}", 0), CHAINS[0], member_id, 0.0)


class Group:
    """An `HttpClient` for which each request has a new connection, to the server now at its URL."""

    def __init__(self, servers: Sequence[Server], serials_file: Path | None = None) -> None:
        self.servers = list(servers)
        self.recipients: list[PeerIdentity] = []  # Of SECRET.
        self.poll_count = 0
        urls = [str(index) for index in range(len(servers))]
        anchor = verify_chain(CHAINS[0]).anchor
        self.client = VouchedGroupClient(self, urls, anchor, ReplicaSerials(serials_file), fetch_view)

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        server = self.servers[int(base_url)]
        if request.check_server is not None:
            request.check_server(server.identity)
        if request.path == SECRET.path:
            self.recipients.append(server.identity)
        else:
            self.poll_count += 1
        await asyncio.sleep(min(server.delay_seconds, timeout_seconds))
        if server.delay_seconds > timeout_seconds:
            raise UnavailableError("no reply")
        if server.error is not None:
            return encode_error(server.error)
        if request.path == GET_ROSTER.path:
            view = RosterView(roster_notes=server.roster_notes, leader_id=server.leader_id)
            return Response(200, msgspec.msgpack.encode(view))
        if server.leader_id != int(base_url):
            return encode_error(NotLeaderError(server.leader_id))
        return Response(200, msgspec.msgpack.encode(Empty()))

    async def send_secret(self) -> None:
        await self.client.call(SECRET, Empty(), 30)


async def fetch_view(http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
    return await call_endpoint(http, url, GET_ROSTER, Empty(), timeout_seconds)


@pytest.mark.parametrize("seed", range(40))
def test_no_retry_redirect_or_hedge_reaches_the_replaced_certificate(seed: int) -> None:
    generator = random.Random(seed)

    def draw_server(index: int) -> Server:
        if generator.random() < 0.4:  # At any address, because members can share a host name.
            server = Server(OLD_IDENTITY, CHAINS[0], index, 0.0)
            server.error = generator.choice([None, None, None, NotLeaderError(0)])
            return server
        server = create_member(index, generator.choice([None, 0, 1, 2]))
        server.delay_seconds = generator.choice([0.001, 0.001, 0.3, 3.0, HUNG_SECONDS])
        return server

    async def run_calls() -> None:
        group = Group([draw_server(index) for index in range(3)])

        async def swap_servers() -> None:
            while True:
                await asyncio.sleep(generator.expovariate(2))
                index = generator.randrange(3)
                group.servers[index] = draw_server(index)

        swaps = asyncio.create_task(swap_servers())
        for _ in range(20):
            with contextlib.suppress(UnavailableError):
                await group.client.call(SECRET, Empty(), generator.choice([0.1, 5.0]))
        swaps.cancel()
        group.servers = [create_stand_in(), create_member(1, 2), create_member(2, 2)]
        await group.send_secret()
        assert OLD_IDENTITY not in group.recipients

    run_simulation(run_calls())


def test_one_certificate_at_every_address_is_one_voucher() -> None:
    async def run_call() -> None:
        group = Group([create_stand_in()] * 3)
        with pytest.raises(UnavailableError, match="by 2 replicas, and 1 gave it"):
            await group.send_secret()
        assert group.recipients == []

    run_simulation(run_call())


def test_vouchers_expire_so_that_a_client_learns_of_a_replacement() -> None:
    async def run_calls() -> None:
        group = Group([create_member(index, 0, epoch=0) for index in range(3)])
        await group.send_secret()
        await group.send_secret()
        assert (group.recipients, group.poll_count) == ([OLD_IDENTITY] * 2, 3)
        group.servers[1:] = [create_member(1, 1), create_member(2, 1)]
        await asyncio.sleep(VOUCHER_LIFETIME_SECONDS)
        await group.send_secret()
        assert group.recipients[2:] == [group.servers[1].identity]

    run_simulation(run_calls())


def test_vouchers_slower_than_their_lifetime_still_complete_a_call() -> None:
    async def run_call() -> None:
        group = Group([create_member(index, 1) for index in range(3)])
        for server in group.servers:
            server.delay_seconds = 2 * VOUCHER_LIFETIME_SECONDS
        await group.send_secret()
        assert group.recipients[0] == group.servers[1].identity

    run_simulation(run_call())


def test_hung_first_member_adds_no_wait() -> None:
    async def run_call() -> None:
        group = Group([create_member(index, 2) for index in range(3)])
        group.servers[0].delay_seconds = HUNG_SECONDS
        start_seconds = get_loop_seconds()
        await group.send_secret()
        assert get_loop_seconds() - start_seconds == pytest.approx(0.002)  # Two virtual round trips.
        assert group.recipients == [group.servers[2].identity]

    run_simulation(run_call())


def test_stored_serials_keep_two_replaced_replicas_from_forming_a_majority(tmp_path: Path) -> None:
    async def run_calls() -> None:
        serials_file = tmp_path / "serials.json"
        await Group([create_member(index, 1) for index in range(3)], serials_file).send_secret()
        # The client has seen the first replacement only, and the one member that knows the second is hung.
        group = Group([create_stand_in(0), create_stand_in(1), create_member(2, 2, epoch=2)], serials_file)
        group.servers[2].delay_seconds = HUNG_SECONDS
        with pytest.raises(UnavailableError, match="replaced replica: site-gate-0, serial 0"):
            await group.send_secret()
        assert group.recipients == []

    run_simulation(run_calls())


def test_answer_after_the_majority_still_revokes() -> None:
    async def run_calls() -> None:
        group = Group([create_stand_in(0), create_stand_in(1), create_member(2, 2, epoch=2)])
        await group.send_secret()  # As the request for the plan does, before the files are read.
        await asyncio.sleep(0.01)
        group.recipients.clear()
        with pytest.raises(UnavailableError):
            await group.send_secret()
        assert group.recipients == []

    run_simulation(run_calls())


@pytest.mark.parametrize("error", [NotFoundError("old version"), AuthorizationError("revoked")])
def test_only_a_majority_of_refusals_ends_a_call(error: EgressGateError) -> None:
    async def run_calls() -> None:
        servers = [create_member(index, 1) for index in range(3)]
        servers[0].error = error
        await Group(servers).send_secret()
        servers[2].error = error
        group = Group(servers)
        with pytest.raises(type(error)):
            await group.send_secret()
        assert group.recipients == []

    run_simulation(run_calls())


def test_roster_of_another_site_is_no_voucher() -> None:
    async def run_call() -> None:
        group = Group([create_member(index, 1) for index in range(3)])
        for server in group.servers[1:]:
            server.roster_notes = SiteLogBuilder("other").ledger.roster_notes
        with pytest.raises(VerificationError, match="trust-anchor"):
            await group.send_secret()
        assert group.recipients == []

    run_simulation(run_call())


@pytest.mark.parametrize(
    ("text", "error_type"),
    [("", InputError), ('{"format":1}', InputError), ('{"format":2}', UpgradeNeededError)],
)
def test_invalid_serials_file_is_refused(tmp_path: Path, text: str, error_type: type[Exception]) -> None:
    (tmp_path / "serials.json").write_text(text)
    with pytest.raises(error_type, match=r"serials\.json"):
        ReplicaSerials(tmp_path / "serials.json")


def test_read_only_directory_warns_and_serials_still_apply(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    def refuse_write(path: Path, data: bytes) -> None:
        raise OSError(30, "Read-only file system")

    monkeypatch.setattr(replica_serials, "write_state_file", refuse_write)
    serials = ReplicaSerials(tmp_path / "serials.json")
    with caplog.at_level(logging.WARNING):
        serials.add_roster(verify_chain(CHAINS[0]).roster)
        assert caplog.text == ""  # Nothing is written until a replica is replaced.
        serials.add_roster(verify_chain(CHAINS[1]).roster)
    assert "Read-only file system" in caplog.text
    assert not serials.is_current(OLD_IDENTITY)
    assert not ReplicaSerials(tmp_path / "serials.json").is_current(OLD_IDENTITY)


def test_replacement_revokes_no_replica_of_another_site_in_the_same_directory(tmp_path: Path) -> None:
    path, roster = tmp_path / "serials.json", verify_chain(CHAINS[1]).roster
    ReplicaSerials(path, "site").add_roster(roster)
    ReplicaSerials(path, "other").check_server(PeerIdentity("gate", "other-gate-0", 0))
    ReplicaSerials(path, "other").add_roster(verify_chain(CHAINS[2]).roster)
    assert ReplicaSerials(path, "site").stored_serials == (1, 0, 0)
    assert ReplicaSerials(path, "other").stored_serials == (1, 1, 0)


def test_serials_file_without_an_origin_applies_until_the_administrator_replaces_it(tmp_path: Path) -> None:
    (path := tmp_path / "serials.json").write_text('{"format":1,"minimum_serials":[1,0,0]}')
    chain = verify_chain(CHAINS[1])
    assert not ReplicaSerials(path, chain.anchor.origin).is_current(OLD_IDENTITY)
    ReplicaSerials(path, "other").require_file()
    assert ReplicaSerials.write_file(path, chain) == path
    assert ReplicaSerials(path, chain.anchor.origin).stored_serials == (1, 0, 0)
    with pytest.raises(InputError, match=r"serials-[0-9a-f]{16}\.json does not exist"):
        ReplicaSerials(path, "other").require_file()


def test_serials_file_without_an_origin_applies_to_two_sites_with_equal_serials(tmp_path: Path) -> None:
    (path := tmp_path / "serials.json").write_text('{"format":1,"minimum_serials":[1,0,0]}')
    ReplicaSerials(path, "other").add_roster(verify_chain(CHAINS[1]).roster)
    assert not ReplicaSerials(path, "site").is_current(OLD_IDENTITY)
