"""A replica of the model log as a service. A site is served only the records at its own slot."""

import dataclasses
from collections.abc import Mapping

from msgspec.structs import replace

from egressgate.api import model_log, vendor
from egressgate.api.awaited_servers import GET_AWAITED_SERVERS
from egressgate.api.candidates import CHANGE_CANDIDATE
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterView
from egressgate.api.merge_state import (
    READ_SITE_WITHDRAWALS,
    READ_WITHDRAWAL_POSITIONS_PAGE,
    READ_WITHDRAWAL_RANGES,
    REGISTER_WITHDRAWAL,
    STORE_MERGE_REPORT,
    STORE_MERGE_REPORT_FILE,
)
from egressgate.api.node_status import CHECK_STOP, CONFIRM_COPY
from egressgate.api.payloads import Chunks
from egressgate.api.proposals import CONFIRM_PROPOSALS, RAISE_PROPOSAL_SERIALS, UPDATE_PROPOSAL_PAGE
from egressgate.api.rosters import ADD_ROSTER, ADD_VENDOR_ROSTER, CONFIRM_ROSTERS
from egressgate.api.serial_reports import REPORT_SERIALS
from egressgate.api.site_removal import CHECK_REMOVAL_SUPPORT
from egressgate.api.used_shards import RECORD_USED_SHARDS
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS
from egressgate.authorization.ingest_nodes import IngestNodeAccess
from egressgate.authorization.read_calls import AUTHORIZE_PULL
from egressgate.authorization.signed_reads import add_signed_read_route
from egressgate.errors import NotFoundError, UnavailableError, UpgradeNeededError
from egressgate.ledger.canonical import encode_canonical
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.site_removal import find_removal
from egressgate.limits import MAX_RANGE_CHUNK_COUNT, MAX_VERSION_RANGE_CHUNK_COUNT
from egressgate.lineage.model_ledger import (
    LoggedVersion,
    ModelLedger,
)
from egressgate.lineage.site_lineage import LineageItem
from egressgate.modellog.access import ModelLogAccess
from egressgate.modellog.candidates import CANDIDATES_FEATURE, CandidateRegistry
from egressgate.modellog.merge_reports import add_report_routes
from egressgate.modellog.mirror import GENERATION, ModelMirror
from egressgate.modellog.pages import select_page
from egressgate.modellog.proposals import ProposalEndpoints
from egressgate.modellog.restores import RestoreEndpoints, record_restore
from egressgate.modellog.roster_entries import read_roster_entries
from egressgate.modellog.site_rosters import SiteRosters
from egressgate.modellog.slots import record_slots, reserve_slot
from egressgate.modellog.used_shards import record_used_shards
from egressgate.modellog.version_reader import VersionReader
from egressgate.modellog.version_writer import VersionWriter
from egressgate.modellog.withdrawals import WithdrawalRegistry
from egressgate.node.environment import Environment
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.replica import ReplicaSettings
from egressgate.signedlog.serial_reports import record_serials
from egressgate.tlog.keys import KeyType, SigningKey, VerifierKey, generate_signing_key
from egressgate.transport.interfaces import PeerNetwork, Request, Response
from egressgate.transport.router import Router, RouteRule
from egressgate.transport.timing import FIRST_RECHECK_SECONDS

_LINEAGE_PAGE_COUNT = 16
# A reply is built even if its client has gone, so the queue must drain well within a client's timeout.

# Every supported release has these, but a leader of 0.6.0 still requires its followers to report them.
_BASE_FEATURES = ("withdrawal-positions", "site-rosters", "version-payload/3", "site-removal")
_LONG_RANGES_FEATURE = "long-ranges"


@dataclasses.dataclass(frozen=True, slots=True)
class _Routes:
    log_key: str | None  # Signs the replies to sites. None until `key_directory` has its private half.
    router: Router


class ModelLogService:
    def __init__(self, settings: ReplicaSettings, environment: Environment, peers: PeerNetwork) -> None:
        # A vendor has one model log, so frequent rechecks cost nothing, and they keep its mirror complete.
        interval_seconds = min(settings.recheck_interval_seconds, FIRST_RECHECK_SECONDS)
        settings = dataclasses.replace(settings, recheck_interval_seconds=interval_seconds)
        self.log = SignedLog(
            settings,
            ModelLedger,
            environment,
            peers,
            (*_BASE_FEATURES, _LONG_RANGES_FEATURE, CANDIDATES_FEATURE),
        )
        self.log.peer_files.get_max_range_length = self._get_max_range_length
        self._access = ModelLogAccess(self.log)
        self._ingest_nodes = IngestNodeAccess(environment)
        self._mirror = ModelMirror(self.log)
        self._proposals = ProposalEndpoints(self.log, self._mirror)
        self._first_chain = verify_chain(settings.bootstrap.roster_notes)
        self._versions = VersionReader(self.log)
        self._rosters = SiteRosters(self.log, self._first_chain.enrolment.vendor_key, self._versions)
        self._withdrawals = WithdrawalRegistry(self.log, self._rosters, self._versions)
        self._candidates = CandidateRegistry(self.log)
        self._writer = VersionWriter(
            self.log, self._mirror, self._versions, self._withdrawals, self._candidates
        )
        self._routes = self._build_routes(self._first_chain.roster.log_key)
        self._forwarder = self.log.create_forwarder(
            self._serve_request,
            (
                vendor.SUBMIT_VERSION,
                vendor.RESERVE_SLOT,
                vendor.RECOVER_MODEL_LOG,
                CHANGE_ROSTER,
                CHANGE_CANDIDATE,
                UPDATE_PROPOSAL_PAGE,
                RAISE_PROPOSAL_SERIALS,
                CONFIRM_PROPOSALS,
                REGISTER_WITHDRAWAL,
                ADD_ROSTER,
                STORE_MERGE_REPORT,
                STORE_MERGE_REPORT_FILE,
            ),
            [vendor.SUBMIT_VERSION, vendor.UPLOAD_VERSION_CHUNKS],  # They hold all sites' usage records.
        )

    async def run(self) -> None:
        leader_tasks = [
            self._mirror.refill_mirror_forever,
            lambda: self.log.search_files_forever(self._mirror.report_loss),
            self._proposals.revisions.compare_forever,
            self.log.fresh_cosignatures.refresh_forever,
        ]
        await self.log.run(leader_tasks, self._mirror.prepare_witnessing)

    def get_max_request_bytes(self, request: Request) -> int:
        return self._get_router().get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        return await self._forwarder.serve_request(request)

    async def prepare_shutdown(self) -> None:
        await self.log.prepare_shutdown()

    def is_ready(self) -> bool:
        return self.log.is_ready()

    def collect_metrics(self) -> Mapping[str, float]:
        versions = self.log.store.state.versions
        return self.log.collect_metrics() | {
            "forwarded_requests_total": self._forwarder.forwarded_count,
            "is_awaiting_recovery": float(self.log.restore_check.needs_recovery),
            "model_log_has_mirror": float(self._mirror.has_mirror),
            "model_log_mirror_size": self._mirror.mirror_size,
            "model_candidate_timestamp_seconds": self._candidates.get_undecided_time(),
            "model_version": len(versions),
            "model_version_timestamp_seconds": versions[-1].entry.time if versions else 0,
        }

    def _get_max_range_length(self) -> int:
        is_enabled = self.log.features.is_enabled(_LONG_RANGES_FEATURE)
        return MAX_VERSION_RANGE_CHUNK_COUNT if is_enabled else MAX_RANGE_CHUNK_COUNT

    async def _serve_request(self, request: Request) -> Response:
        self._ingest_nodes.identify_client(request)
        await self._access.check_request(request)
        return await self._get_router().handle_request(request)

    def _get_router(self) -> Router:
        if (checkpoint := self.log.store.head.checkpoint) is not None:
            log_key = self.log.store.state.chain.rosters[checkpoint.epoch].log_key
            if log_key != self._routes.log_key:
                self._routes = self._build_routes(log_key)
        return self._routes.router

    def list_route_rules(self) -> list[RouteRule]:
        """The workers need the signed endpoints too, even if this replica gets its key only later."""
        return self._build_router(generate_signing_key("unused", KeyType.ED25519)).list_rules()

    def _build_routes(self, log_key: str) -> _Routes:
        reply_key = self.log.find_signing_key(log_key)
        return _Routes(log_key if reply_key else None, self._build_router(reply_key))

    def _build_router(self, reply_key: SigningKey | None) -> Router:
        router, roles = Router(), vendor.OPERATOR_ROLES
        router.add_endpoint(CHECK_STOP, lambda *_: self.log.check_stop(), ("model-log",))
        router.add_endpoint(CONFIRM_COPY, lambda *_: self.log.confirm_copy(), ("model-log",))
        router.add_endpoint(vendor.LIST_VERSIONS_PAGE, self._read_version_page, roles)
        router.add_endpoint(vendor.READ_COMMITTED_CHAIN, self._read_committed_chain, roles)
        router.add_endpoint(vendor.READ_ROSTER_ENTRIES, lambda *_: read_roster_entries(self.log), roles)
        router.add_endpoint(vendor.DESCRIBE_VERSION, self._describe_version, roles)
        router.add_endpoint(REPORT_SERIALS, lambda message, _: record_serials(self.log, message), roles)
        router.add_endpoint(vendor.SUBMIT_VERSION, self._writer.submit_version, roles)
        router.add_endpoint(vendor.UPLOAD_VERSION_CHUNKS, self._writer.write_chunks, roles)
        router.add_endpoint(vendor.READ_COPY_PROGRESS, self._writer.read_progress, roles)
        router.add_endpoint(vendor.READ_VERSION_CHUNKS, self._read_version_chunks, roles)
        router.add_endpoint(vendor.RESERVE_SLOT, lambda message, _: reserve_slot(self.log, message), roles)
        router.add_endpoint(vendor.RECORD_SLOTS, lambda message, _: record_slots(self.log, message), roles)
        router.add_endpoint(
            RECORD_USED_SHARDS, lambda message, _: record_used_shards(self.log, message), roles
        )
        router.add_endpoint(CHECK_REMOVAL_SUPPORT, self._check_removal_support, roles)
        router.add_endpoint(GET_AWAITED_SERVERS, lambda *_: self.log.read_awaited_servers(), roles)
        router.add_endpoint(vendor.RECOVER_MODEL_LOG, self._recover_log, roles)
        router.add_endpoint(
            CHANGE_ROSTER, lambda message, _: self._mirror.change_roster(message.roster), roles
        )
        add_report_routes(router, self.log)
        self.log.excluder.add_routes(router, roles, "model-log")
        RestoreEndpoints(self.log).add_routes(router)
        router.add_endpoint(READ_WITHDRAWAL_POSITIONS_PAGE, self._withdrawals.read_position_page, roles)
        router.add_endpoint(READ_WITHDRAWAL_RANGES, self._withdrawals.read_ranges, roles)
        router.add_endpoint(ADD_VENDOR_ROSTER, self._access.add_rosters, roles)
        router.add_endpoint(CONFIRM_ROSTERS, self._rosters.confirm_rosters, roles)
        router.add_endpoint(REGISTER_WITHDRAWAL, self._withdrawals.register_withdrawal, None)
        router.add_endpoint(ADD_ROSTER, self._rosters.add_rosters, None)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS, self._rosters.read_stored_chain, None)
        router.add_endpoint(model_log.READ_MODEL_HEAD, self._read_head, None)
        self._proposals.add_routes(router)
        self._candidates.add_routes(router)
        self._ingest_nodes.add_routes(router)
        if reply_key is not None:
            options = (self._first_chain.anchor.origin, reply_key, self._rosters.admission)
            router.add_signed(model_log.READ_LINEAGE, self._read_lineage, *options)
            router.add_signed(model_log.DESCRIBE_MODEL, self._describe_older_model, *options)
            router.add_signed(model_log.DESCRIBE_ANY_MODEL, self._advise_model, *options)
            router.add_signed(model_log.READ_MODEL_CHUNKS, self._read_model_chunks, *options)
            router.add_signed(READ_SITE_WITHDRAWALS, self._withdrawals.read_site_withdrawals, *options)
            add_signed_read_route(
                router, AUTHORIZE_PULL, model_log.READ_MODEL_CHUNKS, self._describe_model, *options
            )
        return router

    async def _check_removal_support(self, _message: Empty, _: Request) -> Empty:
        self.log.require_leadership()
        return Empty()

    async def _recover_log(self, request: vendor.RecoveryRequest, _: Request) -> vendor.RecoveryResult:
        await record_restore(self.log)
        return vendor.RecoveryResult(
            refilled_count=await self._mirror.recover_log(request.roster_notes, request.roster_entries),
            version_count=len(self.log.store.state.versions),
            has_mirror=self._mirror.has_mirror,
        )

    async def _read_version_page(self, request: vendor.VersionPageRequest, _: Request) -> vendor.VersionPage:
        start = request.start
        await self.log.confirm_leadership()
        self.log.require_complete_log()
        # A version whose client crashed may be committed but not witnessed yet. The next one follows it.
        if versions := self.log.store.state.versions:
            await self.log.acknowledge_leaf(versions[-1].index)
        checkpoint = self._get_checkpoint()
        versions_by_index = self._index_versions(checkpoint)
        indexes = range(start, checkpoint.size)
        items = select_page(self._build_item(index, versions_by_index.get(index)) for index in indexes)
        selected = [item for index, item in versions_by_index.items() if start <= index < start + len(items)]
        listing = vendor.VersionList(
            checkpoint=checkpoint.note,
            items=items,
            release_counts=[item.release_count for item in selected],
            optimizers={item.entry.version: item.optimizer for item in selected if item.optimizer},
            states={
                item.entry.version: state
                for item in selected
                if (state := self._candidates.get_state(item)) != "stable"
            },
        )
        return vendor.VersionPage(versions=listing, has_more=len(items) < len(indexes))

    async def _read_committed_chain(self, request: Empty, _: Request) -> RosterView:
        await self.log.confirm_leadership()
        return RosterView(roster_notes=self.log.store.state.roster_notes, leader_id=self.log.leader_id)

    async def _read_version_chunks(self, request: vendor.VersionChunksRequest, _: Request) -> Chunks:
        version, chunks = self._find_version(request.version), range(request.start, request.end)
        return Chunks(data=await self._versions.read_version_chunks(version, request.file_index, chunks))

    async def _describe_version(
        self, request: vendor.VersionRequest, _: Request
    ) -> vendor.VersionDescription:
        version = self._find_version(request.version)
        return vendor.VersionDescription(payload=await self._versions.describe_version(version))

    async def _read_head(
        self, request: model_log.ModelHeadRequest, http_request: Request
    ) -> model_log.ModelHead:
        if request.origin != self._first_chain.anchor.origin:
            raise NotFoundError("this service holds no model log with that origin")
        if request.is_linearizable:
            await self.log.confirm_leadership()
        checkpoint = self._get_checkpoint()
        link_count = 0 if checkpoint.size == request.known_size else checkpoint.epoch + 1
        has_roster_count = (
            request.is_linearizable
            and model_log.ROSTER_COUNT_HEADER in http_request.headers
            and not self.log.halt_reason
        )
        return model_log.ModelHead(
            checkpoint=self.log.fresh_cosignatures.get_note(checkpoint.note),
            roster_notes=self.log.store.state.roster_notes[:link_count],
            may_omit_version=request.is_linearizable
            and model_log.PENDING_VERSION_HEADER in http_request.headers
            and self._may_omit_version(checkpoint),
            committed_roster_count=len(self.log.store.state.roster_notes) if has_roster_count else 0,
        )

    def _may_omit_version(self, checkpoint: StoreCheckpoint) -> bool:
        """On the leader. The mirror of a restored log can hold a version that no witness has seen."""
        versions = self.log.store.state.versions
        is_unwitnessed = bool(versions) and versions[-1].index >= checkpoint.size
        return is_unwitnessed or bool(self.log.halt_reason or self.log.mirror_delay_reason)

    async def _read_lineage(
        self, request: model_log.LineageRequest, signer: VerifierKey
    ) -> model_log.LineagePage:
        slot = await self._rosters.confirm_reader(request, signer)
        checkpoint = self._get_checkpoint()
        if request.start >= checkpoint.size:
            raise UnavailableError(f"this replica has {checkpoint.size} witnessed entries")
        versions = self._index_versions(checkpoint)
        indexes = range(request.start, min(request.end, checkpoint.size, request.start + _LINEAGE_PAGE_COUNT))
        items = {index: self._build_item(index, versions.get(index)) for index in indexes}
        for index in indexes:
            if index in versions and slot < versions[index].manifest.usage_size:
                record, proof = await self._versions.read_record(versions[index], slot)
                items[index] = replace(items[index], record=record, proof=proof)
        return model_log.LineagePage(items=list(items.values()))

    async def _authorize_pull(self, request: model_log.ModelRequest, signer: VerifierKey) -> LoggedVersion:
        """A replica that has a version from after a removal also has the removal, which is in its log."""
        await self._rosters.confirm_reader(request, signer)
        enrolment = verify_chain(request.expand_notes(self._rosters.find_chain)).enrolment
        if removal := find_removal(self.log.store.state.chain, enrolment.origin):
            removal.check_pull(enrolment.site, request.version)
        version = self._find_version(request.version)
        if not request.accepts_unstable:
            await self._candidates.require_stable(version)
        return version

    async def _describe_model(
        self, request: model_log.ModelRequest, signer: VerifierKey
    ) -> model_log.ModelDescription:
        file = await self._versions.describe_model(await self._authorize_pull(request, signer))
        return model_log.ModelDescription(file=file)

    async def _advise_model(
        self, request: model_log.ModelRequest, signer: VerifierKey
    ) -> model_log.ModelAdvice:
        version = await self._authorize_pull(request, signer)
        slot = verify_chain(request.expand_notes(self._rosters.find_chain)).enrolment.slot or 0
        state, is_default = await self._candidates.advise_site(version, slot)
        file = await self._versions.describe_model(version)
        return model_log.ModelAdvice(file=file, state=state, is_default=is_default)

    async def _describe_older_model(
        self, request: model_log.ModelRequest, signer: VerifierKey
    ) -> model_log.ModelDescription:
        description = await self._describe_model(request, signer)
        if not await self._versions.is_readable_by_older_sites(self._find_version(request.version)):
            raise UpgradeNeededError(
                f"upgrade needed: version {request.version} has bfloat16 weights or exceeds 512 MiB; "
                "pull it with egressgate 0.7.0 or later"
            )
        return description

    async def _read_model_chunks(self, request: model_log.ModelChunksRequest, signer: VerifierKey) -> Chunks:
        """For a worker that cannot read the chunks, because they are damaged or inside a record."""
        version, chunks = await self._authorize_pull(request, signer), range(request.start, request.end)
        return Chunks(data=await self._versions.read_model_chunks(version, chunks))

    def _get_checkpoint(self) -> StoreCheckpoint:
        self.log.check_serving()
        if (checkpoint := self.log.store.head.checkpoint) is None:
            raise UnavailableError(self.log.halt_reason or "the model log has no witnessed checkpoint yet")
        return checkpoint

    def _index_versions(self, checkpoint: StoreCheckpoint) -> dict[int, LoggedVersion]:
        return {item.index: item for item in self.log.store.state.versions if item.index < checkpoint.size}

    def _find_version(self, version: int) -> LoggedVersion:
        if version == 0:
            raise NotFoundError("versions count from 1")
        versions = list(self._index_versions(self._get_checkpoint()).values())
        if version > len(versions):
            raise UnavailableError(f"this replica has {len(versions)} witnessed versions")
        return versions[version - 1]

    def _build_item(self, index: int, version: LoggedVersion | None) -> LineageItem:
        if version is None:
            return LineageItem(entry=self.log.store.read_leaf(GENERATION, index)[0].entry)
        return LineageItem(entry=encode_canonical(version.entry), manifest=encode_canonical(version.manifest))
