"""Collects the signed statements with which the model log verifies a version's usage claims."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

from egressgate.aggregator.session import Session
from egressgate.api.usage_evidence import CONFIRM_USAGE, ClaimsRequest, UsageEvidence, batch_claims
from egressgate.errors import ConflictError, UnavailableError
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.transport.group_client import ShardClient


async def collect_evidence(
    session: Session, claims: list[UsageClaim], located_enrolments: Mapping[int, Enrolment]
) -> UsageEvidence:
    """Raise `ConflictError` if a shard has failed since the merge read it. A new attempt defers its sites."""
    claims_by_shard: defaultdict[Mirror, list[UsageClaim]] = defaultdict(list)
    for claim in claims:
        if claim.heads and (mirror := located_enrolments[claim.slot].mirror):
            claims_by_shard[mirror].append(claim)
    calls = (_fetch_confirmations(session, *item) for item in claims_by_shard.items())
    confirmations = []
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result
        confirmations += result
    origins = {claim.origin for claim in claims if not claim.heads}
    notes = session.load_enrolment_notes() if origins else {}
    return UsageEvidence(
        enrolments=[note for origin, note in notes.items() if origin in origins], confirmations=confirmations
    )


async def _fetch_confirmations(session: Session, mirror: Mirror, claims: list[UsageClaim]) -> list[str]:
    group, confirmations = ShardClient(session.http, session.get_shard_urls(mirror)), []
    for batch in batch_claims(claims):
        try:
            reply = await group.call(
                CONFIRM_USAGE, ClaimsRequest(claims=batch), session.shard_timeout_seconds
            )
        except UnavailableError as error:
            raise ConflictError(f"{mirror.shard} became unreachable during the merge: {error}") from error
        if reply.unproven_sites or reply.confirmation is None:
            sites = ", ".join(reply.unproven_sites)
            raise ConflictError(f"{mirror.shard} no longer has the merged entries of {sites}")
        confirmations.append(reply.confirmation)
    return confirmations
