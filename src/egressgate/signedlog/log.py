"""`SignedLog`: the interface through which the gate and the model log append and acknowledge entries."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Iterator, Sequence
from typing import Any, Generic

from egressgate.api.awaited_servers import AwaitedServersReply
from egressgate.api.gate import JournalReply
from egressgate.api.log import Acknowledgement
from egressgate.api.shard import MirrorPage
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    CorruptStateError,
    FormatError,
    InputError,
    NotLeaderError,
    RefusedError,
    SequenceError,
    SignatureError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.roster import TreeHead, Witness
from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from egressgate.node.environment import Environment
from egressgate.raft.node import LeaderTask
from egressgate.signedlog.draft import Draft, State
from egressgate.signedlog.exclusion import EXCLUSION_FEATURE
from egressgate.signedlog.features import FeatureNegotiator
from egressgate.signedlog.file_repair import FileRepairer
from egressgate.signedlog.file_search import FileSearch, LogLoss
from egressgate.signedlog.file_space import SpaceCheck
from egressgate.signedlog.forwarding import Forwarder
from egressgate.signedlog.fresh_cosignatures import FreshCosignatures
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.orphan_files import OrphanCollector
from egressgate.signedlog.outbound import WitnessAttempt
from egressgate.signedlog.publisher import PrepareWitnessing, Publisher, Round
from egressgate.signedlog.read_index import ReadIndex
from egressgate.signedlog.records import StoreSetting, decode_record
from egressgate.signedlog.refill import Refiller
from egressgate.signedlog.replica import LogReplica, ReplicaSettings
from egressgate.signedlog.restore_check import RestoreCheck
from egressgate.signedlog.roster_prover import prove_roster
from egressgate.signedlog.view import LogView
from egressgate.tlog.keys import SigningKey, VerifierKey, parse_verifier_key
from egressgate.tlog.merkle import build_inclusion_proof
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

# Nothing is admitted while this much awaits the witnesses, which keeps each delivery within its size limit.
_MAX_UNWITNESSED_BYTES = 16 * 2**20


class SignedLog(Generic[State]):
    """The operations that one replica offers to its service.

    To append: `async with log.open_draft() as draft: index = draft.add_entry(...)`, and then
    `await log.acknowledge_leaf(index)`. To read: `log.check_serving()`, then `log.store`.
    """

    def __init__(
        self,
        settings: ReplicaSettings,
        state_type: type[State],
        environment: Environment,
        peers: PeerNetwork,
        feature_names: Collection[str] = (),
    ) -> None:
        self._replica = replica = LogReplica(settings, state_type, environment, peers)
        self._node = replica.node
        self.environment = environment
        self.store: LogView[State] = replica.store
        self.payloads = replica.payloads
        self.peer_files = replica.peer_files
        self.replicate_files = replica.prefetcher.replicate_files
        self.chunk_push = replica.chunk_push
        self.record_upload = replica.slow_leader.record_upload
        self.track_upload = replica.slow_leader.track_upload
        self.require_space = SpaceCheck(replica.node, replica.payloads, replica.calls).require_space
        self.is_payload_lost = replica.store.is_payload_lost
        self.file_repairer = FileRepairer(replica)
        self._orphan_collector = OrphanCollector(replica, self._confirm_complete_log)
        self.features = FeatureNegotiator(replica, (*feature_names, EXCLUSION_FEATURE))
        read_index = ReadIndex(replica.node, replica.calls, self.require_complete_log)
        self.catch_up_with_leader, self.confirm_copy = (
            read_index.catch_up_with_leader,
            read_index.confirm_copy,
        )
        self.restore_check = RestoreCheck(replica, read_index, self._get_publisher)
        self.excluder = excluder = replica.excluder
        excluder.may_exclude = lambda: (
            self.restore_check.is_checked and self.features.is_enabled(EXCLUSION_FEATURE)
        )
        excluder.has_feature_record = functools.partial(self.features.is_recorded, EXCLUSION_FEATURE)
        excluder.has_restore_record = self.restore_check.has_own_record
        self.refiller = Refiller(replica, self._get_publisher, self.get_mirror)
        self.fresh_cosignatures = FreshCosignatures(replica, self._get_publisher)
        self.prove_roster = functools.partial(prove_roster, replica, self._get_publisher)
        self.check_stop = functools.partial(
            replica.key_check.check_stop, self.file_repairer.require_member_files
        )
        self.key_check, self.connection_check = replica.key_check, replica.connection_check
        self.has_roster_digests = replica.has_roster_digests
        self.use_witness_urls = replica.outbound.use_witness_urls
        self.create_forwarder = functools.partial(Forwarder, replica)
        self._bootstrap = settings.bootstrap
        self._publisher: Publisher[State] | None = None
        self.append_lock = asyncio.Lock()
        self._requested_recheck_count = 0

    async def run(
        self,
        leader_tasks: Sequence[LeaderTask],
        prepare_witnessing: PrepareWitnessing | None = None,
        replica_tasks: Sequence[LeaderTask] = (),
    ) -> None:
        """Run until cancelled, as `replica_tasks` do. `leader_tasks` run while this replica leads."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._node.run())
            repairer = self.file_repairer
            file_tasks = (
                repairer.copy_from_peers_forever,
                repairer.scrub_forever,
                self._orphan_collector.collect_forever,
                self._replica.slow_leader.report_slow_uploads_forever,
                self._replica.slow_leader.detect_slow_disk_forever,
            )
            for replica_task in (*file_tasks, self.restore_check.clear_own_record, *replica_tasks):
                tasks.create_task(replica_task())
            tasks.create_task(self._replica.outbound.journal.wait_for_failure())
            tasks.create_task(self.payloads.write_failure.wait_for_failure())
            tasks.create_task(
                self._node.run_while_leader(lambda: self._run_leader(leader_tasks, prepare_witnessing))
            )

    async def _run_leader(
        self, leader_tasks: Sequence[LeaderTask], prepare_witnessing: PrepareWitnessing | None
    ) -> None:
        replica = self._replica
        try:
            if self.store.state.size == 0:
                draft = Draft(self.store.state)
                draft.add_leaves([build_genesis_leaf(self._bootstrap.roster_notes)])
                await self.commit_draft(draft)
            # A task's proposal during a transfer raises `NotLeaderError`, which cancels that transfer too.
            await replica.key_check.transfer_if_key_is_missing()
            async with asyncio.TaskGroup() as tasks:

                def spawn_task(coroutine: Coroutine[Any, Any, None]) -> None:
                    self._node.add_leader_task(tasks.create_task(coroutine))

                self._publisher = Publisher(replica, spawn_task, prepare_witnessing)
                self._mirror = MirrorLink(replica, self._publisher)
                replica.leader_term = self._node.term
                self.notify_waiters()
                own_tasks: Sequence[LeaderTask] = (
                    self._publisher.publish_forever,
                    self.features.enable_features,
                    self.restore_check.check_members,
                    self.excluder.exclude_forever,
                )
                for leader_task in (*own_tasks, *leader_tasks):
                    spawn_task(leader_task())
        except* NotLeaderError:
            # Raft runs the tasks again if this replica still leads, as it does after a failed transfer.
            raise NotLeaderError(self.leader_id) from None
        finally:
            self._publisher = replica.leader_term = None
            replica.ended_run_count += 1
            self.notify_waiters()

    def _get_publisher(self) -> Publisher[State]:
        if self._publisher is None or not self._node.is_leader:
            raise NotLeaderError(self.leader_id)
        return self._publisher

    def is_halted(self) -> bool:
        """Return whether this replica leads, and has evidence of a rollback."""
        publisher = self._publisher
        return publisher is not None and (publisher.rollback is not None or self._mirror.has_mismatch)

    def require_leadership(self) -> None:
        """Raise `NotLeaderError` unless the leader tasks run here. It asks no other replica."""
        self._get_publisher()

    def get_mirror(self) -> MirrorLink:
        """Return the current term's link, or raise `NotLeaderError`."""
        self.require_leadership()
        return self._mirror

    @property
    def leader_id(self) -> int | None:
        return self._node.leader_id

    @property
    def is_loaded(self) -> bool:
        return self._node.is_loaded

    @property
    def is_checked(self) -> bool:
        """Whether this replica leads, and the log has passed the rollback check."""
        return self._publisher is not None and self._publisher.is_checked

    @property
    def halt_reason(self) -> str | None:
        return self._publisher.rollback.reason if self._publisher and self._publisher.rollback else None

    @property
    def mirror_delay_reason(self) -> str | None:
        """On the leader, why a new entry could fork the log from its mirror. A refill compares them too."""
        if self.get_mirror().is_checked or self.refiller.has_refilled():
            return None
        return "most replicas were rebooted or restored, and the shard has not confirmed the log yet"

    @property
    def may_deliver(self) -> bool:
        return self._publisher is not None and self._publisher.may_deliver

    @property
    def delay_reason(self) -> str | None:
        return self._publisher.delay_reason if self._publisher else None

    @property
    def file_delay_reason(self) -> str | None:
        return self._replica.prefetcher.delay_reason

    def estimate_time(self) -> int | None:
        """Return the agreed time, if this replica leads and has a recent agreement."""
        return self._publisher.clock.estimate_time() if self._publisher else None

    def check_serving(self) -> None:
        """Raise unless this replica may serve its witnessed state."""
        if not self._node.is_loaded or not self._node.is_verified or self.store.state.size == 0:
            raise UnavailableError("this replica is catching up and serves nothing yet")

    def require_complete_log(self) -> None:
        """Raise if this leader is halted, or an election since its last checkpoint may have lost entries."""
        if self.halt_reason is not None:
            raise UnavailableError(self.halt_reason)
        if not self.is_checked and self._get_publisher().has_weak_election_since_checkpoint():
            raise UnavailableError(
                "most replicas were rebooted or restored, and the log has not passed its rollback check: "
                + (self.delay_reason or "the witnesses have not answered yet")
            )

    async def _confirm_complete_log(self) -> None:
        """Raise unless this leader's log covers the present heads of the witnesses and of the mirror."""
        # A halt outlasts many sweeps, and each round would ask every witness.
        is_checked = not self.is_halted() and await self.request_round() is not None
        is_covered = is_checked and await self.refiller.inspect_mirror()
        await self.confirm_leadership()
        if not is_covered or not self.is_checked or self.is_halted():
            raise UnavailableError("the log may lack entries that its witnesses or its mirror hold")

    async def confirm_leadership(self) -> None:
        """Return once `store` reflects everything that was committed before the call."""
        self.require_leadership()
        await self._node.confirm_leadership()

    async def prepare_shutdown(self) -> None:
        await self.excluder.prepare_shutdown()
        await self.transfer_leadership()

    async def transfer_leadership(self, member_id: int | None = None) -> None:
        await self._node.transfer_leadership(member_id)

    async def wait_as_leader(
        self, is_satisfied: Callable[[], bool], timeout_seconds: float | None = None
    ) -> bool:
        """Return `is_satisfied()` once it holds or the timeout expires, or raise `NotLeaderError`.

        It is evaluated after each change of the log, and after `notify_waiters`.
        """
        return await self._replica.wait_as_leader(is_satisfied, timeout_seconds)

    async def wait_until_recheck(self, is_satisfied: Callable[[], bool]) -> bool:
        """Like `wait_as_leader`, with the time until an idle leader's next recheck as the timeout."""
        recheck_count = self._requested_recheck_count
        await self.wait_as_leader(
            lambda: is_satisfied() or self._requested_recheck_count > recheck_count,
            self._replica.draw_recheck_delay_seconds(
                has_suspects=self._replica.outbound.has_suspect_mirror()
            ),
        )
        return is_satisfied()

    async def recheck_paths(self) -> None:
        """Start the rechecks of the witnesses and the mirror now, and wait for that of the witnesses."""
        self._requested_recheck_count += 1
        await self.request_round()

    async def fetch_mirror_page(self, start: int) -> MirrorPage:
        """Return one page of the mirror, unverified. It needs no leadership."""
        chain = self.store.state.chain
        return await self._replica.outbound.fetch_mirror_page(chain, chain.roster.generation, start)

    async def fetch_witness_chains(self, add_chain: Callable[[RosterNotes], None]) -> bool:
        """Pass on each witness's unverified chain, and return whether a quorum sent one. Any replica can."""
        outbound, roster = self._replica.outbound, self.store.state.chain.roster
        keys: set[VerifierKey] = set()

        async def request_chain(witness: Witness, attempt: WitnessAttempt) -> None:
            if not witness.is_standard:
                add_chain((await outbound.fetch_report(attempt, witness)).roster_notes)
                keys.add(parse_verifier_key(witness.key))

        has_quorum = functools.partial(roster.has_witness_quorum, keys)
        await outbound.call_witnesses([roster], request_chain, has_quorum, None, operation="report")
        return has_quorum()

    async def read_chunks(
        self, file: PayloadFile, chunks: range, max_length: int = MAX_RANGE_CHUNK_COUNT
    ) -> bytes:
        """Return verified chunks of a logged file. The caller checks that its entry is witnessed."""
        with self.file_repairer.watch_read(file):
            return await self.payloads.read_chunks(file, chunks, max_length)

    async def read_file(self, file: PayloadFile) -> bytes:
        with self.file_repairer.watch_read(file):
            return await self.payloads.read_file(file)

    async def search_files_forever(self, log_loss: LogLoss) -> None:
        """A leader task. It copies from the shards the files that no replica has, or logs their loss."""
        await FileSearch(self._replica, self.file_repairer).search_forever(lambda: self.may_deliver, log_loss)

    def open_mirror_connection(self) -> None:
        self._replica.outbound.open_mirror_connection()
        self.open_upload_connections()

    def open_upload_connections(self) -> None:
        """If a payload file has no receipt, start its handshakes, which take as long as its entry does."""
        if self.has_undelivered_file():
            heads = self.store.heads
            leaves = itertools.takewhile(
                lambda leaf: leaf.leaf_index >= heads[leaf.generation].delivered_size,
                reversed(self.store.files.leaves),
            )
            chunk_count = sum(file.chunk_count for leaf in leaves for file in leaf.files)
            self._replica.outbound.open_mirror_connection(chunk_count)

    def has_undelivered_file(self) -> bool:
        heads, newest_leaves = self.store.heads, self.store.files.leaves[-1:]
        return any(leaf.leaf_index >= heads[leaf.generation].delivered_size for leaf in newest_leaves)

    def notify_waiters(self) -> None:
        self._replica.changes.notify_waiters()

    async def request_round(self) -> Round | None:
        """Return the outcome of a round of cosignatures that starts after this call; None if it failed."""
        return await self._get_publisher().request_round()

    def get_last_round(self) -> Round | None:
        """Return the outcome of the newest finished round of cosignatures; None if it failed."""
        return self._get_publisher().last_round

    def schedule_rebuild(self, detail: str) -> CorruptStateError:
        """Schedule a rebuild of the derived state from the Raft log, and return the error to raise."""
        return self._replica.schedule_rebuild(detail)

    def find_signing_key(self, verifier_key: str) -> SigningKey | None:
        return self._replica.keyring.find_key(verifier_key)

    async def read_awaited_servers(self) -> AwaitedServersReply:
        self.require_leadership()
        return AwaitedServersReply(description=self._replica.outbound.awaited_servers.describe_servers())

    def read_send_journal(self, offset: int) -> JournalReply:
        return self._replica.outbound.journal.read_page(offset)

    async def sync_send_journal(self) -> None:
        await self._replica.outbound.journal.sync_records()

    async def commit_setting(self, name: str, value: bytes | None) -> None:
        """Replace a replicated value outside the tree. None removes it."""
        await self._replica.commit_record(StoreSetting(name, self.store.settings.get(name), value))

    def has_weak_election_since_setting(self, name: str) -> bool:
        """Return whether an election may have lost records, after the last commit of the setting `name`."""
        return self._node.has_weak_election_since(
            lambda data: isinstance(record := decode_record(data), StoreSetting) and record.name == name
        )

    async def commit_draft(self, draft: Draft[State]) -> None:
        """Commit `draft` without the admission checks of `open_draft`."""
        await self._replica.commit_draft(draft)

    async def start_generation(self, draft: Draft[State]) -> None:
        """Commit the first leaves of a successor log, and repeat the rollback check."""
        await self._replica.key_check.require_successor_credentials(*draft.state.chain.rosters[-2:])
        await self.commit_draft(draft)
        self._get_publisher().start_round()

    @contextlib.asynccontextmanager
    async def open_draft(
        self, *, is_time_required: bool = True, is_mirror_required: bool = True
    ) -> AsyncIterator[Draft[State]]:
        """Yield a draft under the append lock, and commit its leaves in one record when the block ends."""
        publisher = self._get_publisher()
        # Witnesses that were restored with the log would cosign an entry that contradicts the mirror.
        if is_mirror_required and not await self.wait_as_leader(
            lambda: self.mirror_delay_reason is None, CALL_TIMEOUT_SECONDS
        ):
            raise UnavailableError(self.halt_reason or self.mirror_delay_reason or "")
        async with self.append_lock:
            if not await self.wait_as_leader(lambda: self._may_admit(publisher), CALL_TIMEOUT_SECONDS):
                raise UnavailableError(publisher.delay_reason or "earlier entries are not witnessed yet")
            time_seconds = await publisher.confirm_time()
            draft = Draft(self.store.state, time_seconds)
            if draft.state.outgoing_epoch is not None:  # A roster can commit while the time is confirmed.
                raise UnavailableError(publisher.delay_reason or "the handover is not witnessed yet")
            if is_time_required and draft.agreed_time_seconds is None:
                raise UnavailableError(publisher.delay_reason or "the time is not confirmed yet")
            yield draft
            if draft.leaves:
                if self._get_publisher() is not publisher or not publisher.is_checked:
                    raise UnavailableError("the log must pass the rollback check again")
                await self.commit_draft(draft)

    def _may_admit(self, publisher: Publisher[State]) -> bool:
        has_room = self.store.head.unwitnessed_size_bytes < _MAX_UNWITNESSED_BYTES
        return publisher.is_checked and self.store.state.outgoing_epoch is None and has_room

    async def acknowledge_leaf(self, index: int) -> Acknowledgement:
        """Wait until a witnessed checkpoint covers leaf `index` of the newest generation, and prove it."""
        store, generation = self.store, self.store.generation
        await self.wait_as_leader(lambda: store.head.witnessed_size > index, CALL_TIMEOUT_SECONDS)
        checkpoint = store.head.checkpoint
        if checkpoint is None or checkpoint.size <= index or checkpoint.generation != generation:
            raise UnavailableError(self.delay_reason or "the entry is committed but not witnessed yet")
        return Acknowledgement(
            index=index,
            entry=store.read_leaf(generation, index)[0].entry,
            proof=build_inclusion_proof(index, checkpoint.size, store.get_subtree_reader(generation)),
            checkpoint=checkpoint.note,
            roster_notes=store.state.roster_notes[: checkpoint.epoch + 1],
        )

    def count_witnessed_links(self) -> int:
        return self._replica.count_witnessed_links()

    def get_last_witnessed(self) -> TreeHead:
        size = self.store.head.witnessed_size
        return TreeHead(size, self.store.build_checkpoint(size).root.hex())

    def is_ready(self) -> bool:
        is_working = self._publisher is None or (self._publisher.is_checked and self.delay_reason is None)
        has_leader = self._node.is_loaded and self._node.is_verified and self._node.leader_id is not None
        has_checkpoint = self.store.head.witnessed_size > 0
        is_serving = has_leader and is_working and has_checkpoint and not self._node.lacks_space
        return is_serving and not self._replica.key_check.has_missed_rotation()

    def collect_metrics(self) -> dict[str, float]:
        return self._node.collect_metrics() | {
            **self.excluder.build_report().collect_metrics(),
            "log_size": self.store.head.size,
            "log_witnessed_size": self.store.head.witnessed_size,
            "log_missing_payloads": self.file_repairer.missing_count,
            "log_generation": self.store.generation,
            "mirror_hedges_total": self._replica.outbound.count_hedges(),
            "relayed_requests_total": self._replica.relay_server.relayed_count,
            "is_halted": float(self.halt_reason is not None),
            "is_delayed": float(self.delay_reason is not None),
        }


@contextlib.contextmanager
def refuse_invalid_entry() -> Iterator[None]:
    """Report the ledger's rejection of a client's entry as that client's error."""
    try:
        yield
    except FormatError as error:
        raise InputError(error.detail) from error
    except SignatureError as error:
        raise AuthorizationError(f"the request is {error.detail}") from error
    except SequenceError as error:
        raise ConflictError(error.detail) from error
    except VerificationError as error:
        raise RefusedError(error.detail) from error
