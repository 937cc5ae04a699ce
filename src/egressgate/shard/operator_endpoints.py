"""The endpoints that a shard offers to the vendor's operator."""

import datetime

from egressgate.api import vendor
from egressgate.api.log import PAGE_SIZE_BYTES, Empty
from egressgate.errors import ConflictError, NotFoundError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.privacy.plan import decode_plan
from egressgate.shard.records import StoreProposal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.store import MirrorState
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import Router

_STATES_BY_REFUSAL: dict[str, vendor.SiteState] = {
    "closed": "closed",
    "paused": "paused",
    "budget": "out-of-budget",
    "payload-cap": "out-of-budget",
}


class OperatorEndpoints:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica
        self._store = replica.store

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(vendor.READ_MIRRORED_LOGS, self._read_logs, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_RANGES, self._read_ranges, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_PLAN, self._read_plan, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_STATUS, self._read_status, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.PUBLISH_PROPOSAL, self._publish_proposal, vendor.OPERATOR_ROLES)
        router.add_endpoint(vendor.READ_FEATURES, self._read_features, vendor.OPERATOR_ROLES)

    async def _read_features(self, request: Empty, _: Request) -> vendor.Features:
        return vendor.Features(names=(vendor.MODEL_MIRROR_FEATURE,))

    async def _read_logs(self, request: vendor.SitesRequest, _: Request) -> vendor.MirroredLogs:
        await self._replica.confirm_leadership()
        logs = [
            vendor.MirroredLog(
                origin=origin, roster_notes=mirror.ledger.roster_notes, checkpoint=mirror.checkpoint
            )
            for origin in request.origins
            for mirror in self._store.list_mirrors(origin).values()
        ]
        return vendor.MirroredLogs(logs=logs)

    async def _read_ranges(self, request: vendor.RangesRequest, _: Request) -> vendor.RangesPage:
        await self._replica.confirm_leadership()
        page: list[list[Leaf]] = []
        free_bytes = PAGE_SIZE_BYTES
        for item in request.ranges:
            mirror = self._store.list_mirrors(item.origin).get(item.generation)
            if mirror is None or not item.start < item.end <= mirror.ledger.size:
                page.append([])
                continue
            leaves, size_bytes = self._store.read_leaves(mirror, item.start, item.end, free_bytes)
            page.append(leaves)
            if (free_bytes := free_bytes - size_bytes) <= 0:
                break
        return vendor.RangesPage(leaves=page)

    async def _read_plan(self, request: vendor.PlanRequest, _: Request) -> vendor.StoredPlan:
        await self._replica.confirm_leadership()
        if (plan := self._store.find_plan(request.plan_sha256)) is None:
            raise NotFoundError(f"no mirror of this shard holds the plan {request.plan_sha256}")
        return vendor.StoredPlan(plan=plan)

    async def _read_status(self, request: vendor.StatusRequest, _: Request) -> vendor.StatusReply:
        await self._replica.confirm_leadership()
        return vendor.StatusReply(
            sites=[self._build_status(origin, request.window) for origin in request.origins]
        )

    def _build_status(self, origin: str, window: datetime.date) -> vendor.SiteStatus:
        if not (mirrors := list(self._store.list_mirrors(origin).values())):
            return vendor.SiteStatus(state="not-joined")
        ledger = mirrors[-1].ledger
        delivered = {
            query
            for mirror in mirrors
            for query in mirror.ledger.query_bits
            if mirror.ledger.is_released(window, query)
        }
        queries = list(decode_plan(ledger.plan).queries_by_name) if ledger.plan else []
        missing = [query for query in queries if query not in delivered]
        state: vendor.SiteState = "delivered"
        if missing or not delivered:
            time_seconds = max(self._replica.get_time_seconds(), ledger.time)
            state = _find_refusal(ledger, window, missing, time_seconds) or (
                "partial" if delivered else "missing"
            )
        return vendor.SiteStatus(
            state=state,
            delivered_count=len(delivered),
            query_count=len(queries),
            plan_sha256=compute_digest(ledger.plan) if ledger.plan else None,
            rho_remaining=ledger.period.rho_cap - ledger.period.rho_spent if ledger.period else None,
            last_delivery_time=max(mirror.receipt_time for mirror in mirrors),
            conflicts=[conflict for mirror in mirrors for conflict in self._list_conflicts(mirror)],
        )

    def _list_conflicts(self, mirror: MirrorState[SiteLedger]) -> list[vendor.Conflict]:
        """Return the refused checkpoints, except those that a later delivery showed to be of this tree."""
        return [
            vendor.Conflict(refused_checkpoint=note.decode(), mirror_checkpoint=mirror.checkpoint.decode())
            for note in mirror.conflicts
            for head in [parse_checkpoint(parse_note(note).text)]
            if head.size > mirror.ledger.size or head.root != self._store.compute_root(mirror, head.size)
        ]

    async def _publish_proposal(self, request: vendor.ProposalRequest, _: Request) -> Empty:
        vendor_key = self._replica.settings.vendor_key
        proposal = parse_statement(request.proposal, PlanProposal).verify_signer(vendor_key)
        if proposal.plan_sha256 != compute_digest(request.plan):
            raise VerificationError("plan", "the plan is not the one that the proposal names")
        decode_plan(request.plan)
        await self._replica.require_leadership()
        await self._replica.commit_record(StoreProposal(proposal.time, request.proposal, request.plan))
        if (stored := self._store.totals.proposal) is not None and stored.time > proposal.time:
            raise ConflictError(f"the shard holds a proposal with the later time {stored.time}")
        return Empty()


def _find_refusal(
    ledger: SiteLedger, window: datetime.date, queries: list[str], time_seconds: int
) -> vendor.SiteState | None:
    """Return the state for which the site's own ledger would refuse one of `queries`."""
    for query in queries:
        try:
            ledger.verify_admission(window, query, time_seconds)
        except VerificationError as error:
            if error.check in _STATES_BY_REFUSAL:
                return _STATES_BY_REFUSAL[error.check]
    return None
