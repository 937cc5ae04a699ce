"""The endpoints that a shard offers to the vendor's operator."""

import asyncio
import logging
from collections.abc import Awaitable, Iterable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.api import vendor
from egressgate.api.log import PAGE_SIZE_BYTES, Empty
from egressgate.api.site_removal import READ_REMOVAL_STATUS, RemovalStatus, RemovalStatusRequest
from egressgate.api.targeted_proposals import (
    MAX_TARGETED_SIZE_BYTES,
    PUBLISH_TARGETED_PROPOSALS,
    TargetedProposals,
    TargetedProposalsRequest,
)
from egressgate.errors import ConflictError, InputError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.statement import verify_any_signer
from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from egressgate.privacy.plan import decode_plan
from egressgate.shard.operator_links import OperatorLinks
from egressgate.shard.quorum import DIVERGENCE_REASON, DivergedError
from egressgate.shard.receipts import find_receipted_prefix
from egressgate.shard.records import StoreProposal, StoreTargetedProposals, encode_record
from egressgate.shard.removed_sites import enforce_removal, find_site_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.retention import RetentionClock
from egressgate.shard.segments import LoggedFile
from egressgate.shard.site_outlook import build_site_outlook
from egressgate.shard.site_status import build_window_status
from egressgate.shard.snapshot import (
    ERASURE_KEY_PREFIX,
    MAX_PROPOSAL_SEQUENCE,
    PROPOSAL_KEY,
    TARGETED_KEY,
    Snapshot,
)
from egressgate.shard.store import MAX_CONFLICT_COUNT
from egressgate.shard.worker_calls import AUTHORIZE_READ, READER_ROLES, RECOVER_CHUNKS, ReadDecision
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router

MAX_LOGS_REPLY_BYTES = 64 * 2**20  # Half of what a client reads.

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class OperatorEndpoints:
    def __init__(self, replica: ShardReplica, retention: RetentionClock) -> None:
        self._retention = retention
        self._replica = replica
        self._store = replica.store

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(vendor.READ_SITE_LOGS, self._read_site_logs, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_MIRRORED_LOGS, self._read_logs, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_RANGES, self._read_ranges, vendor.OPERATOR_ROLES)
        router.add_endpoint(AUTHORIZE_READ, self._authorize_read, READER_ROLES)
        router.add_endpoint(RECOVER_CHUNKS, self._recover_chunks, READER_ROLES)
        router.add_endpoint(vendor.READ_PLAN, self._read_plan, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_WINDOW_STATUS, self._read_window_status, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.PUBLISH_PROPOSAL, self._publish_proposal, vendor.OPERATOR_ROLES)
        router.add_endpoint(
            PUBLISH_TARGETED_PROPOSALS, self._publish_targeted_proposals, vendor.OPERATOR_ROLES
        )
        router.add_endpoint(vendor.READ_INVENTORY, self._read_inventory, vendor.OPERATOR_ROLES)
        OperatorLinks(self._replica).add_routes(router)
        router.add_endpoint(READ_REMOVAL_STATUS, self._read_removal_status, vendor.OPERATOR_ROLES)

    async def _read_removal_status(self, request: RemovalStatusRequest, _: Request) -> RemovalStatus:
        if not (ledgers := (await self._replica.confirm_state(request.origin)).get_site_ledgers()):
            return RemovalStatus(log_format=None, is_erased=True)
        await enforce_removal(self._replica, request.origin)
        is_erased = all(
            generation in report.removed and report.removed[generation].is_declined(0)
            for report in await self._replica.collect_removal_reports(request.origin)
            for generation in ledgers
        )
        return RemovalStatus(log_format=ledgers[max(ledgers)].log_format, is_erased=is_erased)

    async def _read_inventory(self, _message: Empty, _: Request) -> vendor.Inventory:
        targeted = (await self._replica.confirm_state(TARGETED_KEY)).targeted
        stored = (await self._replica.confirm_state(PROPOSAL_KEY)).proposal
        self._replica.log.require_loaded()
        if not self._replica.verification.is_caught_up():
            raise UnavailableError("this replica is catching up, so it may lack sites")
        chains = filter(None, (snapshot.chain for snapshot in self._store.list_changed_snapshots(0)))
        revocations, key = self._replica.environment.get_revocations(), self._replica.settings.vendor_key
        rosters = [
            chain.roster
            for chain in chains
            if not chain.enrolment.is_model_log and revocations.is_enrolled(chain.enrolment, key)
            # `ADD_FIRST_LINK` stores a chain of a site that has not joined this shard.
            if any(mirror.shard == self._replica.settings.shard for mirror in chain.list_mirrors())
        ]
        return vendor.Inventory(
            enrolments={roster.enrolment: roster.epoch for roster in rosters},
            proposal=vendor.ProposalRequest(proposal=stored.proposal, plan=stored.plan) if stored else None,
            targeted=targeted,
        )

    async def _read_logs(self, message: vendor.SitesRequest, request: Request) -> vendor.MirroredLogs:
        reply = await self._read_site_logs(message, request)
        return vendor.MirroredLogs(
            logs=[log for log in reply.logs if log.origin not in reply.unavailable_sites]
        )

    async def _read_site_logs(self, request: vendor.SitesRequest, _: Request) -> vendor.SiteLogs:
        snapshots = await self.confirm_sites(request.origins)
        # Only now does a replica that was behind know every retention period.
        await self._retention.advance_sites(request.origins)
        await self._confirm_erasures(request.origins)
        reasons = {origin: DIVERGENCE_REASON for origin in request.origins if origin not in snapshots}
        for origin, snapshot in snapshots.items():
            if (reason := self._replica.quota.find_refusal(snapshot)) is not None:
                reasons[origin] = reason
        sizes = {origin: self._count_log_bytes(snapshot) for origin, snapshot in snapshots.items()}
        while sum(sizes.values()) > MAX_LOGS_REPLY_BYTES:
            largest = max(sizes, key=sizes.__getitem__)
            logger.warning(
                "omitting %s, whose rosters, checkpoints and erasures have %d bytes", largest, sizes[largest]
            )
            reasons[largest] = (
                f"its rosters, checkpoints and erasures of {sizes[largest]:,} bytes do not fit the reply"
            )
            del sizes[largest], snapshots[largest]
        logs = [
            log for each in await _gather_results(map(self._list_logs, snapshots.values())) for log in each
        ]
        return vendor.SiteLogs(logs=logs, unavailable_sites=reasons)

    def _count_log_bytes(self, snapshot: Snapshot) -> int:
        return sum(
            len(mirror.checkpoint)
            + sum(len(note.encode()) for note in mirror.ledger.roster_notes)
            + len(msgspec.msgpack.encode(self._store.erasures.get_selection(snapshot.key, mirror.generation)))
            for mirror in snapshot.mirrors
        )

    async def _list_logs(self, snapshot: Snapshot) -> list[vendor.MirroredLog]:
        sizes, logs = await self._replica.file_quorum.confirm_sizes(snapshot, needs_largest=True), []
        for mirror in snapshot.list_site_mirrors():
            log = vendor.MirroredLog(
                origin=snapshot.key, roster_notes=mirror.ledger.roster_notes, checkpoint=mirror.checkpoint
            )
            if (complete_size := sizes[mirror.origin].majority) < mirror.ledger.size:
                prefix = find_receipted_prefix(self._store.segments, mirror, complete_size)
                is_copying = complete_size < sizes[mirror.origin].largest
                log = replace(log, receipted_checkpoint=prefix.checkpoint, is_copying_files=is_copying)
            if erased := self._store.erasures.get_selection(snapshot.key, mirror.generation):
                log = replace(
                    log,
                    erased_windows=erased.windows or None,
                    expired_size=erased.expired_size,
                    declined_start=erased.declined_start,
                )
            logs.append(log)
        return logs

    async def _authorize_read(self, request: vendor.SiteChunksRequest, _: Request) -> ReadDecision:
        logged = await self._confirm_file(request)
        if logged is None or logged.is_erased:
            return ReadDecision(None)
        return ReadDecision(await self._store.files.grant_read(logged.key, logged.file))

    async def _recover_chunks(self, request: vendor.SiteChunksRequest, _: Request) -> vendor.SiteChunks:
        if (logged := await self._confirm_file(request)) is None:
            return vendor.SiteChunks(data=b"")
        parts, chunks = [], range(request.start, request.end)
        for offset in range(0, len(chunks), MAX_RANGE_CHUNK_COUNT):
            part_chunks = chunks[offset : offset + MAX_RANGE_CHUNK_COUNT]
            if not (part := await self._replica.file_repairer.read_chunks(logged, part_chunks)):
                return vendor.SiteChunks(data=b"")
            parts.append(part)
        return vendor.SiteChunks(data=b"".join(parts))

    async def _confirm_file(self, request: vendor.SiteChunksRequest) -> LoggedFile | None:
        if (chunk_count := request.end - request.start) > vendor.MAX_SITE_CHUNK_COUNT:
            raise InputError(f"a request has at most {vendor.MAX_SITE_CHUNK_COUNT} chunks, not {chunk_count}")
        await self._confirm_erasures([request.origin])
        mirrors = (await self._replica.confirm_state(request.origin)).list_site_mirrors()
        await self._retention.advance_sites([request.origin])
        mirror = next((each for each in mirrors if each.generation == request.generation), None)
        return self._store.segments.find_file(mirror, request.index, 0)

    async def _read_ranges(self, request: vendor.RangesRequest, _: Request) -> vendor.RangesPage:
        await self._confirm_erasures(origins := [item.origin for item in request.ranges])
        snapshots = await self.confirm_sites(origins)
        await self._retention.advance_sites(list(snapshots))
        mirrors = {
            (origin, mirror.ledger.chain.roster.generation): mirror
            for origin, snapshot in snapshots.items()
            for mirror in snapshot.list_site_mirrors()
        }
        page: list[list[Leaf]] = []
        free_bytes = PAGE_SIZE_BYTES
        for item in request.ranges:
            mirror = mirrors.get((item.origin, item.generation))
            if mirror is None or not item.start < item.end <= mirror.ledger.size:
                page.append([])
                continue
            leaves, size_bytes = self._store.segments.read_leaves(mirror, item.start, item.end, free_bytes)
            page.append(self._store.segments.strip_leaves(mirror, item.start, leaves))
            if (free_bytes := free_bytes - size_bytes) <= 0:
                break
        return vendor.RangesPage(leaves=page)

    async def _read_plan(self, request: vendor.PlanRequest, _: Request) -> vendor.StoredPlan:
        """A digest names the plan, so any copy is right. No replica knows that a majority lacks it."""
        self._replica.log.require_loaded()
        if (plan := self._store.find_plan(request.plan_sha256)) is None:
            raise UnavailableError(f"no mirror of this replica holds the plan {request.plan_sha256}")
        return vendor.StoredPlan(plan=plan)

    async def _read_window_status(
        self, request: vendor.StatusRequest, http_request: Request
    ) -> vendor.WindowStatuses:
        snapshots = await self.confirm_sites(request.origins)
        rebuild_count = self._replica.log.derived.rebuild_count

        async def build_status(origin: str) -> vendor.WindowStatus:
            if not self._replica.log.is_loaded or self._replica.log.derived.rebuild_count != rebuild_count:
                raise UnavailableError("this replica has rebuilt its state during the request")
            mirrors = (snapshots.get(origin) or self._store.get_snapshot(origin)).list_site_mirrors()
            if origin in snapshots:
                status = await build_window_status(self._replica, snapshots[origin], request.window)
                if mirrors and vendor.OUTLOOKS_HEADER in http_request.headers:
                    arguments = (snapshots[origin], request.window, status.last_window)
                    status = replace(status, outlook=await build_site_outlook(self._replica, *arguments))
            else:  # This replica's branch may be dropped, so only the evidence is reported.
                status = vendor.WindowStatus(state="missing")
            if find_site_removal(self._replica, origin):
                status = replace(status, state="removed")
            if vendor.NEXT_PLANS_HEADER not in http_request.headers:
                status = replace(status, next_plan_sha256=msgspec.UNSET)
            conflicts = [conflict for mirror in mirrors for conflict in self._list_conflicts(mirror.origin)]
            return replace(status, conflicts=conflicts[-MAX_CONFLICT_COUNT:])

        return vendor.WindowStatuses(sites=await _gather_results(map(build_status, request.origins)))

    async def confirm_sites(self, origins: list[str]) -> dict[str, Snapshot]:
        """Return the majority's state of each site. One whose replicas have diverged is left out."""
        rebuild_count = self._replica.log.derived.rebuild_count
        confirmations = map(self._replica.confirm_state, dict.fromkeys(origins))
        snapshots = {}
        for result in await asyncio.gather(*confirmations, return_exceptions=True):
            if isinstance(result, Snapshot):
                snapshots[result.key] = result
            elif not isinstance(result, DivergedError):
                raise result
        if not self._replica.log.is_loaded or self._replica.log.derived.rebuild_count != rebuild_count:
            raise UnavailableError("this replica has rebuilt its state during the request")
        return snapshots

    async def _confirm_erasures(self, origins: list[str]) -> None:
        """Fetch the erasures that no entry holds, such as a former site's. This replica may know of none."""
        keys = [ERASURE_KEY_PREFIX + origin for origin in dict.fromkeys(origins)]
        await _gather_results(map(self._replica.confirm_state, keys))

    def _list_conflicts(self, origin: str) -> list[vendor.MirrorConflict]:
        """Use this replica's newest state, which has the evidence from the answers of its peers."""
        if (mirror := self._store.find_mirror(origin)) is None:
            return []
        return [
            vendor.MirrorConflict(
                refused_checkpoint=note.decode(), mirror_checkpoint=mirror.checkpoint.decode()
            )
            for note in self._store.segments.list_conflicts(mirror)
        ]

    def _verify_proposal(self, note: str, plan: bytes) -> PlanProposal:
        keys = self._replica.environment.get_revocations().list_vendor_keys(self._replica.settings.vendor_key)
        proposal = verify_any_signer(note, PlanProposal, keys[-1:])  # A former key may have leaked.
        if proposal.plan_sha256 != compute_digest(plan):
            raise VerificationError("plan", "the plan is not the one that the proposal names")
        decode_plan(plan)
        return proposal

    async def _publish_targeted_proposals(
        self, request: TargetedProposalsRequest, _: Request
    ) -> TargetedProposals:
        for item in request.proposals:
            if self._verify_proposal(item.proposal, item.plan).time != item.time:
                raise VerificationError("plan-proposal", f"the signed proposal's time is not {item.time}")
        fleet = (await self._replica.confirm_state(PROPOSAL_KEY)).proposal
        await self._replica.confirm_state(TARGETED_KEY)
        targeted = TargetedProposals(fleet_time=fleet.time if fleet else 0, proposals=request.proposals)
        merged = StoreTargetedProposals(self._store.totals.targeted.merge_proposals(targeted))
        if (size_bytes := len(encode_record(merged))) > MAX_TARGETED_SIZE_BYTES:
            raise InputError(
                f"the plans that are proposed to single sites would have {size_bytes} bytes; the limit is "
                f"{MAX_TARGETED_SIZE_BYTES}. Propose each plan to all of its sites in one command"
            )
        record = self._replica.store_record(StoreTargetedProposals(targeted))
        return (await self._replica.confirm_state(TARGETED_KEY, record)).targeted

    async def _publish_proposal(self, request: vendor.ProposalRequest, _: Request) -> Empty:
        proposal = self._verify_proposal(request.proposal, request.plan)
        stored = (await self._replica.confirm_state(PROPOSAL_KEY)).proposal
        if stored is None or (stored.time <= proposal.time and stored.proposal != request.proposal):
            sequence = stored.sequence + 1 if stored and stored.time == proposal.time else 0
            record = StoreProposal(
                proposal.time, request.proposal, request.plan, min(sequence, MAX_PROPOSAL_SEQUENCE)
            )
            stored = (
                await self._replica.confirm_state(PROPOSAL_KEY, self._replica.store_record(record))
            ).proposal
        if stored is not None and stored.proposal != request.proposal:
            raise ConflictError(f"the shard holds a later proposal, with the time {stored.time}")
        return Empty()


async def _gather_results(calls: Iterable[Awaitable[Result]]) -> list[Result]:
    """Raise the first error only after all `calls` have ended."""
    results = []
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result
        results.append(result)
    return results
