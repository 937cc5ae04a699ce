"""One production shard on simulated hosts, and site logs that are signed once for all seeds."""

import copy
import datetime
import functools
from dataclasses import dataclass
from typing import Any

from egressgate.api import shard
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.commands import Pause, Resume
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import Replica
from egressgate.node.environment import Environment
from egressgate.shard.replica import ShardReplica, ShardSettings
from egressgate.shard.service import ShardService
from egressgate.tlog.keys import KeyType, SigningKey
from egressgate.transport.interfaces import PeerIdentity, PeerNetwork
from egressgate.transport.rpc import Endpoint, call_endpoint
from egressgate.transport.signed import Credentials
from tests.simulation.nemesis import FaultDomain
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import (
    SHARD_KEY,
    START_DATE,
    START_TIME_SECONDS,
    VENDOR_KEY,
    SiteLogBuilder,
    derive_key,
)

REQUEST_TIMEOUT_SECONDS = 3.0


@dataclass(frozen=True)
class Branch:
    """A history of one site. Each size in `checkpoints` is witnessed, and has the roster chain in force."""

    origin: str
    leaves: list[Leaf]
    checkpoints: dict[int, tuple[bytes, RosterNotes]]
    key: SigningKey  # Of a replica that is never replaced.
    replaced_key: SigningKey
    replacement_size: int  # The first witnessed size at which `replaced_key` is revoked.

    @property
    def sizes(self) -> list[int]:
        return list(self.checkpoints)

    def build_delivery(self, start: int, end: int) -> shard.Delivery:
        checkpoint, notes = self.checkpoints[end]
        return shard.Delivery(
            roster_notes=notes,
            generation=0,
            start=start,
            leaves=self.leaves[start:end],
            checkpoint=checkpoint,
        )

    def build_request(self) -> shard.MirrorRequest:
        return shard.MirrorRequest(roster_notes=self.checkpoints[self.sizes[0]][1], generation=0)

    def has_checkpoint(self, size: int, checkpoint: bytes | None) -> bool:
        return self.checkpoints.get(size, (None,))[0] == checkpoint


@functools.cache
def build_branches(slot: int) -> tuple[Branch, Branch]:
    """Return two histories of one site, which share their first three checkpoints."""
    log = SiteLogBuilder(f"site-{slot:04}", slot).enable_releases(epsilon="1e6")
    checkpoints: dict[int, tuple[bytes, RosterNotes]] = {}
    _append_nights(log, checkpoints, range(3))
    fork = copy.copy(log)
    fork.ledger, fork.leaves, fork.tree = log.ledger.copy_state(), log.leaves.copy(), copy.deepcopy(log.tree)
    fork.replica_keys = log.replica_keys.copy()
    fork.append_command(Pause())
    fork.append_command(Resume())
    return _finish_branch(log, dict(checkpoints)), _finish_branch(fork, dict(checkpoints))


def _append_nights(
    log: SiteLogBuilder, checkpoints: dict[int, tuple[bytes, RosterNotes]], ages: range
) -> None:
    for age_days in ages:
        for query in ("tasks", "update") if age_days > 2 else ("tasks",):
            log.append_leaf(log.build_release(query, START_DATE - datetime.timedelta(days=age_days)))
            checkpoints[log.ledger.size] = (log.sign_checkpoint(), log.ledger.roster_notes)


def _finish_branch(log: SiteLogBuilder, checkpoints: dict[int, tuple[bytes, RosterNotes]]) -> Branch:
    _append_nights(log, checkpoints, range(3, 5))
    replaced_key, new_key = log.replica_keys[0], derive_key("replacement", KeyType.COSIGNATURE)
    log.append_roster(replicas=(Replica(new_key.verifier.encode()), *log.ledger.chain.roster.replicas[1:]))
    log.replica_keys[0] = new_key
    log.append_handover()
    replacement_size = log.ledger.size + 1
    _append_nights(log, checkpoints, range(5, 8))
    origin = log.ledger.chain.enrolment.origin
    return Branch(origin, log.leaves, checkpoints, log.replica_keys[1], replaced_key, replacement_size)


def create_shard(
    member_id: int, member_count: int, environment: Environment, peers: PeerNetwork, **options: Any
) -> ShardService:
    settings = ShardSettings(
        member_id, member_count, "shard-0", SHARD_KEY, VENDOR_KEY.verifier.encode(), **options
    )
    return ShardService(settings, environment, peers)


def create_shard_domain(hosts: list[Host], weight: float = 1.0) -> FaultDomain:
    def has_recovered(host: Host) -> bool:
        return host.program.replica.verification.is_complete and host.drive.marker is not None

    return FaultDomain(hosts, len(hosts) // 2, weight=weight, has_recovered=has_recovered)


class SimulatedShard:
    def __init__(self, seed: int, member_count: int, **options: Any) -> None:
        """`options` are fields of `ShardSettings`."""
        self.world = World(seed, START_TIME_SECONDS)
        self.names = [f"shard-{member_id}" for member_id in range(member_count)]
        self.hosts = [
            Host(
                self.world,
                name,
                functools.partial(create_shard, member_id, member_count, **options),
                self.names,
            )
            for member_id, name in enumerate(self.names)
        ]
        self._random = self.world.create_generator()
        self._site_http = self.world.create_client("site")
        self._operator_http = self.world.create_client("operator", PeerIdentity("operator", "operator"))

    def get_replica(self, member_id: int) -> ShardReplica:
        return self.hosts[member_id].program.replica

    def get_stored_size(self, member_id: int, branch: Branch) -> int:
        mirror = self.get_replica(member_id).store.find_mirror(branch.origin)
        return mirror.ledger.size if mirror else 0

    async def start_hosts(self) -> None:
        for host in self.hosts:
            if not host.is_running:
                host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in self.hosts))

    async def call_signed(self, member_id: int, endpoint: Endpoint, message: Any, key: SigningKey) -> Any:
        credentials = Credentials(key, "shard-0", SHARD_KEY.verifier, self._random)
        url = self.hosts[member_id].url
        return await call_endpoint(
            self._site_http, url, endpoint, message, REQUEST_TIMEOUT_SECONDS, credentials
        )

    async def call_as_operator(self, member_id: int, endpoint: Endpoint, message: Any) -> Any:
        url = self.hosts[member_id].url
        return await call_endpoint(self._operator_http, url, endpoint, message, REQUEST_TIMEOUT_SECONDS)

    async def deliver_range(self, member_id: int, branch: Branch, start: int, end: int) -> shard.MirrorHead:
        return await self.call_signed(member_id, shard.DELIVER, branch.build_delivery(start, end), branch.key)

    async def read_head(self, member_id: int, branch: Branch) -> shard.MirrorHead:
        return await self.call_signed(member_id, shard.READ_MIRROR_HEAD, branch.build_request(), branch.key)
