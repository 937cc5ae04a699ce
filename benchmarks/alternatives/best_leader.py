"""Compares routing through followers with electing the best-connected member, in virtual time.

    python -m benchmarks.alternatives.best_leader

The alternative forwards and relays nothing. When a client reaches a follower, or the leader's work stalls,
the leader collects every member's report, and `select_best_leader` decides. See journal/routing.md.
"""

import asyncio
import contextlib
import functools
import logging
import math
import statistics
from collections.abc import Mapping
from typing import Any
from unittest import mock

import msgspec

from egressgate.api import gate
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import UnavailableError
from egressgate.gate.service import GateService
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from tests.simulation.path_faults import Fault, inject_faults, list_path_faults
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.support.policy_version import FixedVersionClient
from tests.unit.gate import site as site_module

CLIENT_MEMORY_SECONDS = 2.0  # A report names the clients that reached the member within this time.
HOLD_DOWN_SECONDS = 0.5  # A new leader gets this long to make progress.
POLL_SECONDS = 0.005  # Virtual time is free, so this prototype polls where a product would be notified.
TIMEOUT_SECONDS = 60.0
TRIAL_COUNT = 10


class MemberReport(msgspec.Struct, frozen=True):
    reaches_witnesses: bool
    reaches_shard: bool
    client_roles: frozenset[str]


class ReportRequest(msgspec.Struct, frozen=True, array_like=True, tag="report/1"):
    pass


class WaitingClientNotice(msgspec.Struct, frozen=True, array_like=True, tag="waiting-client/1"):
    role: str


def select_best_leader(reports: Mapping[int, MemberReport], leader_id: int, next_step: str) -> int:
    """Prefer the member that can take `next_step` of the pending work, then the one with the most paths."""

    def compute_rank(member_id: int) -> tuple[int, ...]:
        report = reports[member_id]
        steps = {
            *report.client_roles,
            *["witnesses"] * report.reaches_witnesses,
            *["shard"] * report.reaches_shard,
        }
        return next_step in steps, len(steps), member_id == leader_id

    return max(reports, key=compute_rank)


class BestLeaderGate(GateService):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._replica = replica = self.log._replica
        self._request_times: dict[str, float] = {}  # By the client's role.
        self._waiting_role: str | None = None
        replica.outbound.relays = None
        replica.calls.add_handler(ReportRequest, self._build_report)
        replica.calls.add_handler(WaitingClientNotice, self._record_waiting_client)
        self._forwarder._send_to_leader = self._report_waiting_client

    async def run(self) -> None:
        await asyncio.gather(super().run(), self._select_leaders_forever())

    async def handle_request(self, request: Request) -> Response:
        self._request_times[request.peer.role] = get_loop_seconds()
        return await super().handle_request(request)

    async def _report_waiting_client(self, request: Request, _serials: list[int]) -> Response:
        node = self._replica.node
        if node.leader_id not in (None, node.member_id):
            node.notify_member(node.leader_id, msgspec.msgpack.encode(WaitingClientNotice(request.peer.role)))
        raise UnavailableError("this member forwards nothing")

    async def _record_waiting_client(self, _sender_id: int, notice: WaitingClientNotice) -> bytes:
        self._waiting_role = notice.role
        return b""

    async def _build_report(self, *_: object) -> bytes:
        async def probe_server(url: str) -> bool:
            with contextlib.suppress(UnavailableError):
                return bool(await self.log.environment.http.send_request(url, probe, MIN_OVERDUE_SECONDS))
            return False

        chain, probe = self.log.store.state.chain, Request("GET", "/", needs_new_connection=True)
        witnesses, shards = await asyncio.gather(
            asyncio.gather(*(probe_server(each.url) for each in chain.roster.witnesses)),
            asyncio.gather(*map(probe_server, chain.enrolment.mirror.urls)),
        )
        start_seconds = get_loop_seconds() - CLIENT_MEMORY_SECONDS
        roles = frozenset(role for role, seconds in self._request_times.items() if seconds > start_seconds)
        return msgspec.msgpack.encode(
            MemberReport(sum(witnesses) >= chain.roster.witness_threshold, any(shards), roles)
        )

    def _get_pending_step(self) -> str | None:
        head = self.log.store.head
        if head.delivered_size == head.size:
            return None
        return "witnesses" if head.witnessed_size < head.size else "shard"

    async def _select_leaders_forever(self) -> None:
        node, progress_seconds, head, term = self._replica.node, 0.0, None, 0
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if node.term != term:
                term = node.term
                await asyncio.sleep(HOLD_DOWN_SECONDS)
            if head != self.log.store.head or self._get_pending_step() is None or not node.is_leader:
                progress_seconds, head = get_loop_seconds(), self.log.store.head
            waiting_role, self._waiting_role = self._waiting_role, None
            if node.is_leader and (
                waiting_role or get_loop_seconds() > progress_seconds + MIN_OVERDUE_SECONDS
            ):
                next_step = self._get_pending_step() or waiting_role
                successor_id = select_best_leader(await self._collect_reports(), node.member_id, next_step)
                if successor_id != node.member_id and node.is_leader:
                    await self._transfer_leadership(successor_id)

    async def _collect_reports(self) -> dict[int, MemberReport]:
        node, request = self._replica.node, msgspec.msgpack.encode(ReportRequest())
        calls = [
            self._build_report()
            if member_id == node.member_id
            else node.call_member(member_id, request, 2 * MIN_OVERDUE_SECONDS)
            for member_id in range(node.member_count)
        ]
        replies = enumerate(await asyncio.gather(*calls, return_exceptions=True))
        return {
            member_id: msgspec.msgpack.decode(reply, type=MemberReport)
            for member_id, reply in replies
            if isinstance(reply, bytes)
        }

    async def _transfer_leadership(self, successor_id: int) -> None:
        node = self._replica.node
        driver, leadership = node._require_leadership()

        def choose_successor() -> int | None:
            current_ids = leadership.list_current_followers(driver.replica.log.last.log_index)
            return successor_id if successor_id in current_ids else None

        with mock.patch.object(leadership, "_choose_successor", choose_successor):
            await node.transfer_leadership()


WITNESSES = [f"witness-{index}.example" for index in range(4)]
SHARDS = [f"shard-{index}" for index in range(3)]
GATES = LEADER, FIRST, SECOND = [f"gate-{index}" for index in range(3)]
VENDOR = WITNESSES + SHARDS
list_drops = functools.partial(list_path_faults, "drop")
MISSED_LEADER = list_drops(["releaser"], [LEADER])

CASES: dict[str, list[Fault]] = {
    "No fault": [],
    "The leader refuses the releaser": list_path_faults("refuse", ["releaser"], [LEADER]),
    "The releaser misses the leader": MISSED_LEADER,
    "The auditor misses the leader": list_drops(["auditor"], [LEADER]),
    "The leader misses the vendor": list_drops([LEADER], VENDOR),
    "The leader misses the shard": list_drops([LEADER], SHARDS),
    "The releaser misses the leader, and a follower the vendor": MISSED_LEADER + list_drops([FIRST], VENDOR),
    "The same with both followers": MISSED_LEADER + list_drops([FIRST, SECOND], VENDOR),
    "The releaser, the auditor and the vendor each miss another replica": MISSED_LEADER
    + list_drops(["auditor"], [FIRST])
    + list_drops([SECOND], VENDOR),
    "One follower alone reaches the witnesses, and the other the shard": list_drops(
        [LEADER, SECOND], WITNESSES
    )
    + list_drops([LEADER, FIRST], SHARDS),
    "One shard replica is cut off": list_drops(GATES + SHARDS, [SHARDS[1]]),
    "A firewall forgets its connections to the vendor": list_path_faults("forget", GATES, VENDOR),
    "The vendor is busy for 1 s": [Fault("busy", name) for name in VENDOR],
    "The leader hangs": [Fault("hang", LEADER)],
}


async def run_trial(faults: list[Fault], trial_index: int) -> tuple[float, int]:
    """Return the time for a release and then a current head, and the elections in the minute of the fault."""
    site = site_module.SimulatedSite()
    await site.start_hosts()

    def create_client(role: str) -> GroupClient:
        http = FixedVersionClient(site.world.create_client(role, PeerIdentity(role, role)))
        return GroupClient(
            refuse_replaced_replicas(http, lambda: site.keys.ledger.chain), [host.url for host in site.gates]
        )

    def get_term() -> int:
        return max(host.program.log._replica.node.term for host in site.gates)

    await site.release_window(1)
    await asyncio.sleep(5 + 0.37 * trial_index)  # Each trial meets another phase of the heartbeat.
    start_seconds, term, seconds = get_loop_seconds(), get_term(), math.inf
    inject_faults(site.world, site.gates + site.witnesses + site.shards, faults)
    releaser, request = create_client("releaser"), site.build_request()
    with contextlib.suppress(TimeoutError, UnavailableError):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (await releaser.call(gate.RELEASE, request, TIMEOUT_SECONDS)).outcomes[
                -1
            ].status != "delivered":
                pass
            await create_client("auditor").call(
                gate.READ_HEAD, gate.HeadRequest(is_linearizable=True), TIMEOUT_SECONDS
            )
            seconds = get_loop_seconds() - start_seconds
    await asyncio.sleep(start_seconds + TIMEOUT_SECONDS - get_loop_seconds())
    return seconds, get_term() - term


def measure_case(gate_type: type[GateService], faults: list[Fault]) -> str:
    with mock.patch.object(site_module, "GateService", gate_type):
        times, counts = zip(
            *(run_simulation(run_trial(faults, each)) for each in range(TRIAL_COUNT)), strict=True
        )
    return f"{statistics.median(times):.2f}, {max(times):.2f} | {max(counts)}"


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    print(
        "| Case | Routing: median and worst, s | Elections | Best leader: median and worst, s | Elections |"
    )
    print("| --- | --- | --- | --- | --- |")
    for name, case_faults in CASES.items():
        cells = (measure_case(gate_type, case_faults) for gate_type in (GateService, BestLeaderGate))
        print(f"| {name} | {' | '.join(cells)} |", flush=True)
