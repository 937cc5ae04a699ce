"""The parts of a shard replica that its site-facing and operator-facing endpoints share."""

from dataclasses import dataclass

from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.node.environment import Environment
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.raft.proposals import propose_record, schedule_rebuild
from egressgate.shard.records import Record
from egressgate.shard.store import ShardStore
from egressgate.tlog.keys import SigningKey
from egressgate.transport.interfaces import PeerNetwork

# A night of 340 sites is 7 MiB. Its mirrors are saved after the burst, not while sites wait.
SHARD_TIMING = RaftTiming(max_unsaved_size_bytes=16 << 20)


@dataclass(frozen=True, slots=True)
class ShardSettings:
    """A replica's configuration as values, with no paths."""

    member_id: int
    member_count: int
    shard: str
    key: SigningKey
    vendor_key: str
    timing: RaftTiming = SHARD_TIMING


class ShardReplica:
    def __init__(self, settings: ShardSettings, environment: Environment, peers: PeerNetwork) -> None:
        self.settings = settings
        self.store = ShardStore(lambda index: self.node.read_record(index), self._report_damage)
        self.node: RaftNode = RaftNode(
            settings.member_id, settings.member_count, environment, peers, self.store, settings.timing
        )
        self.run_in_worker = environment.run_in_worker
        self._environment = environment
        self._confirmed_term: int | None = None

    def get_time_seconds(self) -> int:
        return max(0, int(self._environment.get_time_seconds()))

    async def confirm_leadership(self) -> None:
        """Return once `store` reflects everything that was committed before the call."""
        term = self.node.term
        await self.node.confirm_leadership()
        if not self.node.is_verified:
            raise UnavailableError("this replica is catching up and serves nothing yet")
        self._confirmed_term = term

    async def require_leadership(self) -> None:
        """Like `confirm_leadership`, but once for each term. The caller's commit confirms its reply."""
        if not (self.node.is_leader and self.node.is_verified and self.node.term == self._confirmed_term):
            await self.confirm_leadership()

    async def commit_record(self, record: Record) -> None:
        await propose_record(self.node, record)

    def _report_damage(self, detail: str) -> CorruptStateError:
        return schedule_rebuild(self.node, detail)
