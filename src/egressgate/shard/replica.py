"""One replica of a shard. The replicas have no leader, because each site has already ordered its own log."""

import asyncio
import contextlib
import logging
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Any

from egressgate.api.node_status import ConfirmedCopy, StopVerdict
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.roster import Enrolment
from egressgate.node.environment import Environment
from egressgate.node.peer_files import PeerFiles
from egressgate.node.waiting import ChangeSignal
from egressgate.shard.copy_check import confirm_copy
from egressgate.shard.erasure_rule import ErasureFacts
from egressgate.shard.exchange import Exchanger
from egressgate.shard.exclusion import ShardExcluder
from egressgate.shard.file_copies import FileCopier
from egressgate.shard.file_quorum import FileQuorum
from egressgate.shard.file_repair import ShardFileRepairer
from egressgate.shard.loss_record import LossRecord
from egressgate.shard.member_copy import MemberCopier
from egressgate.shard.member_monitor import MemberMonitor
from egressgate.shard.migration import migrate_raft_storage
from egressgate.shard.mirror_transfer import MirrorTransfers
from egressgate.shard.model_files import ModelFileStager
from egressgate.shard.object_mover import ObjectMover
from egressgate.shard.object_remover import ObjectRemover
from egressgate.shard.payload_remover import PayloadRemover
from egressgate.shard.peer_messages import (
    DISK_USAGE_REQUEST,
    FEATURES_REQUEST,
    LOSS_TIME_REQUEST,
    MEMBER_STATE_REQUEST,
    OWN_FEATURES,
    REFILL_STATUS_REQUEST,
    AbsenceStatement,
    Changes,
    ChangesRequest,
    CopyRequest,
    Done,
    FilesOffer,
    ForwardsReply,
    ForwardsRequest,
    LossTime,
    MissingFiles,
    MissingFilesRequest,
    Offer,
    PartsAnswer,
    PartsOffer,
    PeerReply,
    PeerRequest,
    RemovalReport,
    RemovalRequest,
    StateNotice,
    TransferPageRequest,
)
from egressgate.shard.peers import Peer, PeerGroup
from egressgate.shard.pending_forwards import PendingForwards
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, DIVERGENCE_REASON, DivergedError, Quorum
from egressgate.shard.quota import DEFAULT_SITE_QUOTA_MIB, SiteQuota
from egressgate.shard.record_log import RecordLog
from egressgate.shard.records import Record, StoreErasure
from egressgate.shard.repair import (
    MAX_CALL_TIMEOUT_SECONDS,
    REPAIR_INTERVAL_SECONDS,
    URGENT_INTERVAL_SECONDS,
    Repairer,
)
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.stop_check import check_stop
from egressgate.shard.store import Replay, ShardStore
from egressgate.shard.store_marker import check_store_setting
from egressgate.shard.verification import Verification
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS
from egressgate.transport.interfaces import PeerNetwork

CHANGES_PAGE_KEY_COUNT = 1024
SCHEDULE_INTERVAL_SECONDS = 0.01  # Computing one takes about 1 ms.
# A peer that has not listed its changes for this long counts as unreachable, for readiness only.
PEER_SILENCE_SECONDS = 2 * (REPAIR_INTERVAL_SECONDS + MAX_CALL_TIMEOUT_SECONDS)

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class ShardSettings:
    """A replica's configuration as values, with no paths."""

    member_id: int
    member_count: int
    shard: str
    key: SigningKey
    vendor_key: str
    site_quota_mib: int | None = None
    payload_retention_days: int | None = None
    exclusion_timeout_seconds: float = DEFAULT_EXCLUSION_TIMEOUT_SECONDS


class ShardReplica:
    """To write: `record = replica.store_record(...)`, then `await replica.confirm_state(key, record)`.

    To read: `await replica.confirm_state(key)`. `store` alone may be behind, or ahead of any majority.
    """

    def __init__(self, settings: ShardSettings, environment: Environment, network: PeerNetwork) -> None:
        self.settings = settings
        self.store = ShardStore(
            environment,
            lambda index: self.log.read_record(index),
            lambda detail: self.log.schedule_rebuild(detail),
        )
        self.log: RecordLog = RecordLog(environment.disk, environment.random, self.store, self._handle_loss)
        self.environment = environment
        self.loss_record = LossRecord(environment, self.store)
        self._group = PeerGroup(settings.member_id, settings.member_count, network, environment.random)
        self._changes = ChangeSignal()
        self._repairers: list[Repairer] = []
        self.verification = self._create_verification(is_complete=False)
        self._exchanger = Exchanger(
            self.store,
            self.log,
            lambda key: self.verification.is_verified(key),
            lambda snapshot, size_bytes: self.quota.check_copy(snapshot, size_bytes),
            self.is_enrolled,
            lambda: self.exclusion.get_membership(),
        )
        self._quorum = Quorum(
            self._group,
            self.store,
            self.log,
            self._exchanger,
            lambda: self.verification.incarnation,
            lambda: self.exclusion.list_awaited_ids(),
        )
        self.quota: SiteQuota = SiteQuota(
            environment.disk, self._quorum, settings.site_quota_mib or DEFAULT_SITE_QUOTA_MIB
        )
        self.exclusion: ShardExcluder = ShardExcluder(
            settings.member_id,
            self._quorum,
            MemberMonitor(self._group, self._changes, settings.exclusion_timeout_seconds),
            MemberCopier(self._quorum, self.quota, self.loss_record),
            environment.disk,
            lambda: self.verification,
            self._changes,
        )
        self.peer_files = peer_files = PeerFiles(network, self.store.files.stores.get)
        self.transfers = MirrorTransfers(self.store, self.log, self.quota.check_copy)
        self.pending_forwards = PendingForwards()
        self.file_copier = FileCopier(
            self._quorum, self.quota, self.pending_forwards, peer_files, self._spawn_task
        )
        self.file_quorum = FileQuorum(
            self._quorum,
            self.file_copier,
            self.pending_forwards,
            lambda key: self.verification.is_verified(key),
            self._spawn_task,
        )
        self.file_repairer = ShardFileRepairer(
            self._quorum, self.quota, self.file_quorum, self.file_copier, peer_files, self._spawn_task
        )
        self.model_file_stager = ModelFileStager(
            self._quorum, self.file_repairer, self._spawn_task, self.get_time_seconds
        )
        self.remover = PayloadRemover(
            self.store,
            self.log,
            environment.run_in_worker,
            lambda key: self.verification.is_verified(key),
            self._has_peer_records,
            self._quorum.confirm_state,
        )
        self._object_remover = self._object_mover = None
        client, marker = environment.object_client, self.store.files.stores.marker
        if client and marker and (objects := self.file_copier.objects):
            self._object_remover = remover = ObjectRemover(self._quorum, client, marker)
            self._object_mover = ObjectMover(
                self._quorum,
                client,
                marker,
                objects,
                remover.write_lock,
                settings.member_id,
                environment.random,
            )

    async def run(self) -> None:
        check_store_setting(self.environment)
        await migrate_raft_storage(self.environment.disk)
        self.loss_record.load_time()
        self.exclusion.load_files()
        self.verification = self._create_verification(is_complete=await self.log.open_log())
        self._group.start_receiving(self._handle_request)
        async with asyncio.TaskGroup() as tasks:
            self._tasks = tasks
            tasks.create_task(self.log.run_tasks())
            tasks.create_task(self.exclusion.run_tasks())
            tasks.create_task(self.store.files.write_failure.wait_for_failure())
            tasks.create_task(self.remover.remove_forever())
            if self._object_remover and self._object_mover:
                tasks.create_task(self._object_remover.remove_forever())
                tasks.create_task(self._object_mover.move_forever())
            tasks.create_task(self.model_file_stager.delete_orphans_forever(self.confirm_state))
            tasks.create_task(self.file_repairer.scrub_forever(self.environment.random))
            tasks.create_task(self.file_repairer.search_on_request_forever())
            tasks.create_task(self._exchanger.send_answers_forever())
            tasks.create_task(self._exchanger.store_costly_records_forever())
            tasks.create_task(self._quorum.finish_rounds_forever())
            while await self.log.changes.wait_until(lambda: self.log.is_loaded):
                await self._run_incarnation(self.verification)

    def get_time_seconds(self) -> int:
        return max(0, int(self.environment.get_time_seconds()))

    def is_enrolled(self, enrolment: Enrolment) -> bool:
        return self.environment.get_revocations().is_enrolled(enrolment, self.settings.vendor_key)

    def require_service(self, key: str) -> None:
        self.log.require_loaded()
        if not self.verification.is_verified(key) and key not in self.verification.diverged_keys:
            if key in self.verification.uncovered_keys:
                raise DivergedError(DIVERGENCE_REASON)
            raise self._quorum.build_stall_error("this replica is catching up and serves nothing yet")

    def store_record(self, record: Record, replay: Replay | None = None) -> bytes | None:
        """Append `record` to this replica alone. Return its encoding, or None if it would change nothing."""
        return self._exchanger.store_record(record, replay=replay)

    async def confirm_state(self, key: str, new_record: bytes | None = None) -> Snapshot:
        """Return a state of `key` that a majority has synced, and that includes every earlier such state."""
        self.require_service(key)
        snapshot = await self._quorum.confirm_state(key, new_record)
        self.remover.require_removal(key)
        return snapshot

    def store_erasure_facts(self, key: str, facts: ErasureFacts) -> bytes | None:
        """Like `store_record`. The key to confirm is `ERASURE_KEY_PREFIX + key`."""
        return self.store_record(StoreErasure(key, facts))

    async def collect_removal_reports(self, key: str) -> list[RemovalReport]:
        """Return the report of each member that answers, or raise unless they are a majority."""
        reports = [self._build_removal_report(key)]

        async def collect_report(peer: Peer) -> None:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS / 2):
                    reports.append(await peer.call(RemovalRequest(key)))

        peers = [peer for peer in self._group.peers.values() if peer not in self._quorum.silent_peers]
        await asyncio.gather(*map(collect_report, peers))
        if len(reports) < self._group.majority:
            raise UnavailableError("no majority of the shard's replicas has reported its removals")
        return reports

    def _build_removal_report(self, key: str) -> RemovalReport:
        removed = self.remover.removed.get(key, {})
        if self._object_remover is not None:
            removed = self._object_remover.limit_selections(key, removed)
        return RemovalReport(removed, self.get_time_seconds())

    def _has_peer_records(self) -> bool:
        member_count = 1 + sum(repairer.has_exchanged for repairer in self._repairers)
        return self.verification.is_caught_up() and member_count >= self._group.majority

    async def check_stop(self) -> StopVerdict:
        return await check_stop(self._quorum)

    async def confirm_copy(self) -> ConfirmedCopy:
        self.log.require_loaded()
        if not self.verification.is_caught_up():
            raise self._quorum.build_stall_error("this replica is unverified, and is catching up")
        copy = await confirm_copy(self._quorum, self.settings.shard)
        for key in list(copy.undelivered_ranges):  # A peer may have a file after its first missing one.
            try:
                if not await self.file_repairer.search_missing_files(key):
                    del copy.undelivered_ranges[key]
            except UnavailableError:
                if not self.store.get_snapshot(key).has_left(self.settings.shard):
                    raise
        if self.remover.count_pending_sites():
            raise UnavailableError("this replica has not yet removed erased payloads from its disk")
        return copy

    def is_ready(self) -> bool:
        excluded_ids = self.exclusion.list_excluded_ids()
        member_ids = {self.settings.member_id, *self._list_reachable_ids()}.difference(excluded_ids)
        is_quorum = self.settings.member_id in member_ids and len(member_ids) >= self._group.majority
        is_caught_up = self.verification.is_caught_up() and self.file_repairer.is_caught_up()
        return self.log.is_loaded and is_caught_up and is_quorum and self.remover.is_caught_up()

    def collect_metrics(self) -> dict[str, float]:
        totals, objects, object_remover = self.store.totals, self.file_copier.objects, self._object_remover
        pending_count = len(object_remover.list_pending_keys()) if object_remover else 0
        return {
            "shard_is_verified": self.log.is_loaded and self.verification.is_complete,
            "shard_reachable_peers": len(self._list_reachable_ids()),
            "shard_differing_sites": len({key for each in self._repairers for key in each.differing_keys}),
            "shard_refused_sites": self.quota.count_refused_sites(),
            "shard_missing_files": self.store.files.count_missing_leaves(self.settings.shard),
            "shard_pending_erasures": max(self.remover.count_pending_sites(), pending_count),
            "shard_unmoved_files": len(self.store.files.unmoved_files),
            "shard_failed_object_writes_total": objects.failed_write_count if objects else 0,
            "shard_compactions_total": self.remover.compaction_count,
            "shard_logs": totals.log_count,
            "shard_leaves_total": totals.leaf_count,
            "shard_conflicts_total": totals.conflict_count,
            "shard_log_size_bytes": self.log.size_bytes if self.log.is_loaded else 0,
            "shard_damaged_records": len(totals.damaged_indexes),
            "shard_rebuilds_total": self.log.derived.rebuild_count,
            "shard_rejected_frames_total": self._group.rejected_frame_count,
        } | self.exclusion.build_report().collect_metrics()

    async def _run_incarnation(self, verification: Verification) -> None:
        """Repair from every peer, and write the marker once this replica is verified and has its files."""
        active_keys: set[str] = set()
        self._repairers = [
            Repairer(
                peer, self._quorum, verification, self._changes, active_keys, self.transfers, self.loss_record
            )
            for peer in self._group.peers.values()
        ]

        def has_ended() -> bool:
            return self.verification is not verification

        async with asyncio.TaskGroup() as tasks:
            repairs = [tasks.create_task(repairer.repair_forever()) for repairer in self._repairers]
            repairs.append(tasks.create_task(self._compute_schedules()))
            repairs.append(
                tasks.create_task(self.file_repairer.repair_forever(verification.is_caught_up, self._changes))
            )
            if not verification.is_complete:
                # A peer can also send a lost record unasked, which no repairer signals.
                while not await self._changes.wait_until(
                    lambda: has_ended() or self._update_completion(verification),
                    URGENT_INTERVAL_SECONDS if self.log.undamaged_snapshots else None,
                ):
                    pass
                # With the marker, a restart would end the refill of the files.
                await self._changes.wait_until(lambda: has_ended() or self.file_repairer.is_caught_up())
                await self.log.wait_until_synced()
                if not has_ended():
                    self.log.start_marker()
                    logger.info("caught up with all members")
            await self._changes.wait_until(has_ended)
            for task in repairs:
                task.cancel()

    def _update_completion(self, verification: Verification) -> bool:
        """Return whether `verification` is complete, as it is once a damaged record's state is back."""
        if (
            not verification.is_complete
            and self.exclusion.is_record_stored()
            and (snapshots := self.log.undamaged_snapshots)
        ):
            verification.is_complete = all(
                self.store.get_snapshot(each.key).has_regained(each) for each in snapshots
            )
        return verification.is_complete

    async def _compute_schedules(self) -> None:
        """Otherwise the first night after a start would decode every plan, which doubles its cost."""
        for snapshot in self.store.list_changed_snapshots(0):
            await asyncio.sleep(SCHEDULE_INTERVAL_SECONDS)
            for mirror in snapshot.list_site_mirrors()[-1:]:
                with contextlib.suppress(EgressGateError):  # Its next delivery reports the error.
                    mirror.ledger.get_schedule()

    def _spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        try:
            self._tasks.create_task(coroutine)
        except RuntimeError as error:
            coroutine.close()
            raise UnavailableError("this replica is stopping") from error

    def _create_verification(self, *, is_complete: bool) -> Verification:
        incarnation = self.environment.random.randrange(1, 2**62)
        return Verification(incarnation, self._group.peers, is_complete=is_complete)

    def _handle_loss(self) -> None:
        self.verification = self._create_verification(is_complete=False)
        self._changes.notify_waiters()

    def _handle_request(self, peer: Peer, call_id: int, request: PeerRequest) -> PeerReply | None:
        self._quorum.silent_peers.discard(peer)
        if request == DISK_USAGE_REQUEST:
            return self.quota.measure_disk()
        if request == FEATURES_REQUEST:
            return OWN_FEATURES
        if request == MEMBER_STATE_REQUEST:
            return self.exclusion.build_own_report()
        if request == LOSS_TIME_REQUEST:
            return LossTime(self.loss_record.time_seconds)
        if request == REFILL_STATUS_REQUEST:
            return self.file_repairer.report_absent_files()
        if isinstance(request, Offer):
            return self._exchanger.answer_offer(peer, call_id, request)
        if isinstance(request, FilesOffer):
            return self.file_quorum.answer_offer(peer, call_id, request)
        if isinstance(request, MissingFilesRequest):
            self.log.require_loaded()
            return MissingFiles(self.store.files.find_first_missing_indexes())
        if isinstance(request, ForwardsRequest):
            forwards, key = self.pending_forwards, request.key
            return ForwardsReply(forwards.list_positions(peer.member_id, key) + forwards.list_uploads(key))
        if isinstance(request, CopyRequest):
            self.model_file_stager.start_copy(peer, call_id, request)
            return None
        if isinstance(request, PartsOffer):
            if self.file_copier.objects is None:
                return PartsAnswer([], may_have_chunks=True)
            self.file_copier.objects.answer_offer(peer, call_id, request)
            return None
        if isinstance(request, RemovalRequest):
            return self._build_removal_report(request.key)
        if isinstance(request, TransferPageRequest):
            return self.transfers.read_page(request)
        if isinstance(request, StateNotice):
            self.exclusion.monitor.request_poll(peer.member_id)
            return None
        if isinstance(request, AbsenceStatement):
            return self.exclusion.accept_statement(request)
        if isinstance(request, ChangesRequest):
            return self._list_changes(request)
        peer.handle_restart(request.incarnation)
        self._changes.notify_waiters()
        self._quorum.notify_rounds()
        return Done()

    def _list_changes(self, cursor: ChangesRequest) -> Changes:
        self.log.require_loaded()
        incarnation = self.verification.incarnation
        change_count = cursor.change_count if cursor.incarnation == incarnation else 0
        changed = self.store.list_changed_snapshots(change_count)
        page = changed[:CHANGES_PAGE_KEY_COUNT]
        return Changes(
            heads_by_key={snapshot.key: snapshot.heads for snapshot in page},
            cursor=ChangesRequest(incarnation, page[-1].change_count if page else change_count),
            is_last_page=len(page) == len(changed),
            is_verified=self.verification.is_caught_up(),
        )

    def _list_reachable_ids(self) -> list[int]:
        if not self._repairers:
            return []
        oldest_time = asyncio.get_running_loop().time() - PEER_SILENCE_SECONDS
        repairers = zip(self._group.peers, self._repairers, strict=True)
        return [
            member_id for member_id, repairer in repairers if repairer.last_verified_reply_time > oldest_time
        ]
