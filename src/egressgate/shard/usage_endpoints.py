"""Confirms the usage claims that this shard's mirrors prove."""

from collections.abc import Awaitable, Callable

from egressgate.api.shard import MirrorRequest
from egressgate.api.usage_evidence import CONFIRM_MODEL_USAGE, CONFIRM_USAGE, ClaimsReply, ModelClaimsRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.authorization.admission import SiteAdmission
from egressgate.errors import AuthorizationError
from egressgate.ledger.chain import RosterChain
from egressgate.lineage.usage_claims import UsageClaim, UsageConfirmation
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import Snapshot
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.router import Router


class UsageEndpoints:
    def __init__(
        self,
        replica: ShardReplica,
        confirm_chain: Callable[[MirrorRequest, VerifierKey], Awaitable[RosterChain]],
        confirm_sites: Callable[[list[str]], Awaitable[dict[str, Snapshot]]],
    ) -> None:
        self._replica = replica
        self._confirm_chain = confirm_chain
        self._confirm_sites = confirm_sites

    def add_routes(self, router: Router, admission: SiteAdmission) -> None:
        settings = self._replica.settings
        router.add_endpoint(
            CONFIRM_USAGE, lambda message, _: self._confirm_claims(message.claims), OPERATOR_ROLES
        )
        router.add_signed(CONFIRM_MODEL_USAGE, self._serve_model_log, settings.shard, settings.key, admission)

    async def _serve_model_log(self, request: ModelClaimsRequest, signer: VerifierKey) -> ClaimsReply:
        chain = await self._confirm_chain(request, signer)
        chain.authorize_replica(signer)
        if not chain.enrolment.is_model_log:
            raise AuthorizationError("only a replica of the model log may request a usage confirmation")
        return await self._confirm_claims(request.claims)

    async def _confirm_claims(self, claims: list[UsageClaim]) -> ClaimsReply:
        snapshots = await self._confirm_sites([claim.origin for claim in claims])
        enrolments_by_digest, unproven_sites = {}, []
        for claim in claims:
            if claim.origin in snapshots and (note := self._prove_claim(claim, snapshots[claim.origin])):
                enrolments_by_digest[claim.compute_digest()] = note
            else:
                unproven_sites.append(claim.site)
        confirmation = None
        if enrolments_by_digest:
            confirmation = UsageConfirmation(
                enrolment=min(enrolments_by_digest.values()), claim_digests=tuple(enrolments_by_digest)
            ).sign_note(self._replica.settings.key)
        return ClaimsReply(confirmation=confirmation, unproven_sites=unproven_sites)

    def _prove_claim(self, claim: UsageClaim, snapshot: Snapshot) -> str | None:
        """Return the site's signed enrolment on this shard, or None unless `snapshot` proves `claim`."""
        if (chain := snapshot.chain) is None or not claim.matches_enrolment(chain.enrolment):
            return None
        mirrors = {mirror.generation: mirror for mirror in snapshot.list_site_mirrors()}
        chains = [chain, *(mirror.ledger.chain for mirror in mirrors.values())]
        for head in claim.heads:
            if (mirror := mirrors.pop(head.generation, None)) is None or head.size > mirror.ledger.size:
                return None
            if self._replica.store.segments.compute_root(mirror, head.size).hex() != head.root:
                return None
        shard_key = self._replica.settings.key.verifier.encode()
        rosters = (roster for each in chains for roster in reversed(each.rosters))
        return next(
            (each.enrolment for each in rosters if each.mirror and each.mirror.key == shard_key), None
        )
