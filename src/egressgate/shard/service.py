"""A shard replica as a service."""

from collections.abc import Mapping

import msgspec

from egressgate.api.exclusion import EXCLUDE_MEMBER, READ_MEMBERSHIP, ExclusionRequest, MembershipReport
from egressgate.api.log import Empty
from egressgate.api.node_status import CHECK_STOP, CONFIRM_COPY
from egressgate.api.restores import READ_RESTORE_TIME, RestoreTime
from egressgate.api.shard import READ_MIRROR_CHUNKS
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.api.witness import READ_CLOSURE, Closure, LogQuery
from egressgate.errors import EgressGateError, FormatError
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.environment import Environment
from egressgate.node.peer_files import PeerChunksRequest
from egressgate.node.waiting import run_with_background_tasks
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard.access import ShardAccess
from egressgate.shard.chunk_endpoints import ChunkEndpoints
from egressgate.shard.delivery_endpoints import DeliveryEndpoints
from egressgate.shard.erasure_endpoints import ErasureEndpoints
from egressgate.shard.ingest_worker import IngestSettings, IngestWorker, WorkerRequest
from egressgate.shard.mirror_heads import MirrorHeads
from egressgate.shard.missing_sites import MissingSiteCounter
from egressgate.shard.operator_endpoints import OperatorEndpoints
from egressgate.shard.read_endpoints import MirrorReadEndpoints
from egressgate.shard.removed_sites import enforce_removals_forever, find_site_removal
from egressgate.shard.replica import ShardReplica, ShardSettings
from egressgate.shard.retention import RetentionClock
from egressgate.shard.roster_endpoints import RosterEndpoints
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.upload_endpoints import UploadEndpoints
from egressgate.shard.usage_endpoints import UsageEndpoints
from egressgate.transport.error_body import encode_error
from egressgate.transport.interfaces import PeerNetwork, Request, Response
from egressgate.transport.router import Router, RouteRule

_BULK_DECODER = msgspec.msgpack.Decoder(PeerChunksRequest | WorkerRequest)


class ShardService:
    """The state process. A worker of its own serves the uploads and forwards that reach no worker process."""

    def __init__(self, settings: ShardSettings, environment: Environment, peers: PeerNetwork) -> None:
        self.replica = ShardReplica(settings, environment, peers)
        self._router = Router()
        self._router.add_endpoint(CHECK_STOP, lambda *_: self.replica.check_stop(), ("shard",))
        self._router.add_endpoint(CONFIRM_COPY, lambda *_: self.replica.confirm_copy(), ("shard",))
        self._router.add_endpoint(READ_RESTORE_TIME, self._read_restore_time, OPERATOR_ROLES)
        self._router.add_endpoint(READ_MEMBERSHIP, self._read_membership, ("shard", *OPERATOR_ROLES))
        self._router.add_endpoint(EXCLUDE_MEMBER, self._exclude_member, OPERATOR_ROLES)
        self._router.add_endpoint(READ_CLOSURE, self._read_closure, None)
        self._retention = RetentionClock(self.replica)
        self._sites = SiteAccess(self.replica, self._retention)
        heads = MirrorHeads(self.replica, self._sites)
        self._deliveries = DeliveryEndpoints(self.replica, self._sites, heads)
        self._deliveries.add_routes(self._router)
        RosterEndpoints(self.replica, self._sites).add_routes(self._router)
        MirrorReadEndpoints(self.replica, self._sites, heads).add_routes(self._router)
        ChunkEndpoints(self.replica, self._sites).add_routes(self._router)
        UploadEndpoints(self.replica, self._sites, heads).add_routes(self._router)
        self._missing_sites = MissingSiteCounter(self.replica)
        self._access = ShardAccess(self.replica)
        self._access.add_routes(self._router)
        erasures = ErasureEndpoints(self.replica, self._sites.confirm_former_chain, self._sites.links)
        erasures.add_routes(self._router, self._sites.admission)
        operator = OperatorEndpoints(self.replica, self._retention)
        operator.add_routes(self._router)
        usage = UsageEndpoints(self.replica, self._sites.confirm_former_chain, operator.confirm_sites)
        usage.add_routes(self._router, self._sites.admission)
        self._worker = IngestWorker(
            IngestSettings(settings.shard, settings.member_count),
            WorkerEnvironment(
                environment.random,
                environment.disk.open_directory,
                self._router.handle_request,
                peers,
                environment.run_in_worker,
                environment.object_client,
            ),
        )
        peers.set_bulk_handler(self._handle_bulk_call)

    async def run(self) -> None:
        await run_with_background_tasks(
            self.replica.run(),
            self._missing_sites.count_forever(),
            self._sites.admit_stored_signers(),
            self._retention.advance_forever(),
            enforce_removals_forever(self.replica),
        )

    async def _read_restore_time(self, _message: Empty, _: Request) -> RestoreTime:
        self.replica.log.require_loaded()
        return RestoreTime(time=self.replica.loss_record.time_seconds)

    async def _read_membership(self, _message: Empty, _: Request) -> MembershipReport:
        return self.replica.exclusion.build_report()

    async def _exclude_member(self, message: ExclusionRequest, _: Request) -> MembershipReport:
        return await self.replica.exclusion.force_exclusion(message.member_id)

    async def _read_closure(self, query: LogQuery, _: Request) -> Closure:
        """Answer without a majority, because a closure is final."""
        self.replica.log.require_loaded()
        if (mirror := self.replica.store.find_mirror(query.origin)) is None:
            return Closure(is_closed=False)
        is_removed = find_site_removal(self.replica, mirror.ledger.chain.enrolment.origin) is not None
        return Closure(
            is_closed=is_removed or (isinstance(mirror.ledger, SiteLedger) and mirror.ledger.is_closed)
        )

    def list_route_rules(self) -> list[RouteRule]:
        return self._router.list_rules()

    async def _handle_bulk_call(self, sender_id: int, data: bytes) -> bytes:
        try:
            request = _BULK_DECODER.decode(data)
        except msgspec.DecodeError:
            raise FormatError("the call neither requests nor forwards chunks") from None
        if isinstance(request, PeerChunksRequest):
            return await self.replica.peer_files.serve_chunks(sender_id, request)
        return await self._worker.serve_member(request)

    def _select_handler(self, request: Request) -> IngestWorker | Router:
        """Every request for `READ_MIRROR_CHUNKS` that arrives here is one that a worker could not answer."""
        is_for_worker = request.path in self._worker.paths and request.path != READ_MIRROR_CHUNKS.path
        return self._worker if is_for_worker else self._router

    def get_max_request_bytes(self, request: Request) -> int:
        return self._select_handler(request).get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        try:
            await self._access.check_request(request)
        except EgressGateError as error:
            return encode_error(error)
        return await self._select_handler(request).handle_request(request)

    async def prepare_shutdown(self) -> None:
        await self.replica.exclusion.prepare_shutdown()

    def is_ready(self) -> bool:
        return self.replica.is_ready()

    def collect_metrics(self) -> Mapping[str, float]:
        return self.replica.collect_metrics() | {
            "shard_deliveries_total": self._deliveries.delivery_count,
            "shard_missing_sites": self._missing_sites.site_count,
        }
