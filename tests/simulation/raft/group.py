"""A group of real `RaftNode`s on the fake runtime, with a state machine that records what it applies."""

import sqlite3
from collections.abc import Awaitable
from typing import TypeVar

from egressgate.node.environment import Environment
from egressgate.node.waiting import run_with_background_tasks
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.raft.slow_link import PaddingRequest, serve_padding
from egressgate.signedlog.exclusion import MemberExcluder
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.storage.sealed import seal, unseal
from egressgate.transport.interfaces import PeerNetwork
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import wait_until

Result = TypeVar("Result")


class RecordList:
    """Keeps every record, and checks it against what any other member applied at the same index."""

    def __init__(self, history: dict[int, bytes]) -> None:
        self._history = history
        self.records: dict[int, bytes] = {}

    def load_state(self, database: sqlite3.Connection) -> None:
        self.database = database
        database.execute("CREATE TABLE IF NOT EXISTS records (log_index INTEGER PRIMARY KEY, data BLOB)")
        self.records = {index: unseal(data) for index, data in database.execute("SELECT * FROM records")}

    def apply_record(self, index: int, data: bytes) -> int:
        assert self._history.setdefault(index, data) == data, f"two records committed at index {index}"
        assert index > next(reversed(self.records), 0), f"index {index} was applied out of order"
        self.database.execute("INSERT INTO records VALUES (?, ?)", (index, seal(data)))
        self.records[index] = data
        return index

    def finish_batch(self) -> None:
        pass

    def save_state(self) -> None:
        pass


class RecordNode(RaftNode):
    machine: RecordList
    excluder: MemberExcluder

    async def run(self) -> None:
        await run_with_background_tasks(super().run(), self.run_while_leader(self.excluder.exclude_forever))


class RaftGroup:
    def __init__(self, member_count: int = 3, seed: int = 0, timing: RaftTiming | None = None) -> None:
        self.world = World(seed)
        self.network = self.world.network
        self.history: dict[int, bytes] = {}
        self.names = [f"member-{member_id}" for member_id in range(member_count)]
        self._timing = timing or RaftTiming()
        self.hosts = [self._create_host(member_id) for member_id in range(member_count)]

    @property
    def nodes(self) -> list[RecordNode]:
        return [host.program for host in self.hosts]

    async def start_members(self) -> RecordNode:
        """Start every stopped member, wait until all are verified, and return the leader."""
        for host in self.hosts:
            if not host.is_running:
                host.start_process()
        await wait_until(lambda: all(node.is_verified for node in self.nodes))
        return await self.wait_for_leader()

    def find_leader(self) -> RecordNode | None:
        responsive_nodes = [
            host.program for host in self.hosts if host.is_running and not host.process.is_paused
        ]
        return max(
            (node for node in responsive_nodes if node.is_leader), key=lambda node: node.term, default=None
        )

    async def wait_for_leader(self) -> RecordNode:
        await wait_until(self.find_leader)
        return self.find_leader()

    async def call_on(self, node: RecordNode, call: Awaitable[Result]) -> Result:
        """Run `call` in the process of `node`, so that it pauses and dies with that process."""
        return await self.hosts[node.member_id].process.create_task(call)

    async def commit_records(self, *records: bytes) -> list[int]:
        leader = await self.wait_for_leader()
        return [await self.call_on(leader, leader.propose(record)) for record in records]

    async def wait_for_convergence(self, timeout_seconds: float = 30.0) -> None:
        await wait_until(
            lambda: all(node.is_verified and node.machine.records == self.history for node in self.nodes),
            timeout_seconds,
        )

    def _create_host(self, member_id: int) -> Host[RecordNode]:
        def create_node(environment: Environment, peers: PeerNetwork) -> RecordNode:
            machine = RecordList(self.history)
            node = RecordNode(member_id, len(self.names), environment, peers, machine, self._timing)
            node.machine = machine
            calls = CallDispatcher()
            calls.add_handler(PaddingRequest, serve_padding)
            node.excluder = MemberExcluder(node, calls, self._timing)
            node.excluder.may_exclude = node.excluder.has_feature_record = lambda: True
            node.set_call_handler(calls.handle_call)
            peers.set_bulk_handler(calls.handle_call)
            return node

        return Host(self.world, self.names[member_id], create_node, self.names)
