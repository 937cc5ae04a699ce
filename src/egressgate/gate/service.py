"""A gate replica as a service: its routes, its roles and its leader tasks."""

import functools
from collections.abc import Mapping

import msgspec

from egressgate import __version__
from egressgate.api import gate
from egressgate.api.awaited_servers import GET_AWAITED_SERVERS
from egressgate.api.commands import GET_CLOCK, GET_TIME, LIST_QUERY_NAMES, READ_COMMAND, TimeReply
from egressgate.api.gate_files import PREPARE_RELEASE, READ_FILE_PROGRESS, UPLOAD_TOTALS
from egressgate.api.log import CHANGE_ROSTER, Acknowledgement, Empty
from egressgate.api.node_status import CHECK_STOP, CONFIRM_COPY, READ_BUILD_INFO, BuildInfo
from egressgate.api.path_check import CHECK_PATHS
from egressgate.api.policy_version import (
    LOG_SIZE_HEADER,
    NEW_WINDOW_HEADER,
    POLICY_VERSION_HEADER,
    RELEASE_PATHS,
    REPLAY_HEADER,
    UNCHECKED_HEADER,
    is_format_3_releaser,
    parse_log_size,
    parse_policy_version,
)
from egressgate.api.proposals import LIST_OUTBOUND_AUTHORITIES, PROBE_PROPOSAL
from egressgate.api.roster_proof import PROVE_ROSTER
from egressgate.api.serial_reports import REPORT_SERIALS
from egressgate.api.shard import Proposal
from egressgate.api.stop import GET_STOP, STOP, StopReply
from egressgate.api.withdrawals import GET_WITHDRAWN
from egressgate.errors import InputError, UpgradeNeededError
from egressgate.gate.access import authorize_client, check_client_certificate, get_roster_view
from egressgate.gate.commands import (
    FORMAT_FEATURES,
    change_roster,
    check_bootstrap,
    read_command,
    read_time,
    submit_bootstrap,
    submit_command,
    submit_held_pauses,
)
from egressgate.gate.config import GateConfig
from egressgate.gate.delivery import Deliverer
from egressgate.gate.erasure_delivery import deliver_erasures_forever
from egressgate.gate.file_progress import read_file_progress
from egressgate.gate.missed_rosters import GateReplicaLog, MissedRosters
from egressgate.gate.path_check import PathChecker
from egressgate.gate.payload_loss import log_payload_loss
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import estimate_time
from egressgate.gate.policy_version import build_reply_version
from egressgate.gate.preparation import prepare_release
from egressgate.gate.proposal_probe import list_outbound_authorities, probe_proposal
from egressgate.gate.query_names import list_query_names
from egressgate.gate.reads import ReadEndpoints
from egressgate.gate.recovery import refill
from egressgate.gate.recovery.routes import add_recovery_routes
from egressgate.gate.release import find_released_queries, run_release
from egressgate.gate.restore_wait import describe_restore_delay
from egressgate.gate.roster_delivery import deliver_rosters_forever
from egressgate.gate.sequencer import Sequencer
from egressgate.gate.stop import log_stops_forever, read_stop_state, stop_releases
from egressgate.gate.totals_uploads import TotalsUploads
from egressgate.gate.withdrawals import predict_refusals
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.remaining_runs import count_remaining_runs
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.environment import Environment
from egressgate.privacy.noise import SAMPLERS, Sampler
from egressgate.signedlog.replica import ReplicaSettings, load_settings
from egressgate.signedlog.serial_reports import record_serials
from egressgate.transport.interfaces import PeerNetwork, Request, Response
from egressgate.transport.router import Router

# Every supported release has these, but a leader of 0.6.0 still requires its followers to report them.
_BASE_FEATURES = ("stop", "roster-delivery", "discard-leaves", "erasure-proofs")
_WRITE_ENDPOINTS = (
    gate.RELEASE,
    PROVE_ROSTER,  # Its copies have one challenge, so they can share one round of requests to the witnesses.
    gate.SUBMIT_COMMAND,
    STOP,
    CHANGE_ROSTER,
    gate.RECOVER_FROM_CHAIN,
    gate.START_SUCCESSOR,
)


class GateService:
    def __init__(
        self,
        settings: ReplicaSettings,
        environment: Environment,
        peers: PeerNetwork,
        sampler: Sampler,
    ) -> None:
        feature_names = [*_BASE_FEATURES, *FORMAT_FEATURES.values()]
        self.log = log = GateReplicaLog(settings, SiteLedger, environment, peers, feature_names)
        self._bootstrap = settings.bootstrap
        self._sequencer = Sequencer(log, sampler)
        self._uploads = uploads = TotalsUploads(log, sampler)
        self._deliverer = Deliverer(log)
        self._missed_rosters = MissedRosters(log)
        self._path_checker = PathChecker(log)
        self._forwarder = log.create_forwarder(
            self._handle_locally,
            _WRITE_ENDPOINTS,
            (gate.RELEASE, UPLOAD_TOTALS),
            lambda: self._sequencer.is_waiting_for_noise,
        )
        self._router = router = Router()

        site_roles, owner = ("releaser", "auditor", "owner"), ("owner",)
        router.add_endpoint(
            gate.GET_ROSTER, lambda *_: get_roster_view(log), (*site_roles, "gate", "accumulator")
        )
        router.add_endpoint(gate.GET_DELIVERY, self._get_delivery_state, (*site_roles, "gate"))
        router.add_endpoint(READ_BUILD_INFO, self._get_build_info, (*site_roles, "gate"))
        router.add_endpoint(CHECK_STOP, lambda *_: log.check_stop(), ("gate",))
        router.add_endpoint(CONFIRM_COPY, lambda *_: log.confirm_copy(), ("gate",))
        router.add_endpoint(gate.GET_PLAN, self._get_plan, (*site_roles, "accumulator"))
        router.add_endpoint(gate.GET_POLICY, self._get_policy, site_roles)
        router.add_endpoint(CHECK_PATHS, lambda *_: self._path_checker.request_check(), ("releaser",))
        router.add_endpoint(
            PREPARE_RELEASE, lambda message, _: prepare_release(log, uploads, message), ("releaser",)
        )
        router.add_endpoint(UPLOAD_TOTALS, lambda message, _: uploads.receive_chunks(message), ("releaser",))
        router.add_endpoint(
            PROVE_ROSTER, lambda message, _: log.prove_roster(message.challenge), ("releaser",)
        )
        router.add_endpoint(READ_FILE_PROGRESS, lambda *_: read_file_progress(log), ("releaser",))
        router.add_endpoint(gate.RELEASE, self._run_release, ("releaser",))
        router.add_endpoint(
            gate.FIND_RELEASED, lambda message, _: find_released_queries(log, message), ("releaser",)
        )
        router.add_endpoint(gate.SUBMIT_COMMAND, self._submit_command, owner)
        router.add_endpoint(READ_COMMAND, lambda message, _: read_command(log, message.sequence), owner)
        router.add_endpoint(GET_TIME, lambda *_: read_time(log), owner)
        router.add_endpoint(GET_CLOCK, self._get_clock, ("releaser",))
        router.add_endpoint(LIST_QUERY_NAMES, lambda *_: list_query_names(log), owner)
        router.add_endpoint(STOP, self._stop_releases, owner)
        router.add_endpoint(GET_WITHDRAWN, lambda message, _: predict_refusals(log, message), ("releaser",))
        router.add_endpoint(
            REPORT_SERIALS, lambda message, _: record_serials(log, message), ("releaser", "owner")
        )
        router.add_endpoint(GET_STOP, lambda *_: read_stop_state(log), ("auditor", "owner"))
        router.add_endpoint(
            CHANGE_ROSTER, lambda message, _: change_roster(log, self._bootstrap, message.roster), owner
        )
        router.add_endpoint(GET_AWAITED_SERVERS, lambda *_: log.read_awaited_servers(), owner)
        router.add_endpoint(gate.GET_PROPOSAL, self._get_proposal, owner)
        router.add_endpoint(LIST_OUTBOUND_AUTHORITIES, lambda *_: list_outbound_authorities(log), owner)
        router.add_endpoint(PROBE_PROPOSAL, lambda message, _: probe_proposal(log, message), owner)
        add_recovery_routes(router, log)
        ReadEndpoints(log).add_routes(router)
        log.excluder.add_routes(router, owner, "gate")

    async def _get_clock(self, _message: Empty, _: Request) -> TimeReply:
        await self.log.confirm_leadership()
        return TimeReply(time=self.log.estimate_time() or int(self.log.environment.get_time_seconds()))

    async def run(self) -> None:
        await self.log.run(
            [
                functools.partial(submit_bootstrap, self.log, self._bootstrap),
                functools.partial(submit_held_pauses, self.log, self._bootstrap),
                functools.partial(log_stops_forever, self.log),
                self._sequencer.sequence_forever,
                self._deliverer.deliver_forever,
                self._deliverer.files.deliver_forever,
                functools.partial(
                    self.log.search_files_forever, functools.partial(log_payload_loss, self.log)
                ),
                self._path_checker.check_forever,
                functools.partial(deliver_rosters_forever, self.log),
                functools.partial(deliver_erasures_forever, self.log),
            ],
            functools.partial(refill.prepare_witnessing, self.log),
            replica_tasks=self._missed_rosters.replica_tasks,
        )

    def get_max_request_bytes(self, request: Request) -> int:
        check_client_certificate(self.log, self._missed_rosters.get_roster_notes(), request)
        return self._router.get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        return await self._forwarder.serve_request(request)

    async def _handle_locally(self, request: Request) -> Response:
        # Checked again: the body may have arrived slowly, or through a follower with a stale roster.
        await authorize_client(self.log, self._missed_rosters, request)
        response = await self._router.handle_request(request)
        version = build_reply_version(self.log, parse_policy_version(request.headers))
        headers = {**response.headers, **version.build_headers()}
        if request.path in RELEASE_PATHS:
            if self.log.is_checked:
                headers[LOG_SIZE_HEADER] = f"{self.log.store.generation},{self.log.store.head.size}"
            else:
                headers[UNCHECKED_HEADER] = "1"
            if (ledger := self.log.store.state).supports_feature(LogFeature.REPLAY):
                headers[REPLAY_HEADER] = "0" if ledger.replay_key is None else "1"
        return msgspec.structs.replace(response, headers=headers)

    async def prepare_shutdown(self) -> None:
        await self.log.prepare_shutdown()

    def is_ready(self) -> bool:
        ledger, head = self.log.store.state, self.log.store.head
        has_policy = not self._bootstrap.commands or ledger.period is not None or ledger.is_closed
        # Releases in flight do not make a replica unready, but the first period must be witnessed.
        has_started = ledger.lifetime_rho > 0 or head.witnessed_size == head.size
        return self.log.is_ready() and has_policy and has_started

    def collect_metrics(self) -> Mapping[str, float]:
        ledger = self.log.store.state
        return self.log.collect_metrics() | {
            "forwarded_requests_total": self._forwarder.forwarded_count,
            "log_delivered_size": self.log.store.head.delivered_size,
            "release_queue_length": self._sequencer.queue_length,
            "is_awaiting_recovery": float(self.log.restore_check.needs_recovery),
            "is_paused": float(self._is_paused()),
            "rho_spent": ledger.period.rho_spent if ledger.period else 0,
            "rho_cap": ledger.period.rho_cap if ledger.period else 0,
            "is_lifetime_cap_spent": count_remaining_runs(ledger).get("lifetime") == 0
            and not ledger.is_closed,
        }

    def _is_paused(self) -> bool:
        return self.log.store.state.is_paused or get_pending_stop(self.log) is not None

    async def _stop_releases(self, message: Empty, request: Request) -> StopReply:
        requester = request.peer.name if request.peer else "owner"
        return await stop_releases(self.log, requester, parse_policy_version(request.headers))

    async def _submit_command(self, message: gate.CommandRequest, request: Request) -> Acknowledgement:
        version = parse_policy_version(request.headers)
        return await submit_command(
            self.log,
            self._bootstrap,
            message.command,
            message.payload,
            version,
            self._deliverer,
            message.next_command or None,
        )

    async def _get_build_info(self, _message: Empty, _: Request) -> BuildInfo:
        return BuildInfo(version=__version__)

    async def _get_delivery_state(self, message: Empty, _: Request) -> gate.DeliveryState:
        reason = self.log.delay_reason or self._deliverer.delay_reason or describe_restore_delay(self.log)
        return gate.DeliveryState(delay_reason=reason)

    async def _get_plan(self, message: Empty, _: Request) -> gate.PlanReply:
        await self.log.confirm_leadership()
        check_bootstrap(self.log, self._bootstrap)
        # An idle gate opens a period only with the release for which this plan is requested.
        return gate.PlanReply(plan=self.log.store.state.advance_time(estimate_time(self.log)).plan)

    async def _run_release(self, message: gate.ReleaseRequest, request: Request) -> gate.ReleaseReply:
        if (version := parse_policy_version(request.headers)) is None:
            raise UpgradeNeededError(
                f"upgrade needed: a release must have a valid {POLICY_VERSION_HEADER} header. "
                "Nothing was charged"
            )
        if self.log.store.state.supports_feature(LogFeature.REPLAY) and is_format_3_releaser(request.headers):
            raise UpgradeNeededError(
                f"upgrade needed: the log has format {self.log.store.state.log_format}, which a releaser of "
                "0.6.0 cannot read. Nothing was charged"
            )
        return await run_release(
            self.log,
            self._uploads,
            self._sequencer,
            self._deliverer,
            message,
            version,
            request.send_heartbeat,
            requires_new_window=NEW_WINDOW_HEADER in request.headers,
            first_log_size=parse_log_size(request.headers),
        )

    async def _get_policy(self, message: Empty, _: Request) -> gate.PolicyReply:
        await self.log.confirm_leadership()
        return gate.PolicyReply(
            ledger=msgspec.structs.replace(self.log.store.state, is_paused=self._is_paused()),
            last_witnessed=self.log.get_last_witnessed() if self.log.store.head.checkpoint else None,
            halt_reason=self.log.halt_reason,
        )

    async def _get_proposal(self, message: Empty, _: Request) -> Proposal:
        return await self.log.get_mirror().fetch_proposal()


def create_service(config: GateConfig, environment: Environment, peers: PeerNetwork | None) -> GateService:
    if peers is None:
        raise InputError("a gate replica needs peer_addresses")
    return GateService(load_settings(config), environment, peers, SAMPLERS[config.noise_sampler])
