"""The parts of one replica that outlive a term: its Raft node, store, keys and outbound module."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic

import msgspec

from egressgate.api.log import Bootstrap
from egressgate.errors import CorruptStateError, InputError, NotLeaderError, UpgradeNeededError
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.environment import Environment
from egressgate.node.payload_store import DEFAULT_DIRECTORY_NAME, PayloadStore
from egressgate.node.peer_files import PeerChunksRequest, PeerFiles
from egressgate.node.waiting import ChangeSignal
from egressgate.raft.node import RaftNode, RaftTiming
from egressgate.raft.proposals import propose_record, schedule_rebuild
from egressgate.raft.record_files import RecordFiles
from egressgate.raft.work_monitor import WorkMonitor
from egressgate.signedlog.chunk_push import ChunkPush
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS, SignedLogConfig
from egressgate.signedlog.draft import Draft, State
from egressgate.signedlog.exclusion import MemberExcluder
from egressgate.signedlog.file_prefetch import FilePrefetcher
from egressgate.signedlog.key_check import KeyCheck
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.records import AppendLeaves, AppendReplayableLeaves, Record, RefillLeaves
from egressgate.signedlog.relay import RelayClient, RelayServer
from egressgate.signedlog.replica_signing import CosignRequest, ReplicaSigner
from egressgate.signedlog.roster_check import ConnectionCheck
from egressgate.signedlog.slow_leader import MonitoredDirectory, SlowLeaderDetector
from egressgate.signedlog.store import LogStore
from egressgate.storage.files import MAX_SETTINGS_FILE_SIZE_BYTES, read_bounded_file
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import load_signing_keys
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import draw_recheck_seconds


@dataclass(frozen=True, slots=True)
class ReplicaSettings:
    """A replica's configuration as values, with no paths."""

    member_id: int
    member_count: int
    bootstrap: Bootstrap
    load_keys: Callable[[], Sequence[SigningKey]]
    recheck_interval_seconds: float = DEFAULT_RECHECK_INTERVAL_SECONDS
    timing: RaftTiming = field(default_factory=RaftTiming)


class _BootstrapHeader(msgspec.Struct, frozen=True):
    format: int = 1


def load_settings(config: SignedLogConfig) -> ReplicaSettings:
    data = read_bounded_file(config.bootstrap_file, "bootstrap_file", 16 * MAX_SETTINGS_FILE_SIZE_BYTES)
    try:
        if (file_format := msgspec.json.decode(data, type=_BootstrapHeader).format) > 1:
            raise UpgradeNeededError(f"upgrade needed: {config.bootstrap_file} has format {file_format}")
        bootstrap = msgspec.json.decode(data, type=Bootstrap)
    except (ValueError, RecursionError) as error:
        raise InputError(f"cannot read bootstrap_file {config.bootstrap_file}: {error}") from error
    return ReplicaSettings(
        config.member_id,
        len(config.peer_addresses),
        bootstrap,
        lambda: load_signing_keys(config.key_directory),
        config.recheck_interval_seconds,
        RaftTiming(exclusion_timeout_seconds=config.exclusion_timeout_seconds),
    )


class LogReplica(Generic[State]):
    def __init__(
        self, settings: ReplicaSettings, state_type: type[State], environment: Environment, peers: PeerNetwork
    ) -> None:
        member_id = settings.member_id
        self.environment = environment
        self.recheck_interval_seconds = settings.recheck_interval_seconds
        self.changes = ChangeSignal()
        disk_monitor = WorkMonitor(2 * settings.timing.heartbeat_seconds)
        directory = environment.disk.open_directory(DEFAULT_DIRECTORY_NAME)
        self.payloads = PayloadStore(environment, directory=MonitoredDirectory(directory, disk_monitor))
        self.store = LogStore(
            state_type, lambda index: self.node.read_record(index), self._handle_change, self.schedule_rebuild
        )
        self.peer_files = PeerFiles(peers, {self.payloads.directory_name: self.payloads}.get)
        record_files = RecordFiles(
            self.payloads,
            self.peer_files,
            self.store.files,
            lambda ids: self.excluder.select_file_sources(ids),
        )
        self.node: RaftNode = RaftNode(
            member_id, settings.member_count, environment, peers, self.store, settings.timing, record_files
        )
        self.keyring = keyring = Keyring(settings.load_keys)
        self.outbound = Outbound(
            environment, member_id, keyring, lambda: self.store.state.chain, self.schedule_rebuild
        )
        self.signer = ReplicaSigner(member_id, self.node, self.store, keyring, environment)
        self.calls = CallDispatcher()
        self.calls.add_handler(CosignRequest, self.signer.handle_cosign_request)
        self.calls.add_handler(PeerChunksRequest, self.peer_files.serve_chunks)
        self.excluder: MemberExcluder = MemberExcluder(self.node, self.calls, settings.timing)
        self.peer_files.call_on_link = self._call_leader_on_link
        self.slow_leader = SlowLeaderDetector(
            self.node, settings.timing, self.calls, environment.disk, directory, disk_monitor
        )
        self.chunk_push = ChunkPush(self.node, peers, self.calls, self.payloads, environment)
        self.prefetcher = FilePrefetcher(
            self.node, record_files, self.calls, self.slow_leader, self.chunk_push
        )
        self.key_check = KeyCheck(self.node, peers, self.store, keyring, self.calls)
        self.connection_check = ConnectionCheck(self.node, self.store, environment, self.outbound, self.calls)
        self.outbound.count_omitted_links = lambda: self.count_witnessed_links() * self.has_roster_digests()
        self.outbound.get_receipted_size = self._get_receipted_size
        self.outbound.relays = RelayClient(self.node, self.calls, environment.random)
        self.relay_server = RelayServer(self.node, self.calls, self.outbound)
        self.node.set_call_handler(self.calls.handle_call)
        peers.set_bulk_handler(self.calls.handle_call)  # Chunks are also forwarded and relayed.
        self._was_verified, self._witnessed_size = False, 0  # At the previous change.
        self._checkpoint_time_seconds = environment.get_time_seconds()  # When the witnessed size changed.
        self._weak_quorum_count: int | None = None  # When this process last saw a new checkpoint commit.
        self.leader_term: int | None = None  # The term whose leader tasks are running.
        # Ended runs of the leader tasks. A term has several if a transfer of leadership fails.
        self.ended_run_count = 0
        self._peers = peers
        self._timing = settings.timing
        self._enforced_roster_note = ""

    def _get_receipted_size(self, generation: int) -> int:
        """A relay may not have applied the first record of `generation` yet."""
        return self.store.heads[generation].delivered_size if generation < len(self.store.heads) else 0

    def count_witnessed_links(self) -> int:
        return max((head.checkpoint.epoch + 1 for head in self.store.heads if head.checkpoint), default=0)

    def has_roster_digests(self) -> bool:
        """Return whether the log's format excludes readers that need its whole chain in each request."""
        state = self.store.state
        return isinstance(state, SiteLedger) and state.supports_feature(LogFeature.ROSTER_DIGESTS)

    @property
    def may_have_lost_entries(self) -> bool:
        """False once a leader passed the rollback check, as a new checkpoint shows, until a weak quorum."""
        return self._weak_quorum_count != self.node.weak_quorum_count

    async def commit_record(self, record: Record) -> None:
        await propose_record(self.node, record)

    async def commit_draft(self, draft: Draft[State], *, is_refill: bool = False) -> None:
        """Commit the draft's leaves as one record, on condition that the log is still its base state."""
        generation = draft.state.chain.roster.generation
        omits_files = is_refill and any(map(draft.state.list_files, draft.leaves))
        fields = generation, draft.base_state.size, draft.leaves, draft.attempt_ids
        record = (
            AppendReplayableLeaves(*fields, draft.replay_records)
            if draft.replay_records
            else (RefillLeaves if omits_files else AppendLeaves)(*fields)
        )
        self.store.proposed_draft = draft
        try:
            await self.commit_record(record)
        finally:
            self.store.proposed_draft = None

    async def wait_as_leader(
        self, is_satisfied: Callable[[], bool], timeout_seconds: float | None = None
    ) -> bool:
        """Like `ChangeSignal.wait_until`, but raise `NotLeaderError` if the current leadership ends first."""
        is_leading, run_count = self.leader_term is not None, self.ended_run_count

        def is_deposed() -> bool:
            return not is_leading or self.ended_run_count != run_count or not self.node.is_leader

        await self.changes.wait_until(lambda: is_deposed() or is_satisfied(), timeout_seconds)
        if is_deposed():
            raise NotLeaderError(self.node.leader_id)
        return is_satisfied()

    async def wait_for_leader_tasks(self) -> None:
        """Followers learn of a new leader before it has applied the earlier terms and can serve them."""
        await self.changes.wait_until(
            lambda: self.leader_term is not None or not self.node.is_leader,
            self._timing.election_timeout_seconds,
        )

    def schedule_rebuild(self, detail: str) -> CorruptStateError:
        return schedule_rebuild(self.node, detail)

    def draw_recheck_delay_seconds(self, *, has_suspects: bool = False) -> float:
        idle_seconds = self.environment.get_time_seconds() - self._checkpoint_time_seconds
        return draw_recheck_seconds(
            idle_seconds, self.recheck_interval_seconds, self.environment.random, has_suspects=has_suspects
        )

    def _call_leader_on_link(
        self, member_id: int, request: bytes, timeout_seconds: float
    ) -> Awaitable[bytes] | None:
        """Only the leader's heartbeats show that its link works."""
        is_leader = member_id == self.node.leader_id
        return self.node.call_member(member_id, request, timeout_seconds) if is_leader else None

    def _handle_change(self) -> None:
        state, witnessed_size = self.store.state, self.store.head.witnessed_size
        if witnessed_size != self._witnessed_size:
            self._checkpoint_time_seconds = self.environment.get_time_seconds()
        if not self.node.is_verified:
            self._weak_quorum_count = None
        elif self._was_verified and witnessed_size > self._witnessed_size:
            self._weak_quorum_count = self.node.weak_quorum_count
        self._was_verified, self._witnessed_size = self.node.is_verified, witnessed_size
        if len(state.roster_notes) > 1 and state.roster_notes[-1] != self._enforced_roster_note:
            self._enforced_roster_note = state.roster_notes[-1]
            for member_id, member in enumerate(state.chain.roster.replicas):
                self._peers.set_minimum_serial(member_id, member.serial)
        self.changes.notify_waiters()
